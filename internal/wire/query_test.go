package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/codec"
)

func TestEachQueryDecodesByItsKind(t *testing.T) {
	for _, expected := range []codec.Value{
		&ClaimsRequest{Start: 5}, new(ApplicantRequest), &HandoverChainRequest{Batch: 1}, &DirectoryRequest{SetNumber: 2}, &HeadRequest{AfterBatch: 3}, new(NodesRequest), &HandoverRequest{MaxNumber: 4},
	} {
		encoded := codec.Encode(expected)
		actual, err := DecodeQuery(encoded)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		for _, malformed := range [][]byte{encoded[:len(encoded)-1], append(encoded, 0), append([]byte{0}, encoded[1:]...)} {
			_, err := DecodeQuery(malformed)
			require.Error(t, err, "%T: %x", expected, malformed)
		}
	}
}

func FuzzDecodeQuery(f *testing.F) {
	for _, newRequest := range queryTypes {
		f.Add(codec.Encode(newRequest()))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if request, err := DecodeQuery(encoded); err == nil {
			require.Equal(t, encoded, codec.Encode(request))
		}
	})
}
