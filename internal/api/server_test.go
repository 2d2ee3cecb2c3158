package api_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	testTimeout  = time.Minute
	pollInterval = 2 * time.Millisecond
)

var (
	network = testnet.New(4, 1, protocol.GetDefaultParameters())
	// chain is longer than the server's memory. Rounds 3 and 4 are leaderless.
	chain = network.BuildChain(300, apitest.FailRoundsBefore(network, 3, 2))
)

// sendRequest returns a short description of the response: the problem type,
// the verified batch or round, or else the body.
func sendRequest(t *testing.T, method, url string, body io.Reader) string {
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	if response.StatusCode == http.StatusOK {
		return describeDocument(data)
	}
	var problem document.Problem
	require.NoError(t, json.Unmarshal(data, &problem), "%s", data)
	assert.Equal(t, document.ProblemMediaType, response.Header.Get("Content-Type"))
	assert.Equal(t, response.StatusCode, problem.Status)
	return fmt.Sprintf("%d %s", problem.Status, strings.TrimPrefix(string(problem.Type), "urn:laketon:problem:"))
}

func describeDocument(data []byte) string {
	if certificate, err := document.VerifyCertificate(network.Trust, data); err == nil {
		return fmt.Sprintf("batch %d", certificate.Batch)
	}
	if round, err := document.ParseRound(network.Trust, data); err == nil {
		return strings.TrimSpace(fmt.Sprintf("round %d %s final=%t %s", round.Round, round.Status, round.IsFinal, round.Reason))
	}
	return strings.TrimSpace(string(data))
}

func getAnswer(t *testing.T, node *apitest.Node, path string) string {
	return sendRequest(t, http.MethodGet, node.URL+path, nil)
}

func assertAnswers(t *testing.T, node *apitest.Node, expectedByPath map[string]string) {
	t.Helper()
	for path, expected := range expectedByPath {
		assert.Equal(t, expected, getAnswer(t, node, path), path)
	}
}

func buildTimePath(batch int, offsetMillis int64) string {
	return "/v1/batches?at=" + document.FormatTime(chain[batch-1].Header.TimeUnixMillis+offsetMillis)
}

func TestLookUpInMemoryAndArchive(t *testing.T) {
	for name, addChain := range map[string]func(*apitest.Node){
		"memory only": func(node *apitest.Node) {
			for _, certificate := range chain[:5] {
				node.PublishCertificate(certificate)
			}
		},
		"archive only": func(node *apitest.Node) { node.StoreCertificates(chain[:5]...) },
		"after restart": func(node *apitest.Node) {
			node.StoreCertificates(chain[:2]...)
			node.PublishCertificate(chain[2])
			node.PublishCertificate(chain[3])
			node.PublishCertificate(chain[4])
		},
	} {
		t.Run(name, func(t *testing.T) {
			node := apitest.StartNode(t, network, api.Limits{})
			addChain(node)
			assertAnswers(t, node, map[string]string{
				"/v1/batches/0":                              "404 batch-not-found",
				"/v1/batches/1":                              "batch 1",
				"/v1/batches/latest":                         "batch 5",
				"/v1/batches/6":                              "404 batch-not-found",
				"/v1/batches/6?wait=1ms":                     "404 batch-not-found",
				buildTimePath(1, -1):                         "404 batch-not-found",
				buildTimePath(1, 0):                          "batch 1",
				buildTimePath(3, -1):                         "batch 2",
				buildTimePath(3, 0):                          "batch 3",
				buildTimePath(5, 498):                        "batch 5",
				buildTimePath(5, 499):                        "404 batch-not-found",
				"/v1/batches?at=2027-01-01T01:00:00.6+01:00": "batch 2",
				"/v1/rounds/2":                               "round 2 certified final=true",
				"/v1/rounds/3":                               "round 3 leaderless final=true superseded",
				"/v1/rounds/4":                               "round 4 leaderless final=true superseded",
				"/v1/rounds/5":                               "round 5 certified final=true",
				"/v1/rounds/8":                               "round 8 pending final=false",
			})
		})
	}
}

