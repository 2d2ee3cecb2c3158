package evidence

import (
	"maps"
	"math"
	"math/rand/v2"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
)

const (
	// A tick is the periodic work. minTickInterval is below the default period and idleTickInterval
	// above it, so a caller that works once in each slot starts a tick each time and needs no timer.
	minTickInterval  = 375 * time.Millisecond
	idleTickInterval = 625 * time.Millisecond
	// scanInterval is the resolution of the peers' timers, and the interval at which throttled jobs are resumed.
	scanInterval = 50 * time.Millisecond
)

// Config holds what a machine needs for its whole life.
type Config struct {
	Trust     *protocol.TrustStore
	Offenders *admission.Offenders
	Self      protocol.MemberID
	// Session is random, nonzero and new for each process.
	Session uint64
	// Secret is random. It determines the node's sample of peers.
	Secret [32]byte
	// ReadCertificates returns the archived certificates
	// of a round. They may lag HandleCertificate by recentDistance rounds.
	ReadCertificates func(setNumber uint32, round uint64) []*protocol.SignedStatement
	Table            Table
	// ReadUnixMillis returns the wall clock. A wrong value loses nothing.
	ReadUnixMillis func() int64
}

// Send is an encoded frame for one peer. It should arrive unless the link changes.
type Send struct {
	To    protocol.MemberID
	Frame []byte
}

// Output is the work that the caller of [Machine.AdvanceState] must perform.
type Output struct {
	Sends []Send
	// Released holds the members that the node no longer accuses. Proofs, which applies after it, holds the new accusations.
	Released []protocol.MemberID
	Proofs   []Proof
	// HasProofChange means that the result of [Machine.ListProofs] is to be stored again.
	HasProofChange bool
	// Fork is new, to be stored and passed to the next process.
	Fork *Fork
	// OverQuota holds the senders whose quota has displaced an entry of the last RetentionTime.
	OverQuota []protocol.MemberID
	// Deadline is the time of the next call, unless input comes first.
	Deadline time.Duration
}

// Statistics holds a machine's counters and sizes.
type Statistics struct {
	// CheckCount is the number of pairing checks.
	CheckCount, FrameCount, ByteCount int
	// RecordCount is the number of entries in the table. EarlyEvictionCount counts those that a quota displaced within RetentionTime.
	RecordCount, EarlyEvictionCount int
}

// Machine is one node's state. It is not safe for concurrent use. Its time is monotonic, with the origin of Config.Offenders.
type Machine struct {
	config             Config
	now, tickStartedAt time.Duration
	tickCount          uint64

	chain     chainView
	store     store
	intake    intake
	claims    map[subject][]retainedClaim
	proofs    proofTable
	fork      forkState
	scheduler scheduler
	// logs[LogConflicts] is unused.
	logs        [logCount]entryLog
	hasNewEntry bool

	// members makes iteration over membersByID deterministic.
	members                          []*member
	membersByID                      map[protocol.MemberID]*member
	exchangeQuota, verificationQuota *admission.Quota
	// sampleOrder is a secret permutation of the latest member set.
	sampleOrder     []*member
	isSampleCurrent bool
	linkCount       int
	pollCount       uint64

	// suspects holds the unverified records that conflict with another, for suspectJob.
	suspects   []*record
	suspectJob job
	// uncompared holds the records that comparisonJob has yet to compare with refetched certificates.
	uncompared    []*record
	comparisonJob job
	retryJob      job

	statistics Statistics
	output     Output
}

// New returns a machine without proofs.
func New(config Config) *Machine {
	m := &Machine{
		config: config, tickStartedAt: -minTickInterval,
		claims:      make(map[subject][]retainedClaim),
		intake:      intake{checkQuota: newQuota(config.Trust), priorityQuota: admission.NewQuota(priorityRate, admission.Rate{}), scannedEnds: make(map[protocol.StatementType]uint64)},
		membersByID: make(map[protocol.MemberID]*member),
	}
	m.chain = chainView{config: &m.config, cost: &m.scheduler.cost, stored: make(map[subject][]*record)}
	m.proofs = proofTable{trust: config.Trust, chain: &m.chain, proved: make(map[uint32]protocol.Bitmap)}
	m.exchangeQuota, m.verificationQuota = newQuota(config.Trust), newQuota(config.Trust)
	m.suspectJob.performStep, m.comparisonJob.performStep = m.verifySuspect, m.compareNextRecord
	m.retryJob.performStep = m.retryUnknown
	m.store = newStore(&m.config, &m.chain)
	m.logs[LogStoredClaims].scanStored = m.scanBacklog
	for newest := range m.scanBacklog(0, math.MaxUint64) {
		m.logs[LogStoredClaims].end = newest.sequence + 1
		break
	}
	m.followMemberSet()
	return m
}

