package protocol

import "laketon.example/laketon/internal/protocol/codec"

// RoundReport is a member's signed statement that it was in Round after it had learned Nonce. It cannot conflict with anything.
type RoundReport struct {
	MemberSetHash Hash
	Member        MemberID
	// Requester is the member whose remote signer drew Nonce. A report with Nonce 0 answers no request, and only renews Reservation.
	Requester MemberID
	Nonce     uint64
	Round     uint64
	// LogNonce identifies that signer's vote log. Record is Member's durable record of Requester after a fencing request or a query with it.
	LogNonce, Record uint64
	IsFencing        bool
	Reservation      Reservation
	Signature        Signature
}

// Transcode implements [codec.Value].
func (report *RoundReport) Transcode(c *codec.Codec) {
	report.MemberSetHash.Transcode(c)
	report.Member.Transcode(c)
	report.Requester.Transcode(c)
	c.Uint64(&report.Nonce)
	c.Uint64(&report.Round)
	c.Uint64(&report.LogNonce)
	c.Uint64(&report.Record)
	c.Bool(&report.IsFencing)
	report.Reservation.Transcode(c)
	report.Signature.Transcode(c)
}

// BuildMessage returns what the identity key signs: the report with a zero signature.
func (report *RoundReport) BuildMessage(networkID Hash) []byte {
	unsigned := *report
	unsigned.Signature = Signature{}
	return DomainReport.BuildMessage(&networkID, &unsigned)
}
