package persistence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
)

// Expected failure: a batch that is certified within its slot is delivered only after its sync.
func TestKnownIssueSlowSyncDeliversAfterSlot(t *testing.T) {
	const committedAt = 250 * time.Millisecond
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	commit := consensus.Commit{Certificate: network.BuildChain(1, nil)[0]}
	isDeliveredInSlot := func(syncDuration time.Duration) bool {
		gate := &durabilityGate{trust: network.Trust, writer: new(commitWriter)}
		gate.releaseActions(committedAt, &consensus.Actions{Commits: []consensus.Commit{commit}})
		for now := committedAt; now < core.GetPeriod(network.Trust); now += time.Millisecond {
			if now >= committedAt+syncDuration {
				gate.writer.syncedBatch.Store(1)
			}
			gate.releaseActions(now, new(consensus.Actions))
		}
		return gate.deliveredBatch == 1
	}
	require.True(t, isDeliveredInSlot(200*time.Millisecond), "control: the sync ends within the slot")
	knownissue.RequireReproduced(t, !isDeliveredInSlot(300*time.Millisecond))
}
