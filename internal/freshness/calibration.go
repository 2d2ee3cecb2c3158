package freshness

import (
	"time"

	"laketon.example/laketon/internal/protocol"
)

// calibrationTimeoutCount stale timeouts bound the drift of the boot clock against certified time.
const calibrationTimeoutCount = 8

// calibration is a clock that is not behind certified time: the header with certifiedUnixMillis covers a nonce that was drawn at drawnAt.
// Unlike a proved age, it stays precise while later nonces are delayed. Like the wall clock, it assumes that certified time does not step.
type calibration struct {
	drawnAt             protocol.Instant
	certifiedUnixMillis int64
}

// measureElapsed uses the clock that has advanced further, because a frozen virtual machine stops only the boot clock.
func measureElapsed(start, end protocol.Instant) time.Duration {
	return max(0, end.Monotonic-start.Monotonic, time.Duration(end.UnixNanos-start.UnixNanos))
}

func computeCalibrationLifetime(parameters protocol.Parameters) time.Duration {
	return calibrationTimeoutCount * ComputeStaleTimeout(parameters)
}

// isValid is false for a nil calibration.
func (c *calibration) isValid(now protocol.Instant, parameters protocol.Parameters) bool {
	return c != nil && measureElapsed(c.drawnAt, now) < computeCalibrationLifetime(parameters)
}

// measureSince returns this clock's reading at now, less unixMillis.
func (c *calibration) measureSince(now protocol.Instant, unixMillis int64) time.Duration {
	return measureElapsed(c.drawnAt, now) + time.UnixMilli(c.certifiedUnixMillis).Sub(time.UnixMilli(unixMillis))
}

// computeBatchAge returns UnknownAge if the batch arrived, learnedAge ago, before its certified time by this clock.
func (c *calibration) computeBatchAge(now protocol.Instant, batchUnixMillis int64, learnedAge, allowance time.Duration) time.Duration {
	return computeClockAge(c.measureSince(now, batchUnixMillis), learnedAge, allowance)
}
