package sim

import (
	"testing"
	"time"

	"laketon.example/laketon/internal/slowtest"
)

// startWithRestartedWitness returns 60 members in three regions, of which the first downCount have long been without power.
// The next one has just restarted, so it states that the current rounds can be reserved for their earlier boots. Then all from index runningCount on fail.
func startWithRestartedWitness(t *testing.T, downCount, runningCount int) *Simulation {
	scenario := NewHealthyScenario(1, 60)
	scenario.Network.RoundTrips = [regionCount]time.Duration{40 * time.Millisecond, 60 * time.Millisecond, 80 * time.Millisecond}
	s := startCluster(t, scenario)
	for _, m := range s.members[:downCount] {
		m.killProcesses(true)
	}
	s.runFor(8 * time.Second)
	s.members[downCount].killProcesses(false)
	s.members[downCount].ensureProcess()
	s.runFor(time.Second)
	for _, m := range s.members[runningCount:] {
		m.killProcesses(false)
	}
	for _, m := range s.members[:downCount] {
		m.ensureProcess()
	}
	return s
}

// The quorum is 40. Abstentions end the 10 reserved rounds without timeouts, which would take 2 s each.
func TestRebootedMembersResumeBesideRestartedWitness(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	requireNewBatches(t, startWithRestartedWitness(t, 2, 41), 2, 6*time.Second)
}

// In each reserved round, the recovered member skips only after the votes of all others have reached it.
func TestRecoveredMemberResumesBesideRestartedWitness(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startWithRestartedWitness(t, 1, 40)
	s.members[0].acceptRisk()
	requireNewBatches(t, s, 2, 20*time.Second)
}
