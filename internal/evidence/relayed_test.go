package evidence_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// buildRedundant returns a certificate that, unlike those of runHealthyRounds, includes the faulty members.
func (c *cluster) buildRedundant(voteType protocol.StatementType, round uint64) *wire.Certificate {
	return &wire.Certificate{SignedStatement: *c.signVotes(c.buildStatement(voteType, round, 0), c.listQuorum(true)...)}
}

func TestFurtherSignerOfRedundantCertificateIsProved(t *testing.T) {
	for variant := range 32 {
		voteHolder, isVoteFirst, isInChain, isKilled, roundCount := variant&1, variant&2 != 0, variant&4 != 0, variant&8 != 0, variant/16*100
		t.Run(fmt.Sprintf("variant=%05b", variant), func(t *testing.T) {
			c := newModelCluster(t, 4, 1)
			round := c.round - 1
			certificate := c.buildRedundant(protocol.TypeCommit, round)
			var body wire.Body = certificate
			if isInChain {
				body = &wire.Chain{Certificates: []wire.Certificate{*certificate}}
			}
			require.True(t, evidence.CarriesStatement(body))
			for _, isVote := range []bool{isVoteFirst, !isVoteFirst} {
				if isVote {
					c.sendStatement(0, c.buildStatement(protocol.TypeSkip, round, 0), c.nodes[voteHolder])
				} else {
					deliverMessage(3, body, c.nodes[0])
				}
				if c.runStep(); isKilled {
					c.restartNode(c.nodes[0])
				}
				c.runHealthyRounds(roundCount, c.nodes)
			}
			c.requireProofs(c.faultyMembers)
			require.False(t, c.nodes[0].isOffender(3))
		})
	}
}

func TestLeaderCertificateInRedundantChainIsEvidence(t *testing.T) {
	c, network := newCurveCluster(t, 4, 1)
	commit := network.CertifyHeader(&buildOtherBranch(network, 1)[0].Header, 0, 1, 2)
	deliverMessage(3, &wire.Chain{Commits: []protocol.LeaderCertificate{*commit}}, c.nodes[0])
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, commit.VoteRound, 0), c.nodes[0])
	c.requireProofs(c.faultyMembers)
}

func TestUnexpectedOrLateRedundantCertificateIsAnnounced(t *testing.T) {
	c := newModelCluster(t, 4, 2)
	deliverCertificate(c.signVotes(c.buildStatement(protocol.TypeCommit, c.round, 0), 0, 1, 3), c.nodes[1])
	deliverMessage(0, c.buildRedundant(protocol.TypeSkip, c.round), c.nodes[0])
	c.requireProofs(c.faultyMembers)

	c = newModelCluster(t, 4, 1)
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1, 0), c.nodes[1])
	c.runHealthyRounds(100, c.nodes)
	deliverMessage(0, c.buildRedundant(protocol.TypeCommit, 1), c.nodes[0])
	c.requireProofs(c.faultyMembers)
}

func TestRedundantCertificatesOfHealthyRoundsCostNoCheckFrameOrRecord(t *testing.T) {
	const roundCount = 100
	c := newModelCluster(t, 4, 1)
	c.runFor(proofTimeout)
	node := c.nodes[0]
	expected := node.GetStatistics()
	for range roundCount {
		verified := &wire.Certificate{SignedStatement: *c.signVotes(c.buildStatement(protocol.TypeCommit, c.round, 0), c.listQuorum(false)...)}
		deliverMessage(2, verified, node)
		deliverMessage(3, c.buildRedundant(protocol.TypePrepare, c.round), node)
		deliverMessage(3, c.buildRedundant(protocol.TypePrepare, c.round), node)
		c.commitRound(c.listQuorum(false), c.nodes)
		deliverMessage(3, verified, node)
	}
	c.runFor(proofTimeout)
	expected.RecordCount += roundCount
	require.Equal(t, expected, node.GetStatistics())
	c.restartNode(node)
	c.runFor(proofTimeout)
	require.Zero(t, node.GetStatistics().CheckCount)
	require.Equal(t, expected.RecordCount, node.GetStatistics().RecordCount)
}

func TestForgedCertificatesExposeOnlyTheirSender(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	c.runFor(proofTimeout)
	node := c.nodes[0]
	before := node.GetStatistics()
	for variant := range uint64(100) {
		forged := c.buildRedundant(protocol.TypeCommit, 1)
		forged.HeaderHash = buildHash(variant)
		deliverMessage(0, forged, node)
	}
	require.Equal(t, before.CheckCount+1, node.GetStatistics().CheckCount, "the fifth certificate causes a check, which ends the link")
	c.runFor(proofTimeout)
	c.requireProofs(nil)
	for id := range protocol.MemberID(4) {
		require.Equal(t, id == 0, node.isOffender(id))
	}
	require.Equal(t, before.FrameCount, node.GetStatistics().FrameCount)
}

func TestInvalidVoteOfAnOffenderCausesNoCheckOfACertificate(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	node := c.nodes[0]
	node.offenders.AddMember(c.now, 0)
	deliverMessage(3, c.buildRedundant(protocol.TypeCommit, 1), node)
	deliverMessage(0, c.buildMessage(1, c.buildStatement(protocol.TypeSkip, 1, 0)), node)
	c.runFor(time.Second)
	require.Equal(t, 1, node.GetStatistics().CheckCount)
}

func TestCertificateFloodIsBoundedAndDisplacesNoOtherSender(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const secondCount, chainLength = 4, 1000
	c := newModelCluster(t, 130, 43)
	node, round := c.nodes[0], c.round-1
	deliverMessage(c.coordinator, c.buildRedundant(protocol.TypeCommit, round), node)
	recordCount, forged := node.GetStatistics().RecordCount, *c.buildRedundant(protocol.TypeSkip, 1000)
	c.round += 100_000
	c.commitRound(c.listQuorum(false), c.nodes)
	node.readCount = 0
	for range secondCount {
		chain := new(wire.Chain)
		for range chainLength {
			forged.Round++
			chain.Certificates = append(chain.Certificates, forged)
		}
		for _, sender := range c.faultyMembers[1:] {
			if !node.IsThrottled(c.now, protocol.MemberID(sender)) {
				deliverMessage(sender, chain, node)
			}
		}
		require.LessOrEqual(t, node.GetStatistics().RecordCount, recordCount+len(c.faultyMembers[1:])*chainLength, "one message exhausts the rate")
		c.runFor(time.Second)
	}
	require.LessOrEqual(t, node.readCount, chainLength, "one read for each round, whatever the number of senders")
	require.Less(t, node.GetStatistics().CheckCount, secondCount*160)
	c.restartNode(node)
	c.sendStatement(0, c.buildStatement(protocol.TypeSkip, round, 0), c.nodes[1])
	c.requireProofs([]int{0})
}

func TestForgedCertificateCoversNoValidOne(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	valid, skip := c.signCurrentRound(protocol.TypeCommit, 0, 1, 2), c.buildStatement(protocol.TypeSkip, c.round, 0)
	forged := c.signCurrentRound(protocol.TypeCommit, 0)
	forged.Signers = valid.Signers
	c.runHealthyRounds(1, c.nodes)
	relaySum(forged, c.nodes...)
	relaySum(valid, c.nodes...)
	c.sendStatement(0, skip, c.nodes...)
	c.requireProofs([]int{0})
}
