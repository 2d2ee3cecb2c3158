package recovery

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// signatureCheckRate bounds the probe answers and announcements from one peer that are verified.
var signatureCheckRate = admission.Rate{PerSecond: 2, Burst: 16}

// peerRecord holds what helps a peer to recover.
type peerRecord struct {
	// probe is from the peer's latest request.
	probe    *wire.Probe
	vote     *wire.Vote
	proposal *wire.Proposal
	// awaited is from the peer's latest request.
	awaited wire.AwaitedVotes
	// nextRenewalRound paces the peer's signed renewals, and directLastRound is from the latest reservation on its link.
	nextRenewalRound, directLastRound uint64
	// forwarding paces the peer's requests that this member passes on as a relay, and relayedSends the messages to the peer that others cause.
	forwarding, relayedSends admission.Pacer
	// suppliedAt is the time of the latest valid renewal that the peer has relayed to this member, or 0.
	suppliedAt time.Duration
}

// isLatest reports whether received is of the current member set, and held is not of a later round in it.
func (r *Recovery) isLatest(received, held *protocol.Statement) bool {
	return received.MemberSetHash == r.member.Verifier.MemberSetHash && (held.MemberSetHash != received.MemberSetHash || received.Round >= held.Round)
}

// NoteVote keeps the sender's latest vote, to show it after a restart.
func (r *Recovery) NoteVote(sender *local.Peer, vote *wire.Vote) {
	if record := r.peers.GetState(sender); record.vote == nil || r.isLatest(&vote.Statement, &record.vote.Statement) {
		record.vote = vote
	}
}

// NoteProposal is NoteVote for the sender's latest proposal.
func (r *Recovery) NoteProposal(sender *local.Peer, proposal *wire.Proposal) {
	r.peers.GetState(sender).proposal = proposal
}

// HandleRequest returns the probe of a recovering peer. If isAdmitted, it replies once the peer's log nonce is recorded.
func (r *Recovery) HandleRequest(sender *local.Peer, request *wire.RecoveryRequest, isAdmitted bool) {
	record := r.peers.GetState(sender)
	record.probe, record.awaited = &request.Probe, request.Awaited
	r.ReturnProbe(sender, request.Probe)
	r.noteRequest(sender)
	switch {
	case !isAdmitted:
	case request.LogNonce < signer.MinLogNonce:
		r.sendReply(sender, &wire.RecoveryReply{Nonce: request.Nonce, IsFencing: request.IsFencing, Record: signer.RecordUnknown})
	default:
		r.queueRequest(sender, request, request)
	}
}

// sendReply completes and sends message.
func (r *Recovery) sendReply(sender *local.Peer, message *wire.RecoveryReply) {
	m, record := r.member, r.peers.GetState(sender)
	// The other process under this key may have voted in later rounds than this one has reached.
	message.IsPastHorizon = r.IsPast && m.HaltReason != local.ReasonSecondProcess
	if vote := record.vote; vote != nil && vote.Statement.MemberSetHash == m.Verifier.MemberSetHash && sender.IsMember() {
		message.LatestStatement = vote.BuildSigned(m.Verifier, sender.Index)
	}
	if proposal := record.proposal; proposal != nil && proposal.Statement.MemberSetHash == m.Verifier.MemberSetHash &&
		(message.LatestStatement == nil || proposal.Statement.Round > message.LatestStatement.Round) {
		message.LatestStatement = proposal.BuildSigned(m.Verifier, sender.Index)
	}
	m.SendStream(message, sender)
}

// ReturnProbe sends a member's probe to all its processes, if it has more than one.
func (r *Recovery) ReturnProbe(sender *local.Peer, probe wire.Probe) {
	if sender.ProcessCount > 1 {
		r.member.SendStream(&probe, sender)
	}
}

// routedAnswer is signed as its ProbeAnswer.
type routedAnswer struct {
	wire.ProbeAnswer
	relay *local.Peer
}

// HandleProbe requests an answer to the probe of another process with each unretired key, because that process may hold only one of them.
func (r *Recovery) HandleProbe(sender *local.Peer, probe *wire.Probe) {
	if m := r.member; m.HaltReason == "" && r.Suspension == "" {
		for _, verifier := range m.KeyedSets {
			answer := &routedAnswer{wire.ProbeAnswer{Nonce: probe.Nonce, ProcessID: r.Probe.ProcessID, IsVoting: r.IsPast, HasMarker: r.log.MatchesMarker()}, sender}
			m.Actions.UnloggedRequests = append(m.Actions.UnloggedRequests, signer.UnloggedRequest{MemberSetHash: verifier.MemberSetHash, ProbeAnswer: answer})
		}
	}
}

// SendProbeReply sends the signed answer.
func (r *Recovery) SendProbeReply(result signer.UnloggedResult) {
	if answer, isAnswer := result.ProbeAnswer.(*routedAnswer); isAnswer {
		r.member.SendStream(&wire.ProbeReply{Member: r.member.Self.ID, Answer: answer.ProbeAnswer, Signature: result.Signature}, answer.relay)
	}
}

// HandleProbeReply halts this process if the other one shares an unretired key with it and has precedence. A remote signer decides that for itself.
func (r *Recovery) HandleProbeReply(sender *local.Peer, message *wire.ProbeReply) {
	m, answer := r.member, &message.Answer
	isRemote := r.hasLease || r.Suspension != ""
	hasPrecedence := !isRemote && !restart.MustHalt(wire.ProbeAnswer{Nonce: r.Probe.Nonce, ProcessID: r.Probe.ProcessID, IsVoting: r.IsPast, HasMarker: r.log.MatchesMarker()}, *answer)
	switch {
	case message.Member == sender.ID:
		if sender.ProcessCount > 1 {
			m.SendStream(message, sender)
		}
	case answer.Nonce != r.Probe.Nonce || answer.ProcessID == r.Probe.ProcessID || m.HaltReason != "" || m.IsOffender(sender) || hasPrecedence:
	case isRemote && m.Now.Monotonic < r.nextRelayAt:
	case !r.signatureChecks.AdmitCost(m.Now.Monotonic, sender.ID, 1):
	case !slices.ContainsFunc(m.KeyedSets, func(verifier *protocol.Verifier) bool { return restart.VerifyProbeReply(verifier, m.Self.ID, message) }):
		// The other process may hold another generation of the keys, and an honest relay does not verify its answer.
	case isRemote:
		m.Actions.ProbeReply, r.nextRelayAt = message, m.Now.Monotonic+relayInterval
	default:
		m.HaltReason = local.ReasonSecondProcess
	}
}
