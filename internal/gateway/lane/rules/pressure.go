package rules

import (
	"math/bits"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
)

const (
	// Each void batch moves the cuts earlier by advanceStep, and each sealed one returns 1/advanceDivisor of that, and at least 1 ms.
	advanceStep    = 100 * time.Millisecond
	advanceDivisor = 32
	// The gateways are overloaded if overloadedVoidCount of the last overloadWindow batches are void, and certificates are slow too.
	// Lying leaders can cause only the former.
	overloadWindow      = 4
	overloadedVoidCount = 2
	// slowCertificateTime is added to the longest round trip for the duration at which a certificate is slow.
	slowCertificateTime = 100 * time.Millisecond
	// largeSlotWeight is about that at which a slot's bytes cost as much as its frames and signatures.
	largeSlotWeight = 64 << 10
	// maxSlotPeriodCount bounds the length of a slot, which shrinks by a period after relaxedBatchCount batches without overload.
	maxSlotPeriodCount = 8
	relaxedBatchCount  = 16
)

// pressure trades latency for sealed batches. A cut has a deadline, so busy processors would otherwise stop the stream.
// Nearly all of a small chunk's cost is its frames and signatures, so fewer chunks help where smaller ones would not.
type pressure struct {
	// cutAdvance is how much before its CutTime a batch is cut. Gateways derive it from the same batches, so owners follow the leaders.
	cutAdvance time.Duration
	// voidBits has bit i set if the batch i before the applied one is void.
	voidBits uint8
	// extraPeriodCount is the number of periods by which a slot exceeds one. It last changed at changedBatch.
	extraPeriodCount int
	changedBatch     uint64
}

// recordPressure follows an applied batch.
func (m *Machine) recordPressure(outcome *lane.Outcome) {
	p, parameters := &m.pressure, m.latest.parameters
	// Batches are void for other reasons until enough gateways have started.
	isVoid := outcome.IsVoid && len(outcome.Lanes) >= m.latest.getThreshold()
	p.voidBits = p.voidBits << 1 & (1<<overloadWindow - 1)
	if isVoid {
		p.voidBits, p.cutAdvance = p.voidBits|1, min(p.cutAdvance+advanceStep, parameters.GetPeriod())
	} else {
		p.cutAdvance = max(0, p.cutAdvance-max(time.Millisecond, p.cutAdvance/advanceDivisor))
	}
	isOverloaded := isVoid && bits.OnesCount8(p.voidBits) >= overloadedVoidCount && m.owner != nil && m.isCertificateSlow()
	// A change shows in the batches that are certified after it.
	if isOverloaded && outcome.Batch > p.changedBatch {
		p.changedBatch = m.latest.number
		m.reduceLoad()
	} else if !isOverloaded && p.extraPeriodCount > 0 && outcome.Batch >= p.changedBatch+relaxedBatchCount {
		p.extraPeriodCount, p.changedBatch = p.extraPeriodCount-1, outcome.Batch
	}
}

// reduceLoad makes a small lane's slots longer, and a large lane's smaller. Longer ones would be bursts that delay the cuts.
func (m *Machine) reduceLoad() {
	o, p := m.owner, &m.pressure
	if o.previousSlotWeight >= largeSlotWeight {
		o.recordOverload(o.previousSlotWeight)
		return
	}
	p.extraPeriodCount = min(2*p.extraPeriodCount+1, maxSlotPeriodCount-1)
	// Owners that stretch their slots at once would still close in the same period.
	o.slotStart = m.now - time.Duration(m.random.IntN(p.extraPeriodCount+1))*m.latest.parameters.GetPeriod()
}

// isCertificateSlow reports whether the owner's last certificate took too long, or one that it awaits already has.
func (m *Machine) isCertificateSlow() bool {
	o, limit := m.owner, m.latest.parameters.GetMaxRoundTrip()+slowCertificateTime
	if newest := o.findNewestChunk(); newest != nil && newest.collection != nil && m.now > newest.collection.startTime+limit {
		return true
	}
	return len(o.samples) > 0 && o.samples[len(o.samples)-1] > limit
}
