package rules

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

const (
	// maxPeerRequestCount limits the pending requests to one peer, so that slow peers cannot occupy maxRequestCount.
	maxPeerRequestCount = 8
	// The window of pending requests is between minRequestCount and maxRequestCount, which is 16 MiB of pieces.
	minRequestCount = 4
	maxRequestCount = 1024
	windowDivisor   = 4
	// answerTime is added to the longest round trip for the timeout of a request.
	answerTime = 200 * time.Millisecond
	// exclusionTime is how long a peer gets no request after a timeout.
	exclusionTime = time.Second
	// After maxQuickFailureCount failures, each further attempt of a task waits for retryDelay.
	maxQuickFailureCount = 16
	retryDelay           = 100 * time.Millisecond
)

// task is one request that any member may answer. The bitmap of a certificate is no guide: storers that hold a chain do not verify it.
type task struct {
	download *download
	request  lane.Message
	// key is the answer of a peer that lacks the item.
	key lane.NotFound
	// pendingCount is the number of peers that are being asked, at most fanout.
	fanout, pendingCount, failureCount int
	isDone                             bool
}

// attempt is a task that waits until deadline: for the answer of source, or, if that is nil, for its retry.
type attempt struct {
	*task
	source             *peerState
	sentTime, deadline time.Duration
}

// repairSource is the state of repair for one member.
type repairSource struct {
	attempts      []*attempt
	excludedUntil time.Duration
	// headerSources lists the peer that last supplied headers of this member's lane.
	headerSources []protocol.MemberID
}

// scheduler assigns tasks to peers.
type scheduler struct {
	// queues holds the retries, then the tasks for final cuts, then the others. A task may be listed needlessly.
	queues [3][]*task
	// sent and delayed are in the order of their deadlines. sent includes answered attempts, whose task is nil.
	sent, delayed []*attempt
	pendingCount  int
	// window limits pendingCount. It grows with each timely answer, and shrinks if none arrives during a whole request.
	// The gateway's own link is then congested, and repair would only repeat the chunks that are queued on it.
	// Lying peers cannot cause that while honest ones are asked too.
	window int
	// adjustedTime is when window last changed.
	adjustedTime time.Duration
}

// shrinkWindow follows the timeout of a request that was sent at sentTime.
func (s *scheduler) shrinkWindow(now, sentTime time.Duration) {
	if s.adjustedTime <= sentTime {
		s.window, s.adjustedTime = max(s.window/windowDivisor, minRequestCount), now
	}
}

func (s *scheduler) enqueueTask(t *task) {
	index := 2
	if t.download.isFinal && t.failureCount > 0 {
		index = 0
	} else if t.download.isFinal {
		index = 1
	}
	s.queues[index] = append(s.queues[index], t)
}

// recordAnswer is finishRequest for an answer of sender.
func (m *Machine) recordAnswer(sender protocol.MemberID, key lane.NotFound) *task {
	t := m.finishRequest(sender, key)
	if t != nil {
		m.repair.window, m.repair.adjustedTime = min(m.repair.window+1, maxRequestCount), m.now
	}
	return t
}

// finishRequest returns the task for which sender was asked, or nil.
func (m *Machine) finishRequest(sender protocol.MemberID, key lane.NotFound) *task {
	source := m.peers[sender]
	if source == nil {
		return nil
	}
	index := slices.IndexFunc(source.attempts, func(sent *attempt) bool { return sent.key == key })
	if index < 0 {
		return nil
	}
	sent := source.attempts[index]
	t := sent.task
	source.attempts, sent.task = slices.Delete(source.attempts, index, index+1), nil
	t.pendingCount--
	m.repair.pendingCount--
	return t
}

func (m *Machine) retryTask(t *task, failed protocol.MemberID) {
	t.failureCount++
	t.download.holders = slices.DeleteFunc(t.download.holders, func(holder protocol.MemberID) bool { return holder == failed })
	if t.failureCount > maxQuickFailureCount {
		m.repair.delayed = append(m.repair.delayed, &attempt{task: t, deadline: m.now + retryDelay})
	} else {
		m.repair.enqueueTask(t)
	}
}

func (m *Machine) advanceRepair() {
	s := &m.repair.scheduler
	for ; len(s.sent) > 0 && (s.sent[0].task == nil || m.now >= s.sent[0].deadline); s.sent = s.sent[1:] {
		if sent := s.sent[0]; sent.task != nil {
			s.shrinkWindow(m.now, sent.sentTime)
			m.retryTask(m.finishRequest(sent.source.member, sent.key), sent.source.member)
			sent.source.excludedUntil = m.now + exclusionTime
		}
	}
	for ; len(s.delayed) > 0 && m.pollDeadline(s.delayed[0].deadline); s.delayed = s.delayed[1:] {
		s.enqueueTask(s.delayed[0].task)
	}
	m.sendRequests()
	if len(s.sent) > 0 {
		m.pollDeadline(s.sent[0].deadline)
	}
}

func (m *Machine) sendRequests() {
	s := &m.repair.scheduler
	for index := range s.queues {
		for queue := &s.queues[index]; len(*queue) > 0 && s.pendingCount < s.window; *queue = (*queue)[1:] {
			t := (*queue)[0]
			if t.isDone || t.pendingCount >= t.fanout {
				continue
			}
			source := m.selectSource(t)
			if source == nil && t.pendingCount > 0 {
				continue // The task returns to a queue if a pending attempt fails.
			}
			if source == nil {
				m.pollDeadline(m.now + retryDelay)
				return
			}
			sent := &attempt{task: t, source: source, sentTime: m.now, deadline: m.now + m.latest.parameters.GetMaxRoundTrip() + answerTime}
			s.sent, source.attempts = append(s.sent, sent), append(source.attempts, sent)
			t.pendingCount++
			s.pendingCount++
			m.sendMessage(source.member, t.request)
		}
	}
}

// selectSource returns a known holder with room for t, or else a random member of the batch that needs it, or nil.
func (m *Machine) selectSource(t *task) *peerState {
	isAvailable := func(source *peerState) bool {
		return source.member != m.config.Member && len(source.attempts) < maxPeerRequestCount && m.now >= source.excludedUntil &&
			!slices.ContainsFunc(source.attempts, func(sent *attempt) bool { return sent.key == t.key })
	}
	for _, holder := range t.download.holders {
		if source := m.getPeer(holder); isAvailable(source) {
			return source
		}
	}
	members := m.config.FindVerifier(t.download.batch).MemberSet.Members
	firstIndex := m.random.IntN(len(members))
	for offset := range members {
		if source := m.getPeer(members[(firstIndex+offset)%len(members)].ID); isAvailable(source) {
			return source
		}
	}
	return nil
}
