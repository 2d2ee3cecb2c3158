package observer

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// The client of a source adds the handover to the trust store when it verifies the new proof, before any certificate of the new set arrives.
func TestNewProofReplacesThatOfAReinstatedMember(t *testing.T) {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	s, err := openStore(Config{Genesis: apitest.BuildGenesis(network), Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, func(err error) { t.Error(err) })
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(s.handovers.Sync(), s.archive.Close())) })
	requireProofServed := func(network *testnet.Network) {
		t.Helper()
		signVote := func(voteType protocol.StatementType) *protocol.SignedStatement {
			return network.SignStatement(protocol.Statement{Type: voteType, MemberSetHash: network.Verifier.MemberSetHash, Round: 1}, 0)
		}
		expected := protocol.NewEvidence(signVote(protocol.TypeCommit), signVote(protocol.TypeSkip))
		s.addProof(expected)
		served, err := s.accused.GetSnapshot(false).FindProof(0)
		require.NoError(t, err)
		require.NotNil(t, served)
		require.Equal(t, expected, served.GetDecoded())
	}
	epoch, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{0}}, func(header *protocol.Header) {
		header.TimeUnixMillis = time.Now().UnixMilli() + int64(header.Batch)*500
		header.Convicted.Add(0)
	})
	s.putCertificate(epoch[0])
	requireProofServed(network)
	_, err = s.trust.AddHandover(network.Trust.GetHandover(1))
	require.NoError(t, err)
	requireProofServed(next)
}
