package trace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestLongStallPollsEveryPeerAfterShortStallsExhaustedTheLimit(t *testing.T) {
	set := &protocol.MemberSet{Members: make([]protocol.Member, 300)}
	for index := range set.Members {
		set.Members[index].ID = protocol.MemberID(index)
	}
	now, requestCount := protocol.Instant{Monotonic: time.Hour}, 0
	p := newPresence(Config{
		DefersPolls: func(time.Duration, int) bool { return false },
		IsLinked:    func(protocol.MemberID) bool { return true },
		SendMessage: func(_ *wire.Message, recipients ...protocol.MemberID) { requestCount += len(recipients) },
	})
	countRequests := func(duration time.Duration) int {
		p.forgetBatch()
		requestCount = 0
		for end := now.Monotonic + duration; now.Monotonic < end; now.Monotonic += tickInterval {
			p.pollMembers(now, set)
		}
		return requestCount
	}
	require.Equal(t, 300, countRequests(2*time.Second))
	require.Less(t, countRequests(2*time.Second), 110)
	require.Equal(t, 300, countRequests(6*time.Second))
	require.Less(t, countRequests(2*time.Second), 20)
}
