package document

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseTimeRefusesInvalidFieldsAndMissingZone(t *testing.T) {
	actual, err := ParseTime("2027-01-01T01:00:00.250+01:00")
	require.NoError(t, err)
	require.EqualValues(t, 1_798_761_600_250, actual)
	for _, text := range []string{"2027-01-01T0:00:00Z", "2027-01-02T00:00:00+24:00", "2027-01-01T01:00:00+00:60", "2027-01-01T00:00:00"} {
		_, err := ParseTime(text)
		require.ErrorContains(t, err, "RFC 3339", text)
	}
}
