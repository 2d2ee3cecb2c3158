// Package proofs drives the evidence machine of a node. It stores the statements and proofs, and publishes
// the accusations. It also uploads the evidence of a node that has no links.
package proofs

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/fairshare"
	"laketon.example/laketon/internal/feed/accused"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/evidencetable"
	"laketon.example/laketon/internal/storage/statefile"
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
)

// Config holds the dependencies of a [Service].
type Config struct {
	Self      protocol.MemberID
	Logger    *slog.Logger
	Trust     *protocol.TrustStore
	Clock     *core.Clock
	Archive   *archive.Archive
	Links     *core.Links
	Engine    *core.EngineHandle
	Accused   *accused.Table
	Admission *admission.Controller

	DataDirectory, VoteLogFile string
	StateFiles                 *statefile.Monitor
	// MaxTableSize is evidence_max_bytes.
	MaxTableSize int64
	// FaultHook, unless nil, precedes each read, write and sync of statements, which its error fails.
	FaultHook diskfault.Hook

	// IsForked reports whether the engine has halted on a fork.
	IsForked func() bool
	// ReportStoredFork is called by New if an earlier process has halted on a fork.
	ReportStoredFork func()
	// ReportWriteFault receives whether a failing or slow disk withholds a proof.
	ReportWriteFault func(isFailing, isSlow bool)
	// GetAddress returns a member's peer address. MergeAddresses takes unverified address records.
	GetAddress     func(protocol.MemberID) string
	MergeAddresses func([]wire.MemberAddress)
	// RequestProvedAge is that of freshness.Tracker.
	RequestProvedAge func() (age time.Duration, isProved bool)
	// SignUpload returns the identity key's signature of the message of [protocol.BuildUploadMessage].
	SignUpload func(transferHash protocol.Hash) (protocol.Signature, error)
}

// Service drives the evidence machine on a goroutine of its own.
type Service struct {
	config   Config
	uploader *uploader

	statistics atomic.Pointer[Statistics]
	// The fields from machine to hasUnsavedProof belong to runMachine.
	machine *evidence.Machine
	table   *evidencetable.Table
	commits committer
	waiting waitingInput
	// unhandledSequence is the lowest of an input that the machine has yet to take.
	unhandledSequence uint64
	// isRestored is set once the machine has the received statements of earlier processes.
	isRestored    bool
	damageCount   int
	nextWarningAt map[senderWarning]time.Duration
	// provisional is the argument of the latest SetProvisionalProofs.
	provisional map[*protocol.Evidence][]protocol.MemberID
	// awaitsProofSync is set from a [consensus.Actions] that has it until the end of the next pass.
	awaitsProofSync bool
	// unpublished holds the accusations whose proof is not yet durable.
	unpublished     []evidence.Proof
	hasUnsavedProof bool

	inbox    inbox
	verified recentCertificates
	received *receivedWriter
	// replayFailed wakes runRereads.
	replayFailed chan struct{}
	writer       *findingsWriter
	// A pass after wake waits for gate and for its share of the time. One after urgentWake does not.
	wake, urgentWake chan struct{}
	gate             roundGate
	// timer signals expiry at the machine's deadline, which a healthy slot postpones. A runtime
	// timer would still wake the process at the earlier deadline, in the next round.
	timer  *hosttuning.WakeTimer
	expiry chan struct{}
	// uploads holds the evidence of members that have left, and departed is signalled once this one has.
	uploads      chan *upload
	uploadStates uploadStates
	departed     chan struct{}
	// fullPageLimiter admits the claims queries that may get a whole page.
	fullPageLimiter *fairshare.RateLimiter
	// claimsGeneration increases whenever a node without links must compare all claims again.
	claimsGeneration atomic.Uint64
	// reviewedSetNumber is that of the latest member set whose reinstatements config.Accused reflects.
	reviewedSetNumber atomic.Uint32
}

