package voter

import (
	"time"

	"laketon.example/laketon/internal/consensus/local"
)

const (
	// maxClockGain is how far wall time may gain on monotonic time before that counts as a step.
	maxClockGain = 5 * time.Second
	// maxUndoneGain is the gain at which a step counts as undone. It is lower, so that jitter between the two readings cannot repeat a step.
	maxUndoneGain = maxClockGain - time.Second
	// clockStepHold is how long a step must last before it is believed.
	clockStepHold = time.Minute
)

// ClockGuard distrusts a wall clock that has stepped forward. Certified time never decreases,
// so a few seconds of a shared bad time source would otherwise stop the chain until that date.
type ClockGuard struct {
	// trustedOrigin and steppedOrigin are wall times of the monotonic clock's zero.
	trustedOrigin, steppedOrigin time.Time
	holdEndsAt                   time.Duration
}

// NewClockGuard returns a guard that trusts the wall clock as it is at now.
func NewClockGuard(now local.Instant) ClockGuard {
	return ClockGuard{trustedOrigin: computeOrigin(now)}
}

func computeOrigin(now local.Instant) time.Time {
	return time.Unix(0, now.UnixNanos).Add(-now.Monotonic)
}

// ReadClocks takes each reading, and reports whether it shows a new step.
func (guard *ClockGuard) ReadClocks(now local.Instant) (isNewStep bool) {
	origin := computeOrigin(now)
	switch gain := origin.Sub(guard.trustedOrigin); {
	case gain <= maxUndoneGain || gain <= maxClockGain && !guard.HasStepped():
		guard.holdEndsAt = 0
	case !guard.HasStepped() || origin.Sub(guard.steppedOrigin) > maxClockGain:
		guard.steppedOrigin, guard.holdEndsAt = origin, now.Monotonic+clockStepHold
		return true
	case now.Monotonic >= guard.holdEndsAt:
		guard.trustedOrigin, guard.holdEndsAt = origin, 0
	}
	return false
}

// ConfirmClock trusts the wall clock if it agrees with a time that has just been certified.
func (guard *ClockGuard) ConfirmClock(now local.Instant, certifiedUnixMillis int64) {
	if time.Unix(0, now.UnixNanos).Sub(time.UnixMilli(certifiedUnixMillis)).Abs() <= maxClockGain {
		guard.trustedOrigin, guard.holdEndsAt = computeOrigin(now), 0
	}
}

// HasStepped reports whether the member must neither anchor nor prepare a new header.
func (guard *ClockGuard) HasStepped() bool { return guard.holdEndsAt != 0 }
