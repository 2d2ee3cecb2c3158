// Package codec implements the canonical binary encoding of signed, hashed and
// stored structures.
//
// A type describes its layout once, in a Transcode method that serves both
// encoding and decoding. Integers are big-endian and of fixed width, so every
// value has exactly one encoding.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Value is a structure with a canonical encoding.
type Value interface {
	// Transcode passes each field to c in order. It must not modify the value
	// unless c.IsDecoding().
	Transcode(c *Codec)
}

// Codec appends fields to a buffer or consumes them from one. After the first
// decoding error, it leaves all further fields unchanged.
type Codec struct {
	buffer     []byte
	isDecoding bool
	err        error
}

// Encode returns the canonical encoding of value.
func Encode(value Value) []byte {
	var encoded []byte
	UseEncoding(func(scratch []byte) { encoded = append(make([]byte, 0, len(scratch)), scratch...) }, value)
	return encoded
}

// maxPooledSize keeps the buffer of a bulk message out of encoders. A member set of 300 and a history response fit.
const maxPooledSize = 256 << 10

var encoders = sync.Pool{New: func() any { return new(Codec) }}

// UseEncoding calls use with the concatenated encodings of values, in a buffer
// that use must not retain.
func UseEncoding(use func(encoded []byte), values ...Value) {
	c := encoders.Get().(*Codec)
	for _, value := range values {
		value.Transcode(c)
	}
	use(c.buffer)
	if cap(c.buffer) <= maxPooledSize {
		*c = Codec{buffer: c.buffer[:0]}
		encoders.Put(c)
	}
}

// Append appends the canonical encoding of value to prefix.
func Append(prefix []byte, value Value) []byte {
	c := Codec{buffer: prefix}
	value.Transcode(&c)
	return c.buffer
}

// Decode fills value from encoded, which it does not retain. It refuses
// truncated input and trailing bytes.
func Decode(encoded []byte, value Value) error {
	c := Codec{buffer: encoded, isDecoding: true}
	value.Transcode(&c)
	if len(c.buffer) > 0 {
		c.Fail("trailingByteCount=%d, expected 0", len(c.buffer))
	}
	return c.err
}

// IsDecoding reports whether c fills fields rather than reads them.
func (c *Codec) IsDecoding() bool { return c.isDecoding }

// Fail records the first decoding error. It has no effect while encoding.
func (c *Codec) Fail(format string, arguments ...any) {
	if c.isDecoding && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
}

func (c *Codec) consumeBytes(size int) ([]byte, bool) {
	if c.err != nil {
		return nil, false
	}
	if size > len(c.buffer) {
		c.Fail("remainingByteCount=%d, expected at least %d", len(c.buffer), size)
		return nil, false
	}
	consumed := c.buffer[:size]
	c.buffer = c.buffer[size:]
	return consumed, true
}

// Fixed transcodes len(field) bytes without a length prefix.
func (c *Codec) Fixed(field []byte) {
	if !c.isDecoding {
		c.buffer = append(c.buffer, field...)
	} else if consumed, ok := c.consumeBytes(len(field)); ok {
		copy(field, consumed)
	}
}

// Uint8 transcodes one byte.
func (c *Codec) Uint8(field *uint8) {
	if !c.isDecoding {
		c.buffer = append(c.buffer, *field)
	} else if consumed, ok := c.consumeBytes(1); ok {
		*field = consumed[0]
	}
}

// Uint16 transcodes two bytes.
func (c *Codec) Uint16(field *uint16) {
	if !c.isDecoding {
		c.buffer = binary.BigEndian.AppendUint16(c.buffer, *field)
	} else if consumed, ok := c.consumeBytes(2); ok {
		*field = binary.BigEndian.Uint16(consumed)
	}
}

