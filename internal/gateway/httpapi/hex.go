package httpapi

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// hexPairs holds the two digits of each byte, the first in the low half.
var hexPairs = func() (pairs [256]uint16) {
	for value := range pairs {
		pairs[value] = binary.LittleEndian.Uint16(hex.AppendEncode(nil, []byte{byte(value)}))
	}
	return pairs
}()

// appendHex is hex.AppendEncode for four bytes at a time. Encoding byte by byte was an eighth of a gateway's time with one subscriber.
func appendHex(output, data []byte) []byte {
	size := len(output) + 2*(len(data)&^3)
	rest := slices.Grow(output, 2*len(data))[:size]
	output, rest = rest, rest[len(output):]
	for ; len(data) >= 4 && len(rest) >= 8; data, rest = data[4:], rest[8:] {
		low, high := uint64(hexPairs[data[0]])|uint64(hexPairs[data[1]])<<16, uint64(hexPairs[data[2]])|uint64(hexPairs[data[3]])<<16
		binary.LittleEndian.PutUint64(rest, low|high<<32)
	}
	return hex.AppendEncode(output, data)
}
