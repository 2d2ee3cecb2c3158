package client_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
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
)

// memoryTransport answers requests without a socket. It returns the status and body of a response, or the status 0 for a lost connection.
type memoryTransport func(request *http.Request) (status int, body []byte)

func (answerRequest memoryTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	status, body := answerRequest(request)
	if status == 0 {
		return nil, cmp.Or(request.Context().Err(), io.ErrUnexpectedEOF)
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(bytes.NewReader(body))}, nil
}

// newMemoryClient returns a client that holds only the genesis of network, and whose nodes are hosts.
func newMemoryClient(t *testing.T, network *testnet.Network, transport memoryTransport, hosts ...string) *client.Client {
	nodeURLs := strings.Split("https://"+strings.Join(hosts, " https://"), " ")
	nodeClient, err := client.New(protocol.NewTrustStoreWithVerifier(network.Genesis, network.Trust.GetVerifier(0)), nodeURLs...)
	require.NoError(t, err)
	nodeClient.HTTPClient.Transport = transport
	return nodeClient
}

func encodeProblem(problemType document.ProblemType) []byte {
	return document.Encode(document.Problem{Type: problemType})
}

func renderCertificate(t *testing.T, network *testnet.Network, certificate *protocol.LeaderCertificate) *document.Certificate {
	rendered, err := document.NewCertificate(network.Trust, certificate)
	require.NoError(t, err)
	return rendered
}

// encodeAnswer returns certificate as the body of a response to request.
func encodeAnswer(request *http.Request, certificate *document.Certificate) []byte {
	if request.URL.Path == "/v1/events" {
		return fmt.Appendf(nil, "event: certificate\ndata: %s\n\n", document.Encode(certificate))
	}
	return document.Encode(certificate)
}

// buildSlowedNetwork returns member set 2 of a network, whose period is 10 s instead of the 500 ms of the genesis.
func buildSlowedNetwork() *testnet.Network {
	parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}
	_, rotated := testnet.New(4, 1, parameters).HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	parameters.PeriodMillis = 10_000
	_, slowed := rotated.HandOver(testnet.Edit{Parameters: &parameters}, nil)
	return slowed
}

func TestTimeoutsFollowCurrentPeriod(t *testing.T) {
	slowed := buildSlowedNetwork()
	certificate := renderCertificate(t, slowed, slowed.BuildChain(1, nil)[0])
	transport := func(request *http.Request) (int, []byte) {
		delay := 10 * time.Second
		if request.Host == "frozen.invalid" {
			delay = time.Hour
		} else if request.URL.Path == "/v1/handovers" {
			return http.StatusOK, document.Encode(document.NewHandovers(slowed.Trust, 0))
		}
		if !waitForAnswerDelay(request, delay) {
			return 0, nil
		}
		return http.StatusOK, encodeAnswer(request, certificate)
	}
	synctest.Test(t, func(t *testing.T) {
		_, err := newMemoryClient(t, slowed, transport, "node.invalid").GetLatestBatch(t.Context())
		assert.NoError(t, err)

		options := client.WatchOptions{OnRetry: func(err error) { t.Fatalf("Watch reconnects: %v", err) }}
		err = newMemoryClient(t, slowed, transport, "node.invalid").Watch(t.Context(), options, func(client.Event) error { return errFinished })
		assert.ErrorIs(t, err, errFinished)

		startedAt := time.Now()
		_, err = newMemoryClient(t, slowed, transport, "frozen.invalid").GetLatestBatch(t.Context())
		assert.ErrorIs(t, err, context.DeadlineExceeded)
		assert.Equal(t, 5*time.Second, time.Since(startedAt))
	})
}

func TestFailedHandoverPageIsNotAnInvalidAnswer(t *testing.T) {
	slowed := buildSlowedNetwork()
	certificate := renderCertificate(t, slowed, slowed.BuildChain(1, nil)[0])
	for _, failureStatus := range []int{0, http.StatusServiceUnavailable} {
		var secondPageCount atomic.Int32
		transport := func(request *http.Request) (int, []byte) {
			page := document.NewHandovers(slowed.Trust, 0)
			switch {
			case request.URL.Path != "/v1/handovers":
				return http.StatusOK, encodeAnswer(request, certificate)
			case request.URL.RawQuery == "after=0":
				page.Handovers, page.HasMore = page.Handovers[:1], true
			case secondPageCount.Add(1) <= 2:
				return failureStatus, encodeProblem(document.ProblemOverloaded)
			}
			return http.StatusOK, document.Encode(page)
		}
		_, err := newMemoryClient(t, slowed, transport, "node.invalid").GetLatestBatch(t.Context())
		assert.ErrorContains(t, err, "fetch handovers")
		assert.NotErrorIs(t, err, client.ErrInvalidAnswer)
		err = newMemoryClient(t, slowed, transport, "node.invalid").Watch(t.Context(), client.WatchOptions{}, func(client.Event) error { return errFinished })
		assert.ErrorIs(t, err, errFinished)
	}
}

func TestWaitsEndWhenEveryNodeHasPrunedTheBatch(t *testing.T) {
	transport := func(request *http.Request) (int, []byte) {
		if request.Host == "down.invalid" {
			return 0, nil
		}
		return http.StatusGone, encodeProblem(document.ProblemBatchPruned)
	}
	for _, waitForBatch := range []func(context.Context, *client.Client) error{
		func(ctx context.Context, nodes *client.Client) error {
			return nodes.Watch(ctx, client.WatchOptions{FromBatch: 1}, func(client.Event) error { return errFinished })
		},
		func(ctx context.Context, nodes *client.Client) error {
			_, err := nodes.WaitForSeal(ctx, 1)
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			assert.ErrorContains(t, waitForBatch(ctx, newMemoryClient(t, network, transport, "a.invalid", "b.invalid")), "batch-pruned")
			assert.NoError(t, ctx.Err())
			// A node that is down may still have the batch.
			assert.ErrorIs(t, waitForBatch(ctx, newMemoryClient(t, network, transport, "a.invalid", "down.invalid")), context.DeadlineExceeded)
		})
	}
}
