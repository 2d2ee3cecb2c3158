package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// postResult is the outcome of a POST that waits for finality. err is set if no answer arrived.
type postResult struct {
	Entries    []document.EntryState `json:"entries"`
	Type       document.ProblemType  `json:"type"`
	Detail     string                `json:"detail"`
	statusCode int
	duration   time.Duration
	err        error
}

func buildEntries(keyPrefix string, entryCount, dataSize int) []document.PostedEntry {
	entries := make([]document.PostedEntry, entryCount)
	for index := range entries {
		entries[index] = document.PostedEntry{Key: fmt.Sprint(keyPrefix, index), Data: make([]byte, dataSize)}
	}
	return entries
}

// startPost sends a POST without a preference, and returns once the gateway has queued it or waits for its predecessor.
func (f *firm) startPost(ctx context.Context, after string, entries []document.PostedEntry) <-chan postResult {
	body := document.Encode(&document.EntriesRequest{Entries: entries, FirstAttemptBatch: f.firstAttemptBatch, After: after})
	request := f.buildRequest(http.MethodPost, "/v1/entries", body).WithContext(ctx)
	request.Header.Del("Prefer")
	results := make(chan postResult, 1)
	go func() {
		var result postResult
		startTime := time.Now()
		response, err := f.client.Do(request)
		if err == nil {
			result.statusCode, err = response.StatusCode, json.NewDecoder(response.Body).Decode(&result)
			_ = response.Body.Close()
		}
		result.duration, result.err = time.Since(startTime), err
		results <- result
	}()
	synctest.Wait()
	return results
}

// requireProblem waits for results, and returns the duration of the request. An empty expected problem stands for status 200.
func (c *cluster) requireProblem(expected document.ProblemType, results <-chan postResult) time.Duration {
	c.Helper()
	result := <-results
	require.NoError(c, result.err)
	require.Equal(c, expected, result.Type, result.Detail)
	require.Equal(c, expected == "", result.statusCode == http.StatusOK)
	return result.duration
}

// stallStream leaves too few gateways to seal a batch, so that the entries of firms[0] stay pending.
func (c *cluster) stallStream() {
	c.firms[2].stopGateway()
	c.firms[3].stopGateway()
}

func TestPostAnswersWithPositionsInStreamOfEveryFirm(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[1]
		c.startAndWait(c.firms...)
		require.Empty(c, c.firms[0].postNewEntries(3, 1))
		require.Empty(c, f.postNewEntries(2, 1))
		entries := buildEntries("large", 40, entry.MaxDataSize) // They exceed the firm's share of one batch.
		result := <-f.startPost(c.Context(), "", entries)
		require.Equal(c, http.StatusOK, result.statusCode)
		require.GreaterOrEqual(c, f.getStatus().AppliedBatch, *result.Entries[len(entries)-1].Batch)
		f.acknowledged = append(f.acknowledged, entries...)
		var expected []document.EntryState
		for _, batch := range c.checkStreams() {
			for _, line := range batch.entries {
				if line.Member == f.member {
					expected = append(expected, document.EntryState{
						Key: line.Key, Status: document.EntryFinal, Batch: &line.Batch, Index: &line.Index, Sequence: &line.Sequence,
					})
				}
			}
		}
		require.Equal(c, expected[2:], result.Entries)
		require.Less(c, *result.Entries[0].Batch, *result.Entries[len(entries)-1].Batch)
		repeated := <-f.startPost(c.Context(), "", entries)
		require.Equal(c, result.Entries, repeated.Entries)
		require.Zero(c, repeated.duration)
	})
}

func TestAsyncPostGets202AlsoForFinalEntries(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f, body := c.firms[0], document.Encode(&document.EntriesRequest{Entries: buildEntries("a", 1, 1)})
		c.startAndWait(c.firms...)
		for range 2 {
			response := f.sendRequest(http.MethodPost, "/v1/entries", body)
			require.NoError(c, response.Body.Close())
			require.Equal(c, http.StatusAccepted, response.StatusCode)
			require.Equal(c, document.PreferRespondAsync, response.Header.Get("Preference-Applied"))
			f.waitForEmptyQueue()
		}
	})
}

func TestEntriesAnsweredWith200SurviveLossOfDisk(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f, requests := c.firms[0], slices.Collect(slices.Chunk(buildEntries("file", 1000, 2048), 100))
		f.firstAttemptBatch = new(uint64(1))
		c.startAndWait(c.firms...)
		var posts []<-chan postResult
		after := ""
		for _, entries := range requests {
			posts, after = append(posts, f.startPost(c.Context(), after, entries)), entries[len(entries)-1].Key
		}
		c.requireProblem("", posts[0])
		f.stopGateway()
		answeredCount := 1
		for _, results := range posts[1:] {
			if result := <-results; result.statusCode == http.StatusOK {
				answeredCount++
			}
		}
		require.Less(c, answeredCount, len(requests), "the disk must be lost with pending entries")
		f.config.DataDirectory = c.TempDir()
		c.startAndWait(f)
		require.Subset(c, c.firms[1].listFinalKeys(f.member), listKeys(slices.Concat(requests[:answeredCount]...)))
		c.requireProblem(document.ProblemPredecessorUnknown, f.startPost(c.Context(), after, buildEntries("later", 1, 1)))
		for _, entries := range requests[answeredCount:] {
			c.requireProblem("", f.startPost(c.Context(), "", entries))
		}
		f.acknowledged = slices.Concat(requests...)
		c.checkStreams()
	})
}

