package wire

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Limits on the lists in membership messages.
const (
	MaxRotationCount          = 512
	MaxDirectoryHandoverCount = 64
	// MaxReadinessSignatureCount admits a full member set and as many joiners.
	MaxReadinessSignatureCount = 2 * protocol.MaxMemberCount
)

// SetRequests holds what owners have signed for a next member set: at most one
// change, and rotations. As a message it spreads requests that are pending.
type SetRequests struct {
	Change    *protocol.ApprovedChange
	Rotations []protocol.Rotation
}

// Transcode implements [codec.Value].
func (m *SetRequests) Transcode(c *codec.Codec) {
	codec.Optional(c, &m.Change)
	codec.Slice(c, &m.Rotations, MaxRotationCount)
}

// ReadinessSignature is one node's signature of a [protocol.Readiness].
type ReadinessSignature struct {
	IdentityKey protocol.PublicKey
	Signature   protocol.Signature
}

// Transcode implements [codec.Value].
func (m *ReadinessSignature) Transcode(c *codec.Codec) {
	m.IdentityKey.Transcode(c)
	m.Signature.Transcode(c)
}

// SetReadiness carries the readiness of members and of firms that join. It also asks the recipient for its own.
type SetReadiness struct {
	protocol.Readiness
	Signatures []ReadinessSignature
}

// Transcode implements [codec.Value].
func (m *SetReadiness) Transcode(c *codec.Codec) {
	m.MemberSetHash.Transcode(c)
	m.Seed.Transcode(c)
	codec.Slice(c, &m.Signatures, MaxReadinessSignatureCount)
}

// ReadinessRequest is a query for the [SetReadiness] of a node that waits to be admitted.
type ReadinessRequest struct {
	SetNumber uint32
	Seed      protocol.Hash
	// NeedsMarker is set while the other ready members of the next set are too few to be the witnesses of a node without a restart marker.
	NeedsMarker bool
}

// Transcode implements [codec.Value].
func (m *ReadinessRequest) Transcode(c *codec.Codec) {
	c.Uint32(&m.SetNumber)
	m.Seed.Transcode(c)
	c.Bool(&m.NeedsMarker)
}

// ApplicantRequest is a [ReadinessRequest] that also identifies the record which the change admits.
type ApplicantRequest struct {
	ReadinessRequest
	Checksums protocol.KeyChecksums
}

// Transcode implements [codec.Value].
func (m *ApplicantRequest) Transcode(c *codec.Codec) {
	c.Constant("queryType", queryApplicant)
	m.ReadinessRequest.Transcode(c)
	m.Checksums.Transcode(c)
}

// OfferStep is the meaning of a [SetOffer].
type OfferStep uint8

// The steps by which a coordinator makes sure that voters hold a set before it names it.
const (
	// StepOffer announces a set.
	StepOffer OfferStep = iota
	// StepFetch asks for its requests.
	StepFetch
	// StepSupply carries its requests.
	StepSupply
	// StepAcknowledge says that the sender has verified and stored it.
	StepAcknowledge
)

// SetOffer is one step of the exchange about a candidate for the next member set.
type SetOffer struct {
	Step          OfferStep
	MemberSetHash protocol.Hash
	// Requests is present only in StepSupply.
	Requests SetRequests
}

// Transcode implements [codec.Value].
func (m *SetOffer) Transcode(c *codec.Codec) {
	if c.Uint8((*uint8)(&m.Step)); m.Step > StepAcknowledge {
		c.Fail("offerStep=%d, expected at most %d", m.Step, StepAcknowledge)
	}
	if m.MemberSetHash.Transcode(c); m.Step == StepSupply {
		m.Requests.Transcode(c)
	}
}

// MemberAddress is an address record with the member whose identity key signed it.
type MemberAddress struct {
	Member protocol.MemberID
	Record protocol.AddressRecord
}

// Transcode implements [codec.Value].
func (m *MemberAddress) Transcode(c *codec.Codec) {
	m.Member.Transcode(c)
	m.Record.Transcode(c)
}

// DirectoryRequest asks for a [Directory] with what the sender lacks.
type DirectoryRequest struct {
	// SetNumber is that of the sender's latest member set.
	SetNumber uint32
	// HasNamedSet is set if the sender holds the set that a header names as the next.
	HasNamedSet bool
	// AddressDigest summarizes the sender's address records.
	AddressDigest protocol.Hash
}

// Transcode implements [codec.Value].
func (m *DirectoryRequest) Transcode(c *codec.Codec) {
	c.Constant("queryType", queryDirectory)
	c.Uint32(&m.SetNumber)
	c.Bool(&m.HasNamedSet)
	m.AddressDigest.Transcode(c)
}

// NamedSet is a member set that a certified header names but that is not yet in office.
type NamedSet struct {
	Certificate protocol.LeaderCertificate
	Requests    SetRequests
}

// Transcode implements [codec.Value].
func (m *NamedSet) Transcode(c *codec.Codec) {
	m.Certificate.Transcode(c)
	m.Requests.Transcode(c)
}

// Directory tells who the members are and where they listen. All of it but HasMore verifies by itself.
type Directory struct {
	// Handovers is in ascending order, and HasMore is set if the sender holds later ones.
	Handovers []protocol.Handover
	HasMore   bool
	Named     *NamedSet
	// Addresses holds records that replace those of the genesis.
	Addresses []MemberAddress
}

// Transcode implements [codec.Value].
func (m *Directory) Transcode(c *codec.Codec) {
	codec.Slice(c, &m.Handovers, MaxDirectoryHandoverCount)
	c.Bool(&m.HasMore)
	codec.Optional(c, &m.Named)
	codec.Slice(c, &m.Addresses, protocol.MaxMemberCount)
}

// HandoverDigest states which handovers the sender trusts. It counts only on a link with the sender's current key.
type HandoverDigest struct {
	SetNumber uint32
	// Digest covers the header hashes of the handovers to the member sets 1 to SetNumber.
	Digest protocol.Hash
	// IsReply marks the response to a digest that differed.
	IsReply bool
}

// Transcode implements [codec.Value].
func (m *HandoverDigest) Transcode(c *codec.Codec) {
	c.Uint32(&m.SetNumber)
	m.Digest.Transcode(c)
	c.Bool(&m.IsReply)
}
