package evidence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func certifySibling(network *testnet.Network, certificate *protocol.LeaderCertificate, signers ...int) *protocol.LeaderCertificate {
	sibling := certificate.Header
	sibling.TimeUnixMillis++
	return network.CertifyHeader(&sibling, signers...)
}

// serveFork reports whether a new process of the first node takes the two certificates from a peer as a fork.
func (c *cluster) serveFork(first, second *protocol.LeaderCertificate) bool {
	c.nodes[0].emptyDisk()
	c.restartNode(c.nodes[0])
	c.servePage(0, c.nodes[0], evidence.Page{Log: evidence.LogProofs, Fork: &evidence.Fork{First: *first, Second: *second}})
	return c.nodes[0].stored.Fork != nil
}

func TestForkNeedsTwoValidContradictoryCertificatesOfTheLatestSet(t *testing.T) {
	c, network := newCurveCluster(t, 4, 3)
	chain := network.BuildChain(3, nil)
	sibling, forged := certifySibling(network, chain[0], 0, 1, 2), certifySibling(network, chain[0], 0, 1)
	for name, test := range map[string]struct {
		first, second *protocol.LeaderCertificate
		expected      bool
	}{
		"same batch": {chain[0], sibling, true}, "other parent": {sibling, chain[1], true},
		"same header": {chain[0], chain[0], false}, "child": {chain[0], chain[1], false},
		"grandchild": {chain[0], chain[2], false}, "no quorum": {chain[0], forged, false},
	} {
		require.Equal(t, test.expected, c.serveFork(test.first, test.second), name)
		require.Equal(t, test.expected, c.serveFork(test.second, test.first), name)
	}
	network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
	require.False(t, c.serveFork(chain[0], sibling), "retired keys")
	require.False(t, c.nodes[0].isOffender(0))
}

func TestForkWithinOneRoundConvictsOnItsOwnCertificates(t *testing.T) {
	c, network := newCurveCluster(t, 4, 3)
	first := network.CertifyHeader(&network.BuildChain(1, nil)[0].Header, 0, 1, 2)
	require.True(t, c.serveFork(first, certifySibling(network, first, 1, 2, 3)))
	c.requireProofs([]int{1, 2})
}

func TestScanOfTheArchiveIsPacedAndEndsWithProofsAgainstAThird(t *testing.T) {
	c, network := newCurveCluster(t, 4, 3)
	c.round = 100_000
	c.runHealthyRounds(1, c.nodes)
	buildBranch := func(round uint64) protocol.LeaderCertificate {
		return *network.BuildChain(1, func(header *protocol.Header) { header.Round = round })[0]
	}
	countReads := func() int {
		c.nodes[0].readCount = 0
		c.runFor(proofTimeout)
		return c.nodes[0].readCount
	}
	c.nodes[0].HandleFork(&evidence.Fork{First: buildBranch(c.round - 2), Second: buildBranch(c.round - 3)})
	require.InDelta(t, 5000, countReads(), 2000)
	c.nodes[0].HandleProof(c.buildProof(0, 1))
	require.LessOrEqual(t, countReads(), 256)
}
