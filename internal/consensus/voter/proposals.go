package voter

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/payload"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// The reasons for which a member refuses a proposal.
const (
	ReasonInvalidProposal   local.Reason = "invalid_proposal"
	ReasonClockDisagreement local.Reason = "clock_disagreement"
	ReasonNetworkDelay      local.Reason = "network_delay"
)

type forwardedCopy struct {
	collector *local.Peer
	*wire.ForwardedProposal
}

func (v *Voter) hasOwnCopy(coordinator *local.Peer, round uint64) bool {
	held := *v.ownCopies.GetState(coordinator)
	return held != nil && held.Statement.MemberSetHash == v.member.Verifier.MemberSetHash && held.Statement.Round >= round
}

// HandleProposal keeps the sender's first proposal for its latest round, and reports whether proposal is that.
func (v *Voter) HandleProposal(sender *local.Peer, proposal *wire.Proposal) bool {
	m, statement, header := v.member, &proposal.Statement, &proposal.Header
	if statement.MemberSetHash != m.Verifier.MemberSetHash || v.hasOwnCopy(sender, statement.Round) {
		return false
	}
	if statement.HeaderHash != header.ComputeHash() {
		m.MarkOffender(sender)
		return false
	}
	*v.ownCopies.GetState(sender) = proposal
	// Every member coordinates some round, so only the attempts at the next batch count.
	isAttempt := m.Head.Header.Round < statement.Round && statement.Round <= m.Round+1 && sender.ID == m.GetCoordinator(statement.Round)
	isChained := v.chained.isFor(header.Batch, statement.Round) && sender == v.chained.coordinator
	if isAttempt || isChained || statement.HeaderHash == m.Head.Hash && sender.ID == header.Coordinator {
		v.payload.Stamps.KeepPath(proposal.StampPath, header, statement.HeaderHash)
		v.HasFailedProposal = v.HasFailedProposal || header.Batch == m.Child.Batch && statement.Round < m.Round
	}
	m.AttachHeader(header)
	return true
}

// HandleForwarded keeps each collector's latest copy until the member is in its round.
func (v *Voter) HandleForwarded(sender *local.Peer, message *wire.ForwardedProposal) {
	round := message.Proposal.Statement.Round
	isCoordinator := sender.ID == v.member.GetCoordinator(round) || sender == v.chained.coordinator && round == v.chained.round
	if round >= v.member.Round && (v.router.IsCollector(sender) || isCoordinator) {
		v.forwarded = append(slices.DeleteFunc(v.forwarded, func(held forwardedCopy) bool { return held.collector == sender }), forwardedCopy{sender, message})
	}
}

// FindHeader returns the proposed header with hash that sender is likely to mean, or nil.
func (v *Voter) FindHeader(sender *local.Peer, hash protocol.Hash) *protocol.Header {
	if held := *v.ownCopies.GetState(sender); held != nil && held.Statement.HeaderHash == hash {
		return &held.Header
	}
	if v.IsProposed(hash) {
		return v.attempt.Proposal.GetHeader()
	}
	return nil
}

// IsProposed reports whether the current round's verified proposal has headerHash.
func (v *Voter) IsProposed(headerHash protocol.Hash) bool {
	return v.attempt.Proposal.GetHeader() != nil && v.attempt.Proposal.GetStatement().HeaderHash == headerHash
}

// ReadProposals verifies the copies of the current round's proposal that have arrived. A collector forwards the first complete one.
func (v *Voter) ReadProposals() {
	m, current, coordinator := v.member, v.attempt, v.member.GetCoordinatorPeer()
	own := *v.ownCopies.GetState(coordinator)
	if own != nil && current.OwnCopy == nil && own.Statement.Round == m.Round && v.hasOwnCopy(coordinator, m.Round) &&
		!v.payload.Seals.AwaitsTipCommit(&own.Header) {
		if current.OwnCopy = own; !v.readCopy(coordinator, coordinator, own) {
			current.refusal = ReasonInvalidProposal
		}
		for index := range own.Evidence {
			v.payload.Convictions.HandleProof(coordinator, &own.Evidence[index])
		}
	}
	v.forwarded = slices.DeleteFunc(v.forwarded, func(held forwardedCopy) bool {
		statement := &held.Proposal.Statement
		if statement.Round != m.Round || held.Coordinator != coordinator.ID || statement.MemberSetHash != m.Verifier.MemberSetHash {
			return statement.Round < m.Round
		}
		if v.payload.Seals.AwaitsTipCommit(&held.Proposal.Header) {
			return false
		}
		if current.refusal == "" && !m.IsOffender(held.collector) && !v.readCopy(coordinator, held.collector, &held.Proposal) {
			m.MarkOffender(held.collector)
		}
		return true
	})
}

