package protocol

import "laketon.example/laketon/internal/protocol/codec"

// Complaint says that a round's coordinator is late. The vote key signs it. It conflicts with
// nothing and is never stored, and those of half the members only prompt the round's skip votes.
type Complaint struct {
	MemberSetHash Hash
	Round         uint64
}

// Transcode implements [codec.Value].
func (complaint *Complaint) Transcode(c *codec.Codec) {
	complaint.MemberSetHash.Transcode(c)
	c.Uint64(&complaint.Round)
}

// BuildMessage returns the bytes that a member of network networkID signs.
func (complaint *Complaint) BuildMessage(networkID Hash) []byte {
	return DomainComplaint.BuildMessage(&networkID, complaint)
}
