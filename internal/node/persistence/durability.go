package persistence

import (
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/node/health"
	"laketon.example/laketon/internal/protocol"
)

const (
	// maxWithheldTimeoutCount is the number of sync timeouts after which a node that withholds a batch is not current.
	maxWithheldTimeoutCount = 4
	// maxWithheldRoundCount bounds the leaderless rounds that wait behind one batch.
	maxWithheldRoundCount = 64
)

// withheldBatch holds one commit, and the leaderless rounds and seals that followed it.
type withheldBatch struct {
	consensus.Actions
	batch       uint64
	committedAt time.Duration
}

// durabilityGate keeps a node's deliveries and votes from getting ahead of its disk. It belongs to the voting loop.
//
// A batch is delivered once the archive has synced it. While that fails or is late, it is
// delivered once the overflow log has synced it and a later batch is certified.
//
// A local vote log keeps each certificate until a checkpoint follows its sync. A remote signer keeps only the
// last SealLag, so its node prepares batch B only after the sync of batch B - SealLag.
type durabilityGate struct {
	trust  *protocol.TrustStore
	writer *commitWriter
	// maxPreparedLead is the distance from the synced batch to the highest that the node may prepare.
	maxPreparedLead uint64

	withheld                  []withheldBatch
	headBatch, deliveredBatch uint64
	syncedBatch               uint64
	syncStartedAt             time.Duration
	isSyncFailing, isSyncLate bool
	// catchUpBatch is the head with which the engine's latest catch-up ended.
	catchUpBatch  uint64
	wasCatchingUp bool
}

func newDurabilityGate(config *Config, writer *commitWriter) *durabilityGate {
	gate := &durabilityGate{trust: config.Trust, writer: writer, maxPreparedLead: maxUnsyncedCount, deliveredBatch: config.DeliveredBatch}
	if config.Signer == nil {
		gate.maxPreparedLead = uint64(config.Trust.GetLatestVerifier().MemberSet.Parameters.SealLag)
	}
	return gate
}

func (gate *durabilityGate) getSyncTimeout() time.Duration {
	return max(core.GetPeriod(gate.trust), health.MinSlowWriteDuration)
}

func (gate *durabilityGate) limitVotes(engine *consensus.Engine) {
	engine.SetMaxPreparedBatch(gate.writer.syncedBatch.Load()+gate.maxPreparedLead, gate.writer.isFailing.Load())
}

// releaseActions takes the commits, leaderless rounds and seals of a pass, and returns those that clients may now see.
func (gate *durabilityGate) releaseActions(now time.Duration, actions *consensus.Actions) (released consensus.Actions) {
	if syncedBatch := gate.writer.syncedBatch.Load(); syncedBatch > gate.syncedBatch || syncedBatch >= gate.headBatch {
		gate.syncedBatch, gate.syncStartedAt = syncedBatch, now
	}
	gate.isSyncFailing, gate.isSyncLate = gate.writer.isFailing.Load(), now > gate.syncStartedAt+gate.getSyncTimeout()
	gate.writer.setSyncLate(gate.isSyncLate)
	for _, commit := range actions.Commits {
		gate.headBatch = commit.Certificate.Header.Batch
		gate.withheld = append(gate.withheld, withheldBatch{consensus.Actions{Commits: []consensus.Commit{commit}}, gate.headBatch, now})
	}
	last := &released
	if len(gate.withheld) > 0 {
		last = &gate.withheld[len(gate.withheld)-1].Actions
	}
	last.Seals = append(last.Seals, actions.Seals...)
	for _, round := range actions.Leaderless {
		last.Leaderless = local.AppendBounded(last.Leaderless, round, maxWithheldRoundCount)
	}
	for ; len(gate.withheld) > 0; gate.withheld = gate.withheld[1:] {
		next := &gate.withheld[0]
		if next.batch > gate.syncedBatch && (next.batch == gate.headBatch || next.batch > gate.writer.overflowBatch.Load()) {
			// Clients read a dropped batch from the archive once that has it.
			gate.withheld = gate.withheld[max(0, len(gate.withheld)-maxUnsyncedCount):]
			break
		}
		gate.deliveredBatch = max(gate.deliveredBatch, next.batch)
		released.Commits = append(released.Commits, next.Commits...)
		released.Leaderless = append(released.Leaderless, next.Leaderless...)
		released.Seals = append(released.Seals, next.Seals...)
	}
	return released
}

// describeDelivery follows each releaseActions.
func (gate *durabilityGate) describeDelivery(now time.Duration, status consensus.Status) health.Delivery {
	if status.IsCatchingUp || gate.wasCatchingUp {
		gate.catchUpBatch, gate.wasCatchingUp = status.Batch, status.IsCatchingUp
	}
	isBlocked := status.Batch >= gate.syncedBatch+gate.maxPreparedLead
	return health.Delivery{
		Batch: gate.deliveredBatch, IsBehind: gate.deliveredBatch < gate.catchUpBatch,
		IsStuck:       len(gate.withheld) > 0 && now > gate.withheld[0].committedAt+maxWithheldTimeoutCount*gate.getSyncTimeout(),
		IsSyncFailing: isBlocked && gate.isSyncFailing, IsSyncLate: isBlocked && gate.isSyncLate,
	}
}
