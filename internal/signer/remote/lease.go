package remote

import (
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/wire"
)

const (
	heartbeatInterval = 50 * time.Millisecond
	// silenceTimeout ends the lease of a holder that sends no heartbeat.
	silenceTimeout = time.Second
	// lagTimeout ends the lease of a holder that lacks a certificate that a standby has shown. It applies from linkingDuration after the grant.
	lagTimeout      = 750 * time.Millisecond
	linkingDuration = 3 * time.Second
	// A link and the first certificate over it take about as long as linkingQueryCount queries, which extends linkingDuration.
	linkingQueryCount = 4
	// linkingDuration also doubles, up to maxLinkingBackoffCount times, with each holder in a row that never caught up.
	maxLinkingBackoffCount = 3
	// settleDuration lets rounds resume after a heal, before the reach that it has changed moves the lease.
	settleDuration = 6 * time.Second
	// The signer counts as blocked while the holder has had calls pending for blockedDuration without a break.
	blockedDuration = 400 * time.Millisecond
	// If no round ends for stallPeriodCount periods, and at least minStallTimeout, the other node may be the one that completes a quorum.
	stallPeriodCount = 30
	minStallTimeout  = 15 * time.Second
	// An isolated holder gives way to any standby after isolatedStallFactor stall timeouts, because a standby counts only the addresses that it knows.
	isolatedStallFactor = 4
	// reconnectDuration reserves a vacant lease for a node that still has its links. It is also the age up to which a heartbeat makes a node eligible.
	reconnectDuration = 300 * time.Millisecond
)

// contender is a connected node.
type contender struct {
	connectedAt, heardAt time.Time
	hasLinks             bool
	// diskChangedAt is when report last began or ended a disk fault, and diskFaultBalance the balance at that time.
	report           NodeReport
	diskChangedAt    time.Time
	diskFaultBalance time.Duration
	// pendingCount counts the ordered calls without a response. It has been above 0 since pendingAt.
	pendingCount int
	pendingAt    time.Time
	// reach is nil until the node reports one.
	reach         *Reach
	queryDuration time.Duration
	// These are the latest times at which the node's reach lacked a quorum, and was no better than the holder's.
	lackedQuorumAt, noBetterAt time.Time
}

func (node *contender) addPendingCalls(now time.Time, count int) {
	if node.pendingCount == 0 {
		node.pendingAt = now
	}
	node.pendingCount += count
}

// lease chooses the node that the signer serves. It does no I/O and is not safe for concurrent use.
type lease struct {
	// contenders is in order of connection, so that the lease passes to each in turn.
	contenders []*contender
	holder     *contender
	// changedAt is when holder last changed, and progressAt when progress did.
	changedAt, progressAt time.Time
	progress              wire.Progress
	// shownBatch is the first batch beyond progress whose certificate a standby has shown, at shownAt.
	shownBatch uint64
	shownAt    time.Time
	// blockedAt is the latest time at which the signer was blocked. Until then neither silence nor a lack of progress is the holder's fault.
	blockedAt time.Time
	// lagPassCount counts the passes for lag since progress last reached shownBatch.
	lagPassCount int
	// partitionPassAt is the time of the latest pass for reasonPartition.
	partitionPassAt time.Time
	// stallJitter extends the stall timeout after the first pass in a stall, so that the signers of several members do not alternate in step.
	stallJitter time.Duration
	// restoration is usually nil.
	restoration *restoration
}

func (l *lease) removeContender(now time.Time, removed *contender) {
	l.contenders = slices.DeleteFunc(l.contenders, func(other *contender) bool { return other == removed })
	if l.holder == removed {
		l.holder, l.changedAt = nil, now
	}
}

func (l *lease) setProgress(now time.Time, progress wire.Progress) {
	if progress.Batch > l.progress.Batch {
		l.restoration = nil
	}
	if progress != l.progress {
		l.progress, l.progressAt, l.stallJitter = progress, now, 0
		if progress.Batch >= l.shownBatch {
			l.lagPassCount = 0
		}
	}
}

func (l *lease) noteCertificate(now time.Time, batch uint64) {
	if l.shownBatch <= l.progress.Batch {
		l.shownBatch, l.shownAt = batch, now
	}
}

// The reasons for a pass after which the lease waits longer.
const (
	reasonLag       = "the holder lacks a certificate that the standby has"
	reasonStall     = "rounds have stalled"
	reasonPartition = "rounds have stalled, and only the standby reaches a quorum"
)

func computeStallTimeout(period time.Duration) time.Duration {
	return max(minStallTimeout, stallPeriodCount*period)
}

// findReach returns nil unless node has reported a reach during the current stall.
func (l *lease) findReach(node *contender) *Reach {
	if node == nil || node.reach == nil || node.reach.Progress != l.progress {
		return nil
	}
	return node.reach
}

func (l *lease) compareReach(now time.Time, standby *contender) {
	reach, holderReach := l.findReach(standby), l.findReach(l.holder)
	if reach != nil && !reach.HasQuorum {
		standby.lackedQuorumAt = now
	}
	if reach == nil || holderReach == nil || !reach.isBetterThan(holderReach) {
		standby.noBetterAt = now
	}
}

// isPartitionedFromQuorum reports whether the holder lacked a quorum at the start of this stall, and candidate has reached one throughout.
// No heal lies between those two results, so settleDuration does not apply.
func (l *lease) isPartitionedFromQuorum(candidate *contender) bool {
	reach, holderReach := l.findReach(candidate), l.findReach(l.holder)
	return reach != nil && holderReach != nil && holderReach.IsQuick && !holderReach.HasQuorum && reach.HasQuorum &&
		!candidate.lackedQuorumAt.After(l.progressAt) && !candidate.connectedAt.After(l.progressAt) && !l.changedAt.After(l.progressAt)
}

