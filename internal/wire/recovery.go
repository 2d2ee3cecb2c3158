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

// Claimant describes the process that presents a log nonce.
type Claimant struct {
	// InstanceID is its entry in the receiver's [LinkSet].
	InstanceID uint64
	// HasRemoteSigner is set if the log is a remote signer's, whose process can end while the claimant's links stay open.
	HasRemoteSigner bool
	// LacksKeys is set if it cannot sign in its current member set, as on the new machine of a rotation.
	LacksKeys bool
}

// Transcode implements [codec.Value].
func (m *Claimant) Transcode(c *codec.Codec) {
	c.Uint64(&m.InstanceID)
	c.Bool(&m.HasRemoteSigner)
	c.Bool(&m.LacksKeys)
}

// RecoveryRequest asks how far the receiver has come, after a start, a pause or a silence.
type RecoveryRequest struct {
	Probe
	Claimant Claimant
	// LogNonce identifies the requester's vote log. It is 0 if the requester cannot sign, and then changes no record.
	LogNonce uint64
	// IsFencing makes the receiver a witness, whose record then confirms no other log. Otherwise the request is a query.
	IsFencing bool
	// Ballot orders the fencing requests of a member's logs. It is 0 if the requester lacks the keys in office, and in a query unless that raises the ballot of a confirmed log.
	Ballot uint64
	// Awaited asks for votes of the receiver, because the requester's own only complete a certificate.
	Awaited AwaitedVotes
}

// AwaitedVotes selects the votes that a recovering member needs from each other one. A value includes the lower ones.
type AwaitedVotes uint8

// A member with an incomplete vote log awaits abstentions, and one with an accepted risk skip votes too.
const (
	AwaitsNoVotes AwaitedVotes = iota
	AwaitsAbstentions
	AwaitsSkipVotes
)

// Transcode implements [codec.Value].
func (m *RecoveryRequest) Transcode(c *codec.Codec) {
	m.Probe.Transcode(c)
	m.Claimant.Transcode(c)
	c.Uint64(&m.LogNonce)
	c.Uint8((*uint8)(&m.Awaited))
	c.Bool(&m.IsFencing)
	c.Uint64(&m.Ballot)
}

// RecoveryReply answers a request. The message's Progress holds the replier's round.
type RecoveryReply struct {
	Nonce         uint64
	IsPastHorizon bool
	// IsFencing is that of the request unless its ballot was too low, and Record the replier's durable record of the requester after it.
	IsFencing   bool
	Record      uint64
	Reservation protocol.Reservation
	// LatestStatement is the latest vote or proposal that the replier received from the requester.
	LatestStatement *protocol.SignedStatement
}

// Transcode implements [codec.Value].
func (m *RecoveryReply) Transcode(c *codec.Codec) {
	c.Uint64(&m.Nonce)
	c.Bool(&m.IsPastHorizon)
	c.Bool(&m.IsFencing)
	c.Uint64(&m.Record)
	m.Reservation.Transcode(c)
	codec.Optional(c, &m.LatestStatement)
}

// ReservationRenewal reserves further rounds of the sender's member set for the receiver's vote log with LogNonce.
type ReservationRenewal struct {
	LogNonce    uint64
	Reservation protocol.Reservation
}

// Transcode implements [codec.Value].
func (m *ReservationRenewal) Transcode(c *codec.Codec) {
	c.Uint64(&m.LogNonce)
	m.Reservation.Transcode(c)
}

// ReservationRelay asks for signed renewals for the vote log of Requester with LogNonce, through the member that passes it on to some of Targets.
type ReservationRelay struct {
	Requester protocol.MemberID
	LogNonce  uint64
	// Targets is in ascending order. It is empty once the request has been passed on.
	Targets []protocol.MemberID
}

// Transcode implements [codec.Value].
func (m *ReservationRelay) Transcode(c *codec.Codec) {
	m.Requester.Transcode(c)
	c.Uint64(&m.LogNonce)
	codec.Slice(c, &m.Targets, protocol.MaxMemberCount)
}

// ReportRequest is a [RecoveryRequest] on behalf of a remote signer whose vote log is unconfirmed. It asks for a [protocol.RoundReport].
type ReportRequest RecoveryRequest

// Transcode implements [codec.Value].
func (m *ReportRequest) Transcode(c *codec.Codec) { (*RecoveryRequest)(m).Transcode(c) }

// NonceAnnouncement asks the receiver to record the nonce of a vote log that is confirmed for the member set MemberSetHash.
type NonceAnnouncement struct {
	MemberSetHash protocol.Hash
	Claimant      Claimant
	LogNonce      uint64
	// Token is from the receiver's latest NonceStatus, or 0. Only an announcement with it replaces a record.
	Token uint64
	// Signature is that of a [protocol.RecordReplacement]. It is present only with a token.
	Signature protocol.Signature
}

// Transcode implements [codec.Value].
func (m *NonceAnnouncement) Transcode(c *codec.Codec) {
	m.MemberSetHash.Transcode(c)
	m.Claimant.Transcode(c)
	c.Uint64(&m.LogNonce)
	if c.Uint64(&m.Token); m.Token != 0 {
		m.Signature.Transcode(c)
	}
}

// NonceStatus responds to an announcement, or to a request that gets no reply.
type NonceStatus struct {
	LogNonce uint64
	// Token, unless 0, lets the next announcement replace Record.
	Token, Record uint64
	// IsRefused is set, and Record unknown, if another process of the member is linked and may be signing.
	IsRefused bool
	// IsOwnerSilent is set with IsRefused if that process has not responded since, as after a power loss or during a pause.
	IsOwnerSilent bool
}

// Transcode implements [codec.Value].
func (m *NonceStatus) Transcode(c *codec.Codec) {
	c.Uint64(&m.LogNonce)
	c.Uint64(&m.Token)
	c.Uint64(&m.Record)
	c.Bool(&m.IsRefused)
	c.Bool(&m.IsOwnerSilent)
}

// NonceRelease says that the process with InstanceID has halted, so that its links block no other process.
type NonceRelease struct{ InstanceID uint64 }

// Transcode implements [codec.Value].
func (m *NonceRelease) Transcode(c *codec.Codec) { c.Uint64(&m.InstanceID) }
