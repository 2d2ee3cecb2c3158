package nodetest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyLateProbeIsStall(t *testing.T) {
	start := time.Unix(1, 0)
	monitor, now := &stallMonitor{probedAt: start}, start.Add(maxProbeDuration)
	monitor.recordProbe(now)
	assert.False(t, monitor.hasStalled(start, now))
	now = now.Add(maxProbeDuration + 1)
	assert.True(t, monitor.hasStalled(start, now), "the probe has not ended")
	monitor.recordProbe(now)
	assert.True(t, monitor.hasStalled(start, now))
	assert.False(t, monitor.hasStalled(now, now.Add(probeInterval)))
}