func TestAfterOrdersRequestsThatArriveInReverse(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f, entries := c.firms[0], buildEntries("a", 4, 1)
		c.startAndWait(c.firms...)
		third, second := f.startPost(c.Context(), "a1", entries[2:3]), f.startPost(c.Context(), "a0", entries[1:2])
		time.Sleep(document.PredecessorTimeout - time.Millisecond)
		require.Zero(c, f.getStatus().PendingCount)
		first := f.startPost(c.Context(), "", entries[:1])
		require.Equal(c, 3, f.getStatus().PendingCount)
		for _, results := range []<-chan postResult{first, second, third} {
			c.requireProblem("", results)
		}
		c.requireProblem("", f.startPost(c.Context(), "a2", entries[3:]))
		duration := c.requireProblem(document.ProblemPredecessorUnknown, f.startPost(c.Context(), "unknown", buildEntries("b", 1, 1)))
		require.Equal(c, document.PredecessorTimeout, duration)
		c.requireProblem(document.ProblemInvalidParameter, f.startPost(c.Context(), "é", buildEntries("b", 1, 1)))
		f.acknowledged = entries
		c.checkStreams()
	})
}

func TestTimeoutAndDisconnectLeaveEntriesQueued(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f, entries := c.firms[0], buildEntries("a", 2, 1)
		c.startAndWait(c.firms...)
		c.stallStream()
		ctx, disconnect := context.WithCancel(c.Context())
		first := f.startPost(ctx, "", entries[:1])
		disconnect()
		require.Error(c, (<-first).err)
		require.Equal(c, document.FinalityTimeout, c.requireProblem(document.ProblemNotFinal, f.startPost(c.Context(), "a0", entries[1:])))
		c.startAndWait(c.firms[2:]...)
		f.acknowledged = entries
		c.checkStreams()
	})
}

func TestWaitingRequestsAreRefusedWhenGatewayStopsOrIsSuperseded(t *testing.T) {
	for expected, endGateway := range map[document.ProblemType]func(*firm){
		document.ProblemCatchingUp: (*firm).stopGateway,
		document.ProblemSuperseded: func(f *firm) { f.addGateway(f.TempDir()).startGateway() },
	} {
		t.Run(string(expected), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				f := c.firms[0]
				c.network.unbufferedAddress = "api." + f.getListenAddress()
				c.startAndWait(c.firms...)
				queued := f.startPost(c.Context(), "", buildEntries("a", 200, entry.MaxDataSize))
				unqueued := f.startPost(c.Context(), "unknown", buildEntries("b", 1, 1))
				endGateway(f)
				require.Less(c, c.requireProblem(expected, queued), document.PredecessorTimeout)
				require.Less(c, c.requireProblem(expected, unqueued), document.PredecessorTimeout)
			})
		})
	}
}

func TestWaitingRequestOfLeavingFirmGets410ForDroppedEntries(t *testing.T) {
	edits := []testnet.Edit{{Rotating: []protocol.MemberID{4}}, {Leaving: []protocol.MemberID{4}}}
	runCluster(t, clusterOptions{memberCount: 5, edits: edits}, func(c *cluster) {
		leaver := c.firms[4]
		leaver.lastNodeBatch = 24
		c.startAndWait(c.firms...)
		require.Empty(c, leaver.postNewEntries(200, entry.MaxDataSize))
		c.requireProblem(document.ProblemMemberLeaving, leaver.startPost(c.Context(), "", buildEntries("a", 200, entry.MaxDataSize)))
		require.Equal(c, document.GatewayLeft, leaver.getStatus().State)
	})
}

func TestKeyThatAnotherGatewayDeliversWithOtherDataIsNotAnsweredAsFinal(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[0]
		c.startAndWait(c.firms...)
		require.Empty(c, first.postNewEntries(200, entry.MaxDataSize))
		_, problem := first.postEntries(document.PostedEntry{Key: "a", Data: []byte{1}})
		require.Empty(c, problem)
		second := first.addGateway(c.TempDir())
		c.startAndWait(second)
		results := second.startPost(c.Context(), "", []document.PostedEntry{{Key: "a", Data: []byte{2}}})
		require.Positive(c, c.requireProblem(document.ProblemKeyConflict, results), "the key must have been pending at the second gateway")
	})
}

func TestWaitingRequestsAtTheirLimitsLeaveOtherRoutesAvailable(t *testing.T) {
	// Repeated keys count against the limits of waiting requests, and keep the queue small.
	for name, limit := range map[string]struct{ requestCount, entryCount int }{"requests": {1024, 1}, "entries": {64, document.MaxEntryCount}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				f, entries := c.firms[0], slices.Repeat(buildEntries("a", 1, 0), limit.entryCount)
				c.startAndWait(c.firms...)
				c.stallStream()
				ctx, disconnect := context.WithCancel(c.Context())
				defer disconnect()
				for range limit.requestCount {
					require.Empty(c, f.startPost(ctx, "", entries))
				}
				require.Zero(c, c.requireProblem(document.ProblemOverloaded, f.startPost(ctx, "", buildEntries("b", 1, 0))))
				require.Equal(c, 1, f.getStatus().PendingCount)
				for _, path := range []string{"/v1/queue", "/v1/entries?key=a0", "/readyz", "/metrics"} {
					require.Empty(c, f.callAPI(http.MethodGet, path, nil, nil), path)
				}
				require.NotEmpty(c, f.readStream("from_batch=1", 1))
				require.Empty(c, f.postNewEntries(1, 1))
				disconnect()
				c.startAndWait(c.firms[2:]...)
				c.requireProblem("", f.startPost(c.Context(), "", entries))
			})
		})
	}
}
