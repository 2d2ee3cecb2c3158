package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/evidence/evidencelog"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/replica/archive"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// The service works between these fractions of a slot, when a healthy round is over.
const (
	evidenceWindowStart = 0.3
	evidenceWindowEnd   = 0.85
	// evidenceWakePhase is after the voting loop's own wake-up in the middle of a slot, which then comes first.
	evidenceWakePhase = 0.75
)

const (
	// Inside the window the service waits for an active round at most this share of all time, after
	// a burst of evidencePollBurst polls. The window is 55%, so a slow coordinator cannot starve it.
	maxEvidenceWaitShare = 0.3
	evidencePollBurst    = 6
)

// evidenceService drives the evidence machine on a goroutine of its own.
type evidenceService struct {
	self    protocol.MemberID
	logger  *slog.Logger
	trust   *protocol.TrustStore
	clock   *clock
	archive *archive.Archive
	links   *peerLinks
	engine  *engineHandle
	status  *statusBoard
	server  *api.Server
	getHead func() *protocol.LeaderCertificate

	statistics atomic.Pointer[evidence.Statistics]
	machine    *evidence.Machine
	queue      *evidenceInbox
	writer     *evidenceWriter
	pace       *pacer
	wake       chan struct{}
	// timer signals expiry at the machine's deadline, which a healthy slot postpones. A runtime
	// timer would still wake the process at the earlier deadline, in the next round.
	timer  *hosttuning.WakeTimer
	expiry chan struct{}

	// slotStart is the start of the slot in which the service last took input, in Unix milliseconds.
	slotStart int64
}

func (n *node) newEvidenceService() (*evidenceService, error) {
	service := &evidenceService{
		self: n.identity.id, logger: n.logger, trust: n.trust, clock: n.clock, archive: n.archive, links: n.links, engine: n.engine, status: n.status, server: n.server,
		getHead: n.services.membership.head.Load,
		queue:   &evidenceInbox{usage: make(map[protocol.MemberID]*evidenceUsage)},
		writer: &evidenceWriter{dataDirectory: n.config.DataDirectory, logger: n.logger, trust: n.trust, clock: n.clock, pace: n.newPacer(),
			statements: evidencelog.OpenStatements(n.config.DataDirectory), wake: make(chan struct{}, 1)},
		pace:   n.newPacerWithLimits(maxEvidenceWaitShare, evidencePollBurst),
		wake:   make(chan struct{}, 1),
		expiry: make(chan struct{}, 1),
	}
	var err error
	if service.timer, err = hosttuning.NewWakeTimer(service.expiry); err != nil {
		return nil, err
	}
	n.closers = append(n.closers, service.timer.Close)
	machineConfig := evidence.Config{Trust: n.trust, Self: n.identity.id, Session: rand.Uint64() | 1, ReadCertificates: service.readRoundCertificates}
	_, _ = cryptorand.Read(machineConfig.Secret[:]) // It never returns an error.
	service.machine = evidence.New(machineConfig)
	n.closers = append(n.closers, service.writer.writeRemainder)
	return service, service.restoreFindings()
}

// observeMessage sees each decoded message, on the goroutine that read it.
func (service *evidenceService) observeMessage(from protocol.MemberID, message *wire.Message) {
	service.queue.pushMessage(from, message)
}

// handleFrame takes a frame of the evidence lane, on its link's goroutine.
func (service *evidenceService) handleFrame(from protocol.MemberID, frame []byte) {
	if service.queue.pushFrame(from, frame) {
		signalChannel(service.wake)
	}
}

func (service *evidenceService) handleLinkState(id protocol.MemberID, isLinked bool) {
	service.queue.pushLinkState(id, isLinked)
}

func (service *evidenceService) readRoundCertificates(setNumber uint32, round uint64) (certificates []*protocol.SignedStatement) {
	err := service.archive.ReadRoundCertificates(setNumber, round, round, func(certificate *protocol.SignedStatement) error {
		certificates = append(certificates, certificate)
		return nil
	})
	if err != nil {
		service.logger.Debug("could not read a round's certificates", "round", round, "error", err)
	}
	return certificates
}

