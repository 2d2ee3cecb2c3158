package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/feed/accused"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

const (
	// maxEvidenceSleep is the longest that input waits which does not wake the service. It exceeds
	// the default period, so a healthy node runs the machine only when a statement or the voting loop wakes it.
	maxEvidenceSleep = 625 * time.Millisecond
	// After maxEvidencePieceCount pieces of work the service sleeps for minEvidenceSleep, so that a node with
	// one thread polls its sockets. A sleep after each piece would cost a scheduling delay each on a busy host.
	maxEvidencePieceCount = 4
	minEvidenceSleep      = 200 * time.Microsecond
	// Frames and statements that arrive within evidencePassInterval of the last pass share the next.
	evidencePassInterval = 20 * time.Millisecond
	// sharedHostStatementDelay lets a healthy round end before hundreds of processes on one host write its statements.
	sharedHostStatementDelay = 100 * time.Millisecond
)

// evidenceService drives the evidence machine on a goroutine of its own.
type evidenceService struct {
	self      protocol.MemberID
	logger    *slog.Logger
	trust     *protocol.TrustStore
	clock     *core.Clock
	archive   *archive.Archive
	links     *core.Links
	engine    *core.EngineHandle
	status    *statusBoard
	accused   *accused.Table
	admission *admission.Controller

	statistics atomic.Pointer[evidence.Statistics]
	// The fields from machine to hasUnsavedProof belong to runMachine.
	machine      *evidence.Machine
	linkVersions map[protocol.MemberID]int
	committedAt  time.Duration
	// awaitsProofSync is set from a [consensus.Actions] that has it until the end of the next pass.
	awaitsProofSync bool
	// unpublished holds the accusations whose proof is not yet durable.
	unpublished     []evidence.Proof
	hasUnsavedProof bool

	inbox  evidenceInbox
	writer *evidenceWriter
	wake   chan struct{}
	// timer signals expiry at the machine's deadline, which a healthy slot postpones. A runtime
	// timer would still wake the process at the earlier deadline, in the next round.
	timer  *hosttuning.WakeTimer
	expiry chan struct{}
	// transfers holds the evidence of members that have left, and departed is signalled once this one has.
	transfers chan *evidence.Transfer
	departed  chan struct{}
}

func (n *node) newEvidenceService() (*evidenceService, error) {
	wake := make(chan struct{}, 1)
	service := &evidenceService{
		self: n.identity.id, logger: n.logger, trust: n.trust, clock: n.clock, archive: n.archive, links: n.links, engine: n.engine, status: n.status, accused: n.accused,
		admission: n.admission, linkVersions: make(map[protocol.MemberID]int),
		writer: newEvidenceWriter(n.config.DataDirectory, n.logger, wake), wake: wake, expiry: make(chan struct{}, 1),
		transfers: make(chan *evidence.Transfer, maxQueuedTransferCount), departed: make(chan struct{}, 1),
	}
	service.writer.proofCopy = &evidencelog.ProofCopy{Path: n.config.VoteLogFile + evidencelog.ProofCopySuffix, NetworkID: n.trust.GetLatestVerifier().NetworkID}
	machineConfig := evidence.Config{
		Trust: n.trust, Offenders: &n.admission.Offenders, Self: n.identity.id, Session: rand.Uint64() | 1,
		ReadCertificates: service.readRoundCertificates, ReadAccepted: service.writer.statements.ReadAccepted,
		ReadUnixMillis: func() int64 { return n.clock.ReadInstant().GetUnixMillis() },
	}
	_, _ = cryptorand.Read(machineConfig.Secret[:]) // It never returns an error.
	service.machine = evidence.New(machineConfig)
	n.closers = append(n.closers, service.storeRemainder)
	var err error
	if service.timer, err = hosttuning.NewWakeTimer(service.expiry); err != nil {
		return nil, err
	}
	n.closers = append(n.closers, service.timer.Close)
	return service, service.restoreFindings()
}

// observeMessage sees each decoded message of size bytes, on the goroutine that read it.
func (service *evidenceService) observeMessage(from protocol.MemberID, message *wire.Message, size int) {
	// Other messages of an accused member may cite another member's seal.
	if vote, isVote := message.Body.(*wire.Vote); evidence.CarriesStatement(message.Body) && (!isVote || !service.isAccusedIn(from, vote.Statement.MemberSetHash)) {
		if service.inbox.pushReceived(receivedEvidence{from: from, body: message.Body}, size) {
			service.scheduleStatementPass()
		}
	}
}

