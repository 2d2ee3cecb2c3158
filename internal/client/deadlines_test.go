package client_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// answerAfter is the result of a memoryTransport that takes delay.
func answerAfter(request *http.Request, delay time.Duration, answer any) (int, []byte) {
	if !waitForAnswerDelay(request, delay) {
		return 0, nil
	}
	return http.StatusOK, document.Encode(answer)
}

// waitForAnswerDelay reports whether request outlasts delay. It creates no expired timer: see minTimerDelay.
func waitForAnswerDelay(request *http.Request, delay time.Duration) bool {
	if delay <= 0 {
		return request.Context().Err() == nil
	}
	select {
	case <-request.Context().Done():
		return false
	case <-time.After(delay):
		return true
	}
}

func TestTruncatedHandoverPagesShareOneTimeout(t *testing.T) {
	rotated := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	for id := range protocol.MemberID(3) {
		_, rotated = rotated.HandOver(testnet.Edit{Rotating: []protocol.MemberID{id}}, nil)
	}
	certificate := renderCertificate(t, rotated, rotated.BuildChain(1, nil)[0])
	transport := func(request *http.Request) (int, []byte) {
		if request.URL.Path != "/v1/handovers" {
			return http.StatusOK, encodeAnswer(request, certificate)
		}
		afterNumber, _ := strconv.ParseUint(request.URL.Query().Get("after"), 10, 32)
		page, delay := document.NewHandovers(rotated.Trust, uint32(afterNumber)), time.Duration(0)
		if request.Host == "slow.invalid" {
			page.Handovers, page.HasMore, delay = page.Handovers[:1], len(page.Handovers) > 1, 4500*time.Millisecond
		}
		return answerAfter(request, delay, page)
	}
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		_, err := newMemoryClient(t, rotated, transport, "slow.invalid", "honest.invalid").GetLatestBatch(t.Context())
		require.NoError(t, err)
		err = newMemoryClient(t, rotated, transport, "slow.invalid", "honest.invalid").Watch(t.Context(), client.WatchOptions{}, func(client.Event) error { return errFinished })
		require.ErrorIs(t, err, errFinished)
		assert.Equal(t, 2*5*time.Second, time.Since(startedAt))
	})
}

func TestAnotherSourcesHandoverIsNoProgress(t *testing.T) {
	slowed := buildSlowedNetwork()
	var nodes *client.Client
	requestCount := 0
	nodes = newMemoryClient(t, slowed, func(*http.Request) (int, []byte) {
		requestCount++
		assert.NoError(t, document.NewHandovers(slowed.Trust, 0).AddToTrustStore(nodes.GetTrustStore()))
		return http.StatusOK, []byte(`{"type":"handovers","handovers":[],"has_more":true}`)
	}, "faulty.invalid")
	require.NoError(t, nodes.FollowHandovers(t.Context()))
	assert.Equal(t, 1, requestCount)
}

func TestConcurrentCallsFetchOneHandoverPageAtATime(t *testing.T) {
	slowed := buildSlowedNetwork()
	certificate := renderCertificate(t, slowed, slowed.BuildChain(1, nil)[0])
	synctest.Test(t, func(t *testing.T) {
		var activeCount atomic.Int32
		nodes := newMemoryClient(t, slowed, func(request *http.Request) (int, []byte) {
			if request.URL.Path != "/v1/handovers" {
				return http.StatusOK, document.Encode(certificate)
			}
			assert.EqualValues(t, 1, activeCount.Add(1))
			defer activeCount.Add(-1)
			return answerAfter(request, 900*time.Millisecond, map[string]any{"type": "handovers", "handovers": make([]struct{}, 2000)})
		}, "faulty.invalid")
		startedAt := time.Now()
		var calls sync.WaitGroup
		for range 16 {
			calls.Go(func() {
				_, err := nodes.GetLatestBatch(t.Context())
				assert.Regexp(t, "objectCount=2001|timeout=5s", err)
			})
		}
		calls.Wait()
		assert.LessOrEqual(t, time.Since(startedAt), 5*time.Second)
	})
}

func TestEveryNodeIsAskedBeforeCallersDeadline(t *testing.T) {
	seal := document.NewFinalSeal(renderCertificate(t, network, chain[2]))
	transport := func(request *http.Request) (int, []byte) {
		return answerAfter(request, map[string]time.Duration{"paused.invalid": time.Hour, "slow.invalid": 1900 * time.Millisecond}[request.Host], seal)
	}
	for _, hosts := range [][]string{{"paused.invalid", "paused.invalid", "honest.invalid"}, {"slow.invalid", "paused.invalid", "paused.invalid"}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, err := newMemoryClient(t, network, transport, hosts...).WaitForSeal(ctx, 1)
			assert.NoError(t, err)
		})
	}
}

// scheduledNetwork certifies a batch every 500 ms from startedAt. The host "faulty.invalid" answers only requests
// for a stream, and sends each certificate computeDelay late. The host "down.invalid" refuses connections.
type scheduledNetwork struct {
	certificates []*document.Certificate
	startedAt    time.Time
	computeDelay func(index int) time.Duration
}

