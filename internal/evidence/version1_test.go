package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const peerV1, sessionV1 = 2, 77

// newClusterV1 returns a cluster of one node, whose peer peerV1 the test plays.
func newClusterV1(t *testing.T) *cluster {
	c := newModelCluster(t, 4, 3)
	c.nodes[0].HandleLinkState(peerV1, wire.Version1)
	return c
}

// exchangeV1 sends frames, and merges those that the node sends within duration.
func (c *cluster) exchangeV1(duration time.Duration, frames ...*evidence.FrameV1) (merged evidence.FrameV1) {
	c.framesV1 = nil
	for _, frame := range frames {
		frame.Session = max(frame.Session, sessionV1)
		c.nodes[0].receiveFrame(peerV1, frame)
	}
	c.runFor(duration)
	for _, sent := range c.framesV1 {
		require.True(c.t, len(sent.Claims) == 0 || sent.FromSequence < sent.ToSequence, "version 1 ignores claims without a sequence")
		merged.Claims, merged.Statements = append(merged.Claims, sent.Claims...), append(merged.Statements, sent.Statements...)
		merged.IsRewindRequested, merged.AcknowledgedSequence = merged.IsRewindRequested || sent.IsRewindRequested, sent.AcknowledgedSequence
		merged.AnswerNumber = max(merged.AnswerNumber, sent.AnswerNumber)
	}
	return merged
}

func listClaimsV1(signed *protocol.SignedStatement) []evidence.ClaimV1 {
	return []evidence.ClaimV1{{Type: signed.Type, Number: signed.Round, Content: signed.HeaderHash, Signers: signed.Signers}}
}

func (c *cluster) requireAnswerV1(expected *protocol.SignedStatement) {
	c.t.Helper()
	answer := c.exchangeV1(time.Second, &evidence.FrameV1{RequestNumber: 9, RequestedClaims: listClaimsV1(expected)})
	require.EqualValues(c.t, 9, answer.AnswerNumber)
	require.Equal(c.t, []protocol.SignedStatement{*expected}, answer.Statements)
}

func TestPeerOfVersion1GetsEachUnexpectedStatement(t *testing.T) {
	for _, statementType := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeProposal} {
		for _, round := range []uint64{5, 1000} {
			c := newClusterV1(t)
			statement := c.buildStatement(statementType, round, 1)
			signed := c.signStatement(0, statement)
			if c.sendStatement(0, statement, c.nodes...); statementType.IsVote() {
				signed = c.signVotes(statement, 0)
			}
			require.Equal(t, listClaimsV1(signed), c.exchangeV1(proofTimeout).Claims)
			c.requireAnswerV1(signed)
			require.Equal(t, listClaimsV1(signed), c.exchangeV1(proofTimeout, &evidence.FrameV1{IsRewindRequested: true}).Claims, "after a rewind")
			require.Equal(t, listClaimsV1(signed), c.exchangeV1(proofTimeout, &evidence.FrameV1{Session: sessionV1 + 1}).Claims, "to a new process")
			c.nodes[0].HandleLinkState(peerV1, wire.Version1)
			require.Equal(t, listClaimsV1(signed), c.exchangeV1(proofTimeout).Claims, "on a new link")
		}
	}
}

func TestPeerOfVersion1GetsTheOtherHalfOfItsClaim(t *testing.T) {
	c := newClusterV1(t)
	claims := listClaimsV1(c.signVotes(c.buildStatement(protocol.TypeSkip, 1, 0), 1))
	certificate := c.nodes[0].certificates[1][0]
	require.Equal(t, listClaimsV1(certificate), c.exchangeV1(time.Second, &evidence.FrameV1{ToSequence: 1, Claims: claims}).Claims)
	c.requireAnswerV1(certificate)
}

func TestPeerOfVersion1GetsNoInvalidSignature(t *testing.T) {
	c := newClusterV1(t)
	c.sendInvalid(0, protocol.TypePrepare, c.round, 1, c.nodes...)
	claims := c.exchangeV1(proofTimeout).Claims
	require.Len(t, claims, 1)
	answer := c.exchangeV1(time.Second, &evidence.FrameV1{RequestNumber: 1, RequestedClaims: claims})
	require.Equal(t, evidence.FrameV1{AnswerNumber: 1}, answer)
}

func TestClaimsOfVersion1AreAcknowledgedOnlyWithoutAGap(t *testing.T) {
	c := newClusterV1(t)
	require.Equal(t, evidence.FrameV1{IsRewindRequested: true}, c.exchangeV1(time.Second, &evidence.FrameV1{FromSequence: 5, ToSequence: 6}), "after a restart")

	claims := make([]evidence.ClaimV1, 1024)
	for index := range claims {
		claims[index] = evidence.ClaimV1{Type: protocol.TypeSkip, Number: 200, Signers: protocol.NewBitmap(4, 0)}
	}
	var frames []*evidence.FrameV1
	for sequence := range uint64(3) {
		frames = append(frames, &evidence.FrameV1{FromSequence: sequence, ToSequence: sequence + 1, Claims: claims})
	}
	require.Equal(t, evidence.FrameV1{IsRewindRequested: true, AcknowledgedSequence: 2}, c.exchangeV1(time.Second, frames...), "after an overflow")

	c.framesV1 = nil
	c.runHealthyRounds(100, c.nodes)
	require.Empty(t, c.framesV1, "while the claimed round is distant")
	c.runHealthyRounds(60, c.nodes)
	require.Len(t, c.framesV1, 1)
	require.True(t, c.framesV1[0].IsRewindRequested && c.framesV1[0].AcknowledgedSequence == 0, "once the claimed round is near")
}

func TestPeerOfVersion1GetsRedundantCertificate(t *testing.T) {
	c := newClusterV1(t)
	signed := c.signVotes(c.buildStatement(protocol.TypePrepare, c.round-1, 1), 0, 1)
	deliverMessage(0, &wire.Certificate{SignedStatement: *signed}, c.nodes[0])
	require.Equal(t, listClaimsV1(signed), c.exchangeV1(proofTimeout).Claims)
	c.requireAnswerV1(signed)
}
