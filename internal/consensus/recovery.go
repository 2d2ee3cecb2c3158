package consensus

import (
	"time"

	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// A member's disk may be empty or restored from a backup, so after a start or a
// long pause it finds a horizon: a round at or above any that it can have signed in.
//
// If it signed in round x, it held a certificate for x-1, whose signers held one
// for x-2. Any quorum of other members that are past their own horizons includes
// an honest such signer, which is in round x-1 or later. So one more than the
// highest round among such replies is at least x.

const (
	// minPauseLimit is the shortest pause after which a member recovers again.
	minPauseLimit = 5 * time.Second
	// fallbackDelay, in periods, is how long a member waits before it trusts its vote log.
	fallbackDelay = 4
	// probeDelay is how long a member signs nothing, so that a second
	// process is found even if rounds pass the horizon at once.
	probeDelay = 500 * time.Millisecond
	// recoverySampleSize is how many peers are asked again in each period, or each probeDelay if that is longer.
	// While the round stays the same, as when all members start, the interval doubles up to maxAskBackoffCount times.
	recoverySampleSize = 64
	maxAskBackoffCount = 3
)

type recoveryReply struct {
	round         uint64
	isPastHorizon bool
}

type recoveryState struct {
	probe     wire.Probe
	startedAt time.Duration
	nextAskAt time.Duration
	// askCount is the number of requests that were repeated in askedRound.
	askedRound  uint64
	askCount    int
	probeEndsAt time.Duration
	replies     map[protocol.MemberID]recoveryReply
	// hasQuorum is set once the member has caught up with a quorum of replies, its own included.
	hasQuorum bool
	// pending is the latest round that lacked both a skip and an applied commit certificate when hasQuorum was set.
	// An earlier process may have delivered its commit certificate, which a power loss then dropped everywhere.
	pending signer.Position
	// horizon is nil until it is taken, and fixed from then on.
	horizon *signer.Position
	// isPast is set once the member's round is above the horizon.
	isPast bool
	// maySkip allows skip votes up to the horizon, as far as the vote log permits them.
	maySkip bool
	// isLogContradicted is set by a valid statement of this member that its vote log lacks.
	isLogContradicted bool
	// logged holds the latest votes from before the start.
	logged []signer.Request
}

// GetPauseLimit returns the interval between calls beyond which the engine
// assumes that its process was paused.
func (e *Engine) GetPauseLimit() time.Duration {
	return max(minPauseLimit, e.scalePeriod(2*statusInterval))
}

// RestoreVote supplies a logged vote, oldest first, which the engine resends if
// the cluster cannot advance without it.
func (e *Engine) RestoreVote(request signer.Request) {
	const retainedCount = 3
	if request.Statement.Type.IsVote() {
		e.recovery.logged = append(e.recovery.logged[max(0, len(e.recovery.logged)+1-retainedCount):], request)
	}
}

func (e *Engine) startRecovery() {
	previous := e.recovery
	e.recovery = recoveryState{
		probe:             wire.Probe{Nonce: e.config.Random.Uint64(), ProcessID: previous.probe.ProcessID},
		startedAt:         e.now.Monotonic,
		nextAskAt:         e.now.Monotonic + e.getAskInterval(),
		probeEndsAt:       e.now.Monotonic + probeDelay,
		replies:           make(map[protocol.MemberID]recoveryReply),
		isLogContradicted: previous.isLogContradicted,
		logged:            previous.logged,
	}
	e.askForRecovery(len(e.peers.members))
}

// maySign reports whether the member may sign a new statement of the given type in its current round.
func (e *Engine) maySign(statementType protocol.StatementType) bool {
	if e.selfIndex < 0 || e.haltReason != "" || e.recovery.horizon == nil || e.now.Monotonic < e.recovery.probeEndsAt {
		return false
	}
	return e.recovery.horizon.IsBefore(e.getPosition()) || statementType == protocol.TypeSkip && e.recovery.maySkip
}

// hadPassedHorizon reports whether batch was proposed above the horizon, so that
// no earlier process can have sealed it or voted after it.
func (e *Engine) hadPassedHorizon(batch *committedBatch) bool {
	return e.recovery.horizon != nil && e.recovery.horizon.IsBefore(batch.getPosition())
}

func (e *Engine) askForRecovery(maxCount int) {
	var receivers []protocol.MemberID
	for _, entry := range e.samplePeers(maxCount, func(entry *peer) bool { return isMember(entry) && !e.hasFinalReply(entry) }) {
		receivers = append(receivers, entry.id)
	}
	e.sendToOthers(&wire.RecoveryRequest{Probe: e.recovery.probe}, receivers)
}

func (e *Engine) askNewLink(entry *peer) {
	if entry.probe != nil {
		// A second process may be reported after its request has arrived.
		e.returnProbe(entry, *entry.probe)
	}
	if e.recovery.horizon == nil && isMember(entry) {
		e.sendMessage(&wire.RecoveryRequest{Probe: e.recovery.probe}, entry.id)
	}
}

func (e *Engine) handleRecoveryRequest(sender *peer, request *wire.RecoveryRequest) {
	sender.probe = &request.Probe
	e.returnProbe(sender, request.Probe)
	if !e.admitRequest(sender) {
		return
	}
	// The other process under this key may have voted in later rounds than this one has reached.
	reply := &wire.RecoveryReply{Nonce: request.Nonce, IsPastHorizon: e.recovery.isPast && e.haltReason != ReasonSecondProcess}
	if sender.latestVote != nil {
		reply.LatestStatement = sender.latestVote.BuildSigned(e.verifier, sender.index)
	}
	if proposal := sender.proposal; proposal != nil && (reply.LatestStatement == nil || proposal.Statement.Round > reply.LatestStatement.Round) {
		reply.LatestStatement = proposal.BuildSigned(e.verifier, sender.index)
	}
	e.sendMessage(reply, sender.id)
}

func (e *Engine) handleRecoveryReply(sender *peer, progress wire.Progress, reply *wire.RecoveryReply) {
	if e.recovery.isPast || reply.Nonce != e.recovery.probe.Nonce || progress.SetNumber != e.verifier.MemberSet.Number || !isMember(sender) || e.isOffender(sender) {
		return
	}
	if statement := reply.LatestStatement; statement != nil && !e.recovery.isLogContradicted && e.isUnlogged(e.verifier, statement) {
		if e.verifier.VerifyStatement(statement) != nil {
			e.markOffender(sender)
			return
		}
		e.recovery.isLogContradicted = true
	}
	// A later round does not replace a claim, or a member that is catching up would never reach one.
	if held := e.recovery.replies[sender.id]; !held.isPastHorizon || !e.hasFinalReply(sender) && progress.Round < held.round {
		e.recovery.replies[sender.id] = recoveryReply{round: progress.Round, isPastHorizon: reply.IsPastHorizon}
	}
}

// hasFinalReply reports whether entry need not be asked again. A round
// that this member has not reached may be lost, with its certificate, in a power loss.
// Until a quorum has replied at all, any reply will do.
func (e *Engine) hasFinalReply(entry *peer) bool {
	held, hasReplied := e.recovery.replies[entry.id]
	return (held.isPastHorizon || hasReplied && !e.recovery.hasQuorum) && held.round <= e.round.number
}

// isUnlogged reports whether, during a recovery, statement names this member as
// a signer although the vote log lacks it.
func (e *Engine) isUnlogged(verifier *protocol.Verifier, statement *protocol.SignedStatement) bool {
	index, isMember := verifier.MemberSet.FindIndex(e.config.Self)
	position := signer.Position{SetNumber: verifier.MemberSet.Number, Round: statement.Round}
	return !e.recovery.isPast && isMember && statement.Signers.Contains(index) && statement.Type != protocol.TypeSeal &&
		statement.MemberSetHash == verifier.MemberSetHash && !e.config.Signer.Contains(position, statement.Statement)
}

func (e *Engine) isLogTrusted() bool {
	isIncomplete := e.recovery.isLogContradicted || e.doesFloorCoverHandover()
	return !e.config.Signer.IsLost() && (!isIncomplete || e.config.Signer.IsRiskAccepted())
}

// doesFloorCoverHandover reports whether the vote log was recreated with a horizon of an earlier
// member set that reaches that set's handover. The lost votes may then include some of a later set.
func (e *Engine) doesFloorCoverHandover() bool {
	floor := e.config.Signer.GetFloor()
	return floor.SetNumber < e.verifier.MemberSet.Number && floor.Round >= e.sets.trust.ListHandovers()[floor.SetNumber].Certificate.Header.Round
}

// countReplies counts the replies whose claimed round this member has verified
// by reaching it, and those among them from members past their own horizons.
// Replies of a retired member set do not count, because its keys may have leaked.
func (e *Engine) countReplies() (replyCount, pastCount int) {
	if e.sets.end != nil {
		return 0, 0
	}
	for _, reply := range e.recovery.replies {
		if reply.round <= e.round.number {
			if replyCount++; reply.isPastHorizon {
				pastCount++
			}
		}
	}
	return replyCount, pastCount
}

func (e *Engine) advanceRecovery() {
	recovery := &e.recovery
	if recovery.isPast || e.chain.isAwaitingSet {
		return
	}
	if e.hasReached(recovery.probeEndsAt) && recovery.horizon != nil && recovery.horizon.IsBefore(e.getPosition()) {
		*recovery = recoveryState{probe: recovery.probe, horizon: recovery.horizon, hasQuorum: true, pending: recovery.pending, isPast: true}
		return
	}
	replyCount, pastCount := e.countReplies()
	if !recovery.hasQuorum && replyCount+1 >= e.verifier.QuorumSize {
		recovery.hasQuorum = true
		recovery.pending = signer.Position{SetNumber: e.verifier.MemberSet.Number, Round: e.findJustification().missingRound}
	}
	if recovery.horizon == nil && pastCount >= e.verifier.QuorumSize {
		e.takeHorizon()
		if !e.isLogTrusted() {
			e.actions.Horizon = recovery.horizon
		}
	}
	// At genesis, after a power loss everywhere, or while faulty members do not
	// reply, the cluster cannot advance without this member.
	recovery.maySkip = recovery.maySkip && e.isLogTrusted()
	if !recovery.maySkip && e.hasReached(max(recovery.probeEndsAt, recovery.startedAt+e.scalePeriod(fallbackDelay))) && recovery.hasQuorum && e.isLogTrusted() {
		recovery.maySkip = true
		if recovery.horizon == nil {
			e.takeHorizon()
		}
		if e.haltReason == "" {
			e.actions.SignRequests = append(e.actions.SignRequests, takeSlice(&recovery.logged)...)
		}
	}
	if recovery.horizon == nil {
		e.repeatRecoveryRequest()
	}
}

func (e *Engine) getAskInterval() time.Duration { return max(e.scalePeriod(1), probeDelay) }

func (e *Engine) repeatRecoveryRequest() {
	recovery := &e.recovery
	if recovery.askedRound != e.round.number {
		recovery.askedRound, recovery.askCount = e.round.number, 0
		recovery.nextAskAt = min(recovery.nextAskAt, e.now.Monotonic+e.getAskInterval())
	}
	if e.hasReached(recovery.nextAskAt) {
		recovery.nextAskAt = e.scheduleAfter(e.getAskInterval() << min(recovery.askCount, maxAskBackoffCount))
		recovery.askCount++
		e.askForRecovery(recoverySampleSize)
	}
}

// isPendingRoundOpen reports whether the head is certified only in rounds before recovery.pending.
func (e *Engine) isPendingRoundOpen() bool {
	return e.recovery.pending.SetNumber == e.verifier.MemberSet.Number && e.chain.baseRound < e.recovery.pending.Round
}

func (e *Engine) takeHorizon() {
	horizon := e.getPosition()
	horizon.Round++
	e.recovery.horizon = &horizon
	if e.doesFloorCoverHandover() {
		// An accepted risk lasts only until the next vote, so the floor moves to this set.
		e.actions.Horizon = &signer.Position{SetNumber: horizon.SetNumber}
	}
}
