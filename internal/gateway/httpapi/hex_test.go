package httpapi

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppendHexMatchesStandardLibrary(t *testing.T) {
	data := make([]byte, 260)
	for index := range data {
		data[index] = byte(index * 7)
	}
	for offset := range data {
		require.Equal(t, "prefix"+hex.EncodeToString(data[offset:]), string(appendHex([]byte("prefix"), data[offset:])))
	}
}

func BenchmarkHex(b *testing.B) {
	data, output := make([]byte, 200), make([]byte, 0, 400)
	for name, appendEncoding := range map[string]func(output, data []byte) []byte{"standard": hex.AppendEncode, "words": appendHex} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				appendEncoding(output, data)
			}
		})
	}
}
