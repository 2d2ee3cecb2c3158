package observer_test

import (
	"context"
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

const rootsPath = "/v1/stamps/roots"

// parseNonce returns false unless request asks for the time.
func parseNonce(request *http.Request) (leaf protocol.StampLeaf, isTimeRequest bool) {
	nonce, err := hex.DecodeString(request.URL.Query().Get("nonce"))
	return protocol.NewNonceLeaf(nonce), err == nil && request.URL.Path == "/v1/time"
}

func computeStampsRoot(leaf protocol.StampLeaf) protocol.Hash {
	return protocol.NewStampsTree([]protocol.Hash{leaf.ComputeHash()}).GetRoot()
}

// sendReceipt requires that the StampsRoot of certificate is computeStampsRoot(leaf).
func sendReceipt(t *testing.T, response http.ResponseWriter, network *testnet.Network, certificate *protocol.LeaderCertificate, leaf protocol.StampLeaf) {
	if rendered, err := document.NewCertificate(network.Trust, certificate); assert.NoError(t, err) {
		_, _ = response.Write(document.Encode(document.NewReceipt(rendered, leaf, protocol.PathChain{{TreeSize: 1}, {TreeSize: 1}})))
	}
}

// Each observer has only the previous one as its source. A receipt has no room for the third.
func TestThirdObserverOfChainBecomesCurrent(t *testing.T) {
	t.Parallel()
	cluster, genesis := startCluster(t)
	running := startObserver(t, newConfig(t, genesis, cluster.Members[0].APIURL))
	for range 2 {
		running = startObserver(t, newConfig(t, genesis, running.url))
	}
	waitUntil(t, func(attempt *assert.CollectT) {
		_, err := running.GetLatestBatch(t.Context())
		require.NoError(attempt, err)
	})
}

func TestPaddedPathsDoNotDenyChainedReceipts(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 10_000, MaxTimeErrorMillis: 250, EpochLength: epochLength, SealLag: 2})
	setTime := backdateHeaders(time.Second)
	source := startSource(t, network, network.BuildChain(1, setTime))
	const paddingCount = 5
	paddedSent := make(chan struct{})
	var firstNonce atomic.Pointer[protocol.StampLeaf]
	buildChain := func(thirdStampsRoot protocol.Hash) []*protocol.LeaderCertificate {
		return network.BuildChain(3, func(header *protocol.Header) {
			if setTime(header); header.Batch > 1 {
				header.StampsRoot = []protocol.Hash{computeStampsRoot(*firstNonce.Load()), thirdStampsRoot}[header.Batch-2]
			}
		})
	}
	// Batch 2 covers the observer's first nonce. Batch 3 covers the root at leaf 0, and the padded root at leaf 1.
	startStamping := func(leafIndex int) string {
		return startFilter(t, source.URL, func(response http.ResponseWriter, request *http.Request) bool {
			if leaf, isTimeRequest := parseNonce(request); isTimeRequest && firstNonce.CompareAndSwap(nil, &leaf) {
				sendReceipt(t, response, network, buildChain(protocol.Hash{})[1], leaf)
				return true
			}
			if request.URL.Path != rootsPath {
				return false
			}
			body, _ := io.ReadAll(request.Body)
			parsed, err := document.ParseRootRequest(body)
			if !assert.NoError(t, err) {
				return false
			}
			roots := []protocol.Hash{*parsed.Root, *parsed.Root}
			for range paddingCount {
				roots[1] = protocol.LeafRoot.HashLeaf(roots[1])
			}
			tree := protocol.NewStampsTree(roots)
			certificate := buildChain(tree.GetRoot())[2]
			if leafIndex == 1 {
				time.AfterFunc(300*time.Millisecond, func() { close(paddedSent) })
			} else {
				channels.WaitForSignal(request.Context(), paddedSent)
			}
			paths := append(slices.Repeat(protocol.PathChain{{TreeSize: 1}}, leafIndex*paddingCount), tree.BuildPath(leafIndex))
			_, _ = response.Write(document.Encode(document.NewRootInclusion(certificate, paths)))
			return true
		})
	}
	running := startObserver(t, newConfig(t, apitest.BuildGenesis(network), startStamping(0), startStamping(1)))
	waitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, running.fetchAnswer(t, "/v1/status"), document.StateFollowing)
	})
	answer, err := running.StampRoot(t.Context(), protocol.Hash{1})
	require.NoError(t, err)
	require.Len(t, answer.Paths, 3)
}

func TestMutualObserversStopRelayingRoots(t *testing.T) {
	t.Parallel()
	cluster, genesis := startCluster(t)
	var secondURL atomic.Pointer[url.URL]
	var rootCount atomic.Int64
	loopURL := startFilter(t, "", func(response http.ResponseWriter, request *http.Request) bool {
		if secondURL.Load() == nil {
			return sendUnavailable(response)
		}
		if request.URL.Path == rootsPath {
			rootCount.Add(1)
		}
		httputil.NewSingleHostReverseProxy(secondURL.Load()).ServeHTTP(response, request)
		return true
	})
	first := startObserver(t, newConfig(t, genesis, cluster.Members[0].APIURL, loopURL))
	second := startObserver(t, newConfig(t, genesis, cluster.Members[1].APIURL, first.url))
	parsed, err := url.Parse(second.url)
	require.NoError(t, err)
	secondURL.Store(parsed)
	requestReceipts(t, second.Client)
	requestReceipts(t, first.Client)
	previousCount, changedAt := rootCount.Load(), time.Now()
	require.Positive(t, previousCount)
	waitUntil(t, func(attempt *assert.CollectT) {
		if count := rootCount.Load(); count != previousCount {
			previousCount, changedAt = count, time.Now()
		}
		require.Greater(attempt, time.Since(changedAt), time.Second)
	})
}

func TestRelayPassesOnRaisedWait(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	source, waits := startSource(t, network, network.BuildChain(1, backdateHeaders(time.Second))), make(chan string, 1)
	running := startObserver(t, newConfig(t, apitest.BuildGenesis(network), startFilter(t, source.URL, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == rootsPath {
			channels.TrySend(waits, request.URL.Query().Get("wait"))
		}
		return request.URL.Path == rootsPath
	})))
	running.waitForMetric(t, "laketon_observer_batch", 1, 1)
	running.RequestTimeout = document.MaxWait
	ctx, cancel := context.WithCancel(t.Context())
	var request sync.WaitGroup
	defer request.Wait()
	defer cancel()
	request.Go(func() {
		for channels.WaitForDelay(ctx, 20*time.Millisecond) {
			_, _ = running.StampRoot(ctx, protocol.Hash{1})
		}
	})
	waitUntil(t, func(t *assert.CollectT) {
		select {
		case text := <-waits:
			wait, _ := time.ParseDuration(text)
			require.Greater(t, wait, 30*time.Second)
		default:
			require.Fail(t, "no root was relayed")
		}
	})
}
