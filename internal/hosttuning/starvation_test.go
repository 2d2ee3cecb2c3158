package hosttuning

import (
	"testing"
	"time"
)

// The coordinator chooses the offsets of up to two commits in each slot: a late one of the previous slot's batch, and the slot's own.
func TestSlowCoordinatorDefersBackgroundWorkForLessThanAPeriod(t *testing.T) {
	const period, step = 500 * time.Millisecond, 5 * time.Millisecond
	for firstOffset := time.Duration(0); firstOffset < period; firstOffset += step {
		for secondOffset := firstOffset; secondOffset < period; secondOffset += step {
			computeDelay := func(now time.Duration) time.Duration {
				return ComputeRoundDelay(period, now%period, min((now-firstOffset)%period, (now-secondOffset)%period))
			}
			for startedAt := period; startedAt < 2*period; startedAt += step {
				for now := startedAt; computeDelay(now) > 0; {
					if now += computeDelay(now); now-startedAt >= period {
						t.Fatalf("firstOffset=%s secondOffset=%s startedAt=%s: wait=%s, expected less than period=%s", firstOffset, secondOffset, startedAt, now-startedAt, period)
					}
				}
			}
		}
	}
}