// Uint32 transcodes four bytes.
func (c *Codec) Uint32(field *uint32) {
	if !c.isDecoding {
		c.buffer = binary.BigEndian.AppendUint32(c.buffer, *field)
	} else if consumed, ok := c.consumeBytes(4); ok {
		*field = binary.BigEndian.Uint32(consumed)
	}
}

// Uint64 transcodes eight bytes.
func (c *Codec) Uint64(field *uint64) {
	if !c.isDecoding {
		c.buffer = binary.BigEndian.AppendUint64(c.buffer, *field)
	} else if consumed, ok := c.consumeBytes(8); ok {
		*field = binary.BigEndian.Uint64(consumed)
	}
}

// Int64 transcodes eight bytes in two's complement.
func (c *Codec) Int64(field *int64) {
	unsigned := uint64(*field)
	c.Uint64(&unsigned)
	if c.isDecoding {
		*field = int64(unsigned)
	}
}

// Bool transcodes one byte that is 0 or 1.
func (c *Codec) Bool(field *bool) {
	var encoded uint8
	if *field {
		encoded = 1
	}
	c.Uint8(&encoded)
	if encoded > 1 {
		c.Fail("boolean=%d, expected 0 or 1", encoded)
	}
	if c.isDecoding {
		*field = encoded == 1
	}
}

// Constant transcodes one byte that must equal expected, such as a format version.
func (c *Codec) Constant(name string, expected uint8) {
	actual := expected
	c.Uint8(&actual)
	if actual != expected {
		c.Fail("%s=%d, expected %d", name, actual, expected)
	}
}

// transcodeLength transcodes a two-byte element count. Every element takes at
// least one byte, so a count beyond the remaining input fails before any allocation.
func (c *Codec) transcodeLength(length, maxLength int) int {
	encoded := uint16(length)
	if !c.isDecoding && int(encoded) != length {
		panic(fmt.Sprintf("codec: length=%d does not fit in two bytes", length))
	}
	c.Uint16(&encoded)
	if limit := min(maxLength, len(c.buffer)); c.isDecoding && int(encoded) > limit {
		c.Fail("length=%d, expected at most %d", encoded, limit)
	}
	if c.err != nil {
		return 0
	}
	return int(encoded)
}

// String transcodes a two-byte length and at most maxLength bytes.
func (c *Codec) String(field *string, maxLength int) {
	length := c.transcodeLength(len(*field), maxLength)
	if !c.isDecoding {
		c.buffer = append(c.buffer, *field...)
	} else if consumed, ok := c.consumeBytes(length); ok {
		*field = string(consumed)
	}
}

// Bytes transcodes a four-byte length and that many bytes. The caller bounds the size of the input.
func (c *Codec) Bytes(field *[]byte) {
	length := uint32(len(*field))
	c.Uint32(&length)
	if !c.isDecoding {
		c.buffer = append(c.buffer, *field...)
	} else if consumed, ok := c.consumeBytes(int(min(length, math.MaxInt32))); ok {
		*field = append([]byte(nil), consumed...)
	}
}

// Pointer constrains P to a pointer to T that implements Value.
type Pointer[T any] interface {
	*T
	Value
}

// Slice transcodes a two-byte count and at most maxLength elements.
func Slice[T any, P Pointer[T]](c *Codec, field *[]T, maxLength int) {
	length := c.transcodeLength(len(*field), maxLength)
	if c.isDecoding {
		*field = nil
	}
	for index := 0; index < length && c.err == nil; index++ {
		if c.isDecoding {
			*field = append(*field, *new(T))
		}
		P(&(*field)[index]).Transcode(c)
	}
}

// Optional transcodes a presence byte and, unless *field is nil, the value.
func Optional[T any, P Pointer[T]](c *Codec, field **T) {
	isPresent := *field != nil
	c.Bool(&isPresent)
	if c.isDecoding {
		if *field = nil; isPresent {
			*field = new(T)
		}
	}
	if isPresent {
		P(*field).Transcode(c)
	}
}
