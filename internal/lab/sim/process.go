package sim

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/signertest"
	"laketon.example/laketon/internal/wire"
)

// maxWakeDelay lets several events reach one call of AdvanceState.
const maxWakeDelay = 300 * time.Microsecond

// input is a call of the engine or, if handle is nil, a received message.
type input struct {
	handle func(consensus.Instant)
	*transmission
}

// logWrite is a queued write of the vote log.
type logWrite struct {
	perform func()
	// vote is nil unless the write is that of a vote.
	vote *protocol.Statement
}

// process does for one engine and signer what the node does.
type process struct {
	*member
	processID uint64
	replies   replyHistory
	storage   *disk
	engine    *consensus.Engine
	signer    *signer.Signer
	stamps    *stampClients
	// unsynced is the archive as the next checkpoint writes it.
	unsynced  archive
	admission *admission.Controller
	// unreadUntil holds, by member id, the end of the pause of a stream that is over budget.
	unreadUntil []time.Duration
	// membership is nil unless the scenario changes members.
	membership *membershipService
	// liar is nil for an honest member.
	liar *adversary.Liar
	// evidence is nil unless the member exchanges evidence.
	evidence  *evidenceService
	startedAt time.Duration
	isKilled  bool
	// side, unless 0, keeps the process from all processes of another side.
	side int

	// inbox holds the inputs that wait for the next wake-up, and spareInbox the buffer for those after it.
	inbox, spareInbox []input
	// wake is handleWake, allocated once.
	wake            func()
	isWakeScheduled bool
	// confirmedAt is when the process last voted with a confirmed log, and cutOffAt when it last reached too few members.
	confirmedAt, cutOffAt time.Duration
	pausedAt              time.Duration
	pausedUntil           time.Duration
	// deadline is the engine's, and timerAt that of the earliest scheduled timer, or 0.
	deadline, timerAt time.Duration
	// The voting loop, the verification workers and the uplink are occupied until these times.
	busyUntil, workersBusyUntil, uplinkBusyUntil time.Duration
	// streams is indexed by the receiver's id.
	streams []stream
	// streamQueueEnds holds, by sender id, when the latest frame of its stream has passed the packet cap.
	streamQueueEnds []time.Duration

	// signQueue[0] is being written.
	signQueue []logWrite
	// nonceBatch is being written.
	nonceBatch *restart.Batch
	// linkStates and roundTrips hold, by member id, what the engine was given.
	linkStates          []linkState
	roundTrips          []time.Duration
	isCheckpointPending bool
	hasLogFailed        bool
	status              consensus.Status
	observed            observations
}

func (m *member) startProcess(storage *disk) *process { return m.startProcessOnSide(storage, 0) }

func (m *member) startProcessOnSide(storage *disk, side int) *process {
	s := m.simulation
	s.recordEvent("start", m.id, nil)
	p := &process{member: m, storage: storage, side: side, startedAt: s.now, linkStates: make([]linkState, len(s.members))}
	p.roundTrips, p.wake = make([]time.Duration, len(s.members)), p.handleWake
	p.admission, p.unreadUntil = admission.NewController(s.getPeriod(), len(s.members)), make([]time.Duration, len(s.members))
	isMarkerMissing := storage.marker == signertest.Marker{}
	p.signer = m.openSigner(storage)
	p.processID = m.openCount
	m.isUnconfirmed = m.isUnconfirmed || storage == m.disk && isMarkerMissing
	if p.signer.IsLost() && !m.isFaulty() {
		s.reportViolation(PropertyDurability, "member=%d lost its vote log on an intact disk", m.id)
	}
	p.stamps = p.startStampClients()
	config := consensus.Config{
		Genesis: s.verifier, Self: m.id, Signer: p.signer, Stamps: p.stamps, IsPipelined: s.scenario.IsPipelined,
		Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), Offenders: &p.admission.Offenders,
	}
	p.membership = p.connectMembership(&config)
	p.engine = consensus.New(config, p.readClocks())
	p.membership.supplyCandidates(p.readClocks())
	if m.isLiar {
		p.liar = s.newLiar(m.id)
	}
	p.evidence = p.startEvidence(config.Offenders)
	p.restoreState()
	m.processes = append(m.processes, p)
	s.announceProcessChange(m)
	p.refreshLinks()
	p.scheduleWake()
	p.scheduleCheckpoints()
	return p
}

