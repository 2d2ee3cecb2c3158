package evidence_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

const stormRoundCount = 10

// storm calls send for each vote of one round of a partition, with the half that receives it.
type storm func(c *cluster, send func(faultyMember int, statement protocol.Statement, receivers []*testNode), halves [2][]*testNode)

// sendVariants returns a storm in which all faulty members send the same variantCount votes in every round, alternately to the two halves.
func sendVariants(variantCount int) storm {
	return func(c *cluster, send func(int, protocol.Statement, []*testNode), halves [2][]*testNode) {
		for _, faultyMember := range c.faultyMembers {
			for variant := range variantCount {
				send(faultyMember, c.buildStatement(protocol.TypePrepare, c.round, uint64(variant+1)), halves[variant%2])
			}
		}
	}
}

// sendToWitnesses gives each faulty member's own two votes to one node of each half, so that no signatures add up.
func sendToWitnesses(c *cluster, send func(int, protocol.Statement, []*testNode), halves [2][]*testNode) {
	for _, faultyMember := range c.faultyMembers {
		for side, half := range halves {
			send(faultyMember, c.buildStatement(protocol.TypePrepare, c.round, uint64(2*faultyMember+side+1)), []*testNode{pickWitness(half, faultyMember)})
		}
	}
}

// sendToHalves gives each faulty member's own two votes of the first round to all nodes of each half.
func sendToHalves(c *cluster, send func(int, protocol.Statement, []*testNode), halves [2][]*testNode) {
	for _, faultyMember := range c.faultyMembers {
		for side, half := range halves {
			send(faultyMember, c.buildStatement(protocol.TypePrepare, 5, uint64(2*faultyMember+side+1)), half)
		}
	}
}

var storms = []struct {
	name         string
	play         storm
	maxByteCount int
}{
	{"eight variants", sendVariants(8), 500_000},
	{"two variants", sendVariants(2), 500_000},
	{"one witness", sendToWitnesses, 500_000},
	{"own variants", sendToHalves, 3_000_000},
}

// runStorm returns the time from the heal until all proofs are everywhere, and the cost until the cluster is quiet again.
func runStorm(t testing.TB, memberCount int, play storm) (time.Duration, evidence.Statistics) {
	c := newModelCluster(t, memberCount, protocol.ComputeFaultLimit(memberCount))
	west, east := c.splitHalves()
	for range stormRoundCount {
		play(c, func(faultyMember int, statement protocol.Statement, receivers []*testNode) {
			c.sendStatement(faultyMember, statement, receivers...)
		}, [2][]*testNode{west, east})
		c.runHealthyRounds(1, west)
	}
	c.splitNodes(0)
	elapsed := c.requireProofs(c.faultyMembers)
	c.runFor(5 * time.Second)
	return elapsed, c.sumStatistics()
}

func TestStormCostsEachNodeAboutOneProofPerFaultyMemberAtMost(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, current := range storms {
		t.Run(current.name, func(t *testing.T) {
			t.Parallel()
			elapsed, cost := runStorm(t, 300, current.play)
			require.LessOrEqual(t, elapsed, 3*time.Second)
			require.LessOrEqual(t, cost.CheckCount, 201*(2*99+10))
			require.LessOrEqual(t, cost.ByteCount, 201*current.maxByteCount)
		})
	}
}

// floodingNode is the design that the machine is measured against. It verifies
// each new statement and forwards it to all peers, in one frame for each peer and
// step, and sends all that it holds over a new link. With dropsConvicted it
// ignores a member once it has two conflicting statements of it.
type floodingNode struct {
	isSeen      map[*floodedVote]bool
	held, fresh []*floodedVote
	inbox       [][]*floodedVote
	first       map[[2]uint64]*floodedVote
	isConvicted map[int]bool
}

type floodedVote struct {
	faultyMember int
	*protocol.SignedStatement
}

type floodingCluster struct {
	*cluster
	flooders       []*floodingNode
	dropsConvicted bool
	cost           evidence.Statistics
}

