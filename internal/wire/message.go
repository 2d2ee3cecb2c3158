// Package wire defines the messages that members exchange. Decoding checks only
// their form; the receiver verifies signatures. The link authenticates the
// sender, so a message does not name it.
package wire

import (
	"reflect"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Body is the content of a message: a pointer to one of the types in bodyTypes.
type Body = codec.Value

type bodyType struct {
	reflect.Type
	// isBulk marks messages that may be large and must not delay votes.
	isBulk bool
	// isVersion2 marks messages that a peer of Version1 cannot decode.
	isVersion2 bool
}

// bodyTypes is indexed by a message's first byte. Entries are only ever appended.
var bodyTypes = []bodyType{
	{Type: reflect.TypeFor[Ticket]()},
	{Type: reflect.TypeFor[Anchor]()},
	{Type: reflect.TypeFor[Proposal]()},
	{Type: reflect.TypeFor[Vote]()},
	{Type: reflect.TypeFor[Certificate]()},
	{Type: reflect.TypeFor[ClockNotice]()},
	{Type: reflect.TypeFor[Seal]()},
	{Type: reflect.TypeFor[StampRoot]()},
	{Type: reflect.TypeFor[Status]()},
	{Type: reflect.TypeFor[SyncRequest]()},
	{Type: reflect.TypeFor[Chain](), isBulk: true},
	{Type: reflect.TypeFor[AuditRequest]()},
	{Type: reflect.TypeFor[AuditResponse](), isBulk: true},
	{Type: reflect.TypeFor[RecoveryRequest]()},
	{Type: reflect.TypeFor[RecoveryReply]()},
	{Type: reflect.TypeFor[Probe]()},
	{Type: reflect.TypeFor[ProbeReply]()},
	{Type: reflect.TypeFor[HistoryRequest]()},
	{Type: reflect.TypeFor[HistoryResponse](), isBulk: true},
	{Type: reflect.TypeFor[ClockRequest]()},
	{Type: reflect.TypeFor[ClockReply]()},
	{Type: reflect.TypeFor[CarryRequest]()},
	{Type: reflect.TypeFor[CarryProof]()},
	{Type: reflect.TypeFor[Resignation]()},
	{Type: reflect.TypeFor[SetRequests](), isBulk: true},
	{Type: reflect.TypeFor[SetOffer](), isBulk: true},
	{Type: reflect.TypeFor[MemberAddress](), isBulk: true},
	{Type: reflect.TypeFor[DirectoryRequest](), isBulk: true},
	{Type: reflect.TypeFor[Directory](), isBulk: true},
	{Type: reflect.TypeFor[Complaint](), isVersion2: true},
	{Type: reflect.TypeFor[ComplaintCertificate](), isVersion2: true},
	{Type: reflect.TypeFor[ForwardedProposal](), isVersion2: true},
	{Type: reflect.TypeFor[ProofOffer](), isVersion2: true},
	{Type: reflect.TypeFor[Citation](), isVersion2: true},
	{Type: reflect.TypeFor[Subscription](), isVersion2: true},
	{Type: reflect.TypeFor[ProposalRequest](), isVersion2: true},
	{Type: reflect.TypeFor[SetReadiness](), isBulk: true, isVersion2: true},
	{Type: reflect.TypeFor[HealthRequest](), isVersion2: true},
	{Type: reflect.TypeFor[HealthReport](), isVersion2: true},
	{Type: reflect.TypeFor[RelayedSeals](), isVersion2: true},
	// A release that lacks these kinds drops them without a penalty.
	{Type: reflect.TypeFor[ReportRequest](), isVersion2: true},
	{Type: reflect.TypeFor[protocol.RoundReport](), isVersion2: true},
	{Type: reflect.TypeFor[FrontierRequest](), isVersion2: true},
	{Type: reflect.TypeFor[FrontierResponse](), isVersion2: true},
}

var bodyKinds = func() map[reflect.Type]uint8 {
	kinds := make(map[reflect.Type]uint8, len(bodyTypes))
	for kind, entry := range bodyTypes {
		kinds[reflect.PointerTo(entry.Type)] = uint8(kind)
	}
	return kinds
}()

// Progress is how far a sender claims to have come. It is a hint: only a
// verified certificate moves the receiver.
type Progress struct {
	SetNumber uint32
	// Round is the sender's current round.
	Round uint64
	// Batch is the latest batch whose commit certificate the sender holds.
	Batch uint64
}

// IsAhead reports whether p claims a certificate that other lacks.
func (p Progress) IsAhead(other Progress) bool {
	return p.Batch > other.Batch || p.SetNumber == other.SetNumber && p.Round > other.Round
}

// Message is one frame. Messages are immutable once sent or decoded.
type Message struct {
	Progress Progress
	Body     Body
}

// IsBulk reports whether the message belongs in the lane for large messages.
func (message *Message) IsBulk() bool {
	return bodyTypes[bodyKinds[reflect.TypeOf(message.Body)]].isBulk
}

// GetMinVersion returns the lowest [Path.Version] to which the message may be sent.
func (message *Message) GetMinVersion() int {
	if bodyTypes[bodyKinds[reflect.TypeOf(message.Body)]].isVersion2 {
		return Version2
	}
	return Version1
}

// Transcode implements [codec.Value].
func (message *Message) Transcode(c *codec.Codec) {
	kind := bodyKinds[reflect.TypeOf(message.Body)]
	c.Uint8(&kind)
	c.Uint32(&message.Progress.SetNumber)
	c.Uint64(&message.Progress.Round)
	c.Uint64(&message.Progress.Batch)
	if int(kind) >= len(bodyTypes) {
		c.Fail("messageKind=%d, expected less than %d", kind, len(bodyTypes))
		return
	}
	if c.IsDecoding() {
		message.Body, _ = reflect.TypeAssert[Body](reflect.New(bodyTypes[kind].Type))
	}
	message.Body.Transcode(c)
}

// IsRecoveryReply reports whether frame has the kind of a [RecoveryReply], without decoding it.
func IsRecoveryReply(frame []byte) bool {
	return len(frame) > 0 && frame[0] == bodyKinds[reflect.TypeFor[*RecoveryReply]()]
}

// Decode returns the message that frame encodes.
func Decode(frame []byte) (*Message, error) {
	message := new(Message)
	if err := codec.Decode(frame, message); err != nil {
		return nil, err
	}
	return message, nil
}
