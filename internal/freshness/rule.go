// Package freshness decides whether a node may answer about the present. Members and observers share it.
//
// A node is current while it has learned its latest batch within the stale timeout, and that batch is young: by the node's
// wall clock, or by a clock that a certified nonce has calibrated. No peer's report can make a node current (journal/decisions/stale-answers.md).
package freshness

import (
	"math"
	"time"

	"laketon.example/laketon/internal/protocol"
)

const (
	stalePeriodCount = 4
	// staleRoundTripCount covers the two round trips that certify a batch, the three until the next, and a retransmission.
	staleRoundTripCount = 6
	// minStaleTimeout keeps scheduling delays from making a node with a short period stale.
	minStaleTimeout = time.Second
	// maxClockAllowance limits the part of the time bound that could hide a lag. A larger clock error needs a proved age.
	maxClockAllowance = 250 * time.Millisecond
)

// UnknownAge is the age of something that has not happened.
const UnknownAge = time.Duration(math.MaxInt64)

// ComputeStaleTimeout returns how long one batch keeps a node current. The round trip that format version 1
// implies does not count, because a time bound that is large for the clocks' sake would hide a lag.
func ComputeStaleTimeout(parameters protocol.Parameters) time.Duration {
	return max(stalePeriodCount*parameters.GetPeriod(), staleRoundTripCount*time.Duration(parameters.MaxRoundTripMillis)*time.Millisecond, minStaleTimeout)
}

// ComputeClockAllowance returns the tolerated difference between the wall clock and certified time.
func ComputeClockAllowance(parameters protocol.Parameters) time.Duration {
	return min(time.Duration(parameters.MaxTimeErrorMillis)*time.Millisecond, maxClockAllowance)
}

// Ages describes a node's latest batch at one instant.
type Ages struct {
	// Learned is the time since the node learned the batch, or else since its start.
	Learned time.Duration
	// Certified is the wall clock less the batch's certified time. It is UnknownAge without a batch, or if the clock is suspect.
	Certified time.Duration
	// Proved is the time since an instant before which no later batch was certified, or the batch's
	// age by the calibrated clock if that is lower. It is UnknownAge without a certified nonce.
	Proved time.Duration
}

// State is the result of the rule. The zero value is that of a current node.
type State struct {
	// Batch is the latest batch that the node serves.
	Batch   uint64
	IsStale bool
	// IsIdle means that the node has learned no batch within the stale timeout. It implies IsStale.
	IsIdle bool
	// NeedsProof means that batches arrive, but the wall clock would not keep the node current until the next.
	NeedsProof bool
	// ValidFor is how long IsStale and IsIdle keep their values without a new batch or proof. It is 0 while IsIdle is set.
	ValidFor time.Duration
}

// ComputeState is the one rule for stale answers.
func ComputeState(parameters protocol.Parameters, ages Ages) State {
	timeout, allowance := ComputeStaleTimeout(parameters), ComputeClockAllowance(parameters)
	if ages.Learned >= timeout {
		return State{IsStale: true, IsIdle: true}
	}
	clockAge := computeClockAge(ages.Certified, ages.Learned, allowance)
	state := State{NeedsProof: clockAge-ages.Learned > timeout/2, ValidFor: timeout - max(ages.Learned, min(clockAge, ages.Proved))}
	if state.ValidFor <= 0 {
		state.IsStale, state.ValidFor = true, timeout-ages.Learned
	}
	return state
}

// computeClockAge returns UnknownAge for a batch that arrived before its certified time. That shows a slow clock, which understates every age.
func computeClockAge(certifiedAge, learnedAge, allowance time.Duration) time.Duration {
	if certifiedAge < learnedAge-allowance {
		return UnknownAge
	}
	return certifiedAge - allowance
}
