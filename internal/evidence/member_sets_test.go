package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func convictFirstMember(header *protocol.Header) { header.Convicted.Add(0) }

// advanceHead gives the nodes a header of network that follows its first by age and batchCount.
func (c *cluster) advanceHead(network *testnet.Network, age time.Duration, batchCount uint64, convicted ...int) *protocol.Header {
	head := network.BuildChain(1, nil)[0].Header
	head.TimeUnixMillis, head.Batch, head.Convicted = head.TimeUnixMillis+age.Milliseconds(), head.Batch+batchCount, protocol.NewBitmap(head.Convicted.GetSize(), convicted...)
	c.clockOffset = age
	for _, node := range c.nodes {
		node.HandleCommit(&head)
		node.deadline = 0
	}
	c.runFor(time.Second)
	return &head
}

func (node *testNode) listRetained() (proofs []*protocol.Evidence) {
	for _, proof := range node.proofs {
		proofs = append(proofs, proof.Evidence)
	}
	return proofs
}

func TestProofsFollowMemberSets(t *testing.T) {
	c, network := newCurveCluster(t, 10, 3)
	node := c.nodes[0]
	c.serveProof(0, node, c.buildProof(0))
	c.requireProofs([]int{0})
	_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{0}}, nil)
	c.advanceHead(next, 0, 0)
	require.Empty(t, node.listAccused())

	c.serveProof(0, node, c.buildProof(0))
	c.serveProof(0, node, c.buildProof(1))
	require.Equal(t, []int{1}, node.listAccused(), "expected no second proof against the reinstated member, and one on keys just retired")

	c.advanceHead(next, protocol.RetentionTime, dayRoundCount, 1)
	c.serveProof(0, node, c.buildProof(2))
	require.Equal(t, []int{1}, node.listAccused(), "expected no new proof on expired keys")

	node.emptyDisk()
	c.restartNode(node)
	c.advanceHead(next, protocol.RetentionTime, dayRoundCount, 1)
	c.requireProofs([]int{1})
}

func TestProofExpiresOnlyAfterADayOfBothTimeAndBatches(t *testing.T) {
	for _, test := range []struct {
		age        time.Duration
		batchCount uint64
		expected   []int
	}{{30 * protocol.RetentionTime, dayRoundCount - 1, []int{0}}, {protocol.RetentionTime - time.Second, 2 * dayRoundCount, []int{0}}, {protocol.RetentionTime, dayRoundCount, nil}} {
		c, network := newCurveCluster(t, 4, 1)
		c.serveProof(0, c.nodes[0], c.buildProof(0))
		_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
		c.advanceHead(next, test.age, test.batchCount)
		c.requireProofs(test.expected)
		require.Len(t, c.nodes[0].proofs, len(test.expected))
	}
}

func TestProofAgainstRemovedMemberReturnsToAnEmptyDisk(t *testing.T) {
	c, network := newCurveCluster(t, 10, 1)
	c.serveProof(0, c.nodes[0], c.buildProof(0))
	_, next := network.HandOver(testnet.Edit{Leaving: []protocol.MemberID{0}}, convictFirstMember)
	head := c.advanceHead(next, 2*protocol.RetentionTime, 2*dayRoundCount)
	c.nodes[3].emptyDisk()
	c.restartNode(c.nodes[3])
	c.nodes[3].HandleCommit(head)
	c.requireProofs([]int{0})
}

func TestProofOfEachConvictionReturnsToAnEmptyDisk(t *testing.T) {
	c, network := newCurveCluster(t, 4, 1)
	var expected []*protocol.Evidence
	for range 2 {
		c.verifier = network.Verifier
		expected = append(expected, c.buildProof(0))
		c.serveProof(0, c.nodes[0], expected[len(expected)-1])
		c.requireProofs([]int{0})
		_, network = network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{0}}, convictFirstMember)
		c.advanceHead(network, 0, 0)
	}
	head := c.advanceHead(network, 2*protocol.RetentionTime, 2*dayRoundCount)
	// The new disk lacks the handovers too, so it first reads proofs that it cannot verify.
	emptied := c.nodes[1]
	c.restartWithoutHandovers(emptied)
	c.runFor(time.Second)
	c.supplyHandovers(emptied, head)
	c.runFor(proofTimeout)
	c.requireProofs(nil)
	for _, node := range c.nodes {
		require.ElementsMatch(t, expected, node.listRetained(), "node=%d", node.id)
	}
}

func TestConvictedMemberGetsNoFurtherProofInLaterSets(t *testing.T) {
	c, network := newCurveCluster(t, 7, 2)
	c.serveProof(1, c.nodes[0], c.buildProof(0))
	_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, convictFirstMember)
	c.advanceHead(next, 0, 0, 0)
	c.verifier = next.Verifier
	c.serveProof(1, c.nodes[0], c.buildProof(0))
	require.Len(t, c.nodes[0].proofs, 1)
}

func (c *cluster) restartWithoutHandovers(node *testNode) {
	node.trust = protocol.NewTrustStoreWithVerifier(c.trust.GetGenesis(), c.trust.GetVerifier(0))
	node.emptyDisk()
	c.restartNode(node)
}

