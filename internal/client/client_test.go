package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

var (
	network = testnet.New(4, 1, protocol.GetDefaultParameters())
	// Round 3 of chain is leaderless.
	chain = network.BuildChain(8, apitest.FailRoundsBefore(network, 3, 1))
)

func newClient(t *testing.T, nodeURLs ...string) *client.Client {
	nodeClient, err := client.New(network.Trust, nodeURLs...)
	require.NoError(t, err)
	return nodeClient
}

func startHonestNode(t *testing.T, certificates ...*protocol.LeaderCertificate) *apitest.Node {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(certificates...)
	return node
}

func startFaultyNode(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// startConstantNode answers every request with body and then keeps the response open if isStream is set.
func startConstantNode(t *testing.T, body string, isStream bool) string {
	return startFaultyNode(t, func(response http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprint(response, body)
		if isStream {
			_ = http.NewResponseController(response).Flush()
			<-request.Context().Done()
		}
	})
}

func encodeCertificate(t *testing.T, certificate *protocol.LeaderCertificate) string {
	certificateDocument, err := document.NewCertificate(network.Trust, certificate)
	require.NoError(t, err)
	return string(document.Encode(certificateDocument))
}

func getBatchTime(batch int, offsetMillis int64) time.Time {
	return time.UnixMilli(chain[batch-1].Header.TimeUnixMillis + offsetMillis)
}

func TestGetVerifiedAnswers(t *testing.T) {
	nodeClient := newClient(t, startHonestNode(t, chain...).URL+"/")
	status, err := nodeClient.GetStatus(t.Context())
	require.NoError(t, err)
	assert.Equal(t, document.StateVoting, status.State)
	latest, err := nodeClient.GetLatestBatch(t.Context())
	require.NoError(t, err)
	assert.Equal(t, chain[7], latest.GetDecoded())
	for instant, expected := range map[time.Time]uint64{getBatchTime(3, -1): 2, getBatchTime(3, 0): 3, getBatchTime(8, 1): 8} {
		certificate, err := nodeClient.GetBatchAt(t.Context(), instant)
		require.NoError(t, err)
		assert.Equal(t, expected, certificate.Batch)
	}
	for round, expected := range map[uint64]document.RoundStatus{2: document.RoundCertified, 3: document.RoundLeaderless, 10: document.RoundPending} {
		answer, err := nodeClient.GetRound(t.Context(), round)
		require.NoError(t, err)
		assert.Equal(t, expected, answer.Status)
	}
	_, err = nodeClient.GetBatch(t.Context(), 9)
	var problem *document.Problem
	require.ErrorAs(t, err, &problem)
	assert.Equal(t, document.ProblemBatchNotFound, problem.Type)
}

func TestRefuseAnswerToAnotherQuestion(t *testing.T) {
	honest := startHonestNode(t, chain...)
	nodeClient := newClient(t, startFaultyNode(t, func(response http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/v1/rounds/") {
			request.URL.Path = "/v1/rounds/3"
		} else if request.URL.Path != "/v1/batches/3" {
			request.URL.Path, request.URL.RawQuery = "/v1/batches/2", ""
		}
		honest.ServeHTTP(response, request)
	}))
	_, err := nodeClient.GetBatch(t.Context(), 1)
	assert.ErrorContains(t, err, "invalid answer: batch=2, expected 1")
	_, err = nodeClient.GetRound(t.Context(), 2)
	assert.ErrorContains(t, err, "invalid answer: round=3, expected 2")
	for _, instant := range []time.Time{getBatchTime(2, -1), getBatchTime(3, 0)} {
		_, err = nodeClient.GetBatchAt(t.Context(), instant)
		assert.ErrorContains(t, err, "is not the last batch at or before")
	}
}

func TestLatestBatchNeverDecreases(t *testing.T) {
	ahead, behind := startHonestNode(t, chain...), startHonestNode(t, chain[:7]...)
	nodeClient := newClient(t, ahead.URL, behind.URL)
	_, err := nodeClient.GetLatestBatch(t.Context())
	require.NoError(t, err)
	ahead.SetStatus(api.NodeStatus{IsCatchingUp: true})
	_, err = nodeClient.GetLatestBatch(t.Context())
	assert.ErrorContains(t, err, "latest batch=7, expected at least 8")
}

func TestFailOverFromFaultyNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	honest := startHonestNode(t, chain...)
	for expected, faultyURL := range map[string]string{
		"leader=3, expected 0":               startConstantNode(t, strings.Replace(encodeCertificate(t, chain[0]), `"leader":0`, `"leader":3`, 1), false),
		"signerCount=2, expected at least 3": startConstantNode(t, encodeCertificate(t, network.CertifyHeader(&chain[0].Header, 0, 1)), false),
		"size exceeds":                       startConstantNode(t, strings.Repeat(" ", 2*client.MaxResponseSize), true),
		"deadline exceeded":                  startConstantNode(t, "{", true),
		"batch-not-found":                    startHonestNode(t).URL,
		"status=302":                         startFaultyNode(t, http.RedirectHandler(honest.URL+"/v1/batches/1", http.StatusFound).ServeHTTP),
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			_, err := newClient(t, faultyURL).GetBatch(t.Context(), 1)
			assert.ErrorContains(t, err, expected)
			certificate, err := newClient(t, faultyURL, honest.URL).GetBatch(t.Context(), 1)
			require.NoError(t, err)
			assert.Equal(t, chain[0], certificate.GetDecoded())
		})
	}
}

func TestRefuseInvalidNodeURL(t *testing.T) {
	for _, nodeURLs := range [][]string{nil, {"127.0.0.1:7001"}, {"localhost:7001"}, {"http://"}, {"http://node.invalid?x"}} {
		_, err := client.New(network.Trust, nodeURLs...)
		assert.ErrorContains(t, err, "expected", nodeURLs)
	}
}
