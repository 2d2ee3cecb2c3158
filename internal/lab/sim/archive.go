package sim

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	checkpointInterval  = time.Second
	maxCheckpointDelay  = 100 * time.Millisecond
	maxCommitWriteDelay = 200 * time.Millisecond
)

// archive is what a restart reads of the node's archive.
type archive struct {
	// checkpoint is an encoded wire.Chain, or nil.
	checkpoint []byte
	// commits is in ascending order of batch. Nothing fills its gaps.
	commits []*protocol.LeaderCertificate
	// rounds holds the certificates after the latest batch, and seals those of the open batches.
	rounds []consensus.RoundCertificate
	seals  []consensus.VerifiedSeal
}

func (a *archive) cloneContent() archive {
	return archive{checkpoint: a.checkpoint, commits: slices.Clone(a.commits), rounds: slices.Clone(a.rounds), seals: slices.Clone(a.seals)}
}

func (a *archive) addActions(actions *consensus.Actions) {
	a.rounds, a.seals = append(a.rounds, actions.Certificates...), append(a.seals, actions.Seals...)
	for _, commit := range actions.Commits {
		head := commit.Certificate
		if index, isStored := a.findCommit(head.Header.Batch); !isStored {
			a.commits = slices.Insert(a.commits, index, head)
		}
		a.rounds = slices.DeleteFunc(a.rounds, func(stored consensus.RoundCertificate) bool { return stored.Round <= head.Header.Round })
		a.seals = slices.DeleteFunc(a.seals, func(seal consensus.VerifiedSeal) bool {
			return seal.Header.Batch+protocol.MaxSealLag <= head.Header.Batch
		})
	}
}

// findCommit returns the index of the first commit from batch on, and whether that is of batch.
func (a *archive) findCommit(batch uint64) (index int, isStored bool) {
	return slices.BinarySearchFunc(a.commits, batch, func(commit *protocol.LeaderCertificate, batch uint64) int {
		return cmp.Compare(commit.Header.Batch, batch)
	})
}

// ReadLatestRun implements [consensus.Archive].
func (a *archive) ReadLatestRun(maxBatch uint64, maxCount int) (run []protocol.LeaderCertificate, err error) {
	for _, commit := range slices.Backward(a.commits) {
		if batch := commit.Header.Batch; batch <= maxBatch && len(run) < maxCount && (len(run) == 0 || batch+1 == run[0].Header.Batch) {
			run = slices.Insert(run, 0, *commit)
		}
	}
	return run, nil
}

// FindRunEnd implements [consensus.Archive].
func (a *archive) FindRunEnd(batch uint64) uint64 {
	for ; ; batch++ {
		if _, isStored := a.findCommit(batch + 1); !isStored {
			return batch
		}
	}
}

// ExtendFrontier implements [consensus.Archive].
func (a *archive) ExtendFrontier(frontier protocol.Frontier, size uint64) (extended protocol.Frontier, isComplete bool, err error) {
	for frontier.GetSize() < size {
		index, isStored := a.findCommit(frontier.GetSize() + 1)
		_, hasChild := a.findCommit(frontier.GetSize() + 2)
		switch {
		case isStored:
			frontier = frontier.AppendHeader(a.commits[index].Header.ComputeHash())
		case hasChild:
			frontier = frontier.AppendHeader(a.commits[index].Header.ParentHash)
		default:
			return frontier, false, nil
		}
	}
	return frontier, true, nil
}

// ReadRoundCertificates implements [consensus.Archive].
func (a *archive) ReadRoundCertificates(setNumber uint32, fromRound, toRound uint64, visit func(*protocol.SignedStatement) error) error {
	for _, stored := range slices.SortedStableFunc(slices.Values(a.rounds), func(a, b consensus.RoundCertificate) int { return cmp.Compare(a.Round, b.Round) }) {
		if stored.SetNumber == setNumber && fromRound <= stored.Round && stored.Round <= toRound {
			if err := visit(stored.SignedStatement); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *process) restoreState() {
	p.unsynced = p.storage.archive.cloneContent()
	logged := p.signer.TakeLoggedRequests()
	for _, request := range logged {
		p.observed.restored = append(p.observed.restored, request.Statement)
	}
	p.simulation.oracle.checkRestoredVotes(p)
	requireSuccess(p.engine.RestoreState(consensus.StoredState{Checkpoint: p.storage.checkpoint, Logged: logged, Archive: &p.unsynced, Seals: p.storage.seals}))
}

// flushCommits gives the disk the batches after its checkpoint, and the handovers that the node stores before them.
// The node writes them asynchronously, so it does nothing while the latest batch is younger than maxCommitWriteDelay.
func (p *process) flushCommits() {
	commits := p.unsynced.commits
	if len(commits) > 0 && p.readWallClock().Sub(time.UnixMilli(commits[len(commits)-1].Header.TimeUnixMillis)) < maxCommitWriteDelay {
		return
	}
	p.membership.saveHandovers()
	p.storage.commits = commits
}

func (p *process) scheduleCheckpoints() {
	p.runAfter(checkpointInterval, func() {
		p.writeCheckpoint()
		p.scheduleCheckpoints()
	})
}

// writeCheckpoint releases the vote log's records once the engine's state is durable.
func (p *process) writeCheckpoint() {
	if p.isCheckpointPending || p.engine.IsRestoring() {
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
