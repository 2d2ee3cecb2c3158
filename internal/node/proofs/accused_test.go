package proofs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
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
		service, _ := newIdleService(t)
		service.config.Accused = table
		var expected, actual [][]evidence.Carried
		for _, body := range []wire.Body{vote, laterSetVote, new(wire.Proposal), new(wire.ForwardedProposal), new(wire.Seal), &wire.Anchor{Anchor: protocol.Anchor{Seal: new(protocol.SealClaim)}}} {
			if service.ObserveMessage(from, &wire.Message{Body: body}, 1); body != vote || !isThrottled {
				expected = append(expected, evidence.ListCarried(body))
			}
		}
		require.Len(t, service.received.wake, 1, "a statement is written at once")
		service.HandleFrame(from, frame)
		for _, received := range service.inbox.received[:len(service.inbox.received)-1] {
			actual = append(actual, received.statements)
		}
		require.Equal(t, expected, actual)
		require.Equal(t, frame, service.inbox.received[len(expected)].frame)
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

func TestProvisionalProofReachesTheEngineOnlyWithAProvedAge(t *testing.T) {
	network, isProved := testnet.New(4, 1, protocol.GetDefaultParameters()), false
	config := buildConfig(t, network.Trust)
	config.Clock.ReadWallClock = func() time.Time { return time.UnixMilli(testnet.StartTimeUnixMillis).Add(25 * time.Hour) }
	config.RequestProvedAge = func() (time.Duration, bool) { return time.Second, isProved }
	service := newService(t, config)
	service.machine.HandleProof(protocol.NewEvidence(signFirstRound(network, protocol.TypeCommit, 3), signFirstRound(network, protocol.TypeSkip, 3)))
	service.advanceMachine()
	require.Empty(t, config.Accused.GetSnapshot(true).ListAccused(), "the proof is not durable")
	require.NoError(t, service.writer.saveFindings())
	service.advanceMachine()
	require.True(t, config.Accused.GetSnapshot(true).IsProvisional(3))
	require.False(t, config.Accused.IsAccused(3))
	require.Zero(t, config.Engine.Inbox.CountEvents())

	isProved, config.Clock.ReadBootClock = true, func() time.Duration { return time.Second }
	service.advanceMachine()
	require.False(t, config.Accused.GetSnapshot(true).IsProvisional(3))
	require.True(t, config.Accused.IsAccused(3))
	require.Equal(t, 1, config.Engine.Inbox.CountEvents())
}

func TestVoteOfAReinstatedMemberIsKeptBeforeThePassThatReleasesIt(t *testing.T) {
	parameters := protocol.GetDefaultParameters()
	parameters.EpochLength = 4
	network := testnet.New(4, 1, parameters)
	service := newService(t, buildConfig(t, network.Trust))
	service.config.Accused.PublishEvidence(protocol.NewEvidence(signFirstRound(network, protocol.TypeCommit, 3), signFirstRound(network, protocol.TypeSkip, 3)), []protocol.MemberID{3})
	_, second := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{3}}, nil)
	_, third := second.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil)
	sendVote(service, third, protocol.TypeSkip, 100)
	require.Len(t, service.inbox.received, 1)
}
