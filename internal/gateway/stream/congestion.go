package stream

import (
	"cmp"
	"math"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

const (
	// minCongestedSize is in bytes. A smaller batch is late because of the distance or the number of members, not its size.
	minCongestedSize = 128 << 10
	// sealedSizeDecay applies to the largest sealed size with each batch.
	sealedSizeDecay = 0.84
	// voidSizeCount is the number of consecutive batches among which two void ones show congestion.
	voidSizeCount = 3
	// sampleSizeDivisor divides the limit into the size below which a batch's delay says nothing about that limit.
	sampleSizeDivisor = 4

	minDecrease, maxDecrease = 0.25, 0.7
	minIncrease, maxIncrease = 1.02, 2.0
	// headroomGain is low because the last storer that a seal needs gets its shard later than most.
	headroomGain   = 0.25
	minRunIncrease = 1.2
)

// Dispersal is what a storer has observed of one batch.
type Dispersal struct {
	// Size is that of the content in bytes.
	Size int
	// Delay runs from the batch's certificate to the arrival of the storer's shard.
	Delay    time.Duration
	Schedule protocol.SealSchedule
}

// computeHeadroom returns the factor by which the dispersal could have taken longer.
func (dispersal Dispersal) computeHeadroom() float64 {
	schedule := dispersal.Schedule
	available := max(schedule.Upload, schedule.MaxCollection+schedule.Upload-schedule.MinCollection)
	return float64(available) / float64(max(time.Millisecond, dispersal.Delay-schedule.MinCollection))
}

// CongestionControl estimates the size of the largest batch that the network seals in time. A member leads too rarely to
// measure that itself, so it learns from the batches of all leaders. The estimate affects only latency and throughput.
//
// Two late void batches in close succession decrease it. A sealed batch moves it toward the product of its size and headroom,
// so it stays near a real limit, and recovers within a few batches from those of faulty leaders. The zero value has no limit.
type CongestionControl struct {
	// sizeLimit is in bytes, or 0 for none.
	sizeLimit int
	// sealedSize is the decaying maximum of the sealed sizes, and minSizeLimit that of the limits that they support.
	sealedSize, minSizeLimit int
	// voidSizes starts at the last batch, and has 0 unless that was late and void.
	voidSizes [voidSizeCount - 1]int
	// isLate is set if the last batch could not have taken twice as long, and lacksHeadroom if it was also large.
	isLate, lacksHeadroom bool
}

// RecordOutcome is called once for each final batch whose shard has begun to arrive.
func (control *CongestionControl) RecordOutcome(parameters protocol.Parameters, dispersal Dispersal, isSealed bool) {
	headroom, previousVoidSize := dispersal.computeHeadroom(), slices.Max(control.voidSizes[:])
	control.isLate = headroom < maxIncrease
	control.lacksHeadroom = control.isLate && dispersal.Size > minCongestedSize
	control.sealedSize, control.minSizeLimit = int(sealedSizeDecay*float64(control.sealedSize)), int(sealedSizeDecay*float64(control.minSizeLimit))
	copy(control.voidSizes[1:], control.voidSizes[:])
	control.voidSizes[0] = 0
	switch {
	case isSealed:
		control.sealedSize = max(control.sealedSize, dispersal.Size)
		control.minSizeLimit = max(control.minSizeLimit, computeIncrease(dispersal.Size, float64(dispersal.Size)*max(1, headroom)))
		control.increaseLimit(dispersal.Size, headroom, parameters.GetMaxBatchBytes())
	case control.lacksHeadroom: // With a prompt shard, the cause is an absent storer or the leader, and a smaller batch would be void too.
		control.voidSizes[0] = dispersal.Size
		if previousVoidSize > 0 {
			// A faulty leader chooses the size and the delay of its void batch, but cannot undo what others have sealed.
			decreased := max(int(min(max(headroom, minDecrease), maxDecrease)*float64(dispersal.Size)), control.minSizeLimit)
			control.sizeLimit = max(minCongestedSize, min(control.GetSizeLimit(), decreased))
		}
	}
}

// computeIncrease moves size toward targetSize, at most by the factor maxIncrease.
func computeIncrease(size int, targetSize float64) int {
	return int(min(float64(size)+headroomGain*(targetSize-float64(size)), maxIncrease*float64(size)))
}

// increaseLimit applies a sealed batch of size bytes. One busy firm fills only half of the limit, which must suffice to raise it.
func (control *CongestionControl) increaseLimit(size int, headroom float64, maxBatchSize int) {
	increased := int(minIncrease * float64(control.sizeLimit))
	if size >= control.sizeLimit/sampleSizeDivisor {
		increased = max(increased, computeIncrease(control.sizeLimit, headroom*float64(min(size, control.sizeLimit))))
	}
	if control.sizeLimit = increased; increased >= maxBatchSize {
		control.sizeLimit = 0
	}
}

// GetSizeLimit returns the estimate in bytes, which may exceed any batch.
func (control *CongestionControl) GetSizeLimit() int { return cmp.Or(control.sizeLimit, math.MaxInt32) }

// computeRunLimit returns the size limit of a member's run after one of acceptedSize bytes. If all members offered
// their backlogs, the runs alone would take the leader's downlink for the whole seal window.
func (control *CongestionControl) computeRunLimit(acceptedSize, memberCount int) int {
	if control.sizeLimit == 0 {
		return math.MaxInt
	}
	increase := max(minRunIncrease, float64(control.sizeLimit)/float64(max(1, control.sealedSize, slices.Max(control.voidSizes[:]))))
	return min(control.sizeLimit/2, max(control.sizeLimit/memberCount, int(increase*float64(acceptedSize))))
}

// HasHeadroom reports whether the last batch was small, or could have taken twice as long.
func (control *CongestionControl) HasHeadroom() bool { return !control.lacksHeadroom }

// AllowsOverlap reports whether the network can probably carry each entry twice.
func (control *CongestionControl) AllowsOverlap() bool {
	return !control.lacksHeadroom && control.GetSizeLimit()/2 >= max(control.sealedSize, slices.Max(control.voidSizes[:]))
}
