package proofs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundGateDefersPassesUntilDelivery(t *testing.T) {
	const period, start = 480 * time.Millisecond, time.Minute
	var gate roundGate
	gate.followBatch(start, period, true, false)
	gate.followBatch(start+50*time.Millisecond, period, true, false)
	require.EqualValues(t, start+288*time.Millisecond, gate.closedUntil.Load())
	gate.followBatch(start+100*time.Millisecond, period, false, true)
	require.EqualValues(t, start+130*time.Millisecond, gate.closedUntil.Load())
}

func TestRoundGateIsOpenForAThirdOfTheTimeAtAnyRoundDuration(t *testing.T) {
	const period, duration = 500 * time.Millisecond, time.Minute
	for _, roundMillis := range []int64{10, 100, 290, 450, 500, 700, 100_000} {
		var gate roundGate
		var openDuration time.Duration
		for now := time.Second; now < time.Second+duration; now += time.Millisecond {
			if gate.followBatch(now, period, true, now.Milliseconds()%roundMillis == 0); int64(now) >= gate.closedUntil.Load() {
				openDuration += time.Millisecond
			}
		}
		require.GreaterOrEqual(t, openDuration, duration/3-period, "roundMillis=%d", roundMillis)
	}
}

func TestPassPacerChargesTheElapsedTime(t *testing.T) {
	for elapsed, expected := range map[time.Duration]time.Duration{
		time.Millisecond: 0, 80 * time.Millisecond: 320 * time.Millisecond, time.Hour: maxPassPause,
	} {
		var pacer passPacer
		pacer.chargePass(time.Minute, time.Minute+elapsed, 300)
		require.InDelta(t, expected, max(0, pacer.readyAt-time.Minute-elapsed), float64(time.Millisecond), "elapsed=%s", elapsed)
	}
}