func (c *cluster) supplyHandovers(node *testNode, head *protocol.Header) {
	for _, handover := range c.trust.ListHandovers() {
		_, err := node.trust.AddHandover(handover)
		require.NoError(c.t, err)
	}
	node.HandleCommit(head)
	node.deadline = 0
}

// The keys of the genesis set have expired and leaked. A node without its handovers takes that set for the current one.
func TestNodeThatIsCatchingUpAccusesNobodyOnExpiredKeys(t *testing.T) {
	const target = 3
	c, network := newCurveCluster(t, 4, 1)
	_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
	head, restored := c.advanceHead(next, 2*protocol.RetentionTime, 2*dayRoundCount), c.nodes[0]
	c.splitNodes(1)
	c.restartWithoutHandovers(restored)
	for variant := range uint64(2) {
		c.sendStatement(target, c.buildStatement(protocol.TypePrepare, 1, variant), restored)
	}
	c.runFor(time.Minute)
	require.Len(t, restored.proofs, 1)
	c.splitNodes(0)
	c.runFor(time.Second)
	c.supplyHandovers(restored, head)
	c.runFor(proofTimeout)
	for _, node := range c.nodes {
		require.Empty(t, node.stored.Proofs, "accusations of node=%d at any time", node.id)
		require.Empty(t, node.proofs)
	}
}

func TestConflictIsProvedAfterAStallOfTwoDays(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	c.clockOffset = 2 * protocol.RetentionTime
	sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, c.nodes[:1], c.nodes[1:])
	c.requireProofs(c.faultyMembers)
}

func TestVoteThatArrivesBeforeItsMemberSetIsKept(t *testing.T) {
	c, network := newCurveCluster(t, 4, 1)
	_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
	head := c.advanceHead(next, 0, 0)
	c.restartWithoutHandovers(c.nodes[0])
	c.verifier = next.Verifier
	sendPair(protocol.TypeCommit, protocol.TypeSkip)(c, c.nodes[:1], c.nodes[1:])
	c.runFor(proofTimeout)
	c.supplyHandovers(c.nodes[0], head)
	c.requireProofs(c.faultyMembers)
}

// The conviction that follows the reinstatement rests on another proof.
func TestReinstatementDeletesAProofThatHasNotConvicted(t *testing.T) {
	c, network := newCurveCluster(t, 4, 3)
	c.serveProof(1, c.nodes[0], c.buildProof(0))
	_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{0}}, nil)
	c.advanceHead(next, 0, 0, 0)
	require.Empty(t, c.nodes[0].proofs)
}

func TestUnconvictedMemberGetsAProofInEachSetAndOneAccusation(t *testing.T) {
	c, network := newCurveCluster(t, 4, 3)
	_, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{2}}, nil)
	c.advanceHead(next, 0, 0)
	retired, other := c.buildProof(1), c.buildProof(3)
	c.verifier = next.Verifier
	c.serveProof(0, c.nodes[0], retired)
	c.servePage(0, c.nodes[0], evidence.Page{Log: evidence.LogProofs, Proofs: []protocol.Evidence{*other, *c.buildProof(1)}})
	require.Len(t, c.nodes[0].proofs, 3)
	require.Len(t, c.nodes[0].stored.Proofs, 2)
}

func TestIsolatedNodeAccusesOnlyOnKeysThatCannotHaveExpired(t *testing.T) {
	for _, test := range []struct {
		headAge             time.Duration
		convicted, expected []int
	}{{time.Hour, nil, []int{0}}, {2 * protocol.RetentionTime, nil, nil}, {2 * protocol.RetentionTime, []int{0}, []int{0}}} {
		c, network := newCurveCluster(t, 4, 1)
		isolated, _ := c.splitNodes(1)
		c.advanceHead(network, 10*protocol.RetentionTime, 0, test.convicted...)
		c.clockOffset += test.headAge
		isolated[0].HandleProof(c.buildProof(0))
		c.runFor(proofTimeout)
		require.ElementsMatch(t, test.expected, isolated[0].listAccused(), "%+v", test)
	}
}

func TestNodeAccusesNobodyWhileOldHeadersKeepArriving(t *testing.T) {
	c := newModelCluster(t, 4, 3)
	c.clockOffset = 2 * protocol.RetentionTime
	c.restartNode(c.nodes[0])
	c.onStep = func() { c.recordSeal(uint64(c.now), nil, c.nodes...) }
	c.nodes[0].HandleProof(c.buildProof(0))
	c.runFor(proofTimeout)
	c.requireProofs(nil)
	c.onStep = nil
	c.requireProofs([]int{0})
}

func TestProofThatNoLongerAccusesIsServedAfterARestart(t *testing.T) {
	c, network := newCurveCluster(t, 4, 3)
	c.serveProof(0, c.nodes[0], c.buildProof(1))
	network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{1}}, func(header *protocol.Header) { header.Convicted.Add(1) })
	c.restartNode(c.nodes[0])
	require.Len(t, c.readPages(evidence.Poll{Log: evidence.LogProofs}, time.Second), 1)
	c.requireProofs(nil)
}

func TestResumedNodeAccusesNobodyOnExpiredKeys(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	c.now += 2 * protocol.RetentionTime
	c.nodes[0].HandleProof(c.buildProof(0))
	c.runFor(2 * time.Second)
	require.Empty(t, c.nodes[0].listAccused(), "before the node can have learned a later header")
	c.requireProofs(c.faultyMembers)
}