func (service *evidenceService) restoreFindings() error {
	findings, err := evidencelog.LoadFindings(service.writer.dataDirectory)
	if errors.Is(err, evidencelog.ErrDamaged) {
		service.logger.Warn("stored proofs are damaged; this node fetches them from its peers", "error", err)
	} else if err != nil {
		return err
	}
	service.writer.findings = findings
	for _, stored := range findings.Proofs {
		if accused := service.machine.RestoreProof(stored); len(accused) > 0 {
			service.publishProof(evidence.Proof{Evidence: stored.Evidence, Accused: accused})
		}
	}
	if findings.Fork != nil {
		// The API may answer before the voting loop has run.
		service.status.snapshot.Store(&statusSnapshot{Status: consensus.Status{State: consensus.StateHalted, Reason: consensus.ReasonFork}})
		service.engine.reportFork(&findings.Fork.First, &findings.Fork.Second)
	}
	return nil
}

// getPhase returns the elapsed fraction of the current slot, and that slot's start.
func getPhase(trust *protocol.TrustStore, now consensus.Instant) (phase float64, slotStart int64) {
	slotStart = trust.GetLatestVerifier().ComputeSlotStart(now.GetUnixMillis())
	phase = float64(now.UnixNanos-slotStart*int64(time.Millisecond)) / float64(getPeriod(trust))
	return min(max(phase, 0), 1), slotStart
}

// computeDelay returns 0 inside the window, and otherwise the time from phase to the next wakePhase.
func (service *evidenceService) computeDelay(phase, wakePhase float64) time.Duration {
	if phase >= evidenceWindowEnd {
		phase--
	} else if phase >= evidenceWindowStart {
		return 0
	}
	return time.Duration((wakePhase - phase) * float64(getPeriod(service.trust)))
}

// followActions runs on the voting loop.
func (service *evidenceService) followActions(now consensus.Instant, actions *consensus.Actions) {
	if len(actions.Certificates) > 0 || len(actions.Commits) > 0 || actions.Fork != nil {
		service.queue.updateInput(func(input *evidenceInput) {
			for _, certificate := range actions.Certificates {
				input.certificates = append(input.certificates, certificate.SignedStatement)
			}
			for _, commit := range actions.Commits {
				input.headers = append(input.headers, &commit.Certificate.Header)
			}
			if fork := actions.Fork; fork != nil && fork.Held != nil {
				input.fork = &evidence.Fork{First: *fork.Held, Second: *fork.Received}
			}
		})
	}
	if !service.queue.hasInput.Load() {
		return
	}
	phase, _ := getPhase(service.trust, now)
	if delay := service.computeDelay(phase, evidenceWakePhase); delay > 0 {
		actions.Deadline = min(actions.Deadline, now.Monotonic+delay)
	} else {
		signalChannel(service.wake)
	}
}

// supplyFirstHead waits for the head if a member set has retired. Without one, the
// machine cannot date that set's statements, and accuses nobody on them.
func (service *evidenceService) supplyFirstHead(ctx context.Context) {
	for service.trust.GetLatestVerifier().MemberSet.Number > 0 {
		if head := service.getHead(); head != nil {
			service.machine.HandleCommit(&head.Header)
			return
		}
		if !sleepContext(ctx, getPollInterval(service.trust)) {
			return
		}
	}
}

func (service *evidenceService) runMachine(ctx context.Context) {
	service.supplyFirstHead(ctx)
	err := service.writer.statements.Load(func(record *evidence.Record) {
		service.machine.RestoreRecord(record)
		service.pace.yieldToVoting(ctx)
	})
	if err != nil {
		service.logger.Warn("stored statements are unreadable", "error", err)
	}
	for passEndedAt := (time.Time{}); ; passEndedAt = time.Now() {
		select {
		case <-ctx.Done():
			return
		case <-service.wake:
			// Frames that arrive in quick succession share one pass.
			if delay := getPollInterval(service.trust) - time.Since(passEndedAt); delay > 0 {
				sleepContext(ctx, delay)
			}
		case <-service.expiry:
		}
		deadline := service.performDueWork(ctx)
		service.timer.SetDelay(deadline - service.clock.readMonotonic())
	}
}

