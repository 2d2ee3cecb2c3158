package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// serveProof makes liar offer a proof against accused to node, and answer the request with proof.
func (c *cluster) serveProof(liar protocol.MemberID, node *testNode, accused protocol.MemberID, proof *protocol.Evidence) {
	isRequested := false
	c.onLiarFrame = func(_ protocol.MemberID, from *testNode, frame *evidence.Frame) {
		if len(frame.RequestedMembers) > 0 {
			isRequested = true
			from.receiveFrame(liar, &evidence.Frame{Proofs: []protocol.Evidence{*proof}})
		}
	}
	node.receiveFrame(liar, &evidence.Frame{Accused: []protocol.MemberID{accused}})
	c.runFor(3 * time.Second)
	require.True(c.t, isRequested)
}

func TestForgeriesFromRealVotesAccuseNobody(t *testing.T) {
	const victim = 6
	c, _ := newCurveCluster(t, 7, 2)
	otherNetwork := testnet.New(7, 2, protocol.GetDefaultParameters())
	sign := func(statementType protocol.StatementType, round, variant uint64, signers ...int) *protocol.SignedStatement {
		return c.signVotes(c.buildStatement(statementType, round, variant), signers...)
	}
	alter := func(signed *protocol.SignedStatement, edit func(*protocol.SignedStatement)) *protocol.SignedStatement {
		edit(signed)
		return signed
	}
	signElsewhere := func(networkID, memberSetHash protocol.Hash) *protocol.SignedStatement {
		statement := c.buildStatement(protocol.TypeSkip, 9, 0)
		statement.MemberSetHash = memberSetHash
		signed := &protocol.SignedStatement{Statement: statement, Signers: protocol.NewBitmap(7, victim)}
		signed.VoteSignature, _ = c.verifier.Scheme.AggregateShares([]protocol.VoteShare{c.keys[victim].SignVote(statement.BuildMessage(networkID))})
		return signed
	}
	commit, prepare := sign(protocol.TypeCommit, 9, 0, victim), sign(protocol.TypePrepare, 9, 0, victim)
	otherSetHash := otherNetwork.Verifier.MemberSetHash
	for name, pair := range map[string][2]*protocol.SignedStatement{
		"same vote twice":      {commit, commit},
		"prepare and commit":   {prepare, commit},
		"prepare and skip":     {prepare, sign(protocol.TypeSkip, 9, 0, victim)},
		"other round":          {commit, sign(protocol.TypeSkip, 10, 0, victim)},
		"relabelled round":     {commit, alter(sign(protocol.TypeSkip, 10, 0, victim), func(s *protocol.SignedStatement) { s.Round = 9 })},
		"relabelled type":      {sign(protocol.TypeSkip, 9, 0, victim), alter(sign(protocol.TypePrepare, 9, 0, victim), func(s *protocol.SignedStatement) { s.Type = protocol.TypeCommit })},
		"other set":            {commit, signElsewhere(c.verifier.NetworkID, otherSetHash)},
		"relabelled set":       {commit, alter(signElsewhere(c.verifier.NetworkID, otherSetHash), func(s *protocol.SignedStatement) { s.MemberSetHash = commit.MemberSetHash })},
		"other network":        {commit, signElsewhere(otherNetwork.Verifier.NetworkID, commit.MemberSetHash)},
		"added signer":         {commit, alter(sign(protocol.TypeSkip, 9, 0, 0, 1), func(s *protocol.SignedStatement) { s.Signers.Add(victim) })},
		"replaced signer":      {commit, alter(sign(protocol.TypeSkip, 9, 0, 0), func(s *protocol.SignedStatement) { s.Signers = commit.Signers })},
		"bitmap of other size": {commit, alter(sign(protocol.TypeSkip, 9, 0, 0), func(s *protocol.SignedStatement) { s.Signers = protocol.NewBitmap(64, victim, 63) })},
	} {
		for _, forged := range []*protocol.Evidence{{First: *pair[0], Second: *pair[1]}, {First: *pair[1], Second: *pair[0]}} {
			_, err := c.verifier.VerifyEvidence(forged)
			require.Error(t, err, name)
			c.restartNode(c.nodes[0])
			c.serveProof(0, c.nodes[0], victim, forged)
			require.Empty(t, c.nodes[0].listAccused(), name)
		}
	}
	c.restartNode(c.nodes[0])
	c.serveProof(0, c.nodes[0], 1, protocol.NewEvidence(sign(protocol.TypeCommit, 9, 0, 1), sign(protocol.TypeSkip, 9, 0, 1)))
	c.requireProofs([]int{1})
}

