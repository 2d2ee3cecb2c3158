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

// equivocation makes each faulty member sign one conflict in the current round, with a half on each side. It may end the round.
type equivocation func(c *cluster, west, east []*testNode)

func pickWitness(side []*testNode, faultyMember int) *testNode { return side[faultyMember%len(side)] }

// sendPair returns an equivocation in which each faulty member sends its own two statements to one node of each side.
func sendPair(first, second protocol.StatementType) equivocation {
	return func(c *cluster, west, east []*testNode) {
		for _, faultyMember := range c.faultyMembers {
			c.sendStatement(faultyMember, c.buildStatement(first, c.round, uint64(2*faultyMember+1)), pickWitness(west, faultyMember))
			c.sendStatement(faultyMember, c.buildStatement(second, c.round, uint64(2*faultyMember+2)), pickWitness(east, faultyMember))
		}
	}
}

func sendOtherPrepares(c *cluster, side []*testNode) {
	for _, faultyMember := range c.faultyMembers {
		c.sendStatement(faultyMember, c.buildStatement(protocol.TypePrepare, c.round, uint64(faultyMember+1)), pickWitness(side, faultyMember))
	}
}

// sendLateVotes returns an equivocation in which the coordinator alone receives the expected votes, lateRoundCount rounds after their certificate.
func sendLateVotes(lateRoundCount int) equivocation {
	return func(c *cluster, west, east []*testNode) {
		sendOtherPrepares(c, east)
		expected := c.buildStatement(protocol.TypeCommit, c.round, 0)
		deliverCertificate(c.signVotes(expected, c.listQuorum(false)...), west...)
		c.round++
		c.runHealthyRounds(lateRoundCount, west)
		for _, faultyMember := range c.faultyMembers {
			c.sendStatement(faultyMember, expected, west[0])
		}
	}
}

var equivocations = map[string]equivocation{
	"two prepares":       sendPair(protocol.TypePrepare, protocol.TypePrepare),
	"prepare and commit": sendPair(protocol.TypePrepare, protocol.TypeCommit),
	"commit and skip":    sendPair(protocol.TypeCommit, protocol.TypeSkip),
	"two proposals":      sendPair(protocol.TypeProposal, protocol.TypeProposal),
	"two seals":          sendPair(protocol.TypeSeal, protocol.TypeSeal),
	"late vote":          sendLateVotes(0),
	"very late vote":     sendLateVotes(6),
	"vote inside one node's certificate": func(c *cluster, west, east []*testNode) {
		sendOtherPrepares(c, east)
		deliverCertificate(c.signVotes(c.buildStatement(protocol.TypeCommit, c.round, 0), c.listQuorum(true)...), west[0])
		c.commitRound(c.listQuorum(false), west[1:])
	},
	"commit against a skip certificate": func(c *cluster, west, east []*testNode) {
		for _, faultyMember := range c.faultyMembers {
			c.sendStatement(faultyMember, c.buildStatement(protocol.TypeCommit, c.round, 0), pickWitness(east, faultyMember))
		}
		deliverCertificate(c.signVotes(c.buildStatement(protocol.TypeSkip, c.round, 0), c.listQuorum(true)...), west...)
		c.round++
	},
	"proposal against the certified one": func(c *cluster, west, east []*testNode) {
		for _, faultyMember := range c.faultyMembers {
			c.sendStatement(faultyMember, c.buildStatement(protocol.TypeProposal, c.round, 0), pickWitness(west, faultyMember))
			c.sendStatement(faultyMember, c.buildStatement(protocol.TypeProposal, c.round, 1), pickWitness(east, faultyMember))
		}
		c.commitRound(c.listQuorum(false), west)
	},
}

func TestOneConflictIsProvedAfterThePartition(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, play := range equivocations {
		for _, roundCount := range []int{0, 100} {
			for _, isRestarted := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/roundCount=%d/isRestarted=%t", name, roundCount, isRestarted), func(t *testing.T) {
					c := newModelCluster(t, 31, 10)
					west, east := c.splitHalves()
					play(c, west, east)
					// With no further round, no side has a quorum and none returns.
					c.runHealthyRounds(roundCount, west)
					c.runFor(5 * time.Second)
					for _, node := range c.nodes {
						if isRestarted {
							c.restartNode(node)
						}
					}
					c.healAndRequireProofs(c.faultyMembers)
				})
			}
		}
	}
}

func TestConflictsAreProvedOnRealKeys(t *testing.T) {
	for name, play := range equivocations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := newCurveCluster(t, 7, 2)
			west, east := c.splitHalves()
			play(c, west, east)
			c.runFor(3 * time.Second)
			c.healAndRequireProofs(c.faultyMembers)
		})
	}
}

