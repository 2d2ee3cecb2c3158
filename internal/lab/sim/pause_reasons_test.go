package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
)

// Pauses give the members different allowances, so a coordinator postdates its header by more than a voter expects.
func TestPostdatedHeaderIsNoClockDisagreement(t *testing.T) {
	t.Parallel()
	const step = 10 * time.Millisecond
	reasons := make(map[consensus.Reason]bool)
	for seed := range uint64(4) {
		s, random := startHealthyCluster(t, seed+1, 4), rand.New(rand.NewPCG(seed, 0))
		s.members[3].killProcesses(false)
		nextPauses := make([]time.Duration, 3)
		for end := s.now + 2*time.Minute; s.now < end; s.runFor(step) {
			for index, nextPause := range nextPauses {
				process := s.members[index].processes[0]
				if reasons[process.status.Reason] = true; s.now >= nextPause {
					process.pausedUntil = s.now + time.Duration(30+random.IntN(30))*step
					nextPauses[index] = process.pausedUntil + time.Duration(10+random.IntN(50))*step
					s.recordDisturbance(time.Second)
				}
			}
		}
	}
	require.Contains(t, reasons, consensus.ReasonNetworkDelay)
	require.NotContains(t, reasons, consensus.ReasonClockDisagreement)
}
