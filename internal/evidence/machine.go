package evidence

import (
	"crypto/sha256"
	"math/rand/v2"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/pause"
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
	// ReadHeader, unless nil, returns the archived header of a batch, or nil.
	ReadHeader func(batch uint64) *protocol.Header
	Table      Table
	// ReadUnixMillis returns the wall clock. A wrong value changes only which entry a full table deletes.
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
	// OverQuota holds the senders whose quota has displaced an entry of the last protocol.RetentionTime.
	OverQuota []protocol.MemberID
	// Expulsions holds the senders that have flooded. A later one for a member replaces the earlier.
	Expulsions []Expulsion
	// NeedsClaimReread means that an earlier result of [Machine.AnswerClaims] may lack a half that the node now holds and does not announce.
	NeedsClaimReread bool
	// Deadline is the time of the next call, unless input comes first.
	Deadline time.Duration
}

// Statistics holds a machine's counters and sizes.
type Statistics struct {
	// CheckCount is the number of pairing checks.
	CheckCount, FrameCount, ByteCount int
	// RecordCount is the number of entries in the table. EarlyEvictionCount counts those that a quota displaced within protocol.RetentionTime.
	RecordCount, EarlyEvictionCount int
}

// Machine is one node's state. It is not safe for concurrent use. Its time is monotonic, with the origin of Config.Offenders.
type Machine struct {
	*environment
	tickStartedAt time.Duration
	pauses        pause.Detector

	// Each part refers only to earlier ones, apart from the three callbacks that New sets.
	chain      *chainView
	store      *store
	proofs     *proofTable
	retention  *retention
	floods     *floodMeter
	announcer  *announcer
	detector   *detector
	classifier *classifier
	intake     *intake
	forks      *forkTracker
	reader     *pageReader
	links      *linkExchange
	transfers  *transferExchange
}

// New returns a machine without proofs.
func New(config Config) *Machine {
	env := &environment{config: config}
	m := &Machine{environment: env, tickStartedAt: -minTickInterval, pauses: pause.NewDetector(0, catchUpTimeout)}
	m.chain = &chainView{environment: env, stored: make(map[subject][]*record)}
	m.store = newStore(env, m.chain)
	m.proofs = &proofTable{environment: env, chain: m.chain, proved: make(map[uint32]protocol.Bitmap)}
	m.retention = &retention{environment: env, store: m.store, proofs: m.proofs}
	m.floods = &floodMeter{environment: env, proofs: m.proofs, senders: make(map[protocol.MemberID]*floodState), sentAhead: make(map[protocol.MemberID]*aheadMark)}
	m.announcer = newAnnouncer(env, m.chain, m.store, m.proofs)
	m.detector = &detector{
		environment: env, chain: m.chain, store: m.store, proofs: m.proofs, retention: m.retention, announcer: m.announcer, floods: m.floods,
		claims: make(map[subject][]retainedClaim), checkQueues: make(map[protocol.MemberID]*checkQueue), checkQuota: newQuota(config.Trust),
	}
	m.classifier = &classifier{environment: env, chain: m.chain, store: m.store, proofs: m.proofs, detector: m.detector, announcer: m.announcer, floods: m.floods}
	m.intake = &intake{
		environment: env, chain: m.chain, store: m.store, proofs: m.proofs, retention: m.retention, detector: m.detector, classifier: m.classifier,
		floods: m.floods, checkQuota: newQuota(config.Trust), readyAt: make(map[protocol.MemberID]time.Duration), checkReadyAt: make(map[protocol.MemberID]time.Duration),
		random: rand.New(rand.NewChaCha8(sha256.Sum256(config.Secret[:]))),
	}
	m.forks = &forkTracker{
		environment: env, chain: m.chain, store: m.store, proofs: m.proofs, detector: m.detector, announcer: m.announcer, reporters: make(map[protocol.MemberID]bool),
	}
	m.reader = &pageReader{environment: env, chain: m.chain, store: m.store, proofs: m.proofs, detector: m.detector, announcer: m.announcer, forks: m.forks}
	m.links = &linkExchange{
		environment: env, proofs: m.proofs, announcer: m.announcer, reader: m.reader,
		peersByID: make(map[protocol.MemberID]*peerState), exchangeQuota: newQuota(config.Trust),
	}
	m.transfers = &transferExchange{environment: env, chain: m.chain, store: m.store, proofs: m.proofs, detector: m.detector}

	m.proofs.appendEntry = m.announcer.appendEntry
	m.announcer.queueVerification = m.detector.queueVerification
	m.detector.sendConflict = m.links.sendConflict

	m.detector.suspectJob.performStep = m.detector.verifySuspect
	m.detector.comparisonJob.performStep = m.detector.compareNextRecord
	m.intake.earlySeals.job.performStep = m.intake.retryNextSeal
	m.intake.retryJob.performStep = m.intake.retryUnknown
	m.adoptMemberSet()
	return m
}

