package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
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

// countSignedRuns returns the number of batches for which the firm has signed a run, once every gateway is idle.
func (f *firm) countSignedRuns() (runCount int) {
	synctest.Wait()
	f.chain.mutex.Lock()
	defer f.chain.mutex.Unlock()
	for key := range f.chain.signed {
		if key.member == f.member && key.kind == protocol.GatewayRun {
			runCount++
		}
	}
	return runCount
}

func TestEachEntryOfLeavingFirmIsFinalOrListedAsDropped(t *testing.T) {
	slowtest.SkipIfShort(t)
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

func TestEntryOfRunBeforeNamingIsNotReportedAsDropped(t *testing.T) {
	const handoverBatch = 24
	edits := []testnet.Edit{{Rotating: []protocol.MemberID{0}}, {Rotating: []protocol.MemberID{1}}, {Leaving: []protocol.MemberID{4}}}
	editParameters := func(parameters *protocol.Parameters) { parameters.SealLag, parameters.EpochLength = 8, 8 }
	// With this seed, the first batch of the last epoch has no early seal.
	runCluster(t, clusterOptions{memberCount: 5, seed: 1, edits: edits, editParameters: editParameters}, func(c *cluster) {
		c.chain.namingDelay.Store(1)
		leaver := c.firms[4]
		leaver.lastNodeBatch = handoverBatch
		c.startAndWait(c.firms...)
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), handoverBatch-8))
		time.Sleep(period / 2)
		require.Empty(c, leaver.postNewEntries(1, 1))
		time.Sleep(12 * period)
		require.Equal(c, leaver.acknowledged, leaver.listDroppedEntries())
		require.Empty(c, c.firms[0].listFinalKeys(leaver.member))
	})
}

func TestFirmRemovedWhileDownLearnsOutcomeOfEachEntry(t *testing.T) {
	slowtest.SkipIfShort(t)
	const handoverBatch = 36
	edits := []testnet.Edit{{Rotating: []protocol.MemberID{0}}, {Leaving: []protocol.MemberID{4}}}
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = handoverBatch / 2 }
	runCluster(t, clusterOptions{memberCount: 5, edits: edits, editParameters: editParameters}, func(c *cluster) {
		leaver := c.firms[4]
		services, setConnected := leaver.exposeServices(), leaver.interceptDials()
		leaver.lastNodeBatch = handoverBatch
		c.startAndWait(c.firms...)
		require.Empty(c, leaver.postNewEntries(1, 1))
		c.waitUntil("the first entry is final", func() bool { return leaver.getStatus().PendingCount == 0 })
		runCount := leaver.countSignedRuns()
		require.Empty(c, leaver.postNewEntries(1, 1))
		c.waitUntil("the second entry is sent", func() bool { return leaver.countSignedRuns() > runCount })
		// Without a further certificate, the gateway cannot send the third entry. It stops before it receives the second in a batch.
		leaver.nodeDelay.Store(int64(time.Hour))
		require.Empty(c, leaver.postNewEntries(1, 1))
		require.Equal(c, 2, leaver.getStatus().PendingCount)
		leaver.stopGateway()
		leaver.nodeDelay.Store(0)
		time.Sleep((handoverBatch + 70) * period)
		require.Equal(c, listKeys(leaver.acknowledged[:2]), c.firms[0].listFinalKeys(leaver.member))

		leaver.missedNodeBatch = 20
		setConnected(false)
		leaver.startGateway()
		time.Sleep(10 * period)
		var page document.QueuePage
		require.Empty(c, leaver.callAPI(http.MethodGet, "/v1/queue", nil, &page))
		require.Equal(c, document.QueuePage{Status: document.EntryUndecided, TotalCount: 2, Entries: leaver.acknowledged[1:]}, page)
		require.Equal(c, []string{document.EntryFinal, document.EntryUndecided, document.EntryUndecided}, leaver.listEntryStatuses())
		require.Equal(c, document.ProblemCatchingUp, leaver.callAPI(http.MethodGet, "/v1/entries?key=unknown", nil, nil))
		require.Equal(c, document.ProblemCatchingUp, leaver.postNewEntries(1, 1))

		setConnected(true)
		c.waitUntil("the member has left", func() bool { return leaver.getStatus().State == document.GatewayLeft })
		require.Equal(c, []string{document.EntryFinal, document.EntryFinal, document.EntryDropped}, leaver.listEntryStatuses())
		require.ErrorContains(c, downloadBatch(services.Load(), handoverBatch+1, time.Second), "the last batch of member 4")
	})
}

func TestFormerMemberLearnsOutcomesFromBackupBeforeRestart(t *testing.T) {
	const handoverBatch = 24
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = handoverBatch / 2 }
	edits := []testnet.Edit{{Rotating: []protocol.MemberID{0}}, {Leaving: []protocol.MemberID{4}}}
	runCluster(t, clusterOptions{memberCount: 5, edits: edits, editParameters: editParameters}, func(c *cluster) {
		leaver := c.firms[4]
		leaver.lastNodeBatch = handoverBatch
		c.startAndWait(c.firms...)
		require.Empty(c, leaver.postNewEntries(1, 1))
		backup := leaver.copyDisk()
		leaver.stopGateway()
		c.startAndWait(leaver)
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), handoverBatch+2))
		leaver.stopGateway()
		leaver.config.DataDirectory = backup
		leaver.startGateway()
		c.waitUntil("the member has left", func() bool { return leaver.getStatus().State == document.GatewayLeft })
		require.Equal(c, []string{document.EntryFinal}, leaver.listEntryStatuses())
	})
}

