package document

import (
	"time"

	"laketon.example/laketon/internal/protocol"
)

// The limits of one [EntriesRequest]. The size is that of its JSON, in bytes.
const (
	MaxEntryCount         = 4096
	MaxEntriesRequestSize = 8 << 20
)

// The longest waits of a gateway's POST /v1/entries.
const (
	// PredecessorTimeout bounds the wait for EntriesRequest.After.
	PredecessorTimeout = 5 * time.Second
	// FinalityTimeout bounds the wait of queued entries. It is below the usual timeouts of proxies.
	FinalityTimeout = 20 * time.Second
)

// PreferRespondAsync is a value of the Prefer header (RFC 7240) with which POST /v1/entries answers 202 before its entries are final.
const PreferRespondAsync = "respond-async"

// The causes of a refusal that only a gateway gives.
const (
	ProblemEntryNotFound ProblemType = "urn:laketon:problem:entry-not-found"
	ProblemKeyConflict   ProblemType = "urn:laketon:problem:key-conflict"
	ProblemKeyExpired    ProblemType = "urn:laketon:problem:key-expired"
	ProblemSuperseded    ProblemType = "urn:laketon:problem:superseded"
	ProblemMemberLeaving ProblemType = "urn:laketon:problem:member-leaving"
	// ProblemNotFinal and ProblemPredecessorUnknown end a wait. The client repeats its unanswered requests, in order.
	ProblemNotFinal           ProblemType = "urn:laketon:problem:not-final"
	ProblemPredecessorUnknown ProblemType = "urn:laketon:problem:predecessor-unknown"
)

// EntriesRequest is the body of a gateway's POST /v1/entries.
type EntriesRequest struct {
	Entries []PostedEntry `json:"entries"`
	// FirstAttemptBatch is a batch before which none of Entries can be final: one from before they were first posted.
	FirstAttemptBatch *uint64 `json:"first_attempt_batch,omitempty"`
	// After, unless it is empty, is the ID of an unanswered request whose entries must precede Entries, or a key that must.
	After string `json:"after,omitempty"`
	// ID, unless it is empty, is a random name of this request, with the syntax of a key.
	ID string `json:"id,omitempty"`
}

// PostedEntry is opaque data with its idempotency key.
type PostedEntry struct {
	Key  string   `json:"key"`
	Data HexBytes `json:"data"`
}

// EntriesResponse has one element for each entry of an [EntriesRequest], in its order.
type EntriesResponse struct {
	Entries []EntryState `json:"entries"`
}

// The values of EntryState.Status.
const (
	EntryPending = "pending"
	EntryFinal   = "final"
	// EntryDropped was still pending when its firm left, and will never be final.
	EntryDropped = "dropped"
	// EntryUndecided is final or dropped: its firm has left, and the gateway has not yet read the last batches that could deliver it.
	EntryUndecided = "undecided"
)

// EntryState is a gateway's unsigned report on an entry of its own firm. Batch, Index and Sequence are nil unless that is final.
type EntryState struct {
	Key    string  `json:"key"`
	Status string  `json:"status"`
	Batch  *uint64 `json:"batch"`
	Index  *uint32 `json:"index"`
	// Sequence counts the firm's earlier entries in the stream.
	Sequence *uint64 `json:"sequence"`
}

// MaxQueuePageCount limits the Entries of a [QueuePage].
const MaxQueuePageCount = 250

// QueuePage is the answer of a gateway's GET /v1/queue: a part of the TotalCount queued entries that are not final.
type QueuePage struct {
	// Status is EntryPending, EntryUndecided or EntryDropped.
	Status     string        `json:"status"`
	TotalCount int           `json:"total_count"`
	Entries    []PostedEntry `json:"entries"`
}

// The types of the lines of a gateway's GET /v1/stream.
const (
	TypeStreamEntry Type = "entry"
	TypeStreamBatch Type = "batch"
)

// StreamEntry is the line of one final entry.
type StreamEntry struct {
	Type     Type              `json:"type"`
	Batch    uint64            `json:"batch"`
	Index    uint32            `json:"index"`
	Member   protocol.MemberID `json:"member"`
	Sequence uint64            `json:"sequence"`
	Key      string            `json:"key"`
	Data     HexBytes          `json:"data"`
}

// SealInvalid is the status, in a stream, of a sealed batch whose content violates the rules. It has no entries.
const SealInvalid SealStatus = "invalid"

// StreamBatch is the line that ends a batch.
type StreamBatch struct {
	Type       Type          `json:"type"`
	Batch      uint64        `json:"batch"`
	Time       string        `json:"time"`
	Status     SealStatus    `json:"status"`
	EntryCount uint32        `json:"entry_count"`
	StreamHash protocol.Hash `json:"stream_hash"`
}

// The values of GatewayStatus.State. Only a gateway that is ready accepts new keys.
const (
	GatewayCatchingUp = "catching-up"
	GatewayReady      = "ready"
	GatewaySuperseded = "superseded"
	GatewayLeaving    = "leaving"
	GatewayLeft       = "left"
)

// GatewayStatus is a gateway's unsigned report about itself. Readers ignore unknown fields.
type GatewayStatus struct {
	State string `json:"state"`
	// Reason explains the State GatewayCatchingUp to an operator.
	Reason        string            `json:"reason,omitempty"`
	Member        protocol.MemberID `json:"member"`
	AppliedBatch  uint64            `json:"applied_batch"`
	FirstBatch    uint64            `json:"first_batch"`
	KeyFloorBatch uint64            `json:"key_floor_batch"`
	PendingCount  int               `json:"pending_count"`
	PeerCount     int               `json:"peer_count"`
}
