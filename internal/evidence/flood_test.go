package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// The last certificate of the message has a commit vote of member 0, whose skip vote the node holds.
func TestChainBeyondRateHidesNoConflict(t *testing.T) {
	isProved := func(precedingCount uint64) bool {
		c := newModelCluster(t, 4, 1)
		node, round, chain := c.nodes[0], c.round-1, new(wire.Chain)
		c.sendStatement(0, c.buildStatement(protocol.TypeSkip, round, 0), node)
		for offset := range precedingCount {
			chain.Certificates = append(chain.Certificates, *c.buildRedundant(protocol.TypeSkip, 1000+offset))
		}
		chain.Certificates = append(chain.Certificates, *c.buildRedundant(protocol.TypeCommit, round))
		deliverMessage(3, chain, node)
		c.runFor(3 * proofTimeout)
		return node.accused[0]
	}
	require.True(t, isProved(256), "control: the conflicting certificate is the first beyond the rate")
	require.True(t, isProved(wire.MaxChainCertificateCount-1))
}

func TestFloodWithinQuotaDropsNoFirstHalf(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// count is the number of other statements.
		count int
		run   func(t *testing.T, count int) *cluster
	}{
		"queue length": {4000, func(t *testing.T, count int) *cluster {
			c := newModelCluster(t, 4, 3)
			c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1000, 0), c.nodes[0])
			for range count {
				c.now += time.Second
				c.sendDistantVotes(1, c.nodes[0])
			}
			c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1000, 0), c.nodes[0])
			return c
		}},
		"rate": {1000, func(t *testing.T, count int) *cluster {
			c := newModelCluster(t, 4, 1)
			c.sendDistantVotes(count, c.nodes[0])
			c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1000, 0), c.nodes[0])
			c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1000, 0), c.nodes[0])
			return c
		}},
		"unknown member set": {100, func(t *testing.T, count int) *cluster {
			c, network := newCurveCluster(t, 4, 1)
			_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
			head := c.advanceHead(next, 0, 0)
			c.restartWithoutHandovers(c.nodes[0])
			c.verifier = next.Verifier
			sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, c.nodes[:1], c.nodes[1:])
			c.sendDistantVotes(count, c.nodes[0])
			c.supplyHandovers(c.nodes[0], head)
			return c
		}},
		"sums of late votes": {9000, func(t *testing.T, count int) *cluster {
			c := newModelCluster(t, 13, 12)
			firstRound := c.round
			for range count + 1 {
				statement := c.buildStatement(protocol.TypeCommit, c.round, 0)
				for lateMember := range 4 {
					c.sendStatement(lateMember, statement, c.nodes[0])
				}
				c.commitRound(c.listQuorum(false), c.nodes)
			}
			c.runFor(proofTimeout)
			c.sendStatement(0, c.buildStatement(protocol.TypeSkip, firstRound, 0), c.nodes[0])
			return c
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := test.run(t, test.count)
			c.runFor(proofTimeout)
			require.True(t, c.nodes[0].accused[0])
		})
	}
}

func TestInvalidSignaturesDisplaceNoHalf(t *testing.T) {
	isProved := func(invalidCount int) bool {
		c := newModelCluster(t, 4, 1)
		node, round := c.nodes[0], c.round
		node.offenders.AddMember(c.now, 0)
		for _, voteType := range []protocol.StatementType{protocol.TypeCommit, protocol.TypeSkip} {
			c.sendStatement(0, c.buildStatement(voteType, round, 0), node)
			c.sendInvalid(0, protocol.TypePrepare, round, invalidCount, node)
		}
		c.runFor(3 * proofTimeout)
		return node.accused[0]
	}
	require.True(t, isProved(2), "control: the round's statements are within their limit")
	require.True(t, isProved(20))
	require.True(t, isProved(600), "more checks wait than a queue holds")
}

func TestHalvesOverADayApartAreProved(t *testing.T) {
	isProved := func(roundCount uint64) bool {
		c := newModelCluster(t, 4, 1)
		round := c.round
		c.sendStatement(0, c.buildStatement(protocol.TypePrepare, round, 1), c.nodes[0])
		c.runHealthyRounds(8, c.nodes)
		c.round += roundCount
		c.runHealthyRounds(200, c.nodes)
		c.sendStatement(0, c.buildStatement(protocol.TypePrepare, round, 2), c.nodes[0])
		c.runFor(proofTimeout)
		return c.nodes[0].accused[0]
	}
	require.True(t, isProved(dayRoundCount-1000), "control: the halves are less than a day apart")
	require.True(t, isProved(365*dayRoundCount))
}
