package protocol

import (
	"errors"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"laketon.example/laketon/internal/protocol/codec"
)

// The domains of requests for a new member set.
const (
	DomainChange    Domain = "laketon/change"
	DomainApproval  Domain = "laketon/approval"
	DomainRotation  Domain = "laketon/rotation"
	DomainReadiness Domain = "laketon/readiness"
)

// ErrInvalidChange reports a change, approval or rotation that does not apply to a member set.
var ErrInvalidChange = errors.New("invalid member set change")

// Applicant is a firm that a [Change] admits, with its first address.
type Applicant struct {
	MemberRecord
	AddressRecord AddressRecord `json:"address_record"`
}

// Transcode implements [codec.Value].
func (applicant *Applicant) Transcode(c *codec.Codec) {
	applicant.MemberRecord.Transcode(c)
	applicant.AddressRecord.Transcode(c)
}

// Change is an edit of the member set that needs approvals by a quorum of owner keys.
type Change struct {
	NetworkID Hash
	// ChangeCounter is that of the member sets to which the change applies. So it
	// takes effect at most once, and another change voids it.
	ChangeCounter uint32
	// ExpiryUnixMillis is the certified time from which no header may name the change.
	ExpiryUnixMillis int64
	// Joining members get consecutive ids in this order.
	Joining []Applicant
	// Leaving and Reinstated are in ascending order.
	Leaving, Reinstated []MemberID
	// Parameters is nil if they stay the same.
	Parameters *Parameters
	// Sites is in ascending order of member id. It must be empty if GetFormat returns FormatV1.
	Sites []SiteAssignment
}

// GetFormat returns the format of change's encoding: that of its parameters, or FormatV1 without them.
func (change *Change) GetFormat() Format {
	if change.Parameters == nil {
		return FormatV1
	}
	return change.Parameters.Format
}

// Transcode implements [codec.Value].
func (change *Change) Transcode(c *codec.Codec) {
	change.NetworkID.Transcode(c)
	c.Uint32(&change.ChangeCounter)
	c.Int64(&change.ExpiryUnixMillis)
	codec.Slice(c, &change.Joining, MaxMemberCount)
	codec.Slice(c, &change.Leaving, MaxMemberCount)
	codec.Slice(c, &change.Reinstated, MaxMemberCount)
	codec.Optional(c, &change.Parameters)
	if change.GetFormat() != FormatV1 {
		codec.Slice(c, &change.Sites, MaxMemberCount)
	}
}

// ComputeHash returns the fingerprint that owners compare and approve.
func (change *Change) ComputeHash() Hash { return DomainChange.ComputeHash(change) }

// BuildApprovalMessage returns the bytes that an owner key signs to approve change.
func (change *Change) BuildApprovalMessage() []byte {
	hash := change.ComputeHash()
	return DomainApproval.BuildMessage(&change.NetworkID, &hash)
}

// Approval is one owner key's signature of [Change.BuildApprovalMessage].
type Approval struct {
	OwnerKey  PublicKey `json:"owner_key"`
	Signature Signature `json:"signature"`
}

// Transcode implements [codec.Value].
func (approval *Approval) Transcode(c *codec.Codec) {
	approval.OwnerKey.Transcode(c)
	approval.Signature.Transcode(c)
}

// ApprovedChange is a change with its approvals, in any order.
type ApprovedChange struct {
	Change
	Approvals []Approval
}

// Transcode implements [codec.Value].
func (approved *ApprovedChange) Transcode(c *codec.Codec) {
	approved.Change.Transcode(c)
	codec.Slice(c, &approved.Approvals, MaxMemberCount)
}

// CheckApprovers returns nil if the approvals name the owner keys of at least
// QuorumSize distinct members and nothing else. It verifies no signature.
func (v *Verifier) CheckApprovers(approvals []Approval) error {
	unused := make(map[PublicKey]bool, v.GetMemberCount())
	for _, member := range v.MemberSet.Members {
		unused[member.OwnerKey] = true
	}
	for _, approval := range approvals {
		if !unused[approval.OwnerKey] {
			return fmt.Errorf("%w: approval by owner_key=%x is duplicated or not by a member", ErrInvalidChange, approval.OwnerKey[:])
		}
		delete(unused, approval.OwnerKey)
	}
	if len(approvals) < v.QuorumSize {
		return fmt.Errorf("%w: approvalCount=%d, expected at least %d", ErrNoQuorum, len(approvals), v.QuorumSize)
	}
	return nil
}

// Verify returns nil if approval is valid for message, a result of [Change.BuildApprovalMessage].
func (approval *Approval) Verify(message []byte) error {
	if !VerifySignature(approval.OwnerKey, message, approval.Signature) {
		return fmt.Errorf("approval by owner_key=%x: %w", approval.OwnerKey[:], ErrInvalidSignature)
	}
	return nil
}

// Readiness is what an identity key signs to say that its node runs, holds the member set
// MemberSetHash, and can vote in a successor that the epoch of Seed names. A seed is known
// at most half an epoch ahead, so no earlier signature counts.
type Readiness struct {
	MemberSetHash, Seed Hash
}

// BuildMessage returns the bytes that the identity key signs.
func (readiness Readiness) BuildMessage(networkID Hash) []byte {
	return DomainReadiness.BuildMessage(&networkID, &readiness.MemberSetHash, &readiness.Seed)
}

