package evidence_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func (c *cluster) serveProof(faultyMember protocol.MemberID, node *testNode, proof *protocol.Evidence) {
	c.servePage(faultyMember, node, evidence.Page{Log: evidence.LogProofs, Proofs: []protocol.Evidence{*proof}})
}

func TestForgeriesFromRealVotesAccuseNobody(t *testing.T) {
	const target = 6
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
		signed := &protocol.SignedStatement{Statement: statement, Signers: protocol.NewBitmap(7, target)}
		signed.VoteSignature, _ = c.verifier.Scheme.AggregateShares([]protocol.VoteShare{c.keys[target].SignVote(statement.BuildMessage(networkID))})
		return signed
	}
	commit, prepare := sign(protocol.TypeCommit, 9, 0, target), sign(protocol.TypePrepare, 9, 0, target)
	otherSetHash := otherNetwork.Verifier.MemberSetHash
	for name, pair := range map[string][2]*protocol.SignedStatement{
		"same vote twice":      {commit, commit},
		"prepare and commit":   {prepare, commit},
		"prepare and skip":     {prepare, sign(protocol.TypeSkip, 9, 0, target)},
		"other round":          {commit, sign(protocol.TypeSkip, 10, 0, target)},
		"relabelled round":     {commit, alter(sign(protocol.TypeSkip, 10, 0, target), func(s *protocol.SignedStatement) { s.Round = 9 })},
		"relabelled type":      {sign(protocol.TypeSkip, 9, 0, target), alter(sign(protocol.TypePrepare, 9, 0, target), func(s *protocol.SignedStatement) { s.Type = protocol.TypeCommit })},
		"other set":            {commit, signElsewhere(c.verifier.NetworkID, otherSetHash)},
		"relabelled set":       {commit, alter(signElsewhere(c.verifier.NetworkID, otherSetHash), func(s *protocol.SignedStatement) { s.MemberSetHash = commit.MemberSetHash })},
		"other network":        {commit, signElsewhere(otherNetwork.Verifier.NetworkID, commit.MemberSetHash)},
		"added signer":         {commit, alter(sign(protocol.TypeSkip, 9, 0, 0, 1), func(s *protocol.SignedStatement) { s.Signers.Add(target) })},
		"replaced signer":      {commit, alter(sign(protocol.TypeSkip, 9, 0, 0), func(s *protocol.SignedStatement) { s.Signers = commit.Signers })},
		"bitmap of other size": {commit, alter(sign(protocol.TypeSkip, 9, 0, 0), func(s *protocol.SignedStatement) { s.Signers = protocol.NewBitmap(64, target, 63) })},
	} {
		for _, forged := range []*protocol.Evidence{{First: *pair[0], Second: *pair[1]}, {First: *pair[1], Second: *pair[0]}} {
			_, err := c.verifier.VerifyEvidence(forged)
			require.Error(t, err, name)
			c.restartNode(c.nodes[0])
			c.serveProof(0, c.nodes[0], forged)
			require.Empty(t, c.nodes[0].listAccused(), name)
		}
	}
	c.restartNode(c.nodes[0])
	c.serveProof(0, c.nodes[0], protocol.NewEvidence(sign(protocol.TypeCommit, 9, 0, 1), sign(protocol.TypeSkip, 9, 0, 1)))
	c.requireProofs([]int{1})
}

func TestForgedStatementAccusesNobody(t *testing.T) {
	for log, statementType := range map[evidence.Log]protocol.StatementType{evidence.LogConflicts: protocol.TypeSkip, evidence.LogStatements: protocol.TypeProposal} {
		c, _ := newCurveCluster(t, 7, 2)
		node, forged := c.nodes[0], c.signStatement(0, c.buildStatement(statementType, 1, 1))
		if statementType.IsVote() {
			forged = c.signVotes(forged.Statement, 0)
		}
		forged.Signers = protocol.NewBitmap(7, 6)
		c.servePage(0, node, evidence.Page{Log: log, Statements: []protocol.SignedStatement{*forged}})
		require.True(t, node.isOffender(0))
		require.False(t, node.isOffender(6))
		c.requireProofs(nil)
	}
}