// killProcess ends the process, possibly between the write and the sync of a record.
func (p *process) killProcess(isPowerLoss bool) {
	s := p.simulation
	s.recordEvent("kill", p.id, nil)
	if len(p.signQueue) > 0 {
		for _, file := range p.storage.logs {
			file.FailAfter(s.random.IntN(3))
		}
		p.signQueue[0].perform()
	}
	for _, file := range p.storage.logs {
		if file.FailAfter(-1); isPowerLoss {
			file.LosePower(s.random)
		}
	}
	if p.nonceBatch != nil {
		p.storage.nonces.FailAfter(s.random.IntN(3))
		p.recordNonces()
		p.storage.nonces.FailAfter(-1)
	}
	if isPowerLoss {
		p.storage.nonces.LosePower(s.random)
		p.storage.ballots.LosePower(s.random)
	} else {
		p.flushCommits()
	}
	p.isKilled = true
	p.countLies()
	p.processes = slices.DeleteFunc(p.processes, func(other *process) bool { return other == p })
	s.announceProcessChange(p.member)
}

func (p *process) readClocks() consensus.Instant {
	s := p.simulation
	return consensus.Instant{Monotonic: s.now - p.startedAt, UnixNanos: p.readWallClock().UnixNano()}
}

// runAfter calls run after delay or at the end of a pause, unless the process is killed first.
func (p *process) runAfter(delay time.Duration, run func()) {
	p.simulation.schedule(delay, func() {
		switch remaining := p.pausedUntil - p.simulation.now; {
		case p.isKilled:
		case remaining > 0:
			p.runAfter(remaining, run)
		default:
			run()
		}
	})
}

// postEvent queues a call of the engine.
func (p *process) postEvent(handle func(consensus.Instant)) { p.postInput(input{handle: handle}) }

func (p *process) postInput(posted input) {
	if p.isKilled {
		return
	}
	if posted.transmission != nil {
		switch posted.message.Body.(type) {
		case *wire.RecoveryRequest, *wire.NonceAnnouncement:
			// The transport reports a link before its first frame, and the handling of these two depends on that.
			p.refreshLink(p.simulation.members[posted.from])
		}
	}
	p.inbox = append(p.inbox, posted)
	p.scheduleWake()
}

func (p *process) scheduleWake() {
	if s := p.simulation; !p.isWakeScheduled {
		p.isWakeScheduled = true
		s.schedule(s.drawDuration(maxWakeDelay), p.wake)
	}
}

func (p *process) handleWake() {
	switch remaining := max(p.pausedUntil, p.busyUntil) - p.simulation.now; {
	case p.isKilled:
	case remaining > 0:
		p.simulation.schedule(remaining, p.wake)
	default:
		p.advanceEngine()
	}
}

// armTimer wakes the engine at its deadline and never earlier, so that a missing deadline shows.
func (p *process) armTimer() {
	s := p.simulation
	if p.timerAt != 0 && p.timerAt <= p.deadline {
		return
	}
	timerAt := p.deadline
	p.timerAt = timerAt
	s.schedule(timerAt-s.now, func() {
		if p.isKilled || p.timerAt != timerAt {
			return
		}
		if p.timerAt = 0; s.now >= p.deadline {
			p.scheduleWake()
		} else {
			p.armTimer()
		}
	})
}

func (p *process) advanceEngine() {
	s, now, inbox := p.simulation, p.readClocks(), p.inbox
	p.inbox, p.spareInbox, p.isWakeScheduled = p.spareInbox[:0], inbox, false
	s.takeVerificationCost()
	p.chargeWake()
	for _, next := range inbox {
		if next.handle != nil {
			next.handle(now)
		} else {
			p.routeMessage(now, next.transmission)
		}
	}
	actions := &s.actions
	*actions = p.engine.AdvanceState(now)
	p.chargeLoop(s.takeVerificationCost() + time.Duration(len(actions.UnloggedRequests))*signUnloggedCost)
	p.status = p.engine.GetStatus()
	s.oracle.checkActions(p, actions)
	if len(actions.Commits) > 0 && p.membership != nil {
		p.admission.ResizeBudgets(p.membership.trust.GetLatestVerifier().MemberSet.Parameters.GetPeriod(), s.scenario.MemberCount)
	}
	if len(actions.Commits)+len(actions.Certificates) > 0 {
		p.admission.EnterRound(now.Monotonic, p.id, p.engine.ListCollectors(), len(actions.Commits) > 0)
	}
	p.unsynced.addActions(actions)
	p.membership.followActions(actions)
	p.evidence.handleActions(actions)
	p.confirmProofs(actions.Proofs)
	if horizon := actions.Horizon; horizon != nil {
		p.queueLogWrite(logWrite{perform: func() { p.handleLogError(p.signer.RecordHorizon(*horizon)) }})
	}
	if actions.NonceBatch != nil {
		p.nonceBatch = actions.NonceBatch
		p.chargeSyncs(1)
		p.runAfter(p.drawSyncDelay(), p.recordNonces)
	}
	p.queueSignRequests(actions.SignRequests)
	for _, request := range actions.UnloggedRequests {
		result, err := p.signer.SignUnlogged(request)
		requireSuccess(err)
		if request.Anchor != nil {
			anchor := *result.Anchor
			anchor.Signature = result.Signature
			s.oracle.recordAnchor(p, &anchor)
		}
		p.postEvent(func(now consensus.Instant) { p.engine.HandleUnlogged(now, result) })
	}
	for _, job := range actions.Jobs {
		p.runJob(job)
	}
	if p.liar != nil {
		actions.Deadline = min(actions.Deadline, p.advanceLiar(now, actions.Sends))
	} else {
		p.sendMessages(actions.Sends)
	}
	p.stamps.handleCommits(actions.StampResults)
	for _, commit := range actions.Commits {
		p.chargeCommit()
		p.scheduleSeal(&commit.Certificate.Header)
		p.signForGateway(&commit.Certificate.Header)
	}
	p.deadline = p.startedAt + actions.Deadline
	p.armTimer()
}