// New restores the stored proofs. It starts no goroutine. The caller must call Close.
func New(config Config) (*Service, error) {
	urgentWake := make(chan struct{}, 1)
	received, err := newReceivedWriter(&config)
	if err != nil {
		return nil, err
	}
	service := &Service{
		config: config, received: received, writer: newFindingsWriter(&config, urgentWake),
		wake: make(chan struct{}, 1), urgentWake: urgentWake, expiry: make(chan struct{}, 1), replayFailed: make(chan struct{}, 1),
		inbox:   inbox{openRequestCounts: make(map[protocol.MemberID]int), reads: readControl{admission: config.Admission, waitingCounts: make(map[protocol.MemberID]int)}},
		waiting: waitingInput{throttledSizes: make(map[protocol.MemberID]int)}, nextWarningAt: make(map[senderWarning]time.Duration),
		commits: committer{results: make(chan error, 1), repairs: make(chan error, 1), failures: failureLog{logger: config.Logger, message: "evidence write failed; this node keeps it in memory"}},
		uploads: make(chan *upload, maxQueuedTransferCount), departed: make(chan struct{}, 1), fullPageLimiter: fairshare.NewRateLimiter(fullPageRate, fullPageRate),
	}
	service.uploader = newUploader(service)
	if service.timer, err = hosttuning.NewWakeTimer(service.expiry); err != nil {
		return nil, err
	}
	if err := service.restoreFindings(); err != nil {
		return nil, errors.Join(err, service.timer.Close())
	}
	return service, nil
}

// RunTasks runs the service until ctx ends.
func (service *Service) RunTasks(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { service.received.runWrites(ctx) })
	tasks.Go(func() { service.writer.runSaves(ctx) })
	tasks.Go(func() { service.uploader.runTransfers(ctx) })
	tasks.Go(func() { service.runMigration(ctx) })
	tasks.Go(func() { service.runRereads(ctx) })
	service.runMachine(ctx)
}

// Close runs after RunTasks has returned.
func (service *Service) Close() error {
	return errors.Join(service.timer.Close(), service.storeRemainder())
}

// FollowBatch runs after each pass of the voting loop, so that the machine's passes can avoid the round.
func (service *Service) FollowBatch(now time.Duration, isBatchOpen, hasCommit bool) {
	service.gate.followBatch(now, core.GetPeriod(service.config.Trust), isBatchOpen, hasCommit)
}

// WakeMachine requests a pass over the queued input.
func (service *Service) WakeMachine() { channels.SendSignal(service.wake) }

// SaveFork returns once the halt on fork is durable, or its write has failed.
func (service *Service) SaveFork(fork *consensus.Fork) { service.writer.saveFork(fork) }

// HandleSuspectedFork passes fork to [evidence.Machine.HandleSuspectedFork].
func (service *Service) HandleSuspectedFork(fork *evidence.Fork) {
	service.inbox.pushCall(func(machine *evidence.Machine) { machine.HandleSuspectedFork(fork) })
}

// ObserveMessage sees each decoded message of size bytes, on the goroutine that read it.
func (service *Service) ObserveMessage(from protocol.MemberID, message *wire.Message, size int) {
	// The first copy is in the log of received statements, unless that is incomplete.
	if service.verified.isCopy(message.Body) && !service.received.isIncomplete(service.config.Clock.ReadMonotonic()) {
		return
	}
	source := evidence.SourceLink
	switch body := message.Body.(type) {
	case *wire.Vote:
		// Other messages of an accused member may have another member's statement.
		if service.isAccusedIn(from, body.Statement.MemberSetHash) {
			return
		}
	case *wire.Chain:
		if service.inbox.takeRequest(from) {
			source = evidence.SourceRequested
		}
	case *wire.HistoryResponse:
		// The archive stores most of these, and the others arrive through HandleUnstored.
		return
	}
	service.queueStatements(from, source, message, size)
}

// HandleUnstored implements replica.Config.NotifyUnstored.
func (service *Service) HandleUnstored(from protocol.MemberID, certificates []protocol.LeaderCertificate, isRequested bool) {
	source, message := evidence.SourceLink, &wire.Message{Body: &wire.HistoryResponse{Certificates: certificates}}
	if isRequested {
		source = evidence.SourceRefetched
	}
	service.queueStatements(from, source, message, len(codec.Encode(message)))
}