func TestForgedStatementBehindAClaimAccusesNobody(t *testing.T) {
	c, _ := newCurveCluster(t, 7, 2)
	node, forged := c.nodes[0], c.signVotes(c.buildStatement(protocol.TypeSkip, 1, 0), 0)
	forged.Signers = protocol.NewBitmap(7, 6)
	c.onLiarFrame = func(liar protocol.MemberID, from *testNode, frame *evidence.Frame) {
		from.receiveFrame(liar, &evidence.Frame{AnswerNumber: frame.RequestNumber, Statements: []protocol.SignedStatement{*forged}})
	}
	node.receiveFrame(0, &evidence.Frame{ToSequence: 1, Claims: []evidence.Claim{{Type: protocol.TypeSkip, Number: 1, Signers: forged.Signers}}})
	c.runFor(3 * time.Second)
	require.True(t, node.IsOffender(0))
	c.requireProofs(nil)
}

func TestForgedForkHaltsNobody(t *testing.T) {
	c, network := newCurveCluster(t, 7, 2)
	chain := network.BuildChain(2, nil)
	sibling := chain[0].Header
	sibling.TimeUnixMillis++
	for liar, second := range []*protocol.LeaderCertificate{chain[1], network.CertifyHeader(&sibling, 0, 1)} {
		c.nodes[0].receiveFrame(protocol.MemberID(liar), &evidence.Frame{Fork: &evidence.Fork{First: *chain[0], Second: *second}})
		c.runFor(time.Second)
	}
	require.True(t, c.nodes[0].IsOffender(1))
	require.Nil(t, c.nodes[0].stored.Fork)
}

func TestUnrequestedProofsCostNoCheck(t *testing.T) {
	c := newModelCluster(t, 7, 2)
	proof := protocol.NewEvidence(c.signVotes(c.buildStatement(protocol.TypeCommit, 1, 0), 1), c.signVotes(c.buildStatement(protocol.TypeSkip, 1, 0), 1))
	for range 1000 {
		c.nodes[0].receiveFrame(0, &evidence.Frame{Proofs: []protocol.Evidence{*proof}})
	}
	c.runFor(time.Second)
	require.Zero(t, c.sumStatistics().CheckCount)
}

// The liars offer every proof and claim every conflict, and then stay silent, answer nothing or forge.
func TestFalseOffersDelayNoProofBeyondTheTimeout(t *testing.T) {
	checkFalseOffers(t, 100)
}

func checkFalseOffers(t *testing.T, memberCount int) {
	c := newModelCluster(t, memberCount, protocol.ComputeFaultLimit(memberCount))
	west, east := c.splitHalves()
	sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, west, east)
	c.runFor(3 * time.Second)
	everyone := protocol.NewBitmap(memberCount, append(c.listQuorum(true), c.listQuorum(false)...)...)
	claims := []evidence.Claim{{Type: protocol.TypeCommit, Number: c.round, Signers: everyone}}
	offer := func() *evidence.Frame {
		return &evidence.Frame{ToSequence: 1, Claims: claims, Accused: c.verifier.MemberSet.ListIDs(everyone)}
	}
	forged := protocol.NewEvidence(c.signVotes(c.buildStatement(protocol.TypeCommit, 1, 0), 0), c.signVotes(c.buildStatement(protocol.TypeSkip, 1, 0), 0))
	forged.First.Signers, forged.Second.Signers = everyone, everyone
	c.onLiarFrame = func(liar protocol.MemberID, from *testNode, frame *evidence.Frame) {
		answer := offer()
		if answer.AnswerNumber = frame.RequestNumber; liar%3 == 2 {
			answer.Proofs = []protocol.Evidence{*forged}
		}
		if liar%3 > 0 {
			from.receiveFrame(liar, answer)
		}
	}
	for _, node := range c.nodes {
		for _, liar := range c.liars {
			node.receiveFrame(protocol.MemberID(liar), offer())
		}
	}
	t.Log(c.healAndRequireProofs(c.liars))
}

func TestFarFutureVotesAreCappedAndDisplaceNoTimelyVote(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	west, east := c.splitHalves()
	sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, west, east)
	for slot := range uint64(1200) {
		for index := range uint64(50) {
			c.sendStatement(0, c.buildStatement(protocol.TypePrepare, 1<<40+50*slot+index, 1), west[0], east[0])
		}
		c.runFor(period)
	}
	require.LessOrEqual(t, east[0].GetStatistics().RecordCount, evidence.MaxRecordCounts[evidence.ClassUntimely]+10)
	require.Less(t, len(east[0].stored.Records), 1200*50/4, "the rate is not limited")
	c.restartNode(east[0])
	c.healAndRequireProofs(c.liars)
}

