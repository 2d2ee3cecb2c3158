package rules

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

// allowance divides max_batch_mib among the lanes, by what each has recently broadcast.
type allowance struct {
	// windowStart begins the current period of measurement.
	windowStart time.Duration
	// demands holds the positive demands of the lanes, in ascending order.
	demands []int
}

// laneDemand measures one lane.
type laneDemand struct {
	// windowWeights holds the weight of the chunks in the current window and in the one before it.
	windowWeights [2]int
	// demand is the mean of the last two finished windows. share is the result of GetAllowance in this window, or 0.
	demand, share int
}

func (m *Machine) recordDemand(header *lane.Header) {
	m.advanceWindow()
	m.getPeer(header.Member).windowWeights[0] += int(header.Weight)
}

func (m *Machine) advanceWindow() {
	a, period := &m.allowance, m.latest.parameters.GetPeriod()
	elapsedCount := int((m.now - a.windowStart) / period)
	if elapsedCount <= 0 {
		return
	}
	a.windowStart, a.demands = a.windowStart+time.Duration(elapsedCount)*period, a.demands[:0]
	for _, peer := range m.peerList {
		for range min(elapsedCount, 3) {
			weights := peer.windowWeights
			peer.laneDemand = laneDemand{windowWeights: [2]int{0, weights[0]}, demand: (weights[0] + weights[1]) / 2}
		}
		if peer.demand > 0 {
			a.demands = append(a.demands, peer.demand)
		}
	}
	slices.Sort(a.demands)
}

// GetAllowance returns the weight that member may broadcast in one period: its max-min share of max_batch_mib,
// given the recent demands of the other lanes. It is at least an equal share, and 0 for one that is no current member.
func (m *Machine) GetAllowance(member protocol.MemberID) int {
	if m.latest == nil || !m.latest.hasMember(member) {
		return 0
	}
	m.advanceWindow()
	peer := m.getPeer(member)
	if peer.share == 0 {
		others := slices.Clone(m.allowance.demands)
		if index, isListed := slices.BinarySearch(others, peer.demand); isListed {
			others = slices.Delete(others, index, index+1)
		}
		peer.share = computeMaxMinShare(m.latest.parameters.GetMaxBatchBytes(), others)
	}
	return peer.share
}

// computeMaxMinShare returns the share of capacity for an unlimited demand beside demands, which ascend.
func computeMaxMinShare(capacity int, demands []int) int {
	for len(demands) > 0 && demands[0] <= capacity/(len(demands)+1) {
		capacity, demands = capacity-demands[0], demands[1:]
	}
	return capacity / (len(demands) + 1)
}

// computeOwnAllowance returns the weight that the owner may close in this slot.
func (m *Machine) computeOwnAllowance() int {
	return min((1+m.pressure.extraPeriodCount)*m.GetAllowance(m.config.Member), m.owner.computeRateLimit(m.latest))
}
