// Package consensus is one member's state machine, without I/O, clock or goroutine. The caller passes events to
// the Handle methods, then calls [Engine.AdvanceState] and performs the returned [Actions].
//
// This package only connects the parts. Package safety holds the voting rules and recovery the restart rules; the
// promises rest on those two, the checks in voter and payload, and the signer. The other parts affect only progress.
package consensus

import (
	"cmp"
	"math/rand/v2"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/catchup"
	"laketon.example/laketon/internal/consensus/coordinator"
	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/pacemaker"
	"laketon.example/laketon/internal/consensus/payload"
	"laketon.example/laketon/internal/consensus/recovery"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/consensus/voter"
	"laketon.example/laketon/internal/pause"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// The types in which the engine and its caller communicate.
type (
	Instant          = local.Instant
	Actions          = local.Actions
	Send             = local.Send
	Commit           = local.Commit
	RoundCertificate = local.RoundCertificate
	VerifiedSeal     = local.VerifiedSeal
	MissingSet       = local.MissingSet
	Reason           = local.Reason
	Fork             = safety.Fork
	Candidate        = payload.Candidate
)

// MaxStampCutCount is the number of latest cuts of one batch to which a stamp path may belong.
const MaxStampCutCount = payload.MaxStampCutCount

// maxIdleInterval is the longest time between the calls of an idle engine, which must not look like a pause.
const maxIdleInterval = restart.PauseLimit * 2 / 5

// Config holds what an engine needs for its whole life.
type Config struct {
	// Genesis is the verifier of the genesis member set.
	Genesis *protocol.Verifier
	// Trust holds Genesis and the later member sets, and the engine adds those that it hands over to. It may be nil.
	Trust *protocol.TrustStore
	// MinSetNumber is a member set that is known to have taken office.
	MinSetNumber uint32
	// SelectKeys, if set, makes the signer use this member's keys for a set that the engine enters, and reports whether the node has them.
	SelectKeys func(*protocol.Verifier) bool
	Self       protocol.MemberID
	Signer     recovery.VoteLog
	// Random chooses peers, nonces and the process id. Outside a simulation it must be a cryptographic generator.
	Random *rand.Rand
	// Offenders is shared with the node's other services. It and Stamps may be nil.
	Offenders *admission.Offenders
	Stamps    payload.StampSource
	// IsPipelined sets [safety.View.IsPipelined].
	IsPipelined bool
}

// Engine is one member's state machine. It is not safe for concurrent use.
type Engine struct {
	member      *local.Member
	selectKeys  func(*protocol.Verifier) bool
	router      *delivery.Router
	pacemaker   *pacemaker.Pacemaker
	payload     *payload.Payload
	recovery    *recovery.Recovery
	voter       *voter.Voter
	coordinator *coordinator.Coordinator
	collector   *coordinator.Collector
	intake      *catchup.Intake
	requester   *catchup.Requester
	server      *catchup.Server

	resignation resignation
	restoration restoration
	// progress is the position to which the parts have been moved. round and tipHash are those of their current attempt.
	progress wire.Progress
	round    uint64
	tipHash  protocol.Hash
	// reportedAt is the latest attempt that was reported as leaderless.
	reportedAt wire.Progress
	// lacksLatestKeys is set if the latest trusted member set lists keys for this member that the node lacks. Its peers then refuse its links.
	lacksLatestKeys bool
	minSetNumber    uint32
	pauses          pause.Detector
}

// New returns an engine at the genesis. The caller supplies stored state through
// SetCandidates and RestoreState before the first AdvanceState.
func New(config Config, now Instant) *Engine {
	m := &local.Member{
		Peers: local.NewPeers(config.Self, cmp.Or(config.Offenders, new(admission.Offenders))),
		Now:   now, Random: config.Random, Continuations: make(map[verify.Job]func()),
	}
	e := &Engine{
		member: m, minSetNumber: config.MinSetNumber, selectKeys: config.SelectKeys,
		router: delivery.NewRouter(m), pacemaker: pacemaker.New(m), server: catchup.NewServer(m),
	}
	m.State = safety.NewState(cmp.Or(config.Trust, protocol.NewTrustStoreWithVerifier(nil, config.Genesis)), func(hash protocol.Hash) *protocol.Verifier {
		return cmp.Or(e.payload.Successors.FindByHash(hash), new(Candidate)).Verifier
	})
	m.IsPipelined = config.IsPipelined
	e.payload, e.recovery = payload.New(m, e.router, config.Stamps), recovery.New(m, config.Signer)
	e.voter = voter.New(m, e.router, e.pacemaker, e.payload, e.recovery)
	e.coordinator = coordinator.New(m, e.router, e.pacemaker, e.payload, e.voter)
	e.collector = coordinator.NewCollector(m, e.router, e.pacemaker, &e.payload.Convictions, e.voter.IsProposed, e.acceptFormed)
	e.intake, e.requester = catchup.NewIntake(m, e.pacemaker, e.acceptReceived), catchup.NewRequester(m, e.router)
	e.startSet()
	e.pauses = pause.NewDetector(now.Monotonic, restart.PauseLimit)
	e.startHead()
	e.startAttempt(true, true)
	e.recovery.StartRecovery()
	return e
}

// GetPauseDetector returns a copy of the detector by which the engine decides that it must recover again.
func (e *Engine) GetPauseDetector() pause.Detector { return e.pauses }

// setTime treats a step of the wall clock like a pause, because a restored snapshot of a machine shows only that.
func (e *Engine) setTime(now Instant) {
	if now == e.member.Now {
		return
	}
	e.member.Now = now
	e.member.SampleLateness()
	hasStepped, wasPaused := e.voter.Clock.ReadClocks(now), e.pauses.RecordIteration(now.Monotonic)
	if hasStepped || wasPaused {
		e.recovery.HandlePause()
	}
	e.recovery.CheckSilence()
}

// AdvanceState applies every rule whose condition holds at now, and returns the
// actions since the previous call. now must be read after the events arrived.
func (e *Engine) AdvanceState(now Instant) (actions Actions) {
	m := e.member
	e.setTime(now)
	for isChanged := true; isChanged; isChanged = len(m.Loopback) > 0 {
		m.Actions.Deadline = now.Monotonic + min(maxIdleInterval, m.ScalePeriod(catchup.StatusInterval))
		loopback := m.Loopback
		if m.Loopback = nil; m.HaltReason == ReasonFork {
			break
		}
		m.RefreshSummary()
		for _, message := range loopback {
			e.routeMessage(m.Self, message)
		}
		e.applyRules()
	}
	actions, m.Actions, m.Latencies.Timer.DueAt = m.Actions, Actions{}, m.Actions.Deadline
	return actions
}

func (e *Engine) applyRules() {
	m := e.member
	e.continueRestoration()
	e.intake.StartJobs()
	e.collector.AggregateShares()
	// Without a recovery, the member neither signs nor is current.
	if !e.IsRestoring() {
		e.recovery.AdvanceRecovery()
	}
	e.payload.Stamps.ExpireResult()
	e.payload.Seals.RetryPending()
	if !m.IsAwaitingSet {
		e.advanceRound()
	}
	if !e.intake.IsVerifying() {
		e.requester.FollowClaims()
	}
	e.server.SendStatus(e.recovery.Probe, false)
	e.router.SendDueCopies()
}

func (e *Engine) advanceRound() {
	m, slot := e.member, &e.pacemaker.Slot
	e.voter.ReleaseCommits()
	e.pacemaker.SetHoldEnd(e.payload.GetHoldEnd())
	e.pacemaker.AdvanceSlot()
	if e.recovery.MaySign(protocol.TypePrepare) {
		e.server.SendStatus(e.recovery.Probe, e.payload.Tickets.AnnounceTickets(slot))
	}
	if m.HasKeys && m.HaltReason == "" {
		e.payload.Stamps.SendRoot(slot, e.pacemaker.GetSkipCount() > 0)
		e.payload.Stamps.SendLateRoot()
	}
	e.voter.TakeAnchor()
	e.coordinator.SendBundle()
	coordinating := m.GetCoordinatorPeer()
	if coordinating == m.Self {
		if e.recovery.MaySign(protocol.TypeProposal) && !e.isLeavingAfter(m.Tip) {
			e.coordinator.ProposeHeader()
		}
		e.resignIfUnable()
	}
	e.coordinator.Audits.SendResponses()
	e.voter.ReadProposals()
	e.voter.RequestRepeat()
	// A certificate that is being verified may make the vote needless.
	if !e.intake.IsVerifying() && e.voter.PrepareProposal() {
		e.requester.RequestJustification()
	}

	e.recovery.AbstentionCount, e.recovery.SkippingCount = e.collector.CountAbstentions(), e.collector.CountSkippingPeers()
	observed := e.voter.BuildObservation()
	observed.IsVerifying = e.intake.IsVerifying()
	observed.HasFailed = observed.HasFailed || e.hasResigned(coordinating) || m.IsOffender(coordinating) || e.payload.Convictions.IsProvedFaulty(coordinating.ID)
	decision := e.pacemaker.ApplyRules(observed)
	if decision.Complain {
		e.voter.RequestComplaint()
	}
	if decision.RequestNumber > 0 {
		e.requester.RequestLate(decision.RequestNumber)
	}
	if decision.SkipNumber > 0 {
		e.voter.SkipRound(decision.SkipNumber)
	}
	if decision.AbstentionNumber > 0 {
		e.voter.AbstainFromRound(decision.AbstentionNumber)
	}
	if slot.IsOpen && m.HasReached(max(e.pacemaker.GetSlotEnd(), e.pacemaker.GetRoundStart()+2*m.GetBaseDelayBound())) {
		e.reportLeaderless()
	}
	e.requester.RequestMissing()
}

// GetPhaseTimeout returns the measured time that one trip to or from a quorum may take in a batch's first attempt.
func (e *Engine) GetPhaseTimeout() time.Duration { return e.member.GetPhaseTimeout(1) }
