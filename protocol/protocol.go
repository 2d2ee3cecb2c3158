// Package protocol has the values that Laketon's documents and client share.
package protocol

import "laketon.example/laketon/internal/protocol"

type (
	// Hash is a SHA-256 hash, a [32]byte that prints as hex.
	Hash = protocol.Hash
	// MemberID is a member's permanent number. It is never reused.
	MemberID = protocol.MemberID
)

// TrustStore holds the member sets of one network. The method NewTrustStore of a genesis creates
// it, and only verified handovers extend it. It is safe for concurrent use.
type TrustStore protocol.TrustStore

// ErrUnknownMemberSet reports a document that needs later handovers, or belongs to another network.
var ErrUnknownMemberSet = protocol.ErrUnknownMemberSet
