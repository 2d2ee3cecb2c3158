package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func isEarlyAnchor(message *wire.Message) bool {
	anchor, isAnchor := message.Body.(*wire.Anchor)
	return isAnchor && message.Progress.Round < anchor.Round
}

// runUntilSent returns the time of the next message of one kind.
func runUntilSent(t *testing.T, s *Simulation, kind string) time.Duration {
	t.Helper()
	count := countMessages(s, kind)
	require.True(t, s.runUntil(4*s.getPeriod(), func() bool { return *count > 0 }), "kind=%s", kind)
	return s.now
}

func startClusterWithDelay(t *testing.T, linkDelay time.Duration) *Simulation {
	scenario := NewHealthyScenario(1, 10)
	scenario.Network = Conditions{MinDelay: linkDelay, Jitter: time.Millisecond}
	return startCluster(t, scenario)
}

func TestRetryIsProposedWithItsSkipCertificate(t *testing.T) {
	t.Parallel()
	const linkDelay = 20 * time.Millisecond
	s := startClusterWithDelay(t, linkDelay)
	s.getCoordinator().processes[0].pausedUntil = s.now + time.Minute
	skippedAt := runUntilSent(t, s, "skip certificate")
	require.Less(t, runUntilSent(t, s, "Proposal")-skippedAt, linkDelay/2)
	require.Zero(t, measureService(t, s, 2, s.listMembers(func(m *member) bool { return m.processes[0].pausedUntil > s.now })...).missCount)
}

// The successor has a quorum of early anchors, but the skip votes arrive after the time bound.
func TestStaleEarlyAnchorsAreNotProposed(t *testing.T) {
	t.Parallel()
	s := startClusterWithDelay(t, 30*time.Millisecond)
	successor := s.getSuccessor(s.getCoordinator())
	s.getCoordinator().processes[0].pausedUntil = s.now + time.Minute
	s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
		return to != successor.id && getMessageKind(message) == "skip vote"
	}})
	restoreVotes := dropMessages(s, "skip vote")
	runUntilSent(t, s, "SyncRequest")
	s.runFor(100 * time.Millisecond)
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool { return isEarlyAnchor(message) }})
	s.runFor(s.getPeriod())
	restoreVotes()
	batchCount := s.oracle.getCommittedCount()
	proposalCount := countMessages(s, "Proposal")
	require.True(t, s.runUntil(4*s.getPeriod(), func() bool { return s.oracle.getCommittedCount() > batchCount }))
	requireNoViolation(t, s)
	require.Equal(t, len(s.members)-1, *proposalCount)
}

// A suspended process may see its timer before the messages in its sockets.
func TestResumedMemberReadsMessagesBeforeItTimesOut(t *testing.T) {
	t.Parallel()
	s := startClusterWithDelay(t, 500*time.Microsecond)
	s.runFor(20 * s.getPeriod())
	coordinator, skipVoteCount := s.getCoordinator(), countMessages(s, "skip vote")
	suspended := s.getSuccessor(s.getSuccessor(coordinator))
	s.runFor(s.getPeriod() - s.getPhase() + time.Millisecond)
	resumeAt := s.now + 320*time.Millisecond
	suspended.processes[0].pausedUntil = resumeAt
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		if to != suspended.id || s.now >= resumeAt {
			return false
		}
		s.schedule(resumeAt-s.now, func() { suspended.processes[0].scheduleDelivery(from, message) })
		return true
	}})
	require.Zero(t, measureService(t, s, 1).missCount)
	require.Zero(t, *skipVoteCount)
}

// Two members get no commit certificate from the coordinator, and its standby is down.
func TestLateCommitCertificateIsFetchedBeforeTheStandbyIsSkipped(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 10)
	coordinator := s.getCoordinator()
	s.getSuccessor(coordinator).killProcesses(false)
	s.runFor(20 * s.getPeriod())
	targets := s.listMembers(func(m *member) bool { return m != coordinator && len(m.processes) > 0 })[:2]
	s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
		return (to == targets[0].id || to == targets[1].id) && getMessageKind(message) == "commit certificate"
	}})
	requestCount, skipVoteCount := countMessages(s, "SyncRequest"), countMessages(s, "skip vote")
	requireBatchInEverySlot(t, s, 4)
	require.Positive(t, *requestCount)
	require.Zero(t, *skipVoteCount)
}

// Six members have backed off, and three have restarted since. The repeat needs a commit vote from both groups.
func TestRepeatSucceedsWithUnequalBackoff(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 10)
	allowProposals := dropMessages(s, "Proposal")
	s.runFor(20 * time.Second)
	restarted := s.members[:3]
	for _, m := range restarted {
		m.killProcesses(false)
		m.ensureProcess()
	}
	require.True(t, s.runUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(restarted, func(m *member) bool { return m.processes[0].status.State == consensus.StateRecovering })
	}))
	s.members[3].killProcesses(false)
	allowProposals()
	allowCommitVotes := dropMessages(s, "commit vote")
	certificateCount := countMessages(s, "prepare certificate")
	require.True(t, s.runUntil(time.Minute, func() bool { return *certificateCount > 0 }))
	s.runFor(100 * time.Millisecond)
	allowCommitVotes()
	batchCount := s.oracle.getCommittedCount()
	require.True(t, s.runUntil(4*s.getPeriod(), func() bool { return s.oracle.getCommittedCount() > batchCount }))
	requireNoViolation(t, s)
}

// Each repeat is prepared at once, so no timeout backs off, and several rounds pass before a quorum of commit votes arrives.
func TestCommitVotesCountAfterSeveralRepeats(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{350 * time.Millisecond, 2 * time.Second} {
		s := startHealthyCluster(t, 1, 7)
		delayMessages(s, map[string]time.Duration{"commit vote": delay})
		expectedBatch := s.oracle.getCommittedCount() + 3
		isDelivered := s.runUntil(3*(delay+2*s.getPeriod()), func() bool { return s.members[0].isVotingAt(expectedBatch) })
		requireNoViolation(t, s)
		require.True(t, isDelivered, "delay=%s\n%s", delay, s.describeMembers())
	}
}