// performDueWork returns the machine's next deadline.
func (service *evidenceService) performDueWork(ctx context.Context) time.Duration {
	for service.waitForWindow(ctx) {
		// The input that is taken next includes whatever has signalled so far.
		select {
		case <-service.wake:
		default:
		}
		_, slotStart := getPhase(service.trust, service.clock.readInstant())
		service.passInput(ctx, service.queue.takeInput(slotStart != service.slotStart))
		service.slotStart = slotStart
		now := service.clock.readMonotonic()
		output := service.machine.AdvanceState(now)
		service.performOutput(&output)
		if output.Deadline > now {
			return output.Deadline
		}
	}
	return evidence.NoDeadline
}

// waitForWindow is called before each small unit of work. It reports whether ctx is still alive.
func (service *evidenceService) waitForWindow(ctx context.Context) bool {
	for service.pace.yieldToVoting(ctx) {
		phase, _ := getPhase(service.trust, service.clock.readInstant())
		if delay := service.computeDelay(phase, evidenceWindowStart); delay == 0 || !sleepContext(ctx, delay) {
			break
		}
	}
	return ctx.Err() == nil
}

func (service *evidenceService) passInput(ctx context.Context, input evidenceInput) {
	machine := service.machine
	for id, isLinked := range input.links {
		machine.HandleLinkState(id, isLinked)
	}
	for _, header := range input.headers {
		machine.HandleCommit(header)
	}
	for _, certificate := range input.certificates {
		machine.HandleCertificate(certificate)
	}
	if input.fork != nil {
		machine.HandleFork(input.fork)
	}
	for _, message := range input.messages {
		machine.HandleMessage(message.from, message.body)
		service.waitForWindow(ctx)
	}
	for _, frame := range input.frames {
		if machine.HandleFrame(frame.from, frame.body); machine.IsOffender(frame.from) {
			service.queue.ignoreFrames(frame.from)
		}
		service.waitForWindow(ctx)
	}
}

func (service *evidenceService) performOutput(output *evidence.Output) {
	for _, send := range output.Sends {
		service.links.sendFrame(transport.Frame{Lane: transport.LaneEvidence, Payload: send.Frame}, send.To)
	}
	service.server.WithdrawEvidence(output.Released)
	service.queue.setAccused(output.Released, false)
	for _, proof := range output.Proofs {
		service.logger.Warn("members signed conflicting statements", "accused", proof.Accused, "first", proof.Evidence.First.Statement, "second", proof.Evidence.Second.Statement)
		service.publishProof(proof)
	}
	if fork := output.Fork; fork != nil && !service.status.getStatus().IsForked {
		service.engine.reportFork(&fork.First, &fork.Second)
	}
	service.writer.queueOutput(output)
	statistics := service.machine.GetStatistics()
	service.statistics.Store(&statistics)
}

func (service *evidenceService) publishProof(proof evidence.Proof) {
	service.server.PublishEvidence(proof.Evidence, proof.Accused)
	service.queue.setAccused(proof.Accused, true)
	service.engine.submitCall(func(engine *consensus.Engine, now consensus.Instant) {
		for _, id := range proof.Accused {
			engine.AddConviction(now, id, proof.Evidence)
		}
	})
}

func (service *evidenceService) collectMetrics(samples scrape) {
	accused := service.server.ListAccused()
	samples.addGauge("laketon_accused_members", "Members against which this node holds a proof.", float64(len(accused)))
	samples.addGauge("laketon_self_accused", "1 if this node holds a proof against its own member.", convertFlag(slices.Contains(accused, service.self)))
	var statistics evidence.Statistics
	if latest := service.statistics.Load(); latest != nil {
		statistics = *latest
	}
	samples.addGauge("laketon_evidence_statements", "Signed statements in memory that may become half of a proof.", float64(statistics.RecordCount))
	samples.addCounter("laketon_evidence_checks_total", "Signature checks for evidence.", uint64(statistics.CheckCount))
	samples.addCounter("laketon_evidence_sent_frames_total", "Frames sent on the evidence lane.", uint64(statistics.FrameCount))
	samples.addCounter("laketon_evidence_sent_bytes_total", "Bytes sent on the evidence lane.", uint64(statistics.ByteCount))
}
