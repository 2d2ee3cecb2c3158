package api_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

func TestStaleNodeDoesNotCallRepeatedSealOpen(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	node := apitest.StartNode(t, network, api.Limits{})
	node.SignSeal = signFirstSeal
	node.PublishCertificates(chain[0])
	require.Equal(t, "open", putSeal(t, node, 1, protocol.Hash{1}, "Bearer "+apitest.Token))
	node.SetStatus(isolatedStatus)
	require.Equal(t, "503 catching-up", getAnswer(t, node, "/v1/batches/1/seal?wait=1m"))
	require.Equal(t, "503", putSeal(t, node, 1, protocol.Hash{1}, "Bearer "+apitest.Token))
}

func TestStaleNodeHoldsSealRequestUntilCurrent(t *testing.T) {
	for name, heldCount := range map[string]int{"missing_batch": 0, "held_batch": 1} {
		t.Run(name, func(t *testing.T) {
			node := apitest.StartNode(t, network, api.Limits{})
			var signatureCount atomic.Int32
			node.SignSeal = func(ctx context.Context, batch uint64, digest protocol.Hash) (protocol.SealClaim, error) {
				signatureCount.Add(1)
				return signFirstSeal(ctx, batch, digest)
			}
			node.PublishCertificates(chain[:heldCount]...)
			node.SetStatus(isolatedStatus)
			defer time.AfterFunc(200*time.Millisecond, func() {
				node.PublishCertificates(chain[heldCount:1]...)
				node.SetStatus(api.NodeStatus{})
			}).Stop()
			require.Equal(t, "open", putSeal(t, node, 1, protocol.Hash{1}, "Bearer "+apitest.Token))
			require.EqualValues(t, 1, signatureCount.Load())
		})
	}
}

func TestLaggingNodeDoesNotCallOverdueSealOpen(t *testing.T) {
	for index, expected := range []string{"open", "503", "503"} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(time.UnixMilli(chain[0].Header.TimeUnixMillis)) + time.Duration(index%2)*time.Minute)
			node := apitest.StartNode(t, network, api.Limits{})
			node.SignSeal = signFirstSeal
			node.PublishCertificates(chain[0])
			// In the last case, the wall clock is one minute slow.
			node.SetStatus(api.NodeStatus{IsCatchingUp: true, ClockOffsetMillis: int64(index/2) * -60_000})
			for range 2 {
				require.Equal(t, expected, putSeal(t, node, 1, protocol.Hash{1}, "Bearer "+apitest.Token))
			}
			require.Equal(t, "409", putSeal(t, node, 1, protocol.Hash{2}, "Bearer "+apitest.Token), "the first seal must have been signed")
		})
	}
}

func signFirstSeal(_ context.Context, _ uint64, digest protocol.Hash) (protocol.SealClaim, error) {
	return protocol.SealClaim{Digest: digest, Signature: network.SignStatement(chain[0].Header.BuildSealStatement(digest), 0).Signature}, nil
}
