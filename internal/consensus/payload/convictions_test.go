package payload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
)

func TestConvictionWaitsForDurableProof(t *testing.T) {
	const accusedID = 3
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	m := &local.Member{State: safety.NewState(network.Trust, nil), Peers: local.NewPeers(0, new(admission.Offenders)), Continuations: map[verify.Job]func(){}}
	m.SetMembers(network.Verifier.MemberSet)
	convictions := &Convictions{member: m, proofs: map[protocol.MemberID]*heldProof{}}
	signVote := func(voteType protocol.StatementType) *protocol.SignedStatement {
		return network.SignStatement(protocol.Statement{Type: voteType, MemberSetHash: network.Verifier.MemberSetHash, Round: 1}, accusedID)
	}
	convictions.HandleProof(m.GetPeer(1), protocol.NewEvidence(signVote(protocol.TypeCommit), signVote(protocol.TypeSkip)))
	job := m.Actions.Jobs[0]
	job.Run()
	m.Continuations[job]()
	m.Now.Monotonic += time.Minute

	header := &protocol.Header{Convicted: protocol.NewBitmap(4, accusedID)}
	require.Equal(t, VerdictPending, convictions.checkHeader(header, true))
	require.True(t, m.Actions.AwaitsProofSync)
	convicted, _ := convictions.ChooseConvictions()
	require.Zero(t, convicted.CountMembers())

	convictions.AddProof(accusedID, m.Actions.Proofs[0])
	require.Equal(t, VerdictValid, convictions.checkHeader(header, true))
	convicted, _ = convictions.ChooseConvictions()
	require.Equal(t, header.Convicted, convicted)
}

func TestOnlySomeRetriesRepeatAFailedConviction(t *testing.T) {
	const accusedID, retryCount = 3, 400
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	m := &local.Member{State: safety.NewState(network.Trust, nil), Peers: local.NewPeers(0, new(admission.Offenders))}
	m.Random = rand.New(rand.NewPCG(1, 1))
	m.SetMembers(network.Verifier.MemberSet)
	convictions := &Convictions{member: m, proofs: map[protocol.MemberID]*heldProof{}}
	convictions.AddProof(accusedID, &protocol.Evidence{First: protocol.SignedStatement{Statement: protocol.Statement{MemberSetHash: network.Verifier.MemberSetHash}}})
	m.Now.Monotonic += time.Minute
	countConvictions := func(checkedBatch uint64) (count int) {
		convictions.checkHeader(&protocol.Header{Batch: checkedBatch, Convicted: protocol.NewBitmap(4, accusedID)}, true)
		for range retryCount {
			_, proofs := convictions.ChooseConvictions()
			count += len(proofs)
		}
		return count
	}
	require.Equal(t, retryCount, countConvictions(m.Child.Batch-1))
	require.InDelta(t, retryCount/4, countConvictions(m.Child.Batch), retryCount/10)
}
