package evidence_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestRefetchedCertificateIsEvidence(t *testing.T) {
	for _, roundCount := range []int{20, 100} {
		for holderIndex := range 2 {
			t.Run(fmt.Sprintf("roundCount=%d,holderIndex=%d", roundCount, holderIndex), func(t *testing.T) {
				c := newModelCluster(t, 4, 1)
				node, round := c.nodes[0], c.round
				c.sendStatement(0, c.buildStatement(protocol.TypeSkip, round, 0), c.nodes[holderIndex])
				c.commitRound(c.listQuorum(false), c.nodes[1:])
				c.runHealthyRounds(roundCount, c.nodes)
				c.requireProofs(nil)
				node.certificates[round] = append(node.certificates[round], c.signVotes(c.buildStatement(protocol.TypeCommit, round, 0), c.listQuorum(true)...))
				node.HandleRefetch()
				c.requireProofs(c.faultyMembers)
			})
		}
	}
}

func TestReinstatedPeerOutsideTheSampleIsPolledAtOnce(t *testing.T) {
	c, network := newCurveCluster(t, 40, 39)
	node := c.nodes[0]
	polled := map[protocol.MemberID]bool{}
	c.onFaultyMemberFrame = func(to protocol.MemberID, _ *testNode, frame *evidence.Frame) {
		polled[to] = polled[to] || len(frame.Polls) > 0
	}
	c.reportLinks(node)
	c.runFor(time.Second)
	index := slices.IndexFunc(c.faultyMembers, func(index int) bool { return !polled[protocol.MemberID(index)] })
	id := protocol.MemberID(index)
	node.HandleProof(c.buildProof(index))
	c.runFor(time.Second)
	node.receiveFrame(id, &evidence.Frame{IsPollRequested: true})
	c.runFor(proofTimeout)
	require.False(t, polled[id])

	network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{id}}, nil)
	c.runFor(time.Second)
	require.True(t, polled[id])
}
