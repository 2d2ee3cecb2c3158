// Package recovery keeps a restarted member from contradicting itself.
//
// A member's disk may be empty or restored from a backup, so after a start or a
// long pause it finds a horizon: a round at or above any that it can have signed in.
//
// If it signed in round x, it held a certificate for x-1, whose signers held one
// for x-2. Any quorum of other members that are past their own horizons includes
// an honest such signer, which is in round x-1 or later. So one more than the
// highest round among such replies is at least x.
//
// If the cluster cannot advance without the member, it signs skip votes up to its horizon. With a confirmed vote log,
// the log prevents a conflict. Otherwise the member first needs replies from a quorum of others, voting or not.
// They include an honest signer of each certificate that it has held, whose own log has kept its round.
// journal/bug-restored-snapshot.md has the argument and its limit.
package recovery

import (
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

const (
	// fallbackDelay, in periods, is how long a member waits before it trusts its vote log.
	fallbackDelay = 4
	// ProbeDelay is how long a member signs nothing, so that a second process is found even if rounds pass the horizon at once.
	ProbeDelay = 500 * time.Millisecond
	// sampleSize is how many peers are asked again in each period, or each ProbeDelay if that is longer.
	// While the round stays the same, as when all members start, the interval doubles up to maxBackoffCount times.
	sampleSize      = 64
	maxBackoffCount = 3
	// resentVoteCount is how many of the latest logged votes a stalled cluster may need.
	resentVoteCount = 3
)

// VoteLog is what a recovery needs to know about the signer's log. No method does I/O.
type VoteLog interface {
	IsLost() bool
	GetFloor() signer.Position
	GetMinSetNumber() uint32
	IsRiskAccepted() bool
	IsConfirmed(setNumber uint32) bool
	Contains(position signer.Position, statement protocol.Statement) bool
}

type reply struct {
	round         uint64
	isPastHorizon bool
	// lowestRound is the lowest that the peer has claimed in this recovery.
	lowestRound uint64
}

// progress is the state of one recovery.
type progress struct {
	startedAt, nextAskAt time.Duration
	// askCount is the number of requests that were repeated in askedRound.
	askedRound uint64
	askCount   int
	replies    map[*local.Peer]reply
	// verifying holds the peers whose reply waits for a signature check.
	verifying map[*local.Peer]bool
	// HasQuorum is set once the member has caught up with a quorum of replies, its own included.
	HasQuorum bool
	// pending is the latest round that lacked both a skip and an applied commit certificate when HasQuorum was set.
	// An earlier process may have delivered its commit certificate, which a power loss then dropped everywhere.
	pending signer.Position
	// horizon is nil until it is taken, and fixed from then on.
	horizon *signer.Position
	// IsPast is set once the member's round is above the horizon.
	IsPast bool
	// recordedFloor is the latest floor by which this recovery has confirmed the vote log.
	recordedFloor signer.Position
	// maySkip allows skip votes up to the horizon, as far as the vote log permits them.
	maySkip bool
	// inherited is the horizon that a remote signer already has.
	inherited *signer.Position
	reports   reportCollection
	// takenOverAt is the round in which the member adopted inherited.
	takenOverAt signer.Position
	// wasCurrent is set if only the signer's absence began this recovery, so that the member has missed no certificate.
	wasCurrent bool
}

// Recovery decides what a member may sign.
type Recovery struct {
	member *local.Member
	log    VoteLog
	// Probe identifies this process and its current recovery.
	Probe wire.Probe
	progress
	// isLogContradicted is set by a valid statement of this member that its vote log lacks.
	isLogContradicted bool
	// loggedVotes and loggedSeals hold the latest from before the start.
	loggedVotes, loggedSeals []signer.Request
	peers                    local.PeerMap[peerRecord]
	// Suspension is set while the node lacks the lease of its remote signer, and hasLease while it holds it.
	Suspension local.Reason
	hasLease   bool
	// nextRelayAt limits the probe replies that go to a remote signer.
	nextRelayAt time.Duration
	probeChecks *admission.Quota
}

// New returns the recovery of member, which StartRecovery begins.
func New(member *local.Member, log VoteLog) *Recovery {
	return &Recovery{member: member, log: log, Probe: wire.Probe{ProcessID: member.Random.Uint64()}, probeChecks: admission.NewQuota(probeCheckRate, admission.Rate{})}
}

// StartRecovery forgets the horizon, and asks every linked member.
func (r *Recovery) StartRecovery() {
	m := r.member
	if !r.hasLease {
		r.Probe.Nonce = m.Random.Uint64()
	}
	r.progress = progress{
		startedAt: m.Now.Monotonic, nextAskAt: m.Now.Monotonic + r.getAskInterval(),
		replies: make(map[*local.Peer]reply), verifying: make(map[*local.Peer]bool),
	}
	r.askPeers(len(m.Members))
}

// RestoreStatement supplies a logged statement, oldest first. Seals are sent again, and votes if the cluster cannot advance without them.
func (r *Recovery) RestoreStatement(request signer.Request) {
	if request.Statement.Type.IsVote() {
		r.loggedVotes = local.AppendBounded(r.loggedVotes, request, resentVoteCount)
	} else if request.Statement.Type == protocol.TypeSeal {
		r.loggedSeals = local.AppendBounded(r.loggedSeals, request, protocol.MaxSealLag)
	}
}

func (r *Recovery) isSigningAllowed() bool {
	return r.member.HaltReason == "" && r.horizon != nil && r.member.Now.Monotonic >= r.startedAt+ProbeDelay
}

// IsAboveHorizon reports whether no earlier process can have signed at position.
func (r *Recovery) IsAboveHorizon(position signer.Position) bool {
	return r.horizon != nil && r.horizon.IsBefore(position)
}

// MaySignAt reports whether the member may sign any new statement at position.
func (r *Recovery) MaySignAt(position signer.Position) bool {
	return r.isSigningAllowed() && r.IsAboveHorizon(position)
}

// MaySign reports whether the member may sign a new statement of the given type in its current round.
func (r *Recovery) MaySign(statementType protocol.StatementType) bool {
	return r.member.HasKeys && (r.MaySignAt(r.member.GetPosition()) || statementType == protocol.TypeSkip && r.maySkip && r.isSigningAllowed())
}

func (r *Recovery) askPeers(maxCount int) {
	isUnanswered := func(peer *local.Peer) bool { return peer.IsMember() && !r.hasFinalReply(peer) }
	r.member.SendStream(&wire.RecoveryRequest{Probe: r.Probe}, r.member.SamplePeers(maxCount, isUnanswered)...)
}

// HandleNewLink asks a member that has just linked.
func (r *Recovery) HandleNewLink(peer *local.Peer) {
	if probe := r.peers.GetState(peer).probe; probe != nil {
		// A second process may be reported after its request has arrived.
		r.ReturnProbe(peer, *probe)
	}
	if r.horizon == nil && peer.IsMember() {
		r.member.SendStream(&wire.RecoveryRequest{Probe: r.Probe}, peer)
	}
}

// HandleReply counts the reply of a member at claimed, once the statement that it shows has been held against the vote log.
func (r *Recovery) HandleReply(sender *local.Peer, claimed wire.Progress, message *wire.RecoveryReply) {
	m := r.member
	if r.IsPast || message.Nonce != r.Probe.Nonce || claimed.SetNumber != m.Verifier.MemberSet.Number || r.verifying[sender] {
		return
	}
	if statement := message.LatestStatement; statement != nil && !r.isLogContradicted && r.isUnlogged(m.Verifier, statement) {
		job, verifying := &verify.StatementJob{Verifier: m.Verifier, Statement: statement}, r.verifying
		verifying[sender] = true
		m.StartJob(job, func() {
			if delete(verifying, sender); !job.IsValid {
				m.MarkOffender(sender)
				return
			}
			r.CheckStatement(job.Verifier, statement)
			r.HandleReply(sender, claimed, message)
		})
		return
	}
	// A later round does not replace a claim, or a member that is catching up would never reach one.
	if held, hasReplied := r.replies[sender]; !held.isPastHorizon || !r.hasFinalReply(sender) && claimed.Round < held.round {
		if !hasReplied {
			held.lowestRound = claimed.Round
		}
		r.replies[sender] = reply{round: claimed.Round, isPastHorizon: message.IsPastHorizon, lowestRound: min(held.lowestRound, claimed.Round)}
	}
}

// hasFinalReply reports whether peer need not be asked again. A round that this member has not reached
// may be lost, with its certificate, in a power loss. Until a quorum has replied at all, any reply will do.
func (r *Recovery) hasFinalReply(peer *local.Peer) bool {
	held, hasReplied := r.replies[peer]
	return (held.isPastHorizon || hasReplied && !r.HasQuorum) && held.round <= r.member.Round
}

// CheckStatement holds a verified statement against the vote log.
func (r *Recovery) CheckStatement(verifier *protocol.Verifier, statement *protocol.SignedStatement) {
	r.isLogContradicted = r.isLogContradicted || r.isUnlogged(verifier, statement)
}

// isUnlogged reports whether, during a recovery, statement names this member as a signer although the vote log lacks it.
func (r *Recovery) isUnlogged(verifier *protocol.Verifier, statement *protocol.SignedStatement) bool {
	index, isMember := verifier.MemberSet.FindIndex(r.member.Self.ID)
	position := signer.Position{SetNumber: verifier.MemberSet.Number, Round: statement.Round}
	return !r.IsPast && isMember && statement.Signers.Contains(index) && statement.Type != protocol.TypeSeal &&
		statement.MemberSetHash == verifier.MemberSetHash && !r.log.Contains(position, statement.Statement)
}

func (r *Recovery) isLogTrusted() bool {
	isIncomplete := r.isLogContradicted || r.doesFloorCoverHandover()
	return !r.log.IsLost() && (!isIncomplete || r.log.IsRiskAccepted())
}

// IsLogLost reports whether only a quorum of voting members can give this one its horizon.
func (r *Recovery) IsLogLost() bool { return r.horizon == nil && !r.isLogTrusted() }

// IsAwaitingWitnesses reports whether the vote log may have been rolled back, and too few other members have replied.
func (r *Recovery) IsAwaitingWitnesses() bool {
	if r.horizon != nil {
		return false
	}
	m := r.member
	replyCount, _ := r.countReplies()
	if r.isLossAccepted() && m.Head.Certificate == nil {
		// After a restore of every member, a single one may hold the history.
		return replyCount+1 < m.Verifier.GetMemberCount()
	}
	return !r.log.IsConfirmed(m.Verifier.MemberSet.Number) && (r.hasLease || replyCount < m.Verifier.QuorumSize)
}

// isLossAccepted reports whether the operator has accepted the risk for a log with a floor, which every recreated log has.
func (r *Recovery) isLossAccepted() bool {
	return r.log.IsRiskAccepted() && r.log.GetFloor() != signer.Position{}
}

// FindConfirmingFloor returns a floor that covers all that an earlier process with horizon can have signed. It fails until every
// batch with an open seal is above horizon: a quorum has then durably passed the floor, and no vote or seal below it is needed.
func FindConfirmingFloor(state *safety.State, horizon signer.Position) (floor signer.Position, isFound bool) {
	oldest := state.FindBatch(state.Child.Batch - min(state.Child.Batch, uint64(state.GetParameters().SealLag)))
	if oldest == nil || !horizon.IsBefore(oldest.GetPosition()) {
		return signer.Position{}, false
	}
	if setNumber := oldest.GetPosition().SetNumber; setNumber > horizon.SetNumber {
		return signer.Position{SetNumber: setNumber}, true
	}
	return horizon, true
}

// MayPrecedeStart reports whether header can have been certified before the monotonic time startedAt. If it is a handover, a horizon
// of its set can come from holders of retired keys.
func MayPrecedeStart(header *protocol.Header, parameters protocol.Parameters, now local.Instant, startedAt time.Duration) bool {
	return signer.MayPrecedeTime(header, parameters, now.GetUnixMillis()-(now.Monotonic-startedAt).Milliseconds())
}

// DoesHorizonOutlast reports whether the horizon also holds in the member set to which handover leads.
func (r *Recovery) DoesHorizonOutlast(handover *safety.Batch) bool {
	retired := handover.Verifier.MemberSet
	return r.IsAboveHorizon(handover.GetPosition()) &&
		(r.log.IsConfirmed(retired.Number+1) || !MayPrecedeStart(handover.Header, retired.Parameters, r.member.Now, r.startedAt))
}

// confirmLog lets a restart on the same boot do without witnesses.
func (r *Recovery) confirmLog() {
	if m := r.member; !r.hasLease && m.HaltReason == "" && !r.log.IsConfirmed(m.Verifier.MemberSet.Number) {
		if floor, isFound := FindConfirmingFloor(m.State, *r.horizon); isFound && r.recordedFloor.IsBefore(floor) {
			m.Actions.Horizon, r.recordedFloor = new(floor), floor
		}
	}
}

// doesFloorCoverHandover reports whether the vote log was recreated with a horizon of an earlier
// member set that reaches that set's handover. The lost votes may then include some of a later set.
func (r *Recovery) doesFloorCoverHandover() bool {
	m, floor := r.member, r.log.GetFloor()
	return floor.SetNumber < m.Verifier.MemberSet.Number && floor.Round >= m.Trust.ListHandovers()[floor.SetNumber].Certificate.Header.Round
}

// countReplies counts the replies whose claimed round this member has verified by reaching it, and those among
// them from members past their own horizons. Replies of a retired member set do not count, because its keys may have leaked.
func (r *Recovery) countReplies() (replyCount, pastCount int) {
	isRetired := r.member.End != nil || r.member.Verifier.MemberSet.Number < r.log.GetMinSetNumber()
	if isRetired || len(r.replies)+1 < r.member.Verifier.QuorumSize {
		return 0, 0
	}
	for _, held := range r.replies {
		if held.round <= r.member.Round {
			if replyCount++; held.isPastHorizon {
				pastCount++
			}
		} else if held.lowestRound <= r.member.Round {
			replyCount++
		}
	}
	return replyCount, pastCount
}

// AdvanceRecovery takes the horizon once the replies allow it, and ends the recovery above it.
func (r *Recovery) AdvanceRecovery() {
	m := r.member
	if m.IsAwaitingSet {
		return
	}
	if r.IsPast {
		r.confirmLog()
		return
	}
	if m.HasReached(r.startedAt+ProbeDelay) && r.isSigningAllowed() {
		m.Actions.SignRequests, r.loggedSeals = append(m.Actions.SignRequests, r.loggedSeals...), nil
	}
	if m.HasReached(r.startedAt+ProbeDelay) && r.IsAboveHorizon(m.GetPosition()) {
		r.IsPast, r.replies, r.maySkip, r.isLogContradicted, r.loggedVotes = true, nil, false, false, nil
		return
	}
	replyCount, pastCount := r.countReplies()
	if !r.HasQuorum && replyCount+1 >= m.Verifier.QuorumSize {
		if r.HasQuorum = true; !r.wasCurrent {
			r.pending = signer.Position{SetNumber: m.Verifier.MemberSet.Number, Round: m.FindJustification().MissingRound}
		}
	}
	if r.followLease() {
		return
	}
	if r.horizon == nil && pastCount >= m.Verifier.QuorumSize {
		if r.takeHorizon(); !r.isLogTrusted() {
			m.Actions.Horizon = r.horizon
		}
	}
	// At genesis, after a power loss everywhere, or while faulty members do not reply, the cluster cannot advance without this member.
	r.maySkip = r.maySkip && r.isLogTrusted()
	if !r.maySkip && m.HasReached(r.startedAt+max(ProbeDelay, m.ScalePeriod(fallbackDelay))) && r.HasQuorum && r.isLogTrusted() && !r.IsAwaitingWitnesses() && len(r.verifying) == 0 {
		if r.maySkip = true; r.horizon == nil {
			r.takeHorizon()
		}
		if m.HaltReason == "" {
			m.Actions.SignRequests, r.loggedVotes = append(m.Actions.SignRequests, r.loggedVotes...), nil
		}
	}
	if r.horizon == nil {
		r.repeatRequest()
	}
}

func (r *Recovery) getAskInterval() time.Duration { return max(r.member.ScalePeriod(1), ProbeDelay) }

func (r *Recovery) repeatRequest() {
	m := r.member
	if r.askedRound != m.Round {
		r.askedRound, r.askCount, r.nextAskAt = m.Round, 0, min(r.nextAskAt, m.Now.Monotonic+r.getAskInterval())
	}
	if m.HasReached(r.nextAskAt) {
		r.nextAskAt = m.ScheduleAfter(r.getAskInterval() << min(r.askCount, maxBackoffCount))
		r.askCount++
		r.askPeers(sampleSize)
	}
}

// MayLackDeliveredBatch reports whether an earlier process may have delivered a batch after the head, although a quorum has replied.
func (r *Recovery) MayLackDeliveredBatch() bool {
	return (r.IsLogLost() || r.IsAwaitingWitnesses()) && !r.wasCurrent || r.IsPendingRoundOpen()
}

// IsPendingRoundOpen reports whether the head is certified only in rounds before pending.
func (r *Recovery) IsPendingRoundOpen() bool {
	return r.pending.SetNumber == r.member.Verifier.MemberSet.Number && r.member.BaseRound < r.pending.Round
}

func (r *Recovery) takeHorizon() {
	horizon := r.member.GetPosition()
	horizon.Round++
	if r.horizon = &horizon; r.hasLease {
		r.member.Actions.SignerHorizon = &horizon
	}
	if r.isLossAccepted() && r.log.GetFloor().SetNumber < horizon.SetNumber {
		// An accepted risk lasts only until the next vote, so the floor moves to this set.
		r.member.Actions.Horizon = &signer.Position{SetNumber: horizon.SetNumber}
	}
}