// AdvanceState does a few milliseconds of work. The returned deadline is now while more can be done at once.
func (m *Machine) AdvanceState(now time.Duration) Output {
	m.now = now
	m.followMemberSet()
	if now >= m.tickStartedAt+minTickInterval {
		m.startTick()
	}
	m.scheduler.runJobs(now, len(m.sampleOrder))
	m.publishProofs()
	m.selectSample()
	if m.appendAnnouncements(); m.hasNewEntry {
		m.hasNewEntry = false
		m.wakeReaders()
	}
	output := m.output
	output.Deadline, m.output = min(m.scheduler.findDeadline(), m.tickStartedAt+idleTickInterval), Output{}
	return output
}

// GetStatistics returns the current figures.
func (m *Machine) GetStatistics() Statistics {
	statistics := m.statistics
	statistics.RecordCount = m.store.entryCount
	return statistics
}

func (m *Machine) startTick() {
	// A process that was paused has learned no header meanwhile, whatever its links.
	if m.now >= m.tickStartedAt+catchUpTimeout {
		m.chain.changedAt = m.now
	}
	m.tickCount, m.tickStartedAt = m.tickCount+1, m.now
	m.classifyPending()
	m.compareRefetched()
	m.reviewAnnouncements()
	maps.DeleteFunc(m.claims, func(s subject, _ []retainedClaim) bool { return !m.chain.isWithin(s, recentDistance) })
	if m.chain.round > m.chain.reviewedRound+timelyDistance/2 {
		m.chain.reviewedRound = m.chain.round
		m.expireEntries()
		m.releaseOldAnnouncements()
		m.rewindReaders()
	}
	m.proofs.needsReview = true
	m.scanFork()
	m.store.releaseSubjects()
	m.announceNearBacklog()
}

func (m *Machine) followMemberSet() {
	latest := m.config.Trust.GetLatestVerifier()
	if latest == m.proofs.latest {
		return
	}
	m.proofs.latest, m.proofs.needsReview = latest, true
	for _, stored := range takeSlice(&m.proofs.unknown) {
		m.RestoreProof(stored)
	}
	if start := m.config.Trust.GetTerm(latest).Start; start != nil {
		m.HandleCommit(&start.Certificate.Header)
	}
	if m.intake.hasUnrestored {
		m.RestoreTable()
	}
	m.scheduler.addJob(&m.retryJob)
	period := latest.MemberSet.Parameters.GetPeriod()
	m.intake.entryQuota, m.intake.forwardingQuota = newEntryQuota(period), newEntryQuota(period)
	m.sampleOrder, m.isSampleCurrent = nil, false
	for _, index := range rand.New(rand.NewChaCha8(m.config.Secret)).Perm(latest.GetMemberCount()) {
		m.sampleOrder = append(m.sampleOrder, m.getMember(latest.MemberSet.Members[index].ID))
	}
	for _, sender := range m.members {
		sender.isSampled = false
	}
	m.rewindReaders()
}

func (m *Machine) isOffender(id protocol.MemberID) bool {
	return m.config.Offenders.ContainsMember(m.now, id)
}

func (m *Machine) addOffender(id protocol.MemberID) {
	m.config.Offenders.AddMember(m.now, id)
	m.isSampleCurrent = false
}

// appendBounded drops the oldest element of queue beyond maxLength.
func appendBounded[T any](queue []T, added T, maxLength int) []T {
	return append(queue[max(0, len(queue)+1-maxLength):], added)
}

func takeSlice[T any](queue *[]T) []T {
	taken := *queue
	*queue = nil
	return taken
}

// takeFirst removes the first element of queue, which is not empty, and releases the array after the last.
func takeFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	if *queue = (*queue)[1:]; len(*queue) == 0 {
		*queue = nil
	}
	return first
}

func addAll(destination, source protocol.Bitmap) protocol.Bitmap {
	for index := range source.IterateIndexes() {
		destination.Add(index)
	}
	return destination
}

// findFirst returns the lowest index in bitmap, or -1.
func findFirst(bitmap protocol.Bitmap) int {
	for index := range bitmap.IterateIndexes() {
		return index
	}
	return -1
}
