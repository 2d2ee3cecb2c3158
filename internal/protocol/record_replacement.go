package protocol

import "laketon.example/laketon/internal/protocol/codec"

// RecordReplacement asks Receiver to replace its record of Member by LogNonce. The holder of Member's keys signs it only
// while that vote log is confirmed in the member set MemberSetHash. Token is from Receiver, and shows when that was.
type RecordReplacement struct {
	MemberSetHash    Hash
	Member, Receiver MemberID
	LogNonce, Token  uint64
}

// Transcode implements [codec.Value].
func (replacement *RecordReplacement) Transcode(c *codec.Codec) {
	replacement.MemberSetHash.Transcode(c)
	replacement.Member.Transcode(c)
	replacement.Receiver.Transcode(c)
	c.Uint64(&replacement.LogNonce)
	c.Uint64(&replacement.Token)
}

// BuildMessage returns what the identity key signs.
func (replacement *RecordReplacement) BuildMessage(networkID Hash) []byte {
	return DomainReplacement.BuildMessage(&networkID, replacement)
}
