package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMembershipReportHasStructuralLimits(t *testing.T) {
	_, err := parseMembership(nil, []byte(`{"notices":[`+strings.Repeat("{},", 10000)+"{}]}"))
	require.ErrorContains(t, err, "array length exceeds")
}
