package remote

import (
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
	// If no round ends for stallPeriodCount periods, and at least minStallTimeout, the other node may be the one that completes a quorum.
	stallPeriodCount = 30
	minStallTimeout  = 15 * time.Second
	// reconnectDuration reserves a vacant lease for a node that still has its links. It is also the age up to which a heartbeat makes a node eligible.
	reconnectDuration = 300 * time.Millisecond
)

// contender is a connected node.
type contender struct {
	connectedAt, heardAt time.Time
	hasLinks             bool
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
}

func (l *lease) removeContender(now time.Time, removed *contender) {
	l.contenders = slices.DeleteFunc(l.contenders, func(other *contender) bool { return other == removed })
	if l.holder == removed {
		l.holder, l.changedAt = nil, now
	}
}

func (l *lease) setProgress(now time.Time, progress wire.Progress) {
	if progress != l.progress {
		l.progress, l.progressAt = progress, now
	}
}

func (l *lease) noteCertificate(now time.Time, batch uint64) {
	if l.shownBatch <= l.progress.Batch {
		l.shownBatch, l.shownAt = batch, now
	}
}

// findPassReason returns why the lease passes to candidate, whose heartbeat has just arrived, or "".
func (l *lease) findPassReason(now time.Time, candidate *contender, period time.Duration) string {
	heldDuration := now.Sub(l.changedAt)
	next := slices.IndexFunc(l.contenders, func(other *contender) bool { return other != l.holder && now.Sub(other.heardAt) < reconnectDuration })
	switch {
	case l.holder == nil && (candidate.hasLinks || heldDuration >= reconnectDuration):
		return "no node holds it"
	case l.holder == nil || next < 0 || l.contenders[next] != candidate:
	case now.Sub(l.holder.heardAt) >= silenceTimeout:
		return "the holder is silent"
	case l.shownBatch > l.progress.Batch && now.Sub(l.shownAt) >= lagTimeout && heldDuration >= linkingDuration:
		return "the holder lacks a certificate that the standby has"
	case min(heldDuration, now.Sub(l.progressAt)) >= max(minStallTimeout, stallPeriodCount*period):
		return "rounds have stalled"
	}
	return ""
}

// isHeldByOther reports whether the holder has been heard since sender connected. Otherwise it may be the abandoned session of sender's node.
func (l *lease) isHeldByOther(sender *contender) bool {
	return l.holder != nil && l.holder != sender && l.holder.heardAt.After(sender.connectedAt)
}

// handleHeartbeat returns a reason if the lease has passed to sender, and the node that has lost it, if any.
func (l *lease) handleHeartbeat(now time.Time, sender *contender, hasLinks bool, period time.Duration) (reason string, previous *contender) {
	// After a pause of the signer, every node seems to have been silent.
	wasSilent := now.Sub(sender.heardAt) >= silenceTimeout
	if sender.heardAt, sender.hasLinks = now, hasLinks; wasSilent && l.holder != nil {
		return "", nil
	}
	if reason = l.findPassReason(now, sender, period); reason != "" {
		previous, l.holder, l.changedAt = l.holder, sender, now
	}
	return reason, previous
}
