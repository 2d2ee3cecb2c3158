package consensus

import (
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// Two processes with one key do not link to each other, so a peer that is linked
// to both relays a probe from one and the signed answer from the other. The peer
// is not trusted: only this member's key can answer a fresh nonce.

// returnProbe sends a member's probe to all its processes, if it has more than one.
func (e *Engine) returnProbe(sender *peer, probe wire.Probe) {
	if sender.processCount > 1 {
		e.sendMessage(&probe, sender.id)
	}
}

func (e *Engine) handleProbe(sender *peer, probe *wire.Probe) {
	ownID := e.recovery.probe.ProcessID
	if probe.ProcessID == ownID || e.haltReason != "" || e.isOffender(sender) {
		return
	}
	reply := &wire.ProbeReply{Member: e.config.Self, Answer: wire.ProbeAnswer{Nonce: probe.Nonce, ProcessID: ownID, IsVoting: e.recovery.isPast}}
	reply.Signature = e.config.Signer.SignProbe(&reply.Answer)
	e.sendMessage(reply, sender.id)
}

// handleProbeReply halts this process unless it has precedence: a voting process
// over a recovering one, and among equals the lower process id.
func (e *Engine) handleProbeReply(sender *peer, reply *wire.ProbeReply) {
	if reply.Member == sender.id {
		if sender.processCount > 1 {
			e.sendMessage(reply, sender.id)
		}
		return
	}
	answer, own := &reply.Answer, e.recovery.probe
	if answer.Nonce != own.Nonce || answer.ProcessID == own.ProcessID || e.selfIndex < 0 || e.haltReason != "" || e.isOffender(sender) {
		return
	}
	hasPrecedence := own.ProcessID < answer.ProcessID
	if answer.IsVoting != e.recovery.isPast {
		hasPrecedence = e.recovery.isPast
	}
	if hasPrecedence {
		return
	}
	if e.verifier.VerifyIdentitySignature(e.selfIndex, protocol.DomainProbe.BuildMessage(&e.verifier.NetworkID, answer), reply.Signature) {
		e.HaltSigning(ReasonSecondProcess)
	} else {
		e.markOffender(sender)
	}
}