// AdvanceState does a few milliseconds of work. The returned deadline is now while more can be done at once.
func (m *Machine) AdvanceState(now time.Duration) Output {
	m.now = now
	m.adoptMemberSet()
	if now >= m.tickStartedAt+minTickInterval {
		m.startTick()
	}
	m.scheduler.runJobs(now, m.proofs.latest.GetMemberCount())
	if head := m.chain.getHead(); head != m.chain.datedHead || m.links.linkCount <= protocol.ComputeFaultLimit(m.proofs.latest.GetMemberCount()) {
		m.chain.changedAt, m.chain.datedHead = now, head
	}
	m.proofs.publishProofs()
	// The node has not read the logs of the accused, whose requests for a poll have backed off.
	for _, id := range m.output.Released {
		m.scheduler.addJob(&m.links.getPeer(id).exchangeJob)
	}
	m.links.selectSample()
	m.announcer.appendAnnouncements()
	if m.announcer.hasNewEntry {
		m.announcer.hasNewEntry = false
		m.links.wakeReaders()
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
	wasPaused := m.pauses.RecordIteration(m.now)
	if wasPaused {
		m.chain.changedAt = m.now
	}
	m.tickCount, m.tickStartedAt = m.tickCount+1, m.now
	m.intake.retryEarlySeals()
	m.classifier.classifyPending()
	if m.chain.needsComparison && m.now >= m.chain.nextComparisonAt {
		m.detector.compareRefetched()
		m.links.rereadClaims()
		m.output.NeedsClaimReread = true
	}
	m.announcer.reviewAnnouncements()
	m.detector.releaseOldClaims()
	m.floods.expireAhead()
	if m.chain.round > m.chain.reviewedRound+timelyDistance/2 {
		m.chain.reviewedRound = m.chain.round
		m.retention.expireEntries()
		m.announcer.releaseOldAnnouncements()
		m.links.rewindReaders()
	}
	m.proofs.needsReview = true
	m.forks.scanFork()
	m.store.releaseSubjects()
	m.announcer.announceNearBacklog()
}

// adoptMemberSet does nothing unless Config.Trust has a new member set.
func (m *Machine) adoptMemberSet() {
	latest := m.config.Trust.GetLatestVerifier()
	if latest == m.proofs.latest {
		return
	}
	m.proofs.latest, m.proofs.needsReview = latest, true
	for _, stored := range takeSlice(&m.proofs.unknown) {
		m.proofs.restoreProof(stored)
	}
	if start := m.config.Trust.GetTerm(latest).Start; start != nil {
		m.chain.addHeader(&start.Certificate.Header)
	}
	if m.classifier.hasUnrestored {
		m.classifier.restoreTable()
	}
	if m.transfers.hasUnknownSetClaim {
		m.transfers.hasUnknownSetClaim, m.chain.needsComparison = false, true
	}
	m.scheduler.addJob(&m.intake.retryJob)
	period := latest.MemberSet.Parameters.GetPeriod()
	m.intake.entryQuota, m.reader.forwardingQuota = newSenderQuota(entryRate, period), newSenderQuota(forwardingRate, period)
	m.floods.retainedQuota = newSenderQuota(retainedRate, period)
	m.links.shuffleMembers(latest)
	m.links.rewindReaders()
}
