package client_test

import (
	"context"
	"io"
	"math/bits"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// streamingTransport sends each certificate event at computeDueAt. memoryTransport answers the other requests.
type streamingTransport struct {
	memoryTransport
	certificates []*document.Certificate
	computeDueAt func(host string, batch int) time.Time
	// acceptStream returns false to refuse a connection.
	acceptStream func(*http.Request) bool
}

func (transport streamingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != "/v1/events" {
		return transport.memoryTransport.RoundTrip(request)
	}
	if !transport.acceptStream(request) {
		return nil, io.ErrUnexpectedEOF
	}
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	go func() {
		for batch, _ := strconv.Atoi(request.URL.Query().Get("from_batch")); batch <= len(transport.certificates); batch++ {
			if status, _ := answerAfter(request, time.Until(transport.computeDueAt(request.Host, batch)), nil); status == 0 {
				return
			}
			_, _ = writer.Write(encodeAnswer(request, transport.certificates[batch-1]))
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

// The first node's stream has a constant delay, and may be down at the start. The partner delays random certificates.
func TestWatchInvariantsHoldForRandomDelays(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const period, batchCount, settledBatch = 500 * time.Millisecond, 40, 24
	var certificates []*document.Certificate
	for _, certificate := range network.BuildChain(batchCount, nil) {
		certificates = append(certificates, renderCertificate(t, network, certificate))
	}
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 0))
		ownDelay, downtime := time.Duration(100*seed+random.Uint64N(100))*time.Millisecond, time.Duration((seed+1)%3)*time.Second
		partnerDelays := make(map[int]time.Duration)
		for batch := 1; batch < batchCount-3; batch += 8 + random.IntN(8) {
			partnerDelays[batch] = time.Duration(600+random.IntN(600)) * time.Millisecond
		}
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			getCertifiedAt := func(batch int) time.Time { return startedAt.Add(time.Duration(batch-1) * period) }
			computeDueAt := func(host string, batch int) time.Time {
				if host == "own.invalid" {
					return getCertifiedAt(batch).Add(ownDelay)
				}
				return getCertifiedAt(batch).Add(max(partnerDelays[batch], partnerDelays[batch-1]-period, partnerDelays[batch-2]-2*period))
			}
			var partnerStreamCount atomic.Int32
			nodes := newMemoryClient(t, network, nil, "own.invalid", "partner.invalid", "partner.invalid/second", "partner.invalid/third")
			nodes.HTTPClient.Transport = streamingTransport{func(*http.Request) (int, []byte) {
				return http.StatusOK, document.Encode(certificates[min(int(time.Since(startedAt)/period), batchCount-1)])
			}, certificates, computeDueAt, func(request *http.Request) bool {
				if request.Host == "own.invalid" {
					return time.Since(startedAt) >= downtime
				}
				partnerStreamCount.Add(1)
				context.AfterFunc(request.Context(), func() { partnerStreamCount.Add(-1) })
				return true
			}}
			ctx, cancel := context.WithCancel(t.Context())
			var poller sync.WaitGroup
			defer poller.Wait()
			defer cancel()
			poller.Go(func() { // Like RefreshTime, it shows which batches exist.
				for ; ctx.Err() == nil; time.Sleep(period) {
					_, _ = nodes.GetLatestBatch(ctx)
				}
			})
			batch := 0
			require.ErrorIs(t, nodes.Watch(ctx, client.WatchOptions{FromBatch: 1}, func(event client.Event) error {
				batch++
				require.EqualValues(t, batch, event.Certificate.Batch)
				delay := time.Since(getCertifiedAt(batch))
				if getCertifiedAt(batch).Sub(startedAt) >= downtime+time.Second {
					require.LessOrEqual(t, delay, ownDelay, "seed=%d batch=%d is later than on the first node's stream", seed, batch)
				}
				if batch >= settledBatch && ownDelay >= 300*time.Millisecond {
					require.False(t, time.Now().After(computeDueAt("partner.invalid", batch)), "seed=%d batch=%d is later than on the partner's stream", seed, batch)
				}
				if batch >= settledBatch && ownDelay <= period/4 {
					require.Zero(t, partnerStreamCount.Load(), "seed=%d batch=%d", seed, batch)
				}
				if batch == batchCount {
					return errFinished
				}
				return nil
			}), errFinished)
		})
	}
}

// In each phase, a random proper subset of the nodes is silent, and all calls have one random deadline.
func TestStampInvariantsHoldForRandomPauses(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const latency, detectionDuration = 400 * time.Millisecond, 3100 * time.Millisecond
	hosts := []string{"own.invalid", "second.invalid", "third.invalid"}
	digest := protocol.Hash{1}
	leaf := protocol.NewDigestLeaf(digest)
	certificate := renderCertificate(t, network, network.BuildChain(1, func(header *protocol.Header) { header.StampsRoot = leaf.ComputeHash() })[0])
	paths := protocol.PathChain{protocol.NewTree([]protocol.Hash{leaf.ComputeHash()}).BuildPath(0)}
	receipts := &document.ReceiptList{Type: document.TypeReceiptList, Receipts: []*document.Receipt{document.NewReceipt(certificate, leaf, paths)}}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // A request can outlive its deadline.
			var silentMask, partnerRequestCount atomic.Int32
			nodes := newMemoryClient(t, network, func(request *http.Request) (int, []byte) {
				if request.Host != hosts[0] {
					partnerRequestCount.Add(1)
				}
				if silentMask.Load()>>slices.Index(hosts, request.Host)&1 == 1 {
					return answerAfter(request, time.Hour, nil)
				}
				return answerAfter(request, latency, receipts)
			}, hosts...)
			wasFirstSilent := false
			for phase := range 4 {
				silentMask.Store(random.Int32N(1<<len(hosts) - 1))
				wasFirstSilent = wasFirstSilent || silentMask.Load()&1 == 1
				timeout, failedDuration := time.Duration(50+100*random.IntN(45))*time.Millisecond, time.Duration(0)
				for startedAt := time.Now(); time.Since(startedAt) < 25*time.Second; {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					calledAt := time.Now()
					if _, err := nodes.StampDigests(ctx, digest); err != nil {
						failedDuration += timeout
					}
					cancel()
					require.LessOrEqual(t, time.Since(calledAt), timeout)
				}
				if silentCount := bits.OnesCount32(uint32(silentMask.Load())); timeout > latency {
					assert.LessOrEqual(t, failedDuration, time.Duration(silentCount)*(detectionDuration+timeout), "seed=%d phase=%d timeout=%s", seed, phase, timeout)
				}
				assert.True(t, wasFirstSilent || partnerRequestCount.Load() == 0, "seed=%d phase=%d: a partner got digests without a fault of the first node", seed, phase)
				time.Sleep(detectionDuration)
			}
		})
	}
}