func TestStatementsExpire(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round, 0), c.nodes...)
	c.runFor(3 * time.Second)
	require.NotZero(t, c.sumStatistics().RecordCount)
	c.now += evidence.RetentionTime
	c.runFor(time.Second)
	require.Zero(t, c.sumStatistics().RecordCount)
}

func TestProofsFollowMemberSets(t *testing.T) {
	c, network := newCurveCluster(t, 10, 3)
	buildProof := func(liar int) *protocol.Evidence {
		return protocol.NewEvidence(c.signVotes(c.buildStatement(protocol.TypeCommit, 1, 0), liar), c.signVotes(c.buildStatement(protocol.TypeSkip, 1, 0), liar))
	}
	node := c.nodes[0]
	c.serveProof(0, node, 0, buildProof(0))
	c.requireProofs([]int{0})
	chain, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{0}}, nil)
	c.splitNodes(1)
	head := next.BuildChain(1, nil)[0].Header
	node.HandleCommit(&head)
	c.runFor(time.Second)
	require.Equal(t, []protocol.MemberID{0}, node.stored.Released)

	c.serveProof(0, node, 0, buildProof(0))
	c.serveProof(1, node, 1, buildProof(1))
	require.Equal(t, []int{0, 1}, node.listAccused(), "expected no second proof against the reinstated member, and one on keys just retired")

	late := head
	late.TimeUnixMillis = chain[len(chain)-1].Header.TimeUnixMillis + evidence.RetentionTime.Milliseconds() + 1
	node.HandleCommit(&late)
	c.serveProof(2, node, 2, buildProof(2))
	require.Equal(t, []int{0, 1}, node.listAccused(), "expected no proof on keys retired more than a day ago")

	late.Convicted = protocol.NewBitmap(10, 2)
	c.restartNode(node)
	node.HandleCommit(&late)
	c.serveProof(2, node, 2, buildProof(2))
	require.Equal(t, []int{0, 1, 2}, node.listAccused(), "expected the proof of a conviction that a header records")
}

func FuzzFrame(f *testing.F) {
	c := newModelCluster(f, 4, 1)
	skip := c.signVotes(c.buildStatement(protocol.TypeSkip, 1, 0), 1)
	claims := []evidence.Claim{{Type: protocol.TypeSkip, Number: 1, Signers: skip.Signers}}
	f.Add(codec.Encode(&evidence.Frame{
		Session: 1, ToSequence: 1, Claims: claims, Accused: []protocol.MemberID{2}, RequestNumber: 1, RequestedClaims: claims, AnswerNumber: 1,
		Statements: []protocol.SignedStatement{*c.signVotes(skip.Statement, 0)}, RequestedMembers: []protocol.MemberID{0}, Proofs: []protocol.Evidence{{First: *skip, Second: *skip}},
	}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c := newModelCluster(t, 4, 1)
		// The second copy can answer the request that the first causes.
		for range 2 {
			c.nodes[0].inbox = append(c.nodes[0].inbox, delivery{0, encoded})
			c.runFor(time.Second)
		}
		c.requireProofs(nil)
	})
}

// BenchmarkFlood measures one input that wakes the machine of a node of 300, with 99 members accused.
func BenchmarkFlood(b *testing.B) {
	c := newModelCluster(b, 300, 99)
	node := c.nodes[0]
	first, second := c.buildStatement(protocol.TypePrepare, c.round, 1), c.buildStatement(protocol.TypePrepare, c.round, 2)
	proof := protocol.NewEvidence(c.signVotes(first, c.liars...), c.signVotes(second, c.liars...))
	c.serveProof(0, node, 0, proof)
	everyone := c.verifier.MemberSet.ListIDs(protocol.NewBitmap(300, append(c.listQuorum(true), c.listQuorum(false)...)...))
	frame, vote := codec.Encode(&evidence.Frame{Session: 1, Accused: everyone, Proofs: []protocol.Evidence{*proof}}), c.buildMessage(0, first)
	for name, handle := range map[string]func(){
		"frame":   func() { node.HandleFrame(0, frame) },
		"vote":    func() { node.HandleMessage(0, vote) },
		"advance": func() { node.AdvanceState(c.now) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				handle()
			}
		})
	}
}