func TestLookUpAfterEvictionFromMemory(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain...)
	for _, batch := range []int{3, 44, 45, 46, 300} {
		expected := fmt.Sprintf("batch %d", batch)
		assertAnswers(t, node, map[string]string{
			fmt.Sprintf("/v1/batches/%d", batch):  expected,
			buildTimePath(batch, 0):               expected,
			buildTimePath(batch, -1):              fmt.Sprintf("batch %d", batch-1),
			fmt.Sprintf("/v1/rounds/%d", batch+2): fmt.Sprintf("round %d certified final=true", batch+2),
		})
	}
}

func TestNeverAnswerFromAcrossGap(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[0], chain[1], chain[5])
	assertAnswers(t, node, map[string]string{"/v1/batches/4": "503 catching-up", buildTimePath(4, 0): "503 catching-up", "/v1/rounds/6": "503 catching-up"})
	node.StoreCertificates(chain[2:5]...)
	assertAnswers(t, node, map[string]string{"/v1/batches/4": "batch 4", buildTimePath(4, 0): "batch 4", "/v1/rounds/6": "round 6 certified final=true"})
}

func TestAnswersFollowNodeStatus(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	assertAnswers(t, node, map[string]string{
		"/v1/batches/latest": "404 batch-not-found",
		buildTimePath(1, 0):  "404 batch-not-found",
		"/v1/rounds/1":       "round 1 pending final=false",
		"/readyz":            `{"status":"ok"}`,
		"/v1/genesis":        strings.TrimSpace(string(document.EncodeIndented(apitest.BuildGenesis(network)))),
	})
	node.PublishCertificates(chain[:2]...)
	node.PublishLeaderless(4, "clock_spread")
	node.SetStatus(api.NodeStatus{State: document.StateStalled, Reason: "no quorum", Member: 2, Round: 5, Batch: 2, Coordinator: 3, PeerCount: 1, ClockOffsetMillis: -4, LeaderlessReason: "timeout"})
	assertAnswers(t, node, map[string]string{
		"/v1/status":   `{"state":"stalled","reason":"no quorum","member":2,"round":5,"batch":2,"coordinator":3,"peer_count":1,"clock_offset_ms":-4,"network_id":"` + network.Verifier.NetworkID.String() + `","datagram_peer_count":0,"datagram_blocked_peer_count":0,"missing_batch_count":0}`,
		"/readyz":      "503 not-voting",
		"/healthz":     `{"status":"ok"}`,
		"/v1/rounds/3": "round 3 leaderless final=false no_quorum",
		"/v1/rounds/4": "round 4 leaderless final=false clock_spread",
		"/v1/rounds/5": "round 5 leaderless final=false timeout",
		"/v1/rounds/6": "round 6 pending final=false",
	})
	node.SetStatus(api.NodeStatus{State: document.StateRecovering, IsCatchingUp: true})
	assertAnswers(t, node, map[string]string{"/v1/batches/2": "batch 2", "/v1/batches/latest": "503 catching-up", "/v1/batches/3": "503 catching-up", "/v1/rounds/6": "503 catching-up"})
	node.SetStatus(api.NodeStatus{State: document.StateHalted, IsForked: true})
	for _, path := range []string{"/v1/batches/1", "/v1/batches/latest", buildTimePath(1, 0), "/v1/rounds/1", "/v1/events"} {
		assert.Equal(t, "503 forked", getAnswer(t, node, path), path)
	}
}

func TestRefuseInvalidRequest(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	for _, path := range []string{
		"/v1/batches/x", "/v1/batches/-1", "/v1/batches/9223372036854775808", "/v1/batches", "/v1/batches?at=2027-01-01T00:00:00", "/v1/rounds/0",
		"/v1/batches/1?wait=5", "/v1/batches/1?wait=61s", "/v1/batches/1?wait=-1s", "/v1/batches/1?wait=1s&wait=2s", "/v1/batches/1?wait=%zz",
		"/v1/events?from=1", "/v1/events?from_batch=",
	} {
		assert.Equal(t, "400 invalid-parameter", getAnswer(t, node, path), path)
	}
	assert.Equal(t, "404 unknown-route", getAnswer(t, node, "/v2/status"))
	assert.Equal(t, "405 method-not-allowed", sendRequest(t, http.MethodPost, node.URL+"/v1/status", nil))
	assert.Equal(t, "413 request-too-large", sendRequest(t, http.MethodGet, node.URL+"/v1/status", strings.NewReader("body")))
	assert.Empty(t, sendRequest(t, http.MethodHead, node.URL+"/v1/events", nil))
}