// scheduleStatementPass starts the pass that writes the received statements.
func (service *evidenceService) scheduleStatementPass() {
	if hosttuning.IsSharedHost() {
		time.AfterFunc(sharedHostStatementDelay, func() { channels.SendSignal(service.wake) })
	} else {
		channels.SendSignal(service.wake)
	}
}

// isAccusedIn is false if the member set may have reinstated id, which this node learns late during a partition.
func (service *evidenceService) isAccusedIn(id protocol.MemberID, memberSetHash protocol.Hash) bool {
	if !service.accused.IsAccused(id) {
		return false
	}
	number, isKnown := service.trust.FindSetNumber(memberSetHash)
	return isKnown && (number == 0 || service.trust.FindReinstatement(id, number-1) != number)
}

// handleFrame takes a frame of the evidence lane, on its link's goroutine. That of an accused member waits for the next pass.
func (service *evidenceService) handleFrame(from protocol.MemberID, frame []byte) {
	if service.inbox.pushReceived(receivedEvidence{from: from, frame: frame}, len(frame)); !service.accused.IsAccused(from) {
		channels.SendSignal(service.wake)
	}
}

// handleLinkPath precedes the handleLinkState of each new link.
func (service *evidenceService) handleLinkPath(id protocol.MemberID, path wire.Path) {
	service.inbox.pushCall(func(*evidence.Machine) { service.linkVersions[id] = path.Version })
}

func (service *evidenceService) handleLinkState(id protocol.MemberID, isLinked bool) {
	service.inbox.pushCall(func(machine *evidence.Machine) {
		if !isLinked {
			delete(service.linkVersions, id)
		}
		machine.HandleLinkState(id, service.linkVersions[id])
	})
	channels.SendSignal(service.wake)
}

// handleRefetch implements replica.Config.NotifyRefetched.
func (service *evidenceService) handleRefetch(newestBatch uint64) {
	if newestBatch+archive.RetainedRoundCount >= service.archive.GetLatestBatch() {
		service.inbox.pushCall((*evidence.Machine).HandleRefetch)
	}
}

// readRoundCertificates includes the commit votes of a refetched batch or a handover, which did not arrive as a round certificate.
func (service *evidenceService) readRoundCertificates(setNumber uint32, round uint64) (certificates []*protocol.SignedStatement) {
	err := service.archive.ReadRoundCertificates(setNumber, round, round, func(certificate *protocol.SignedStatement) error {
		certificates = append(certificates, certificate)
		return nil
	})
	if !slices.ContainsFunc(certificates, func(certificate *protocol.SignedStatement) bool { return certificate.Type != protocol.TypePrepare }) {
		refetched, findErr := service.archive.FindByVoteRound(round)
		if err = errors.Join(err, findErr); refetched != nil && refetched.Header.MemberSetHash == service.trust.GetVerifier(setNumber).MemberSetHash {
			certificates = append(certificates, refetched.BuildCommit())
		}
	}
	if handover := service.trust.GetHandover(setNumber + 1); handover != nil && handover.Certificate.VoteRound == round {
		certificates = append(certificates, handover.Certificate.BuildCommit())
	}
	if err != nil {
		service.logger.Debug("could not read a round's certificates", "round", round, "error", err)
	}
	return certificates
}

func (service *evidenceService) restoreFindings() error {
	findings, err := service.writer.loadFindings()
	if err != nil {
		return err
	}
	for _, stored := range findings.Proofs {
		service.machine.RestoreProof(stored)
	}
	// Without a header the machine would withhold the restored accusations.
	if head, _ := service.archive.ReadCertificate(service.archive.GetLatestBatch()); head != nil {
		service.machine.HandleCommit(&head.Header)
	}
	service.advanceMachine()
	if findings.Fork != nil {
		// The API may answer before the voting loop has run.
		service.status.snapshot.Store(&statusSnapshot{Status: consensus.Status{State: consensus.StateHalted, Reason: consensus.ReasonFork}})
		service.engine.ReportFork(&findings.Fork.First, &findings.Fork.Second)
	}
	return nil
}

