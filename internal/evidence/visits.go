package evidence

import (
	"time"

	"laketon.example/laketon/protocol"
)

// visitReason is why a peer is due a visit: one frame with all claims that it lacks, the status and the acknowledgement.
type visitReason int

// The reasons, in order of decreasing priority.
const (
	// reasonNewLink is first, because a peer that was cut off has the most to compare.
	reasonNewLink visitReason = iota
	reasonPriority
	reasonUrgent
	reasonDistant
	reasonStatus
	// reasonGossip may hold at every node at once, and after every round. Its low
	// rate is outside maxTurnVisitCount, so that other traffic cannot delay it.
	reasonGossip
	// reasonAcknowledgement gives a frame without claims, which would call for another acknowledgement.
	reasonAcknowledgement
	reasonCount
)

const (
	// maxTurnVisitCount limits the visits of one turn. It is halved while no batch is certified.
	maxTurnVisitCount = 50
	// maxSlowVisitCount is the limit of a turn for reasonStatus, and for reasonGossip.
	maxSlowVisitCount = 4
	// While new claims keep coming, the visits of one peer are spaced so that a turn has about this many for their reason.
	sustainedUrgentCount  = 36
	sustainedDistantCount = 25
	// maxPieceVisitCount limits the frames of one AdvanceState.
	maxPieceVisitCount = 10
	// An unacknowledged frame is repeated after at least minAcknowledgementTimeout periods. From the third retry that doubles, up to maxBackoffCount times.
	minAcknowledgementTimeout = 12
	maxBackoffCount           = 4
)

// maxReasonVisitCounts holds the limits of a turn for the reasons that have their own.
var maxReasonVisitCounts = [reasonCount]int{reasonPriority: statusSampleSize, reasonStatus: maxSlowVisitCount, reasonGossip: maxSlowVisitCount}

// link holds the progress of the announcements to and from one peer.
type link struct {
	isLinked, isSampled, isStatusSampled bool
	// isNewLink is set until the first visit over a link, which may lead to a new process.
	isNewLink bool
	// prioritySequence is the latest announcement that this peer in particular is due.
	prioritySequence uint64
	// visitedTurn is the turn of the latest visit, and the others are the earliest turns of a visit for their reason.
	visitedTurn, urgentTurn, distantTurn, acknowledgementTurn uint64
	// reasons is as of this AdvanceState.
	reasons                            [reasonCount]bool
	sentSequence, acknowledgedSequence uint64
	// maxSentSequence limits an acknowledgement, and omittedSequence is the first gossip that a frame has left out, or 0.
	maxSentSequence, omittedSequence uint64
	retryAt                          time.Duration
	retryCount                       int

	peerSession, receivedSequence uint64
	// needsAcknowledgement and needsRewind are for the next frame to the peer.
	needsAcknowledgement, needsRewind bool
}

// rewindToOmitted makes a peer that enters the sample due the gossip that it was not sent.
func (l *link) rewindToOmitted() {
	if l.omittedSequence > 0 {
		sequence := min(l.acknowledgedSequence, l.omittedSequence-1)
		l.sentSequence, l.acknowledgedSequence, l.maxSentSequence, l.omittedSequence = sequence, sequence, sequence, 0
	}
}

// getVisitInterval returns the turns that a sweep of all peers takes at visitCount in each.
func (m *Machine) getVisitInterval(visitCount int) uint64 {
	return uint64(m.verifier.GetMemberCount() / m.scaleBudget(visitCount))
}

// getAcknowledgementDelay returns the turns for which an acknowledgement waits for a frame that is sent anyway.
func (m *Machine) getAcknowledgementDelay() uint64 {
	return uint64(m.verifier.GetMemberCount() / sustainedDistantCount)
}

func (m *Machine) getAcknowledgementTimeout() time.Duration {
	return m.scalePeriod(float64(max(minAcknowledgementTimeout, m.getAcknowledgementDelay()+m.getVisitInterval(sustainedUrgentCount))))
}

// HandleLinkState reports each change of a peer's link, and each replacement of its process.
func (m *Machine) HandleLinkState(id protocol.MemberID, isLinked bool) {
	peer, log := m.members.getMember(id), &m.announcements
	peer.isLinked, m.isSampleCurrent = isLinked && id != m.config.Self, false
	peer.sentSequence, peer.retryCount, peer.retryAt = peer.acknowledgedSequence, 0, 0
	peer.statementRequest.resetTimeout()
	peer.proofRequest.resetTimeout()
	peer.isNewLink = log.sequence > 0
	if m.members.visitable.addMember(peer); log.getBroadcastSequence() > 0 {
		peer.prioritySequence, peer.visitedTurn = log.sequence, 0
	}
}

