package history

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// Entries is what the application of an honest Member got from its gateway. Exactly one other field is set.
// The application numbers its entries from 0, and posts them in that order.
type Entries struct {
	Member protocol.MemberID `json:"member"`
	// AcknowledgedCount covers the entries with lower numbers.
	AcknowledgedCount int         `json:"acknowledged,omitempty"`
	Streamed          *EntryBatch `json:"streamed,omitempty"`
	Proof             *EntryProof `json:"proof,omitempty"`
}

// EntryBatch is one batch of a stream.
type EntryBatch struct {
	Batch  uint64              `json:"batch"`
	Status document.SealStatus `json:"status"`
	// LinesHash covers every byte of the batch's lines.
	LinesHash protocol.Hash `json:"lines_hash"`
	// Own lists the member's entries in the order of the stream.
	Own []EntryRange `json:"own,omitempty"`
}

// EntryRange is Count entries with consecutive numbers. First is -1 for a key or data that the application never posted.
type EntryRange struct {
	First int `json:"first"`
	Count int `json:"count"`
}

// EntryProof is the proof of an entry in Batch. Violation is empty if it verified and matched the stream.
type EntryProof struct {
	Batch     uint64 `json:"batch"`
	Violation string `json:"violation,omitempty"`
}
