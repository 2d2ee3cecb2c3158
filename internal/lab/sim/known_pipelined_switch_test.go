package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/slowtest"
)

// restartMembers restarts members with pipelined_round set to isPipelined. The oracle still accepts pipelined headers.
func (w *withheldParent) restartMembers(members []*member, isPipelined bool) {
	w.scenario.IsPipelined = isPipelined
	for _, m := range members {
		m.killProcesses(false)
		m.ensureProcess()
	}
	w.scenario.IsPipelined = true
}

// A member without pipelined_round does not defer the child's prepare certificate, and so leaves a round that must be skipped.
func TestKnownIssueDisabledPipelinedRoundStopsBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	const batchCount, timeout = 3, 20 * time.Second
	for _, name := range []string{"all members", "two members"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hasProgress := func(isPipelined bool) bool {
				w := startWithheldParent(t, 1)
				restarted, recipients := w.isolated, w.isolated
				if name == "all members" {
					restarted, recipients = w.listMembers(func(m *member) bool { return m != w.coordinator }), w.voters
				}
				w.restartMembers(restarted, isPipelined)
				w.deliverMessage(w.childPrepared, recipients)
				w.coordinator.killProcesses(true)
				w.runFor(w.getPeriod() / 10)
				w.removeFilter()
				expectedCount := w.oracle.getCommittedCount() + batchCount
				isReached := w.runUntil(timeout, func() bool { return w.oracle.getCommittedCount() >= expectedCount })
				requireNoViolation(t, w.Simulation)
				return isReached
			}
			require.True(t, hasProgress(true), "control: the same restarts with pipelined_round=true")
			knownissue.RequireReproduced(t, !hasProgress(false))
		})
	}
}