// updateReasons sets peer.reasons for this turn, and reports whether peer is due a visit in this or a later one.
func (m *Machine) updateReasons(peer *member) bool {
	if peer.reasons = [reasonCount]bool{}; !peer.isLinked || peer.isOffender {
		return false
	}
	log, turn, reasons := &m.announcements, m.turn.number, &peer.reasons
	sent := peer.sentSequence
	if sent > peer.acknowledgedSequence && m.hasReached(peer.retryAt) {
		sent, peer.sentSequence, peer.retryCount = peer.acknowledgedSequence, peer.acknowledgedSequence, peer.retryCount+1
	} else if sent > peer.acknowledgedSequence && peer.retryCount > 0 {
		// A peer that has left a retry unacknowledged gets nothing new.
		sent = log.sequence
	}
	reasons[reasonNewLink] = peer.isNewLink && log.getBroadcastSequence() > 0
	reasons[reasonPriority] = sent < peer.prioritySequence || peer.isStatusSampled && sent < log.statusSequence || peer.canRequestRewind()
	reasons[reasonStatus] = sent < log.statusSequence
	reasons[reasonAcknowledgement] = peer.needsAcknowledgement
	if (sent < log.sequence || peer.isNewLink) && m.proofs[peer.id] == nil {
		reasons[reasonUrgent] = sent < log.urgentSequence
		reasons[reasonDistant] = sent < log.distantSequence
		reasons[reasonGossip] = peer.isSampled && (peer.isNewLink || sent < log.gossipSequence)
	}
	isDue := *reasons != [reasonCount]bool{}
	reasons[reasonUrgent] = reasons[reasonUrgent] && (turn >= peer.urgentTurn || m.fork.proof != nil) || reasons[reasonPriority]
	reasons[reasonDistant] = reasons[reasonDistant] && turn >= peer.distantTurn
	reasons[reasonAcknowledgement] = reasons[reasonAcknowledgement] && turn >= peer.acknowledgementTurn
	return isDue
}

func (peer *member) canRequestRewind() bool {
	return peer.needsRewind && peer.getQueueLength() <= maxMismatchCount/2 && len(peer.unread) <= maxUnreadCount/2
}

// listReceivers makes the receivers of the announcements since the last call visitable.
func (m *Machine) listReceivers() {
	log := &m.announcements
	if !m.isSampleCurrent && log.sequence > 0 {
		m.selectSample()
	}
	var receivers []*member
	if log.getBroadcastSequence() > log.listedSequence {
		receivers = m.members.ordered
	} else if log.sequence > log.listedSequence {
		receivers = m.sample
	}
	for _, peer := range receivers {
		m.members.visitable.addMember(peer)
	}
	log.listedSequence = log.sequence
}

// visitPeers sends the next few due peers a frame each, in rotation, and no peer two in one turn.
func (m *Machine) visitPeers() {
	m.listReceivers()
	isDue, hasReason := false, [reasonCount]bool{}
	m.members.visitable.retainMembers(func(peer *member) bool {
		if !m.updateReasons(peer) {
			return peer.isLinked && !peer.isOffender && (peer.sentSequence > peer.acknowledgedSequence || peer.needsRewind)
		}
		for reason, isSet := range peer.reasons {
			hasReason[reason] = hasReason[reason] || isSet
		}
		isDue = true
		return true
	})
	if !isDue {
		return
	}
	m.scheduleNextTurn()
	pieceCount, claimCount := 0, m.turn.claimCount
	for reason := range reasonCount {
		for cursor := &m.members.visitCursors[reason]; hasReason[reason] && m.hasVisitBudget(reason); pieceCount++ {
			if pieceCount == maxPieceVisitCount || m.turn.claimCount-claimCount >= maxFrameClaimCount {
				m.scheduleAt(m.now)
				return
			}
			if !m.members.visitable.serveNext(cursor, func(peer *member) bool { return peer.reasons[reason] && peer.visitedTurn != m.turn.number }) {
				break
			}
			m.visitPeer(m.members.ordered[*cursor], reason)
		}
	}
}

func (m *Machine) hasVisitBudget(reason visitReason) bool {
	maxVisitCount := m.scaleBudget(maxTurnVisitCount)
	if m.turn.number > m.chain.committedTurn+pendingTurnCount {
		maxVisitCount /= 2
	}
	ownLimit := maxReasonVisitCounts[reason]
	return m.turn.claimCount < m.scaleBudget(maxTurnClaimCount) && (ownLimit == 0 || m.turn.reasonCounts[reason] < ownLimit) &&
		(reason == reasonGossip || m.turn.visitCount < maxVisitCount)
}

func (m *Machine) visitPeer(peer *member, reason visitReason) {
	peer.visitedTurn = m.turn.number
	frame := &Frame{FromSequence: peer.sentSequence, ToSequence: peer.sentSequence, Fork: m.fork.proof}
	if reason != reasonAcknowledgement {
		m.addAnnouncements(peer, frame)
	}
	m.sendFrame(peer, frame)
	if reason != reasonGossip {
		m.turn.visitCount++
	} else if frame.ToSequence < m.announcements.sequence {
		// Only maxTurnClaimCount limits full frames, so that gossip builds no backlog.
		return
	}
	m.turn.reasonCounts[reason]++
}

// addAnnouncements extends frame over all that peer lacks, as far as it fits, and starts the timeout.
func (m *Machine) addAnnouncements(peer *member, frame *Frame) {
	log := &m.announcements
	if frame.ToSequence = log.sequence; m.proofs[peer.id] == nil {
		m.addClaims(peer, frame)
	}
	m.turn.claimCount += len(frame.Claims)
	if peer.sentSequence == peer.acknowledgedSequence {
		peer.retryAt = m.now + m.getAcknowledgementTimeout()<<min(max(0, peer.retryCount-1), maxBackoffCount)
	}
	peer.maxSentSequence = max(peer.maxSentSequence, frame.ToSequence)
	if peer.sentSequence = frame.ToSequence; peer.sentSequence > peer.acknowledgedSequence {
		m.scheduleAt(peer.retryAt)
	}
	if peer.sentSequence == log.sequence && !peer.isNewLink {
		peer.urgentTurn = m.turn.number + m.getVisitInterval(sustainedUrgentCount)
		peer.distantTurn = m.turn.number + m.getVisitInterval(sustainedDistantCount)
	}
	peer.isNewLink = false
}
