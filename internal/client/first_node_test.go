package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestDigestsReachAnotherNodeOnlyAfterFailure(t *testing.T) {
	certificate := renderCertificate(t, network, chain[0])
	synctest.Test(t, func(t *testing.T) {
		stampHosts := make(chan string, 2)
		nodes := newMemoryClient(t, network, func(request *http.Request) (int, []byte) {
			if request.URL.Path == "/v1/stamps" {
				stampHosts <- request.Host
				return answerAfter(request, time.Hour, nil)
			}
			if request.Host == "own.invalid" {
				return http.StatusNotFound, encodeProblem(document.ProblemBatchNotFound)
			}
			return http.StatusOK, document.Encode(certificate)
		}, "own.invalid", "partner.invalid")
		listAskedHosts := func(timeout time.Duration) (hosts []string) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := nodes.StampDigests(ctx, protocol.Hash{})
			require.ErrorIs(t, err, context.DeadlineExceeded)
			for len(stampHosts) > 0 {
				hosts = append(hosts, <-stampHosts)
			}
			return hosts
		}
		assert.Equal(t, []string{"own.invalid"}, listAskedHosts(time.Second), "with a short deadline")
		_, err := nodes.GetBatch(t.Context(), 1)
		require.NoError(t, err)
		assert.Equal(t, []string{"own.invalid"}, listAskedHosts(time.Second), "after the partner answered a lookup")
		assert.Equal(t, []string{"own.invalid", "partner.invalid"}, listAskedHosts(6*time.Second), "at the request timeout")
		assert.Equal(t, []string{"partner.invalid"}, listAskedHosts(time.Second), "directly after the failure")
		time.Sleep(30 * time.Second)
		assert.Equal(t, []string{"own.invalid"}, listAskedHosts(time.Second), "30 s after the failure")
		time.Sleep(3 * time.Second) // The last request outlives its deadline.
	})
}

func TestStampTimeoutDemotesOnlySilentNode(t *testing.T) {
	for silentHost, expectedHosts := range map[string][]string{"own.invalid": {"second.invalid", "third.invalid", "own.invalid"}, "second.invalid": {"own.invalid", "third.invalid", "second.invalid"}} {
		for _, timeout := range []time.Duration{4 * time.Second, time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				var hosts []string
				nodes := newMemoryClient(t, network, func(request *http.Request) (int, []byte) {
					if request.URL.Path == "/v1/stamps" {
						hosts = append(hosts, request.Host)
					}
					if request.Host == silentHost {
						return answerAfter(request, time.Hour, nil)
					}
					return http.StatusServiceUnavailable, encodeProblem(document.ProblemCatchingUp)
				}, "own.invalid", "second.invalid", "third.invalid")
				for range 2 {
					hosts = nil
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					_, err := nodes.StampDigests(ctx, protocol.Hash{})
					cancel()
					require.Error(t, err)
				}
				assert.Equal(t, expectedHosts, hosts, "timeout=%s", timeout)
			})
		}
	}
}

// renamingTransport replaces the host of each request with the result of resolveHost.
type renamingTransport struct {
	http.RoundTripper
	resolveHost func(*http.Request) string
}

func (transport renamingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	renamed := request.Clone(request.Context())
	renamed.Host = transport.resolveHost(request)
	return transport.RoundTripper.RoundTrip(renamed)
}

// The partner delays one certificate in 16 by 1.1 s, which is too little for the stall timeout. The first node is down for 1 s.
func TestWatchReturnsToFirstNode(t *testing.T) {
	var certificates []*document.Certificate
	for _, certificate := range network.BuildChain(49, nil) {
		certificates = append(certificates, renderCertificate(t, network, certificate))
	}
	computeDelay := func(index int) time.Duration { return map[int]time.Duration{0: 1100 * time.Millisecond}[index%16] }
	for hasBrokenStream, expected := range map[bool]struct {
		failureCount int
		duration     time.Duration
	}{false: {1, 24 * time.Second}, true: {1, 25100 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			nodes, startedAt, failureCount := newMemoryClient(t, network, nil, "own.invalid", "faulty.invalid", "honest.invalid"), time.Now(), 0
			nodes.HTTPClient.Transport = renamingTransport{scheduledNetwork{certificates, startedAt, computeDelay}, func(request *http.Request) string {
				if request.Host == "own.invalid" && (time.Since(startedAt) < time.Second || hasBrokenStream && request.URL.Path == "/v1/events") {
					return "down.invalid"
				}
				return request.Host
			}}
			_, err := watchUntil(t, nodes, client.WatchOptions{OnRetry: func(err error) {
				if errors.Is(err, io.ErrUnexpectedEOF) {
					failureCount++
				}
			}}, 49, nil)
			assert.ErrorIs(t, err, errFinished)
			assert.Equal(t, expected.duration, time.Since(startedAt))
			assert.Equal(t, expected.failureCount, failureCount)
		})
	}
}

func TestGrownPeriodDoesNotDemoteHealthyNode(t *testing.T) {
	slowed := buildSlowedNetwork()
	for _, timeout := range []time.Duration{300 * time.Millisecond, 3200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			nodes := newMemoryClient(t, slowed, func(request *http.Request) (int, []byte) {
				assert.Equal(t, "own.invalid", request.Host, "timeout=%s", timeout)
				if request.URL.Path == "/v1/handovers" {
					return http.StatusOK, document.Encode(document.NewHandovers(slowed.Trust, 0))
				}
				return answerAfter(request, 10*time.Second, nil)
			}, "own.invalid", "partner.invalid")
			for startedAt := time.Now(); time.Since(startedAt) < 6*time.Second; {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				_, err := nodes.StampDigests(ctx, protocol.Hash{})
				cancel()
				assert.ErrorIs(t, err, context.DeadlineExceeded)
			}
			time.Sleep(10 * time.Second) // The last request outlives its deadline.
		})
	}
}
