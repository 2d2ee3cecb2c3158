package consensus

import (
	"math"
	"math/rand/v2"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// never is a monotonic time that no deadline reaches.
const never = time.Duration(math.MaxInt64)

// Signer is the part of [signer.Signer] that does no I/O.
type Signer interface {
	SignAnchor(anchor *protocol.Anchor, memberSetHash protocol.Hash)
	ProveTicket(input []byte) protocol.TicketProof
	SignProbe(body codec.Value) protocol.Signature
	IsLost() bool
	GetFloor() signer.Position
	IsRiskAccepted() bool
	Contains(position signer.Position, statement protocol.Statement) bool
}

// Config holds what an engine needs for its whole life.
type Config struct {
	// Genesis is the verifier of the genesis member set.
	Genesis *protocol.Verifier
	// Trust holds the later member sets, and the engine adds those that it hands over to. It may be nil.
	Trust *protocol.TrustStore
	// SelectKeys, if set, makes Signer use this member's keys for a set that the
	// engine enters, and reports whether the node has them.
	SelectKeys func(*protocol.Verifier) bool
	Self       protocol.MemberID
	Signer     Signer
	// Random chooses peers, nonces and the process id. Outside a simulation it
	// must be a cryptographic generator.
	Random *rand.Rand
	// Offenders is shared with the node's other services. It may be nil.
	Offenders *admission.Offenders
	// Stamps may be nil.
	Stamps StampSource
}

// Engine is one member's state machine. It is not safe for concurrent use.
type Engine struct {
	config Config
	now    Instant

	sets       memberSets
	verifier   *protocol.Verifier
	selfIndex  int // -1 while this node is not in the member set
	peers      peerTable
	chain      chainState
	batch      batchState
	round      roundState
	rounds     map[uint64]*roundRecord
	elections  map[uint64]*election
	collectors map[protocol.Statement]*collector
	// convictions holds the proofs that the caller has supplied, by accused member.
	convictions map[protocol.MemberID]conviction
	latency     latencyEstimate
	term        termState
	fanOut      fanOutState
	sync        syncState
	recovery    recoveryState
	haltReason  Reason
	// isTicketKeyVerified is set once a proof by Signer has verified in the current member set.
	isTicketKeyVerified bool
	// extraStampLead is added to minStampLead.
	extraStampLead float64

	// unverifiedCertificates waits for AdvanceState, which may find a later one that supersedes them.
	unverifiedCertificates []receivedCertificate
	// loopback holds messages from this member to itself.
	loopback []wire.Body
	actions  Actions
}

// New returns an engine at the genesis. The caller supplies stored state through
// SetCandidates, RestoreChain and RestoreVote before the first AdvanceState.
func New(config Config, now Instant) *Engine {
	e := &Engine{
		config:      config,
		now:         now,
		sets:        newMemberSets(config),
		peers:       peerTable{byID: make(map[protocol.MemberID]*peer)},
		convictions: make(map[protocol.MemberID]conviction),
	}
	e.recovery.probe.ProcessID = config.Random.Uint64()
	header := config.Genesis.BuildGenesisHeader()
	e.chain.head = &committedBatch{header: header, hash: header.ComputeHash(), verifier: config.Genesis}
	e.enterMemberSet(config.Genesis)
	e.startRecovery()
	return e
}

// HandleMessage processes a message that the link has authenticated as sent by from.
func (e *Engine) HandleMessage(now Instant, from protocol.MemberID, message *wire.Message) {
	e.setTime(now)
	sender := e.peers.getPeer(from)
	if from == e.config.Self || e.haltReason == ReasonFork {
		return
	}
	e.noteProgress(sender, message.Progress)
	switch body := message.Body.(type) {
	case *wire.Status:
		e.handleStatus(sender, message.Progress, body)
	case *wire.SyncRequest:
		e.handleSyncRequest(sender, message.Progress, body)
	case *wire.RecoveryRequest:
		e.handleRecoveryRequest(sender, body)
	case *wire.Probe:
		e.handleProbe(sender, body)
	case *wire.ProbeReply:
		e.handleProbeReply(sender, body)
	case *wire.Chain:
		e.handleChain(sender, body)
	case *wire.Seal:
		e.handleSeal(sender, body)
	case *wire.Ticket:
		if setNumber := message.Progress.SetNumber; setNumber > e.verifier.MemberSet.Number {
			sender.earlyTickets[body.Batch%2] = earlyTicket{setNumber, body}
		} else {
			e.handleRoundMessage(sender, body)
		}
	case *wire.Resignation:
		sender.resignedAt = message.Progress
	case *wire.Anchor:
		if sender.index >= 0 && !e.isOffender(sender) {
			e.handleAnchor(sender, &body.Anchor, message.Progress.Round)
		}
	case *wire.RecoveryReply:
		e.handleRecoveryReply(sender, message.Progress, body)
	default:
		e.handleRoundMessage(sender, body)
	}
}

// handleRoundMessage dispatches the messages that only a current member may send.
func (e *Engine) handleRoundMessage(sender *peer, body wire.Body) {
	if sender.index < 0 || e.isOffender(sender) {
		return
	}
	switch body := body.(type) {
	case *wire.Ticket:
		e.handleTicket(sender, body)
	case *wire.StampRoot:
		sender.stampRoot = body
	case *wire.Anchor:
		e.handleAnchor(sender, &body.Anchor, e.round.number)
	case *wire.Proposal:
		e.handleProposal(sender, body)
	case *wire.Vote:
		e.handleVote(sender, body)
	case *wire.Certificate:
		e.handleCertificate(sender, body)
	case *wire.ClockNotice:
		e.handleClockNotice(sender, body)
	case *wire.AuditRequest:
		e.handleAuditRequest(sender, body)
	case *wire.AuditResponse:
		e.handleAuditResponse(sender, body)
	}
}

// HandleSigned sends a statement that is durable in the vote log.
func (e *Engine) HandleSigned(now Instant, signed signer.Signed) {
	e.setTime(now)
	switch {
	case e.haltReason != "":
	case signed.Statement.Type == protocol.TypeSeal:
		e.sendSeal(signed)
	case signed.Statement.MemberSetHash != e.verifier.MemberSetHash:
	case signed.Statement.Type == protocol.TypeProposal:
		e.sendProposal(signed)
	default:
		e.sendVote(&wire.Vote{Statement: signed.Statement, Share: signed.Share})
	}
}

// HandleUnlogged takes the result of one of [Actions.UnloggedRequests].
func (e *Engine) HandleUnlogged(now Instant, _ signer.UnloggedResult) { e.setTime(now) }

// HandleVerified takes one of [Actions.Jobs] after it has run.
func (e *Engine) HandleVerified(now Instant, _ verify.Job) { e.setTime(now) }

// HandleLinkPath records the path to a member: before the HandleLinkState of each new link, and when it changes.
func (e *Engine) HandleLinkPath(now Instant, _ protocol.MemberID, _ wire.Path) { e.setTime(now) }

// RestoreSeal supplies one of the [Actions.Seals] of an earlier process, after RestoreChain.
func (e *Engine) RestoreSeal(seal VerifiedSeal) {
	e.handleSeal(e.peers.getPeer(seal.Header.Leader), &wire.Seal{Batch: seal.Header.Batch, Claim: seal.Claim})
}

// HaltSigning stops all signing for good. Unless reason is ReasonFork, the engine
// keeps following certificates.
func (e *Engine) HaltSigning(reason Reason) {
	if e.haltReason != ReasonFork {
		e.haltReason = reason
	}
}

// AdvanceState applies every rule whose condition holds at now, and returns the
// actions since the previous call. now must be read after the events arrived.
func (e *Engine) AdvanceState(now Instant) Actions {
	e.setTime(now)
	for isChanged := true; isChanged; {
		e.actions.Deadline = now.Monotonic + e.scalePeriod(statusInterval)
		if e.haltReason == ReasonFork {
			break
		}
		before := e.getProgress()
		e.applyRules()
		isChanged = len(e.loopback) > 0 || e.getProgress() != before
	}
	actions := e.actions
	e.actions = Actions{}
	return actions
}

func (e *Engine) applyRules() {
	for _, body := range takeSlice(&e.loopback) {
		e.handleRoundMessage(e.peers.getPeer(e.config.Self), body)
	}
	e.applyKnownHandover()
	e.verifyCertificates()
	e.formCertificates()
	e.hedgeFanOut()
	e.advanceRecovery()
	if !e.chain.isAwaitingSet {
		justification := e.findJustification()
		e.advanceSlot()
		e.sendAnchor(justification)
		e.proposeHeader(justification)
		e.prepareProposal(justification)
		e.advanceTimeouts(justification)
		e.requestMissing(justification)
	}
	e.advanceSync()
}

func (e *Engine) setTime(now Instant) {
	isPaused := now.Monotonic-e.now.Monotonic > e.GetPauseLimit()
	e.now = now
	if isPaused {
		e.startRecovery()
	}
}

// hasReached reports whether deadline has come, and otherwise schedules a call for it.
func (e *Engine) hasReached(deadline time.Duration) bool {
	if e.now.Monotonic >= deadline {
		return true
	}
	e.actions.Deadline = min(e.actions.Deadline, deadline)
	return false
}

// scheduleAfter returns the deadline that is delay from now, and schedules a call for it.
func (e *Engine) scheduleAfter(delay time.Duration) time.Duration {
	deadline := e.now.Monotonic + delay
	e.hasReached(deadline)
	return deadline
}

func (e *Engine) getProgress() wire.Progress {
	return wire.Progress{SetNumber: e.verifier.MemberSet.Number, Round: e.round.number, Batch: e.chain.head.header.Batch}
}

func (e *Engine) sendMessage(body wire.Body, receivers ...protocol.MemberID) {
	others := make([]protocol.MemberID, 0, len(receivers))
	for _, id := range receivers {
		if id == e.config.Self {
			e.loopback = append(e.loopback, body)
		} else {
			others = append(others, id)
		}
	}
	e.sendToOthers(body, others)
}

func (e *Engine) broadcastMessage(body wire.Body) { e.sendToOthers(body, e.peers.otherIDs) }

func (e *Engine) sendToOthers(body wire.Body, receivers []protocol.MemberID) {
	if len(receivers) > 0 {
		e.actions.Sends = append(e.actions.Sends, Send{To: receivers, Message: &wire.Message{Progress: e.getProgress(), Body: body}})
	}
}

func takeSlice[T any](queue *[]T) []T {
	taken := *queue
	*queue = nil
	return taken
}
