package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func (f *firm) listDroppedEntries() (dropped []document.PostedEntry) {
	for {
		var page document.QueuePage
		require.Empty(f, f.callAPI(http.MethodGet, fmt.Sprint("/v1/queue?offset=", len(dropped)), nil, &page))
		require.Equal(f, document.EntryDropped, page.Status)
		if dropped = append(dropped, page.Entries...); len(dropped) >= page.TotalCount {
			return dropped
		}
	}
}

func TestEachEntryOfLeavingFirmIsFinalOrListedAsDropped(t *testing.T) {
	const handoverBatch = 24
	for _, backlogCount := range []int{1, 400} {
		t.Run(fmt.Sprint("backlogCount=", backlogCount), func(t *testing.T) {
			edits := []testnet.Edit{{Rotating: []protocol.MemberID{4}}, {Leaving: []protocol.MemberID{4}}}
			runCluster(t, clusterOptions{memberCount: 5, edits: edits}, func(c *cluster) {
				leaver := c.firms[4]
				leaver.lastNodeBatch, leaver.expectedRefusal = handoverBatch, document.ProblemMemberLeaving
				c.startAndWait(c.firms...)
				for range backlogCount {
					require.Empty(c, leaver.postNewEntries(1, entry.MaxDataSize))
				}
				c.postForPeriods(handoverBatch)
				finalKeys := c.firms[0].listFinalKeys(leaver.member)
				require.Equal(c, listKeys(leaver.acknowledged[:len(finalKeys)]), finalKeys)
				expected := append([]document.PostedEntry(nil), leaver.acknowledged[len(finalKeys):]...)
				require.Equal(c, backlogCount == 1, len(expected) == 0, "only a backlog beyond the capacity of the remaining batches may be dropped")
				for range 2 {
					c.waitUntil("the member has left", func() bool { return leaver.getStatus().State == document.GatewayLeft })
					require.Equal(c, expected, leaver.listDroppedEntries())
					require.Equal(c, document.ProblemMemberLeaving, leaver.postNewEntries(1, 1))
					answer, _ := leaver.postEntries(leaver.acknowledged[0], leaver.acknowledged[len(leaver.acknowledged)-1])
					require.Equal(c, document.EntryFinal, answer.Entries[0].Status)
					require.Equal(c, len(expected) > 0, answer.Entries[1].Status == document.EntryDropped)
					leaver.stopGateway()
					leaver.startGateway()
				}
			})
		})
	}
}