// computeStallDelay returns after how long a stall without a known cause moves the lease to candidate.
func (l *lease) computeStallDelay(candidate *contender, period time.Duration) time.Duration {
	reach, holderReach := l.findReach(candidate), l.findReach(l.holder)
	if reach == nil || holderReach == nil {
		return computeStallTimeout(period)
	}
	delay := computeStallTimeout(period) + l.stallJitter
	// The answers are unsigned, so a holder that seems better gives way too, but later.
	if holderReach.isBetterThan(reach) {
		delay *= 2
	}
	return delay
}

// findNextStandby returns the first standby with a recent heartbeat, or nil. With needsQuorum it skips
// those that have connected, or lacked a quorum, within settleDuration.
func (l *lease) findNextStandby(now time.Time, needsQuorum bool) *contender {
	for _, node := range l.contenders {
		hasQuorum := min(now.Sub(node.connectedAt), now.Sub(node.lackedQuorumAt)) >= settleDuration
		if node != l.holder && now.Sub(node.heardAt) < reconnectDuration && (hasQuorum || !needsQuorum) {
			return node
		}
	}
	return nil
}

// findPassReason returns why the lease passes to candidate, whose heartbeat has just arrived, or "".
func (l *lease) findPassReason(now time.Time, candidate *contender, period time.Duration) string {
	heldDuration, unblockedDuration := now.Sub(l.changedAt), now.Sub(l.blockedAt)
	hasHadTimeToLink := heldDuration >= linkingDuration<<min(max(0, l.lagPassCount-1), maxLinkingBackoffCount)+linkingQueryCount*candidate.queryDuration
	// Hundreds of handshakes can delay a new holder's heartbeats, and the previous holder had no quorum.
	isLinkingAfterPartition := l.partitionPassAt.After(l.progressAt) && now.Sub(l.partitionPassAt) < settleDuration
	isNext := l.findNextStandby(now, false) == candidate
	isHolderIsolated := l.findReach(l.holder) != nil && l.holder.reach.IsIsolated
	switch {
	case !l.restoration.admitsHolder(candidate.report, l.progress.Batch):
	case l.holder == nil && (candidate.hasLinks || heldDuration >= reconnectDuration && !isLinkingAfterPartition):
		return "no node holds it"
	case l.holder == nil, isLinkingAfterPartition:
	case isNext && min(unblockedDuration, now.Sub(l.holder.heardAt)) >= silenceTimeout:
		return "the holder is silent"
	case !hasHadTimeToLink:
	case l.holder.computeDiskFaultBalance(now) == diskFaultTimeout && candidate.hasWorkingDisk(now):
		return "the holder's disk keeps it from voting"
	case isNext && l.shownBatch > l.progress.Batch && min(unblockedDuration, now.Sub(l.shownAt)) >= lagTimeout:
		return reasonLag
	case unblockedDuration >= silenceTimeout && l.isPartitionedFromQuorum(candidate):
		return reasonPartition
	case min(heldDuration, unblockedDuration, now.Sub(candidate.noBetterAt)) >= settleDuration:
		return "rounds have stalled, and the standby is better connected"
	case min(heldDuration, unblockedDuration, now.Sub(l.progressAt)) >= l.computeStallDelay(candidate, period) && l.findNextStandby(now, true) == candidate:
		return reasonStall
	case isNext && isHolderIsolated && min(heldDuration, unblockedDuration, now.Sub(l.progressAt)) >= isolatedStallFactor*computeStallTimeout(period)+l.stallJitter:
		return reasonStall
	}
	return ""
}

// isHeldByOther reports whether the holder has been heard since sender connected. Otherwise it may be the abandoned session of sender's node.
func (l *lease) isHeldByOther(sender *contender) bool {
	// A blocked signer reads the heartbeats of an abandoned session late.
	if sender.hasLinks && sender.heardAt.Sub(l.blockedAt) < silenceTimeout {
		return false
	}
	return l.holder != nil && l.holder != sender && l.holder.heardAt.After(sender.connectedAt)
}

// handleHeartbeat returns a reason if the lease has passed to sender, and the node that has lost it, if any.
func (l *lease) handleHeartbeat(now time.Time, sender *contender, hasLinks bool, period time.Duration) (reason string, previous *contender) {
	if l.holder != nil && !l.restoration.admitsHolder(l.holder.report, l.progress.Batch) {
		previous, l.holder, l.changedAt = l.holder, nil, now
		return "", previous
	}
	if l.holder != nil && l.holder.pendingCount > 0 && now.Sub(l.holder.pendingAt) >= blockedDuration {
		l.blockedAt = now
	}
	l.compareReach(now, sender)
	// After a pause of the signer, every node seems to have been silent.
	wasSilent := now.Sub(sender.heardAt) >= silenceTimeout
	if sender.heardAt, sender.hasLinks = now, hasLinks; wasSilent && l.holder != nil {
		return "", nil
	}
	if reason = l.findPassReason(now, sender, period); reason != "" {
		previous, l.holder, l.changedAt, sender.reach = l.holder, sender, now, nil
	}
	switch reason {
	case reasonLag:
		l.lagPassCount++
	case reasonPartition:
		l.partitionPassAt = now
	case reasonStall:
		l.stallJitter = rand.N(computeStallTimeout(period))
	}
	return reason, previous
}