func (f *firm) listEntryStatuses() (statuses []string) {
	for _, posted := range f.acknowledged {
		var state document.EntryState
		require.Empty(f, f.callAPI(http.MethodGet, "/v1/entries?key="+url.QueryEscape(posted.Key), nil, &state))
		statuses = append(statuses, state.Status)
	}
	return statuses
}

func TestFormerMemberProvesItsLastEntries(t *testing.T) {
	slowtest.SkipIfShort(t)
	const handoverBatch = 24
	edits := []testnet.Edit{{Rotating: []protocol.MemberID{0}}, {Leaving: []protocol.MemberID{4}}}
	runCluster(t, clusterOptions{memberCount: 5, edits: edits}, func(c *cluster) {
		leaver := c.firms[4]
		leaver.lastNodeBatch = handoverBatch
		c.firms[3].wrapRoute(peer.GetProof, func(context.Context, *peer.Request, peer.Handler) ([]byte, error) {
			return codec.Encode(&entry.Proof{Delivery: entry.Delivery{Entry: entry.New([entry.SaltSize]byte{}, "key", nil)}}), nil
		})
		c.startAndWait(c.firms...)
		for range 2 {
			require.Empty(c, leaver.postNewEntries(200, entry.MaxDataSize))
		}
		c.waitUntil("the member has left", func() bool { return leaver.getStatus().State == document.GatewayLeft })
		batches := leaver.readStream(fmt.Sprint("from_batch=", handoverBatch-4), handoverBatch-2)
		require.NotZero(c, batches[0].EntryCount)
		leaver.checkProofs(batches)
	})
}

func TestRestartedFormerMemberProvesItsLastEntries(t *testing.T) {
	slowtest.SkipIfShort(t)
	const handoverBatch = 24
	edits := []testnet.Edit{{Rotating: []protocol.MemberID{0}}, {Leaving: []protocol.MemberID{4}}}
	runCluster(t, clusterOptions{memberCount: 5, edits: edits}, func(c *cluster) {
		leaver := c.firms[4]
		// Its node still passes on some later certificates, which it does not report again after a restart.
		leaver.lastNodeBatch = handoverBatch + 2
		c.startAndWait(c.firms...)
		for range 2 {
			require.Empty(c, leaver.postNewEntries(200, entry.MaxDataSize))
		}
		c.waitUntil("the handover is applied", func() bool { return leaver.getStatus().AppliedBatch >= handoverBatch })
		leaver.stopGateway()
		leaver.lastNodeBatch = handoverBatch
		leaver.startGateway()
		c.waitUntil("the member has left", func() bool { return leaver.getStatus().State == document.GatewayLeft })
		leaver.checkProofs(leaver.readStream(fmt.Sprint("from_batch=", handoverBatch-8), handoverBatch-2))
	})
}

func TestJoinerRefusesRetryOfFirmThatItMayReplace(t *testing.T) {
	const handoverBatch = 12
	for _, leaving := range [][]protocol.MemberID{{3}, nil} {
		t.Run(fmt.Sprint("leaving=", leaving), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4, edits: []testnet.Edit{{JoinCount: 1, Leaving: leaving}}}, func(c *cluster) {
				for _, f := range c.firms {
					f.startGateway()
				}
				joiner := c.firms[4]
				c.waitUntil("the joiner is ready", joiner.isReady)
				if joiner.firstAttemptBatch = new(uint64(handoverBatch)); leaving != nil {
					require.Equal(c, document.ProblemKeyExpired, joiner.postNewEntries(1, 1))
					require.EqualValues(c, handoverBatch+1, joiner.getStatus().KeyFloorBatch)
					*joiner.firstAttemptBatch++
				}
				require.Empty(c, joiner.postNewEntries(1, 1))
			})
		})
	}
}

// rejoinWithFinalEntry returns the ready gateway of the last member, and an entry that member 3 has made final before the edits.
func (c *cluster) rejoinWithFinalEntry() (joiner *firm, posted document.PostedEntry) {
	leaver, joiner := c.firms[3], c.firms[len(c.firms)-1]
	c.chain.namingDelay.Store(16)
	c.startAndWait(c.firms[:len(c.firms)-1]...)
	require.Empty(c, leaver.postNewEntries(1, 1))
	joiner.startGateway()
	c.waitUntil("the joiner is ready", joiner.isReady)
	require.Equal(c, listKeys(leaver.acknowledged), c.firms[0].listFinalKeys(leaver.member))
	return joiner, leaver.acknowledged[0]
}

func TestFirmThatRejoinsRepeatsNoEntry(t *testing.T) {
	slowtest.SkipIfShort(t)
	const removalBatch = 24
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = removalBatch }
	leaving, names := []protocol.MemberID{3}, []string{"member-0003"}
	for name, edits := range map[string][]testnet.Edit{
		"same name, one change":     {{Leaving: leaving, JoinCount: 1, JoinerNames: names}},
		"same name, two changes":    {{Leaving: leaving}, {JoinCount: 1, JoinerNames: names}},
		"another name, one change":  {{Leaving: leaving, JoinCount: 1}},
		"another name, two changes": {{Leaving: leaving}, {JoinCount: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 5, edits: edits, editParameters: editParameters}, func(c *cluster) {
				joiner, posted := c.rejoinWithFinalEntry()
				joiner.stopGateway()
				c.startAndWait(joiner)
				for _, joiner.firstAttemptBatch = range []*uint64{nil, new(uint64(removalBatch))} {
					_, problem := joiner.postEntries(posted)
					require.Equal(c, document.ProblemKeyExpired, problem)
				}
				*joiner.firstAttemptBatch++
				require.Empty(c, joiner.postNewEntries(1, 1))
			})
		})
	}
}
