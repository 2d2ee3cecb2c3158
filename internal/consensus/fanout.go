package consensus

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// A certificate needs only a quorum, so a coordinator first asks exactly the
// members that signed its previous one. The others, the reserves, receive only
// the commit certificate. That saves a third of the signatures and synced
// writes, and a verifier reuses its prepared key when the signers repeat. If a
// few votes are late the coordinator hedges: it asks a few reserves as substitutes.
// If many are, or the substitutes are late too, it asks all reserves, and then asks
// everyone for a number of batches that doubles with each such hedge.

// substitutesPerVote reserves are asked for each missing vote, and as many again.
const substitutesPerVote = 2

// The hedge delay is twice the recent peak latency of a phase, within these limits.
const (
	minHedgeDelay = 20 * time.Millisecond
	maxHedgeDelay = 62500 * time.Microsecond
	// hedgeSampleCount is how often in one hedge delay the rate of votes is measured.
	hedgeSampleCount = 8
)

// Limits on the number of batches in which everyone is asked after a hedge.
const (
	minHedgeBackoff = 1
	maxHedgeBackoff = 128
)

type fanOutState struct {
	// signers signed the latest commit certificate that this member formed, for a header of signersSet.
	signers    protocol.Bitmap
	signersSet protocol.Hash
	// Each latency is a decaying peak of the time from a fan-out to its quorum. A
	// commit vote follows a pairing check, so that phase is the longer one.
	prepareLatency, commitLatency time.Duration
	// resumeBatch is the first batch that may hold members in reserve again.
	resumeBatch uint64
	backoff     float64
	current     *fanOut
}

// fanOut is the distribution of one proposal and its certificates. It outlasts
// the round, which ends with the prepare certificate.
type fanOut struct {
	proposal         *ownProposal
	voters, reserves []protocol.MemberID
	// prepared is the prepare certificate, once it exists.
	prepared *wire.Certificate
	phase    votingPhase
	// deadline is when all remaining reserves are asked, whatever the rate of votes.
	deadline time.Duration
}

// votingPhase follows the arrival of the prepare or commit votes.
type votingPhase struct {
	startedAt, hedgedAt time.Duration
	// missingCount is the number of votes that the quorum lacked at sampledAt.
	sampledAt    time.Duration
	missingCount int
}

// getPhaseLatency returns the estimate for the current phase.
func (state *fanOutState) getPhaseLatency() *time.Duration {
	if state.current.prepared == nil {
		return &state.prepareLatency
	}
	return &state.commitLatency
}

// startFanOut sends a signed proposal to the members that are to vote.
func (e *Engine) startFanOut(proposal *ownProposal) {
	current := &fanOut{proposal: proposal, phase: votingPhase{startedAt: e.now.Monotonic}, deadline: e.getRoundStart() + e.getReserveLimit()}
	current.voters, current.reserves = e.chooseVoters(proposal)
	e.fanOut.current = current
	e.sendProposalTo(proposal, current.voters)
}

// getReserveLimit returns for how long a round may keep members in reserve. It ends shortly before they
// time out and before the batch counts as slow, or faulty voters could spread their votes to depose the coordinator.
func (e *Engine) getReserveLimit() time.Duration {
	reserveTimeout := max(e.scaleTimeout(minPrepareTimeout), 2*e.term.baseline)
	return min(reserveTimeout*7/8, e.getSlowLimit()*15/16)
}

// chooseVoters prefers this member and the previous signers, and fills the quorum
// with members whose anchors were selected, or else came late. It leaves out proven cheaters.
func (e *Engine) chooseVoters(proposal *ownProposal) (voters, reserves []protocol.MemberID) {
	chosen := protocol.NewBitmap(e.verifier.GetMemberCount())
	choose := func(entry *peer) {
		if len(voters) < e.verifier.QuorumSize && !chosen.Contains(entry.index) && e.isUsableVoter(entry) {
			chosen.Add(entry.index)
			voters = append(voters, entry.id)
		}
	}
	if proposal.audit != nil && !e.isNewTerm() && proposal.message.Header.Batch >= e.fanOut.resumeBatch && e.fanOut.signersSet == e.verifier.MemberSetHash {
		choose(e.peers.members[e.selfIndex])
		for index := range e.fanOut.signers.IterateIndexes() {
			choose(e.peers.members[index])
		}
		for _, anchor := range proposal.audit.Anchors {
			choose(e.peers.getPeer(anchor.Member))
		}
		for _, entry := range e.peers.members {
			if e.isAnchorRecent(entry.anchor) {
				choose(entry)
			}
		}
	}
	for _, entry := range e.peers.members {
		if !chosen.Contains(entry.index) {
			reserves = append(reserves, entry.id)
		}
	}
	if len(voters) < e.verifier.QuorumSize {
		return append(voters, reserves...), nil
	}
	return voters, reserves
}

// sendProposalTo adds a stamp path for each receiver that sent a root.
func (e *Engine) sendProposalTo(proposal *ownProposal, receivers []protocol.MemberID) {
	e.sendMessage(&proposal.message, e.sendStampPaths(proposal, nil, receivers)...)
}

// sendStampPaths sends the proposal to the receivers that have a stamp path, and returns the
// others. commit, if set, follows each proposal at once, or its receiver would vote for nothing.
func (e *Engine) sendStampPaths(proposal *ownProposal, commit *wire.Certificate, receivers []protocol.MemberID) (others []protocol.MemberID) {
	for _, id := range receivers {
		leafIndex, hasRoot := slices.BinarySearch(proposal.stampOwners, id)
		if !hasRoot {
			others = append(others, id)
			continue
		}
		individual := proposal.message
		individual.StampPath = new(proposal.stampsTree.BuildPath(leafIndex))
		if e.sendMessage(&individual, id); commit != nil {
			e.sendMessage(commit, id)
		}
	}
	return others
}

