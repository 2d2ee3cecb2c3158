package evidence_test

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/memorytable"
	"laketon.example/laketon/internal/lab/sim/model"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

const (
	period = 500 * time.Millisecond
	// stepLength is the delay of each frame.
	stepLength   = period / 20
	proofTimeout = 10 * time.Second
)

type testNode struct {
	*evidence.Machine
	id   protocol.MemberID
	side int
	now  *time.Duration
	// trust, if set, replaces that of the cluster.
	trust        *protocol.TrustStore
	table        *memorytable.Table
	certificates map[uint64][]*protocol.SignedStatement
	// headers holds the archived ones by batch.
	headers map[uint64]*protocol.Header
	// stored accumulates the outputs, and proofs is the stored result of ListProofs.
	stored    evidence.Output
	proofs    []evidence.Proof
	accused   map[int]bool
	offenders *admission.Offenders
	// readCount counts the reads of the archive.
	readCount int
	inbox     []delivery
	deadline  time.Duration
}

type delivery struct {
	from  protocol.MemberID
	frame []byte
}

// cluster drives the machines of the honest members, which have the highest ids.
// The faulty members are linked to all of them and send only what a test makes them.
type cluster struct {
	t             testing.TB
	trust         *protocol.TrustStore
	verifier      *protocol.Verifier
	keys          []signer.Keys
	faultyMembers []int
	nodes         []*testNode
	random        *rand.Rand
	now           time.Duration
	round         uint64
	// clockOffset is added to every wall clock.
	clockOffset time.Duration
	// coordinator is named in every header, and headers holds them by hash.
	coordinator int
	headers     map[protocol.Hash]protocol.Header
	// onStep, if set, is called before each step.
	onStep func()
	// onFaultyMemberFrame, if set, sees the frames that a faulty member receives.
	onFaultyMemberFrame func(faultyMember protocol.MemberID, from *testNode, frame *evidence.Frame)
}

func newModelCluster(t testing.TB, memberCount, faultyCount int) *cluster {
	genesis, verifier, keys := model.NewNetwork(rand.New(rand.NewPCG(1, 1)), memberCount, 0, protocol.GetDefaultParameters())
	return newCluster(t, protocol.NewTrustStoreWithVerifier(genesis, verifier), keys, faultyCount)
}

func newCurveCluster(t testing.TB, memberCount, faultyCount int) (*cluster, *testnet.Network) {
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 4
	network := testnet.New(memberCount, 1, parameters)
	return newCluster(t, network.Trust, network.Keys, faultyCount), network
}

func newCluster[K signer.Keys](t testing.TB, trust *protocol.TrustStore, keys []K, faultyCount int) *cluster {
	c := &cluster{t: t, trust: trust, verifier: trust.GetLatestVerifier(), random: rand.New(rand.NewPCG(2, 2)), round: 1}
	c.coordinator, c.headers = len(keys)-1, map[protocol.Hash]protocol.Header{}
	for index, memberKeys := range keys {
		if c.keys = append(c.keys, memberKeys); index < faultyCount {
			c.faultyMembers = append(c.faultyMembers, index)
		} else {
			c.nodes = append(c.nodes, &testNode{id: protocol.MemberID(index), now: &c.now})
		}
	}
	for _, node := range c.nodes {
		node.emptyDisk()
		c.createMachine(node)
	}
	for _, node := range c.nodes {
		c.reportLinks(node)
	}
	c.runHealthyRounds(4, c.nodes)
	return c
}

func (c *cluster) getNode(id protocol.MemberID) *testNode {
	if index := int(id) - len(c.faultyMembers); index >= 0 {
		return c.nodes[index]
	}
	return nil
}

func (c *cluster) createMachine(node *testNode) {
	node.offenders, node.accused = new(admission.Offenders), map[int]bool{}
	node.Machine = evidence.New(evidence.Config{
		Trust: cmp.Or(node.trust, c.trust), Offenders: node.offenders, Self: node.id, Session: c.random.Uint64() | 1, Secret: buildHash(c.random.Uint64()),
		ReadCertificates: func(setNumber uint32, round uint64) []*protocol.SignedStatement {
			node.readCount++
			return slices.DeleteFunc(slices.Clone(node.certificates[round]), func(certificate *protocol.SignedStatement) bool {
				return certificate.MemberSetHash != c.trust.GetVerifier(setNumber).MemberSetHash
			})
		},
		ReadHeader:     func(batch uint64) *protocol.Header { return node.headers[batch] },
		Table:          node.table,
		ReadUnixMillis: func() int64 { return c.verifier.StartTimeUnixMillis + (c.now + c.clockOffset).Milliseconds() },
	})
}

