package trace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestStallPollAsksEachPeerOnceAndClassifiesIt(t *testing.T) {
	set := testnet.New(7, 1, protocol.GetDefaultParameters()).Verifier.MemberSet
	now := protocol.Instant{Monotonic: time.Hour}
	var asked []protocol.MemberID
	isDeferred := true
	p := newPresence(Config{
		ReadClock:     func() protocol.Instant { return now },
		DefersPolls:   func(time.Duration, int) bool { return isDeferred },
		IsLinked:      func(id protocol.MemberID) bool { return id > 1 },
		IsVoteMissing: func(id protocol.MemberID) bool { return id == 2 },
		SendMessage:   func(_ *wire.Message, recipients ...protocol.MemberID) { asked = append(asked, recipients...) },
	})
	p.pollMembers(now, set)
	require.Empty(t, asked)
	isDeferred = false
	p.pollMembers(now, set)
	for id, canVote := range map[protocol.MemberID]bool{2: true, 3: false, 4: true} {
		p.observeMessage(id, &wire.Message{Body: &wire.HealthReport{CanVote: canVote}})
	}
	now.Monotonic += time.Second
	p.observeMessage(5, &wire.Message{Body: &wire.HealthReport{CanVote: true}})
	p.pollMembers(now, set)
	require.Equal(t, []protocol.MemberID{2, 3, 4, 5, 6}, asked)
	expected := map[explain.Cause][]protocol.MemberID{explain.CauseUnlinked: {1}, explain.CauseNotVoting: {2}, explain.CauseImpaired: {3}, explain.CauseUnresponsive: {5, 6}}
	require.Equal(t, expected, p.listMissing(set))
}
