package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// retireKeysAfterFork returns 4 members, of which member 0 is faulty, and a page with a fork that retired keys have signed.
func retireKeysAfterFork(t *testing.T) (*cluster, evidence.Page) {
	c, network := newCurveCluster(t, 4, 1)
	other := buildOtherBranch(network, 2)
	chain, _ := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1, 2}}, func(header *protocol.Header) { header.Round += 1000 })
	c.clockOffset = time.Minute // No retired key holds a link.
	return c, evidence.Page{Log: evidence.LogProofs, Fork: &evidence.Fork{First: *chain[1], Second: *other[1]}}
}

func TestKnownIssueForkOfRotatedCulpritsHaltsOneBranch(t *testing.T) {
	c, page := retireKeysAfterFork(t)
	c.nodes[2].HandleFork(page.Fork)
	c.runFor(proofTimeout)
	require.NotNil(t, c.nodes[2].stored.Fork)
	knownissue.RequireReproduced(t, c.nodes[0].stored.Fork == nil)

	c.nodes[1].HandleFork(page.Fork)
	c.runFor(proofTimeout)
	require.NotNil(t, c.nodes[0].stored.Fork, "control: f+1 members report the fork")
}

// The current nodes have the same inputs as in a real fork whose culprits have rotated (journal/bugs/lagging-fork-reporter.md).
func TestKnownIssueRetiredKeysHaltClusterThroughLaggingNode(t *testing.T) {
	countHalted := func(isLagging bool) (haltedCount int) {
		c, page := retireKeysAfterFork(t)
		if isLagging {
			c.restartWithoutHandovers(c.nodes[2])
		}
		for _, node := range c.nodes {
			c.servePage(0, node, page)
		}
		c.runFor(proofTimeout)
		c.requireProofs(nil)
		for _, node := range c.nodes {
			if node.stored.Fork != nil {
				haltedCount++
			}
		}
		return haltedCount
	}
	require.Zero(t, countHalted(false), "control: every node has the handover")
	knownissue.RequireReproduced(t, countHalted(true) == 3)
}