func (node *testNode) setLinked(peer protocol.MemberID, isLinked bool) {
	node.deadline = 0
	node.HandleLinkState(peer, isLinked)
}

func (node *testNode) isOffender(id protocol.MemberID) bool {
	return node.offenders.ContainsMember(*node.now, id)
}

// emptyDisk makes the next restartNode of node start without data.
func (node *testNode) emptyDisk() {
	node.stored, node.proofs = evidence.Output{}, nil
	node.certificates, node.table = map[uint64][]*protocol.SignedStatement{}, memorytable.New(4<<30)
}

func (c *cluster) reportLinks(node *testNode) {
	for index := range c.keys {
		peer := c.getNode(protocol.MemberID(index))
		node.setLinked(protocol.MemberID(index), peer == nil || peer.side == node.side)
	}
}

// restartNode passes what node has stored to a new machine.
func (c *cluster) restartNode(node *testNode) {
	node.FlushTable()
	c.createMachine(node)
	node.inbox = nil
	for _, proof := range node.proofs {
		node.RestoreProof(proof)
	}
	node.RestoreTable()
	for round := c.round - 1; round > 0; round-- {
		if certificates := node.certificates[round]; len(certificates) > 0 {
			node.HandleCertificate(certificates[0])
			break
		}
	}
	c.reportLinks(node)
	for _, peer := range c.nodes {
		peer.setLinked(node.id, peer.side == node.side)
	}
}

// splitNodes separates the first count nodes from the others. A count of 0 heals the partition.
func (c *cluster) splitNodes(count int) (first, second []*testNode) {
	for index, node := range c.nodes {
		for otherIndex, other := range c.nodes {
			if isLinked := index < count == (otherIndex < count); isLinked != (node.side == other.side) {
				node.setLinked(other.id, isLinked)
			}
		}
	}
	for index, node := range c.nodes {
		if node.side, node.deadline = 0, 0; index < count {
			node.side = 1
		}
	}
	return c.nodes[:count], c.nodes[count:]
}

func (c *cluster) splitHalves() (west, east []*testNode) { return c.splitNodes((len(c.nodes) + 1) / 2) }

func (c *cluster) runStep() {
	if c.now += stepLength; c.onStep != nil {
		c.onStep()
	}
	inboxes := make([][]delivery, len(c.nodes))
	for index, node := range c.nodes {
		inboxes[index], node.inbox = node.inbox, nil
	}
	for index, node := range c.nodes {
		for _, received := range inboxes[index] {
			node.HandleFrame(c.now, received.from, received.frame)
			node.deadline = 0
		}
		// A piece takes about 2 ms.
		for pieceCount := 0; node.deadline <= c.now && pieceCount < int(stepLength/(2*time.Millisecond)); pieceCount++ {
			c.performOutput(node, node.AdvanceState(c.now))
		}
	}
}

func (c *cluster) performOutput(node *testNode, output evidence.Output) {
	stored := &node.stored
	node.deadline = output.Deadline
	stored.Proofs, stored.OverQuota = append(stored.Proofs, output.Proofs...), append(stored.OverQuota, output.OverQuota...)
	stored.Released, stored.Expulsions = append(stored.Released, output.Released...), append(stored.Expulsions, output.Expulsions...)
	for _, id := range output.Released {
		delete(node.accused, int(id))
	}
	for _, proof := range output.Proofs {
		for _, id := range proof.Accused {
			require.False(c.t, node.accused[int(id)], "second accusation of member=%d", id)
			node.accused[int(id)] = true
		}
	}
	if output.HasProofChange {
		node.proofs = node.ListProofs()
	}
	if output.Fork != nil {
		stored.Fork = output.Fork
	}
	for _, send := range output.Sends {
		if receiver := c.getNode(send.To); receiver != nil && receiver.side == node.side {
			receiver.inbox = append(receiver.inbox, delivery{node.id, send.Frame})
		} else if receiver == nil && c.onFaultyMemberFrame != nil {
			var frame evidence.Frame
			require.NoError(c.t, codec.Decode(send.Frame, &frame))
			c.onFaultyMemberFrame(send.To, node, &frame)
		}
	}
}

