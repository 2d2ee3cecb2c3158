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

func TestTwoRestartsWithoutMarginCostAtMostTwoSlots(t *testing.T) {
	const slotCount = 10
	s, running := startWithoutFaultyMembers(18)
	for pair := range slices.Chunk(running[:6], 2) {
		requireResumption(t, running...)
		firstBatch := s.oracle.getCommittedCount()
		for _, m := range pair {
			m.killProcesses(false)
			m.ensureProcess()
		}
		s.runFor(slotCount * s.getPeriod())
		requireNoViolation(t, s)
		require.GreaterOrEqual(t, s.oracle.getCommittedCount()-firstBatch, uint64(slotCount-2))
	}
}

// A member that was down at the handover may have moved to another machine before it, which the joiner cannot know.
func TestLateJoinerConfirmsOnlyLogsThatWereConfirmedInItsSet(t *testing.T) {
	for _, hasMissedHandover := range []bool{false, true} {
		scenario := NewHealthyScenario(1, 10)
		scenario.HasMemberChanges, scenario.ApplicantCount, scenario.Parameters.EpochLength = true, 1, 16
		s := New(scenario)
		joiner, target, restarted := s.members[10], s.members[9], s.members[4:10]
		// The simulator links an applicant from the start. A real one receives no log nonce before its set is named.
		reconnectJoiner := s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
			return to == joiner.id && slices.Contains([]string{"RecoveryRequest", "NonceAnnouncement"}, getMessageKind(message))
		}})
		s.runFor(s.getPeriod())
		requireResumption(t, s.members[:10]...)
		if hasMissedHandover {
			target.killProcesses(false)
		}
		s.members[1].submitRequests(s.approveLastingReplacement(0))
		require.True(t, s.runUntil(time.Minute, func() bool {
			head := s.oracle.chain[len(s.oracle.chain)-1].header
			return head.NextMemberSetHash != head.MemberSetHash
		}))
		joiner.killProcesses(false)
		waitUntilChanged(t, s, 4)
		requireResumption(t, s.members[1:9]...)
		for _, m := range s.members {
			m.killProcesses(false)
		}
		reconnectJoiner()
		for _, m := range s.members[4:] {
			m.ensureProcess()
		}
		if hasMissedHandover {
			s.runFor(20 * time.Second)
			require.Equal(t, consensus.ReasonVoteLogUnconfirmed, target.processes[0].status.Reason, s.describeMembers())
			target.acceptRisk()
		}
		requireResumption(t, restarted...)
	}
}

// Every running member must abstain, and the one with the lost log receives no skip vote of the stalled round.
func TestLostLogOutsideSkipRecipientsGetsAbstentions(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 70)
	running, stopped := s.members[:s.oracle.quorumSize-1], s.members[s.oracle.quorumSize-1:]
	for _, m := range stopped {
		m.killProcesses(true)
	}
	s.runFor(2 * time.Second)
	rebooted, lost := stopped[0], stopped[2]
	lost.disk = newEmptyDisk()
	s.oracle.recordLogLoss(lost, false)
	round, skipCount := running[0].processes[0].status.Round, 0
	s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
		if vote, isVote := message.Body.(*wire.Vote); isVote && to == lost.id && vote.Statement.Type == protocol.TypeSkip && vote.Statement.Round == round {
			skipCount++
		}
		return false
	}})
	rebooted.ensureProcess()
	lost.ensureProcess()
	requireResumption(t, rebooted, lost)
	require.Less(t, skipCount, len(running), "expected a lost member outside the regular recipients")
}
