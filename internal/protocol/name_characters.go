package protocol

import (
	"cmp"
	_ "embed"
	"strconv"
	"strings"
	"sync"
	"unicode"
)

// nameCharacterRanges lists U+0020 and the categories L, M, N, P and S of Unicode 15.0, as ascending
// hexadecimal ranges. It never changes, whereas unicode.IsPrint follows the toolchain's Unicode version.
//
//go:embed name_characters.txt
var nameCharacterRanges string

var getNameCharacters = sync.OnceValue(func() *unicode.RangeTable {
	parseCodePoint := func(text string) uint32 {
		codePoint, err := strconv.ParseUint(text, 16, 32)
		requireSuccess(err)
		return uint32(codePoint)
	}
	table := new(unicode.RangeTable)
	for field := range strings.FieldsSeq(nameCharacterRanges) {
		first, last, _ := strings.Cut(field, "-")
		table.R32 = append(table.R32, unicode.Range32{Lo: parseCodePoint(first), Hi: parseCodePoint(cmp.Or(last, first)), Stride: 1})
	}
	return table
})

func isNameCharacter(character rune) bool { return unicode.Is(getNameCharacters(), character) }
