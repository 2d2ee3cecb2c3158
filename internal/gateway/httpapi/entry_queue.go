package httpapi

import (
	"context"

	"laketon.example/laketon/internal/gateway/queue"
)

// EntryQueue is what POST and GET /v1/entries need of the data plane. The server owns the timeouts and the limits of waiting requests,
// so an implementation keeps only the ids of requests. No ctx that ends removes an entry.
type EntryQueue interface {
	// SubmitEntries appends the entries whose keys are new, all or none. It does not wait for submission.After:
	// unless that is empty, pending or final at the moment of the append, the error is [queue.ErrUnknownPredecessor].
	SubmitEntries(ctx context.Context, submission queue.Submission) error
	// WaitForPredecessor returns nil once after is a pending or final key, or the ID of a queued submission.
	WaitForPredecessor(ctx context.Context, after string) error
	// WaitForFinality returns the state of key once key is final, and [queue.ErrNotPending] once it is neither pending nor final.
	WaitForFinality(ctx context.Context, key string) (queue.KeyState, error)
	// FindKey returns false unless key is pending or final.
	FindKey(key string) (queue.KeyState, bool)
}
