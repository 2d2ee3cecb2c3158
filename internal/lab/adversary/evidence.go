package adversary

import (
	"cmp"
	"encoding/binary"
	"slices"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

const (
	// lateVoteDelay holds a vote until its round has its certificates, as a multiple of the period.
	lateVoteDelay = 0.5
	// unreachedRoundOffset leads to rounds in which the engine will not vote during a run.
	unreachedRoundOffset = 1 << 32
	// proofPoolSize is how many proofs a flood draws from. One is replaced in each batch.
	proofPoolSize = 12
	// unaccusedBatchCount is how long the senders of valid proofs accuse only others.
	unaccusedBatchCount = 30
)

// oneTimeRewriter calls rewrite for the engine's votes until it returns true, and is honest from then on.
type oneTimeRewriter struct {
	rewrite rewriteBody[*wire.Vote]
	isDone  bool
}

func (once *oneTimeRewriter) rewritePacket(l *Liar, p packet) (replacement []packet, isRewritten bool) {
	if !once.isDone {
		replacement, isRewritten = once.rewrite.rewritePacket(l, p)
		once.isDone = isRewritten
	}
	return replacement, isRewritten
}

// drawWitness returns the linked member of one half that receives this liar's statement, or none if that half has none.
func (l *Liar) drawWitness(halfIndex int) []protocol.MemberID {
	linked, _ := splitMembers(l.view.halves[halfIndex], l.isLinked)
	return l.drawMembers("witness", uint64(l.config.Self), linked, 1)
}

// drawOwnVariant returns a header hash that no colluder uses, so that each liar needs a proof of its own.
func (l *Liar) drawOwnVariant(round uint64) protocol.Hash {
	return l.drawHash("own variant", round<<16^uint64(l.config.Self))
}

// contradictPrepare sends an honest coordinator the engine's prepare vote, which ends
// up inside a certificate, and one member of the second half another.
func contradictPrepare(l *Liar, p packet, vote *wire.Vote) ([]packet, bool) {
	round := vote.Statement.Round
	other := l.buildVote(protocol.TypePrepare, round, l.drawOwnVariant(round), l.drawWitness(1))
	return []packet{p, other}, vote.Statement.Type == protocol.TypePrepare && slices.ContainsFunc(p.to, l.isLinked)
}

// contradictLatePrepare makes the coordinator the only holder of the engine's vote.
func contradictLatePrepare(l *Liar, p packet, vote *wire.Vote) ([]packet, bool) {
	p.sendAt = l.now.Monotonic + l.view.scalePeriod(lateVoteDelay)
	return contradictPrepare(l, p, vote)
}

func commitAndSkipOnce(l *Liar, p packet, vote *wire.Vote) ([]packet, bool) {
	round, headerHash := vote.Statement.Round, vote.Statement.HeaderHash
	if vote.Statement.Type.SkipsRound() {
		headerHash = l.drawOwnVariant(round)
	}
	return []packet{
		p,
		l.buildVote(protocol.TypeCommit, round, headerHash, l.drawWitness(0)),
		l.buildVote(protocol.TypeSkip, round, protocol.Hash{}, l.drawWitness(1)),
	}, true
}

// proposeTwiceOnce signs two proposals for a round that the liar need not coordinate.
func proposeTwiceOnce(l *Liar, p packet, vote *wire.Vote) ([]packet, bool) {
	packets := []packet{p}
	for halfIndex := range l.view.halves {
		proposal := &wire.Proposal{Header: *l.view.headers[len(l.view.headers)-1].Header}
		proposal.Header.SealDigest, proposal.Header.AnchorsRoot = nil, l.drawOwnVariant(uint64(halfIndex))
		proposal.Statement = l.view.buildStatement(protocol.TypeProposal, vote.Statement.Round, proposal.Header.ComputeHash())
		proposal.Signature = l.view.signIdentity(l.config.Self, proposal.Statement)
		packets = append(packets, l.buildPacket(proposal, l.drawWitness(halfIndex)...))
	}
	return packets, true
}

// consistentVoter sends valid votes that conflict with nothing and fill the
// receivers' stores: the engine's latest, and votes for rounds far ahead.
type consistentVoter struct {
	latest    *wire.Vote
	sentCount uint64
}

func (voter *consistentVoter) rewritePacket(_ *Liar, p packet) ([]packet, bool) {
	if vote, isVote := p.message.Body.(*wire.Vote); isVote && !p.isForged {
		voter.latest = vote
	}
	return nil, false
}

func (voter *consistentVoter) sendFrame(l *Liar, to protocol.MemberID) {
	if voter.sentCount++; voter.latest != nil && voter.sentCount%2 == 0 {
		l.enqueuePackets(l.buildPacket(voter.latest, to))
		voter.latest = nil
		return
	}
	round := unreachedRoundOffset + voter.sentCount
	l.enqueuePackets(l.buildVote(protocol.TypePrepare, round, l.drawOwnVariant(round), []protocol.MemberID{to}))
}

// HandleEvidenceFrame records the poll for proofs that encoded, a frame of the evidence lane, may contain.
func (l *Liar) HandleEvidenceFrame(from protocol.MemberID, encoded []byte) {
	var frame evidence.Frame
	if codec.Decode(encoded, &frame) != nil {
		return
	}
	for _, poll := range frame.Polls {
		if poll.Log == evidence.LogProofs {
			l.proofPollNumbers[from] = poll.Number
		}
	}
}

// proofFlooder responds to each poll with a full page whose cursor has a gap, so that it is polled again at once. Its
// other frames are notifications with one proof. A third of the coalition sends only valid proofs, against
// its colluders, and so is neither accused nor ignored. Later it proves itself too, so that every liar has a proof to deliver.
type proofFlooder struct {
	pool                    [proofPoolSize]*protocol.Evidence
	firstBatch, latestBatch uint64
}

func (flooder *proofFlooder) drawProof(l *Liar) protocol.Evidence {
	flooder.firstBatch = cmp.Or(flooder.firstBatch, l.view.progress.Batch)
	index := l.random.IntN(proofPoolSize)
	if batch := l.view.progress.Batch; flooder.pool[index] == nil || batch != flooder.latestBatch {
		flooder.pool[index], flooder.latestBatch = l.buildProof(index, batch < flooder.firstBatch+unaccusedBatchCount), batch
	}
	return *flooder.pool[index]
}

func (flooder *proofFlooder) sendFrame(l *Liar, to protocol.MemberID) {
	const fullPageLength = 32
	page := evidence.Page{
		Log: evidence.LogProofs, PollNumber: l.proofPollNumbers[to], Proofs: []protocol.Evidence{flooder.drawProof(l)},
		Cursor: evidence.Cursor{Session: 1, End: 3, Gaps: []evidence.Gap{{Start: 1, End: 2}}},
	}
	delete(l.proofPollNumbers, to)
	for page.PollNumber != 0 && len(page.Proofs) < fullPageLength {
		page.Proofs = append(page.Proofs, flooder.drawProof(l))
	}
	frame := &evidence.Frame{Pages: []evidence.Page{page}}
	l.output.Frames = append(l.output.Frames, Frame{To: to, Lane: transport.LaneEvidence, Data: codec.Encode(frame)})
}

// buildProof returns a new valid proof against a liar, or for two indexes in three a forgery that names an honest member.
func (l *Liar) buildProof(index int, accusesColluder bool) *protocol.Evidence {
	liarIndex, _ := slices.BinarySearch(l.view.liars, l.config.Self)
	accused, isForger := l.config.Self, liarIndex%3 != 0
	if !isForger && accusesColluder {
		accused = l.view.liars[min(liarIndex+1+index%2, len(l.view.liars)-1)]
	}
	var halves [2]*protocol.SignedStatement
	for position := range halves {
		var headerHash protocol.Hash
		binary.BigEndian.PutUint64(headerHash[:], l.random.Uint64())
		statement := l.view.buildStatement(protocol.TypePrepare, 2*unreachedRoundOffset+l.view.progress.Round, headerHash)
		vote := wire.Vote{Statement: statement, Share: l.view.signVote(accused, statement)}
		halves[position] = vote.BuildSigned(l.view.verifier, l.view.getIndex(accused))
	}
	if isForger && index%3 != 0 {
		target := l.view.getIndex(l.view.honest[l.random.IntN(len(l.view.honest))])
		for _, half := range halves {
			if index%3 == 1 {
				half.Signers = protocol.NewBitmap(half.Signers.GetSize())
			}
			half.Signers.Add(target)
		}
	}
	return protocol.NewEvidence(halves[0], halves[1])
}
