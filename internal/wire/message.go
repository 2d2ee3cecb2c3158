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
	{Type: reflect.TypeFor[Complaint]()},
	{Type: reflect.TypeFor[ComplaintCertificate]()},
	{Type: reflect.TypeFor[ForwardedProposal]()},
	{Type: reflect.TypeFor[ProofOffer]()},
	{Type: reflect.TypeFor[Citation]()},
	{Type: reflect.TypeFor[Subscription]()},
	{Type: reflect.TypeFor[ProposalRequest]()},
	{Type: reflect.TypeFor[SetReadiness](), isBulk: true},
	{Type: reflect.TypeFor[HealthRequest]()},
	{Type: reflect.TypeFor[HealthReport]()},
	{Type: reflect.TypeFor[RelayedSeals]()},
	{Type: reflect.TypeFor[ReportRequest]()},
	{Type: reflect.TypeFor[protocol.RoundReport]()},
	{Type: reflect.TypeFor[FrontierRequest]()},
	{Type: reflect.TypeFor[FrontierResponse]()},
	{Type: reflect.TypeFor[NonceAnnouncement]()},
	{Type: reflect.TypeFor[NonceStatus]()},
	{Type: reflect.TypeFor[NonceRelease]()},
	{Type: reflect.TypeFor[VoteSum]()},
	{Type: reflect.TypeFor[GroupSum]()},
	{Type: reflect.TypeFor[RepeatRequest]()},
	{Type: reflect.TypeFor[AnchorBundle]()},
	{Type: reflect.TypeFor[ReleaseRequest]()},
	{Type: reflect.TypeFor[ReleaseReply]()},
	{Type: reflect.TypeFor[NodesAnnouncement]()},
	{Type: reflect.TypeFor[HandoverDigest]()},
	{Type: reflect.TypeFor[ReservationRenewal]()},
	{Type: reflect.TypeFor[ReservationRelay]()},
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

// HasBodyType reports whether frame has the kind of a message with a body of type T, without decoding it.
func HasBodyType[T Body](frame []byte) bool {
	return len(frame) > 0 && frame[0] == bodyKinds[reflect.TypeFor[T]()]
}

// IsRecoveryReply reports whether frame has the kind of a [RecoveryReply].
func IsRecoveryReply(frame []byte) bool { return HasBodyType[*RecoveryReply](frame) }

// Decode returns the message that frame encodes.
func Decode(frame []byte) (*Message, error) {
	message := new(Message)
	if err := codec.Decode(frame, message); err != nil {
		return nil, err
	}
	return message, nil
}
