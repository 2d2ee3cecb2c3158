package client

import (
	"errors"
	"time"
)

// errFailback ends the stream of a node other than the first, which the watch no longer needs.
var errFailback = errors.New("returning to the first node, which is current again")

// A failback needs minTimelyCount timely deliveries in succession. Each failback doubles that number, at most
// maxDoublingCount times, because a stream may fail again and a late failback delays no certificate.
const (
	minTimelyCount   = 4
	maxDoublingCount = 5
)

// failbackCounter decides when the first node's stream suffices again.
type failbackCounter struct{ timelyCount, failbackCount int }

// recordDelivery notes that the first node's stream reached batch at receivedAt, and reports whether the watch fails back.
func (counter *failbackCounter) recordDelivery(client *Client, batch uint64, receivedAt time.Time) bool {
	counter.timelyCount++
	if seenBatch, seenAt := client.getSeenBatch(); batch < seenBatch || receivedAt.Sub(seenAt) > computeToleratedDelay(client.getParameters()) {
		counter.timelyCount = 0
	}
	if counter.timelyCount < minTimelyCount<<min(counter.failbackCount, maxDoublingCount) {
		return false
	}
	counter.failbackCount++
	return true
}
