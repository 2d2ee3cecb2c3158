package api_test

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

var isolatedStatus = api.NodeStatus{State: document.StateStalled, Reason: "no_quorum", Round: 3, Batch: 2, LeaderlessReason: "no_quorum", IsIsolated: true, IsStale: true}

// simulatedNode is a server on a simulated clock.
type simulatedNode struct {
	*feed.Feed
	t      *testing.T
	server *api.Server
	status atomic.Pointer[api.NodeStatus]
	// provedAge is 0 while no age is proved.
	provedAge atomic.Int64
}

func (node *simulatedNode) setStatus(status api.NodeStatus) {
	node.status.Store(&status)
	node.NotifyArchiveChanged()
	synctest.Wait()
}

func (node *simulatedNode) startGet(target string) func() string {
	return startRequest(node.t.Context(), node.server, "192.0.2.1:1", target, "")
}

// runWithStatus gives test a server on a simulated clock, which has just learned batch 2.
func runWithStatus(t *testing.T, status api.NodeStatus, test func(t *testing.T, node *simulatedNode)) {
	template := apitest.StartNode(t, network, api.Limits{})
	synctest.Test(t, func(t *testing.T) {
		config := template.BuildConfig(template.Archive)
		node := &simulatedNode{Feed: config.Feed, t: t}
		config.GetStatus = func() api.NodeStatus { return *node.status.Load() }
		config.RequestProvedAge = func() (time.Duration, bool) { return time.Duration(node.provedAge.Load()), node.provedAge.Load() > 0 }
		node.server = api.NewServer(config)
		node.PublishCertificate(chain[0])
		node.PublishCertificate(chain[1])
		node.setStatus(status)
		test(t, node)
	})
}

func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func TestStaleNodeAnswersAboutThePresentOnlyIfAllowed(t *testing.T) {
	runWithStatus(t, isolatedStatus, func(t *testing.T, node *simulatedNode) {
		for target, expected := range map[string]string{
			"/v1/batches/latest?": `"batch":2`, "/v1/batches/3?": "batch-not-found", buildTimePath(3, 0) + "&": "batch-not-found", "/v1/rounds/4?": "pending",
			"/v1/batches/2/seal?": `"open"`, "/v1/evidence?": `"accused":[]`, "/v1/evidence/1?": "evidence-not-found",
		} {
			assert.Contains(t, node.startGet(target)(), "catching-up", target)
			response := httptest.NewRecorder()
			node.server.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, target+"allow_stale=true", nil))
			assert.Contains(t, response.Body.String(), expected, target)
			assert.Equal(t, "false", response.Header().Get(document.CurrentHeader), target)
		}
		assert.Contains(t, node.startGet("/v1/export?to=3")(), "catching-up")
		assert.Contains(t, node.startGet("/v1/batches/2")(), `"batch":2`)
		assert.Contains(t, node.startGet("/v1/batches/latest?allow_stale=1")(), "invalid-parameter")

		getLatest := node.startGet("/v1/batches/latest?wait=1m")
		advanceClock(30 * time.Second)
		require.Equal(t, "blocked", getLatest())
		node.PublishCertificate(chain[2])
		node.setStatus(api.NodeStatus{State: document.StateVoting})
		assert.Contains(t, getLatest(), `"batch":3`)
	})
}

func TestOnlyProvedForkLetsStaleNodeServeEmptyEvidenceList(t *testing.T) {
	for state, expected := range map[document.State]string{document.StateHalted: `"accused":[]`, document.StateRecovering: "catching-up"} {
		runWithStatus(t, api.NodeStatus{State: state, IsStale: true, IsForked: true}, func(t *testing.T, node *simulatedNode) {
			assert.Contains(t, node.startGet("/v1/evidence")(), expected, "state=%s", state)
		})
	}
}

func TestIsolatedNodeReportsLeaderlessRounds(t *testing.T) {
	runWithStatus(t, isolatedStatus, func(t *testing.T, node *simulatedNode) {
		assert.Contains(t, node.startGet("/v1/rounds/3")(), `"status":"leaderless","final":false`)
		getStream := node.startGet("/v1/events")
		advanceClock(11 * time.Second)
		node.PublishCertificate(chain[2])
		node.setStatus(api.NodeStatus{State: document.StateVoting})
		advanceClock(6 * time.Second)
		require.Equal(t, "blocked", getStream())
		node.setStatus(api.NodeStatus{IsForked: true})
		const stale = `{"current":false,"batch":2}`
		assert.Equal(t, []string{`"round":3,"status":"leaderless","final":false`, stale, stale, stale, "id: 3", `{"current":true,"batch":3}`, ":"},
			regexp.MustCompile(`(?m)"round":\d+,"status":"leaderless","final":false|\{"current".*|^id: .*|^:$`).FindAllString(getStream(), -1))
	})
}

