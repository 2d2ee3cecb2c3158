package protocol

import (
	"crypto/sha256"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
)

func TestNameCharactersAreThoseOfUnicode15(t *testing.T) {
	require.Equal(t, "762da12218d0db870200063b049de9c4feeb629e1053f88f4ad41e2b519a63fb", Hash(sha256.Sum256([]byte(nameCharacterRanges))).String())
	for character := range unicode.MaxRune + 1 {
		// A later Unicode version adds printable characters.
		if actual := isNameCharacter(character); actual != unicode.IsPrint(character) && (actual || unicode.Version == "15.0.0") {
			t.Fatalf("isNameCharacter(%U)=%t", character, actual)
		}
	}
}

func TestNameValidityIgnoresToolchainTables(t *testing.T) {
	// Unicode 15.1 assigns U+2EBF0.
	original := unicode.PrintRanges
	defer func() { unicode.PrintRanges = original }()
	unicode.PrintRanges = append([]*unicode.RangeTable{{R32: []unicode.Range32{{Lo: 0x2ebf0, Hi: 0x2ee5d, Stride: 1}}}}, original...)
	require.True(t, unicode.IsPrint(0x2ebf0))
	require.Error(t, ValidateName("firm \U0002EBF0"))
}
