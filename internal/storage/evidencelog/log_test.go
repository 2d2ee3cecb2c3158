package evidencelog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func TestFindingsSurviveAndDamageIsReported(t *testing.T) {
	directory, network := t.TempDir(), testnet.New(4, 1, protocol.GetDefaultParameters())
	actual, err := LoadFindings(nil, directory)
	require.NoError(t, err)
	require.Empty(t, actual)

	chain := network.BuildChain(2, nil)
	expected := Findings{
		Proofs: []evidence.Proof{{Evidence: protocol.NewEvidence(chain[0].BuildCommit(), chain[1].BuildCommit()), Accused: []protocol.MemberID{1, 2}}},
		Fork:   &evidence.Fork{First: *chain[0], Second: *chain[1]},
	}
	require.NoError(t, SaveFindings(nil, directory, expected))
	actual, err = LoadFindings(nil, directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	path := filepath.Join(directory, DirectoryName, proofsFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for index := range content {
		content[index] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		_, err = LoadFindings(nil, directory)
		require.ErrorIs(t, err, ErrDamaged, "index=%d", index)
		content[index] ^= 1
	}
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(appendEntry(nil, &evidence.Record{Statement: protocol.Statement{Type: protocol.TypeSkip, Round: 1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var record evidence.Record
		if rest, err := decodeEntry(data, &record); err == nil {
			require.Equal(t, data[:len(data)-len(rest)], appendEntry(nil, &record))
		}
	})
}

func FuzzDecodeReceived(f *testing.F) {
	f.Add(codec.Encode(&evidence.Received{Certificate: &protocol.SignedStatement{Statement: protocol.Statement{Type: protocol.TypeSkip, Round: 1}}}))
	f.Add(codec.Encode(&evidence.Received{CitedSigner: new(protocol.MemberID), Statement: protocol.Statement{Type: protocol.TypeSkip, Round: 1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if received := new(evidence.Received); codec.Decode(data, received) == nil {
			require.Equal(t, data, codec.Encode(received))
		}
	})
}
