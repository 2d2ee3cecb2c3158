package samples

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"

	"laketon.example/laketon/internal/protocol/document"
)

// addFileEncodings adds content as editors and shells save it, and with damage around the object.
func (b *corpusBuilder) addFileEncodings(name string, content []byte) {
	const byteOrderMark = "\ufeff"
	encodeUTF16 := func(order unicode.Endianness, policy unicode.BOMPolicy) string {
		return requireValue(unicode.UTF16(order, policy).NewEncoder().String(string(content)))
	}
	text := string(content)
	variants := map[string]string{
		"UTF-8 byte order mark":          byteOrderMark + text,
		"two byte order marks":           byteOrderMark + byteOrderMark + text,
		"UTF-16LE":                       encodeUTF16(unicode.LittleEndian, unicode.UseBOM),
		"UTF-16BE":                       encodeUTF16(unicode.BigEndian, unicode.UseBOM),
		"UTF-16 without byte order mark": encodeUTF16(unicode.LittleEndian, unicode.IgnoreBOM),
		"CRLF and tabs":                  strings.ReplaceAll(text, "\n", "\r\n\t"),
		"escaped key":                    strings.ReplaceAll(text, `"type"`, `"\u0074ype"`),
		"duplicate escaped key":          strings.Replace(text, `{`, `{"\u0074ype":"certificate",`, 1),
		"key __proto__":                  strings.Replace(text, `{`, `{"__proto__":{},`, 1),
		"trailing comma":                 strings.TrimSuffix(text, "}\n") + ",}",
		"trailing form feed":             text + "\f",
		"twice":                          text + text,
		"inside an array":                "[" + text + "]",
		"truncated":                      text[:len(text)-2],
	}
	for _, variant := range listSortedKeys(variants) {
		b.addCase(name+": "+variant, selectTrust(name), []byte(variants[variant]))
	}
}

// field is one key of an object in a JSON tree.
type field struct {
	object    map[string]any
	key, path string
}

func listFields(path string, value any) (fields []field) {
	switch value := value.(type) {
	case map[string]any:
		for _, key := range listSortedKeys(value) {
			fields = append(append(fields, field{value, key, path + "." + key}), listFields(path+"."+key, value[key])...)
		}
	case []any:
		for index, element := range value {
			fields = append(fields, listFields(fmt.Sprintf("%s[%d]", path, index), element)...)
		}
	}
	return fields
}

func parseTree(content []byte) (tree map[string]any) {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber()
	err := decoder.Decode(&tree)
	return requireValue(tree, err)
}

// textFragments are what two JSON or UTF-8 parsers are most likely to read differently.
var textFragments = []string{
	"", " ", "\r\n", "\v", "\x00", "\x7f", "\u00a0", "\u2028", "\ufeff", "\xff", "\xc0\xa0", "\xed\xa0\x80", `\`, `\/`, `\u0030`, `\ud800`, `\u00`, `\x30`,
	`"`, "'", ",", ":", "[", "]", "{", "}", "0", "-", "+", ".", "e0", "E+0", "null", "//", "/**/",
}

// mutateText inserts a fragment near a delimiter of content, possibly in place of one byte.
func (b *corpusBuilder) mutateText(content []byte) (description string, mutant []byte) {
	start := b.random.IntN(len(content))
	start = min(start+bytes.IndexAny(content[start:], `",:[]{}`)+b.random.IntN(3), len(content))
	end, fragment := min(start+b.random.IntN(2), len(content)), textFragments[b.random.IntN(len(textFragments))]
	return fmt.Sprintf("bytes %d to %d replaced by %q", start, end, fragment), slices.Concat(content[:start], []byte(fragment), content[end:])
}

// mutateDocument returns content with one random change: to its text, to a field "encoded", or to another field.
func (b *corpusBuilder) mutateDocument(content []byte) (description string, mutant []byte) {
	if b.random.IntN(4) == 0 {
		return b.mutateText(content)
	}
	tree := parseTree(content)
	fields := listFields("", tree)
	encodedFields := slices.DeleteFunc(slices.Clone(fields), func(f field) bool { return f.key != "encoded" })
	if len(encodedFields) > 0 && b.random.IntN(2) == 0 {
		description = b.mutateEncoded(encodedFields[b.random.IntN(len(encodedFields))])
		return description, document.Encode(tree)
	}
	const placeholder = "@duplicate@"
	f := fields[b.random.IntN(len(fields))]
	value := f.object[f.key]
	switch b.random.IntN(10) {
	case 0:
		description = "missing"
		delete(f.object, f.key)
	case 1:
		description, f.object[f.key] = "null", nil
	case 2:
		description, f.object[placeholder] = "duplicated", value
	case 3:
		description, f.object[strings.ToUpper(f.key)] = "key in upper case", value
		delete(f.object, f.key)
	case 4:
		description, f.object[f.key+"_note"] = "unknown key beside it", value
	default:
		alternatives := b.listAlternatives(value)
		f.object[f.key] = alternatives[b.random.IntN(len(alternatives))]
		description = fmt.Sprintf("set to %.40s", document.Encode(f.object[f.key]))
	}
	return f.path + " " + description, bytes.Replace(document.Encode(tree), []byte(placeholder), []byte(f.key), 1)
}

// listAlternatives returns other values, and other spellings of value.
func (b *corpusBuilder) listAlternatives(value any) []any {
	switch value := value.(type) {
	case json.Number:
		number := requireValue(value.Int64())
		return []any{number + 1, number - 1, number + 1<<32, value + ".0", value + "e0", "-" + value, string(value)}
	case string:
		changed := []rune(value + "0")
		changed[b.random.IntN(max(1, len(changed)-1))] ^= 1
		return []any{strings.ToUpper(value), string(changed[:max(1, len(changed)-1)]), value + " ", value + "0", value + "00", "0x" + value, "", []any{value}}
	case bool:
		return []any{!value, fmt.Sprint(value), 0, 1}
	case []any:
		reversed := slices.Clone(value)
		slices.Reverse(reversed)
		return []any{[]any{}, reversed, slices.Concat(value, value), slices.Concat(value, []any{nil}), slices.Concat(value, []any{6}), value[:len(value)/2], map[string]any{}}
	}
	return []any{0, "", false, []any{}, map[string]any{}}
}

func (b *corpusBuilder) mutateEncoded(f field) (description string) {
	encoded := requireValue(hex.DecodeString(f.object[f.key].(string)))
	switch offset := b.random.IntN(len(encoded)); b.random.IntN(12) {
	case 0:
		description, encoded = fmt.Sprintf("truncated to %d bytes", offset), encoded[:offset]
	case 1:
		description, encoded = "trailing byte", append(encoded, 0)
	default:
		bit := b.random.IntN(8)
		description = fmt.Sprintf("bit %d of byte %d flipped", bit, offset)
		encoded[offset] ^= 1 << bit
	}
	f.object[f.key] = hex.EncodeToString(encoded)
	if rendered := b.renderEncoded(encoded); rendered != nil && b.random.IntN(3) > 0 {
		description += ", readable fields updated"
		for key, value := range parseTree(document.Encode(rendered)) {
			f.object[key] = value
		}
	}
	return f.path + " " + description
}
