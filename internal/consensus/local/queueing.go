package local

import "time"

const (
	// anchorQueueCount queues age an anchor: its sender's, the coordinator's, and that of the header's reader.
	anchorQueueCount = 3
	// maxQueuedAnchorAge, in periods, is the largest allowance that failed attempts give too.
	maxQueuedAnchorAge = 4
	// congestedAttempt is the first that shows a failed round. A healthy batch waits for its commit certificate in the second.
	congestedAttempt = 3
)

// GetQueueingDelay returns the part of the measured phase timeout that distance does not explain. It is 0 in a healthy cluster.
// An earlier retry would only join its predecessor in a queue, so retry intervals grow with it. See journal/decisions/overload.md.
func (m *Member) GetQueueingDelay() time.Duration {
	return m.GetMeasuredPhaseTimeout(1) - m.getUnloadedPhaseTimeout()
}

// GetCongestionDelay returns the queueing delay while rounds fail or batches outlast their slots, and otherwise 0.
// It slows the repair of lost datagrams, which would only add to the wait of a cluster that is slow but keeps its pace.
func (m *Member) GetCongestionDelay() time.Duration {
	if m.Head.Header.Batch >= m.Latencies.CongestionEndBatch && m.GetAttempt() < congestedAttempt && !m.isBackingOff() {
		return 0
	}
	return m.GetQueueingDelay()
}

// GetQueuedAnchorAge returns how much queues age an anchor until a voter reads its header.
func (m *Member) GetQueuedAnchorAge() time.Duration {
	return min(anchorQueueCount*(m.GetQueueingDelay()+m.GetTimeoutExtension()), m.ScalePeriod(maxQueuedAnchorAge))
}