func TestWaitForAnswerWithinLimit(t *testing.T) {
	for path, expected := range map[string]string{
		"/v1/batches/3?":           "batch 3",
		buildTimePath(3, -1) + "&": "batch 2",
		"/v1/rounds/4?":            "round 4 leaderless final=true superseded",
	} {
		node := apitest.StartNode(t, network, api.Limits{MaxWaitingRequests: 1})
		node.PublishCertificates(chain[0])
		answers := make(chan string, 2)
		for range 2 {
			go func() { answers <- getAnswer(t, node, path+"wait=60s") }()
		}
		// The refusal of one request proves that the other is waiting.
		require.Equal(t, "503 overloaded", <-answers)
		assert.Equal(t, "batch 1", getAnswer(t, node, "/v1/batches/1?wait=60s"))
		node.PublishCertificates(chain[1:3]...)
		assert.Equal(t, expected, <-answers)
	}
}

func TestCloseConnectionBeyondLimit(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{MaxConnections: 1})
	first := dialNode(t, node)
	require.True(t, isServed(first))
	require.False(t, isServed(dialNode(t, node)))
	require.NoError(t, first.Close())
	require.Eventually(t, func() bool { return isServed(dialNode(t, node)) }, testTimeout, pollInterval)
}

func isServed(connection net.Conn) bool {
	_, _ = io.WriteString(connection, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	return err == nil && response.Body.Close() == nil
}

func dialNode(t testing.TB, node *apitest.Node) net.Conn {
	connection, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestNumbersAndTimesHaveTheSpellingsOfFlags(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[:100]...)
	assertAnswers(t, node, map[string]string{
		"/v1/batches/0100":                           "batch 100",
		"/v1/batches/1_0?wait=1%20s":                 "batch 10",
		"/v1/batches/0x10":                           "400 invalid-parameter",
		"/v1/rounds/+02":                             "round 2 certified final=true",
		"/v1/batches?at=2027-01-01%2000:00:00.6z":    "batch 2",
		"/v1/batches?at=2027-01-01+01:00:00.6+01:00": "batch 2",
	})
	requireEvents(t, subscribeEvents(t, node, "", "0_99"), listEvents(100, 100)...)
}

func TestInstantHasOneAnswerAfterPeriodIsShortened(t *testing.T) {
	slow := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 2000, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	epoch, fast := slow.HandOver(testnet.Edit{Parameters: &protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}}, nil)
	later, last := fast.BuildChain(3, nil), &epoch[len(epoch)-1].Header
	instant := later[1].Header.TimeUnixMillis
	require.Equal(t, slow.Verifier.ComputeSlotStart(last.TimeUnixMillis), slow.Verifier.ComputeSlotStart(instant))
	node, query := apitest.StartNode(t, slow, api.Limits{}), "?at="+document.FormatTime(instant)
	node.PublishCertificates(epoch...)
	assertAnswers(t, node, map[string]string{"/v1/batches" + query: "404 batch-not-found", "/v1/export" + query: "404 batch-not-found"})
	node.PublishCertificates(later[2])
	assertAnswers(t, node, map[string]string{"/v1/batches" + query: "503 catching-up", "/v1/export" + query: "503 catching-up"})
	node.StoreCertificates(later[:2]...)
	assert.Regexp(t, fmt.Sprintf(`batch\W+%d\b`, later[1].Header.Batch), getAnswer(t, node, "/v1/batches"+query))
}

func TestServerAndReplicaNeedNoKeys(t *testing.T) {
	dependencies, err := exec.Command("go", "list", "-deps", ".", "../replica/...").Output()
	require.NoError(t, err)
	require.Contains(t, string(dependencies), "internal/stamp\n")
	require.Empty(t, regexp.MustCompile(`internal/(consensus|signer)\b`).FindAllString(string(dependencies), -1))
}
