package admission

import "time"

// An honest sender stays within its receiver's datagram budget, because both are derived from the values in this file.
const (
	// A member retransmits a message after minRetransmissionInterval, or later if all members together would exceed maxFanInRate a second.
	minRetransmissionInterval = 20 * time.Millisecond
	maxFanInRate              = 15_000
	// maxBudgetInterval is the retransmission interval from which the budget shrinks no further, which leaves room for probes.
	maxBudgetInterval = 100 * time.Millisecond
)

// datagramRates holds what each verdict adds to the previous, in multiples of the retransmission rate. An honest member
// stays below 1 on average, and reaches 3 for a part of a round.
var datagramRates = [DatagramFlood]Rate{{1, 1}, {0.5, 1}, {0.5, 3}}

// invalidDatagramRate is in the same unit. Its burst covers what an honest member sends on a link that only this end has closed.
var invalidDatagramRate = Rate{0.25, 12}

// ComputeRetransmissionInterval returns the least time between two copies of a message in a set of memberCount members.
func ComputeRetransmissionInterval(memberCount int) time.Duration {
	return max(minRetransmissionInterval, time.Duration(memberCount)*time.Second/maxFanInRate)
}

// computeBudgetInterval returns the inverse of the retransmission rate that is the unit of datagramRates.
func computeBudgetInterval(memberCount int) time.Duration {
	return min(ComputeRetransmissionInterval(memberCount), maxBudgetInterval)
}

// DatagramPacer holds a sender to the datagrams that one receiver delivers. The zero value has its whole burst.
type DatagramPacer struct{ pacer Pacer }

// AdmitDatagram reports whether the receiver in a set of memberCount members has budget for another datagram, and then charges for it.
func (p *DatagramPacer) AdmitDatagram(now time.Duration, memberCount int) bool {
	ordinary, frequent := datagramRates[DatagramOrdinary], datagramRates[DatagramFrequent]
	rate, burst := ordinary.PerSecond+frequent.PerSecond, ordinary.Burst+frequent.Burst
	if p.pacer.GetBacklog(now) >= time.Duration(float64(burst)*float64(time.Second)/rate) {
		return false
	}
	p.pacer.ChargeCost(now, time.Duration(float64(computeBudgetInterval(memberCount))/rate))
	return true
}
