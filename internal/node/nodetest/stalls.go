package nodetest

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	probeInterval = 40 * time.Millisecond
	// A probe sleeps for probeInterval and syncs one byte. The host has stalled if that takes longer than maxProbeDuration.
	maxProbeDuration = probeInterval + 10*time.Millisecond
	// stallEffectDuration covers a node's recovery from a stall, which can include the loss of its lease.
	stallEffectDuration = 15 * time.Second
)

// stallMonitor measures the scheduler and the disk of the host, independently of any node.
type stallMonitor struct {
	mutex               sync.Mutex
	probedAt, stalledAt time.Time
}

func (monitor *stallMonitor) recordProbe(now time.Time) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if now.Sub(monitor.probedAt) > maxProbeDuration {
		monitor.stalledAt = now
	}
	monitor.probedAt = now
}

// hasStalled reports whether a probe was late between start and now, including one that has not ended.
func (monitor *stallMonitor) hasStalled(start, now time.Time) bool {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return monitor.stalledAt.After(start) || now.Sub(monitor.probedAt) > maxProbeDuration
}

var getStallMonitor = sync.OnceValues(func() (*stallMonitor, error) {
	file, err := os.CreateTemp("", "laketon-stall-probe")
	if err != nil {
		return nil, err
	}
	monitor := &stallMonitor{probedAt: time.Now()}
	go func() {
		for {
			time.Sleep(probeInterval)
			// A failed probe is not recorded, and so counts as a stall.
			if _, err := file.WriteAt([]byte{0}, 0); errors.Join(err, file.Sync()) == nil {
				monitor.recordProbe(time.Now())
			}
		}
	}()
	return monitor, os.Remove(file.Name())
})

// MonitorStalls measures the host until the process exits. [LoadCluster] calls it.
func MonitorStalls(t require.TestingT) {
	_, err := getStallMonitor()
	require.NoError(t, err)
}

func requireStallSince(t require.TestingT, start time.Time, symptom any) {
	monitor, err := getStallMonitor()
	require.NoError(t, err)
	require.True(t, monitor.hasStalled(start, time.Now()), "the host has not stalled for %s, so it does not explain: %v", time.Since(start), symptom)
}

// RequireRecentStall precedes each retry of a step that a healthy cluster passes at once. It reports symptom unless the host has stalled.
func RequireRecentStall(t require.TestingT, symptom any) {
	requireStallSince(t, time.Now().Add(-stallEffectDuration), symptom)
}

// RetryWhileStale repeats call while a node refuses it as not current after a stall of the host.
// It returns the first other result, or that refusal after Timeout.
func RetryWhileStale[T any](t testing.TB, call func(context.Context) (T, error)) (result T, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	_ = devnet.PollUntil(ctx, func() bool {
		result, err = call(t.Context())
		return !isRefusalAfterStall(t, err, document.ProblemCatchingUp)
	})
	return result, err
}

// isRefusalAfterStall reports whether err has one of the types, and then calls RequireRecentStall.
func isRefusalAfterStall(t testing.TB, err error, types ...document.ProblemType) bool {
	problem, isProblem := errors.AsType[*document.Problem](err)
	if !isProblem || !slices.Contains(types, problem.Type) {
		return false
	}
	RequireRecentStall(t, err)
	return true
}
