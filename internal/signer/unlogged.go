package signer

import (
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// UnloggedRequest asks for a signature that cannot conflict with another, and so is not logged.
// Exactly one of the fields after MemberSetHash is set.
type UnloggedRequest struct {
	// MemberSetHash selects the keys.
	MemberSetHash protocol.Hash
	Anchor        *protocol.Anchor
	Ticket        *TicketInput
	Complaint     *protocol.Complaint
	RoundReport   *protocol.RoundReport
	Replacement   *protocol.RecordReplacement
	Gateway       *protocol.GatewayStatement
	// ProbeAnswer is signed in protocol.DomainProbe.
	ProbeAnswer codec.Value
}

// TicketInput names the election of Batch, in the epoch of Seed.
type TicketInput struct {
	Seed  protocol.Hash
	Batch uint64
}

// UnloggedResult is a request with its signature.
type UnloggedResult struct {
	UnloggedRequest
	// Proof is set for a ticket, Share for a complaint or a storage statement, and Signature otherwise.
	Signature protocol.Signature
	Proof     protocol.TicketProof
	Share     protocol.VoteShare
}

// SignUnlogged performs request without I/O.
func (s *Signer) SignUnlogged(request UnloggedRequest) (UnloggedResult, error) {
	result, keys, networkID := UnloggedResult{UnloggedRequest: request}, s.findKeys(request.MemberSetHash), s.networkID
	if keys == nil && request.ProbeAnswer != nil {
		keys = s.initialKeys
	}
	switch {
	case keys == nil:
		return UnloggedResult{}, ErrKeysMissing
	case request.Anchor != nil:
		result.Signature = keys.SignIdentity(request.Anchor.BuildMessage(networkID, request.MemberSetHash))
	case request.Ticket != nil:
		result.Proof = keys.ProveTicket(protocol.BuildTicketInput(networkID, request.Ticket.Seed, request.Ticket.Batch))
	case request.Complaint != nil:
		result.Share = keys.SignVote(request.Complaint.BuildMessage(networkID))
	case request.RoundReport != nil:
		result.Signature = keys.SignIdentity(request.RoundReport.BuildMessage(networkID))
	case request.Replacement != nil:
		result.Signature = keys.SignIdentity(request.Replacement.BuildMessage(networkID))
	case request.Gateway != nil && request.Gateway.Kind == protocol.GatewayStorage:
		result.Share = keys.SignVote(request.Gateway.BuildMessage(networkID))
	case request.Gateway != nil && request.Gateway.Kind.IsValid():
		result.Signature = keys.SignIdentity(request.Gateway.BuildMessage(networkID))
	case request.ProbeAnswer != nil:
		result.Signature = keys.SignIdentity(protocol.DomainProbe.BuildMessage(&networkID, request.ProbeAnswer))
	default:
		return UnloggedResult{}, fmt.Errorf("%w: unlogged request has no content", protocol.ErrMalformed)
	}
	return result, nil
}
