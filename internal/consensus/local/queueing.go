package local

import "time"

const (
	// anchorQueueCount queues age an anchor: its sender's, the coordinator's, and that of the header's reader.
	anchorQueueCount = 3
	// maxQueuedAnchorAge, in periods, is the largest allowance that failed attempts give too.
	maxQueuedAnchorAge = 4
)

// GetQueueingDelay returns the part of the measured phase timeout that distance does not explain. It is 0 in a healthy cluster.
// An earlier retry would only join its predecessor in a queue, so retry intervals grow with it. See journal/overload.md.
func (m *Member) GetQueueingDelay() time.Duration {
	return m.GetMeasuredPhaseTimeout(1) - m.getUnloadedPhaseTimeout()
}

// GetQueuedAnchorAge returns how much queues age an anchor until a voter reads its header.
func (m *Member) GetQueuedAnchorAge() time.Duration {
	return min(anchorQueueCount*m.GetQueueingDelay(), m.ScalePeriod(maxQueuedAnchorAge))
}
