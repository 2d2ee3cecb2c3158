package document

import (
	"fmt"

	"laketon.example/laketon/internal/protocol"
)

// The types of the documents that request a new member set.
const (
	TypeChange   Type = "change"
	TypeApproval Type = "approval"
	TypeRotation Type = "rotation"
)

// ProblemInvalidChange refuses a change or rotation that does not apply to the current member set.
const ProblemInvalidChange ProblemType = "urn:laketon:problem:invalid-change"

// Change is a proposed edit of the member set. Owners read these fields, so the
// signed bytes are derived from them.
type Change struct {
	Type    Type `json:"type"`
	Version int  `json:"version"`
	// Fingerprint is the hash of all other fields but Approvals.
	Fingerprint   protocol.Hash             `json:"fingerprint"`
	NetworkID     protocol.Hash             `json:"network_id"`
	ChangeCounter uint32                    `json:"change_counter"`
	Expiry        string                    `json:"expiry"`
	Joining       []protocol.Applicant      `json:"joining"`
	Leaving       []protocol.MemberID       `json:"leaving"`
	Reinstated    []protocol.MemberID       `json:"reinstated"`
	Parameters    *protocol.Parameters      `json:"parameters"`
	Sites         []protocol.SiteAssignment `json:"sites,omitempty"`
	Approvals     []protocol.Approval       `json:"approvals"`
}

// NewChange returns the document for change.
func NewChange(change *protocol.ApprovedChange) *Change {
	return &Change{
		Type: TypeChange, Version: change.GetFormat().GetVersion(), Fingerprint: change.ComputeHash(), NetworkID: change.NetworkID,
		ChangeCounter: change.ChangeCounter, Expiry: FormatTime(change.ExpiryUnixMillis), Parameters: change.Parameters, Sites: change.Sites,
		Joining:    append([]protocol.Applicant{}, change.Joining...),
		Leaving:    append([]protocol.MemberID{}, change.Leaving...),
		Reinstated: append([]protocol.MemberID{}, change.Reinstated...),
		Approvals:  append([]protocol.Approval{}, change.Approvals...),
	}
}

// ParseChange decodes a change document and checks its fingerprint. It verifies no signature.
func ParseChange(data []byte) (*protocol.ApprovedChange, error) {
	var actual Change
	if err := decodeStrictly(data, TypeChange, &actual); err != nil {
		return nil, err
	}
	expiry, err := ParseTime(actual.Expiry)
	for index := 0; err == nil && index < len(actual.Joining); index++ {
		if err = protocol.ValidateName(actual.Joining[index].Name); err == nil {
			err = protocol.ValidateAddress(actual.Joining[index].AddressRecord.Address)
		}
	}
	for index := 0; err == nil && index < len(actual.Sites); index++ {
		err = protocol.ValidateSite(actual.Sites[index].Site)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: change: %w", ErrInvalidDocument, err)
	}
	change := &protocol.ApprovedChange{Approvals: actual.Approvals, Change: protocol.Change{
		NetworkID: actual.NetworkID, ChangeCounter: actual.ChangeCounter, ExpiryUnixMillis: expiry,
		Joining: actual.Joining, Leaving: actual.Leaving, Reinstated: actual.Reinstated, Parameters: actual.Parameters, Sites: actual.Sites,
	}}
	if format := change.GetFormat(); actual.Version != format.GetVersion() || format == protocol.FormatV1 && len(change.Sites) > 0 {
		return nil, fmt.Errorf("%w: change: version=%d siteCount=%d, expected version %s, and no sites in version 1", ErrInvalidDocument, actual.Version, len(change.Sites), format)
	}
	if expected := change.ComputeHash(); actual.Fingerprint != expected {
		return nil, fmt.Errorf("change is altered: %w: fingerprint=%s, expected %s", ErrFieldMismatch, actual.Fingerprint, expected)
	}
	return change, nil
}

// Approval is one owner's signature of the change with the given fingerprint.
type Approval struct {
	Type        Type          `json:"type"`
	Version     int           `json:"version"`
	Fingerprint protocol.Hash `json:"fingerprint"`
	protocol.Approval
}

