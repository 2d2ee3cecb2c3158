package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func TestVoteInAnyMessageIsProved(t *testing.T) {
	for name, buildBody := range map[string]func(*protocol.SignedStatement) wire.Body{
		"group sum":      func(vote *protocol.SignedStatement) wire.Body { return &wire.GroupSum{SignedStatement: *vote} },
		"turnout sum":    func(vote *protocol.SignedStatement) wire.Body { return &wire.VoteSum{SignedStatement: *vote} },
		"recovery reply": func(vote *protocol.SignedStatement) wire.Body { return &wire.RecoveryReply{LatestStatement: vote} },
		"proof offer": func(vote *protocol.SignedStatement) wire.Body {
			return &wire.ProofOffer{Evidence: protocol.Evidence{First: *vote, Second: *vote}}
		},
	} {
		for _, isCertified := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				c := newModelCluster(t, 7, 2)
				west, east := c.splitHalves()
				deliverMessage(1, buildBody(c.signCurrentRound(protocol.TypeCommit, 0, 2)), west[0])
				deliverMessage(1, buildBody(c.signCurrentRound(protocol.TypeSkip, 0)), east[0])
				if isCertified {
					c.commitRound(c.listQuorum(false), c.nodes)
				}
				c.restartNode(west[0])
				c.healAndRequireProofs([]int{0})
			})
		}
	}
}

func TestSealInAnyMessageIsProvedAlsoBeforeItsHeader(t *testing.T) {
	const batch, recordingBatch = 5, 7
	for name, buildBody := range map[string]func(*protocol.SealClaim) wire.Body{
		"audit response": func(seal *protocol.SealClaim) wire.Body {
			return &wire.AuditResponse{Anchors: []protocol.Anchor{{Batch: recordingBatch}, {Batch: recordingBatch, Seal: seal}}}
		},
		"anchor bundle": func(seal *protocol.SealClaim) wire.Body {
			return &wire.AnchorBundle{Batch: recordingBatch, Runs: []wire.AnchorRun{{}, {Seal: seal}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newModelCluster(t, 4, 1)
			header := &protocol.Header{Batch: batch, MemberSetHash: c.verifier.MemberSetHash}
			c.nodes[0].HandleCommit(header)
			for variant, node := range c.nodes[:2] {
				deliverMessage(3, buildBody(&c.buildMessage(0, header.BuildSealStatement(buildHash(uint64(variant)))).(*wire.Seal).Claim), node)
			}
			c.runFor(time.Second)
			c.nodes[1].HandleCommit(header)
			c.requireProofs(c.faultyMembers)
		})
	}
}

func TestSealWaitsForItsHeaderAcrossARestartAndAJump(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	header, holder := &protocol.Header{Batch: 5, MemberSetHash: c.verifier.MemberSetHash}, c.nodes[1]
	c.nodes[0].HandleCommit(header)
	for variant, node := range c.nodes[:2] {
		seal := c.buildMessage(0, header.BuildSealStatement(buildHash(uint64(variant)))).(*wire.Seal)
		deliverMessage(0, &wire.RelayedSeals{Seals: []wire.Seal{*seal}}, node)
	}
	c.restartNode(holder)
	holder.HandleCommit(&protocol.Header{Batch: 50, MemberSetHash: c.verifier.MemberSetHash})
	c.runFor(proofTimeout)
	holder.RequireConsistentTable(t)
	holder.headers = map[uint64]*protocol.Header{header.Batch: header}
	c.requireProofs(c.faultyMembers)
}

// sendGrowingSums sends sums of the members from firstSigner on, each with one more than the last.
func (c *cluster) sendGrowingSums(sender int, voteType protocol.StatementType, firstSigner, count int) {
	var signers []int
	for offset := range count {
		signers = append(signers, firstSigner+offset)
		deliverMessage(sender, &wire.GroupSum{SignedStatement: *c.signCurrentRound(voteType, signers...)}, c.nodes[0])
	}
}

func TestForgedSupersetReplacesNoValidSum(t *testing.T) {
	c := newModelCluster(t, 13, 4)
	c.sendGrowingSums(1, protocol.TypeCommit, 0, 3)
	forged := c.signCurrentRound(protocol.TypeCommit, 0)
	forged.Signers = protocol.NewBitmap(13, 0, 1, 2, 3)
	deliverMessage(1, &wire.GroupSum{SignedStatement: *forged}, c.nodes[0])
	require.True(t, c.nodes[0].isOffender(1))
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round, 0), c.nodes[1])
	c.requireProofs([]int{0})
}

