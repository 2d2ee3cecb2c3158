package observer_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func (running *runningObserver) fetchAnswer(t require.TestingT, path string) string {
	response, err := http.Get(running.url + path)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return string(body)
}

func (running *runningObserver) waitForStall(t *testing.T, batch uint64) {
	waitUntil(t, func(t *assert.CollectT) {
		status, err := running.GetStatus(context.Background())
		require.NoError(t, err)
		require.Equal(t, []any{document.StateStalled, batch}, []any{status.State, status.Batch})
	})
}

// requireCatchUpUntil requires that the observer, at batch, is catching up before endSilence and not after it.
func (running *runningObserver) requireCatchUpUntil(t *testing.T, batch uint64, endSilence func()) {
	const path, refusal = "/v1/time?nonce=00&wait=10ms", "has not yet learned the current batch"
	running.waitForStall(t, batch)
	// After four periods the observer is idle, which alone would end its catch-up.
	time.Sleep(2500 * time.Millisecond)
	require.Contains(t, running.fetchAnswer(t, path), refusal)
	endSilence()
	waitUntil(t, func(t *assert.CollectT) {
		answer := running.fetchAnswer(t, path)
		require.NotContains(t, answer, "catching-up")
		require.NotContains(t, answer, "invalid-parameter")
	})
	running.waitForStall(t, 5)
}

func TestObserverIsCatchingUpUntilSourceHasAnswered(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	source := startSource(t, network, network.BuildChain(5, nil))
	var isAnswering atomic.Bool
	running := startObserver(t, newConfig(t, apitest.BuildGenesis(network), startFilter(t, source.URL, func(http.ResponseWriter, *http.Request) bool { return !isAnswering.Load() })))
	running.requireCatchUpUntil(t, 0, func() { isAnswering.Store(true) })
}

func TestObserverIsCatchingUpUntilRestartedSourceHasCaughtUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	genesis, source := apitest.BuildGenesis(network), startSource(t, network, network.BuildChain(5, nil))
	configuration := newConfig(t, genesis, source.URL)
	upstream := startObserver(t, configuration)
	upstream.waitForStall(t, 5)
	upstream.stop()
	var isAnswering atomic.Bool
	configuration.NodeURLs = []string{startFilter(t, source.URL, func(http.ResponseWriter, *http.Request) bool { return !isAnswering.Load() })}
	running := startObserver(t, newConfig(t, genesis, startObserver(t, configuration).url))
	running.requireCatchUpUntil(t, 5, func() { isAnswering.Store(true) })
}

func TestObserverIsCatchingUpUntilEverySourceWasAsked(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	chain := network.BuildChain(5, nil)
	isAnswering := make(chan struct{})
	var hasTimedOut atomic.Bool
	slowURL := startFilter(t, startSource(t, network, chain).URL, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/v1/status" {
			select {
			case <-isAnswering:
			case <-request.Context().Done():
				hasTimedOut.Store(true)
			}
		}
		return false
	})
	running := startObserver(t, newConfig(t, apitest.BuildGenesis(network), startSource(t, network, chain[:2]).URL, slowURL))
	running.waitForStall(t, 2)
	fetchStatus := func(t require.TestingT) string { return running.fetchAnswer(t, "/v1/status") }
	// The observer is idle after four periods, and the request to the slow source has a timeout of 5 s.
	time.Sleep(2500 * time.Millisecond)
	require.True(t, strings.Contains(fetchStatus(t), "catching_up") || hasTimedOut.Load())
	close(isAnswering)
	running.waitForStall(t, 5)
	waitUntil(t, func(t *assert.CollectT) { require.NotContains(t, fetchStatus(t), "catching_up") })
}

