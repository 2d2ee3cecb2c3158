package evidence

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Received is an unverified statement as it arrived.
type Received struct {
	From protocol.MemberID
	// CitedSigner is set if From has forwarded the statement, and does not vouch for its signature.
	CitedSigner *protocol.MemberID
	Statement   protocol.Statement
	// Signature is as in [Record].
	Signature protocol.VoteShare
	// Certificate, if set, is a certificate or a leaver's upload of Statement, and replaces CitedSigner and Signature.
	Certificate *protocol.SignedStatement
}

// isPartialAbstention reports whether received holds abstentions below their threshold, which are no evidence.
func (received *Received) isPartialAbstention() bool {
	return received.Statement.Type == protocol.TypeAbstain && (received.Certificate == nil || !received.Certificate.IsCertificate())
}

// isPartialSum reports whether received is a relayed vote, or a sum of votes below their threshold.
func (received *Received) isPartialSum() bool {
	return received.Certificate != nil && received.Statement.Type.IsVote() && !received.Certificate.IsCertificate()
}

// The tags of an encoded [Received].
const (
	receivedFirstHand uint8 = iota
	receivedCited
	receivedCertificate
)

// Transcode implements [codec.Value].
func (received *Received) Transcode(c *codec.Codec) {
	received.From.Transcode(c)
	tag := receivedFirstHand
	if received.Certificate != nil {
		tag = receivedCertificate
	} else if received.CitedSigner != nil {
		tag = receivedCited
	}
	c.Uint8(&tag)
	if c.IsDecoding() {
		*received = Received{From: received.From}
	}
	switch tag {
	case receivedFirstHand:
	case receivedCited:
		if c.IsDecoding() {
			received.CitedSigner = new(protocol.MemberID)
		}
		received.CitedSigner.Transcode(c)
	case receivedCertificate:
		if c.IsDecoding() {
			received.Certificate = new(protocol.SignedStatement)
		}
		received.Certificate.Transcode(c)
		if c.IsDecoding() {
			received.Statement = received.Certificate.Statement
		}
		return
	default:
		c.Fail("tag=%d, expected at most %d", tag, receivedCertificate)
	}
	received.Statement.Transcode(c)
	c.Fixed(received.Signature[:])
}
