package document

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeEachUnpairedSurrogateAsOneCharacter(t *testing.T) {
	for encoded, expected := range map[string]string{
		"fffe00dc00dc": "\ufffd\ufffd", "feffdc00dc00": "\ufffd\ufffd", "feffd800d800": "\ufffd\ufffd", "feffdc00d800": "\ufffd\ufffd",
		"feffd83dd83dde00": "\ufffd😀", "feffd8000041": "\ufffdA", "feff004100": "A\ufffd", "fefffeff": "\ufeff", "efbbbfefbbbf": "\ufeff", "fffe": "",
	} {
		content, err := hex.DecodeString(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, string(DecodeText(content)), encoded)
	}
}
