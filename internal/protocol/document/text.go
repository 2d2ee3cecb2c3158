package document

import (
	"bytes"
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"
)

// DecodeText returns the content of a text file as UTF-8 without a byte order mark. If that mark
// selects UTF-16, each unpaired surrogate and an odd last byte become one U+FFFD. The decoder
// of golang.org/x/text is unsuitable: it reads two low surrogates as a single U+FFFD.
func DecodeText(content []byte) []byte {
	var order binary.ByteOrder
	switch {
	case bytes.HasPrefix(content, []byte{0xff, 0xfe}):
		order = binary.LittleEndian
	case bytes.HasPrefix(content, []byte{0xfe, 0xff}):
		order = binary.BigEndian
	default:
		return bytes.TrimPrefix(content, []byte("\ufeff"))
	}
	units := make([]uint16, 0, len(content)/2)
	for content = content[2:]; len(content) >= 2; content = content[2:] {
		units = append(units, order.Uint16(content))
	}
	if len(content) > 0 {
		units = append(units, utf8.RuneError)
	}
	return []byte(string(utf16.Decode(units)))
}

// SplitDocuments returns the documents in the content of a file. If it has several
// non-blank lines, each from "{" to "}", each line is one; otherwise the whole file is.
func SplitDocuments(content []byte) [][]byte {
	var documents [][]byte
	for line := range bytes.Lines(DecodeText(content)) {
		if line = bytes.Trim(line, " \t\r\n"); len(line) == 0 {
			continue
		}
		if line[0] != '{' || line[len(line)-1] != '}' {
			return [][]byte{content}
		}
		documents = append(documents, line)
	}
	if len(documents) < 2 {
		return [][]byte{content}
	}
	return documents
}
