package evidence_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

var seedCount = flag.Uint64("seeds", 300, "number of random histories")

// history delivers random statements to the nodes of a cluster, and keeps every valid one as the reference.
type history struct {
	*cluster
	// rounds holds a few old, recent and future rounds, so that statements meet.
	rounds    []uint64
	delivered []*protocol.SignedStatement
}

// drawSum returns votes of some faulty members. The honest members join those for the certified header of a past round.
func (h *history) drawSum(statement protocol.Statement) *protocol.SignedStatement {
	signers := h.random.Perm(len(h.faultyMembers))[:1+h.random.IntN(len(h.faultyMembers))]
	if statement.Round < h.round && statement.HeaderHash == h.buildStatement(protocol.TypeCommit, statement.Round, 0).HeaderHash {
		signers = append(signers, h.listQuorum(false)[h.random.IntN(4):]...)
	}
	return h.signVotes(statement, signers...)
}

func (h *history) deliverStatement(node *testNode) {
	sender := h.random.IntN(len(h.faultyMembers))
	statementType := protocol.TypePrepare + protocol.StatementType(h.random.IntN(5))
	statement := h.buildStatement(statementType, h.rounds[h.random.IntN(len(h.rounds))], h.random.Uint64N(2))
	signed := h.signStatement(sender, statement)
	if statementType.IsVote() {
		signed = h.signVotes(statement, sender)
	}
	switch route := h.random.IntN(8); {
	case route == 0:
		deliverMessage(sender, h.buildMessage(sender+1, statement), node)
		return
	case route == 1 && statementType == protocol.TypeProposal:
		deliverMessage(0, &wire.ForwardedProposal{Coordinator: protocol.MemberID(sender), Proposal: *h.buildMessage(sender, statement).(*wire.Proposal)}, node)
	case route == 1 && statementType == protocol.TypeSkip:
		node.HandleLeaverTransfer(h.now, 0, &evidence.Transfer{Statements: []protocol.SignedStatement{*signed}})
	case route <= 3 && statementType.IsVote():
		signed = h.drawSum(statement)
		deliverMessage(sender, &wire.Certificate{SignedStatement: *signed}, node)
	default:
		h.sendStatement(sender, statement, node)
	}
	h.delivered = append(h.delivered, signed)
}

func (h *history) performEvent() {
	switch node := h.nodes[h.random.IntN(len(h.nodes))]; h.random.IntN(8) {
	case 0:
		h.restartNode(node)
	case 1:
		h.splitNodes(h.random.IntN(len(h.nodes)))
	case 2:
		h.runHealthyRounds(h.random.IntN(50), h.nodes)
	case 3:
		h.runFor(time.Duration(h.random.IntN(100)) * stepLength)
	default:
		h.deliverStatement(node)
	}
}

// listEquivocators compares every pair of delivered statements.
func (h *history) listEquivocators() (indexes []int) {
	for position, first := range h.delivered {
		for _, second := range h.delivered[:position] {
			if first.FormsEvidenceWith(second) {
				indexes = slices.AppendSeq(indexes, first.Signers.Intersect(second.Signers).IterateIndexes())
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func TestRandomHistoriesProveExactlyTheirEquivocators(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	equivocatorCount := 0
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			h := &history{cluster: newModelCluster(t, 10, 3)}
			h.random = rand.New(rand.NewPCG(seed, 0))
			h.rounds = []uint64{1 + h.random.Uint64N(50), 1 + h.random.Uint64N(200)}
			for range 36 {
				h.performEvent()
			}
			h.splitNodes(0)
			expected := h.listEquivocators()
			equivocatorCount += len(expected)
			h.requireProofs(expected)
			for _, node := range h.nodes {
				node.RequireConsistentTable(t)
				require.False(t, slices.ContainsFunc(h.nodes, func(peer *testNode) bool { return node.isOffender(peer.id) }))
			}
		})
	}
	t.Logf("equivocatorCount=%d", equivocatorCount)
	require.Positive(t, equivocatorCount)
}
