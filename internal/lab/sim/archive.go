package sim

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

const (
	checkpointInterval = time.Second
	maxCheckpointDelay = 100 * time.Millisecond
)

// archive is what a restart reads of the node's archive.
type archive struct {
	// checkpoint is an encoded wire.Chain, or nil.
	checkpoint []byte
	// rounds holds the certificates after the latest batch, and seals those of the open batches.
	rounds []consensus.RoundCertificate
	seals  []consensus.VerifiedSeal
}

func (a *archive) cloneContent() archive {
	return archive{checkpoint: a.checkpoint, rounds: slices.Clone(a.rounds), seals: slices.Clone(a.seals)}
}

func (a *archive) addActions(actions *consensus.Actions) {
	a.rounds, a.seals = append(a.rounds, actions.Certificates...), append(a.seals, actions.Seals...)
	for _, commit := range actions.Commits {
		head := commit.Certificate
		a.rounds = slices.DeleteFunc(a.rounds, func(stored consensus.RoundCertificate) bool { return stored.Round <= head.Header.Round })
		a.seals = slices.DeleteFunc(a.seals, func(seal consensus.VerifiedSeal) bool {
			return seal.Header.Batch+protocol.MaxSealLag <= head.Header.Batch
		})
	}
}

// restoreState gives the engine what is on the disk, in the node's order.
func (p *process) restoreState() {
	p.unsynced = p.storage.archive.cloneContent()
	p.restoreChain(p.storage.checkpoint)
	for _, request := range p.signer.TakeLoggedRequests() {
		p.restoreChain(request.Attachment)
		p.engine.RestoreVote(request)
		p.observed.restored = append(p.observed.restored, request.Statement)
	}
	for _, seal := range p.storage.seals {
		p.engine.RestoreSeal(seal)
	}
	var certificates []wire.Certificate
	setNumber, commits := p.engine.GetStatus().SetNumber, p.engine.BuildCheckpoint().Commits
	for _, stored := range p.storage.rounds {
		if stored.SetNumber == setNumber && (len(commits) == 0 || stored.Round > commits[len(commits)-1].VoteRound) {
			certificates = append(certificates, wire.Certificate{SignedStatement: *stored.SignedStatement})
		}
	}
	slices.SortStableFunc(certificates, func(a, b wire.Certificate) int { return cmp.Compare(a.Round, b.Round) })
	for chunk := range slices.Chunk(certificates, wire.MaxChainCertificateCount) {
		p.engine.RestoreChain(&wire.Chain{Certificates: chunk})
	}
}

func (p *process) restoreChain(encoded []byte) {
	if len(encoded) > 0 {
		chain := new(wire.Chain)
		requireSuccess(codec.Decode(encoded, chain))
		p.engine.RestoreChain(chain)
	}
}

func (p *process) scheduleCheckpoints() {
	p.runAfter(checkpointInterval, func() {
		p.writeCheckpoint()
		p.scheduleCheckpoints()
	})
}

// writeCheckpoint releases the vote log's records once the engine's state is durable.
func (p *process) writeCheckpoint() {
	if p.isCheckpointPending {
		return
	}
	p.isCheckpointPending = true
	sequence, written := p.signer.GetSequence(), p.unsynced.cloneContent()
	written.checkpoint = codec.Encode(p.engine.BuildCheckpoint())
	p.runAfter(p.simulation.drawDuration(maxCheckpointDelay), func() {
		p.membership.saveHandovers()
		p.storage.archive, p.isCheckpointPending = written, false
		p.signer.Release(sequence)
	})
}
