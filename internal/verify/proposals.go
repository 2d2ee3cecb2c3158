package verify

import (
	"encoding/binary"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// An Ed25519 or VRF check takes less time than waking a worker, so the checks in this file are not jobs.

// Proposal is a header with a valid signature. The zero value is no proposal.
type Proposal struct {
	header *protocol.Header
	signed *protocol.SignedStatement
}

// CheckProposal fails unless the member at signerIndex has signed the header of message.
func CheckProposal(verifier *protocol.Verifier, signerIndex int, message *wire.Proposal) (Proposal, bool) {
	signed := message.BuildSigned(verifier, signerIndex)
	if signed.HeaderHash != message.Header.ComputeHash() || verifier.VerifyStatement(signed) != nil {
		return Proposal{}, false
	}
	return Proposal{&message.Header, signed}, true
}

// TrustOwnProposal is for a proposal that the caller is about to sign. It fails unless statement names header.
func TrustOwnProposal(statement protocol.Statement, header *protocol.Header) (Proposal, bool) {
	if statement.HeaderHash != header.ComputeHash() {
		return Proposal{}, false
	}
	return Proposal{header, &protocol.SignedStatement{Statement: statement}}, true
}

// GetHeader returns the header, which must not be modified, or nil for the zero value.
func (p Proposal) GetHeader() *protocol.Header { return p.header }

// GetStatement returns the signed statement, which must not be modified.
func (p Proposal) GetStatement() *protocol.SignedStatement { return p.signed }

// Ticket is a claim with a valid VRF proof.
type Ticket struct {
	claim  protocol.TicketClaim
	output protocol.Ticket
}

// CheckTicket returns nil unless claim is valid for batch, in the epoch of seed.
func CheckTicket(verifier *protocol.Verifier, seed protocol.Hash, batch uint64, claim protocol.TicketClaim) *Ticket {
	output, err := verifier.VerifyTicket(seed, batch, claim)
	if err != nil {
		return nil
	}
	return &Ticket{claim, output}
}

// TrustOwnTicket is for a proof by this node's signer, with a key whose earlier proof was valid. It returns nil if claim is malformed.
func TrustOwnTicket(verifier *protocol.Verifier, claim protocol.TicketClaim) *Ticket {
	output, isWellFormed := verifier.Scheme.ReadTicket(claim.Proof)
	if !isWellFormed {
		return nil
	}
	return &Ticket{claim, output}
}

// GetClaim returns the holder and the proof, or nil if t is nil.
func (t *Ticket) GetClaim() *protocol.TicketClaim {
	if t == nil {
		return nil
	}
	return &t.claim
}

// GetOutput returns the VRF output.
func (t *Ticket) GetOutput() protocol.Ticket { return t.output }

// GetPrefix returns the first eight bytes of the output.
func (t *Ticket) GetPrefix() uint64 { return binary.BigEndian.Uint64(t.output[:]) }

// IsLower reports whether t wins against other. A nil ticket loses to every ticket.
func (t *Ticket) IsLower(other *Ticket) bool {
	return t != nil && (other == nil || t.output.IsLower(&other.output))
}