// followActions runs on the voting loop.
func (service *evidenceService) followActions(now consensus.Instant, actions *consensus.Actions) {
	commits, certificates, statements, proofs, fork := actions.Commits, actions.Certificates, actions.Statements, actions.Proofs, actions.Fork
	awaitsProofSync := actions.AwaitsProofSync
	if len(commits)+len(certificates)+len(statements)+len(proofs) == 0 && fork == nil && !awaitsProofSync {
		return
	}
	service.inbox.pushCall(func(machine *evidence.Machine) {
		for _, certificate := range certificates {
			machine.HandleCertificate(certificate.SignedStatement)
		}
		for _, commit := range commits {
			machine.HandleCommit(&commit.Certificate.Header)
			service.committedAt = now.Monotonic
		}
		for _, statement := range statements {
			machine.HandleStatement(statement)
		}
		for _, proof := range proofs {
			machine.HandleProof(proof)
		}
		service.awaitsProofSync = service.awaitsProofSync || awaitsProofSync
		if fork != nil && fork.Held != nil {
			machine.HandleFork(&evidence.Fork{First: *fork.Held, Second: *fork.Received})
		}
	})
	// The rest waits for the loop's pass between rounds. On a shared host so does an accepted
	// proposal, which takes 3 ms off the median wait of 300 processes (journal/wake-ups.md).
	isUrgent := func(statement *protocol.SignedStatement) bool {
		return statement.Type != protocol.TypeProposal || !hosttuning.IsSharedHost()
	}
	if len(proofs) > 0 || awaitsProofSync || fork != nil || slices.ContainsFunc(statements, isUrgent) {
		channels.SendSignal(service.wake)
	}
}

func (service *evidenceService) runMachine(ctx context.Context) {
	if err := service.writer.loadStatements(service.machine.RestoreRecord, service.machine.RestoreReceived); err != nil {
		service.logger.Warn("stored statements are unreadable", "error", err)
	}
	var passedAt, dueAt time.Duration
	for wake := service.wake; ; {
		select {
		case <-ctx.Done():
			return
		case <-wake:
			if delay := min(dueAt, passedAt+evidencePassInterval) - service.clock.ReadMonotonic(); delay > 0 {
				wake = nil
				service.timer.SetDelay(delay)
				continue
			}
		case <-service.expiry:
		}
		deadline := service.advanceMachine()
		for count := 1; count < maxEvidencePieceCount && deadline <= service.clock.ReadMonotonic(); count++ {
			runtime.Gosched()
			deadline = service.advanceMachine()
		}
		wake, passedAt = service.wake, service.clock.ReadMonotonic()
		dueAt = min(max(deadline, passedAt+minEvidenceSleep), passedAt+maxEvidenceSleep)
		service.timer.SetDelay(dueAt - passedAt)
	}
}

// advanceMachine returns the machine's next deadline.
func (service *evidenceService) advanceMachine() time.Duration {
	service.inbox.passInput(service.machine, service.clock)
	service.exchangeTransfers()
	now := service.clock.ReadInstant()
	if hosttuning.IsSharedHost() {
		service.machine.PauseJobs(now.Monotonic + computeRoundDelay(service.trust, now, now.Monotonic-service.committedAt))
	}
	output := service.machine.AdvanceState(now.Monotonic)
	service.writer.queueStatements(&output)
	for _, send := range output.Sends {
		service.links.SendFrame(transport.Frame{Lane: transport.LaneEvidence, Payload: send.Frame}, send.To)
	}
	service.followProofs(&output)
	if fork := output.Fork; fork != nil && !service.status.getStatus().IsForked {
		service.engine.ReportFork(&fork.First, &fork.Second)
	}
	service.statistics.Store(new(service.machine.GetStatistics()))
	return output.Deadline
}

// storeRemainder runs after all goroutines have ended. It stores every statement that the node has received.
func (service *evidenceService) storeRemainder() error {
	service.inbox.passInput(service.machine, service.clock)
	service.exchangeTransfers()
	service.writer.queueStatements(&evidence.Output{Records: service.machine.TakeUnstoredRecords()})
	output := service.machine.AdvanceState(service.clock.ReadMonotonic())
	if service.writer.queueStatements(&output); output.HasProofChange {
		service.writer.queueProofs(service.machine.ListProofs())
	}
	return service.writer.writeRemainder()
}

func (service *evidenceService) collectMetrics(samples scrape) {
	accused := service.accused.ListAccused()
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
