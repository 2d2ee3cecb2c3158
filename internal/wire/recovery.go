package wire

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Probe identifies one recovery of one process. A peer that is linked to two
// processes of a member returns that member's probes to both.
type Probe struct {
	Nonce     uint64
	ProcessID uint64
}

// Transcode implements [codec.Value].
func (m *Probe) Transcode(c *codec.Codec) {
	c.Uint64(&m.Nonce)
	c.Uint64(&m.ProcessID)
}

// ProbeAnswer is what a process says about another process's probe.
type ProbeAnswer struct {
	Nonce     uint64
	ProcessID uint64
	IsVoting  bool
	// HasMarker is set if the vote log matches its restart marker.
	HasMarker bool
}

// Transcode implements [codec.Value].
func (m *ProbeAnswer) Transcode(c *codec.Codec) {
	c.Uint64(&m.Nonce)
	c.Uint64(&m.ProcessID)
	c.Bool(&m.IsVoting)
	c.Bool(&m.HasMarker)
}

// ProbeReply is a signed answer, which the peer relays to the probing process.
type ProbeReply struct {
	Member    protocol.MemberID
	Answer    ProbeAnswer
	Signature protocol.Signature
}

// Transcode implements [codec.Value].
func (m *ProbeReply) Transcode(c *codec.Codec) {
	m.Member.Transcode(c)
	m.Answer.Transcode(c)
	m.Signature.Transcode(c)
}

// RecoveryRequest asks how far the receiver has come, after a start or a pause.
type RecoveryRequest struct {
	Probe
	// LogNonce identifies the requester's vote log. It is 0 if the requester cannot sign, and then changes no record.
	LogNonce uint64
	// HasRemoteSigner is set if the log is a remote signer's, whose process can end while the requester's links stay open.
	HasRemoteSigner bool
	// ConfirmedIDLimit is the NextMemberID of the latest member set in which the log was confirmed, or 0.
	ConfirmedIDLimit protocol.MemberID
}

// Transcode implements [codec.Value].
func (m *RecoveryRequest) Transcode(c *codec.Codec) {
	m.Probe.Transcode(c)
	m.ConfirmedIDLimit.Transcode(c)
	c.Uint64(&m.LogNonce)
	c.Bool(&m.HasRemoteSigner)
}

// RecoveryReply answers a request. The message's Progress holds the replier's round.
type RecoveryReply struct {
	Nonce         uint64
	IsPastHorizon bool
	// IsMatch is set if the replier's durable record of the requester equals the request's LogNonce.
	IsMatch bool
	// LatestStatement is the latest vote or proposal that the replier received from the requester.
	LatestStatement *protocol.SignedStatement
}

// Transcode implements [codec.Value].
func (m *RecoveryReply) Transcode(c *codec.Codec) {
	c.Uint64(&m.Nonce)
	c.Bool(&m.IsPastHorizon)
	c.Bool(&m.IsMatch)
	codec.Optional(c, &m.LatestStatement)
}

// ReportRequest asks for a [protocol.RoundReport] on behalf of a remote signer whose vote log is unconfirmed.
type ReportRequest struct {
	Nonce, LogNonce uint64
	// ConfirmedIDLimit is as in [RecoveryRequest].
	ConfirmedIDLimit protocol.MemberID
}

// Transcode implements [codec.Value].
func (m *ReportRequest) Transcode(c *codec.Codec) {
	m.ConfirmedIDLimit.Transcode(c)
	c.Uint64(&m.Nonce)
	c.Uint64(&m.LogNonce)
}

// NonceAnnouncement asks the receiver to record the nonce of a vote log that is confirmed for the member set MemberSetHash.
type NonceAnnouncement struct {
	MemberSetHash protocol.Hash
	LogNonce      uint64
	// Token is from the receiver's latest NonceStatus, or 0. Only an announcement with it replaces a record.
	Token uint64
	// HasRemoteSigner is as in a RecoveryRequest.
	HasRemoteSigner bool
}

// Transcode implements [codec.Value].
func (m *NonceAnnouncement) Transcode(c *codec.Codec) {
	m.MemberSetHash.Transcode(c)
	c.Uint64(&m.LogNonce)
	c.Uint64(&m.Token)
	c.Bool(&m.HasRemoteSigner)
}

// NonceStatus responds to an announcement, or to a request that gets no reply.
type NonceStatus struct {
	LogNonce uint64
	// Token, unless 0, lets the next announcement replace the record.
	Token uint64
	// IsMatch is set if LogNonce is recorded, and IsRefused if another linked process of the member has the recorded nonce.
	IsMatch, IsRefused bool
}

// Transcode implements [codec.Value].
func (m *NonceStatus) Transcode(c *codec.Codec) {
	c.Uint64(&m.LogNonce)
	c.Uint64(&m.Token)
	c.Bool(&m.IsMatch)
	c.Bool(&m.IsRefused)
}

// NonceRelease says that the process with LogNonce has halted, so that its links block no other process.
type NonceRelease struct{ LogNonce uint64 }

// Transcode implements [codec.Value].
func (m *NonceRelease) Transcode(c *codec.Codec) { c.Uint64(&m.LogNonce) }
