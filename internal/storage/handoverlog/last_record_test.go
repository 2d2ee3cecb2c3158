package handoverlog

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// FuzzLoadLastRecord starts with an empty log. Only a valid copy of the handover that SetNumberFileName names may become trusted.
func FuzzLoadLastRecord(f *testing.F) {
	network := writeLog(f, f.TempDir(), 4, 2)
	expected := network.Trust.GetHandover(1)
	headerHash := expected.Certificate.Header.ComputeHash()
	f.Add(codec.Encode(expected))
	f.Add(codec.Encode(network.Trust.GetHandover(2)))
	f.Fuzz(func(t *testing.T, content []byte) {
		directory, trust := t.TempDir(), protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier)
		require.NoError(t, os.WriteFile(filepath.Join(directory, SetNumberFileName), EncodeSetNumber(network.Verifier.NetworkID, 1, headerHash), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(directory, LastRecordFileName), content, 0o600))
		log, err := Open(directory, trust)
		require.NoError(t, err)
		_, err = log.TrackSetNumber(directory)
		require.NoError(t, err)
		if len(trust.ListHandovers()) > 0 || bytes.Equal(content, codec.Encode(expected)) {
			require.Equal(t, network.Trust.GetVerifier(1).MemberSetHash, trust.GetLatestVerifier().MemberSetHash)
			require.Equal(t, codec.Encode(expected), codec.Encode(trust.GetHandover(1)))
		}
	})
}