// distributeCertificate sends a certificate that this member has formed.
func (e *Engine) distributeCertificate(certificate *wire.Certificate) {
	state, current := &e.fanOut, e.fanOut.current
	if current == nil || certificate.Type == protocol.TypeSkip || certificate.Round != current.proposal.message.Statement.Round {
		e.broadcastMessage(certificate)
		return
	}
	peak, latency := state.getPhaseLatency(), min(e.now.Monotonic-current.phase.startedAt, maxHedgeDelay/2)
	if len(current.reserves) > 0 {
		// Any one voter can delay an exact quorum, so only a phase without reserves raises the estimate.
		latency = min(latency, *peak)
	}
	*peak = max(*peak-*peak/16, latency)
	if certificate.Type == protocol.TypePrepare {
		current.prepared, current.phase = certificate, votingPhase{startedAt: e.now.Monotonic}
	} else {
		state.signers, state.signersSet, state.current = certificate.Signers, certificate.MemberSetHash, nil
		if len(current.reserves) > 0 {
			state.backoff *= 15.0 / 16
		}
		withHeader := &wire.Certificate{SignedStatement: certificate.SignedStatement, Header: &current.proposal.message.Header}
		e.sendMessage(withHeader, e.sendStampPaths(current.proposal, withHeader, current.reserves)...)
	}
	e.sendMessage(certificate, current.voters...)
}

// hedgeFanOut asks reserves once a quorum of votes is late.
func (e *Engine) hedgeFanOut() {
	state, current := &e.fanOut, e.fanOut.current
	if current == nil || len(current.reserves) == 0 || !e.hasReached(current.deadline) && !e.isHedgeDue(current) {
		return
	}
	asked := e.chooseSubstitutes(current)
	if current.phase.hedgedAt = e.now.Monotonic; asked != nil {
		current.reserves = slices.DeleteFunc(current.reserves, func(id protocol.MemberID) bool { return slices.Contains(asked, id) })
	} else {
		asked, current.reserves = current.reserves, nil
		state.backoff = min(max(2*state.backoff, minHedgeBackoff), maxHedgeBackoff)
		state.resumeBatch = current.proposal.message.Header.Batch + uint64(state.backoff)
	}
	e.sendProposalTo(current.proposal, asked)
	if current.prepared != nil {
		e.sendMessage(current.prepared, asked...)
	}
	current.voters = append(current.voters, asked...)
}

// isHedgeDue waits beyond the hedge delay while votes arrive at a rate that completes the quorum
// within twice that delay. The voters are then busy, not faulty, and more voters would add load.
func (e *Engine) isHedgeDue(current *fanOut) bool {
	phase, delay := &current.phase, max(minHedgeDelay, 2**e.fanOut.getPhaseLatency())
	if phase.hedgedAt != 0 {
		return e.hasReached(phase.hedgedAt + delay/2)
	}
	interval := delay / hedgeSampleCount
	if !e.hasReached(max(phase.startedAt+delay-interval, phase.sampledAt+interval)) {
		return false
	}
	missingCount, remaining := e.countMissingVotes(current), phase.startedAt+2*delay-e.now.Monotonic
	if phase.sampledAt == 0 || time.Duration(phase.missingCount-missingCount)*remaining >= time.Duration(missingCount)*(e.now.Monotonic-phase.sampledAt) {
		phase.missingCount, phase.sampledAt = missingCount, e.now.Monotonic
		e.scheduleAfter(interval)
		return false
	}
	e.scheduleAfter(delay / 2)
	return true
}

func (e *Engine) countMissingVotes(current *fanOut) int {
	statement := current.proposal.message.Statement
	if statement.Type = protocol.TypePrepare; current.prepared != nil {
		statement.Type = protocol.TypeCommit
	}
	if votes := e.collectors[statement]; votes != nil {
		return e.verifier.QuorumSize - len(votes.shares)
	}
	return e.verifier.QuorumSize
}

// chooseSubstitutes returns a few reserves for a few missing votes, or nil if all reserves are to be asked.
func (e *Engine) chooseSubstitutes(current *fanOut) (substitutes []protocol.MemberID) {
	if current.phase.hedgedAt != 0 || e.now.Monotonic >= current.deadline {
		return nil
	}
	count := substitutesPerVote * (e.countMissingVotes(current) + 1)
	for _, id := range current.reserves {
		if entry := e.peers.getPeer(id); e.isUsableVoter(entry) && e.isAnchorRecent(entry.anchor) {
			substitutes = append(substitutes, id)
		}
	}
	if 2*count > len(substitutes) {
		return nil
	}
	return substitutes[:count]
}

func (e *Engine) isUsableVoter(entry *peer) bool {
	_, isAccused := e.findConviction(entry.id)
	return e.isUp(entry) && !e.isOffender(entry) && !isAccused
}

// IsCollecting reports whether this member coordinates, or holds more skip votes
// than the faulty members alone can send.
func (e *Engine) IsCollecting() bool {
	for _, votes := range e.collectors {
		if len(votes.shares) > protocol.ComputeFaultLimit(e.verifier.GetMemberCount()) {
			return true
		}
	}
	// While the head awaits its commit certificate, the next coordinator is only on standby.
	return e.getCoordinator(e.round.number) == e.config.Self && (e.round.ownProposal != nil || e.findJustification().canExtend)
}
