package evidence

import (
	"cmp"
	"slices"

	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

const (
	// maxFrameClaimSize limits the bytes of one frame's claims.
	maxFrameClaimSize = 96 << 10
	// maxFrameRecordCount limits the log entries that one frame covers.
	maxFrameRecordCount = 16384
	// maxParkedCount and maxMismatchCount limit the claims that are kept for one peer. The second applies to each of two queues.
	maxParkedCount   = 256
	maxMismatchCount = 1024
	// maxUnreadCount limits one peer's claims that wait for a read of the archive.
	maxUnreadCount = 2 * maxFrameClaimCount
	// These limit the reads for claims: for one peer and for all in a turn, and in one AdvanceState.
	maxPeerReadCount  = 224
	maxTurnReadCount  = 4096
	maxPieceReadCount = 32
)

type announcement struct {
	sequence uint64
	// isGossip is set if the entry is only for the sample.
	isGossip bool
	*record
}

// announcementLog holds the unexpected records in ascending order of sequence.
type announcementLog struct {
	entries []announcement
	// sequence is the latest number in use. A change of status takes a number without an entry.
	sequence uint64
	// Each of these is the latest number that makes a visit due for its [visitReason].
	urgentSequence, distantSequence, statusSequence, gossipSequence uint64
	open                                                            []openRecord
	// early holds the proposals and seals that were announced before the first certificate, such as the restored ones.
	early []*record
	// listedSequence is the latest whose receivers have been added to [memberTable.visitable].
	listedSequence  uint64
	compactedLength int
}

// getBroadcastSequence returns the number of the latest announcement that is for every peer, or 0.
func (log *announcementLog) getBroadcastSequence() uint64 {
	return max(log.urgentSequence, log.distantSequence, log.statusSequence)
}

func (log *announcementLog) compactEntries() {
	log.entries = slices.DeleteFunc(log.entries, func(entry announcement) bool { return entry.group == nil })
	log.open = slices.DeleteFunc(log.open, func(open openRecord) bool { return open.group == nil })
	log.early = slices.DeleteFunc(log.early, func(r *record) bool { return r.group == nil })
	log.compactedLength = len(log.entries)
}

func (log *announcementLog) appendEntry(r *record) (sequence uint64) {
	log.sequence++
	r.isAnnounced, log.entries = true, append(log.entries, announcement{sequence: log.sequence, record: r})
	return log.sequence
}

func (log *announcementLog) appendGossip(r *record) {
	log.gossipSequence = log.appendEntry(r)
	log.entries[len(log.entries)-1].isGossip = true
}

// addClaims describes the records after frame.FromSequence, the oldest first, and lowers ToSequence if they do not fit.
// A peer outside the sample gets no gossip, of which a day's backlog would delay a vote.
func (m *Machine) addClaims(peer *member, frame *Frame) {
	entries := m.announcements.entries
	first, _ := slices.BinarySearchFunc(entries, frame.FromSequence+1, func(entry announcement, sequence uint64) int {
		return cmp.Compare(entry.sequence, sequence)
	})
	positions, size, count := make(map[*group]int), 0, 0
	for _, entry := range entries[first:] {
		if entry.isGossip && !peer.isSampled {
			peer.omittedSequence = min(entry.sequence, cmp.Or(peer.omittedSequence, entry.sequence))
			continue
		}
		if len(frame.Claims) == maxFrameClaimCount || size > maxFrameClaimSize || count == maxFrameRecordCount {
			frame.ToSequence = entry.sequence - 1
			return
		}
		count++
		g := entry.group
		if g == nil || entry.signerIndex >= 0 && m.proofs[g.verifier.MemberSet.Members[entry.signerIndex].ID] != nil {
			continue
		}
		position, isListed := positions[g]
		if !isListed {
			position, positions[g] = len(frame.Claims), len(frame.Claims)
			frame.Claims = append(frame.Claims, buildClaim(g.verifier.MemberSet.Number, &g.statement, protocol.NewBitmap(g.verifier.GetMemberCount())))
			size += 48 + g.verifier.GetMemberCount()/8
		}
		entry.addSignersTo(frame.Claims[position].Signers)
	}
}

// sendFrame adds the status and the acknowledgement, which every frame carries.
func (m *Machine) sendFrame(peer *member, frame *Frame) {
	frame.Session, frame.Accused = m.config.Session, m.accused
	frame.AcknowledgedSession, frame.AcknowledgedSequence = peer.peerSession, peer.receivedSequence
	if peer.canRequestRewind() {
		frame.IsRewindRequested, peer.needsRewind = true, false
	}
	peer.needsAcknowledgement = false
	encoded := codec.Encode(frame)
	m.statistics.FrameCount++
	m.statistics.ByteCount += len(encoded)
	m.output.Sends = append(m.output.Sends, Send{To: peer.id, Frame: encoded})
}

// HandleFrame takes a frame that the link has authenticated as sent by from. It verifies no signature.
func (m *Machine) HandleFrame(from protocol.MemberID, encoded []byte) {
	peer := m.members.getMember(from)
	if peer.isOffender || from == m.config.Self {
		return
	}
	var frame Frame
	if err := codec.Decode(encoded, &frame); err != nil {
		// Another format version is no offence.
		if len(encoded) == 0 || encoded[0] == protocol.Version {
			m.markOffender(peer)
		}
		return
	}
	m.members.busy.addMember(peer)
	m.members.visitable.addMember(peer)
	if frame.Session != peer.peerSession {
		if peer.peerSession != 0 {
			peer.sentSequence, peer.acknowledgedSequence = 0, 0
		}
		peer.peerSession, peer.receivedSequence, peer.parked = frame.Session, 0, nil
	}
	m.handleAcknowledgement(peer, &frame)
	m.handleAnnouncements(peer, &frame)
	m.handleExchange(peer, &frame)
}

func (m *Machine) handleAcknowledgement(peer *member, frame *Frame) {
	if frame.AcknowledgedSession != m.config.Session {
		return
	}
	sequence := min(frame.AcknowledgedSequence, peer.maxSentSequence)
	if frame.IsRewindRequested {
		peer.sentSequence, peer.acknowledgedSequence, peer.urgentTurn, peer.distantTurn = sequence, sequence, 0, 0
	} else if sequence > peer.acknowledgedSequence {
		peer.sentSequence, peer.acknowledgedSequence = max(peer.sentSequence, sequence), sequence
		peer.retryCount, peer.retryAt = 0, m.now+m.getAcknowledgementTimeout()
	}
}

func (m *Machine) handleAnnouncements(peer *member, frame *Frame) {
	if frame.Fork != nil && m.fork.proof == nil {
		peer.receivedFork = frame.Fork
	}
	if frame.ToSequence == 0 {
		return
	}
	isComplete := frame.FromSequence <= peer.receivedSequence
	if m.proofs[peer.id] == nil {
		for _, claim := range frame.Claims {
			switch {
			case !m.chain.needsRead(claim.getSubject()):
				isComplete = m.compareClaim(peer, claim, true) && isComplete
			case len(peer.unread) < maxUnreadCount:
				peer.unread = append(peer.unread, claim)
			default:
				isComplete = false
			}
		}
	}
	if isComplete {
		peer.receivedSequence = max(peer.receivedSequence, frame.ToSequence)
	}
	if !isComplete || frame.FromSequence < frame.ToSequence {
		if !peer.needsAcknowledgement {
			peer.acknowledgementTurn = m.turn.number + m.getAcknowledgementDelay()
		}
		peer.needsAcknowledgement, peer.needsRewind = true, peer.needsRewind || !isComplete
	}
}

// compareUnreadClaims serves the peers in rotation, so that false claims about old rounds delay others only in proportion.
func (m *Machine) compareUnreadClaims() {
	for limit := min(m.turn.readCount+maxPieceReadCount, maxTurnReadCount); m.turn.readCount < limit; {
		if !m.members.busy.serveNext(&m.members.unreadCursor, m.compareUnreadClaim) {
			return
		}
	}
	if m.turn.readCount < maxTurnReadCount {
		m.scheduleAt(m.now)
	}
	m.scheduleNextTurn()
}

// compareUnreadClaim compares the claims of peer up to the first that needs a read, and reports whether there was one.
func (m *Machine) compareUnreadClaim(peer *member) (hasRead bool) {
	if len(peer.unread) == 0 {
		return false
	}
	if m.scheduleNextTurn(); peer.readTurn != m.turn.number {
		peer.readTurn, peer.readCount = m.turn.number, 0
	}
	for !hasRead && len(peer.unread) > 0 && peer.readCount < maxPeerReadCount && peer.getQueueLength() < maxMismatchCount {
		if hasRead = m.chain.needsRead(peer.unread[0].getSubject()); hasRead {
			peer.readCount++
			m.turn.readCount++
			m.getCertificates(peer.unread[0].getSubject())
		}
		m.compareClaim(peer, peer.unread[0], true)
		peer.unread = peer.unread[1:]
	}
	return hasRead
}

// compareClaim notes the signers of claim whose signatures are needed, and returns false if there is no room for that.
func (m *Machine) compareClaim(peer *member, claim Claim, mayPark bool) bool {
	verifier := m.config.Trust.GetVerifier(claim.SetNumber)
	if verifier == nil || claim.Signers.GetSize() != verifier.GetMemberCount() {
		return true
	}
	if mayPark && !m.chain.settled.hasPassed(claim.getSubject()) {
		peer.parkClaim(claim)
		m.members.parking.addMember(peer)
	}
	needed, isConflicting := m.selectNeededSigners(verifier, &claim)
	if findFirst(needed) < 0 {
		return true
	}
	queue := &peer.missing
	if isConflicting {
		queue = &peer.mismatches
	}
	if len(*queue) >= maxMismatchCount {
		return false
	}
	claim.Signers = needed
	*queue = append(*queue, claim)
	return true
}

// parkClaim keeps the claims that will settle first.
func (peer *member) parkClaim(claim Claim) {
	position, _ := slices.BinarySearchFunc(peer.parked, claim.Number, func(parked Claim, number uint64) int { return cmp.Compare(parked.Number, number) })
	if position < maxParkedCount {
		peer.parked = slices.Insert(peer.parked[:min(len(peer.parked), maxParkedCount-1)], position, claim)
	}
}

// compareParkedClaims repeats the comparison for the claims whose subject has settled since they arrived.
func (m *Machine) compareParkedClaims() {
	m.members.parking.retainMembers(func(peer *member) bool {
		m.members.busy.addMember(peer)
		peer.parked = slices.DeleteFunc(peer.parked, func(claim Claim) bool {
			return m.chain.settled.hasPassed(claim.getSubject()) && m.compareClaim(peer, claim, false)
		})
		return len(peer.parked) > 0
	})
}
