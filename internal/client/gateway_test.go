package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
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

type scriptedAnswer struct {
	expectedURI string
	status      int
	body        string
}

func newGatewayNetwork() *testnet.Network {
	parameters := protocol.GetDefaultParameters().UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
	parameters.MaxBatchMiB = 8
	return testnet.New(4, 1, parameters)
}

func startScriptedGateway(t *testing.T, answers ...scriptedAnswer) *client.Gateway {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		answer := answers[min(int(requestCount.Add(1)), len(answers))-1]
		assert.Equal(t, answer.expectedURI, request.RequestURI)
		assert.Equal(t, "Bearer secret", request.Header.Get("Authorization"))
		response.WriteHeader(answer.status)
		_, _ = io.WriteString(response, answer.body)
	}))
	t.Cleanup(func() {
		server.Close()
		assert.EqualValues(t, len(answers), requestCount.Load())
	})
	nodes, err := client.New(newGatewayNetwork().Trust, server.URL)
	require.NoError(t, err)
	nodes.RequestTimeout = time.Minute
	gateway, err := nodes.NewGateway(server.URL, "secret\n")
	require.NoError(t, err)
	return gateway
}

func formatEntryLine(batch, index int) string {
	return fmt.Sprintf(`{"type":"entry","batch":%d,"index":%d,"key":"%[1]d-%[2]d","data":"ab"}`+"\n", batch, index)
}

func formatBatchLine(batch, entryCount int) string {
	return fmt.Sprintf(`{"type":"batch","batch":%d,"status":"sealed","entry_count":%d}`+"\n", batch, entryCount)
}

func TestReadStreamResumesAtInterruptedBatch(t *testing.T) {
	gateway := startScriptedGateway(t,
		scriptedAnswer{"/v1/stream?from_batch=5", 200, formatEntryLine(5, 0) + formatBatchLine(5, 1) + formatEntryLine(6, 0) + `{"type":"ent`},
		scriptedAnswer{"/v1/stream?from_batch=6", 503, `{"type":"urn:laketon:problem:catching-up"}`},
		scriptedAnswer{"/v1/stream?from_batch=6", 200, formatEntryLine(6, 0) + formatEntryLine(6, 1) + formatBatchLine(6, 2) + formatBatchLine(7, 0)})
	var keys []string
	errDone := errors.New("done")
	require.ErrorIs(t, gateway.ReadStream(t.Context(), 5, func(batch *client.EntryBatch) error {
		for _, entry := range batch.Entries {
			keys = append(keys, entry.Key)
		}
		if batch.Batch == 7 {
			return errDone
		}
		return nil
	}), errDone)
	require.Equal(t, []string{"5-0", "6-0", "6-1"}, keys)
}

func TestReadStreamRefusesGaps(t *testing.T) {
	for _, body := range []string{formatBatchLine(6, 0), formatEntryLine(5, 1), formatEntryLine(5, 0) + formatBatchLine(5, 2), "[\n", strings.Repeat(" ", 1<<17)} {
		gateway := startScriptedGateway(t, scriptedAnswer{"/v1/stream?from_batch=5", 200, body})
		err := gateway.ReadStream(t.Context(), 5, func(*client.EntryBatch) error { return errors.New("delivered") })
		require.ErrorIs(t, err, client.ErrInvalidAnswer, "%.100s", body)
	}
}

func TestPostEntriesRetriesOnlyTransientRefusals(t *testing.T) {
	gateway := startScriptedGateway(t,
		scriptedAnswer{"/v1/entries", 503, `{"type":"urn:laketon:problem:overloaded"}`},
		scriptedAnswer{"/v1/entries", 503, `{"type":"urn:laketon:problem:not-final"}`},
		scriptedAnswer{"/v1/entries", 200, `{"entries":[{"key":"a","status":"final","batch":3,"index":2,"sequence":1}]}`},
		scriptedAnswer{"/v1/entries", 409, `{"type":"urn:laketon:problem:key-conflict"}`},
		scriptedAnswer{"/v1/entries", 200, `{"entries":[]}`},
		scriptedAnswer{"/v1/entries", 200, `{"entries":[{"key":"b","status":"final","batch":3,"index":2,"sequence":1}]}`},
		scriptedAnswer{"/v1/entries", 200, `{"entries":[{"key":"a","status":"pending"}]}`},
		scriptedAnswer{"/v1/entries", 202, `{"entries":[{"key":"a","status":"pending"}]}`})
	request := document.EntriesRequest{Entries: []document.PostedEntry{{Key: "a"}}}
	states, err := gateway.PostEntries(t.Context(), request)
	require.NoError(t, err)
	expected := document.EntryState{Key: "a", Status: document.EntryFinal, Batch: new(uint64(3)), Index: new(uint32(2)), Sequence: new(uint64(1))}
	require.Equal(t, []document.EntryState{expected}, states)
	_, err = gateway.PostEntries(t.Context(), request)
	require.Equal(t, &document.Problem{Type: document.ProblemKeyConflict, Status: 409}, err)
	for range 3 {
		_, err = gateway.PostEntries(t.Context(), request)
		require.ErrorIs(t, err, client.ErrInvalidAnswer)
	}
	states, err = gateway.QueueEntries(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []document.EntryState{{Key: "a", Status: document.EntryPending}}, states)
}