func (c *cluster) runFor(duration time.Duration) {
	for range duration / stepLength {
		c.runStep()
	}
}

func (node *testNode) receiveFrame(faultyMember protocol.MemberID, frame codec.Value) {
	node.inbox = append(node.inbox, delivery{faultyMember, codec.Encode(frame)})
}

func buildHash(value uint64) protocol.Hash {
	return protocol.Hash{byte(value), byte(value >> 8), byte(value >> 16), byte(value >> 24), 1}
}

// buildStatement returns a statement about the header numbered variant, where 0 is the certified one.
func (c *cluster) buildStatement(statementType protocol.StatementType, round, variant uint64) protocol.Statement {
	header := protocol.Header{Round: round, Coordinator: protocol.MemberID(c.coordinator), AnchorsRoot: buildHash(variant)}
	statement := protocol.Statement{Type: statementType, MemberSetHash: c.verifier.MemberSetHash, Round: round, HeaderHash: header.ComputeHash()}
	switch statementType {
	case protocol.TypeProposal:
		c.headers[statement.HeaderHash] = header
	case protocol.TypeSkip, protocol.TypeAbstain:
		statement.HeaderHash = protocol.Hash{}
	case protocol.TypeSeal:
		statement.Round, statement.Batch, statement.Digest = 0, round, buildHash(variant)
	}
	return statement
}

func (c *cluster) signShare(index int, statement protocol.Statement) protocol.VoteShare {
	return c.keys[index].SignVote(statement.BuildMessage(c.verifier.NetworkID))
}

func (c *cluster) signVotes(statement protocol.Statement, indexes ...int) *protocol.SignedStatement {
	shares := make([]protocol.MemberShare, len(indexes))
	for position, index := range indexes {
		shares[position] = protocol.MemberShare{SignerIndex: index, Share: c.signShare(index, statement)}
	}
	signed, isValid := c.verifier.AggregateVotes(statement, shares)
	require.True(c.t, isValid)
	return signed
}

func (c *cluster) buildMessage(index int, statement protocol.Statement) wire.Body {
	if statement.Type.IsVote() {
		return &wire.Vote{Statement: statement, Share: c.signShare(index, statement)}
	}
	signature := c.keys[index].SignIdentity(statement.BuildMessage(c.verifier.NetworkID))
	if statement.Type == protocol.TypeProposal {
		return &wire.Proposal{Statement: statement, Signature: signature, Header: c.headers[statement.HeaderHash]}
	}
	return &wire.Seal{
		Batch: statement.Batch, MemberSetHash: statement.MemberSetHash, HeaderHash: statement.HeaderHash,
		Claim: protocol.SealClaim{Digest: statement.Digest, Signature: signature},
	}
}

func deliverMessage(from int, body wire.Body, receivers ...*testNode) {
	for _, node := range receivers {
		node.HandleMessage(*node.now, protocol.MemberID(from), body)
		node.deadline = 0
	}
}

func (c *cluster) sendStatement(from int, statement protocol.Statement, receivers ...*testNode) {
	deliverMessage(from, c.buildMessage(from, statement), receivers...)
}

func (c *cluster) signStatement(index int, statement protocol.Statement) *protocol.SignedStatement {
	signature := c.keys[index].SignIdentity(statement.BuildMessage(c.verifier.NetworkID))
	return &protocol.SignedStatement{Statement: statement, Signers: protocol.NewBitmap(len(c.keys), index), Signature: signature}
}

// acceptStatement reports a proposal or seal as the engines of receivers do when they act on it.
func (c *cluster) acceptStatement(index int, statement protocol.Statement, receivers ...*testNode) {
	signed := c.signStatement(index, statement)
	for _, node := range receivers {
		node.HandleStatement(signed)
		node.deadline = 0
	}
}

// buildProof returns a valid proof against the members at indexes.
func (c *cluster) buildProof(indexes ...int) *protocol.Evidence {
	return protocol.NewEvidence(c.signVotes(c.buildStatement(protocol.TypeCommit, 1, 0), indexes...), c.signVotes(c.buildStatement(protocol.TypeSkip, 1, 0), indexes...))
}

