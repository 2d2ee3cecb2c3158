package entry_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func TestValidateEnforcesKeyAndDataLimits(t *testing.T) {
	require.NoError(t, entry.Validate(strings.Repeat("~", 63)+" ", make([]byte, entry.MaxDataSize)))
	require.Error(t, entry.Validate("key", make([]byte, entry.MaxDataSize+1)))
	for _, key := range []string{"", strings.Repeat("k", 65), "a\n", "\x7f", "é"} {
		require.Error(t, entry.Validate(key, nil), "key=%q", key)
	}
}

func FuzzParseRuns(f *testing.F) {
	run := entry.NewRun(3, 9, 7, []entry.Entry{entry.New([entry.SaltSize]byte{1}, "a", nil), entry.New([entry.SaltSize]byte{2}, "b", []byte("data"))})
	for size := range len(run.Encoded) + 1 {
		f.Add(append(bytes.Clone(run.Encoded), run.Encoded[:size]...))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		runs, err := entry.ParseRuns(content)
		if err != nil {
			require.ErrorIs(t, err, protocol.ErrMalformed)
			return
		}
		var actual []byte
		for _, parsed := range runs {
			rebuilt := entry.NewRun(parsed.Member, parsed.FirstSequence, parsed.PreviousTag, parsed.Entries)
			rebuilt.SetSignature(parsed.GetSignature())
			actual = append(actual, rebuilt.Encoded...)
			for _, parsedEntry := range parsed.Entries {
				delivery, decoded := entry.Delivery{Member: parsed.Member, Sequence: parsed.FirstSequence, Entry: parsedEntry}, entry.Delivery{}
				require.NoError(t, codec.Decode(codec.Encode(&delivery), &decoded))
				require.Equal(t, delivery, decoded)
				require.Equal(t, protocol.HashLeaf(codec.Encode(&delivery)), delivery.HashLeaf())
			}
		}
		require.Equal(t, string(content), string(actual))
	})
}
