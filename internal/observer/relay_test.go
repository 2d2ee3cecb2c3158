package observer_test

import (
	"context"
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
)

const rootsPath = "/v1/stamps/roots"

// parseRoot returns false unless request is a valid one for rootsPath.
func parseRoot(t *testing.T, request *http.Request) (root protocol.Hash, isRoot bool) {
	if request.URL.Path != rootsPath {
		return root, false
	}
	body, _ := io.ReadAll(request.Body)
	parsed, err := document.ParseRootRequest(body)
	if !assert.NoError(t, err) {
		return root, false
	}
	return *parsed.Root, true
}

func TestPaddedPathsDoNotDenyChainedReceipts(t *testing.T) {
	t.Parallel()
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 10_000, MaxTimeErrorMillis: 250, EpochLength: epochLength, SealLag: 2})
	setTime := backdateHeaders(time.Second)
	source := startSource(t, network, network.BuildChain(1, setTime))
	const paddingCount = 5
	paddedSent := make(chan struct{})
	var nonceRoot atomic.Pointer[protocol.Hash]
	// Batch 2 covers the observer's own nonce. Batch 3 covers the client's root at leaf 0, and the padded root at leaf 1.
	startStamping := func(leafIndex int) string {
		return startFilter(t, source.URL, func(response http.ResponseWriter, request *http.Request) bool {
			root, isRoot := parseRoot(t, request)
			if !isRoot {
				return false
			}
			nonceRoot.CompareAndSwap(nil, &root)
			roots := []protocol.Hash{root, root}
			for range paddingCount {
				roots[1] = protocol.LeafRoot.HashLeaf(roots[1])
			}
			nonceTree, tree := protocol.NewStampsTree([]protocol.Hash{*nonceRoot.Load()}), protocol.NewStampsTree(roots)
			chain := network.BuildChain(3, func(header *protocol.Header) {
				setTime(header)
				switch header.Batch {
				case 2:
					header.StampsRoot = nonceTree.GetRoot()
				case 3:
					header.StampsRoot = tree.GetRoot()
				}
			})
			if root == *nonceRoot.Load() {
				_, _ = response.Write(document.Encode(document.NewRootInclusion(chain[1], protocol.PathChain{nonceTree.BuildPath(0)})))
				return true
			}
			if leafIndex == 1 {
				time.AfterFunc(300*time.Millisecond, func() { close(paddedSent) })
			} else {
				channels.WaitForSignal(request.Context(), paddedSent)
			}
			paths := append(slices.Repeat(protocol.PathChain{{TreeSize: 1}}, leafIndex*paddingCount), tree.BuildPath(leafIndex))
			_, _ = response.Write(document.Encode(document.NewRootInclusion(chain[2], paths)))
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
