package rules

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

const (
	// sampleCount certification times decide when a slot ends.
	sampleCount = 8
	// minQueueTime is the least time, beyond a round trip, that a certification may take before the rate falls.
	minQueueTime = 500 * time.Millisecond
	// One certificate changes the weight of a slot by a factor between 1/maxShrinkDivisor and maxGrowthFactor.
	maxGrowthFactor  = 4
	maxShrinkDivisor = 2
	// For cautiousSlotCount slots after congestion, a slot grows by at most cautiousGrowthFactor and 1/cautiousDivisor of an equal share.
	// The queues have just drained then, and full growth would overshoot again.
	cautiousSlotCount    = 16
	cautiousGrowthFactor = 1.25
	cautiousDivisor      = 16
)

// rateControl keeps the queues of a network that carries less than max_batch_mib at about one period.
// Longer ones would time out, and the repeated chunks would lower the throughput.
type rateControl struct {
	// samples holds the durations of the latest first collections that ended a slot, oldest first.
	samples []time.Duration
	// scaledWeight is the weight of the last certified slot, scaled to the one that would have met the target duration.
	scaledWeight int
	// cautiousCount is the number of certified or idle slots until the last congestion is forgotten.
	cautiousCount int
}

// appendSample keeps the last sampleCount.
func appendSample(samples []time.Duration, sample time.Duration) []time.Duration {
	return append(slices.Delete(samples, 0, max(0, len(samples)+1-sampleCount)), sample)
}

// estimateCertificationTime returns the longest recent sample, or the longest round trip without one.
// It omits a sample that exceeds the shortest by a period, because no closing time would have met the same cut.
func (control *rateControl) estimateCertificationTime(parameters protocol.Parameters) (estimate time.Duration) {
	if len(control.samples) == 0 {
		return parameters.GetMaxRoundTrip()
	}
	limit := slices.Min(control.samples) + parameters.GetPeriod()
	for _, sample := range control.samples {
		if sample < limit {
			estimate = max(estimate, sample)
		}
	}
	return estimate
}

func (control *rateControl) recordCertification(view *batchView, slotWeight int, duration time.Duration) {
	control.samples = appendSample(control.samples, duration)
	// The target is the same for all lanes. One from a lane's own shortest sample would favour those that started under congestion.
	queueTime := max(minQueueTime, view.parameters.GetPeriod())
	target := view.parameters.GetMaxRoundTrip() + queueTime
	factor := min(maxGrowthFactor, max(1.0/maxShrinkDivisor, float64(target)/float64(max(1, duration))))
	if duration > target-queueTime/4 {
		control.cautiousCount = cautiousSlotCount
	}
	scaledWeight := int(factor * float64(slotWeight))
	// A slot below the limit says little against that limit.
	if factor >= 1 {
		scaledWeight = max(scaledWeight, control.scaledWeight/maxShrinkDivisor)
	}
	if control.cautiousCount > 0 {
		scaledWeight = min(scaledWeight, max(control.scaledWeight, int(cautiousGrowthFactor*float64(slotWeight))))
		control.cautiousCount--
	}
	control.scaledWeight = scaledWeight
}

func (control *rateControl) recordTimeout() {
	control.scaledWeight, control.cautiousCount = control.scaledWeight/maxShrinkDivisor, cautiousSlotCount
}

// recordOverload follows void batches while the lane had slots of slotWeight.
func (control *rateControl) recordOverload(slotWeight int) {
	control.scaledWeight, control.cautiousCount = min(control.scaledWeight, slotWeight*3/4), cautiousSlotCount
}

// recordIdleSlot ages what the last certificate has shown.
func (control *rateControl) recordIdleSlot() {
	control.scaledWeight, control.cautiousCount = control.scaledWeight/maxShrinkDivisor, max(0, control.cautiousCount-1)
}

// computeRateLimit returns the weight for one slot. Its additive part makes the lanes converge to equal rates.
func (control *rateControl) computeRateLimit(view *batchView) int {
	equalShare := view.parameters.GetMaxBatchBytes() / view.verifier.GetMemberCount()
	if control.cautiousCount > 0 {
		equalShare /= cautiousDivisor
	}
	return control.scaledWeight + equalShare
}
