package codec_test

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/codec"
)

type element struct{ value uint16 }

func (e *element) Transcode(c *codec.Codec) { c.Uint16(&e.value) }

// record has a field of every kind.
type record struct {
	fixed    [2]byte
	number   uint32
	signed   int64
	isSet    bool
	text     string
	elements []element
	optional *element
}

func (r *record) Transcode(c *codec.Codec) {
	c.Constant("version", 1)
	c.Fixed(r.fixed[:])
	c.Uint32(&r.number)
	c.Int64(&r.signed)
	c.Bool(&r.isSet)
	c.String(&r.text, 2)
	codec.Slice(c, &r.elements, 2)
	codec.Optional(c, &r.optional)
}

var sample = record{[2]byte{0xaa, 0xbb}, 0x01020304, -2, true, "hi", []element{{5}, {6}}, &element{7}}

const sampleHex = "01 aabb 01020304 fffffffffffffffe 01 00026869 000200050006 010007"

func parseHex(t *testing.T, text string) []byte {
	decoded, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	require.NoError(t, err)
	return decoded
}

func TestEncodeKnownLayout(t *testing.T) {
	encoded := parseHex(t, sampleHex)
	require.Equal(t, encoded, codec.Encode(&sample))
	require.Equal(t, append([]byte{9}, encoded...), codec.Append([]byte{9}, &sample))
	var actual record
	require.NoError(t, codec.Decode(encoded, &actual))
	clear(encoded)
	require.Equal(t, sample, actual, "Decode must not retain its input")
}

func TestRefuseTruncatedInput(t *testing.T) {
	encoded := codec.Encode(&sample)
	for length := range encoded {
		require.ErrorIs(t, codec.Decode(encoded[:length], &record{}), codec.ErrMalformed, "length=%d", length)
	}
}

func TestReportCauseOfMalformedInput(t *testing.T) {
	for _, test := range []struct{ original, replacement, expectedText string }{
		{"01 aabb", "02 aabb", "version=2, expected 1"},
		{"fe 01", "fe 02", "boolean=2"},
		{"00026869", "0003686969", "length=3, expected at most 2"},
		{"000200050006", "0003000500060007", "length=3, expected at most 2"},
		{"010007", "020007", "boolean=2"},
		{"010007", "01000700", "trailingByteCount=1"},
	} {
		err := codec.Decode(parseHex(t, strings.Replace(sampleHex, test.original, test.replacement, 1)), &record{})
		require.ErrorIs(t, err, codec.ErrMalformed)
		require.ErrorContains(t, err, test.expectedText)
	}
}

func TestPanicInsteadOfTruncatingLength(t *testing.T) {
	require.Panics(t, func() { codec.Encode(&record{text: strings.Repeat("a", 1<<16)}) })
}

func FuzzDecode(f *testing.F) {
	f.Add(codec.Encode(&sample))
	f.Add(codec.Encode(&record{}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var decoded record
		if err := codec.Decode(encoded, &decoded); err != nil {
			require.ErrorIs(t, err, codec.ErrMalformed)
			return
		}
		require.Equal(t, encoded, codec.Encode(&decoded))
	})
}
