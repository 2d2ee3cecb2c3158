package evidence

import (
	"math/rand/v2"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// A node reads LogProofs and LogStatements from its sample: the first sampleSize peers, in a secret
// order, that are linked and not known to be faulty. All of them are faulty with probability 3^-32.
const sampleSize = 32

const (
	// proofNoticeDelay lets the samples spread a proof before the node notifies the peers that do not poll its LogProofs.
	proofNoticeDelay = 5 * time.Second
	// Once minProofReaderCount peers have polled LogProofs, the notices are sentNoticeInterval apart on average, at any member count.
	minProofReaderCount = sampleSize / 4
	sentNoticeInterval  = 100 * time.Millisecond
)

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

// The claims in one frame end once they have maxFrameClaimsSize bytes, counted as claimSize and a bitmap each.
// With the other pages the frame then fits in transport.MaxEvidenceFrameSize, at any member count.
const maxFrameClaimsSize, claimSize = 80 << 10, 50

// exchangeIntervals spaces the pages and polls of a log that keeps growing. A backlog is read without a pause.
var exchangeIntervals = [logCount]time.Duration{
	LogProofs: time.Second, LogConflicts: time.Second / 2, LogStatements: 4 * time.Second, LogClaims: 3 * time.Second,
	LogExcessClaims: 3 * time.Second, LogDistantClaims: 6 * time.Second, LogStoredClaims: 6 * time.Second,
}

// linkExchange selects the sample of peers, and sends each linked peer the pages and polls that are due.
type linkExchange struct {
	*environment
	proofs    *proofTable
	announcer *announcer
	reader    *pageReader

	// peers makes iteration over peersByID deterministic.
	peers         []*peerState
	peersByID     map[protocol.MemberID]*peerState
	exchangeQuota *admission.Quota
	// sampleOrder is a secret permutation of the latest member set.
	sampleOrder []*peerState
	linkCount   int
	// proofReaderCount is the number of peers with hasPolledProofs at the latest append to a shared log.
	proofReaderCount int
}

// peerState is the state of the exchange with one member.
type peerState struct {
	id       protocol.MemberID
	isLinked bool
	// hasSpoken is set once the peer has sent a frame. The node polls no other peer outside its sample.
	isSampled, hasSpoken bool
	// phase is random. It spreads the peers over each interval, and lets a page and a poll share a frame.
	phase time.Duration

	readers [logCount]logReader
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
	// validProofCount counts the new proofs that the peer has delivered.
	validProofCount int

	proofJob, exchangeJob job
}

func (peer *peerState) computeNextExchange(now time.Duration, log Log) time.Duration {
	return peer.computeNextTurn(now, exchangeIntervals[log])
}

// computeNextTurn returns the peer's first instant after now, of which it has one in each interval.
func (peer *peerState) computeNextTurn(now, interval time.Duration) time.Duration {
	return now + interval - (now+peer.phase)%interval
}

func (x *linkExchange) getPeer(id protocol.MemberID) *peerState {
	if known := x.peersByID[id]; known != nil {
		return known
	}
	added := &peerState{id: id, phase: time.Duration((uint64(id)+x.config.Session)*0x9e3779b97f4a7c15>>40) * scanInterval}
	added.proofJob = job{performStep: func() bool { return x.reader.readUnmetered(added) }}
	added.exchangeJob = job{owner: id, quota: x.exchangeQuota, performStep: func() bool { return x.exchangeFrames(added) }}
	x.peersByID[id], x.peers = added, append(x.peers, added)
	return added
}

func (x *linkExchange) setLinkState(id protocol.MemberID, isLinked bool) {
	if id == x.config.Self {
		return
	}
	peer := x.getPeer(id)
	if isLinked && !peer.isLinked {
		x.linkCount++
	} else if !isLinked && peer.isLinked {
		x.linkCount--
	}
	peer.isLinked, peer.pollRequestAt, peer.pollRequestCount, x.isSampleCurrent = isLinked, 0, 0, false
	peer.notifiedProofEnd, peer.proofNoticeAt, peer.hasPolledProofs = 0, 0, false
	for log := range peer.readers {
		peer.readers[log].isPolling, peer.readers[log].pollAt = false, 0
	}
	// A poll of a process that has ended must not pass for that of its successor, which polls only if it is spoken to.
	peer.needsPollRequest, peer.pageAt = true, [logCount]time.Duration{}
	x.scheduler.addJob(&peer.exchangeJob)
}

// shuffleMembers draws the order from which the sample of the member set of latest is taken.
func (x *linkExchange) shuffleMembers(latest *protocol.Verifier) {
	x.sampleOrder, x.isSampleCurrent = nil, false
	for _, index := range rand.New(rand.NewChaCha8(x.config.Secret)).Perm(latest.GetMemberCount()) {
		x.sampleOrder = append(x.sampleOrder, x.getPeer(latest.MemberSet.Members[index].ID))
	}
	for _, peer := range x.peers {
		peer.isSampled = false
	}
}

func (x *linkExchange) selectSample() {
	if x.isSampleCurrent {
		return
	}
	sampledCount := 0
	for _, peer := range x.sampleOrder {
		wasSampled := peer.isSampled
		peer.isSampled = sampledCount < sampleSize && peer.isLinked && !x.proofs.isAccused(peer.id) && !x.isOffender(peer.id)
		if peer.isSampled {
			sampledCount++
		}
		if peer.isSampled && !wasSampled {
			x.scheduler.addJob(&peer.exchangeJob)
		}
	}
	x.isSampleCurrent = true
}

// wakeReaders follows an append to a shared log.
func (x *linkExchange) wakeReaders() {
	x.proofReaderCount = 0
	for _, peer := range x.peers {
		if peer.hasPolledProofs {
			x.proofReaderCount++
		}
		for log, poll := range peer.polls {
			needsPoll := poll == nil && Log(log) >= LogClaims && !x.announcer.logs[log].isEmpty() && peer.exchangeJob.dueAt == 0
			needsNotice := Log(log) == LogProofs && peer.notifiedProofEnd < x.announcer.logs[log].end && peer.proofNoticeAt == 0
			if needsPoll || needsNotice || poll != nil && poll.Cursor.End < x.announcer.logs[log].end {
				x.scheduler.addJob(&peer.exchangeJob)
			}
		}
	}
}

func (x *linkExchange) handleFrame(now time.Duration, from protocol.MemberID, encoded []byte) {
	x.now = now
	peer := x.getPeer(from)
	var frame Frame
	if codec.Decode(encoded, &frame) == nil {
		peer.hasSpoken = true
		peer.storePolls(frame.Polls, x.config.Session)
		x.reader.handlePages(peer, &frame)
	} else {
		x.addOffender(from)
	}
	x.scheduler.addJob(&peer.exchangeJob)
}

func (peer *peerState) storePolls(polls []Poll, session uint64) {
	for _, poll := range polls {
		peer.hasPolledProofs = peer.hasPolledProofs || poll.Log == LogProofs
		if poll.Cursor.Session != session {
			poll.Cursor = Cursor{Session: session}
		}
		peer.polls[poll.Log], peer.pollRequestCount = &poll, 0
		if poll.Log == LogConflicts {
			peer.conflicts.removeRead(&poll.Cursor)
		}
	}
}

// getLog returns the entries of log that peer reads.
func (x *linkExchange) getLog(peer *peerState, log Log) *entryLog {
	if log == LogConflicts {
		return &peer.conflicts
	}
	return &x.announcer.logs[log]
}

// exchangeFrames reads a part of peer's pages, and then sends the pages and polls that are due.
func (x *linkExchange) exchangeFrames(peer *peerState) (hasMore bool) {
	if x.isOffender(peer.id) {
		peer.readers, peer.conflicts.entries = [logCount]logReader{}, nil
		return false
	}
	hasMore = x.reader.readMetered(peer)
	if !peer.isLinked {
		return hasMore
	}
	frame := Frame{}
	lacksPoll, hasEntries, claimsSize := false, false, 0
	for log := range logCount {
		source := x.getLog(peer, log)
		// An accused peer is one of the f, and needs only the proofs.
		if source.isEmpty() || log != LogProofs && x.proofs.isAccused(peer.id) {
			continue
		}
		if poll := peer.polls[log]; poll != nil && (poll.Cursor.End < source.end || len(poll.Cursor.Gaps) > 0) && x.scheduler.hasReached(&peer.exchangeJob, peer.pageAt[log]) {
			x.answerPoll(peer, source, poll, &frame, &claimsSize)
		}
		if !log.isSampled() {
			hasEntries, lacksPoll = true, lacksPoll || peer.polls[log] == nil
		}
	}
	frame.IsPollRequested = hasEntries && peer.needsPollRequest || lacksPoll && x.scheduler.hasReached(&peer.exchangeJob, peer.pollRequestAt)
	if frame.IsPollRequested {
		peer.pollRequestAt = x.now + pollTimeout<<min(peer.pollRequestCount, maxBackoffCount)
		peer.pollRequestCount, peer.needsPollRequest = peer.pollRequestCount+1, false
		x.scheduler.scheduleJob(&peer.exchangeJob, peer.pollRequestAt)
	}
	x.addProofNotice(peer, &frame)
	x.reader.addPolls(peer, &frame)
	if frame.IsPollRequested || len(frame.Polls)+len(frame.Pages) > 0 {
		x.sendFrame(peer, &frame)
	}
	return hasMore
}

// addProofNotice asks peer to read LogProofs once, so that no proof depends on the samples. The notice is a page with PollNumber 0.
func (x *linkExchange) addProofNotice(peer *peerState, frame *Frame) {
	end := x.announcer.logs[LogProofs].end
	if peer.notifiedProofEnd == end {
		return
	}
	if peer.proofNoticeAt == 0 {
		if peer.proofNoticeAt = x.now + proofNoticeDelay; x.proofReaderCount >= minProofReaderCount {
			peer.proofNoticeAt = peer.computeNextTurn(peer.proofNoticeAt, time.Duration(len(x.peers))*sentNoticeInterval)
		}
	}
	if len(frame.Pages) == int(logCount) {
		peer.proofNoticeAt = max(peer.proofNoticeAt, x.now+scanInterval)
	}
	if !x.scheduler.hasReached(&peer.exchangeJob, peer.proofNoticeAt) {
		return
	}
	// On a new link, the held poll may be that of a process that has ended.
	if (peer.polls[LogProofs] == nil || !peer.hasPolledProofs) && !x.proofs.isAccused(peer.id) {
		frame.Pages = append(frame.Pages, Page{Log: LogProofs})
	}
	peer.notifiedProofEnd, peer.proofNoticeAt = end, 0
}

// answerPoll adds the newest unread entries of source to frame. If all are obsolete, it only advances the cursor of poll.
// claimsSize is the size of the claims in frame.
func (x *linkExchange) answerPoll(peer *peerState, source *entryLog, poll *Poll, frame *Frame, claimsSize *int) {
	page := Page{Log: poll.Log, PollNumber: poll.Number}
	source.readEntries(&poll.Cursor, func(e *entry) bool {
		x.scheduler.cost += entryCost
		switch e.isSent = true; {
		case x.proofs.isObsolete(e):
		case e.fork != nil:
			page.Fork = e.fork
		case poll.Log >= LogClaims:
			page.Claims, *claimsSize = append(page.Claims, *e.claim), *claimsSize+claimSize+e.claim.Signers.GetSize()/8
		case e.proof == nil:
			page.Statements = append(page.Statements, *e.records[0].verified)
		case e.proof.verifier.MemberSet.Number != poll.SetNumber || findFirst(e.proof.accused.Subtract(poll.Proved)) >= 0:
			page.Proofs = append(page.Proofs, *e.proof.evidence)
		}
		return page.countEntries() < maxPageLengths[poll.Log] && (len(page.Claims) == 0 || *claimsSize < maxFrameClaimsSize)
	})
	page.Cursor = poll.Cursor
	if page.countEntries() == 0 {
		return
	}
	frame.Pages, peer.polls[poll.Log] = append(frame.Pages, page), nil
	if !poll.Log.isSampled() {
		peer.pollRequestAt = x.now + pollTimeout
	}
	if poll.Log >= LogClaims && len(page.Cursor.Gaps) == 0 {
		peer.pageAt[poll.Log] = peer.computeNextExchange(x.now, poll.Log)
	} else if x.proofs.isAccused(peer.id) {
		peer.pageAt[poll.Log] = x.now + pollTimeout
	}
}

func (x *linkExchange) sendFrame(peer *peerState, frame codec.Value) {
	encoded := codec.Encode(frame)
	x.scheduler.cost += frameCost + time.Duration(len(encoded))*byteCost
	x.statistics.FrameCount++
	x.statistics.ByteCount += len(encoded)
	x.output.Sends = append(x.output.Sends, Send{To: peer.id, Frame: encoded})
}

// sendConflict implements [detector.sendConflict].
func (x *linkExchange) sendConflict(claimant protocol.MemberID, r *record) {
	peer := x.getPeer(claimant)
	// The records of one sum share an entry.
	entries := peer.conflicts.entries
	last := len(entries) - 1
	isQueued := last >= 0 && !entries[last].isSent && entries[last].records[0].verified == r.verified
	if !isQueued && len(entries) < maxConflictCount {
		peer.conflicts.appendEntry(entry{log: LogConflicts, records: []*record{r}}, x.proofs.isObsolete)
		x.scheduler.addJob(&peer.exchangeJob)
	}
}

// rewindReaders reads the logs again that had entries of a member set or round that the node had not reached.
func (x *linkExchange) rewindReaders() {
	for _, peer := range x.peers {
		for log := range peer.readers {
			if peer.readers[log].needsRewind {
				peer.readers[log] = logReader{isNotified: Log(log) == LogProofs}
				x.scheduler.addJob(&peer.exchangeJob)
			}
		}
	}
}
