package consensus_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// countingScheme counts the identity signatures that are verified.
type countingScheme struct {
	protocol.Scheme
	checkCount int
}

func (scheme *countingScheme) VerifySignatures(checks []protocol.SignatureCheck) []bool {
	scheme.checkCount += len(checks)
	return scheme.Scheme.VerifySignatures(checks)
}

func (m *testMember) deliverBody(sender protocol.MemberID, body wire.Body) {
	m.engine.HandleMessage(m.now, sender, &wire.Message{Body: body})
}

// runJobs runs the engine's jobs in the order of their start, until none is left or isDone. It returns their number.
func (m *testMember) runJobs(isDone func() bool) (jobCount int) {
	for jobs := m.engine.AdvanceState(m.now).Jobs; len(jobs) > 0 && !isDone(); jobCount++ {
		jobs[0].Run()
		m.engine.HandleVerified(m.now, jobs[0])
		jobs = append(jobs[1:], m.engine.AdvanceState(m.now).Jobs...)
	}
	return jobCount
}

// The anchors are a quorum whose times never agree, so the coordinator keeps collecting.
func TestReplacedAnchorsCostTwoChecksForEachMember(t *testing.T) {
	network := testnet.New(4, 1, parameters)
	verifier, scheme := network.Verifier, &countingScheme{Scheme: network.Verifier.Scheme}
	verifier.Scheme = scheme
	m := startWithLostLog(t, network)
	m.deliverReplies(true, 1, 2, 3)
	m.runFor(parameters.GetPeriod())
	round := uint64(1)
	for ; round < 3 || m.engine.GetStatus().Coordinator != 0; round++ {
		skip := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: verifier.MemberSetHash, Round: round}
		m.deliverBody(1, &wire.Certificate{SignedStatement: *network.SignStatement(skip, 1, 2, 3)})
		m.runFor(0)
	}
	for variant := range uint64(60) {
		for id := protocol.MemberID(1); id <= 3; id++ {
			anchor := protocol.Anchor{Member: id, Batch: 1, Round: round + variant%5/4, TimeUnixMillis: int64(id)<<32 + int64(variant)}
			anchor.Signature = network.Keys[id].SignIdentity(anchor.BuildMessage(verifier.NetworkID, verifier.MemberSetHash))
			m.engine.HandleMessage(m.now, id, &wire.Message{Progress: wire.Progress{Round: round - 1 + variant%5/3}, Body: &wire.Anchor{Anchor: anchor}})
		}
		m.engine.AdvanceState(m.now)
	}
	require.Equal(t, 2*3, scheme.checkCount)
}

func TestProbeFloodCostsFewSignatures(t *testing.T) {
	const memberCount, expectedShare = 32, 16
	m := startWithLostLog(t, testnet.New(memberCount, 1, parameters))
	for nonce := range uint64(1000) {
		m.deliverBody(1, &wire.Probe{Nonce: nonce})
	}
	require.InDelta(t, expectedShare, len(m.engine.AdvanceState(m.now).UnloggedRequests), 1)
	m.deliverBody(2, new(wire.Probe))
	require.Len(t, m.engine.AdvanceState(m.now).UnloggedRequests, 1)
}

func TestForgedCertificatesDoNotPrecedeThatOfTheCoordinator(t *testing.T) {
	network := testnet.New(31, 1, parameters)
	m, order := startWithLostLog(t, network), network.Verifier.ComputeCoordinatorOrder(network.Verifier.BuildGenesisHeader())
	valid := network.SignStatement(protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: network.Verifier.MemberSetHash, Round: 1}, network.ListQuorum()...)
	forged := &wire.Certificate{SignedStatement: *valid}
	forged.Type = protocol.TypeCommit
	for _, id := range order[20:30] {
		m.deliverBody(id, forged)
	}
	m.deliverBody(order[0], &wire.Certificate{SignedStatement: *valid})
	require.Equal(t, 1, m.runJobs(func() bool { return m.engine.GetStatus().Round == 2 }))
}

func TestEachOfferedProofIsVerifiedOnce(t *testing.T) {
	const accusedCount = 6
	for _, senderCount := range []protocol.MemberID{1, 10} {
		network := testnet.New(31, 1, parameters)
		m := startWithLostLog(t, network)
		signVote := func(voteType protocol.StatementType, index int) *protocol.SignedStatement {
			return network.SignStatement(protocol.Statement{Type: voteType, MemberSetHash: network.Verifier.MemberSetHash, Round: 1}, index)
		}
		for index := 1; index <= accusedCount; index++ {
			for id := range senderCount {
				m.deliverBody(id+1, &wire.ProofOffer{Evidence: *protocol.NewEvidence(signVote(protocol.TypeCommit, index), signVote(protocol.TypeSkip, index))})
			}
		}
		require.Equal(t, accusedCount, m.runJobs(func() bool { return false }), "senderCount=%d", senderCount)
	}
}

// sumCountingScheme counts the sums of vote shares that are verified.
type sumCountingScheme struct {
	protocol.Scheme
	sumCount atomic.Int64
}

func (scheme *sumCountingScheme) AggregateShares(shares []protocol.VoteShare) (protocol.VoteSignature, bool) {
	scheme.sumCount.Add(1)
	return scheme.Scheme.AggregateShares(shares)
}

// startShareSearch gives a member the first round's votes of 199 others, of which one in four are invalid.
func startShareSearch(t *testing.T, voteTypes ...protocol.StatementType) (*testMember, *atomic.Int64) {
	network := testnet.New(200, 1, parameters)
	verifier, scheme := network.Verifier, &sumCountingScheme{Scheme: network.Verifier.Scheme}
	verifier.Scheme = scheme
	m := startWithLostLog(t, network)
	for _, voteType := range voteTypes {
		for id := protocol.MemberID(1); id < 200; id++ {
			vote := &wire.Vote{Statement: protocol.Statement{Type: voteType, MemberSetHash: verifier.MemberSetHash, Round: 1}}
			if id%4 != 0 {
				vote.Share = network.Keys[id].SignVote(vote.Statement.BuildMessage(verifier.NetworkID))
			}
			m.deliverBody(id, vote)
		}
	}
	return m, &scheme.sumCount
}

func TestInvalidSharesOfSeveralStatementsCostOneSearch(t *testing.T) {
	single, singleCount := startShareSearch(t, protocol.TypeSkip)
	triple, tripleCount := startShareSearch(t, protocol.TypeSkip, protocol.TypePrepare, protocol.TypeCommit)
	for _, m := range []*testMember{single, triple} {
		m.runJobs(func() bool { return false })
		require.EqualValues(t, 2, m.engine.GetStatus().Round)
	}
	require.Less(t, tripleCount.Load(), singleCount.Load()*3/2)
}

func TestSearchForInvalidSharesEndsWithItsRound(t *testing.T) {
	m, sumCount := startShareSearch(t, protocol.TypeSkip)
	skip := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: m.network.Verifier.MemberSetHash, Round: 1}
	m.deliverBody(1, &wire.Certificate{SignedStatement: *m.network.SignStatement(skip, m.network.ListQuorum()...)})
	m.runJobs(func() bool { return false })
	require.Less(t, sumCount.Load(), int64(100))
}
