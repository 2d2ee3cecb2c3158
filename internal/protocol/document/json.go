package document

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"unicode/utf8"

	"laketon.example/laketon/internal/protocol"
)

// MaxSize is the size limit of a document in bytes. It admits the genesis of
// protocol.MaxMemberCount members in UTF-16.
const MaxSize = 16 << 20

// Limits on the structure of a document.
const (
	maxDepth       = 8
	maxArrayLength = protocol.MaxMemberCount
	maxValueCount  = 32 * protocol.MaxMemberCount
	// No valid document reaches these. maxExpandingByteCount exceeds the size of all names and addresses of a member set.
	maxExpandingByteCount = 2 << 20
	maxNumberLength       = 100
)

// Decoding takes about ten times a document's size in memory, and every faulty node can send one at once.
// So those above maxConcurrentSize are decoded one at a time, and the others above maxUnqueuedSize one on each core.
const maxUnqueuedSize, maxConcurrentSize = MaxSize / 64, MaxSize / 4

var mediumDocumentSlots, largeDocumentSlots = make(chan struct{}, runtime.GOMAXPROCS(0)), make(chan struct{}, 1)

// acquireDecodingSlot waits in order of arrival. It fails only for a size above maxConcurrentSize that has to wait, if ctx
// is canceled without another cause. A timeout or stall does not end the wait, because faulty nodes could cause one at every retry.
func acquireDecodingSlot(ctx context.Context, size int) (releaseSlot func(), err error) {
	if size <= maxUnqueuedSize {
		return func() {}, nil
	}
	if size <= maxConcurrentSize {
		mediumDocumentSlots <- struct{}{}
		return func() { <-mediumDocumentSlots }, nil
	}
	select {
	case largeDocumentSlots <- struct{}{}:
	default:
		canceled := make(chan struct{})
		defer context.AfterFunc(ctx, func() {
			if errors.Is(context.Cause(ctx), context.Canceled) {
				close(canceled)
			}
		})()
		select {
		case largeDocumentSlots <- struct{}{}:
		case <-canceled:
			return nil, context.Canceled
		}
	}
	return func() { <-largeDocumentSlots }, nil
}

// estimateEncodedSize returns about the largest size that Encode returns for the document in data.
func estimateEncodedSize(data []byte) int {
	const escapeSize, emptyObjectSize = len(`\u003c`), 512
	return len(data) + escapeSize*countExpandingBytes(data) + emptyObjectSize*bytes.Count(data, []byte("{"))
}

// countExpandingBytes counts the bytes that encoding/json may escape or replace with U+FFFD.
func countExpandingBytes(text []byte) (count int) {
	for _, value := range text {
		if value >= utf8.RuneSelf || value == '<' || value == '>' || value == '&' {
			count++
		}
	}
	return count
}

// HexBytes is a byte string that is hex in JSON.
type HexBytes []byte

// MarshalText returns lower-case hex.
func (value HexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, value), nil }

// UnmarshalText accepts hex in either case. Its result is never nil, unlike that of a missing field.
func (value *HexBytes) UnmarshalText(text []byte) (err error) {
	*value, err = hex.AppendDecode([]byte{}, text)
	return err
}

// Encode returns the JSON of document, a type of this package, on one line without a line feed.
func Encode(document any) []byte {
	encoded, err := json.Marshal(document)
	if err != nil {
		panic(fmt.Sprintf("document: encode %T: %v", document, err))
	}
	return encoded
}

// EncodeIndented returns the JSON of document as the content of a text file.
func EncodeIndented(document any) []byte {
	var indented bytes.Buffer
	_ = json.Indent(&indented, Encode(document), "", "  ") // The input is valid JSON.
	return append(indented.Bytes(), '\n')
}

// decodeStrictly fills destination from data, which must have type
// expectedType and exactly the keys that destination is encoded with.
// encoding/json alone matches keys in any case, lets the last duplicate win,
// and reads null or a missing key as zero.
func decodeStrictly(data []byte, expectedType Type, destination any) error {
	return decodeStrictlyContext(context.Background(), data, expectedType, destination)
}

// decodeStrictlyContext is decodeStrictly, but returns context.Canceled if ctx is canceled while data is queued behind another large document.
func decodeStrictlyContext(ctx context.Context, data []byte, expectedType Type, destination any) error {
	releaseSlot, err := acquireDecodingSlot(ctx, estimateEncodedSize(data))
	if err != nil {
		return err
	}
	defer releaseSlot()
	text, actual, err := parseObject(data)
	if err != nil {
		return err
	}
	if actualType, _ := actual["type"].(string); Type(actualType) != expectedType {
		return fmt.Errorf("%w: type=%.80q, expected %q", ErrInvalidDocument, actualType, expectedType)
	}
	if version, isPresent := actual["version"].(json.Number); isPresent {
		if err := checkVersion(expectedType, version.String()); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidDocument, err)
		}
	}
	if err = json.Unmarshal(text, destination); err == nil {
		err = compareValues("", actual, convertToTree(destination), false)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrInvalidDocument, expectedType, err)
	}
	return nil
}

// checkVersion returns nil if documents of documentType exist in version. A genesis or change has the version of its parameters.
func checkVersion(documentType Type, version string) error {
	if documentType == TypeGenesis || documentType == TypeChange {
		_, err := protocol.ParseFormat(version)
		return err
	}
	if version != fmt.Sprint(protocol.Version) {
		return fmt.Errorf("version=%.20s, expected %d", version, protocol.Version)
	}
	return nil
}