// readCopy fails if the coordinator has not signed message, which sender has sent.
func (v *Voter) readCopy(coordinator, sender *local.Peer, message *wire.Proposal) bool {
	m, current := v.member, v.attempt
	if held := current.Proposal.GetStatement(); held == nil || held.HeaderHash != message.Statement.HeaderHash {
		proposal, isValid := verify.CheckProposal(m.Verifier, coordinator.Index, message)
		if !isValid {
			return false
		}
		if m.Actions.Statements = append(m.Actions.Statements, proposal.GetStatement()); held != nil {
			current.refusal = ReasonInvalidProposal
			return true
		}
		current.Proposal = proposal
	}
	header, signed := current.Proposal.GetHeader(), current.Proposal.GetStatement()
	needsSeal := header.Round == m.Round && v.payload.Seals.NeedsProof(header)
	if needsSeal && !current.HasValidSeal {
		current.HasValidSeal = v.payload.Seals.VerifyProofs(sender, header, message) == payload.VerdictValid
	}
	if (!needsSeal || current.HasValidSeal) && header.Batch-m.Tip.Header.Batch <= 1 && v.router.ShouldForwardProposal() {
		forwarded := &wire.ForwardedProposal{
			Coordinator: coordinator.ID, Proposal: wire.Proposal{Statement: signed.Statement, Signature: signed.Signature, Header: *header},
		}
		if needsSeal {
			v.payload.Seals.CopyProofs(header, &forwarded.Proposal, message)
		}
		v.router.ForwardProposal(forwarded)
	}
	return true
}

// PrepareProposal votes for the proposal once every condition holds. It reports whether this member lacks certificates to justify it.
func (v *Voter) PrepareProposal() (isUnjustified bool) {
	m, current := v.member, v.attempt
	header := current.Proposal.GetHeader()
	if header == nil || current.refusal != "" || v.votes.preparedIn != nil || !v.recovery.MaySign(protocol.TypePrepare) {
		return false
	}
	if !m.IsJustified(current.Proposal) {
		return true
	}
	isAccepted := header.Round == m.Round && v.checkNewHeader(current) || header.Round != m.Round && v.pacemaker.IsCommitWaitOver()
	if isAccepted && header.Batch <= max(v.MaxPreparedBatch, m.Head.Header.Batch) {
		v.votes.preparedIn = current
		if header.Round == m.Round {
			v.lastPrepared = current
		}
		v.pacemaker.NoteRequested(protocol.TypePrepare, m.Round)
		m.RequestSignature(m.BuildPrepareRequest(current.Proposal))
	}
	return false
}

// checkNewHeader reports whether the member may now prepare a header that is proposed for the first time.
func (v *Voter) checkNewHeader(current *attempt) bool {
	m, header := v.member, current.Proposal.GetHeader()
	if current.Anchor == nil || v.Clock.HasStepped() {
		return false
	}
	if current.Winner == nil {
		current.Winner = v.payload.Tickets.VerifyEligible(protocol.TicketClaim{Member: header.Leader, Proof: header.TicketProof})
		if current.Winner == nil || !m.IsChild(current.Proposal, current.Winner) {
			current.refusal = ReasonInvalidProposal
			return false
		}
	}
	if current.refusal = v.checkTime(current, header.TimeUnixMillis); current.refusal != "" {
		v.NoteTimeFailure(current.refusal)
		return false
	}
	verdict := v.payload.CheckHeader(&current.Review)
	if verdict == payload.VerdictInvalid {
		current.refusal = ReasonInvalidProposal
	}
	// The vote waits for the unsigned parts of a lost copy, and the anchor's retransmissions have backed off by now.
	if verdict == payload.VerdictPending && current.OwnCopy == nil && !current.isOwnCopyRequested {
		current.isOwnCopyRequested = true
		isSuperseded := func() bool { return v.attempt != current || current.OwnCopy != nil || v.votes.hasVoted() }
		v.router.RequestOwnCopy(isSuperseded)
	}
	return verdict == payload.VerdictValid && current.isReached
}

