package rules

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

const (
	// witnessCount is the number of members that get the heartbeat of one batch. They are random, because liars would otherwise
	// know a set of fewer than f members whose denial supersedes a running process.
	witnessCount = 16
	// A standby takes over once minSilentBatchCount batches and minSilence have passed without a heartbeat.
	minSilentBatchCount = 4
	minSilence          = 2 * time.Second
	// reportTime is added to the longest round trip for the duration of a poll.
	reportTime = 100 * time.Millisecond
	// maxHeartbeatLag is the number of batches by which the stream may trail while a process holds the lane against a standby.
	// It exceeds maxOpeningLag, so that two equally slow processes do not alternate.
	maxHeartbeatLag = 40
)

// standby detects that the process with the lane's chunk key has stopped. It asks other members and not that process,
// so a partition between the two causes no takeover, and a process that reaches the members is never superseded by a standby.
type standby struct {
	// aliveBatch is that of the latest valid heartbeat of generation. quietTime is minSilence after it was sent.
	generation, aliveBatch uint64
	quietTime              time.Duration
	// poll is the latest one, or nil.
	poll *poll
	// isOpen is that of the lane. The heartbeats of a closed one do not count, because its key may have been stolen.
	isOpen      bool
	isUnhealthy bool
}

// poll asks witnesses for the latest heartbeat.
type poll struct {
	request     lane.GetHeartbeat
	deadline    time.Duration
	unanswered  []protocol.MemberID
	answerCount int
	// verifyingCount is the number of reports in jobs. lastHeartbeat is the last of those.
	verifyingCount int
	lastHeartbeat  lane.Heartbeat
	isFinished     bool
}

// SetHealthy stops the heartbeats of a process that cannot serve, so that a standby takes over. Such a process opens no lane.
func (m *Machine) SetHealthy(isHealthy bool) { m.standby.isUnhealthy = !isHealthy }

// drawWitnesses returns count random other members, or all.
func (m *Machine) drawWitnesses(count int) (witnesses []protocol.MemberID) {
	members := m.latest.verifier.MemberSet.Members
	for _, index := range m.random.Perm(len(members)) {
		if member := members[index].ID; member != m.config.Member && len(witnesses) < count {
			witnesses = append(witnesses, member)
		}
	}
	return witnesses
}

// sendHeartbeats starts with the phase Opening, because a standby may apply the Open before this process does.
func (m *Machine) sendHeartbeats() {
	if m.opener.chunkKey == nil || m.standby.isUnhealthy || m.latest.number > m.history.appliedBatch+maxHeartbeatLag {
		return
	}
	key, witnesses := m.opener.chunkKey, m.drawWitnesses(witnessCount)
	heartbeat := &lane.Heartbeat{ChunkKey: key.GetPublicKey(), Batch: m.latest.number}
	startJob(m, func() protocol.Signature { return key.SignMessage(heartbeat.BuildMessage()) }, func(signature protocol.Signature) {
		heartbeat.Signature = signature
		for _, witness := range witnesses {
			m.sendMessage(witness, heartbeat)
		}
	})
}

// handleHeartbeat keeps heartbeat unverified. Only the sender's own standby relies on it.
// Processes that open the same generation have different keys, so the loser's heartbeats do not replace the holder's.
func (m *Machine) handleHeartbeat(sender *peerState, heartbeat *lane.Heartbeat) {
	const maxKeyCount = 8
	if heartbeat.Batch > m.latest.number+maxHeartbeatLag {
		return
	}
	index := slices.IndexFunc(sender.heartbeats, func(kept *lane.Heartbeat) bool { return kept.ChunkKey == heartbeat.ChunkKey })
	if index >= 0 && sender.heartbeats[index].Batch > heartbeat.Batch {
		return
	}
	if index >= 0 || len(sender.heartbeats) == maxKeyCount {
		sender.heartbeats = slices.Delete(sender.heartbeats, max(0, index), max(0, index)+1)
	}
	sender.heartbeats = append(sender.heartbeats, heartbeat)
}

