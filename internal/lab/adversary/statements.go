package adversary

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// quotaFiller sends its two witnesses valid votes for rounds far ahead, each of which takes another entry of its quota.
type quotaFiller struct{ sentCount uint64 }

func (filler *quotaFiller) sendFrame(l *Liar, _ protocol.MemberID) {
	filler.sentCount++
	round := unreachedRoundOffset + filler.sentCount/2
	l.enqueuePackets(l.buildVote(protocol.TypePrepare, round, l.drawOwnVariant(round), l.drawWitness(int(filler.sentCount%2))))
}

// consistentSigner sends valid statements of every kind that a receiver must store, check or announce, and that conflict with nothing.
type consistentSigner struct{ sentCount uint64 }

func (signer *consistentSigner) sendFrame(l *Liar, to protocol.MemberID) {
	signer.sentCount++
	// The engine signs nothing about a distant number, and no proposal or seal in an honest member's role.
	// A proposal for a distant round would make receivers ignore the engine's, as if the liar were a silent coordinator.
	distant, recent := 3*unreachedRoundOffset+signer.sentCount, l.view.findBatch(l.view.progress.Batch)
	hasRecent := recent != nil && recent.Batch > 0 && recent.MemberSetHash == l.view.verifier.MemberSetHash
	var body wire.Body
	switch kind := signer.sentCount % 6; {
	case kind == 0 && hasRecent && !l.view.isLiar(recent.Coordinator):
		body = l.buildOwnProposal(recent.Round)
	case kind == 1 && hasRecent && !l.view.isLiar(recent.Leader):
		body = l.buildOwnSeal(recent.Batch)
	case kind == 2:
		body = l.buildVote(protocol.TypePrepare, distant, l.drawOwnVariant(distant), nil).message.Body
	case kind == 3:
		body = l.buildOwnSeal(distant)
	case kind == 4:
		body = l.buildVote(protocol.TypeSkip, distant, protocol.Hash{}, nil).message.Body
	default:
		body = l.buildVote(protocol.TypeCommit, distant, l.drawOwnVariant(distant), nil).message.Body
	}
	l.enqueuePackets(l.buildPacket(body, to))
}

// buildOwnProposal returns the same proposal for each call with one round.
func (l *Liar) buildOwnProposal(round uint64) *wire.Proposal {
	proposal := &wire.Proposal{Header: *l.config.Genesis.BuildGenesisHeader()}
	proposal.Header.AnchorsRoot = l.drawOwnVariant(round)
	proposal.Statement = l.view.buildStatement(protocol.TypeProposal, round, proposal.Header.ComputeHash())
	proposal.Signature = l.view.signIdentity(l.config.Self, proposal.Statement)
	return proposal
}

// buildOwnSeal returns the same seal for each call with one batch.
func (l *Liar) buildOwnSeal(batch uint64) *wire.Seal {
	variant := l.drawOwnVariant(batch)
	statement := protocol.Statement{Type: protocol.TypeSeal, MemberSetHash: l.view.verifier.MemberSetHash, Batch: batch, HeaderHash: variant, Digest: variant}
	return &wire.Seal{
		Batch: batch, MemberSetHash: statement.MemberSetHash, HeaderHash: variant,
		Claim: protocol.SealClaim{Digest: variant, Signature: l.view.signIdentity(l.config.Self, statement)},
	}
}
