// Package pause detects that a process did not run, as after SIGSTOP or a system suspend. It reads no clock, so state machines may use it.
//
// Each loop has its own Detector. A shared event could arrive after the loop had already acted on its state from before the pause.
package pause

import "time"

// Detector finds the gaps between the iterations of a loop. Times are monotonic, and a copy is an independent detector.
type Detector struct {
	// Limit is the longest interval between two iterations that is no pause.
	Limit               time.Duration
	activeAt, resumedAt time.Duration
	hasResumed          bool
}

// NewDetector returns the detector of a loop that is active at now.
func NewDetector(now, limit time.Duration) Detector { return Detector{Limit: limit, activeAt: now} }

// IsPaused reports whether the next RecordIteration will find a pause.
func (d *Detector) IsPaused(now time.Duration) bool { return now-d.activeAt > d.Limit }

// RecordIteration reports whether the iteration at now is the first after a pause.
func (d *Detector) RecordIteration(now time.Duration) (wasPaused bool) {
	wasPaused = d.IsPaused(now)
	d.activeAt = now
	if wasPaused {
		d.resumedAt, d.hasResumed = now, true
	}
	return wasPaused
}

// WasPausedWithin reports whether a pause lasts until now, or ended less than duration before it.
func (d *Detector) WasPausedWithin(now, duration time.Duration) bool {
	return d.IsPaused(now) || d.hasResumed && now < d.resumedAt+duration
}