func TestInvalidCitedSignaturesBlameNobody(t *testing.T) {
	const collector, coordinator = 5, 6
	c := newModelCluster(t, 7, 2)
	c.nodes[0].HandleCommit(&protocol.Header{Batch: 5, Leader: collector, MemberSetHash: c.verifier.MemberSetHash})
	forged := c.buildMessage(0, c.buildStatement(protocol.TypeProposal, 1, 1)).(*wire.Proposal)
	forged.Header.Batch, forged.Header.SealDigest, forged.SealSignature = 7, new(buildHash(1)), &forged.Signature
	deliverMessage(collector, &wire.ForwardedProposal{Coordinator: coordinator, Proposal: *forged}, c.nodes[0])
	c.runFor(proofTimeout)
	require.False(t, c.nodes[0].isOffender(collector))
	require.False(t, c.nodes[0].isOffender(coordinator))
	c.requireProofs(nil)
}

func TestForgedForkHaltsNobody(t *testing.T) {
	c, network := newCurveCluster(t, 7, 2)
	chain := network.BuildChain(2, nil)
	sibling := chain[0].Header
	sibling.TimeUnixMillis++
	for faultyMember, second := range []*protocol.LeaderCertificate{chain[1], network.CertifyHeader(&sibling, 0, 1)} {
		c.servePage(protocol.MemberID(faultyMember), c.nodes[0], evidence.Page{Log: evidence.LogProofs, Fork: &evidence.Fork{First: *chain[0], Second: *second}})
	}
	require.True(t, c.nodes[0].isOffender(1))
	require.Nil(t, c.nodes[0].stored.Fork)
}

func TestUnsolicitedProofsCostNoVerification(t *testing.T) {
	c := newModelCluster(t, 7, 2)
	forged := c.buildProof(0)
	forged.First.Signers, forged.Second.Signers = protocol.NewBitmap(7, 6), protocol.NewBitmap(7, 6)
	flood := func(buildFrame func(proofs []protocol.Evidence) codec.Value) int {
		for range 100 {
			c.nodes[0].receiveFrame(0, buildFrame(slices.Repeat([]protocol.Evidence{*forged}, 10)))
			c.nodes[0].receiveFrame(1, buildFrame(slices.Repeat([]protocol.Evidence{*c.buildProof(0)}, 10)))
			c.runStep()
		}
		return c.nodes[0].GetStatistics().CheckCount
	}
	require.Zero(t, flood(func(proofs []protocol.Evidence) codec.Value {
		return &evidence.Frame{Pages: []evidence.Page{{Log: evidence.LogProofs, PollNumber: 1, Proofs: proofs}}}
	}), "pages that answer no poll")
}

// The faulty members claim every conflict without end, so that honest nodes exhaust their shared quotas before and after the heal.
func TestPolledProofFloodCostsOneProofForEachSender(t *testing.T) {
	c := newModelCluster(t, 7, 2)
	node, forged := c.nodes[0], c.buildProof(0)
	forged.First.Signers, forged.Second.Signers = protocol.NewBitmap(7, 6), protocol.NewBitmap(7, 6)
	proofs, pageCounts := [2]protocol.Evidence{*forged, *c.buildProof(0)}, [2]int{}
	c.onFaultyMemberFrame = func(sender protocol.MemberID, poller *testNode, frame *evidence.Frame) {
		// A cursor with a gap requests another poll at once.
		page := evidence.Page{Log: evidence.LogProofs, Cursor: evidence.Cursor{Gaps: []evidence.Gap{{End: 1}}}, Proofs: slices.Repeat(proofs[sender:sender+1], 10)}
		if response := answerPolls(frame, page); poller == node && len(response.Pages) > 0 {
			pageCounts[sender]++
			for range 100 {
				node.receiveFrame(sender, response)
			}
		}
	}
	node.setLinked(0, true)
	node.setLinked(1, true)
	c.runFor(proofTimeout)
	require.Equal(t, 4, node.GetStatistics().CheckCount)
	require.True(t, node.isOffender(0))
	require.Greater(t, pageCounts[1], 1, "pages of duplicates")
	require.Equal(t, []int{0}, node.listAccused())
}

func TestFalseClaimsDelayNoProofBeyondTheTimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	checkFalseClaims(t, 100)
}