// NewApproval returns the document for approval, which signs change.
func NewApproval(change *protocol.Change, approval protocol.Approval) *Approval {
	return &Approval{Type: TypeApproval, Version: protocol.Version, Fingerprint: change.ComputeHash(), Approval: approval}
}

// VerifyApproval decodes data and returns the approval if it is a valid signature of change.
func VerifyApproval(change *protocol.Change, data []byte) (*protocol.Approval, error) {
	var approval Approval
	if err := decodeStrictly(data, TypeApproval, &approval); err != nil {
		return nil, err
	}
	if expected := change.ComputeHash(); approval.Fingerprint != expected {
		return nil, fmt.Errorf("%w: approval is for the change with fingerprint=%s, expected %s", protocol.ErrInvalidChange, approval.Fingerprint, expected)
	}
	return &approval.Approval, approval.Verify(change.BuildApprovalMessage())
}

// Rotation is a firm's signed request for new online keys.
type Rotation struct {
	Type    Type `json:"type"`
	Version int  `json:"version"`
	protocol.Rotation
}

// NewRotation returns the document for rotation.
func NewRotation(rotation *protocol.Rotation) *Rotation {
	return &Rotation{Type: TypeRotation, Version: protocol.Version, Rotation: *rotation}
}

// ParseRotation decodes a rotation document. It verifies no signature.
func ParseRotation(data []byte) (*protocol.Rotation, error) {
	var rotation Rotation
	if err := decodeStrictly(data, TypeRotation, &rotation); err != nil {
		return nil, err
	}
	if err := protocol.ValidateName(rotation.Record.Name); err != nil {
		return nil, fmt.Errorf("%w: rotation: %w", ErrInvalidDocument, err)
	}
	return &rotation.Rotation, nil
}

// ParseType returns the type of the document in data.
func ParseType(data []byte) (Type, error) {
	_, object, err := parseObject(data)
	documentType, _ := object["type"].(string)
	return Type(documentType), err
}

// Membership is a node's unsigned report on what the handovers do not show.
type Membership struct {
	MemberSetNumber uint32 `json:"member_set_number"`
	// NextMemberSetHash is the set that takes office at the end of this epoch, or nil.
	NextMemberSetHash *protocol.Hash `json:"next_member_set_hash"`
	// LeavingMembers are absent from that set. It is nil unless the network has gateways and the node has that set.
	LeavingMembers []protocol.MemberID `json:"leaving_members,omitzero"`
	// PendingChanges holds fingerprints, and PendingRotations member ids.
	PendingChanges   []protocol.Hash     `json:"pending_changes"`
	PendingRotations []protocol.MemberID `json:"pending_rotations"`
	Addresses        []MemberAddress     `json:"addresses"`
	// Notices lists recent requests that have not taken effect, oldest first.
	Notices []RequestNotice `json:"notices,omitempty"`
}

// The values of RequestNotice.Outcome.
const (
	// OutcomeDelayed is a request that missed an epoch and stays pending.
	OutcomeDelayed = "delayed"
	// OutcomeDropped is a request that can never take effect.
	OutcomeDropped = "dropped"
)

// RequestNotice says why a change, or the rotation of Member to KeySequence, has not taken effect.
type RequestNotice struct {
	Change      *protocol.Hash     `json:"change,omitempty"`
	Member      *protocol.MemberID `json:"member,omitempty"`
	KeySequence uint32             `json:"key_sequence,omitempty"`
	Outcome     string             `json:"outcome"`
	Reason      string             `json:"reason"`
}

// DescribeRequest returns a text that identifies the request.
func (notice RequestNotice) DescribeRequest() string {
	if notice.Member != nil {
		return fmt.Sprintf("rotation of member %d to key sequence %d", *notice.Member, notice.KeySequence)
	}
	return fmt.Sprintf("change %v", notice.Change)
}

// MemberAddress is where a member's node listens for peers.
type MemberAddress struct {
	Member  protocol.MemberID `json:"member"`
	Address string            `json:"address"`
}
