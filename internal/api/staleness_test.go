package api_test

import (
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

var isolatedStatus = api.NodeStatus{State: document.StateStalled, Reason: "no_quorum", Round: 3, Batch: 2, LeaderlessReason: "no_quorum", IsIsolated: true}

// runWithStatus gives test a server on a simulated clock, which has just learned batch 2.
func runWithStatus(t *testing.T, status api.NodeStatus, test func(t *testing.T, events *feed.Feed, startGet func(target string) func() string)) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.SetStatus(status)
	synctest.Test(t, func(t *testing.T) {
		config := node.BuildConfig(node.Archive)
		server, events := api.NewServer(config), config.Feed
		events.PublishCertificate(chain[0])
		events.PublishCertificate(chain[1])
		test(t, events, func(target string) func() string { return startRequest(t.Context(), server, "192.0.2.1:1", target, "") })
	})
}

func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func TestStaleNodeRefusesAndEndsStreams(t *testing.T) {
	for _, status := range []api.NodeStatus{isolatedStatus, {State: document.StateHalted, Reason: "disk_failure"}} {
		runWithStatus(t, status, func(t *testing.T, events *feed.Feed, startGet func(string) func() string) {
			getStream, getWaiting := startGet("/v1/events"), startGet("/v1/batches/3?wait=1m")
			events.PublishLeaderless(3, "no_quorum")
			advanceClock(2*time.Second - time.Millisecond)
			require.Contains(t, startGet("/v1/batches/latest")(), `"batch":2`)
			require.Equal(t, "blocked", getStream())

			advanceClock(time.Millisecond)
			assert.Regexp(t, "^ended event: leaderless", getStream())
			assert.Contains(t, getWaiting(), "catching-up")
			for _, target := range []string{
				"/v1/batches/latest", "/v1/batches/3", buildTimePath(3, 0), "/v1/rounds/3", "/v1/batches/2/seal",
				"/v1/events", "/v1/events?from_batch=3", "/v1/evidence", "/v1/evidence/1", "/v1/export?to=3",
			} {
				assert.Contains(t, startGet(target)(), "catching-up", target)
			}
			assert.Contains(t, startGet("/v1/batches/2")(), `"batch":2`)
			assert.Regexp(t, "^ended id: 2", startGet("/v1/events?from_batch=2")())

			events.PublishCertificate(chain[2])
			assert.Contains(t, startGet("/v1/batches/latest")(), `"batch":3`)
		})
	}
}

func TestRemovedMemberEndsStreams(t *testing.T) {
	runWithStatus(t, api.NodeStatus{State: document.StateRecovering, Reason: "not_a_member", IsCatchingUp: true}, func(t *testing.T, _ *feed.Feed, startGet func(string) func() string) {
		getStream := startGet("/v1/events")
		advanceClock(2 * time.Second)
		assert.Equal(t, "ended ", getStream())
	})
}

func TestConnectedNodeWithoutQuorumReportsLeaderlessRounds(t *testing.T) {
	status := isolatedStatus
	status.IsIsolated = false
	runWithStatus(t, status, func(t *testing.T, _ *feed.Feed, startGet func(string) func() string) {
		getStream := startGet("/v1/events")
		advanceClock(time.Hour)
		assert.Equal(t, "blocked", getStream())
		assert.Contains(t, startGet("/v1/rounds/3")(), `"status":"leaderless"`)
		assert.Contains(t, startGet("/v1/batches/latest")(), `"batch":2`)
	})
}

func TestTimeRequestIsRefusedAtOnceInLongStall(t *testing.T) {
	for expected, status := range map[string]api.NodeStatus{
		"no-quorum.*clock_disagreement": {State: document.StateStalled, Reason: "clock_disagreement"},
		"not-voting.*awaiting_horizon":  {State: document.StateRecovering, Reason: "awaiting_horizon"},
	} {
		runWithStatus(t, status, func(t *testing.T, events *feed.Feed, startGet func(string) func() string) {
			require.Equal(t, "blocked", startGet("/v1/time")())
			advanceClock(3 * time.Second)
			assert.Regexp(t, expected, startGet("/v1/time")())
			events.PublishCertificate(chain[2])
			assert.Equal(t, "blocked", startGet("/v1/time")())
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
