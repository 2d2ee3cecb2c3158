package evidencelog

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// FuzzLoadProofCopy stores payload with a valid length and checksum, which FuzzDecodeEntry covers.
func FuzzLoadProofCopy(f *testing.F) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	networkID, first := network.Verifier.NetworkID, network.BuildChain(1, nil)[0]
	header := first.Header
	header.TimeUnixMillis++
	proofs := []evidence.Proof{{Evidence: protocol.NewEvidence(first.BuildCommit(), network.CertifyHeader(&header).BuildCommit()), Accused: []protocol.MemberID{1}}}
	f.Add(codec.Encode(&proofCopyEntry{networkID, proofs}))
	f.Add(codec.Encode(&proofCopyEntry{protocol.Hash{1}, proofs}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		file := ProofCopy{Path: filepath.Join(t.TempDir(), ProofCopySuffix), NetworkID: networkID}
		content := slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(1+len(payload))), []byte{protocol.Version}, payload)
		require.NoError(t, os.WriteFile(file.Path, binary.BigEndian.AppendUint32(content, crc32.Checksum(content, castagnoliTable)), 0o600))
		loaded, err := file.LoadProofs()
		require.NotErrorIs(t, err, ErrDamaged)
		if err == nil && protocol.Hash(payload) == networkID {
			require.Equal(t, payload, codec.Encode(&proofCopyEntry{networkID, loaded}))
		} else {
			require.Empty(t, loaded)
		}
	})
}
