package observer_test

import (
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

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const rootsPath = "/v1/stamps/roots"

func TestPaddedPathsDoNotDenyChainedReceipts(t *testing.T) {
	t.Parallel()
	cluster, genesis := startCluster(t)
	member := cluster.Members[0]
	// The honest source answers for a root only after the padding one.
	var answered sync.Map
	getAnswered := func(root protocol.Hash) chan struct{} {
		signal, _ := answered.LoadOrStore(root, make(chan struct{}))
		return signal.(chan struct{})
	}
	startPadding := func(paddingCount int) string {
		return startFilter(t, member.APIURL, func(response http.ResponseWriter, request *http.Request) bool {
			if request.URL.Path != rootsPath {
				return false
			}
			body, _ := io.ReadAll(request.Body)
			parsed, err := document.ParseRootRequest(body)
			if err != nil {
				return sendUnavailable(response)
			}
			root := *parsed.Root
			for range paddingCount {
				root = protocol.LeafRoot.HashLeaf(root)
			}
			answer, err := member.Client.StampRoot(request.Context(), root)
			if paddingCount > 0 {
				time.AfterFunc(50*time.Millisecond, func() { close(getAnswered(*parsed.Root)) })
			} else {
				channels.WaitForSignal(request.Context(), getAnswered(*parsed.Root))
			}
			if err != nil {
				return sendUnavailable(response)
			}
			paths := append(slices.Repeat(protocol.PathChain{{TreeSize: 1}}, paddingCount), answer.Paths...)
			_, _ = response.Write(document.Encode(document.NewRootInclusion(&answer.Certificate, paths)))
			return true
		})
	}
	first := startObserver(t, newConfig(t, genesis, startPadding(0), startPadding(3)))
	requestReceipts(t, startObserver(t, newConfig(t, genesis, first.url)).Client)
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
