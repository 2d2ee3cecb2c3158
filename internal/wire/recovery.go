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
}

// Transcode implements [codec.Value].
func (m *ProbeAnswer) Transcode(c *codec.Codec) {
	c.Uint64(&m.Nonce)
	c.Uint64(&m.ProcessID)
	c.Bool(&m.IsVoting)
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
type RecoveryRequest struct{ Probe }

// RecoveryReply answers a request. The message's Progress holds the replier's round.
type RecoveryReply struct {
	Nonce         uint64
	IsPastHorizon bool
	// LatestStatement is the latest vote or proposal that the replier received from the requester.
	LatestStatement *protocol.SignedStatement
}

// Transcode implements [codec.Value].
func (m *RecoveryReply) Transcode(c *codec.Codec) {
	c.Uint64(&m.Nonce)
	c.Bool(&m.IsPastHorizon)
	codec.Optional(c, &m.LatestStatement)
}

// ReportRequest asks for a [protocol.RoundReport] on behalf of a remote signer whose vote log is unconfirmed.
type ReportRequest struct{ Nonce uint64 }

// Transcode implements [codec.Value].
func (m *ReportRequest) Transcode(c *codec.Codec) { c.Uint64(&m.Nonce) }
