package local

import (
	"time"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// Instant is one reading of a member's two clocks.
type Instant = protocol.Instant

// Actions is the work that the caller of Engine.AdvanceState must perform.
type Actions struct {
	// Horizon, if set, goes to Signer.RecordHorizon before SignRequests.
	Horizon *signer.Position
	// SignerHorizon, if set, goes to a remote signer before SignRequests. Unlike Horizon, it is not logged.
	SignerHorizon *signer.Position
	// IsGrantOutdated makes the holder of a lease request another grant, for which its signer has to confirm its log again.
	IsGrantOutdated bool
	// ProbeReply, if set, is a valid answer by another process with this member's key. It goes to the
	// remote signer. A node without the lease learns from it that another node has taken over.
	ProbeReply *wire.ProbeReply
	// RoundReports are unverified, and go to the remote signer after Certificates.
	RoundReports []*protocol.RoundReport
	// NonceBatch, if set, goes to restart.RecordPresentations, and returns through Engine.HandleNonceBatch even after a failure.
	NonceBatch *restart.Batch
	// SignRequests go to Signer.Sign in order. Each result returns through
	// Engine.HandleSigned; a refusal needs no event.
	SignRequests []signer.Request
	// UnloggedRequests go to Signer.SignUnlogged. Each result returns through
	// Engine.HandleUnlogged; a failure needs no event.
	UnloggedRequests []signer.UnloggedRequest
	// Jobs run away from the engine's goroutine. Each returns through Engine.HandleVerified, in any order.
	Jobs  []verify.Job
	Sends []Send
	// Votes holds the votes that this member has signed, including those that were too late to be sent.
	// A commit vote may be held until its header's time, so nobody sends one from here before its certificate exists.
	Votes []*wire.Message
	// Commits is in ascending order of batch, with a gap after a catch-up.
	Commits []Commit
	// StampResults repeats each of Commits with the outcome of this member's stamp root. That
	// is later than Commits while a lost stamp path is fetched, but before the next tree is cut.
	StampResults []Commit
	// Certificates holds newly verified prepare, commit and skip certificates.
	Certificates []RoundCertificate
	// Statements holds the verified proposals and seals that the member acts on, to be kept as evidence.
	Statements []*protocol.SignedStatement
	// Proofs holds verified proofs that came with a proposal or an offer, to be kept as evidence.
	Proofs []*protocol.Evidence
	// AwaitsProofSync is set if a prepare vote waits until a proof is durable.
	AwaitsProofSync bool
	// Seals holds newly verified seals of batches that are still open.
	Seals []VerifiedSeal
	// Leaderless holds rounds that failed or have no quorum so far.
	Leaderless []LeaderlessRound
	// MissingSet, if set, is to be fetched and supplied through Engine.SetCandidates.
	MissingSet *MissingSet
	// OmittedSet, if set, is a candidate that its coordinator has not named. The caller
	// sends that coordinator everything that it needs to hold the candidate too.
	OmittedSet *MissingSet
	// Fork, if set, proves that more than f members are faulty.
	Fork *safety.Fork
	// Deadline is the monotonic time of the next call, unless an event comes first.
	Deadline time.Duration
}

// Send is a message for other members. Delivery is not required.
type Send struct {
	To       []protocol.MemberID
	Message  *wire.Message
	Delivery wire.Delivery
}

// Commit is a verified leader certificate. The other fields are set in [Actions.StampResults].
type Commit struct {
	Certificate *protocol.LeaderCertificate
	// StampPath, if set, leads from this member's stamp root for the batch to
	// the header's stamps root.
	StampPath *protocol.Path
	// IsPathFromAudit means that StampPath did not come with the coordinator's proposal.
	IsPathFromAudit bool
	// IsStampRootIgnored means that there is no path, although the root was sent
	// before the slot to the coordinator that then certified the batch.
	IsStampRootIgnored bool
	// IsOnSchedule means that the header is recent, and was certified in its
	// first round for the slot after its parent's, however late it arrived here.
	IsOnSchedule bool
}

// RoundCertificate is a verified quorum vote of the member set SetNumber.
type RoundCertificate struct {
	SetNumber uint32
	*protocol.SignedStatement
}

// VerifiedSeal is a valid seal by the leader of Header.
type VerifiedSeal struct {
	Header *protocol.Header
	Claim  protocol.SealClaim
	// Availability is nil unless the member set of Header requires it.
	Availability *protocol.Availability
}

// LeaderlessRound is a report that is not final: a header that was prepared in
// the round may still be committed by a repeat.
type LeaderlessRound struct {
	Round  uint64
	Reason Reason
}

// Reason explains a state other than voting, or a leaderless round.
type Reason string

// MissingSet is a member set that either this member or Coordinator lacks.
type MissingSet struct {
	Hash        protocol.Hash
	Coordinator protocol.MemberID
}