func (p *process) recordNonces() {
	batch := p.nonceBatch
	p.nonceBatch = nil
	batch.Outcomes, _ = restart.RecordPresentations(p.signer.GetNonceRecords(), batch.Presentations) // The engine takes missing outcomes as the error.
	p.postEvent(func(now consensus.Instant) { p.engine.HandleNonceBatch(now, batch) })
}

// queueSignRequests drops obsolete and duplicate votes, as package signing does.
func (p *process) queueSignRequests(requests []signer.Request) {
	if len(p.signQueue) > 1 {
		waiting := slices.DeleteFunc(p.signQueue[1:], func(write logWrite) bool { return write.vote != nil && !p.engine.IsVoteUseful(write.vote) })
		p.signQueue = p.signQueue[:1+len(waiting)]
	}
	for _, request := range requests {
		write := logWrite{perform: func() { p.signRequest(request) }}
		if request.Statement.Type.IsVote() {
			write.vote = &request.Statement
		}
		if !slices.ContainsFunc(p.signQueue, func(queued logWrite) bool { return queued.vote != nil && *queued.vote == request.Statement }) {
			p.queueLogWrite(write)
		}
	}
}

func (p *process) queueLogWrite(write logWrite) {
	if p.signQueue = append(p.signQueue, write); len(p.signQueue) == 1 {
		p.startLogWrite()
	}
}

func (p *process) startLogWrite() {
	p.chargeSyncs(len(p.storage.logs))
	p.chargeBackground(signVoteCost)
	p.runAfter(max(p.scaleCost(signVoteCost), p.drawSyncDelay()), func() {
		p.signQueue[0].perform()
		if p.signQueue = p.signQueue[1:]; len(p.signQueue) > 0 {
			p.startLogWrite()
		}
	})
}

func (p *process) signRequest(request signer.Request) {
	signed, err := p.signer.Sign(request)
	if err != nil {
		p.handleLogError(err)
		return
	}
	p.simulation.oracle.checkDurability(p, signed.Statement)
	p.postEvent(func(now consensus.Instant) {
		p.simulation.oracle.checkStatement(p, signed.Statement)
		p.engine.HandleSigned(now, signed)
	})
}

func (p *process) handleLogError(err error) {
	switch {
	case err == nil:
	case errors.Is(err, signer.ErrLogFull):
		p.simulation.counts["full log"]++
		p.writeCheckpoint()
	case errors.Is(err, signer.ErrLogFailed):
		p.hasLogFailed = true
		p.postEvent(func(consensus.Instant) { p.engine.HaltSigning(consensus.ReasonDiskFailure) })
	case errors.Is(err, signer.ErrConflict):
		p.simulation.counts["refused conflict"]++
	case !errors.Is(err, signer.ErrStale) && !errors.Is(err, signer.ErrLogLost):
		panic(err)
	}
}

// scheduleSeal acts as the leader's application, which may be late, absent or submit two digests.
func (p *process) scheduleSeal(header *protocol.Header) {
	s := p.simulation
	if header.Leader != p.id || p.isLiar && s.scenario.AreLiarSealsWithheld {
		return
	}
	sealCount := 1
	if s.scenario.SealDelay == 0 {
		sealCount = pickOne(s.random, 0, 1, 1, 2)
	}
	for range sealCount {
		digest := s.drawHash()
		p.runAfter(cmp.Or(s.scenario.SealDelay, s.drawDuration(pickDuration(s.random, s.getPeriod(), 1, 3))), func() {
			p.postEvent(func(now consensus.Instant) {
				if p.engine.RequestSeal(now, header.Batch, digest, s.collectAvailability(header, digest)) != nil {
					s.counts["refused seal"]++
				}
			})
		})
	}
}
