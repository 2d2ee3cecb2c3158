package gateway_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
)

// exposeServices returns a pointer that receives the services of each process of the gateway, so that a test can call peers in its name.
func (f *firm) exposeServices() *atomic.Pointer[core.Services] {
	exposed := new(atomic.Pointer[core.Services])
	f.config.Testing.RunExtraRole = func(_ context.Context, services *core.Services) { exposed.Store(services) }
	return exposed
}

// sealLargeBatch returns a batch of about 240 KiB.
func (c *cluster) sealLargeBatch() uint64 {
	const entryCount = 15
	require.Empty(c, c.firms[0].postNewEntries(entryCount, entry.MaxDataSize))
	batches := c.checkStreams()
	return batches[slices.IndexFunc(batches, func(batch streamBatch) bool { return batch.EntryCount == entryCount })].Batch
}

func downloadBatch(services *core.Services, batch uint64, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(services.Lifetime, timeout)
	defer cancel()
	_, err := services.Peers.CallMember(ctx, 0, peer.GetBatch, batch, nil, 1<<20)
	return err
}

// pausedConnection reads nothing until resumed is closed, once isPaused is set.
type pausedConnection struct {
	net.Conn
	isPaused *atomic.Bool
	resumed  <-chan struct{}
}

func (connection *pausedConnection) Read(buffer []byte) (int, error) {
	if connection.isPaused.Load() {
		<-connection.resumed
	}
	return connection.Conn.Read(buffer)
}

func TestPeerThatReadsNoAnswerHoldsOneBatchInMemory(t *testing.T) {
	// The flow-control window of 2 MiB admits 8 answers.
	const requestCount, writtenCount = 30, 8
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		var isPaused atomic.Bool
		var answerCount atomic.Int64
		liar, resumed := c.firms[3], make(chan struct{})
		defer close(resumed)
		services := liar.exposeServices()
		liar.config.Testing.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			dialed, err := c.network.dialAddress(ctx, network, address)
			return &pausedConnection{dialed, &isPaused, resumed}, err
		}
		c.firms[0].config.Testing.WrapHandler = func(route peer.Route, handler peer.Handler) peer.Handler {
			return func(ctx context.Context, request *peer.Request) ([]byte, error) {
				answer, err := handler(ctx, request)
				if route == peer.GetBatch && len(answer) > entry.MaxDataSize {
					answerCount.Add(1)
				}
				return answer, err
			}
		}
		c.startAndWait(c.firms...)
		batch := c.sealLargeBatch()
		isPaused.Store(true)
		for range requestCount {
			go func() { _ = downloadBatch(services.Load(), batch, time.Minute) }()
		}
		time.Sleep(2 * time.Second)
		require.EqualValues(c, writtenCount+1, answerCount.Load())
	})
}

func TestCanceledDownloadsDoNotDelayOtherPeers(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 7}, func(c *cluster) {
		honest, liars := c.firms[1].exposeServices(), []*atomic.Pointer[core.Services]{c.firms[5].exposeServices(), c.firms[6].exposeServices()}
		for _, f := range c.firms {
			f.config.MaxUploadMbit = 80
		}
		c.startAndWait(c.firms...)
		batch := c.sealLargeBatch()
		for index := range 600 {
			go func() { _ = downloadBatch(liars[index%2].Load(), batch, 9*time.Millisecond) }()
			time.Sleep(5 * time.Millisecond)
		}
		require.NoError(c, downloadBatch(honest.Load(), batch, time.Second))
	})
}

func TestStorerRefusesThirdShardOfOneBatch(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		services := c.firms[3].exposeServices()
		c.startAndWait(c.firms...)
		c.waitUntil("member 3 has dispersed an open batch", func() bool {
			batch := c.chain.latest.GetValue()
			return c.chain.getLeader(batch) == 3 && services.Load().Shards.FindShard(batch) != nil
		})
		for _, expected := range []string{"malformed", "attemptCount=3"} {
			_, err := services.Load().Peers.CallMember(c.Context(), 0, peer.PutShard, c.chain.latest.GetValue(), nil, 0)
			require.ErrorContains(c, err, expected)
		}
	})
}