func TestObserverIsCatchingUpBehindStartingObserver(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	source := startSource(t, network, network.BuildChain(5, nil))
	upstream := startObserver(t, newConfig(t, apitest.BuildGenesis(network), startFilter(t, source.URL, func(http.ResponseWriter, *http.Request) bool { return true })))
	running := startObserver(t, newConfig(t, apitest.BuildGenesis(network), upstream.url))
	running.waitForStall(t, 0)
	time.Sleep(2500 * time.Millisecond)
	require.Contains(t, running.fetchAnswer(t, "/v1/time?nonce=00"), "has not yet learned the current batch")
}

func TestObserverDeniesBatchesOnlyAfterItWasCurrent(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network, times, stampsRoots := newNetwork(), []int64{time.Now().Add(-time.Hour).UnixMilli()}, make([]protocol.Hash, 1)
	buildChain := func() []*protocol.LeaderCertificate {
		return network.BuildChain(len(times), func(header *protocol.Header) {
			header.TimeUnixMillis, header.StampsRoot = times[header.Batch-1], stampsRoots[header.Batch-1]
		})
	}
	// Each pass of the loop below covers the nonce of one waiting request, and sends it the certificate.
	type timeRequest struct {
		stampsRoot  protocol.Hash
		certificate chan *protocol.LeaderCertificate
	}
	source, requests := startSource(t, network, buildChain()), make(chan timeRequest)
	running := startObserver(t, newConfig(t, apitest.BuildGenesis(network), startFilter(t, source.URL, func(response http.ResponseWriter, request *http.Request) bool {
		leaf, isTimeRequest := parseNonce(request)
		if isTimeRequest {
			waiting := timeRequest{computeStampsRoot(leaf), make(chan *protocol.LeaderCertificate, 1)}
			select {
			case requests <- waiting:
				sendReceipt(t, response, network, <-waiting.certificate, leaf)
			case <-time.After(time.Second):
				sendUnavailable(response)
			}
		}
		return isTimeRequest
	})))
	running.waitForStall(t, 1)
	require.Contains(t, running.fetchAnswer(t, "/v1/batches/9999?allow_stale=true"), "catching-up", "the source may lag")
	for !strings.Contains(running.fetchAnswer(t, "/v1/batches/9999"), "batch-not-found") {
		require.Less(t, len(times), epochLength)
		waiting := timeRequest{certificate: make(chan *protocol.LeaderCertificate, 1)}
		select {
		case waiting = <-requests:
		default:
		}
		times, stampsRoots = append(times, time.Now().UnixMilli()), append(stampsRoots, waiting.stampsRoot)
		latest := buildChain()[len(times)-1]
		source.PublishCertificates(latest)
		waiting.certificate <- latest
		time.Sleep(500 * time.Millisecond)
	}
	running.waitForStall(t, uint64(len(times)))
	require.Contains(t, running.fetchAnswer(t, "/v1/batches/9999?allow_stale=true"), "batch-not-found")
}

func TestFaultySourceDoesNotProlongCatchUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	honestURL := startSource(t, network, network.BuildChain(5, nil)).URL
	faultyURL := startFilter(t, honestURL, func(response http.ResponseWriter, request *http.Request) bool {
		switch {
		case request.URL.Path == "/v1/status":
			_ = json.NewEncoder(response).Encode(document.Status{NetworkID: network.Verifier.NetworkID, State: document.StateVoting, Batch: 1 << 40})
		case strings.HasPrefix(request.URL.Path, "/v1/batches/"):
			time.Sleep(time.Second)
			response.Header().Set("Content-Type", "application/problem+json")
			response.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(response).Encode(document.Problem{Type: document.ProblemCatchingUp, Status: http.StatusServiceUnavailable})
		default:
			return false
		}
		return true
	})
	running := startObserver(t, newConfig(t, apitest.BuildGenesis(network), honestURL, faultyURL))
	running.waitForStall(t, 5)
	waitUntil(t, func(t *assert.CollectT) { require.NotContains(t, running.fetchAnswer(t, "/v1/status"), "catching_up") })
}
