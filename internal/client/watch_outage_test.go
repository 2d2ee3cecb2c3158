package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

const outagePeriod = 500 * time.Millisecond

// scriptedTransport serves each event stream with writeStream. memoryTransport answers the other requests.
type scriptedTransport struct {
	memoryTransport
	writeStream func(request *http.Request, sendEvent func(name string, data any))
}

func (transport scriptedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != "/v1/events" {
		return transport.memoryTransport.RoundTrip(request)
	}
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	go transport.writeStream(request, func(name string, data any) { _, _ = writer.Write(sse.AppendEvent(nil, name, document.Encode(data))) })
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func refuseAsStale(*http.Request) (int, []byte) {
	return http.StatusServiceUnavailable, encodeProblem(document.ProblemCatchingUp)
}

func renderChain(t *testing.T, batchCount int) (certificates []*document.Certificate) {
	for _, certificate := range network.BuildChain(batchCount, nil) {
		certificates = append(certificates, renderCertificate(t, network, certificate))
	}
	return certificates
}

// traceWatch watches three nodes from batch 1 to lastBatch, and returns each callback with its time.
func traceWatch(t *testing.T, transport scriptedTransport, lastBatch uint64) (trace []string) {
	nodes, startedAt := newMemoryClient(t, network, nil, "own.invalid", "second.invalid", "third.invalid"), time.Now()
	nodes.HTTPClient.Transport = transport
	appendLine := func(name string, value any) {
		trace = append(trace, fmt.Sprint(time.Since(startedAt), " ", name, "=", value))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := nodes.Watch(ctx, client.WatchOptions{
		FromBatch: 1,
		OnRetry:   func(err error) { appendLine("stalled", errors.Is(err, client.ErrStalled)) },
		OnStatus:  func(status document.StreamStatus) { appendLine("current", status.IsCurrent) },
	}, func(event client.Event) error {
		if event.Certificate == nil {
			appendLine("leaderless", event.Leaderless.Round)
			return nil
		}
		appendLine("batch", event.Certificate.Batch)
		if event.Certificate.Batch == lastBatch {
			return errFinished
		}
		return nil
	})
	require.ErrorIs(t, err, errFinished, trace)
	return trace
}

func TestWatchKeepsStaleStreamThroughOutage(t *testing.T) {
	certificates := renderChain(t, 3)
	synctest.Test(t, func(t *testing.T) {
		actual := traceWatch(t, scriptedTransport{refuseAsStale, func(request *http.Request, sendEvent func(string, any)) {
			sendEvent(document.EventCertificate, certificates[0])
			for range 6 {
				sendEvent(document.EventStatus, document.StreamStatus{Batch: 1})
				sendEvent(document.EventLeaderless, document.NewOpenRound(2, document.RoundLeaderless, "no_quorum"))
				waitForAnswerDelay(request, 5*time.Second)
			}
			// Batch 2 has a time from before the outage, like a repeated header.
			sendEvent(document.EventCertificate, certificates[1])
			sendEvent(document.EventStatus, document.StreamStatus{IsCurrent: true, Batch: 2})
			waitForAnswerDelay(request, outagePeriod)
			sendEvent(document.EventCertificate, certificates[2])
		}}, 3)
		assert.Equal(t, []string{"0s batch=1", "0s current=false", "0s leaderless=2", "30s batch=2", "30s current=true", "30.5s batch=3"}, actual)
	})
}

// The second node presents only the delivered batch, and the third has a later one after 3 s.
func TestWatchLeavesStaleStreamOnlyForLaterBatch(t *testing.T) {
	certificates := renderChain(t, 2)
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		actual := traceWatch(t, scriptedTransport{func(request *http.Request) (int, []byte) {
			if request.Host == "third.invalid" && time.Since(startedAt) >= 3*time.Second {
				return http.StatusOK, document.Encode(certificates[1])
			}
			return http.StatusOK, document.Encode(certificates[0])
		}, func(request *http.Request, sendEvent func(string, any)) {
			if request.Host == "third.invalid" {
				sendEvent(document.EventCertificate, certificates[1])
				return
			}
			sendEvent(document.EventCertificate, certificates[0])
			sendEvent(document.EventStatus, document.StreamStatus{Batch: 1})
		}}, 2)
		assert.Equal(t, []string{"0s batch=1", "0s current=false", "3s stalled=true", "3s batch=2"}, actual)
	})
}

func TestWatchLeavesStaleStreamThatFallsSilent(t *testing.T) {
	certificates := renderChain(t, 2)
	synctest.Test(t, func(t *testing.T) {
		actual := traceWatch(t, scriptedTransport{refuseAsStale, func(request *http.Request, sendEvent func(string, any)) {
			if request.Host == "own.invalid" {
				sendEvent(document.EventStatus, document.StreamStatus{})
				return
			}
			sendEvent(document.EventCertificate, certificates[0])
			sendEvent(document.EventCertificate, certificates[1])
		}}, 2)
		assert.Equal(t, []string{"0s current=false", "7s stalled=true", "7s batch=1", "7s current=true", "7s batch=2"}, actual)
	})
}

