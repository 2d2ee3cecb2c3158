package consensus

import (
	"time"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// A coordinator's term lasts until a round is skipped. This file ends terms
// without a timeout: members skip the next round ahead of its slot, when the
// coordinator has resigned or has been too slow. A skip vote is always safe.

const (
	// A batch is slow if it takes slowFactor times the baseline, and at least minSlowDuration periods.
	slowFactor      = 1.5
	minSlowDuration = 0.5
	// maxSlowScore is the excess of slow over other batches that ends a term.
	maxSlowScore = 16
	// maxInitialBaseline, in periods, limits the first measurement, which may be of a faulty coordinator.
	maxInitialBaseline = 0.5
	// baselineWeight is the inverse of the weight of a measurement in the baseline.
	baselineWeight = 8
)

type termState struct {
	coordinator protocol.MemberID
	slowScore   int
	// baseline is the duration of a batch under a fast coordinator, or 0. Timeouts
	// follow the current coordinator, but this rises only once in each term, so no
	// coordinator can train it.
	baseline   time.Duration
	isMeasured bool
	// deposedRound is the round that this member skips to end a slow term.
	deposedRound uint64

	// isLeaving is set by BeginShutdown, and lastBatch is the last that this member then helps to certify.
	isLeaving bool
	lastBatch uint64
}

// assessTerm is called with the certificate of the batch after the head.
func (e *Engine) assessTerm(certificate *protocol.LeaderCertificate) {
	term, header := &e.term, &certificate.Header
	if header.Coordinator != term.coordinator {
		term.coordinator, term.slowScore, term.isMeasured = header.Coordinator, 0, false
	}
	if !e.batch.isSlotOpen {
		return
	}
	duration := e.now.Monotonic - e.batch.slotStart
	if term.baseline == 0 {
		term.baseline = min(duration, e.scalePeriod(maxInitialBaseline))
	}
	if isFirstAttempt := certificate.VoteRound == header.ParentRound+1; !isFirstAttempt {
		return
	}
	limit := max(e.scalePeriod(minSlowDuration), time.Duration(slowFactor*float64(term.baseline)))
	if !term.isMeasured || duration < term.baseline {
		term.baseline += (min(duration, limit) - term.baseline) / baselineWeight
	}
	term.isMeasured = true
	isSlotMissed := e.now.GetUnixMillis() >= e.verifier.ComputeNextSlotStart(header)
	switch {
	case isSlotMissed && duration > min(limit, e.scalePeriod(roundBudget)) && term.baseline < e.scalePeriod(roundBudget):
		term.slowScore = maxSlowScore
	case duration > limit:
		term.slowScore++
	default:
		term.slowScore = max(0, term.slowScore-1)
	}
	if term.slowScore >= maxSlowScore {
		term.slowScore, term.deposedRound = 0, certificate.VoteRound+1
	}
}

// isNewTerm reports whether the coordinator of the current round is not the one that proposed the head.
func (e *Engine) isNewTerm() bool {
	return e.getCoordinator(e.round.number) != e.chain.head.header.Coordinator
}

// isTermOver reports whether coordinator, that of the current round, has resigned or been too slow.
func (e *Engine) isTermOver(coordinator *peer) bool {
	return coordinator.resignedAt == e.getProgress() || e.term.deposedRound == e.round.number && coordinator.id == e.term.coordinator
}

// resignIfUnable tells everyone, once in a round, that this member will not propose in it.
func (e *Engine) resignIfUnable() {
	self := e.peers.getPeer(e.config.Self)
	isUnable := !e.maySign(protocol.TypeProposal) || e.isLastBatchCertified() || e.isCommitQuorumLost()
	// The other process under this key may well propose.
	if isUnable && e.getCoordinator(e.round.number) == self.id && self.resignedAt != e.getProgress() && e.haltReason != ReasonSecondProcess {
		self.resignedAt = e.getProgress()
		e.broadcastMessage(new(wire.Resignation))
	}
}

// isCommitQuorumLost reports whether so many members have skipped the round that the others cannot commit in it.
func (e *Engine) isCommitQuorumLost() bool {
	skips := e.collectors[e.buildStatement(protocol.TypeSkip, protocol.Hash{})]
	return skips != nil && len(skips.shares) > e.verifier.GetMemberCount()-e.verifier.QuorumSize
}

// BeginShutdown makes the member finish the batch whose slot is open, and then
// resign if it coordinates.
func (e *Engine) BeginShutdown() {
	e.term.isLeaving, e.term.lastBatch = true, e.chain.head.header.Batch
	if e.batch.isSlotOpen {
		e.term.lastBatch++
	}
}

func (e *Engine) isLastBatchCertified() bool {
	return e.term.isLeaving && e.chain.head.header.Batch >= e.term.lastBatch
}

// CanStop reports whether, after BeginShutdown, the process can exit without delaying a batch.
func (e *Engine) CanStop() bool {
	if !e.maySign(protocol.TypePrepare) || e.countLinkedMembers() < e.verifier.QuorumSize {
		return true
	}
	return e.isLastBatchCertified() && e.getCoordinator(e.round.number) != e.config.Self
}
