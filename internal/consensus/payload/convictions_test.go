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
	"laketon.example/laketon/internal/wire"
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

func TestVersion3ConvictsEveryMemberThatTwoProofsAccuse(t *testing.T) {
	const memberCount = 31
	version2 := protocol.GetDefaultParameters().UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
	version3 := version2.UpgradeToVersion3(3)
	for parameters, expected := range map[protocol.Parameters][]int{version2: {1, 2}, version3: {3, 4, 5, 6, 7, 8, 9, 10}} {
		network := testnet.New(memberCount, 1, parameters)
		newConvictions := func() *Convictions {
			m := &local.Member{State: safety.NewState(network.Trust, nil), Peers: local.NewPeers(0, new(admission.Offenders))}
			m.Continuations = map[verify.Job]func(){}
			m.SetMembers(network.Verifier.MemberSet)
			return &Convictions{member: m, proofs: map[protocol.MemberID]*heldProof{}}
		}
		addProof := func(convictions *Convictions, proof *protocol.Evidence) {
			for _, id := range network.Verifier.MemberSet.ListIDs(proof.ComputeAccused()) {
				convictions.AddProof(id, proof)
			}
		}
		coordinator, voter := newConvictions(), newConvictions()
		// The third proof is larger than the fourth, but adds fewer members to the fifth.
		for _, accused := range [][]int{{1}, {2}, {2, 6, 7, 8}, {3, 4, 5}, {6, 7, 8, 9, 10}} {
			signVote := func(voteType protocol.StatementType) *protocol.SignedStatement {
				return network.SignStatement(protocol.Statement{Type: voteType, MemberSetHash: network.Verifier.MemberSetHash, Round: 1}, accused...)
			}
			addProof(coordinator, protocol.NewEvidence(signVote(protocol.TypeCommit), signVote(protocol.TypeSkip)))
		}
		coordinator.member.Now.Monotonic += time.Minute
		convicted, proofs := coordinator.ChooseConvictions()
		require.Equal(t, protocol.NewBitmap(memberCount, expected...), convicted)
		require.Len(t, proofs, wire.MaxNewConvictionCount)
		require.LessOrEqual(t, len(expected), voter.member.GetMaxNewConvictionCount())

		// A voter without any proof needs one verification for each of the two.
		header := &protocol.Header{Convicted: convicted}
		for index := range proofs {
			require.Equal(t, VerdictInvalid, voter.checkHeader(header, true))
			voter.HandleProof(voter.member.GetPeer(20), &proofs[index])
			require.Len(t, voter.member.Actions.Jobs, index+1)
			job := voter.member.Actions.Jobs[index]
			job.Run()
			voter.member.Continuations[job]()
			addProof(voter, voter.member.Actions.Proofs[index])
		}
		require.Equal(t, VerdictValid, voter.checkHeader(header, true))
		header.Convicted.Add(11)
		require.Equal(t, VerdictInvalid, voter.checkHeader(header, true))
	}
}
