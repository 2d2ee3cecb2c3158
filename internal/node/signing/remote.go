package signing

import (
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/guard"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// maxPendingProbeCount bounds the answers and round reports that peers can put ahead of a vote. Both kinds of request are repeated.
const maxPendingProbeCount = 8

// Remote passes the engine's certificates and requests to the signer during one lease. Its methods run on the voting loop.
type Remote struct {
	logger           *slog.Logger
	trust            *protocol.TrustStore
	engine           *core.EngineHandle
	status           *health.Board
	seals            *Seals
	requestKeyReload func()
	syncTimer        *core.SyncTimer
	voteLog          *signer.Summary

	session    *remote.Session
	probeNonce uint64
	self       protocol.MemberID
	// isGrantOutdated is set, and renewGrant called, at the engine's request, or once a signer whose grant describes no vote log has a member set that admits self.
	isGrantOutdated bool
	renewGrant      func()
	// logState and window are the latest that the signer has reported. They belong to the session's reader.
	logState restart.LogState
	window   restart.Window
	// handoverCount and sentProgress describe the signer once it has performed the calls so far.
	handoverCount int
	sentProgress  wire.Progress
	// reportedProgress is set if the signer turned out to be behind sentProgress.
	reportedProgress  atomic.Pointer[wire.Progress]
	isTimingWrite     atomic.Bool
	pendingProbeCount atomic.Int32
}

// BeginLease requests a grant in session. renewGrant is called if that becomes outdated.
func BeginLease(config Config, session *remote.Session, voteLog *signer.Summary, renewGrant func()) (*Remote, *guard.Grant, error) {
	grant, progress, handoverCount, err := session.BeginLease(config.Trust)
	if err != nil {
		return nil, nil, err
	}
	return &Remote{
		self: config.Self, logger: config.Logger, trust: config.Trust, engine: config.Engine, status: config.Status, seals: config.Seals,
		syncTimer: config.SyncTimer, requestKeyReload: config.RequestKeyReload, voteLog: voteLog, session: session, renewGrant: renewGrant,
		probeNonce: grant.Probe.Nonce, logState: grant.LogState, window: grant.Window, handoverCount: handoverCount, sentProgress: progress,
	}, &grant, nil
}

// SupplyReceipt shows a signer with a lost vote log the current round.
func (r *Remote) SupplyReceipt(receipt *protocol.Receipt) {
	summary, err := r.session.AddReceipt(receipt)
	r.handleSummary(summary, err)
	if err != nil {
		r.session.Close(err)
	}
}

func (r *Remote) RequestSignatures(actions *consensus.Actions) {
	if actions.IsGrantOutdated {
		r.session.ReportLostContact()
		r.isGrantOutdated = true
		defer r.renewGrant()
	}
	if len(actions.Certificates) > 0 || r.engine.Engine.GetProgress() != r.sentProgress {
		fromRound := r.sentProgress.Round
		for _, certificate := range actions.Certificates {
			fromRound = min(fromRound, certificate.Round)
		}
		r.SendCertificates(fromRound)
	}
	if actions.SignerHorizon != nil && !r.isGrantOutdated {
		r.sendHorizon(*actions.SignerHorizon, actions.Horizon)
	}
	// A signer that opens its vote log issues a new grant with another nonce, and would refuse a report for the old one.
	if !r.isGrantOutdated && r.voteLog.GetLogNonce() != 0 {
		for _, report := range actions.RoundReports {
			r.session.AddRoundReport(report, r.handleLogState)
		}
	}
	if batch := actions.NonceBatch; batch != nil {
		r.session.RecordPresentations(batch.Presentations, func(outcomes []restart.Outcome, _ error) {
			batch.Outcomes = outcomes // The signer logs its error, and the engine takes missing outcomes as one.
			r.handleResult(nil, func(engine *consensus.Engine, now consensus.Instant) { engine.HandleNonceBatch(now, batch) })
		})
	}
	if actions.ProbeReply != nil {
		r.session.AddProbeReply(actions.ProbeReply)
	}
	for _, statement := range actions.Statements {
		isPrepared := func(request signer.Request) bool { return request.Statement.HeaderHash == statement.HeaderHash }
		if statement.Type == protocol.TypeProposal && !slices.ContainsFunc(actions.SignRequests, isPrepared) {
			r.session.NoteProposal(statement.HeaderHash)
		}
	}
	// These need no disk, so they go first.
	for _, request := range actions.UnloggedRequests {
		r.sendUnlogged(request)
	}
	for _, request := range actions.SignRequests {
		if r.isGrantOutdated {
			// The next grant must list every signed statement.
			r.seals.HandleSigned(&request, signer.Signed{}, remote.ErrDisconnected)
		} else {
			r.sendStatement(request)
		}
	}
	// The signer checks a certificate while the node does. One of a later round could make it pass a prepare certificate that the node acts on.
	for _, job := range actions.Jobs {
		if chain, isChain := job.(*verify.ChainJob); isChain && len(chain.Commits) == 0 && len(chain.Certificates) == 1 && chain.Certificates[0].Round <= r.sentProgress.Round {
			r.session.AddChain(&wire.Chain{Certificates: []wire.Certificate{*chain.Certificates[0]}}, nil)
		}
	}
}

// SendCertificates brings the signer to the engine's state, given that it holds the round certificates before fromRound.
func (r *Remote) SendCertificates(fromRound uint64) {
	isAdmitted := func() bool { return r.self < r.trust.GetVerifier(uint32(r.handoverCount)).MemberSet.NextMemberID }
	wasAdmitted := isAdmitted()
	for _, handover := range r.trust.ListHandovers()[r.handoverCount:] {
		r.session.AddHandover(handover)
		r.handoverCount++
	}
	hasLog := r.voteLog.GetLogNonce() != 0
	if !hasLog && !wasAdmitted && isAdmitted() {
		r.isGrantOutdated = true
		defer r.renewGrant()
	}
	progress, known := r.engine.Engine.GetProgress(), r.sentProgress
	if reported := r.reportedProgress.Swap(nil); reported != nil {
		known, fromRound = *reported, 0
	}
	if r.sentProgress = progress; known.SetNumber != progress.SetNumber {
		fromRound = 0
	}
	for _, chain := range r.engine.Engine.ListChains(known.Batch, fromRound) {
		r.session.AddChain(chain, func(reported wire.Progress, logState restart.LogState, window restart.Window) {
			r.handleLogState(logState, window, nil)
			if reported.Batch < progress.Batch || reported.Round < progress.Round {
				r.reportedProgress.Store(&reported)
			} else {
				r.reportedProgress.Store(nil)
			}
		})
	}
	if !hasLog && !isAdmitted() {
		r.sendNamedSet()
	}
}

// sendNamedSet lets a joiner's signer open and confirm its vote log before the handover.
func (r *Remote) sendNamedSet() {
	if named := r.engine.Engine.FindNamedSet(); named != nil && named.FindMember(r.self) != nil {
		r.session.AddNamedSet(named, func(err error) {
			r.handleResult(err, func(*consensus.Engine, consensus.Instant) {
				r.isGrantOutdated = true
				r.renewGrant()
			})
		})
	}
}

func (r *Remote) handleLogState(state restart.LogState, window restart.Window, err error) {
	if err != nil {
		r.handleResult(err, nil)
		return
	}
	// The window goes first, because it extends the horizon that the new state allows.
	if window != r.window {
		r.window = window
		r.handleResult(nil, func(engine *consensus.Engine, now consensus.Instant) { engine.SetSignerWindow(now, window) })
	}
	if state != r.logState {
		r.logState = state
		// A floor has advanced the log nonce.
		r.session.BuildSummary(r.handleSummary)
		r.handleResult(nil, func(engine *consensus.Engine, now consensus.Instant) { engine.SetSignerState(now, state) })
	}
}

// GetRepairableLag may run on any goroutine. It returns the progress of a signer that is behind, or nil while the engine
// is in a retired member set. The signer refuses that set's certificates unless they lead to its handover, however often they are sent.
func (r *Remote) GetRepairableLag() *wire.Progress {
	if r.status.GetSnapshot().SetNumber < r.trust.GetLatestVerifier().MemberSet.Number {
		return nil
	}
	return r.reportedProgress.Load()
}

func (r *Remote) sendHorizon(horizon signer.Position, floor *signer.Position) {
	if floor == nil {
		floor = new(signer.Position)
	}
	r.session.SetHorizon(r.probeNonce, horizon, *floor, r.handleSummary)
}

func (r *Remote) handleSummary(summary signer.Summary, err error) {
	r.handleResult(err, func(*consensus.Engine, consensus.Instant) { *r.voteLog = summary })
}

func (r *Remote) sendUnlogged(request signer.UnloggedRequest) {
	isForPeer := request.ProbeAnswer != nil || request.RoundReport != nil && request.RoundReport.Nonce != 0 // The engine paces renewals.
	if isForPeer {
		if r.pendingProbeCount.Load() >= maxPendingProbeCount {
			return
		}
		r.pendingProbeCount.Add(1)
	}
	r.session.SignUnlogged(request, func(result signer.UnloggedResult, err error) {
		if isForPeer {
			r.pendingProbeCount.Add(-1)
		} else {
			r.recordKeyState(err)
		}
		if request.Anchor != nil && (err == nil || errors.Is(err, guard.ErrClockStepped)) {
			r.status.HasSignerClockStepped.Store(err != nil)
		}
		r.handleResult(err, func(engine *consensus.Engine, now consensus.Instant) { engine.HandleUnlogged(now, result) })
	})
}

func (r *Remote) sendStatement(request signer.Request) {
	finishTiming := r.startTiming()
	r.session.SignStatement(request, func(signed signer.Signed, err error) {
		r.handleSigned(&request, signed, err)
		finishTiming(err)
		r.recordKeyState(err)
		if err == nil || errors.Is(err, signer.ErrLogFull) {
			r.status.IsVoteLogFull.Store(err != nil)
		}
		r.seals.HandleSigned(&request, signed, err)
	})
	if prepare, commit := request.Statement, request.Statement; prepare.Type == protocol.TypePrepare {
		commit.Type = protocol.TypeCommit
		go r.trust.GetVerifier(request.SetNumber).PrecomputeVotes(prepare, commit)
	}
}

// recordKeyState takes the result of a call that needs the keys of the current member set.
func (r *Remote) recordKeyState(err error) {
	if errors.Is(err, signer.ErrKeysMissing) {
		r.status.AreSignerKeysMissing.Store(true)
		r.requestKeyReload()
	} else if err == nil {
		r.status.AreSignerKeysMissing.Store(false)
	}
}

// startTiming counts a call as a write of the vote log, unless an earlier call is being timed.
func (r *Remote) startTiming() (finish func(error)) {
	if r.isTimingWrite.Swap(true) {
		return func(error) {}
	}
	finishWatching := r.status.WatchWrite(r.status.Clock.ReadMonotonic(), core.GetPeriod(r.trust))
	r.syncTimer.StartWrite()
	return func(err error) {
		r.syncTimer.FinishWrite(err)
		finishWatching()
		r.isTimingWrite.Store(false)
	}
}

// handleResult may run on any goroutine. It schedules apply if err is nil, unless the lease ends first.
func (r *Remote) handleResult(err error, apply func(*consensus.Engine, consensus.Instant)) {
	switch {
	case err == nil:
		r.engine.SubmitCall(func(engine *consensus.Engine, now consensus.Instant) {
			if r.session.Lifetime.Err() == nil {
				apply(engine, now)
			}
		})
	case errors.Is(err, guard.ErrNoHorizon), errors.Is(err, signer.ErrLogLost):
		// The signer's state is no longer that of the grant, so the node gets another.
		r.session.Close(err)
	default:
		r.logger.Debug("signer refused a request", "error", err)
	}
}
