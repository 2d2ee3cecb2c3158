package protocol

import (
	"fmt"
	"strconv"

	"laketon.example/laketon/internal/protocol/codec"
)

// Format is the format version of a member set and of its headers. The zero value is version 1.
type Format uint8

// The formats. Version 2 adds three parameters, the members' sites and [Header.ParentSeal].
const (
	FormatV1 Format = iota
	FormatV2
)

// ParseFormat returns the format whose version number is text.
func ParseFormat(text string) (Format, error) {
	for format := range FormatV2 + 1 {
		if text == format.String() {
			return format, nil
		}
	}
	return 0, fmt.Errorf("version=%.20s, expected 1 or 2", text)
}

// GetVersion returns the version number, as in encodings and documents.
func (format Format) GetVersion() int { return int(format) + 1 }

// String returns the version number.
func (format Format) String() string { return strconv.Itoa(format.GetVersion()) }

// MarshalJSON returns the version number.
func (format Format) MarshalJSON() ([]byte, error) { return []byte(format.String()), nil }

// UnmarshalJSON accepts a version number.
func (format *Format) UnmarshalJSON(text []byte) (err error) {
	*format, err = ParseFormat(string(text))
	return err
}

// Transcode implements [codec.Value].
func (format *Format) Transcode(c *codec.Codec) {
	version := uint8(format.GetVersion())
	if c.Uint8(&version); Format(version-1) > FormatV2 {
		c.Fail("version=%d, expected 1 or 2", version)
	} else if c.IsDecoding() {
		*format = Format(version - 1)
	}
}