// sendConsistentVotes makes each faulty member send two votes in each of roundCount rounds to each side, none in conflict.
func sendConsistentVotes(c *cluster, roundCount int, west, east []*testNode) {
	for range roundCount {
		c.runHealthyRounds(1, west)
		for _, faultyMember := range c.faultyMembers {
			for _, voteType := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeCommit} {
				c.sendStatement(faultyMember, c.buildStatement(voteType, c.round, uint64(faultyMember+1)), pickWitness(west, faultyMember), pickWitness(east, faultyMember))
			}
		}
	}
}

func TestConflictsAtBothEndsOfAFiveMinutePartitionAreProved(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newModelCluster(t, 31, 10)
	west, east := c.splitHalves()
	all := c.faultyMembers
	for index, active := range [][]int{all[:5], all[5:]} {
		for _, faultyMember := range active {
			c.sendStatement(faultyMember, c.buildStatement(protocol.TypeCommit, c.round+uint64(index), 1000), pickWitness(west, faultyMember))
			c.sendStatement(faultyMember, c.buildStatement(protocol.TypeSkip, c.round+uint64(index), 0), pickWitness(east, faultyMember))
		}
		sendConsistentVotes(c, 600*(1-index), west, east)
	}
	c.healAndRequireProofs(all)
}

func TestClaimMeetsAnExpectedVoteThatArrivesAfterIt(t *testing.T) {
	c := newModelCluster(t, 10, 3)
	round := c.round + 20
	for _, faultyMember := range c.faultyMembers {
		c.sendStatement(faultyMember, c.buildStatement(protocol.TypePrepare, round, 1), c.nodes[0])
	}
	c.runHealthyRounds(20, c.nodes)
	c.requireProofs(nil)
	for _, faultyMember := range c.faultyMembers {
		c.sendStatement(faultyMember, c.buildStatement(protocol.TypePrepare, round, 0), c.nodes[1])
	}
	c.runHealthyRounds(1, c.nodes)
	c.requireProofs(c.faultyMembers)
}

func TestCancellingSharesAreProvedThroughTheirSum(t *testing.T) {
	for _, isCertified := range []bool{false, true} {
		c, _ := newCurveCluster(t, 7, 2)
		west, east := c.splitHalves()
		statement := c.buildStatement(protocol.TypeCommit, c.round, 0)
		for _, faultyMember := range c.faultyMembers {
			deliverMessage(faultyMember, &wire.Vote{Statement: statement, Share: c.signShare(faultyMember^1, statement)}, west[0])
			c.sendStatement(faultyMember, c.buildStatement(protocol.TypeSkip, c.round, 0), east[0])
		}
		if isCertified {
			c.commitRound(c.listQuorum(true), west)
		}
		c.runFor(3 * time.Second)
		c.healAndRequireProofs(c.faultyMembers)
	}
}

func TestInvalidSignaturesDoNotHideAValidOne(t *testing.T) {
	c := newModelCluster(t, 31, 10)
	west, east := c.splitHalves()
	for _, faultyMember := range c.faultyMembers {
		for side, witness := range []*testNode{west[0], east[0]} {
			statement := c.buildStatement(protocol.TypePrepare, c.round, uint64(side))
			if faultyMember < 3 {
				deliverMessage(faultyMember, &wire.Vote{Statement: statement, Share: c.signShare(faultyMember+10, statement)}, witness)
			}
			if faultyMember > 0 {
				c.sendStatement(faultyMember, statement, witness)
			}
		}
	}
	c.runFor(3 * time.Second)
	c.healAndRequireProofs(c.faultyMembers[1:])
}

func TestSealCitedInAnAnchorOrProposalIsAStatement(t *testing.T) {
	for bodyIndex := range 5 {
		c := newModelCluster(t, 7, 2)
		header := &protocol.Header{Batch: 5, MemberSetHash: c.verifier.MemberSetHash}
		buildSeal := func(variant uint64) *wire.Seal {
			return c.buildMessage(0, header.BuildSealStatement(buildHash(variant))).(*wire.Seal)
		}
		for _, node := range c.nodes {
			node.HandleCommit(header)
		}
		deliverMessage(0, buildSeal(1), c.nodes[0])
		cited := buildSeal(2).Claim
		body := []wire.Body{
			&wire.Anchor{Anchor: protocol.Anchor{Batch: 7, Seal: &cited}},
			&wire.Proposal{Header: protocol.Header{Batch: 7, SealDigest: &cited.Digest}, SealSignature: &cited.Signature},
			&wire.RelayedSeals{Seals: []wire.Seal{*buildSeal(2)}},
			&wire.Citation{Batch: 7, Seal: &cited},
			&wire.Proposal{Header: protocol.Header{Format: protocol.FormatV2, Batch: 6, EarlySeals: [protocol.MaxEarlySealCount]*protocol.Hash{&cited.Digest}},
				EarlySealProofs: [protocol.MaxEarlySealCount]wire.EarlySealProof{{Signature: &cited.Signature}}},
		}[bodyIndex]
		require.True(t, evidence.CarriesStatement(body))
		deliverMessage(1, body, c.nodes[1])
		c.requireProofs([]int{0})
	}
}