func checkFalseClaims(t *testing.T, memberCount int) {
	c := newModelCluster(t, memberCount, protocol.ComputeFaultLimit(memberCount))
	west, east := c.splitHalves()
	sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, west, east)
	everyone := protocol.NewBitmap(memberCount, append(c.listQuorum(true), c.listQuorum(false)...)...)
	forged := c.buildProof(0)
	forged.First.Signers, forged.Second.Signers = everyone, everyone
	backlog := evidence.Cursor{Gaps: []evidence.Gap{{End: 1}}}
	pages := []evidence.Page{
		{Log: evidence.LogClaims, Cursor: backlog, Claims: slices.Repeat([]evidence.Claim{{Type: protocol.TypeCommit, Number: c.round, Signers: everyone}}, 8)},
		{Log: evidence.LogProofs, Proofs: []protocol.Evidence{*forged}},
	}
	c.onFaultyMemberFrame = func(faultyMember protocol.MemberID, from *testNode, frame *evidence.Frame) {
		from.receiveFrame(faultyMember, answerPolls(frame, pages[:faultyMember%3]...))
	}
	for _, node := range c.nodes {
		for _, faultyMember := range c.faultyMembers {
			node.setLinked(protocol.MemberID(faultyMember), true)
			node.receiveFrame(protocol.MemberID(faultyMember), new(evidence.Frame))
		}
	}
	c.runFor(3 * time.Second)
	t.Log(c.healAndRequireProofs(c.faultyMembers))
}

func TestFarFutureVotesAreThrottledAndDisplaceNoEarlierVote(t *testing.T) {
	const slotCount = 1200
	c := newModelCluster(t, 4, 1)
	west, east := c.splitHalves()
	sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, west, east)
	for range slotCount {
		for count := 0; count < 50 && !east[0].IsThrottled(c.now, 0); count++ {
			c.sendDistantVotes(1, west[0], east[0])
		}
		c.runFor(period)
	}
	require.InDelta(t, 256+8*slotCount, east[0].GetStatistics().RecordCount, 10)
	c.restartNode(east[0])
	c.healAndRequireProofs(c.faultyMembers)
}

func FuzzFrame(f *testing.F) {
	c := newModelCluster(f, 4, 1)
	skip := c.signVotes(c.buildStatement(protocol.TypeSkip, 1, 0), 0)
	proofs := []protocol.Evidence{{First: *skip, Second: *skip}}
	f.Add(codec.Encode(&evidence.Frame{
		Polls: []evidence.Poll{{Log: evidence.LogConflicts, Cursor: evidence.Cursor{End: 9, Gaps: []evidence.Gap{{Start: 1, End: 5}}}}, {Log: evidence.LogProofs}},
		Pages: []evidence.Page{
			{Log: evidence.LogProofs, Proofs: proofs},
			{Log: evidence.LogConflicts, Statements: []protocol.SignedStatement{*skip}},
			{Log: evidence.LogStatements, Statements: []protocol.SignedStatement{*c.signStatement(0, c.buildStatement(protocol.TypeSeal, 1, 0))}},
			{Log: evidence.LogClaims, Claims: []evidence.Claim{{Type: protocol.TypeSkip, Number: 1, SignerIndex: 3}, {Type: protocol.TypeSkip, Number: 2, Signers: protocol.NewBitmap(4, 2, 3)}}},
		},
	}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c := newModelCluster(t, 4, 1)
		if frame := new(evidence.Frame); codec.Decode(encoded, frame) == nil {
			require.Equal(t, encoded, codec.Encode(frame))
			c.onFaultyMemberFrame = func(_ protocol.MemberID, from *testNode, request *evidence.Frame) {
				from.receiveFrame(0, answerPolls(request, frame.Pages...))
			}
		}
		c.nodes[0].setLinked(0, true)
		for _, node := range c.nodes {
			node.inbox = append(node.inbox, delivery{0, encoded})
		}
		c.runFor(2 * time.Second)
		c.requireProofs(nil)
	})
}

// BenchmarkFlood measures one input of the machine of a node of 300, with 99 members accused.
func BenchmarkFlood(b *testing.B) {
	c := newModelCluster(b, 300, 99)
	node, proof := c.nodes[0], c.buildProof(c.faultyMembers...)
	node.HandleProof(proof)
	node.AdvanceState(c.now)
	frame := codec.Encode(&evidence.Frame{Pages: []evidence.Page{{Proofs: []protocol.Evidence{*proof}}}})
	vote := c.buildMessage(0, proof.First.Statement)
	for name, handle := range map[string]func(){
		"frame":   func() { node.HandleFrame(c.now, 0, frame) },
		"vote":    func() { node.HandleMessage(c.now, 0, vote) },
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