func (c *floodingCluster) receiveVotes(node *floodingNode, votes []*floodedVote) {
	for _, vote := range votes {
		if c.dropsConvicted && node.isConvicted[vote.faultyMember] || node.isSeen[vote] {
			continue
		}
		c.cost.CheckCount++
		require.NoError(c.t, c.verifier.VerifyStatement(vote.SignedStatement))
		node.isSeen[vote], node.held, node.fresh = true, append(node.held, vote), append(node.fresh, vote)
		if key := [2]uint64{uint64(vote.faultyMember), vote.Round}; node.first[key] == nil {
			node.first[key] = vote
		} else if node.first[key].ConflictsWith(&vote.Statement) {
			node.isConvicted[vote.faultyMember] = true
		}
	}
}

// forwardVotes also counts the frames to faulty members, which a node cannot tell from honest peers.
func (c *floodingCluster) forwardVotes(from int, votes []*floodedVote, isReceiver func(*testNode) bool, faultyCount int) {
	if len(votes) == 0 {
		return
	}
	frameCount := faultyCount
	for index, node := range c.nodes {
		if index != from && isReceiver(node) {
			c.flooders[index].inbox = append(c.flooders[index].inbox, votes)
			frameCount++
		}
	}
	c.cost.FrameCount += frameCount
	c.cost.ByteCount += frameCount * len(votes) * len(codec.Encode(votes[0].SignedStatement))
}

func (c *floodingCluster) floodUntilQuiet() {
	for previousCount := -1; c.cost.FrameCount > previousCount; {
		previousCount = c.cost.FrameCount
		for _, node := range c.flooders {
			for _, votes := range node.inbox {
				c.receiveVotes(node, votes)
			}
			node.inbox = nil
		}
		for index, node := range c.flooders {
			c.forwardVotes(index, node.fresh, func(peer *testNode) bool { return peer.side == c.nodes[index].side }, len(c.faultyMembers))
			node.fresh = nil
		}
	}
}

func runFloodedStorm(t testing.TB, memberCount int, play storm, dropsConvicted bool) evidence.Statistics {
	c := &floodingCluster{cluster: newModelCluster(t, memberCount, protocol.ComputeFaultLimit(memberCount)), dropsConvicted: dropsConvicted}
	for range c.nodes {
		c.flooders = append(c.flooders, &floodingNode{isSeen: map[*floodedVote]bool{}, first: map[[2]uint64]*floodedVote{}, isConvicted: map[int]bool{}})
	}
	west, east := c.splitHalves()
	for range stormRoundCount {
		play(c.cluster, func(faultyMember int, statement protocol.Statement, receivers []*testNode) {
			vote := &floodedVote{faultyMember, c.buildMessage(faultyMember, statement).(*wire.Vote).BuildSigned(c.verifier, faultyMember)}
			for _, receiver := range receivers {
				c.receiveVotes(c.flooders[int(receiver.id)-len(c.faultyMembers)], []*floodedVote{vote})
			}
		}, [2][]*testNode{west, east})
		c.floodUntilQuiet()
		c.round++
	}
	for index, node := range c.flooders {
		c.forwardVotes(index, node.held, func(peer *testNode) bool { return peer.side != c.nodes[index].side }, 0)
	}
	c.splitNodes(0)
	c.floodUntilQuiet()
	for _, node := range c.flooders {
		require.Len(t, node.isConvicted, len(c.faultyMembers))
	}
	return c.cost
}

// BenchmarkStorm reports the work of all honest nodes of 300 members. Its run time means nothing.
func BenchmarkStorm(b *testing.B) {
	for _, current := range storms {
		for _, design := range []string{"claims", "flooding", "flooding until convicted"} {
			b.Run(fmt.Sprintf("%s/%s", current.name, design), func(b *testing.B) {
				var cost evidence.Statistics
				var elapsed time.Duration
				for b.Loop() {
					if design == "claims" {
						elapsed, cost = runStorm(b, 300, current.play)
						b.ReportMetric(elapsed.Seconds(), "simulated-s")
					} else {
						cost = runFloodedStorm(b, 300, current.play, design != "flooding")
					}
				}
				b.ReportMetric(float64(cost.CheckCount), "checks")
				b.ReportMetric(float64(cost.FrameCount), "frames")
				b.ReportMetric(float64(cost.ByteCount)/1e6, "MB")
			})
		}
	}
}
