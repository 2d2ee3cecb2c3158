package wire

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Complaint carries the sender's complaint to the members that collect skip votes.
type Complaint struct {
	Complaint protocol.Complaint
	Share     protocol.VoteShare
}

// Transcode implements [codec.Value].
func (m *Complaint) Transcode(c *codec.Codec) {
	m.Complaint.Transcode(c)
	c.Fixed(m.Share[:])
}

// ComplaintCertificate is the aggregate complaint of at least half the members.
type ComplaintCertificate struct {
	Complaint protocol.Complaint
	Signers   protocol.Bitmap
	Signature protocol.VoteSignature
}

// Transcode implements [codec.Value].
func (m *ComplaintCertificate) Transcode(c *codec.Codec) {
	m.Complaint.Transcode(c)
	m.Signers.Transcode(c)
	m.Signature.Transcode(c)
}