func (service *Service) queueStatements(from protocol.MemberID, source evidence.Source, message *wire.Message, size int) {
	statements := evidence.ListCarried(message.Body)
	if len(statements) == 0 {
		return
	}
	now, memberCount := service.config.Clock.ReadMonotonic(), service.config.Trust.GetLatestVerifier().GetMemberCount()
	added := input{from: from, statements: statements, size: size + core.MessageOverhead, receivedAt: now, source: source, isBulk: message.IsBulk()}
	if service.inbox.pushInput(&added, memberCount) {
		service.WakeMachine()
	}
	added.message, added.statements = message, nil
	service.received.queueMessage(now, added, memberCount)
}

// isAccusedIn is false if the member set may have reinstated id, which this node learns late during a partition.
func (service *Service) isAccusedIn(id protocol.MemberID, memberSetHash protocol.Hash) bool {
	if !service.config.Accused.IsAccused(id) {
		return false
	}
	number, isKnown := service.config.Trust.FindSetNumber(memberSetHash)
	return isKnown && number <= service.reviewedSetNumber.Load()
}

// HandleFrame takes a frame of the evidence lane, on its link's goroutine. That of an accused member waits for the next pass.
func (service *Service) HandleFrame(from protocol.MemberID, frame []byte) {
	added := input{from: from, frame: frame, size: len(frame) + core.MessageOverhead, receivedAt: service.config.Clock.ReadMonotonic()}
	service.inbox.pushInput(&added, service.config.Trust.GetLatestVerifier().GetMemberCount())
	if !service.config.Accused.IsAccused(from) {
		channels.SendSignal(service.wake)
	}
}

// HandleLinkState reports each new link to a peer, and the loss of the last one.
func (service *Service) HandleLinkState(id protocol.MemberID, isLinked bool) {
	service.inbox.pushCall(func(machine *evidence.Machine) {
		machine.HandleLinkState(id, isLinked)
	})
	channels.SendSignal(service.wake)
}

// HandleRefetch implements replica.Config.NotifyRefetched.
func (service *Service) HandleRefetch(newestBatch uint64) {
	if newestBatch+archive.RetainedRoundCount >= service.config.Archive.GetLatestBatch() {
		service.inbox.pushCall((*evidence.Machine).HandleRefetch)
	}
}

func (service *Service) readHeader(batch uint64) *protocol.Header {
	if certificate, _ := service.config.Archive.ReadCertificate(batch); certificate != nil {
		return &certificate.Header
	}
	return nil
}

// readRoundCertificates includes the commit votes of a refetched batch or a handover, which did not arrive as a round certificate.
func (service *Service) readRoundCertificates(setNumber uint32, round uint64) (certificates []*protocol.SignedStatement) {
	err := service.config.Archive.ReadRoundCertificates(setNumber, round, round, func(certificate *protocol.SignedStatement) error {
		certificates = append(certificates, certificate)
		return nil
	})
	if !slices.ContainsFunc(certificates, func(certificate *protocol.SignedStatement) bool { return certificate.Type != protocol.TypePrepare }) {
		refetched, findErr := service.config.Archive.FindByVoteRound(round)
		if err = errors.Join(err, findErr); refetched != nil && refetched.Header.MemberSetHash == service.config.Trust.GetVerifier(setNumber).MemberSetHash {
			certificates = append(certificates, refetched.BuildCommit())
		}
	}
	if handover := service.config.Trust.GetHandover(setNumber + 1); handover != nil && handover.Certificate.VoteRound == round {
		certificates = append(certificates, handover.Certificate.BuildCommit())
	}
	if err != nil {
		service.config.Logger.Debug("could not read a round's certificates", "round", round, "error", err)
	}
	return certificates
}

func (service *Service) restoreFindings() error {
	findings, err := service.writer.loadFindings()
	if err != nil {
		return err
	}
	if err := service.openMachine(findings.Proofs); err != nil {
		return err
	}
	service.advanceMachine()
	if findings.Fork != nil {
		service.config.ReportStoredFork()
		service.config.Engine.ReportFork(&findings.Fork.First, &findings.Fork.Second)
	}
	return nil
}

// HandleActions runs on the voting loop.
func (service *Service) HandleActions(actions *consensus.Actions) {
	for _, send := range actions.Sends {
		if _, isRequest := send.Message.Body.(*wire.SyncRequest); isRequest {
			service.inbox.recordRequest(send.To)
		}
	}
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
	if service.verified.addCertificates(certificates); len(statements) > 0 {
		service.syncAccepted()
	}
	// The rest waits for the loop's pass between rounds.
	if len(proofs) > 0 || awaitsProofSync || fork != nil {
		channels.SendSignal(service.urgentWake)
	}
}