func TestDetachedNodeEndsStreamsAndWaits(t *testing.T) {
	runWithStatus(t, api.NodeStatus{State: document.StateHalted}, func(t *testing.T, node *simulatedNode) {
		getStream, getWaiting := node.startGet("/v1/events"), node.startGet("/v1/batches/3?wait=1m")
		require.Equal(t, "blocked", getStream())
		node.setStatus(api.NodeStatus{State: document.StateHalted, Round: 3, IsStale: true, IsDetached: true})
		assert.Regexp(t, "^ended event: status", getStream())
		assert.Contains(t, getWaiting(), "catching-up")
		for _, target := range []string{"/v1/batches/latest", "/v1/rounds/3", "/v1/events", "/v1/events?from_batch=3"} {
			assert.Contains(t, node.startGet(target)(), "catching-up", target)
		}
		assert.Regexp(t, "^ended id: 2", node.startGet("/v1/events?from_batch=2")())
	})
}

func TestMaxAgeWaitsForProvedAge(t *testing.T) {
	runWithStatus(t, api.NodeStatus{State: document.StateVoting}, func(t *testing.T, node *simulatedNode) {
		for _, provedAge := range []time.Duration{0, 2*time.Second + 1} {
			node.provedAge.Store(int64(provedAge))
			getLatest := node.startGet("/v1/batches/latest?max_age=2s&allow_stale=true")
			require.Equal(t, "blocked", getLatest())
			advanceClock(2600 * time.Millisecond)
			assert.Regexp(t, "catching-up.*max_age", getLatest())
		}
		assert.Contains(t, node.startGet("/v1/batches/1?max_age=2s")(), `"batch":1`)
		assert.Contains(t, node.startGet("/v1/batches/1?max_age=0s")(), "invalid-parameter")
		getLatest, getLater := node.startGet("/v1/batches/latest?max_age=2s"), node.startGet("/v1/batches/3?max_age=2s")
		node.provedAge.Store(int64(2 * time.Second))
		node.setStatus(api.NodeStatus{State: document.StateVoting})
		assert.Contains(t, getLatest(), `"batch":2`)
		assert.Contains(t, getLater(), "batch-not-found")
	})
}

func TestTimeRequestWaitsAsLongAsRequestedOnSlowNetwork(t *testing.T) {
	runWithStatus(t, api.NodeStatus{State: document.StateStalled, Reason: "network_delay"}, func(t *testing.T, node *simulatedNode) {
		for target, timeout := range map[string]time.Duration{"/v1/time": 2600 * time.Millisecond, "/v1/time?wait=1m": time.Minute, "/v1/time?wait=1s": time.Second} {
			getResponse := node.startGet(target)
			advanceClock(timeout - time.Millisecond)
			require.Equal(t, "blocked", getResponse(), target)
			advanceClock(time.Millisecond)
			assert.Contains(t, getResponse(), "not-included", target)
		}
		assert.Contains(t, node.startGet("/v1/time?wait=61s")(), "invalid-parameter")
	})
}

func TestTimeRequestWithLongWaitOutlastsShorterOutage(t *testing.T) {
	runWithStatus(t, isolatedStatus, func(t *testing.T, node *simulatedNode) {
		assert.Contains(t, node.startGet("/v1/time")(), "no-quorum")
		advanceClock(5 * time.Second)
		assert.Contains(t, node.startGet("/v1/time?wait=4s")(), "no-quorum")
		getResponse := node.startGet("/v1/time?wait=30s")
		advanceClock(29 * time.Second)
		require.Equal(t, "blocked", getResponse())
		advanceClock(time.Second)
		assert.Contains(t, getResponse(), "no-quorum")
	})
}

func TestTimeRequestIsRefusedAtOnceInLongStall(t *testing.T) {
	for expected, status := range map[string]api.NodeStatus{
		"no-quorum.*clock_disagreement": {State: document.StateStalled, Reason: "clock_disagreement"},
		"not-voting.*awaiting_horizon":  {State: document.StateRecovering, Reason: "awaiting_horizon"},
	} {
		runWithStatus(t, status, func(t *testing.T, node *simulatedNode) {
			require.Equal(t, "blocked", node.startGet("/v1/time")())
			advanceClock(3 * time.Second)
			assert.Regexp(t, expected, node.startGet("/v1/time")())
			node.PublishCertificate(chain[2])
			assert.Equal(t, "blocked", node.startGet("/v1/time")())
		})
	}
}

func TestMissingProofOfConvictedMemberIsNotCalledAbsent(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(network.BuildChain(1, func(header *protocol.Header) { header.Convicted.Add(3) })...)
	assertAnswers(t, node, map[string]string{"/v1/evidence": "503 catching-up", "/v1/evidence/3": "503 catching-up", "/v1/evidence/2": "404 evidence-not-found"})
	node.SetStatus(api.NodeStatus{IsCatchingUp: true})
	assertAnswers(t, node, map[string]string{"/v1/evidence/2": "503 catching-up"})
}
