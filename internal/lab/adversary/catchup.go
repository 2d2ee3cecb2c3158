package adversary

import (
	"math"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// overstatement is how many rounds and batches a liar adds to its progress.
const overstatement = 1000

// progressOverstater claims to be far ahead, and does not serve the requests that this attracts.
type progressOverstater struct{}

func (progressOverstater) rewritePacket(_ *Liar, p packet) ([]packet, bool) {
	if _, isChain := p.message.Body.(*wire.Chain); isChain {
		return nil, true
	}
	p = p.replaceBody(p.message.Body)
	p.message.Progress.Round += overstatement
	p.message.Progress.Batch += overstatement
	return []packet{p}, true
}

// chainForger attracts catch-up requests, and answers them with certificates
// that only the coalition signed: for a skip, for the next batch, or for later
// batches together with a history tree that matches their headers.
type chainForger struct {
	progressOverstater
	history protocol.Frontier
}

func (forger *chainForger) interceptMessage(l *Liar, from protocol.MemberID, message *wire.Message) bool {
	request, isRequest := message.Body.(*wire.SyncRequest)
	if !isRequest || l.view.isLiar(from) || len(l.view.liars) == 0 {
		return false
	}
	round, isPadded, variant := message.Progress.Round, l.random.IntN(2) == 0, l.random.IntN(3)
	chain := new(wire.Chain)
	switch child := l.view.deriveChild(l.view.findBatch(request.AfterBatch)); {
	case child == nil || variant == 0:
		skip := l.view.buildStatement(protocol.TypeSkip, round+uint64(l.random.IntN(2))*overstatement, protocol.Hash{})
		chain.Certificates = []wire.Certificate{{SignedStatement: l.view.forgeCertificate(skip, isPadded)}}
	case variant == 1:
		chain.Commits = l.forgeCommits(child, round, 1, isPadded)
	default:
		for forger.history.GetSize() < child.Batch {
			forger.history = forger.history.AppendHeader(child.ParentHash)
		}
		chain.Frontier = new(forger.history)
		child.Batch, child.HistoryRoot = forger.history.GetSize()+1, forger.history.ComputeRoot()
		chain.Commits = l.forgeCommits(child, round+1, l.view.verifier.MemberSet.Parameters.SealLag, isPadded)
	}
	l.enqueuePackets(l.buildPacket(chain, from))
	return true
}

// forgeCommits completes header and count-1 descendants, from round on and with this liar as their leader.
func (l *Liar) forgeCommits(header *protocol.Header, round uint64, count uint32, isPadded bool) []protocol.LeaderCertificate {
	verifier, commits := l.view.verifier, make([]protocol.LeaderCertificate, count)
	for index := range commits {
		header.Round, header.TimeUnixMillis = round+uint64(index), l.now.GetUnixMillis()
		header.Leader, header.Coordinator = l.config.Self, l.config.Self
		header.TicketProof = l.view.keys[header.Leader].ProveTicket(verifier.BuildTicketInput(header.Seed, header.Batch))
		statement := l.view.buildStatement(protocol.TypeCommit, header.Round, header.ComputeHash())
		commits[index] = buildLeaderCertificate(header, l.view.forgeCertificate(statement, isPadded))
		header = verifier.DeriveChild(header, verifier)
	}
	return commits
}

// frontierForger attracts catch-up requests, and answers them with valid
// certificates and a history tree of the right size and the wrong content.
type frontierForger struct{}

// interceptMessage widens the request, so that the engine's reply has a history tree.
func (frontierForger) interceptMessage(l *Liar, from protocol.MemberID, message *wire.Message) bool {
	if _, isRequest := message.Body.(*wire.SyncRequest); !isRequest || l.view.isLiar(from) {
		return false
	}
	l.deliverMessage(from, &wire.Message{Progress: message.Progress, Body: new(wire.SyncRequest)})
	return true
}

func (frontierForger) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	chain, isChain := p.message.Body.(*wire.Chain)
	if !isChain {
		return progressOverstater{}.rewritePacket(l, p)
	}
	if chain.Frontier == nil || chain.Frontier.GetSize() == 0 {
		return nil, false
	}
	encoded := codec.Encode(chain.Frontier)
	encoded[len(encoded)-1] ^= 1
	forged := *chain
	forged.Frontier = new(protocol.Frontier)
	return []packet{p.replaceBody(&forged)}, codec.Decode(encoded, forged.Frontier) == nil
}

// swapCertifiedHeaders attaches another header to each valid certificate.
func swapCertifiedHeaders(_ *Liar, p packet, chain *wire.Chain) ([]packet, bool) {
	forged := new(wire.Chain)
	for _, commit := range chain.Commits {
		signed := commit.BuildCommit()
		commit.Header.TimeUnixMillis++
		forged.Certificates = append(forged.Certificates, wire.Certificate{SignedStatement: *signed, Header: &commit.Header})
	}
	return []packet{p.replaceBody(forged)}, len(chain.Commits) > 0
}

func dropRecoveryReply(*Liar, packet, *wire.RecoveryReply) ([]packet, bool) { return nil, true }

// understateRecoveryReply invites a horizon below the rounds that the requester signed in.
// It claims to be a witness, to have the requester's log nonce recorded, and to have reserved every round for that log alone.
func understateRecoveryReply(l *Liar, p packet, reply *wire.RecoveryReply) ([]packet, bool) {
	forged := &wire.RecoveryReply{Nonce: reply.Nonce, IsPastHorizon: true, IsFencing: true}
	forged.Reservation = protocol.Reservation{Ballot: reply.Reservation.Ballot, LastRound: math.MaxUint64}
	for _, requester := range p.to {
		forged.Record = l.logNonces[requester]
	}
	p = p.replaceBody(forged)
	p.message.Progress.Round, p.message.Progress.Batch = 1, 0
	return []packet{p}, true
}

// overstateRivals claims that another log of the requester has the highest ballot and every round.
func overstateRivals(_ *Liar, p packet, reply *wire.RecoveryReply) ([]packet, bool) {
	forged := *reply
	forged.Reservation.RivalBallot, forged.Reservation.RivalRound = math.MaxUint64, math.MaxUint64
	return []packet{p.replaceBody(&forged)}, true
}

func dropRenewal(*Liar, packet, *wire.ReservationRenewal) ([]packet, bool) { return nil, true }

// forgeRecoveryReply shows the requester a vote that it never signed, so that it distrusts its vote log.
func forgeRecoveryReply(l *Liar, p packet, reply *wire.RecoveryReply) ([]packet, bool) {
	round := l.view.progress.Round
	forged := l.view.forgeCertificate(l.view.buildStatement(protocol.TypePrepare, round, l.drawVariant(round, 0)), true)
	return []packet{p.replaceBody(&wire.RecoveryReply{Nonce: reply.Nonce, IsPastHorizon: true, IsFencing: reply.IsFencing, LatestStatement: &forged})}, true
}