func (service *Service) runMachine(ctx context.Context) {
	service.restoreStatements()
	var pacer passPacer
	clock := service.config.Clock
	var passedAt time.Duration
	for wake, dueAt := service.wake, clock.ReadMonotonic(); ; service.timer.SetDelay(dueAt - clock.ReadMonotonic()) {
		isUrgent := false
		select {
		case <-ctx.Done():
			return
		case <-service.urgentWake:
			isUrgent, dueAt = true, clock.ReadMonotonic()
		case <-wake:
			wake, dueAt = nil, min(dueAt, max(clock.ReadMonotonic(), passedAt+evidencePassInterval))
		case <-service.expiry:
		}
		if !isUrgent {
			dueAt = max(dueAt, pacer.readyAt, time.Duration(service.gate.closedUntil.Load()))
		}
		if dueAt > clock.ReadMonotonic() {
			continue
		}
		deadline := service.advanceMachine()
		for count := 1; count < maxEvidencePieceCount && deadline <= clock.ReadMonotonic() && !isUrgent; count++ {
			runtime.Gosched()
			deadline = service.advanceMachine()
		}
		wake, passedAt = service.wake, clock.ReadMonotonic()
		pacer.chargePass(dueAt, passedAt, service.config.Trust.GetLatestVerifier().GetMemberCount())
		dueAt = max(min(max(deadline, passedAt+minEvidenceSleep), passedAt+maxEvidenceSleep), pacer.readyAt)
	}
}

// advanceMachine returns the machine's next deadline.
func (service *Service) advanceMachine() time.Duration {
	// The age is that of a header that passInput gives the machine, or of an earlier one.
	service.machine.SetProvedAge(service.requestProvedAge())
	hasMoreInput := service.passInput()
	service.exchangeTransfers()
	setNumber := service.config.Trust.GetLatestVerifier().MemberSet.Number
	output := service.machine.AdvanceState(service.config.Clock.ReadMonotonic())
	if output.NeedsClaimReread {
		service.claimsGeneration.Add(1)
	}
	service.handleFloods(&output)
	for _, send := range output.Sends {
		service.config.Links.SendFrame(transport.Frame{Lane: transport.LaneEvidence, Payload: send.Frame}, send.To)
	}
	service.handleProofs(&output)
	service.reviewedSetNumber.Store(setNumber)
	if fork := output.Fork; fork != nil && !service.config.IsForked() {
		service.config.Engine.ReportFork(&fork.First, &fork.Second)
	}
	service.advanceCommits()
	service.statistics.Store(&Statistics{Statistics: service.machine.GetStatistics(), Usage: service.table.GetUsage(), DamageCount: service.damageCount, claimsEnd: service.machine.GetClaimsEnd()})
	if hasMoreInput {
		return 0
	}
	return output.Deadline
}

// storeRemainder runs after all goroutines have ended. It stores every statement that the node has received.
func (service *Service) storeRemainder() error {
	for service.passInput() || service.table.IsBacklogged() && service.commitNow() == nil {
	}
	service.exchangeTransfers()
	if service.machine.AdvanceState(service.config.Clock.ReadMonotonic()).HasProofChange {
		service.writer.queueProofs(service.machine.ListProofs())
	}
	return errors.Join(service.writer.saveFindings(), service.closeTable(), service.received.closeLog())
}

// Statistics holds the figures of a service.
type Statistics struct {
	evidence.Statistics
	evidencetable.Usage
	// DamageCount counts the tables that were repaired.
	DamageCount   int
	AccusedCount  int
	IsSelfAccused bool

	claimsEnd evidence.ClaimsRequest
}

// GetStatistics returns the figures of the latest pass.
func (service *Service) GetStatistics() Statistics {
	statistics := *service.statistics.Load()
	statistics.AccusedCount, statistics.IsSelfAccused = len(service.config.Accused.ListAccused()), service.config.Accused.IsAccused(service.config.Self)
	return statistics
}
