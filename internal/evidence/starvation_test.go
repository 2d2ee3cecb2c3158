package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// The accomplices sign no conflict and stay within their limits. Their claims only precede that of the cheater's vote.
func TestAccomplicesCannotDisplaceAClaimThatPrecedesItsExpectedVote(t *testing.T) {
	c := newModelCluster(t, 10, 3)
	const cheater, leadRoundCount = 0, 100
	round := c.round + leadRoundCount
	for _, accomplice := range c.liars[1:] {
		for earlier := round - 80; earlier < round; earlier++ {
			for _, voteType := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeCommit} {
				c.sendStatement(accomplice, c.buildStatement(voteType, earlier, uint64(accomplice)), c.nodes[0])
			}
		}
	}
	c.sendStatement(cheater, c.buildStatement(protocol.TypePrepare, round, 1), c.nodes[0])
	c.runHealthyRounds(leadRoundCount, c.nodes)
	c.sendStatement(cheater, c.buildStatement(protocol.TypePrepare, round, 0), c.nodes[1])
	c.runHealthyRounds(1, c.nodes)
	c.requireProofs([]int{cheater})
}

// Only the holder of the expected half can ask for the other. The liars claim that half too, and answer with nothing.
func TestEmptyAnswersCannotStarveTheRequestToAnHonestHolder(t *testing.T) {
	const cheater = 0
	c := newModelCluster(t, 300, 99)
	expected := c.buildStatement(protocol.TypeCommit, c.round, 0)
	claims := []evidence.Claim{{Type: protocol.TypeSkip, Number: c.round, Signers: protocol.NewBitmap(300, cheater)}}
	certificate := c.signVotes(expected, c.listQuorum(false)...)
	// Each trial has another session, and another position of the holder among the peers.
	for trial := range 100 {
		node := &testNode{id: 299, certificates: map[uint64][]*protocol.SignedStatement{}}
		c.createMachine(node)
		peers, isRequested := c.random.Perm(299), false
		for _, id := range peers {
			node.HandleLinkState(protocol.MemberID(id), true)
		}
		c.sendStatement(cheater, expected, node)
		deliverCertificate(certificate, node)
		const holder = 99
		for id := range protocol.MemberID(holder + 1) {
			node.HandleFrame(id, codec.Encode(&evidence.Frame{Session: 1, ToSequence: 1, Claims: claims}))
		}
		for now := time.Duration(0); now < proofTimeout && !isRequested; now += stepLength {
			if step := int(now % period / stepLength); step < workSteps[0] || step > workSteps[1] {
				continue
			}
			for _, send := range node.AdvanceState(now).Sends {
				var frame evidence.Frame
				require.NoError(t, codec.Decode(send.Frame, &frame))
				if frame.RequestNumber != 0 {
					isRequested = isRequested || send.To == holder
					node.HandleFrame(send.To, codec.Encode(&evidence.Frame{Session: 1, ToSequence: 1, Claims: claims, AnswerNumber: frame.RequestNumber}))
				}
			}
		}
		require.True(t, isRequested, "trial=%d", trial)
	}
}

func TestClaimsCostBoundedArchiveReads(t *testing.T) {
	c := newModelCluster(t, 4, 1)
	readCount := 0
	machine := evidence.New(evidence.Config{Trust: c.trust, Self: 1, Session: 1, ReadCertificates: func(uint32, uint64) []*protocol.SignedStatement {
		readCount++
		return nil
	}})
	c.nodes[0].Machine = machine
	deliverCertificate(c.signVotes(c.buildStatement(protocol.TypeCommit, 1<<17, 0), c.listQuorum(false)...), c.nodes[0])
	for slot := range uint64(20) {
		for part := range uint64(4) {
			frame := &evidence.Frame{ToSequence: 1}
			for index := range uint64(1024) {
				frame.Claims = append(frame.Claims, evidence.Claim{Type: protocol.TypeSkip, Number: 1 + (4*slot+part)*1024 + index, Signers: protocol.NewBitmap(4, 3)})
			}
			c.nodes[0].receiveFrame(0, frame)
		}
		c.runFor(500 * time.Millisecond)
	}
	require.Less(t, readCount, 20*256, "one peer sent 4,096 claims in each of 20 slots")
}