// The first node delivers a batch every three periods, and surrounds each with status events.
func TestStatusEventsDoNotExcuseSlowDelivery(t *testing.T) {
	certificates := renderChain(t, 8)
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		actual := traceWatch(t, scriptedTransport{func(request *http.Request) (int, []byte) {
			return answerAfter(request, 100*time.Millisecond, certificates[7])
		}, func(request *http.Request, sendEvent func(string, any)) {
			fromBatch, _ := strconv.Atoi(request.URL.Query().Get("from_batch"))
			for _, certificate := range certificates[fromBatch-1:] {
				if request.Host == "own.invalid" {
					waitForAnswerDelay(request, 3*outagePeriod)
					sendEvent(document.EventStatus, document.StreamStatus{})
					sendEvent(document.EventStatus, document.StreamStatus{IsCurrent: true})
				}
				sendEvent(document.EventCertificate, certificate)
			}
		}}, 8)
		assert.LessOrEqual(t, time.Since(startedAt), 4*time.Second, actual)
	})
}

// keepStale reports until the end of request that the node is stale.
func keepStale(request *http.Request, sendEvent func(string, any)) {
	for request.Context().Err() == nil {
		sendEvent(document.EventStatus, document.StreamStatus{})
		waitForAnswerDelay(request, time.Second)
	}
}

// Only the second node streams the batches. The third presents them first, and sends no event.
func TestWatchReachesNodeBetweenStaleAndSilentOnes(t *testing.T) {
	certificates := renderChain(t, 1)
	synctest.Test(t, func(t *testing.T) {
		traceWatch(t, scriptedTransport{func(request *http.Request) (int, []byte) {
			if request.Host == "third.invalid" {
				return http.StatusOK, document.Encode(certificates[0])
			}
			return refuseAsStale(request)
		}, func(request *http.Request, sendEvent func(string, any)) {
			switch request.Host {
			case "own.invalid":
				keepStale(request, sendEvent)
			case "second.invalid":
				sendEvent(document.EventCertificate, certificates[0])
			}
		}}, 1)
	})
}

// The partner answers only one request: it is stale, or it has restarted and names no latest batch.
func TestWatchTakesLaterBatchFromStalePartner(t *testing.T) {
	certificates := renderChain(t, 1)
	for _, answeredURI := range []string{"/v1/batches/latest?allow_stale=true", "/v1/batches/1"} {
		synctest.Test(t, func(t *testing.T) {
			traceWatch(t, scriptedTransport{func(request *http.Request) (int, []byte) {
				if request.Host == "second.invalid" && request.URL.RequestURI() == answeredURI {
					return http.StatusOK, document.Encode(certificates[0])
				}
				return refuseAsStale(request)
			}, func(request *http.Request, sendEvent func(string, any)) {
				if request.Host == "second.invalid" {
					sendEvent(document.EventCertificate, certificates[0])
				}
				keepStale(request, sendEvent)
			}}, 1)
		})
	}
}

// The only URL is a load balancer, which routes every request after the first stream to a current node.
func TestWatchFollowsLoadBalancerFromStaleNode(t *testing.T) {
	certificates := renderChain(t, 2)
	synctest.Test(t, func(t *testing.T) {
		var isRerouted atomic.Bool
		nodes := newMemoryClient(t, network, nil, "own.invalid")
		nodes.HTTPClient.Transport = scriptedTransport{func(*http.Request) (int, []byte) {
			return http.StatusOK, document.Encode(certificates[1])
		}, func(request *http.Request, sendEvent func(string, any)) {
			if isRerouted.Swap(true) {
				sendEvent(document.EventCertificate, certificates[0])
			}
			keepStale(request, sendEvent)
		}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, nodes.Watch(ctx, client.WatchOptions{FromBatch: 1}, func(client.Event) error { return errFinished }), errFinished)
	})
}

// No time request succeeds. The last of four certificates is checked at the given age.
func TestConfirmCurrentFollowsSlowPace(t *testing.T) {
	const slow, outage = 3 * outagePeriod, 12 * time.Second
	for _, test := range []struct {
		intervals [3]time.Duration
		age       time.Duration
		expected  bool
	}{
		{[3]time.Duration{slow, slow, slow}, slow, true},
		{[3]time.Duration{slow, slow, slow}, 3 * slow, false},
		{[3]time.Duration{outage, outage, outagePeriod}, 2 * slow, false},
		{[3]time.Duration{outage, outage, outage}, outage / 2, false},
	} {
		var certificates []*document.Certificate
		for _, certificate := range network.BuildChain(len(test.intervals)+1, func(header *protocol.Header) {
			if header.Batch > 1 {
				header.TimeUnixMillis += (test.intervals[header.Batch-2] - outagePeriod).Milliseconds()
			}
		}) {
			certificates = append(certificates, renderCertificate(t, network, certificate))
		}
		last := certificates[len(test.intervals)]
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(time.UnixMilli(last.TimeUnixMillis).Add(test.age)))
			nodes := newMemoryClient(t, network, nil, "own.invalid")
			nodes.HTTPClient.Transport = scriptedTransport{refuseAsStale, func(_ *http.Request, sendEvent func(string, any)) {
				for _, certificate := range certificates {
					sendEvent(document.EventCertificate, certificate)
				}
			}}
			require.ErrorIs(t, nodes.Watch(t.Context(), client.WatchOptions{FromBatch: 1}, func(event client.Event) error {
				if event.Certificate.Batch < last.Batch {
					return nil
				}
				return errFinished
			}), errFinished)
			actual, _ := nodes.ConfirmCurrent(t.Context(), last)
			require.Equal(t, test.expected, actual, "%+v", test)
		})
	}
}
