package document

import "time"

// The unsigned headers of a response about the present.
const (
	// CurrentHeader is "true" while the node is current, and "false" while it is stale.
	CurrentHeader = "Laketon-Current"
	// AgeHeader is an upper bound, in milliseconds, on how long a batch after the node's latest has been certified.
	AgeHeader = "Laketon-Age-Ms"
)

// MaxWait is the largest value of the wait parameter.
const MaxWait = time.Minute

// EventStatus is the name of the server-sent event whose data is a [StreamStatus].
const EventStatus = "status"

// StreamStatus is a node's unsigned report of whether its event stream is current.
type StreamStatus struct {
	IsCurrent bool `json:"current"`
	// Batch is the latest batch that the node serves, or 0.
	Batch uint64 `json:"batch"`
}
