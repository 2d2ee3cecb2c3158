package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/protocol"
)

func TestOverloadWakesVotingLoopToAddThreads(t *testing.T) {
	t.Setenv(CollectorProcsVariable, "8")
	trust := testnet.New(4, 1, protocol.GetDefaultParameters()).Trust
	synctest.Test(t, func(t *testing.T) {
		getStatus := func() api.NodeStatus { return api.NodeStatus{IsCatchingUp: true} }
		n := &node{inbox: newInbox(), server: api.NewServer(api.Config{Trust: trust, GetStatus: getStatus, Limits: api.Limits{MaxStampRate: 1}})}
		require.NoError(t, n.startCollectorScaling())
		// The second request exceeds the rate.
		for expectedWakeCount := range 2 {
			n.server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/time", nil))
			require.Len(t, n.inbox.wake, expectedWakeCount)
		}
	})
}
