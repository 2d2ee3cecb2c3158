package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// buildOtherBranch returns batches without a handover, whose rounds share no vote with those of another chain.
func buildOtherBranch(network *testnet.Network, batchCount int) []*protocol.LeaderCertificate {
	return network.BuildChain(batchCount, func(header *protocol.Header) { header.Round += 100_000 })
}

func TestForkOfRetiredSetHaltsOnlyIfCurrentKeysExtendedBothBranches(t *testing.T) {
	for rotatedCount, expected := range map[int]bool{1: true, 2: false} {
		c, network := newCurveCluster(t, 4, 3)
		epochLength := int(network.Verifier.MemberSet.Parameters.EpochLength)
		other := buildOtherBranch(network, epochLength+2)
		chain, _ := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0, 1}[:rotatedCount]}, nil)
		require.Equal(t, expected, c.serveFork(chain[1], other[1]), "different parents")
		require.Equal(t, expected, c.serveFork(other[epochLength+1], chain[epochLength-1]), "batch after the handover")
		require.False(t, c.serveFork(chain[0], other[0]), "honest members may vote for both children of one parent")
		require.False(t, c.serveFork(chain[1], other[0]), "or for a skipped header and a child of its sibling")
		require.False(t, c.nodes[0].isOffender(0))

		other[1].Signature = other[0].Signature
		require.False(t, c.serveFork(chain[1], other[1]))
		require.True(t, c.nodes[0].isOffender(0))
	}
}

func TestForkOfRetiredSetHaltsOnceOverAThirdReportIt(t *testing.T) {
	// The link of member 1 may be under its retired key.
	for secondReporter, expected := range map[protocol.MemberID]bool{0: false, 1: false, 2: true} {
		c, network := newCurveCluster(t, 4, 3)
		other := buildOtherBranch(network, 1)
		chain, _ := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil)
		for _, reporter := range []protocol.MemberID{0, secondReporter} {
			require.Nil(t, c.nodes[0].stored.Fork)
			c.servePage(reporter, c.nodes[0], evidence.Page{Log: evidence.LogProofs, Fork: &evidence.Fork{First: *chain[0], Second: *other[0]}})
			c.runFor(2 * time.Second)
		}
		require.Equal(t, expected, c.nodes[0].stored.Fork != nil, "secondReporter=%d", secondReporter)
	}
}

func TestForkOfRetiredSetHaltsOnceOverAThirdAreProvedUnderCurrentKeys(t *testing.T) {
	for rotated, expected := range map[protocol.MemberID]bool{0: true, 1: false} {
		c, network := newCurveCluster(t, 4, 3)
		network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{rotated}}, nil)
		first := network.CertifyHeader(&buildOtherBranch(network, 1)[0].Header, 0, 1, 2)
		second := certifySibling(network, first, 1, 2, 3)
		require.True(t, c.nodes[0].HandleSuspectedFork(&evidence.Fork{First: *first, Second: *second}))
		c.runFor(2 * time.Second)
		require.Nil(t, c.nodes[0].stored.Fork)
		c.nodes[0].HandleCertificate(first.BuildCommit())
		c.nodes[0].HandleCertificate(second.BuildCommit())
		c.requireProofs([]int{1, 2})
		c.runFor(2 * time.Second)
		require.Equal(t, expected, c.nodes[0].stored.Fork != nil, "rotated=%d", rotated)
	}
}