// answerPolls returns the frame that answers each poll in request with the page for its log.
func answerPolls(request *evidence.Frame, pages ...evidence.Page) *evidence.Frame {
	answer := new(evidence.Frame)
	for _, poll := range request.Polls {
		for _, page := range pages {
			if page.PollNumber = poll.Number; page.Log == poll.Log {
				answer.Pages = append(answer.Pages, page)
			}
		}
	}
	return answer
}

// servePage makes faulty member answer one poll of node with page.
func (c *cluster) servePage(faultyMember protocol.MemberID, node *testNode, page evidence.Page) {
	isServed := false
	c.onFaultyMemberFrame = func(to protocol.MemberID, from *testNode, frame *evidence.Frame) {
		if answer := answerPolls(frame, page); to == faultyMember && from == node && !isServed && len(answer.Pages) > 0 {
			isServed = true
			from.receiveFrame(faultyMember, answer)
		}
	}
	node.setLinked(faultyMember, true)
	c.runFor(time.Second)
	require.True(c.t, isServed)
}

func deliverCertificate(certificate *protocol.SignedStatement, receivers ...*testNode) {
	for _, node := range receivers {
		node.HandleCertificate(certificate)
		node.certificates[certificate.Round], node.deadline = append(node.certificates[certificate.Round], certificate), 0
	}
}

// listQuorum returns the lowest indexes, which include the faulty members, or the highest.
func (c *cluster) listQuorum(includesFaultyMembers bool) []int {
	indexes := make([]int, c.verifier.QuorumSize)
	for position := range indexes {
		if indexes[position] = position; !includesFaultyMembers {
			indexes[position] = len(c.keys) - 1 - position
		}
	}
	return indexes
}

// commitRound gives receivers the commit certificate of the current round, and lets one slot pass.
func (c *cluster) commitRound(signers []int, receivers []*testNode) {
	deliverCertificate(c.signVotes(c.buildStatement(protocol.TypeCommit, c.round, 0), signers...), receivers...)
	c.round++
	c.runFor(period)
}

func (c *cluster) runHealthyRounds(count int, receivers []*testNode) {
	for range count {
		c.acceptStatement(c.coordinator, c.buildStatement(protocol.TypeProposal, c.round, 0), receivers...)
		c.sendStatement(c.coordinator, c.buildStatement(protocol.TypeProposal, c.round, 0), receivers...)
		c.commitRound(c.listQuorum(false), receivers)
	}
}

func (node *testNode) listAccused() []int {
	return append([]int{}, slices.Sorted(maps.Keys(node.accused))...)
}

// requireProofs returns the time until every node holds one valid proof against each of expected, and no other.
func (c *cluster) requireProofs(expected []int) time.Duration {
	c.t.Helper()
	startTime := c.now
	isComplete := func(node *testNode) bool { return len(node.listAccused()) >= len(expected) }
	for _, node := range c.nodes {
		for !isComplete(node) && c.now-startTime < proofTimeout {
			c.runStep()
		}
		require.Equal(c.t, append([]int{}, expected...), node.listAccused(), "node=%d", node.id)
	}
	for _, proof := range c.nodes[c.random.IntN(len(c.nodes))].stored.Proofs {
		verifier, err := c.trust.FindVerifier(proof.Evidence.First.MemberSetHash)
		require.NoError(c.t, err)
		proved, err := verifier.VerifyEvidence(proof.Evidence)
		require.NoError(c.t, err)
		require.Subset(c.t, proved, proof.Accused)
	}
	return c.now - startTime
}

// healAndRequireProofs first checks that the partition has kept the conflicts apart.
func (c *cluster) healAndRequireProofs(expected []int) time.Duration {
	c.t.Helper()
	c.requireProofs(nil)
	c.splitNodes(0)
	return c.requireProofs(expected)
}

func (c *cluster) sumStatistics() (sum evidence.Statistics) {
	for _, node := range c.nodes {
		statistics := node.GetStatistics()
		sum.CheckCount += statistics.CheckCount
		sum.FrameCount += statistics.FrameCount
		sum.ByteCount += statistics.ByteCount
		sum.RecordCount += statistics.RecordCount
	}
	return sum
}
