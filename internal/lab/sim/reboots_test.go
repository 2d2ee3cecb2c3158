package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/slowtest"
)

func rebootMember(m *member) {
	m.killProcesses(true)
	m.ensureProcess()
}

func startClusterWithSilentLiars(t *testing.T, memberCount int, isPipelined bool) *Simulation {
	scenario := newLyingScenario(1, memberCount)
	scenario.IsPipelined = scenario.IsPipelined || isPipelined
	scenario.LyingCoordinatorCount = new(0)
	s := startCluster(t, scenario)
	setBehaviours(t, s, "silence")
	s.runFor(2 * time.Second)
	return s
}

// runUntilVoting reports whether all targets vote at batch within timeout.
func runUntilVoting(s *Simulation, targets []*member, batch uint64, timeout time.Duration) bool {
	return s.runUntil(timeout, func() bool {
		return !slices.ContainsFunc(targets, func(m *member) bool { return !m.isVotingAt(batch) })
	})
}

// The member count is a multiple of 3, so the honest members are one more than a quorum, and no operator acts.
// Each timeout is the simulated time that skip votes alone take (journal/decisions/abstentions.md).
// With 300 members, a stall after reboots also lasts until abstentions have ended the reserved rounds.
func TestHonestMembersResumeWhileLiarsAreSilent(t *testing.T) {
	slowtest.SkipIfShort(t)
	pauseMember := func(m *member) {
		p := m.processes[0]
		p.pausedAt, p.pausedUntil = m.simulation.now, m.simulation.now+30*time.Second
	}
	for name, test := range map[string]struct {
		inject                func(*member)
		groupSize, groupCount int
		outage, timeout       time.Duration
		// isQuorumLeft is set if the cluster advances without the targets. A rebooted one then waits for the rounds that its previous boot had reserved.
		isQuorumLeft bool
		isPipelined  bool
	}{
		"one reboots":    {rebootMember, 1, 1, 0, 770 * time.Millisecond, true, false},
		"two reboot":     {rebootMember, 2, 1, 0, selectScale(2570*time.Millisecond, 5500*time.Millisecond), false, false},
		"all reboot":     {rebootMember, selectScale(21, 201), 1, 0, selectScale(2500*time.Millisecond, 2800*time.Millisecond), false, false},
		"two pause":      {pauseMember, 2, 1, 30 * time.Second, 2640 * time.Millisecond, false, false},
		"rolling reboot": {rebootMember, 1, 8, 0, 1010 * time.Millisecond, true, false},

		"pipelined rolling reboot": {rebootMember, 1, 8, 0, 1010 * time.Millisecond, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startClusterWithSilentLiars(t, selectScale(30, 300), test.isPipelined)
			var longest time.Duration
			for targets := range slices.Chunk(s.listMembers((*member).isHonest)[:test.groupSize*test.groupCount], test.groupSize) {
				for _, m := range targets {
					test.inject(m)
				}
				s.runFor(test.outage)
				startedAt, batch := s.now, s.oracle.getCommittedCount()+1
				timeout := test.timeout
				if test.isQuorumLeft {
					require.True(t, s.runUntil(timeout, func() bool { return s.oracle.getCommittedCount() >= batch }), "timeout=%s", timeout)
					timeout += time.Duration(restart.CountReservedRounds(len(s.members)))*s.getPeriod() - (s.now - startedAt)
				}
				isResumed := runUntilVoting(s, targets, batch, timeout)
				requireNoViolation(t, s)
				require.True(t, isResumed, "timeout=%s", test.timeout)
				longest = max(longest, s.now-startedAt)
			}
			t.Logf("%s: longest=%s", name, longest)
		})
	}
}

// Expected failure: the members miss the times that skip votes alone take. If all reboot, that needs 300 members.
func TestKnownIssueReservedRoundsDelayRebootedMembers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		memberCount, rebootCount int
		timeout                  time.Duration
	}{
		"one reboots": {30, 1, 770 * time.Millisecond},
		"two reboot":  {selectScale(90, 300), 2, 2570 * time.Millisecond},
		"all reboot":  {300, 201, 2500 * time.Millisecond},
	} {
		if test.memberCount > selectScale(90, 300) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startClusterWithSilentLiars(t, test.memberCount, false)
			targets, batch, startedAt := s.listMembers((*member).isHonest)[:test.rebootCount], s.oracle.getCommittedCount()+1, s.now
			for _, m := range targets {
				rebootMember(m)
			}
			require.True(t, runUntilVoting(s, targets, batch, 5500*time.Millisecond), s.describeMembers())
			requireNoViolation(t, s)
			knownissue.RequireReproduced(t, s.now-startedAt > test.timeout)
		})
	}
}
