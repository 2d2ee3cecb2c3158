package evidence

import (
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// A node reads LogProofs and LogStatements from its sample: the first sampleSize peers, in a secret
// order, that are linked and not known to be faulty. All of them are faulty with probability 3^-32.
const sampleSize = 32

// proofNoticeDelay lets the samples spread a proof before the node notifies the peers that do not poll its LogProofs.
const proofNoticeDelay = 5 * time.Second

const (
	// A node that has entries for a peer and lacks its poll requests it at once on a new link. It does so again after
	// pollTimeout, which exceeds every poll interval and doubles up to maxBackoffCount times.
	pollTimeout     = 8 * time.Second
	maxBackoffCount = 6
	// A peer's claims are not read while maxUnreadConflictCount entries of its LogConflicts are unread.
	// maxConflictCount leaves room for the answers to one more claim, and to those that wait for a check.
	maxUnreadConflictCount = 128
	maxConflictCount       = 1024
)

// exchangeIntervals spaces the pages and polls of a log that keeps growing. A backlog is read without a pause.
var exchangeIntervals = [logCount]time.Duration{
	LogProofs: time.Second, LogConflicts: time.Second / 2, LogStatements: 4 * time.Second, LogClaims: 3 * time.Second,
	LogExcessClaims: 3 * time.Second, LogDistantClaims: 6 * time.Second, LogStoredClaims: 6 * time.Second,
}

// member holds what the machine knows of one member, as a signer and as a peer.
type member struct {
	id protocol.MemberID
	// position is the index in [Machine.members].
	position int
	isLinked bool
	linkedAt time.Duration
	// hasSpoken is set once the peer has sent a frame. The node polls no other peer outside its sample.
	isSampled, hasSpoken bool
	// phase is random. It spreads the peers over each interval, and lets a page and a poll share a frame.
	phase time.Duration

	readers [logCount]reader
	// polls holds the peer's unanswered polls, and pageAt the earliest time of each answer.
	pageAt           [logCount]time.Duration
	polls            [logCount]*Poll
	conflicts        entryLog
	pollRequestAt    time.Duration
	pollRequestCount int
	needsPollRequest bool
	recentClaims     RecentClaims
	// notifiedProofEnd is the end of LogProofs at the last notice on this link. proofNoticeAt is the time of the next, or 0.
	notifiedProofEnd uint64
	proofNoticeAt    time.Duration
	// hasPolledProofs is set once a poll of LogProofs has arrived on this link.
	hasPolledProofs bool

	// latestUnknown holds the encodings of the member's latest statements of unknown member sets.
	latestUnknown []string
	// readyAt is when the member's messages are within its rates again.
	readyAt time.Duration
	// unverified holds the records that verificationJob checks.
	unverified                             []*record
	proofJob, exchangeJob, verificationJob job
}

func (peer *member) computeNextExchange(now time.Duration, log Log) time.Duration {
	return now + exchangeIntervals[log] - (now+peer.phase)%exchangeIntervals[log]
}

func (m *Machine) getMember(id protocol.MemberID) *member {
	if known := m.membersByID[id]; known != nil {
		return known
	}
	added := &member{id: id, position: len(m.members), phase: time.Duration((uint64(id)+m.config.Session)*0x9e3779b97f4a7c15>>40) * scanInterval}
	added.proofJob = job{performStep: func() bool { return m.readUnmetered(added) }}
	added.exchangeJob = job{owner: id, quota: m.exchangeQuota, performStep: func() bool { return m.exchangeFrames(added) }}
	added.verificationJob = job{owner: id, quota: m.verificationQuota, performStep: func() bool { return m.verifyQueued(added) }}
	m.membersByID[id], m.members = added, append(m.members, added)
	return added
}

// HandleLinkState reports each new link to a peer, and the loss of the last one.
func (m *Machine) HandleLinkState(id protocol.MemberID, isLinked bool) {
	if id == m.config.Self {
		return
	}
	peer := m.getMember(id)
	if isLinked && !peer.isLinked {
		m.linkCount++
	} else if !isLinked && peer.isLinked {
		m.linkCount--
	}
	peer.isLinked, peer.pollRequestAt, peer.pollRequestCount, m.isSampleCurrent = isLinked, 0, 0, false
	peer.notifiedProofEnd, peer.proofNoticeAt, peer.hasPolledProofs = 0, 0, false
	for log := range peer.readers {
		peer.readers[log].isPolling, peer.readers[log].pollAt = false, 0
	}
	// A poll of a process that has ended must not pass for that of its successor, which polls only if it is spoken to.
	peer.needsPollRequest, peer.linkedAt, peer.pageAt = true, m.now, [logCount]time.Duration{}
	m.scheduler.addJob(&peer.exchangeJob)
}

func (m *Machine) selectSample() {
	if m.isSampleCurrent {
		return
	}
	sampledCount := 0
	for _, peer := range m.sampleOrder {
		wasSampled := peer.isSampled
		if peer.isSampled = sampledCount < sampleSize && peer.isLinked && !m.proofs.isAccused(peer.id) && !m.isOffender(peer.id); peer.isSampled {
			sampledCount++
		}
		if peer.isSampled && !wasSampled {
			m.scheduler.addJob(&peer.exchangeJob)
		}
	}
	m.isSampleCurrent = true
}

// wakeReaders follows an append to a shared log.
func (m *Machine) wakeReaders() {
	for _, peer := range m.members {
		for log, poll := range peer.polls {
			needsPoll := poll == nil && Log(log) >= LogClaims && !m.logs[log].isEmpty() && peer.exchangeJob.dueAt == 0
			needsNotice := Log(log) == LogProofs && peer.notifiedProofEnd < m.logs[log].end && peer.proofNoticeAt == 0
			if needsPoll || needsNotice || poll != nil && poll.Cursor.End < m.logs[log].end {
				m.scheduler.addJob(&peer.exchangeJob)
			}
		}
	}
}

// HandleFrame takes a frame that the link has authenticated as sent by from. It verifies no signature.
func (m *Machine) HandleFrame(now time.Duration, from protocol.MemberID, encoded []byte) {
	m.now = now
	peer := m.getMember(from)
	var frame Frame
	if codec.Decode(encoded, &frame) == nil {
		peer.hasSpoken = true
		peer.storePolls(frame.Polls, m.config.Session)
		m.handlePages(peer, &frame)
	} else {
		m.addOffender(from)
	}
	m.scheduler.addJob(&peer.exchangeJob)
}

func (peer *member) storePolls(polls []Poll, session uint64) {
	for _, poll := range polls {
		peer.hasPolledProofs = peer.hasPolledProofs || poll.Log == LogProofs
		if poll.Cursor.Session != session {
			poll.Cursor = Cursor{Session: session}
		}
		if peer.polls[poll.Log], peer.pollRequestCount = &poll, 0; poll.Log == LogConflicts {
			peer.conflicts.removeRead(&poll.Cursor)
		}
	}
}

// getLog returns the entries of log that peer reads.
func (m *Machine) getLog(peer *member, log Log) *entryLog {
	if log == LogConflicts {
		return &peer.conflicts
	}
	return &m.logs[log]
}

// exchangeFrames reads a part of peer's pages, and then sends the pages and polls that are due.
func (m *Machine) exchangeFrames(peer *member) (hasMore bool) {
	if m.isOffender(peer.id) {
		peer.readers, peer.conflicts.entries = [logCount]reader{}, nil
		return false
	}
	hasMore = m.readMetered(peer)
	if !peer.isLinked {
		return hasMore
	}
	frame := Frame{}
	lacksPoll, hasEntries := false, false
	for log := range logCount {
		source := m.getLog(peer, log)
		// An accused peer is one of the f, and needs only the proofs.
		if source.isEmpty() || log != LogProofs && m.proofs.isAccused(peer.id) {
			continue
		}
		if poll := peer.polls[log]; poll != nil && (poll.Cursor.End < source.end || len(poll.Cursor.Gaps) > 0) && m.scheduler.hasReached(&peer.exchangeJob, peer.pageAt[log]) {
			m.answerPoll(peer, source, poll, &frame)
		}
		if !log.isSampled() {
			hasEntries, lacksPoll = true, lacksPoll || peer.polls[log] == nil
		}
	}
	if frame.IsPollRequested = hasEntries && peer.needsPollRequest || lacksPoll && m.scheduler.hasReached(&peer.exchangeJob, peer.pollRequestAt); frame.IsPollRequested {
		peer.pollRequestAt = m.now + pollTimeout<<min(peer.pollRequestCount, maxBackoffCount)
		peer.pollRequestCount, peer.needsPollRequest = peer.pollRequestCount+1, false
		m.scheduler.scheduleJob(&peer.exchangeJob, peer.pollRequestAt)
	}
	m.addProofNotice(peer, &frame)
	if m.addPolls(peer, &frame); frame.IsPollRequested || len(frame.Polls)+len(frame.Pages) > 0 {
		m.sendFrame(peer, &frame)
	}
	return hasMore
}

// addProofNotice asks peer to read LogProofs once, so that no proof depends on the samples. The notice is a page with PollNumber 0.
func (m *Machine) addProofNotice(peer *member, frame *Frame) {
	end := m.logs[LogProofs].end
	if peer.notifiedProofEnd == end {
		return
	}
	if peer.proofNoticeAt == 0 {
		peer.proofNoticeAt = m.now + proofNoticeDelay
	}
	if len(frame.Pages) == int(logCount) {
		peer.proofNoticeAt = max(peer.proofNoticeAt, m.now+scanInterval)
	}
	if !m.scheduler.hasReached(&peer.exchangeJob, peer.proofNoticeAt) {
		return
	}
	// On a new link, the held poll may be that of a process that has ended.
	if (peer.polls[LogProofs] == nil || !peer.hasPolledProofs) && !m.proofs.isAccused(peer.id) {
		frame.Pages = append(frame.Pages, Page{Log: LogProofs})
	}
	peer.notifiedProofEnd, peer.proofNoticeAt = end, 0
}

// answerPoll adds the newest unread entries of source to frame. If all are obsolete, it only advances the cursor of poll.
func (m *Machine) answerPoll(peer *member, source *entryLog, poll *Poll, frame *Frame) {
	page := Page{Log: poll.Log, PollNumber: poll.Number}
	source.readEntries(&poll.Cursor, func(e *entry) bool {
		m.scheduler.cost += entryCost
		switch e.isSent = true; {
		case m.proofs.isObsolete(e):
		case e.fork != nil:
			page.Fork = e.fork
		case poll.Log >= LogClaims:
			page.Claims = append(page.Claims, *e.claim)
		case e.proof == nil:
			page.Statements = append(page.Statements, *e.records[0].verified)
		case e.proof.verifier.MemberSet.Number != poll.SetNumber || findFirst(e.proof.accused.Subtract(poll.Proved)) >= 0:
			page.Proofs = append(page.Proofs, *e.proof.evidence)
		}
		return page.countEntries() < maxPageLengths[poll.Log]
	})
	if page.Cursor = poll.Cursor; page.countEntries() == 0 {
		return
	}
	if frame.Pages, peer.polls[poll.Log] = append(frame.Pages, page), nil; !poll.Log.isSampled() {
		peer.pollRequestAt = m.now + pollTimeout
	}
	// Except on a new link, a backlog of distant claims comes from a flood.
	if poll.Log >= LogClaims && len(page.Cursor.Gaps) == 0 || poll.Log == LogStoredClaims || poll.Log == LogDistantClaims && m.now > peer.linkedAt+pollTimeout {
		peer.pageAt[poll.Log] = peer.computeNextExchange(m.now, poll.Log)
	} else if m.proofs.isAccused(peer.id) {
		peer.pageAt[poll.Log] = m.now + pollTimeout
	}
}

func (m *Machine) sendFrame(peer *member, frame codec.Value) {
	encoded := codec.Encode(frame)
	m.scheduler.cost += frameCost + time.Duration(len(encoded))*byteCost
	m.statistics.FrameCount++
	m.statistics.ByteCount += len(encoded)
	m.output.Sends = append(m.output.Sends, Send{To: peer.id, Frame: encoded})
}