func (peer *peerState) reportHeartbeat(request *lane.GetHeartbeat) *lane.HeartbeatReport {
	report := &lane.HeartbeatReport{Request: *request}
	for _, heartbeat := range peer.heartbeats {
		if heartbeat.ChunkKey == request.ChunkKey {
			report.Heartbeat = heartbeat
		}
	}
	return report
}

// pollWitnesses starts a poll in each batch, and reports whether one has ended that shows the lane's holder to be silent.
func (m *Machine) pollWitnesses() (isSilent bool) {
	s, state := &m.standby, m.getAppliedLane(m.config.Member)
	if s.generation != state.Generation || s.isOpen != state.IsOpen {
		*s = standby{generation: state.Generation, isOpen: state.IsOpen, aliveBatch: state.OpenBatch}
		if !state.IsOpen {
			s.aliveBatch = m.latest.number // The previous holder may reopen first.
		}
	}
	if p := s.poll; p != nil && !p.isFinished {
		if !m.pollDeadline(p.deadline) || p.verifyingCount > 0 {
			return false
		}
		p.isFinished = true
		// Few answers, or an old poll, mean that this process is the one that was cut off or paused.
		isConclusive := 1+p.answerCount >= m.latest.getThreshold() && m.now < p.deadline+minSilence
		if isConclusive && p.request.Batch >= s.aliveBatch+minSilentBatchCount && m.now >= s.quietTime {
			return true
		}
	}
	if s.poll == nil || s.poll.request.Batch < m.latest.number {
		m.startPoll()
	}
	return false
}

func (m *Machine) startPoll() {
	s, batch, key := &m.standby, m.latest.number, m.getAppliedLane(m.config.Member).ChunkKey
	// A few members usually have a recent heartbeat. Only a poll of all can show that there is none.
	askedCount := witnessCount
	if batch >= s.aliveBatch+minSilentBatchCount {
		askedCount = protocol.MaxMemberCount
	}
	witnesses := m.drawWitnesses(askedCount)
	s.poll = &poll{
		request: lane.GetHeartbeat{ChunkKey: key, Batch: batch}, unanswered: witnesses,
		deadline: m.now + m.latest.parameters.GetMaxRoundTrip() + reportTime,
	}
	for _, witness := range witnesses {
		m.sendMessage(witness, &s.poll.request)
	}
	m.pollDeadline(s.poll.deadline)
}

func (m *Machine) handleHeartbeatReport(sender protocol.MemberID, report *lane.HeartbeatReport) {
	s := &m.standby
	p, heartbeat, state := s.poll, report.Heartbeat, m.getAppliedLane(m.config.Member)
	if p == nil || report.Request != p.request || !slices.Contains(p.unanswered, sender) {
		return
	}
	p.unanswered = slices.DeleteFunc(p.unanswered, func(witness protocol.MemberID) bool { return witness == sender })
	p.answerCount++
	if heartbeat == nil || !s.isOpen || heartbeat.Batch <= s.aliveBatch || *heartbeat == p.lastHeartbeat {
		return
	}
	p.lastHeartbeat = *heartbeat
	p.verifyingCount++
	crypto, generation, key := m.config.Crypto, state.Generation, state.ChunkKey
	startJob(m, func() bool { return crypto.VerifySignature(key, heartbeat.BuildMessage(), heartbeat.Signature) }, func(isValid bool) {
		p.verifyingCount--
		if isValid && s.generation == generation && s.isOpen && heartbeat.Batch > s.aliveBatch {
			age := time.Duration(m.latest.number-min(m.latest.number, heartbeat.Batch)) * m.latest.parameters.GetPeriod()
			s.aliveBatch, s.quietTime = heartbeat.Batch, m.now-age+minSilence
		}
	})
}
