package evidencelog

import (
	"encoding/binary"
	"fmt"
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

func buildProofs(network *testnet.Network, count int) (proofs []evidence.Proof) {
	for round := range uint64(count) {
		signVote := func(voteType protocol.StatementType) *protocol.SignedStatement {
			return network.SignStatement(protocol.Statement{Type: voteType, MemberSetHash: network.Verifier.MemberSetHash, Round: 1 + round}, 0)
		}
		proofs = append(proofs, evidence.Proof{Evidence: protocol.NewEvidence(signVote(protocol.TypeCommit), signVote(protocol.TypeSkip)), Accused: []protocol.MemberID{0}})
	}
	return proofs
}

func TestProofCopyTakesAProofAgainstEachMemberWithoutANewFile(t *testing.T) {
	const memberCount = 4
	network := testnet.New(memberCount, 1, protocol.GetDefaultParameters())
	proofs, path := buildProofs(network, memberCount+1), filepath.Join(t.TempDir(), ProofCopySuffix)
	_, err := (&ProofCopy{Path: path}).SaveProofs(nil, memberCount)
	require.NoError(t, err)
	// The descriptor's link in /proc opens the deleted file, and no file can be created beside it, also as root.
	descriptor, err := os.Open(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, descriptor.Close()) }()
	require.NoError(t, os.RemoveAll(filepath.Dir(path)))
	for count := range proofs {
		file := &ProofCopy{Path: fmt.Sprintf("/proc/self/fd/%d", descriptor.Fd())}
		loaded, err := file.LoadProofs()
		require.NoError(t, err)
		require.ElementsMatch(t, proofs[:count], loaded)
		_, err = file.SaveProofs(proofs[:count+1], memberCount)
		require.Equal(t, count < memberCount, err == nil, "count=%d: %v", count, err)
	}
}

func TestProofCopyDropsDeletedProofsAndLosesOnlyDamagedOnes(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	proofs, file := buildProofs(network, 3), &ProofCopy{Path: filepath.Join(t.TempDir(), ProofCopySuffix)}
	for _, saved := range [][]evidence.Proof{proofs[:2], proofs[1:2], proofs[1:]} {
		isComplete, err := file.SaveProofs(saved, 4)
		require.True(t, isComplete, "%v", err)
		loaded, err := file.LoadProofs()
		require.NoError(t, err)
		require.Equal(t, saved, loaded)
	}
	content, err := os.ReadFile(file.Path)
	require.NoError(t, err)
	content[100]++
	require.NoError(t, os.WriteFile(file.Path, content, 0o600))
	loaded, err := file.LoadProofs()
	require.ErrorIs(t, err, ErrDamaged)
	require.Equal(t, proofs[2:], loaded)
}
