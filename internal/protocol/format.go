package protocol

import (
	"fmt"
	"strconv"

	"laketon.example/laketon/internal/protocol/codec"
)

// Format is the format version of a member set and of its headers. The zero value is version 1.
type Format uint8

// The formats. Version 2 adds three parameters, the members' sites and one early seal. Version 3 adds
// an early seal for every open batch, the adaptive lead, any number of convictions in a header, and a rising seal lag.
const (
	FormatV1 Format = iota
	FormatV2
	FormatV3

	latestFormat = FormatV3
)

// DefaultFormat is the format of a new network. FormatV3 keeps slots on time when leaders do not seal, but released clients
// and verifiers refuse it. Select it together with the pipelined round. See journal/decisions/format-version-3.md.
const DefaultFormat = FormatV2

// GetDefaultSealLag returns the seal lag of a new network in format.
func (format Format) GetDefaultSealLag() uint32 {
	if format >= FormatV3 {
		return 3
	}
	return 2
}

// ParseFormat returns the format whose version number is text.
func ParseFormat(text string) (Format, error) {
	for format := range latestFormat + 1 {
		if text == format.String() {
			return format, nil
		}
	}
	return 0, fmt.Errorf("version=%.20s, expected 1, 2 or 3", text)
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
	c.Uint8(&version)
	if Format(version-1) > latestFormat {
		c.Fail("version=%d, expected 1, 2 or 3", version)
	} else if c.IsDecoding() {
		*format = Format(version - 1)
	}
}
