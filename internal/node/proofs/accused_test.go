package proofs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/feed/accused"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

type emptyArchive struct{ feed.Archive }

func (emptyArchive) GetLatestBatch() uint64 { return 0 }

// The other messages of an accused member may hold the only copy of an accomplice's statement. A member set
// that this node lacks, as during a partition, may have reinstated it.
func TestAccusationThrottlesOnlyVotesAndWakeUpsUntilItEnds(t *testing.T) {
	const accusedID, otherID = 1, 2
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	table := accused.NewTable(network.Trust, feed.New(network.Trust, emptyArchive{}))
	vote, frame := &wire.Vote{Statement: protocol.Statement{MemberSetHash: network.Verifier.MemberSetHash}}, []byte{1}
	laterSetVote := &wire.Vote{Statement: protocol.Statement{MemberSetHash: protocol.Hash{1}}}
	requireInput := func(from protocol.MemberID, isThrottled bool) {
		t.Helper()
		service := &Service{config: Config{Trust: network.Trust, Accused: table}, wake: make(chan struct{}, 1)}
		var expected []receivedEvidence
		for _, body := range []wire.Body{vote, laterSetVote, new(wire.Proposal), new(wire.ForwardedProposal), new(wire.Seal), &wire.Anchor{Anchor: protocol.Anchor{Seal: new(protocol.SealClaim)}}} {
			if service.ObserveMessage(from, &wire.Message{Body: body}, 1); body != vote || !isThrottled {
				expected = append(expected, receivedEvidence{from: from, body: body})
			}
		}
		require.Len(t, service.wake, 1, "a statement is written at once")
		<-service.wake
		service.HandleFrame(from, frame)
		require.Equal(t, append(expected, receivedEvidence{from: from, frame: frame}), service.inbox.received)
		require.Equal(t, isThrottled, len(service.wake) == 0)
	}
	signVote := func(voteType protocol.StatementType) *protocol.SignedStatement {
		return network.SignStatement(protocol.Statement{Type: voteType, MemberSetHash: network.Verifier.MemberSetHash, Round: 1}, accusedID)
	}
	table.PublishEvidence(protocol.NewEvidence(signVote(protocol.TypeCommit), signVote(protocol.TypeSkip)), []protocol.MemberID{accusedID})
	requireInput(accusedID, true)
	requireInput(otherID, false)
	table.WithdrawEvidence([]protocol.MemberID{accusedID})
	requireInput(accusedID, false)
}
