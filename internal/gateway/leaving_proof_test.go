package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// Each proof is requested first from a peer that repeats the previous one, which is valid.
func TestFormerMemberRefusesValidProofOfAnotherEntry(t *testing.T) {
	slowtest.SkipIfShort(t)
	const handoverBatch = 24
	edits := []testnet.Edit{{Rotating: []protocol.MemberID{0}}, {Leaving: []protocol.MemberID{4}}}
	runCluster(t, clusterOptions{memberCount: 5, edits: edits}, func(c *cluster) {
		leaver := c.firms[4]
		leaver.lastNodeBatch = handoverBatch
		var latest, replayed atomic.Pointer[[]byte]
		for _, other := range c.firms[:4] {
			other.wrapRoute(peer.GetProof, func(ctx context.Context, request *peer.Request, handler peer.Handler) ([]byte, error) {
				if answer := replayed.Swap(nil); answer != nil {
					return *answer, nil
				}
				answer, err := handler(ctx, request)
				if err == nil {
					latest.Store(&answer)
				}
				return answer, err
			})
		}
		c.startAndWait(c.firms...)
		for range 2 {
			require.Empty(c, leaver.postNewEntries(200, entry.MaxDataSize))
		}
		c.waitUntil("the member has left", func() bool { return leaver.getStatus().State == document.GatewayLeft })
		for _, requested := range [][2]uint64{{handoverBatch - 4, 0}, {handoverBatch - 4, 1}, {handoverBatch - 3, 1}} {
			replayed.Store(latest.Swap(nil))
			var encoded json.RawMessage
			require.Empty(c, leaver.callAPI(http.MethodGet, fmt.Sprintf("/v1/batches/%d/entries/%d/proof?wait=20s", requested[0], requested[1]), nil, &encoded))
			proof, err := document.VerifyEntryProof(c.chain.sets[0].Trust, encoded)
			require.NoError(c, err)
			require.Equal(c, requested, [2]uint64{proof.Batch, uint64(proof.Index)})
			require.NotNil(c, latest.Load(), "a peer must have supplied the proof")
		}
	})
}
