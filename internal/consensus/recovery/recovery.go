// Package recovery exchanges the messages that package restart needs after a start or a pause, and applies its rules to the engine.
//
// The member takes its horizon from a quorum of voting members. If the cluster cannot advance without it, it takes one at the deadline
// of a restart.Fallback from a confirmed vote log or a quorum of any members, and helps to end the rounds up to that horizon.
package recovery

import (
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

const (
	// sampleSize is how many peers are asked again in each period, or each restart.ProbeDelay if that is longer.
	// While the round stays the same, as when all members start, the interval doubles up to maxBackoffCount times.
	sampleSize      = 64
	maxBackoffCount = 3
	// resentVoteCount is how many of the latest logged votes a stalled cluster may need.
	resentVoteCount = 4
)

// VoteLog is what a recovery needs to know about the signer's log. No method waits for the disk.
type VoteLog interface {
	restart.VoteLog
	GetLogNonce() uint64
	AcceptsRecord(record uint64) bool
	Contains(position signer.Position, statement protocol.Statement) bool
}

// progress is the state of one recovery.
type progress struct {
	startedAt, nextAskAt time.Duration
	// askCount is the number of requests that were repeated in askedRound.
	askedRound uint64
	askCount   int
	fence      *restart.Fence
	fallback   restart.Fallback
	// refusers holds the members that are linked to another process of this member, and whether that process responds.
	refusers map[*local.Peer]bool
	// verifying holds the peers whose reply waits for a signature check.
	verifying map[*local.Peer]bool
	// HasQuorum is set once the member has caught up with a quorum of replies, its own included.
	HasQuorum bool
	// pending is the latest round that lacked both a skip and an applied commit certificate when HasQuorum was set.
	// An earlier process may have delivered its commit certificate, which a power loss then dropped everywhere.
	pending signer.Position
	// IsPast is set once the member's round is above the horizon.
	IsPast bool
	// maySkip allows skip votes and abstentions up to the horizon, as far as the vote log permits them.
	maySkip bool
	// inherited is the horizon that a remote signer already has.
	inherited *signer.Position
	reports   reportCollection
	// takenOverAt is the round in which the member adopted inherited.
	takenOverAt signer.Position
	// wasCurrent is set if only the signer's absence or a loss of contact began this recovery, so that the member has forgotten no certificate.
	wasCurrent bool
	// formerHorizon is the horizon before a loss of contact, or nil.
	formerHorizon *signer.Position
	// isFencing is set once fencing requests have been sent.
	isFencing bool
	// ballot is that of the latest fencing request, and firstBallot the lowest with which a witness counts.
	ballot, firstBallot uint64
	// fallbackStartedAt is the time of the latest batch in the rounds of a rival, or 0. headBatch is the latest batch.
	fallbackStartedAt time.Duration
	headBatch         uint64
	lapse             lapse
	// raiseCount is the number of requests for a higher ballot, and nextRaiseAt the time of the next check.
	raiseCount  int
	nextRaiseAt time.Duration
	// lastRelayed holds the end of each member's latest reservation that fence has had through a relay.
	lastRelayed map[*local.Peer]signer.Position
}

// Recovery decides what a member may sign.
type Recovery struct {
	member *local.Member
	log    VoteLog
	// Probe identifies this process and its current recovery.
	Probe wire.Probe
	progress
	// AbstentionCount is the number of members that have sent this one an abstention of its current round.
	AbstentionCount int
	// SkippingCount is the number of other members that have sent it an abstention or a skip vote of that round.
	SkippingCount int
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
	// signatureChecks limits the probe answers and announcements that are verified.
	signatureChecks *admission.Quota
	// These three describe a remote signer during its lease.
	signerStartUnixMillis int64
	signerState           restart.LogState
	signerWindow          restart.Window
	registrar             *restart.Registrar
	reserving             reserving
	relaying              relaying
	announcements         announcements
	// instanceID identifies this process's links to its peers.
	instanceID uint64
	contact    contact
	// firstRefusedAt is the time of the first refusal since the member was last past its horizon, or 0.
	firstRefusedAt time.Duration
	// isIsolated is set while a quorum of other members has no link, and hasLostContact until a quorum replies after that or after a silence.
	isIsolated, hasLostContact bool
}

// New returns the recovery of member, which StartRecovery begins.
func New(member *local.Member, log VoteLog) *Recovery {
	return &Recovery{
		member: member, log: log, Probe: wire.Probe{ProcessID: member.Random.Uint64()},
		signatureChecks: admission.NewQuota(signatureCheckRate, admission.Rate{}),
		registrar:       restart.NewRegistrar(member.Random), isIsolated: true,
	}
}

// StartRecovery forgets the horizon, and asks every linked member.
func (r *Recovery) StartRecovery() {
	m := r.member
	if !r.hasLease {
		r.Probe.Nonce = m.Random.Uint64()
	}
	previous := r.fence
	r.progress = progress{
		startedAt: m.Now.Monotonic, nextAskAt: m.Now.Monotonic + r.getAskInterval(),
		fence: restart.NewFence(m.State, r.log, m.Self.ID), refusers: make(map[*local.Peer]bool), verifying: make(map[*local.Peer]bool),
		lastRelayed: make(map[*local.Peer]signer.Position),
	}
	r.fence.InheritHandover(previous)
	r.SetSignerWindow(r.signerWindow)
	r.confirmContact(m.Now.Monotonic)
	r.askPeers(len(m.Members))
}

// HandlePause starts a recovery. A remote signer may have kept running without contact, so the node needs another grant.
func (r *Recovery) HandlePause() {
	r.StartRecovery()
	r.member.Actions.IsGrantOutdated = r.hasLease
}

// restartRecovery is StartRecovery for a process that has run without a gap. wasCurrent is the result of IsCurrent before the cause.
func (r *Recovery) restartRecovery(wasCurrent bool) {
	pending := r.pending
	if r.StartRecovery(); wasCurrent {
		r.wasCurrent, r.pending = true, pending
	}
}

// RestoreStatement supplies a logged statement, oldest first. Seals are sent again, and votes if the cluster cannot advance without them.
func (r *Recovery) RestoreStatement(request signer.Request) {
	if request.Statement.Type.IsVote() {
		r.loggedVotes = local.AppendBounded(r.loggedVotes, request, resentVoteCount)
		r.NoteLoggedVote(request.Position)
	} else if request.Statement.Type == protocol.TypeSeal {
		r.loggedSeals = local.AppendBounded(r.loggedSeals, request, protocol.MaxSealLag)
	}
}

// repeatLoggedVotes requests, once, the logged votes above the floor.
func (r *Recovery) repeatLoggedVotes() {
	for _, request := range r.loggedVotes {
		if !r.fence.IsCoveredByFloor(request.Position) {
			r.member.Actions.SignRequests = append(r.member.Actions.SignRequests, request)
		}
	}
	r.loggedVotes = nil
}

func (r *Recovery) isSigningAllowed() bool {
	return r.member.HaltReason == "" && r.fence.HasHorizon() && r.member.Now.Monotonic >= r.startedAt+restart.ProbeDelay
}

// MaySignAt reports whether the member may sign any new statement at position.
func (r *Recovery) MaySignAt(position signer.Position) bool {
	return r.isSigningAllowed() && r.fence.IsAboveHorizon(position) && r.fence.IsReserved(position)
}

// MaySign reports whether the member may sign a new statement of the given type in its current round.
func (r *Recovery) MaySign(statementType protocol.StatementType) bool {
	switch position := r.member.GetPosition(); {
	case !r.member.HasKeys:
		return false
	case !statementType.SkipsRound():
		return r.MaySignAt(position)
	case r.fence.IsCoveredByFloor(position), !r.MaySignAt(position) && !r.maySkip && !r.needsVoteToReserve():
		return statementType == protocol.TypeAbstain && r.maySignLastAbstention()
	default:
		isPermitted := r.GetLogState() == restart.LogConfirmed || r.fence.PermitsStatement(statementType, position)
		if statementType == protocol.TypeSkip && r.log.IsRiskAccepted() {
			isPermitted = isPermitted && r.fence.PermitsSkipAtRisk(position, r.SkippingCount)
		}
		return r.isSigningAllowed() && isPermitted && r.fence.HasReservationFor(statementType, position)
	}
}

func (r *Recovery) maySignLastAbstention() bool {
	isIncomplete := !r.isLogTrusted() || r.fence.IsCoveredByFloor(r.member.GetPosition())
	isSignerReady := r.member.HaltReason == "" && r.Suspension == "" && !r.isSignerAwaitingWitnesses()
	return isIncomplete && isSignerReady && r.HasQuorum && r.fence.PermitsLastAbstention(r.AbstentionCount)
}

// MustAbstain reports whether the member can help to end its current round only by an abstention.
func (r *Recovery) MustAbstain() bool {
	return r.MaySign(protocol.TypeAbstain) && !r.MaySign(protocol.TypeSkip)
}

func (r *Recovery) buildRequest() *wire.RecoveryRequest {
	// An accepted risk confirms the log, but the member's former machine must be fenced nonetheless.
	isFencing := r.needsWitnesses() || r.log.IsRiskAccepted() && (!r.IsPast || r.lapse.isOpen)
	return &wire.RecoveryRequest{
		Probe: r.Probe, Claimant: r.buildClaimant(), LogNonce: r.getLogNonce(), IsFencing: isFencing, Ballot: r.selectBallot(isFencing), Awaited: r.selectAwaitedVotes(),
	}
}

func (r *Recovery) selectAwaitedVotes() wire.AwaitedVotes {
	switch {
	case r.log.IsRiskAccepted():
		return wire.AwaitsSkipVotes
	case !r.isLogTrusted():
		return wire.AwaitsAbstentions
	}
	return wire.AwaitsNoVotes
}

// needsWitnesses is false for a node with a remote signer, which counts only round reports as witnesses.
func (r *Recovery) needsWitnesses() bool {
	return !r.hasLease && r.getLogNonce() != 0 && !r.fence.HasHorizon() && r.fence.NeedsFencing()
}

// GetLogState returns what this process, or its remote signer, has learned about the vote log.
func (r *Recovery) GetLogState() restart.LogState {
	if r.hasLease {
		return r.signerState
	}
	return r.fence.GetLogState()
}

// needsReplies reports whether further replies can give the member a horizon, or let it skip where it would have to abstain.
func (r *Recovery) needsReplies() bool {
	return !r.fence.HasHorizon() || !r.IsPast && r.log.MatchesMarker() && r.GetLogState() != restart.LogConfirmed
}

func (r *Recovery) askPeers(maxCount int) {
	isUnanswered := func(peer *local.Peer) bool { return peer.IsMember() && !r.hasFinalReply(peer) }
	r.member.SendStream(r.buildRequest(), r.member.SamplePeers(maxCount, isUnanswered)...)
}

// HandleNewLink asks a member that has just linked.
func (r *Recovery) HandleNewLink(peer *local.Peer) {
	if probe := r.peers.GetState(peer).probe; probe != nil {
		// A second process may be reported after its request has arrived.
		r.ReturnProbe(peer, *probe)
	}
	if r.needsReplies() && peer.IsMember() {
		r.member.SendStream(r.buildRequest(), peer)
	}
	r.announceOnNewLink(peer)
}

// HandleReply counts the reply of a member at claimed, once the statement that it shows has been held against the vote log.
func (r *Recovery) HandleReply(sender *local.Peer, claimed wire.Progress, message *wire.RecoveryReply) {
	m := r.member
	// Any process of this member may have asked, and changed the record.
	r.announcements.peers.GetState(sender).record = message.Record
	if message.Nonce != r.Probe.Nonce || claimed.SetNumber != m.Verifier.MemberSet.Number {
		return
	}
	r.addDirectReservation(sender, message.Reservation)
	if r.noteReply(sender); r.IsPast || r.verifying[sender] {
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
	delete(r.refusers, sender)
	r.fence.AddReply(sender.ID, restart.Reply{
		Round: claimed.Round, IsPastHorizon: message.IsPastHorizon, Reservation: message.Reservation,
		IsMatch: r.log.AcceptsRecord(message.Record), IsWitness: r.isWitness(message.IsFencing, message.Reservation) || r.hasLease && !r.log.IsRiskAccepted(),
	})
}

// hasFinalReply reports whether peer need not be asked again. A round that this member has not reached
// may be lost, with its certificate, in a power loss. Until a quorum has replied at all, any reply will do.
func (r *Recovery) hasFinalReply(peer *local.Peer) bool {
	reply, hasReplied := r.fence.FindReply(peer.ID)
	return (reply.IsPastHorizon || hasReplied && !r.HasQuorum) && reply.Round <= r.member.Round && (reply.IsWitness || !r.needsWitnesses() && !r.log.IsRiskAccepted())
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
	isIncomplete := r.isLogContradicted || restart.CoversHandover(r.member.State, r.log.GetFloor())
	return !r.log.IsLost() && (!isIncomplete || r.log.IsRiskAccepted())
}

// IsLogLost reports whether only a quorum of voting members can give this one its horizon.
func (r *Recovery) IsLogLost() bool { return !r.fence.HasHorizon() && !r.isLogTrusted() }

// IsAwaitingWitnesses reports whether the vote log may have been rolled back, and too few other members have replied.
func (r *Recovery) IsAwaitingWitnesses() bool {
	if r.fence.HasHorizon() {
		return false
	}
	m := r.member
	if r.isLossAccepted() && m.Head.Certificate == nil {
		// After a restore of every member, a single one may hold the history.
		return r.fence.CountReplies()+1 < m.Verifier.GetMemberCount()
	}
	return r.Suspension == "" && r.GetLogState() == restart.LogUnconfirmed && (r.hasLease || !r.fence.HasWitnesses())
}

// isLossAccepted reports whether the operator has accepted the risk for a log with a floor, which every recreated log has.
func (r *Recovery) isLossAccepted() bool {
	return r.log.IsRiskAccepted() && r.log.GetFloor() != signer.Position{}
}

// FollowHandover starts another recovery, unless the horizon also holds in the member set to which handover has led.
func (r *Recovery) FollowHandover(handover *protocol.Header) {
	startUnixMillis := r.member.Now.ConvertToUnixMillis(r.startedAt)
	if r.hasLease {
		startUnixMillis = r.signerStartUnixMillis
	}
	r.reserving.awaitedRound, r.reserving.lastHurriedRound = 0, 0
	r.fence.FollowHandover(handover, startUnixMillis)
	// Requests without the current keys carry no ballot, and so have ended no rival's reservations. Only an accepted risk lets such a log keep its own.
	lacksBallot := r.log.IsRiskAccepted() && r.firstBallot == 0
	if r.SetSignerWindow(r.signerWindow); !r.fence.HasHorizon() || lacksBallot {
		r.StartRecovery()
	}
}

// confirmLog lets a restart on the same boot do with one reply fewer.
func (r *Recovery) confirmLog() {
	if m := r.member; !r.hasLease && m.HaltReason == "" {
		floor, isDue := r.fence.TakeConfirmingFloor()
		if isDue {
			m.Actions.Horizon = new(floor)
		}
	}
}

// AdvanceRecovery takes the horizon once the replies allow it, and ends the recovery above it.
func (r *Recovery) AdvanceRecovery() {
	m := r.member
	r.followLapse()
	r.maintainContact()
	r.fence.UpdateConfirmation()
	r.exchangeNonces()
	r.renewReservations()
	r.requestRelays()
	r.awaitRivalRounds()
	if m.IsAwaitingSet {
		return
	}
	if r.IsPast {
		r.firstRefusedAt = 0
		r.confirmLog()
		r.raiseBallot()
		return
	}
	if m.HasReached(r.startedAt+restart.ProbeDelay) && r.isSigningAllowed() {
		m.Actions.SignRequests, r.loggedSeals = append(m.Actions.SignRequests, r.loggedSeals...), nil
	}
	if m.HasReached(r.startedAt+restart.ProbeDelay) && r.fence.IsAboveHorizon(m.GetPosition()) {
		r.IsPast, r.maySkip, r.isLogContradicted, r.loggedVotes = true, false, false, nil
		return
	}
	if !r.HasQuorum && r.fence.CountReplies()+1 >= m.Verifier.QuorumSize {
		if r.HasQuorum = true; !r.wasCurrent {
			r.pending = signer.Position{SetNumber: m.Verifier.MemberSet.Number, Round: m.FindUnsettledRound()}
		}
	}
	if r.followLease() {
		return
	}
	if r.restoreHorizon() {
		r.AdvanceRecovery()
		return
	}
	if !r.isFencing && r.needsWitnesses() {
		r.isFencing, r.askCount, r.nextAskAt = true, 0, m.ScheduleAfter(r.getAskInterval())
		r.askPeers(len(m.Members))
	}
	if r.HasQuorum && r.needsReports() {
		r.requestReports()
	}
	if !r.fence.HasHorizon() && r.fence.HasVotingWitnesses() {
		horizon := r.takeHorizon()
		if !r.isLogTrusted() && m.HaltReason == "" {
			m.Actions.Horizon = &horizon
		}
	}
	// At genesis, after a power loss everywhere, or while faulty members do not reply, the cluster cannot advance without this member.
	r.maySkip = r.maySkip && r.isLogTrusted()
	r.fallback.ObserveReplies(m.Now.Monotonic, r.fence, r.GetLogState())
	if !r.maySkip && m.HasReached(r.fallback.ComputeDeadline(max(r.startedAt, r.fallbackStartedAt), m.ScalePeriod(1))) && r.HasQuorum && r.isLogTrusted() && !r.IsAwaitingWitnesses() && len(r.verifying) == 0 &&
		(r.fence.HasHorizon() || !r.fence.LacksWitnessesAtRisk()) {
		if r.maySkip = true; !r.fence.HasHorizon() {
			r.takeHorizon()
		}
		if m.HaltReason == "" {
			r.repeatLoggedVotes()
		}
	}
	if r.needsReplies() {
		r.repeatRequest()
	}
}

func (r *Recovery) getAskInterval() time.Duration {
	return max(r.member.ScalePeriod(1), restart.ProbeDelay)
}

func (r *Recovery) repeatRequest() {
	m := r.member
	if r.askedRound != m.Round {
		r.askedRound, r.askCount, r.nextAskAt = m.Round, 0, min(r.nextAskAt, m.Now.Monotonic+r.getAskInterval())
	}
	if m.HasReached(r.nextAskAt) {
		r.nextAskAt = m.ScheduleAfter(r.getAskInterval() << min(r.askCount, maxBackoffCount))
		r.askCount++
		maxCount := sampleSize
		if r.replaceRejectedBallot() {
			maxCount = len(m.Members)
		}
		r.askPeers(maxCount)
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

func (r *Recovery) takeHorizon() signer.Position {
	var horizon signer.Position
	if r.hasLease {
		horizon = r.fence.TakeHorizon()
		r.member.Actions.SignerHorizon = &horizon
	} else {
		horizon = r.fence.TakeWitnessedHorizon()
	}
	if r.log.IsRiskAccepted() {
		r.fence.TakeRivalHorizon()
	}
	if r.isLossAccepted() && r.log.GetFloor().SetNumber < horizon.SetNumber {
		// An accepted risk lasts only until the next vote, so the floor moves to this set.
		r.member.Actions.Horizon = &signer.Position{SetNumber: horizon.SetNumber}
	}
	return horizon
}
