package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestKnownIssueBacklogOfLeavingFirmIsDropped(t *testing.T) {
	const handoverBatch = 24
	runCluster(t, clusterOptions{memberCount: 5, edits: []testnet.Edit{{Rotating: []protocol.MemberID{4}}, {Leaving: []protocol.MemberID{4}}}}, func(c *cluster) {
		leaver := c.firms[4]
		leaver.lastNodeBatch = handoverBatch
		c.startAndWait(c.firms...)
		for range 4 {
			require.Empty(c, leaver.postNewEntries(100, entry.MaxDataSize))
		}
		c.waitUntil("the member has left", func() bool { return leaver.getStatus().State == document.GatewayLeft })
		knownissue.RequireReproduced(c, len(leaver.listDroppedEntries()) > 0)
	})
}