// compareFields returns nil if actual and expected, two documents, have the same JSON.
func compareFields(actual, expected any) error {
	actualJSON, expectedJSON := Encode(actual), Encode(expected)
	if bytes.Equal(actualJSON, expectedJSON) {
		return nil
	}
	// Naming the field would decode the document again, without a decoding slot.
	if len(actualJSON) > max(maxConcurrentSize, 2*len(expectedJSON)) {
		return fmt.Errorf("%w: size=%d, expected %d bytes", ErrFieldMismatch, len(actualJSON), len(expectedJSON))
	}
	return fmt.Errorf("%w: %w", ErrFieldMismatch, compareValues("", convertToTree(actual), convertToTree(expected), true))
}

// compareValues describes the first difference between two JSON trees. Unless
// comparesScalars is set, scalars differ only if exactly one is null.
func compareValues(path string, actual, expected any, comparesScalars bool) error {
	actualObject, isActualObject := actual.(map[string]any)
	expectedObject, isExpectedObject := expected.(map[string]any)
	if isActualObject && isExpectedObject {
		return compareObjects(path, actualObject, expectedObject, comparesScalars)
	}
	actualArray, isActualArray := actual.([]any)
	expectedArray, isExpectedArray := expected.([]any)
	if isActualArray && isExpectedArray && len(actualArray) == len(expectedArray) {
		for index := range actualArray {
			if err := compareValues(fmt.Sprintf("%s[%d]", path, index), actualArray[index], expectedArray[index], comparesScalars); err != nil {
				return err
			}
		}
		return nil
	}
	if comparesScalars && !bytes.Equal(Encode(actual), Encode(expected)) {
		return fmt.Errorf("%s=%.200s, expected %.200s", path, Encode(actual), Encode(expected))
	}
	if actual == nil && expected != nil {
		return fmt.Errorf("%s=null, expected a value", path)
	}
	return nil
}

func compareObjects(path string, actual, expected map[string]any, comparesScalars bool) error {
	if path != "" {
		path += "."
	}
	for _, key := range slices.Sorted(maps.Keys(actual)) {
		if _, isKnown := expected[key]; !isKnown {
			return fmt.Errorf("key %.80q is unknown", path+key)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		actualValue, isPresent := actual[key]
		if !isPresent {
			return fmt.Errorf("key %q is missing", path+key)
		}
		if err := compareValues(path+key, actualValue, expected[key], comparesScalars); err != nil {
			return err
		}
	}
	return nil
}

func convertToTree(document any) (tree any) {
	_ = newNumberDecoder(Encode(document)).Decode(&tree) // The input is valid JSON.
	return tree
}

func newNumberDecoder(text []byte) *json.Decoder {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	return decoder
}

// parseObject converts data to UTF-8 and parses it as exactly one JSON object.
func parseObject(data []byte) (text []byte, object map[string]any, err error) {
	if len(data) > MaxSize {
		return nil, nil, fmt.Errorf("%w: size exceeds the limit of %d bytes", ErrInvalidDocument, MaxSize)
	}
	text = DecodeText(data)
	if count := countExpandingBytes(text); count > maxExpandingByteCount {
		return nil, nil, fmt.Errorf("%w: %d bytes are <, >, & or not ASCII, expected at most %d", ErrInvalidDocument, count, maxExpandingByteCount)
	}
	parser := treeParser{decoder: newNumberDecoder(text)}
	value, err := parser.parseValue(0)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	object, isObject := value.(map[string]any)
	if err == nil && !isObject {
		err = errors.New("expected a JSON object")
	}
	if err == nil && len(bytes.Trim(text[parser.decoder.InputOffset():], " \t\r\n")) > 0 {
		err = errors.New("data follows the JSON object, expected one document")
	}
	if err != nil {
		line := 1 + bytes.Count(text[:parser.decoder.InputOffset()], []byte{'\n'})
		return nil, nil, fmt.Errorf("%w: line %d: %w", ErrInvalidDocument, line, err)
	}
	return text, object, nil
}

// treeParser builds a JSON tree. It refuses duplicate keys and enforces the structural limits.
type treeParser struct {
	decoder    *json.Decoder
	valueCount int
}

func (parser *treeParser) parseValue(depth int) (any, error) {
	if parser.valueCount++; parser.valueCount > maxValueCount || depth > maxDepth {
		return nil, fmt.Errorf("valueCount=%d depth=%d, expected at most %d and %d", parser.valueCount, depth, maxValueCount, maxDepth)
	}
	token, err := parser.decoder.Token()
	switch token {
	case json.Delim('{'):
		return parser.parseMembers(depth + 1)
	case json.Delim('['):
		return parser.parseElements(depth + 1)
	}
	if number, _ := token.(json.Number); len(number) > maxNumberLength {
		return nil, fmt.Errorf("numberLength=%d, expected at most %d", len(number), maxNumberLength)
	}
	return token, err
}

func (parser *treeParser) parseMembers(depth int) (any, error) {
	object := map[string]any{}
	for parser.decoder.More() {
		token, err := parser.decoder.Token()
		if err != nil {
			return nil, err
		}
		key, _ := token.(string) // The decoder refuses any other token as a key.
		if _, isDuplicate := object[key]; isDuplicate {
			return nil, fmt.Errorf("key %.80q is duplicated", key)
		}
		if object[key], err = parser.parseValue(depth); err != nil {
			return nil, err
		}
	}
	_, err := parser.decoder.Token()
	return object, err
}

func (parser *treeParser) parseElements(depth int) (any, error) {
	array := []any{}
	for parser.decoder.More() {
		if len(array) == maxArrayLength {
			return nil, fmt.Errorf("array length exceeds the limit of %d elements", maxArrayLength)
		}
		element, err := parser.parseValue(depth)
		if err != nil {
			return nil, err
		}
		array = append(array, element)
	}
	_, err := parser.decoder.Token()
	return array, err
}