func TestGetProofRefusesOtherOrAlteredEntry(t *testing.T) {
	valid := string(document.Encode(document.NewEntryProof(newGatewayNetwork().BuildEntryProof())))
	gateway := startScriptedGateway(t,
		scriptedAnswer{"/v1/batches/1/entries/2/proof?wait=0ms", 200, valid},
		scriptedAnswer{"/v1/batches/1/entries/3/proof?wait=0ms", 200, valid},
		scriptedAnswer{"/v1/batches/1/entries/2/proof?wait=0ms", 200, strings.Replace(valid, "payment-2", "payment-3", 1)})
	proof, err := gateway.GetProof(t.Context(), 1, 2, 0)
	require.NoError(t, err)
	require.Equal(t, "amount=2", string(proof.Data))
	for _, index := range []uint32{3, 2} {
		_, err = gateway.GetProof(t.Context(), 1, index, 0)
		require.ErrorIs(t, err, client.ErrInvalidAnswer)
	}
}

func TestPostEntriesStopsAtProxyRefusal(t *testing.T) {
	gateway := startScriptedGateway(t, scriptedAnswer{"/v1/entries", 502, "<html>"}, scriptedAnswer{"/v1/entries", 429, "<html>"}, scriptedAnswer{"/v1/entries", 413, "<html>"})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := gateway.PostEntries(ctx, document.EntriesRequest{})
	require.ErrorContains(t, err, "status=413")
	require.NoError(t, ctx.Err())
}

func TestPostEntriesExtendsTimeoutForSlowUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newMemoryClient(t, network, func(request *http.Request) (int, []byte) {
			return answerAfter(request, 12*time.Second+document.FinalityTimeout, &document.EntriesResponse{})
		}, "own.invalid")
		nodes.AllowsCleartextToken, nodes.RequestTimeout = true, 5*time.Second
		gateway, err := nodes.NewGateway("http://gateway.invalid", "secret")
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute+3*document.FinalityTimeout)
		defer cancel()
		_, err = gateway.PostEntries(ctx, document.EntriesRequest{})
		require.NoError(t, err)
	})
}

func TestGatewayCallsWorkWithUnencryptedHTTP2Transport(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, "{}") }))
	defer server.Close()
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	nodes := newClient(t, server.URL)
	nodes.HTTPClient.Transport = &http.Transport{Protocols: &protocols}
	gateway, err := nodes.NewGateway(server.URL, "secret")
	require.NoError(t, err)
	_, err = gateway.GetStatus(t.Context())
	require.NoError(t, err)
	require.False(t, protocols.HTTP1(), "the nodes' transport must not change")
}

// The server stands for a TCP load balancer whose first connection leads to a standby.
func TestSignForGatewayLeavesConnectionToStandby(t *testing.T) {
	for _, usesHTTP2 := range []bool{false, true} {
		var standbyAddress atomic.Pointer[string]
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if standbyAddress.CompareAndSwap(nil, &request.RemoteAddr); *standbyAddress.Load() == request.RemoteAddr {
				response.WriteHeader(http.StatusServiceUnavailable)
				_, _ = response.Write(encodeProblem(document.ProblemNotVoting))
			} else {
				response.WriteHeader(http.StatusTeapot)
			}
		}))
		server.EnableHTTP2 = usesHTTP2
		server.StartTLS()
		nodes := newClient(t, server.URL)
		nodes.HTTPClient, nodes.Token = server.Client(), "secret"
		var err error
		for range 3 {
			_, err = nodes.SignForGateway(t.Context(), protocol.GatewayRun, 1, protocol.Hash{})
		}
		server.Close()
		require.ErrorContains(t, err, "status=418", "usesHTTP2=%t", usesHTTP2)
	}
}

func TestWaitForNextBatchIgnoresGatewayThatCatchesUp(t *testing.T) {
	gateway := startScriptedGateway(t,
		scriptedAnswer{"/v1/status", 200, `{"state":"catching-up","applied_batch":0}`}, scriptedAnswer{"/v1/status", 200, `{"state":"ready","applied_batch":7}`})
	batch, err := gateway.WaitForNextBatch(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 8, batch)
}
