package document

import (
	internalprotocol "laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/protocol"
)

type (
	// EntriesRequest has 1 to 4,096 Entries, and optionally their FirstAttemptBatch and the key After which they are queued.
	EntriesRequest = document.EntriesRequest
	// PostedEntry is opaque Data with its idempotency Key.
	PostedEntry = document.PostedEntry
	// EntryState is a gateway's unsigned report on an entry of its own firm.
	EntryState = document.EntryState
	// StreamEntry is a final entry of any firm.
	StreamEntry = document.StreamEntry
	// EntryProof proves that the stream delivered a member's entry.
	EntryProof = document.EntryProof
	// GatewayStatus is a gateway's unsigned report about itself.
	GatewayStatus = document.GatewayStatus
)

// The values of EntryState.Status, the further Status of a batch in the stream, and the refusals that only a gateway gives.
const (
	EntryPending   = document.EntryPending
	EntryFinal     = document.EntryFinal
	EntryDropped   = document.EntryDropped
	EntryUndecided = document.EntryUndecided

	SealInvalid = document.SealInvalid

	ProblemEntryNotFound = document.ProblemEntryNotFound
	ProblemKeyConflict   = document.ProblemKeyConflict
	ProblemKeyExpired    = document.ProblemKeyExpired
	ProblemSuperseded    = document.ProblemSuperseded
	ProblemMemberLeaving = document.ProblemMemberLeaving

	ProblemNotFinal           = document.ProblemNotFinal
	ProblemPredecessorUnknown = document.ProblemPredecessorUnknown
)

// VerifyEntryProof is [Verify] for the proof of an entry.
func VerifyEntryProof(trust *protocol.TrustStore, data []byte) (*EntryProof, error) {
	return document.VerifyEntryProof((*internalprotocol.TrustStore)(trust), data)
}
