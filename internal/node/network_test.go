package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
)

type emptyArchive struct{ feed.Archive }

func (emptyArchive) GetLatestBatch() uint64 { return 0 }

func TestBackgroundWorkWaitsForRoundsBeforeTheFirstDelivery(t *testing.T) {
	network, uptime := testnet.New(4, 1, protocol.GetDefaultParameters()), time.Duration(0)
	n := &node{
		trust: network.Trust, engine: new(core.EngineHandle), feed: feed.New(network.Trust, emptyArchive{}),
		clock: core.NewClock(func() time.Time { return time.UnixMilli(testnet.StartTimeUnixMillis + 1010) }, func() time.Duration { return uptime }),
	}
	uptime = time.Second
	require.Zero(t, n.computeBackgroundDelay())
	n.engine.CommittedAt.Store(int64(600 * time.Millisecond))
	require.Positive(t, n.computeBackgroundDelay())
}
