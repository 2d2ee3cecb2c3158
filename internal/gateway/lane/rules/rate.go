package rules

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

const (
	// recentSampleCount certification times decide when a slot ends, and the least of baselineSampleCount stands for an idle network.
	recentSampleCount   = 8
	baselineSampleCount = 128
	// One certificate changes the weight of a slot by a factor between 1/maxShrinkDivisor and maxGrowthFactor.
	maxGrowthFactor  = 4
	maxShrinkDivisor = 2
	// congestedDivisor divides an equal share into what a slot may always add under congestion.
	congestedDivisor = 16
)

// rateControl keeps the queues of a network that carries less than max_batch_mib at about one period.
// Longer ones would time out, and the repeated chunks would lower the throughput.
type rateControl struct {
	// samples holds the durations of the latest first collections that ended a slot, oldest first.
	samples []time.Duration
	// scaledWeight is the weight of the last certified slot, scaled to the one that would have met the target duration.
	scaledWeight int
	isCongested  bool
}

// estimateCertificationTime returns the longest recent sample, or the longest round trip without one.
func (control *rateControl) estimateCertificationTime(parameters protocol.Parameters) time.Duration {
	if len(control.samples) == 0 {
		return parameters.GetMaxRoundTrip()
	}
	return slices.Max(control.samples[max(0, len(control.samples)-recentSampleCount):])
}

func (control *rateControl) recordCertification(view *batchView, slotWeight int, duration time.Duration) {
	control.samples = append(control.samples, duration)
	control.samples = slices.Delete(control.samples, 0, max(0, len(control.samples)-baselineSampleCount))
	baseline, period := max(slices.Min(control.samples), view.parameters.GetMaxRoundTrip()), view.parameters.GetPeriod()
	factor := min(maxGrowthFactor, max(1.0/maxShrinkDivisor, float64(baseline+period)/float64(max(1, duration))))
	control.scaledWeight, control.isCongested = int(factor*float64(slotWeight)), duration > baseline+period/2
}

func (control *rateControl) recordTimeout() {
	control.scaledWeight, control.isCongested = control.scaledWeight/maxShrinkDivisor, true
}

// recordIdleSlot ages what the last certificate has shown.
func (control *rateControl) recordIdleSlot() {
	control.scaledWeight, control.isCongested = control.scaledWeight/maxShrinkDivisor, false
}

// computeRateLimit returns the weight for one slot. Its additive part makes the lanes converge to equal rates.
func (control *rateControl) computeRateLimit(view *batchView) int {
	equalShare := view.parameters.GetMaxBatchBytes() / view.verifier.GetMemberCount()
	if control.isCongested {
		equalShare /= congestedDivisor
	}
	return control.scaledWeight + equalShare
}