// Each of 15 collectors sends 6 sums of each vote type in every round, and no certificate covers any of them.
func TestHonestCollectorsOfSixSitesAreNeitherThrottledNorExpelled(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const collectorCount, roundCount = 15, 400
	for _, isCertified := range []bool{true, false} {
		c := newModelCluster(t, 100, 99)
		node := c.nodes[0]
		for range roundCount {
			for collector := range collectorCount {
				c.sendGrowingSums(collector, protocol.TypePrepare, collector/3*6, 6)
				c.sendGrowingSums(collector, protocol.TypeCommit, collector/3*6, 3)
			}
			if isCertified {
				c.commitRound(c.listQuorum(false), c.nodes)
			} else {
				c.round++
				deliverCertificate(c.signVotes(c.buildStatement(protocol.TypePrepare, c.round-1, 0), c.listQuorum(false)...), node)
				c.runFor(period)
			}
			for collector := range protocol.MemberID(collectorCount) {
				require.False(t, node.IsThrottled(c.now, collector))
			}
		}
		require.Empty(t, node.stored.Expulsions)
		require.Equal(t, roundCount*collectorCount, node.GetStatistics().CheckCount, "only the fourth sum of a statement is checked")
	}
}

func TestSumsOfOneStatementShareAClaim(t *testing.T) {
	c := newModelCluster(t, 13, 12)
	for sender := range 4 {
		c.sendGrowingSums(sender, protocol.TypeSkip, 2*sender, 2)
	}
	c.runFor(3 * time.Second)
	claims := c.nodes[0].ListClaims(wire.ClaimsRequest{}, evidence.MaxClaimsPageLength).Claims
	require.Len(t, claims, 1)
	require.Equal(t, 8, claims[0].Signers.CountMembers())
}

func TestEqualTurnoutSumsAreStoredOnce(t *testing.T) {
	c := newModelCluster(t, 13, 12)
	node, sum := c.nodes[0], &wire.VoteSum{SignedStatement: *c.signCurrentRound(protocol.TypeCommit, c.faultyMembers...)}
	skip := c.buildStatement(protocol.TypeSkip, c.round, 0)
	c.commitRound(c.listQuorum(false), c.nodes)
	expectedCount := node.GetStatistics().RecordCount + 1
	for _, sender := range c.faultyMembers {
		deliverMessage(sender, sum, node)
	}
	c.runFor(time.Second)
	require.Equal(t, expectedCount, node.GetStatistics().RecordCount)
	c.sendStatement(0, skip, node)
	c.requireProofs([]int{0})
}

// A compromised node of this member may have sent the invalid proposal that an honest peer returns.
func TestOwnInvalidStatementInARecoveryReplyBlamesNobody(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	node, forged := c.nodes[0], c.signStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 1))
	forged.Signers = protocol.NewBitmap(4, int(node.id))
	deliverMessage(2, &wire.RecoveryReply{LatestStatement: forged}, node)
	c.runFor(proofTimeout)
	require.False(t, node.isOffender(2))
}

func TestRecoveryReplyOfAnUnknownSetIsKeptAndItsOwnStatementBlamesNobody(t *testing.T) {
	c, network := newCurveCluster(t, 4, 1)
	_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
	head, node := c.advanceHead(next, 0, 0), c.nodes[0]
	c.restartWithoutHandovers(node)
	c.verifier = next.Verifier
	forged := c.signStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 1))
	forged.Signers = protocol.NewBitmap(4, int(node.id))
	deliverMessage(2, &wire.RecoveryReply{LatestStatement: forged}, node)
	deliverMessage(0, &wire.RecoveryReply{LatestStatement: c.signCurrentRound(protocol.TypeCommit, 0)}, node)
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, c.round, 0), c.nodes[1])
	c.runFor(proofTimeout)
	c.supplyHandovers(node, head)
	c.requireProofs(c.faultyMembers)
	c.runFor(proofTimeout)
	require.False(t, node.isOffender(2))
}