func (scheduled scheduledNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	const period = 500 * time.Millisecond
	isFaulty := request.Host == "faulty.invalid"
	switch {
	case request.Host == "down.invalid":
		return nil, io.ErrUnexpectedEOF
	case request.URL.Path != "/v1/events" && isFaulty:
		<-request.Context().Done()
		return nil, request.Context().Err()
	case request.URL.Path != "/v1/events":
		latest := scheduled.certificates[min(int(time.Since(scheduled.startedAt)/period), len(scheduled.certificates)-1)]
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(document.Encode(latest)))}, nil
	}
	reader, writer := io.Pipe()
	go func() {
		batch, _ := strconv.Atoi(request.URL.Query().Get("from_batch"))
		for request.Context().Err() == nil {
			dueAt := scheduled.startedAt.Add(time.Duration(batch-1) * period)
			if isFaulty {
				dueAt = dueAt.Add(scheduled.computeDelay(batch - 1))
			}
			if batch > len(scheduled.certificates) || time.Now().Before(dueAt) {
				_, _ = io.WriteString(writer, "event: seal\ndata: {}\n\n")
				answerAfter(request, 100*time.Millisecond, nil)
				continue
			}
			_, _ = writer.Write(encodeAnswer(request, scheduled.certificates[batch-1]))
			batch++
		}
		writer.CloseWithError(request.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func TestWatchLeavesLateStream(t *testing.T) {
	var certificates []*document.Certificate
	for _, certificate := range network.BuildChain(41, nil) {
		certificates = append(certificates, renderCertificate(t, network, certificate))
	}
	for name, computeDelay := range map[string]func(int) time.Duration{
		"withheld":       func(index int) time.Duration { return time.Duration(index) * time.Hour },
		"growing delay":  func(index int) time.Duration { return time.Duration(index) * 400 * time.Millisecond },
		"constant delay": func(int) time.Duration { return 1500 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes, startedAt := newMemoryClient(t, network, nil, "down.invalid", "faulty.invalid", "honest.invalid"), time.Now()
				nodes.HTTPClient.Transport = scheduledNetwork{certificates, startedAt, computeDelay}
				_, err := watchUntil(t, nodes, client.WatchOptions{OnRetry: func(err error) { assert.NotContains(t, err.Error(), "honest") }}, 41, nil)
				assert.ErrorIs(t, err, errFinished)
				assert.Equal(t, 20*time.Second, time.Since(startedAt))
			})
		})
	}
}

func TestTimeoutClosesIdleConnections(t *testing.T) {
	t.Parallel()
	const connectionCount = 4
	node := startHonestNode(t, chain[0])
	var isDropping atomic.Bool
	var arrivals, calls sync.WaitGroup
	arrivals.Add(connectionCount)
	nodes := newClient(t, startFaultyNode(t, func(response http.ResponseWriter, request *http.Request) {
		if !isDropping.Load() {
			arrivals.Done()
			arrivals.Wait()
		}
		node.ServeHTTP(response, request)
	}))
	nodes.RequestTimeout = 20 * time.Second
	nodes.HTTPClient.Transport = &http.Transport{MaxIdleConnsPerHost: connectionCount, DialContext: newDroppingDialer(&isDropping)}
	getBatch := func() {
		_, err := nodes.GetBatch(t.Context(), 1)
		assert.NoError(t, err)
	}
	for range connectionCount {
		calls.Go(getBatch)
	}
	calls.Wait()
	isDropping.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := nodes.GetBatch(ctx, 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	getBatch()
}

// The handover that lengthens the period is on the second page.
func TestFullHandoverPageRenewsProbe(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}
	aged := testnet.New(4, 1, parameters)
	for range 512 {
		parameters.MaxTimeErrorMillis ^= 1
		_, aged = aged.HandOver(testnet.Edit{Parameters: &parameters}, nil)
	}
	parameters.PeriodMillis = 10_000
	_, aged = aged.HandOver(testnet.Edit{Parameters: &parameters}, nil)
	certificate := renderCertificate(t, aged, aged.BuildChain(1, nil)[0])
	synctest.Test(t, func(t *testing.T) {
		_, err := newMemoryClient(t, aged, func(request *http.Request) (int, []byte) {
			switch request.URL.Query().Get("after") {
			case "":
				return answerAfter(request, 10*time.Second, certificate)
			case "0":
				time.Sleep(3 * time.Second) // Like the page's verification, which takes no simulated time, it ignores deadlines.
				return http.StatusOK, document.Encode(document.NewHandovers(aged.Trust, 0))
			}
			return answerAfter(request, time.Millisecond, document.NewHandovers(aged.Trust, 512))
		}, "honest.invalid").GetLatestBatch(t.Context())
		assert.NoError(t, err)
	})
}

func TestRotationWaitsForNodeThatDecryptsItsKeyFile(t *testing.T) {
	transport := func(request *http.Request) (int, []byte) { return answerAfter(request, time.Hour, nil) }
	for requestTimeout, expected := range map[time.Duration]time.Duration{0: 30 * time.Second, time.Second: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			network := testnet.New(4, 1, protocol.GetDefaultParameters())
			nodeClient, startedAt := newMemoryClient(t, network, transport, "slow.invalid"), time.Now()
			nodeClient.Token, nodeClient.AllowsCleartextToken, nodeClient.RequestTimeout = "token", true, requestTimeout
			_, err := nodeClient.SubmitRotation(t.Context(), &protocol.Rotation{})
			require.ErrorIs(t, err, context.DeadlineExceeded)
			assert.Equal(t, expected, time.Since(startedAt))
		})
	}
}
