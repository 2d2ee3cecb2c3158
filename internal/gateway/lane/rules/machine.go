package rules

import (
	"math"
	"math/rand/v2"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

const (
	// NoDeadline is the result of GetDeadline if no timeout is pending.
	NoDeadline = time.Duration(math.MaxInt64)
	// maxLeadBatchCount is how far the batch in a message may be ahead of the latest one, for a message that is kept.
	maxLeadBatchCount = 8
	// ignoredBatchCount is how long a member's invalid signature excludes its later ones. Each costs a bisection.
	ignoredBatchCount = 1024
)

// Config is all that a Machine needs at its start. It keeps nothing else across a restart.
type Config struct {
	Member protocol.MemberID
	Crypto lane.Crypto
	// Seed should be unknown to other members.
	Seed uint64
	// FindVerifier returns the verifier of the member set of a certified batch.
	FindVerifier func(batch uint64) *protocol.Verifier
	// History holds the lanes after the last 1 to HistoryLength batches, up to AppliedBatch, in order.
	// With fewer than HistoryLength, the gateway cannot verify the certificates of some old tips.
	AppliedBatch uint64
	History      []lane.Lanes
	// StoredChunks lists the synced chunks outside batch records.
	StoredChunks []*lane.Header
	// OpensAtOnce makes the process supersede a running one, once, instead of waiting for its heartbeats to stop.
	OpensAtOnce bool
}

// Batch is a certified batch.
type Batch struct {
	Number uint64
	Leader protocol.MemberID
	// CutTime is when Leader should cut, by the caller's clock. See [ComputeCutDelay].
	CutTime time.Duration
}

// Machine is not safe for concurrent use. Each parameter now is the time of one monotonic clock.
// The caller follows one or more events with TakeActions, and then sets a timer for GetDeadline.
type Machine struct {
	config    Config
	networkID protocol.Hash
	random    *rand.Rand
	now       time.Duration
	actions   Actions
	// deadline is the earliest time that the last TakeActions waited for.
	deadline time.Duration
	// ownMessages holds what the member has sent to itself since the last TakeActions.
	ownMessages []lane.Message

	// latest is nil before the first HandleBatch. cutTimes holds the CutTime of the last sampleCount batches.
	latest   *batchView
	cutTimes []time.Duration
	// uncutBatches lists the batches whose leaders may not have cut yet. cutDelay is the latest one's time from its arrival to its cut.
	uncutBatches []Batch
	cutDelay     time.Duration
	history      history
	// peerList has the values of peers in the order of their creation, so that iteration is deterministic.
	peers    map[protocol.MemberID]*peerState
	peerList []*peerState

	pool      pool
	allowance allowance
	pressure  pressure
	opener    opener
	standby   standby
	// owner is nil unless the phase is Active.
	owner  *owner
	leader leader
	checks []*cutCheck
	reader reader
	repair repair
}

// peerState holds what the machine keeps for one member, including its own. Each part is bounded, so that a member harms only itself.
type peerState struct {
	member protocol.MemberID
	// ignoredUntilBatch is the latest batch plus ignoredBatchCount at the member's last invalid signature.
	ignoredUntilBatch uint64

	pooledLane
	laneDemand
	signedLane
	laneCandidates
	repairSource
	// heartbeats holds the latest one of each recent chunk key.
	heartbeats []*lane.Heartbeat
}

// New returns a machine in the phase Standby.
func New(config Config) *Machine {
	m := &Machine{
		config: config, networkID: config.FindVerifier(config.AppliedBatch).NetworkID, random: rand.New(rand.NewPCG(config.Seed, 0)),
		deadline: NoDeadline, history: newHistory(config.AppliedBatch, config.History), peers: map[protocol.MemberID]*peerState{},
		pool: pool{chunks: map[protocol.Hash]*pooledChunk{}}, repair: newRepair(),
	}
	m.reader = reader{resolvedBatch: config.AppliedBatch, resolvedLanes: m.history.getApplied()}
	m.loadChunks(config.StoredChunks)
	return m
}

func (m *Machine) getPeer(member protocol.MemberID) *peerState {
	if m.peers[member] == nil {
		m.peers[member] = &peerState{member: member}
		m.peerList = append(m.peerList, m.peers[member])
	}
	return m.peers[member]
}

func (m *Machine) getAppliedLane(member protocol.MemberID) *lane.Lane {
	return m.history.getApplied().GetLane(member)
}

func (m *Machine) isIgnored(peer *peerState) bool { return m.latest.number < peer.ignoredUntilBatch }

func (m *Machine) ignorePeer(peer *peerState) {
	peer.ignoredUntilBatch = m.latest.number + ignoredBatchCount
}

// HandleBatch records the latest certified batch. The caller may skip batches, and an old one has no effect.
func (m *Machine) HandleBatch(now time.Duration, batch Batch) {
	m.now = now
	previous := m.latest
	if previous != nil && batch.Number <= previous.number {
		return
	}
	m.latest = m.newBatchView(batch.Number)
	batch.CutTime = max(batch.CutTime-m.pressure.cutAdvance, min(batch.CutTime, now))
	m.cutTimes = appendSample(m.cutTimes, batch.CutTime)
	m.recordLeader(batch)
	m.history.pruneKeys(batch.Number)
	for _, peer := range m.peerList {
		if previous != nil && previous.verifier.MemberSetHash != m.latest.verifier.MemberSetHash {
			peer.ignoredUntilBatch = 0 // The member may have replaced a stolen key.
		}
		m.signAcks(peer)
	}
	m.startLeading(batch)
	m.repeatOpen(batch)
	m.sendHeartbeats()
	m.sendCertificates(batch)
}

// isOpen reports whether a certified batch can still be sealed, at the seal lag of the latest one.
func (m *Machine) isOpen(batch uint64) bool {
	return m.latest.number < batch+uint64(m.latest.parameters.SealLag)
}

// HandleMessage returns nil, or a reply for the process that sent message. The caller itself answers a [lane.GetPiece].
func (m *Machine) HandleMessage(now time.Duration, sender protocol.MemberID, message lane.Message) (reply lane.Message) {
	m.now = now
	if m.latest == nil {
		return nil
	}
	// Repair involves former members too, and its answers are authenticated by their hashes.
	switch message := message.(type) {
	case *lane.GetHeaders:
		return m.listHeaders(message)
	case *lane.Headers:
		m.handleHeaders(sender, message)
	case *lane.Piece:
		m.handlePiece(sender, message)
	case *lane.NotFound:
		m.handleNotFound(sender, message)
	default:
		if m.latest.hasMember(sender) {
			return m.handleMemberMessage(m.getPeer(sender), message)
		}
	}
	return nil
}

func (m *Machine) handleMemberMessage(sender *peerState, message lane.Message) (reply lane.Message) {
	switch message := message.(type) {
	case *lane.AckRequest:
		m.handleAckRequest(sender, message.Tip)
	case *lane.Ack:
		m.handleAck(sender, message)
	case *lane.Certified:
		m.handleCertified(sender, message)
	case *lane.Open:
		m.handleOpen(sender, message)
	case *lane.Heartbeat:
		m.handleHeartbeat(sender, message)
	case *lane.GetHeartbeat:
		return sender.reportHeartbeat(message)
	case *lane.HeartbeatReport:
		m.handleHeartbeatReport(sender.member, message)
	}
	return nil
}

// HandleJob takes a job whose Run has returned.
func (m *Machine) HandleJob(now time.Duration, job *Job) {
	m.now = now
	job.finish()
}

// HandleTimeout advances the time.
func (m *Machine) HandleTimeout(now time.Duration) { m.now = now }

// HandleApplied takes the outcome of the batch after the applied one, once its record is synced and the queue knows its keys.
// The outcome need not be from Actions.Outcomes. One of an earlier batch has no effect, and one of a later batch panics.
func (m *Machine) HandleApplied(now time.Duration, outcome *lane.Outcome) {
	m.now = now
	if outcome.Batch <= m.history.appliedBatch {
		return
	}
	m.history.appendOutcome(outcome)
	m.updateRole(outcome)
	m.deleteObsoleteChunks(outcome)
	m.skipToOutcome(outcome)
	m.pruneRepair()
	if m.latest == nil {
		return
	}
	m.recordPressure(outcome)
	for _, peer := range m.peerList {
		m.pruneCandidates(peer)
		m.signAcks(peer)
	}
	m.leader.isScanNeeded = true
}

// TakeActions applies the rules that are due, and returns the actions since its last call.
func (m *Machine) TakeActions() Actions {
	m.deadline = NoDeadline
	m.advanceReader()
	if m.latest != nil {
		m.advanceOpener()
		m.advanceOwner()
		for ; len(m.ownMessages) > 0; m.ownMessages = m.ownMessages[1:] {
			m.handleMemberMessage(m.getPeer(m.config.Member), m.ownMessages[0])
		}
		m.advanceLeader()
		m.advanceChecks()
		m.advanceRepair()
	}
	actions := m.actions
	m.actions = Actions{}
	return actions
}

// GetDeadline returns the time for the next HandleTimeout, as of the last TakeActions.
func (m *Machine) GetDeadline() time.Duration { return m.deadline }

// pollDeadline reports whether deadline has passed, and otherwise makes GetDeadline cover it.
func (m *Machine) pollDeadline(deadline time.Duration) (hasPassed bool) {
	if m.now >= deadline {
		return true
	}
	m.deadline = min(m.deadline, deadline)
	return false
}

func (m *Machine) sendMessage(receiver protocol.MemberID, message lane.Message) {
	if receiver == m.config.Member {
		m.ownMessages = append(m.ownMessages, message)
	} else {
		m.actions.Sends = append(m.actions.Sends, Send{To: receiver, Message: message})
	}
}

func (m *Machine) broadcastMessage(message lane.Message) {
	m.ownMessages = append(m.ownMessages, message)
	m.actions.Sends = append(m.actions.Sends, Send{IsBroadcast: true, Message: message})
}
