package evidence

import (
	"math"
	"time"

	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// NoDeadline is the [Output.Deadline] of a machine that waits only for input.
const NoDeadline = time.Duration(math.MaxInt64)

// minPeriod stands in for a shorter period, which leaves a node less time for evidence, not more.
const minPeriod = 500 * time.Millisecond

// Intervals, as multiples of the period.
const (
	// minTurnLength is below 1, so that a caller that works once in each slot starts a turn each time.
	minTurnLength = 0.75
	// idleTurnLength is above 1, so that such a caller needs no timer.
	idleTurnLength = 1.5
)

// baseMemberCount is the size for which the budgets are stated.
const baseMemberCount = 300

// The budgets of one turn, before [Machine.scaleBudget].
const (
	// MaxTurnCheckCount limits the signature checks, of about 1 ms each.
	MaxTurnCheckCount = 40
	// maxOffenderCheckCount is the part that all offenders together may use.
	maxOffenderCheckCount = 2
	maxTurnClaimCount     = 16 * maxFrameClaimCount
)

// Config holds what a machine needs for its whole life.
type Config struct {
	Trust *protocol.TrustStore
	Self  protocol.MemberID
	// Session is random, nonzero and new for each process.
	Session uint64
	// Secret is random. It determines the node's sample of peers.
	Secret [32]byte
	// ReadCertificates returns the stored prepare, commit and skip certificates
	// of a round. They may lag HandleCertificate by recentRoundCount rounds.
	ReadCertificates func(setNumber uint32, round uint64) []*protocol.SignedStatement
}

// Send is an encoded [Frame] for one peer. Delivery is not required.
type Send struct {
	To    protocol.MemberID
	Frame []byte
}

// Proof is verified evidence.
type Proof struct {
	Evidence *protocol.Evidence
	// Accused holds the members for which it is the machine's one proof.
	Accused []protocol.MemberID
}

// Transcode implements [codec.Value].
func (proof *Proof) Transcode(c *codec.Codec) {
	if c.IsDecoding() {
		proof.Evidence = new(protocol.Evidence)
	}
	proof.Evidence.Transcode(c)
	codec.Slice(c, &proof.Accused, protocol.MaxMemberCount)
}

// Output is the work that the caller of [Machine.AdvanceState] must perform.
type Output struct {
	Sends []Send
	// Proofs, Records and Fork are new, to be stored and passed to the Restore methods of the next process.
	Proofs  []Proof
	Records []Record
	Fork    *Fork
	// Released holds accused members that a new member set has reinstated.
	Released []protocol.MemberID
	// Deadline is the time of the next call, unless input comes first.
	Deadline time.Duration
}

// Statistics holds a machine's counters and sizes.
type Statistics struct {
	CheckCount, FrameCount, ByteCount int
	// RecordCount is the number of statements in memory.
	RecordCount int
}

type turn struct {
	number                            uint64
	startedAt                         time.Duration
	checkCount, offenderCheckCount    int
	visitCount, claimCount, readCount int
	reasonCounts                      [reasonCount]int
}

// Machine is one node's state. It is not safe for concurrent use. Its time is
// monotonic, and input counts as received at the latest AdvanceState.
type Machine struct {
	config Config
	now    time.Duration
	turn   turn
	// verifier is that of the latest member set.
	verifier *protocol.Verifier

	chain         chainView
	store         store
	members       memberTable
	announcements announcementLog
	requests      requestState
	// sampleOrder is a secret permutation of the member indexes.
	sampleOrder []int
	sample      []*member
	// isSampleCurrent is cleared by a change of a link, the member set, or who is known to be faulty.
	isSampleCurrent bool
	proofs          map[protocol.MemberID]*protocol.Evidence
	// accused holds the keys of proofs in ascending order.
	accused []protocol.MemberID
	fork    forkState

	statistics Statistics
	output     Output
}

// New returns an empty machine.
func New(config Config) *Machine {
	m := &Machine{
		config:   config,
		verifier: config.Trust.GetLatestVerifier(),
		chain:    chainView{certificates: make(map[subject][]*protocol.SignedStatement)},
		store:    store{groups: make(map[subject][]*group)},
		members:  memberTable{byID: make(map[protocol.MemberID]*member)},
		proofs:   make(map[protocol.MemberID]*protocol.Evidence),
	}
	m.members.busy.table, m.members.parking.table, m.members.visitable.table = &m.members, &m.members, &m.members
	for reason := range m.members.visitCursors {
		// Nodes start their rotations at different peers.
		m.members.visitCursors[reason] = int(config.Session >> 1 % protocol.MaxMemberCount)
	}
	m.drawSampleOrder()
	m.turn.startedAt = -m.scalePeriod(1)
	return m
}

// AdvanceState does one piece of work: at most one signature check and a few frames.
// The returned deadline is now while more can be done at once.
func (m *Machine) AdvanceState(now time.Duration) Output {
	m.now, m.output.Deadline = now, NoDeadline
	if now >= m.turn.startedAt+m.scalePeriod(minTurnLength) {
		m.startTurn()
	}
	m.members.busy.retainMembers((*member).hasJob)
	if m.performCheck() {
		m.scheduleAt(now)
	}
	m.compareUnreadClaims()
	m.sendRequests()
	m.visitPeers()
	if len(m.store.pending) > 0 || len(m.store.unfolded) > 0 || m.chain.settled != m.chain.position || m.isForkScanActive() {
		m.scheduleAt(m.turn.startedAt + m.scalePeriod(idleTurnLength))
	}
	output := m.output
	m.output = Output{}
	return output
}

// GetStatistics returns the current figures.
func (m *Machine) GetStatistics() Statistics { return m.statistics }

func (m *Machine) startTurn() {
	m.turn = turn{number: m.turn.number + 1, startedAt: m.now}
	m.followMemberSet()
	m.chain.settled, m.chain.previous = m.chain.previous, m.chain.position
	m.classifyPending()
	m.reviewOpenRecords()
	m.reviewEarlyRecords()
	m.compareParkedClaims()
	m.expireRecords()
	m.scanFork()
}

// performCheck does the most urgent job that needs a signature check, and
// reports whether there was one. Each pairing of the first two kinds ends in a
// conviction or exposes an offender, so they cannot starve the others for long.
func (m *Machine) performCheck() bool {
	if m.turn.checkCount >= m.scaleBudget(MaxTurnCheckCount) {
		m.scheduleNextTurn()
		return false
	}
	if m.members.busy.serveNext(&m.members.receivedCursor, m.verifyReceived) ||
		m.members.busy.serveNext(&m.members.suspectCursor, m.proveConflict) ||
		m.members.busy.serveNext(&m.members.answerCursor, m.prepareAnswer) ||
		m.foldLateVotes() {
		return true
	}
	if m.turn.offenderCheckCount >= maxOffenderCheckCount {
		m.scheduleNextTurn()
		return false
	}
	return m.members.busy.serveNext(&m.members.offenderCursor, m.checkOffender)
}

// verifyStatement charges the turn's budget for a vote. Ed25519 checks are 25 times cheaper, and the waves of requests bound them.
func (m *Machine) verifyStatement(verifier *protocol.Verifier, signed *protocol.SignedStatement) bool {
	if signed.Type.IsVote() {
		m.chargeChecks(1)
	}
	return verifier.VerifyStatement(signed) == nil
}

func (m *Machine) chargeChecks(count int) {
	m.turn.checkCount += count
	m.statistics.CheckCount += count
}

func (m *Machine) scalePeriod(factor float64) time.Duration {
	return time.Duration(factor * float64(max(minPeriod, m.verifier.MemberSet.Parameters.GetPeriod())))
}

// scaleBudget raises count in proportion to the members beyond baseMemberCount, so that proofs take no longer there.
func (m *Machine) scaleBudget(count int) int {
	return count * max(baseMemberCount, m.verifier.GetMemberCount()) / baseMemberCount
}

func (m *Machine) scheduleAt(deadline time.Duration) {
	m.output.Deadline = min(m.output.Deadline, deadline)
}

func (m *Machine) scheduleNextTurn() { m.scheduleAt(m.turn.startedAt + m.scalePeriod(minTurnLength)) }

// hasReached reports whether deadline has come, and otherwise schedules a call for it.
func (m *Machine) hasReached(deadline time.Duration) bool {
	if m.now < deadline {
		m.scheduleAt(deadline)
	}
	return m.now >= deadline
}