// Rotation replaces one member's online keys. It needs only that firm's owner
// key, and cannot be replayed because a member's KeySequence only grows.
type Rotation struct {
	NetworkID Hash         `json:"network_id"`
	Member    MemberID     `json:"member"`
	Record    MemberRecord `json:"record"`
	// OwnerSignature, IdentitySignature and TicketProof cover BuildMessage. The
	// last two prove possession of the new keys. Without them a faulty member could
	// block a pending record by claiming one of its keys first.
	OwnerSignature    Signature   `json:"owner_signature"`
	IdentitySignature Signature   `json:"identity_signature"`
	TicketProof       TicketProof `json:"ticket_proof"`
}

// Transcode implements [codec.Value].
func (rotation *Rotation) Transcode(c *codec.Codec) {
	rotation.NetworkID.Transcode(c)
	rotation.Member.Transcode(c)
	rotation.Record.Transcode(c)
	rotation.OwnerSignature.Transcode(c)
	rotation.IdentitySignature.Transcode(c)
	rotation.TicketProof.Transcode(c)
}

// BuildMessage returns the bytes that the owner key and the new keys sign.
func (rotation *Rotation) BuildMessage() []byte {
	return DomainRotation.BuildMessage(&rotation.NetworkID, &rotation.Member, &rotation.Record)
}

// VerifySignatures returns nil if the three signatures of rotation are valid. It does not validate Record.
func (rotation *Rotation) VerifySignatures() error {
	message, record := rotation.BuildMessage(), &rotation.Record
	if VerifySignature(record.OwnerKey, message, rotation.OwnerSignature) && VerifySignature(record.IdentityKey, message, rotation.IdentitySignature) {
		if isValid, _ := ecvrf.Verify(record.TicketKey[:], rotation.TicketProof[:], message); isValid {
			return nil
		}
	}
	return fmt.Errorf("rotation of member %d: %w", rotation.Member, ErrInvalidSignature)
}

// CheckRotation returns nil if rotation is for a later record of a member of v's set. It verifies no signature.
func (v *Verifier) CheckRotation(rotation *Rotation) error {
	member := v.MemberSet.FindMember(rotation.Member)
	if member == nil || rotation.NetworkID != v.NetworkID {
		return fmt.Errorf("%w: rotation of member=%d in network %s, expected a current member of network %s", ErrInvalidChange, rotation.Member, rotation.NetworkID, v.NetworkID)
	}
	if err := member.validateReplacement(&rotation.Record); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	return nil
}

// BuildNextSet returns the successor of v's member set under change, which may
// be nil, and rotations. It checks every rule that needs no signature or curve arithmetic.
func (v *Verifier) BuildNextSet(change *Change, rotations []*Rotation) (*MemberSet, error) {
	set := v.MemberSet
	update := SetUpdate{Number: set.Number + 1, ChangeCounter: set.ChangeCounter, NextMemberID: set.NextMemberID, Parameters: set.Parameters}
	if change != nil {
		if err := v.applyChange(change, &update); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidChange, err)
		}
	}
	for position, rotation := range rotations {
		if err := v.CheckRotation(rotation); err != nil {
			return nil, err
		}
		if slices.Contains(update.Removed, rotation.Member) || position > 0 && rotation.Member <= rotations[position-1].Member {
			return nil, fmt.Errorf("%w: rotation of member=%d, expected ascending ids of members that stay", ErrInvalidChange, rotation.Member)
		}
		update.Updated = append(update.Updated, Member{ID: rotation.Member, MemberRecord: rotation.Record, Site: set.FindMember(rotation.Member).Site})
	}
	next := v.buildUpdatedSet(&update)
	if change != nil {
		if err := change.assignSites(next); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidChange, err)
		}
	}
	return next, v.checkSuccessor(next)
}

func (change *Change) assignSites(next *MemberSet) error {
	for position, assignment := range change.Sites {
		member := next.FindMember(assignment.Member)
		switch {
		case change.GetFormat() == FormatV1:
			return errors.New("it assigns sites, expected parameters of version 2")
		case member == nil || position > 0 && assignment.Member <= change.Sites[position-1].Member:
			return fmt.Errorf("site of member=%d, expected ascending ids of members that stay or join", assignment.Member)
		case member.Site == assignment.Site:
			return fmt.Errorf("member %d already has site=%q", member.ID, member.Site)
		}
		member.Site = assignment.Site
	}
	return nil
}

func (v *Verifier) applyChange(change *Change, update *SetUpdate) error {
	if change.NetworkID != v.NetworkID {
		return fmt.Errorf("network_id=%s, expected %s", change.NetworkID, v.NetworkID)
	}
	if change.ChangeCounter != v.MemberSet.ChangeCounter {
		return fmt.Errorf("change_counter=%d, expected %d: the change is for another state of the member set", change.ChangeCounter, v.MemberSet.ChangeCounter)
	}
	for position, id := range change.Leaving {
		if v.MemberSet.FindMember(id) == nil || position > 0 && id <= change.Leaving[position-1] {
			return fmt.Errorf("leaving id=%d, expected ascending ids of current members", id)
		}
	}
	if change.Parameters != nil {
		update.Parameters = *change.Parameters
	}
	if len(change.Joining)+len(change.Leaving)+len(change.Reinstated)+len(change.Sites) == 0 && update.Parameters == v.MemberSet.Parameters {
		return errors.New("it has no effect")
	}
	for _, applicant := range change.Joining {
		if applicant.AddressRecord.IdentityKey != applicant.IdentityKey {
			return fmt.Errorf("address record of joining member %q is for another identity key", applicant.Name)
		}
		update.Updated = append(update.Updated, Member{ID: update.NextMemberID, MemberRecord: applicant.MemberRecord})
		update.NextMemberID++
	}
	update.ChangeCounter++
	update.Removed, update.Reinstated = change.Leaving, change.Reinstated
	return nil
}
