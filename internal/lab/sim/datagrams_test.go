package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestLargeTimeBoundExpelsNobody(t *testing.T) {
	t.Parallel()
	for _, bound := range []time.Duration{3 * time.Second, time.Minute, time.Hour} {
		scenario := NewRegionalScenario(1, 7)
		scenario.Parameters.MaxTimeErrorMillis = uint32(bound.Milliseconds())
		s := New(scenario)
		s.runFor(30 * time.Second)
		restoreVotes := s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
			_, isVote := message.Body.(*wire.Vote)
			return isVote
		}})
		s.getCoordinator().killProcesses(false)
		s.runFor(30 * time.Second)
		restoreVotes()
		s.runFor(5 * time.Second)
		requireNoViolation(t, s)
		require.Greater(t, s.oracle.getCommittedCount(), uint64(55), "bound=%s", bound)
	}
}

func TestPathThatDropsLargeDatagramsKeepsPace(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{4, 31} {
		s := startCluster(t, NewRegionalScenario(1, memberCount))
		s.network.maxDatagramSize = 400
		startBatch := s.oracle.getCommittedCount()
		s.runFor(40 * s.getPeriod())
		requireNoViolation(t, s)
		require.GreaterOrEqual(t, s.oracle.getCommittedCount()-startBatch, uint64(30), "memberCount=%d", memberCount)
	}
}

func TestDelayedAnchorsAreNoClockDisagreement(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 4)
	s.members[3].killProcesses(false)
	s.network.getExtraDelay = func(from protocol.MemberID, message *wire.Message) time.Duration {
		if _, isAnchor := message.Body.(*wire.Anchor); isAnchor && from == 0 {
			return 450 * time.Millisecond
		}
		return 0
	}
	noticeCount := countMessages(s, "ClockNotice")
	for index := range 100 {
		s.members[index%3].processes[0].pausedUntil = s.now + 600*time.Millisecond
		s.recordDisturbance(time.Second)
		s.runFor(430 * time.Millisecond)
	}
	require.NotZero(t, s.counts["skip quorum"])
	require.Zero(t, *noticeCount)
}