func (current *attempt) noteOrigin(origin time.Time) {
	if current.minOrigin.IsZero() || origin.Before(current.minOrigin) {
		current.minOrigin = origin
	}
	if origin.After(current.maxOrigin) {
		current.maxOrigin = origin
	}
}

// keepAdvance follows a higher tip. A quorum that needs this member's slow clock would otherwise fail as many attempts at each batch.
// Only a grown allowance starts that, and the first batch within the base allowance ends it, so a faulty coordinator keeps nothing from an honest one.
func (v *Voter) keepAdvance() {
	m, prepared, wasKept := v.member, v.lastPrepared, v.keptAdvanceMillis > 0
	v.keptAdvanceMillis, v.lastPrepared = 0, nil
	if prepared == nil || prepared.Proposal.GetStatement().HeaderHash != m.Tip.Hash {
		return
	}
	header := m.Tip.Header
	base := safety.NewTimeRule(m.GetParameters(), 1, 0).AllowanceMillis
	hasGrown := safety.NewTimeRule(m.GetParameters(), header.Round-header.ParentRound, 0).AllowanceMillis > base
	if (wasKept || hasGrown) && prepared.advanceMillis > base+m.GetLeadLimit().Milliseconds() {
		v.keptAdvanceMillis = prepared.advanceMillis + base
	}
}

// checkTime takes the readings of the wall clock that are still due, and returns the reason if one refuses proposed.
func (v *Voter) checkTime(current *attempt, proposed int64) local.Reason {
	m, rule, clock := v.member, v.member.GetTimeRule(), v.member.Now.GetUnixMillis()
	// The header must also fit the clock as it would read without its steps in this attempt, or steps could admit a time that most clocks never show together.
	origin := computeOrigin(m.Now)
	current.noteOrigin(origin)
	slowest, fastest := current.minOrigin.Add(m.Now.Monotonic), current.maxOrigin.Add(m.Now.Monotonic)
	remaining := time.UnixMilli(proposed - max(rule.GetMaxAdvanceMillis(proposed), min(rule.MaxErrorMillis, v.keptAdvanceMillis))).Sub(slowest)
	if !current.isFresh {
		anchor := current.Anchor.TimeUnixMillis
		fitsAnchor := rule.FitsAnchor(proposed, min(anchor, slowest.UnixMilli())) &&
			!rule.IsPostdated(proposed, min(anchor, slowest.UnixMilli()), slowest.UnixMilli())
		switch {
		case fitsAnchor && rule.IsFresh(proposed, max(anchor, fastest.UnixMilli())):
		case proposed == rule.SlotStartUnixMillis && !safety.IsAtMostAfter(proposed, clock, rule.GetMaxSpan()),
			!safety.IsAtMostAfter(proposed, clock, rule.MaxErrorMillis+m.GetMaxAllowanceMillis()):
			// No delay explains a time from the future, except that a coordinator postdates a late header by up to its own allowance.
			return ReasonClockDisagreement
		default:
			return ReasonNetworkDelay
		}
		current.isFresh, current.advanceMillis = true, proposed-clock
	}
	// A late reading is beyond the bound too, but only a forward step lets the clock get there without passing through it.
	if !current.isReached && !rule.IsFresh(proposed, clock) && origin.Sub(current.clockOrigin).Milliseconds() >= rule.MaxErrorMillis {
		return ReasonClockDisagreement
	}
	current.clockOrigin = origin
	if current.isReached = current.isReached || rule.IsReached(proposed, clock) && remaining <= 0; !current.isReached {
		m.ScheduleAfter(min(remaining, m.ScalePeriod(1)))
	}
	return ""
}