func TestNodeWithAnEmptyDiskGetsAllProofsBack(t *testing.T) {
	c := newModelCluster(t, 31, 10)
	sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, c.nodes[:5], c.nodes[5:])
	c.requireProofs(c.faultyMembers)
	c.runFor(time.Minute)
	c.nodes[3].emptyDisk()
	c.restartNode(c.nodes[3])
	c.requireProofs(c.faultyMembers)
}

func TestLostFramesAreRepeated(t *testing.T) {
	c := newModelCluster(t, 10, 3)
	sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, c.nodes[:1], c.nodes[1:2])
	for range 5 * time.Second / stepLength {
		c.runStep()
		for _, node := range c.nodes {
			node.inbox = nil
		}
	}
	c.requireProofs(nil)
	c.requireProofs(c.faultyMembers)
}

func TestHealthyClusterSendsNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := newModelCluster(t, 300, 99)
	startCount := c.sumStatistics().FrameCount
	require.LessOrEqual(t, startCount, 2*sampleSize*len(c.nodes), "the first polls")
	for range 50 {
		// Everyone votes, so a third of the votes are late, and each batch is sealed.
		for index := range c.keys {
			for _, voteType := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeCommit} {
				c.sendStatement(index, c.buildStatement(voteType, c.round, 0), c.nodes[0])
			}
		}
		header := &protocol.Header{Batch: c.round, Leader: 120, MemberSetHash: c.verifier.MemberSetHash, SealDigest: new(buildHash(c.round - 2))}
		for _, node := range c.nodes {
			node.HandleCommit(header)
		}
		c.sendStatement(120, header.BuildSealStatement(buildHash(c.round)), c.nodes...)
		c.runHealthyRounds(1, c.nodes)
	}
	require.Equal(t, startCount, c.sumStatistics().FrameCount)
	require.Zero(t, c.nodes[1].GetStatistics().CheckCount)
	require.LessOrEqual(t, c.nodes[0].GetStatistics().RecordCount, 4*54, "late votes are not folded")
}

func TestForkConvictsMoreThanAThirdAtEveryNode(t *testing.T) {
	for _, faultyCount := range []int{4, 6} {
		c, network := newCurveCluster(t, 10, faultyCount)
		west, east := c.splitHalves()
		listSigners := func(side []*testNode) []int {
			signers := append([]int{}, c.faultyMembers...)
			for _, node := range side {
				signers = append(signers, int(node.id))
			}
			return signers
		}
		// The branches part 700 rounds before the certificates that reveal the fork, in a round that one side skipped.
		deliverCertificate(c.signVotes(c.buildStatement(protocol.TypeCommit, c.round, 0), listSigners(west)...), west[0])
		deliverCertificate(c.signVotes(c.buildStatement(protocol.TypeSkip, c.round, 0), listSigners(east)...), east[0])
		var fork evidence.Fork
		for index, certificate := range []*protocol.LeaderCertificate{&fork.First, &fork.Second} {
			*certificate = *network.BuildChain(1, func(header *protocol.Header) { header.Round = c.round + 700 + uint64(index) })[0]
		}
		deliverCertificate(fork.First.BuildCommit(), west...)
		deliverCertificate(fork.Second.BuildCommit(), east...)
		c.runFor(3 * time.Second)
		west[1].HandleFork(&fork)
		west[1].deadline = 0
		c.healAndRequireProofs(c.faultyMembers)
		for _, node := range c.nodes {
			require.NotNil(t, node.stored.Fork)
		}
	}
}

func TestProposalsAndSealsOfAllFaultyMembersMeetAfterThePartition(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, name := range []string{"two proposals", "two seals", "proposal against the certified one"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newModelCluster(t, 300, 99)
			west, east := c.splitHalves()
			equivocations[name](c, west, east)
			c.runFor(5 * time.Second)
			t.Log(c.healAndRequireProofs(c.faultyMembers))
		})
	}
}

func TestCoordinatorsSecondProposalMeetsItsCertifiedOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, knowsCertificate := range []bool{false, true} {
		c := newModelCluster(t, 300, 99)
		west, east := c.splitHalves()
		c.coordinator = 0
		c.sendStatement(0, c.buildStatement(protocol.TypeProposal, c.round, 1), east[0])
		if knowsCertificate {
			deliverCertificate(c.signVotes(c.buildStatement(protocol.TypeCommit, c.round, 0), c.listQuorum(true)...), east[0])
		}
		c.runHealthyRounds(10, west)
		c.healAndRequireProofs([]int{0})
	}
}
