package api_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

// openStream returns once the server has fixed the stream's start position.
func openStream(t testing.TB, node *apitest.Node, query, lastEventID string, preferences ...string) io.Reader {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL+"/v1/events"+query, nil)
	require.NoError(t, err)
	request.Header.Set("Last-Event-ID", lastEventID)
	request.Header["Prefer"] = preferences
	response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The end of ctx closes it.
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.Equal(t, "text/event-stream", response.Header.Get("Content-Type"))
	return response.Body
}

// subscribeEvents returns a description of each event. The channel is closed when the stream ends.
func subscribeEvents(t *testing.T, node *apitest.Node, query, lastEventID string, preferences ...string) <-chan string {
	return describeEvents(openStream(t, node, query, lastEventID, preferences...))
}

func describeEvents(stream io.Reader) <-chan string {
	events := make(chan string, 2*len(chain))
	go func() {
		defer close(events)
		_ = sse.ReadEvents(stream, func(name string, data []byte) error {
			description := describeDocument(data)
			if seal, err := document.VerifySeal(network.Trust, data); err == nil {
				description = fmt.Sprintf("batch %d %s", seal.Batch, seal.Status)
			}
			events <- name + ": " + description
			return nil
		})
	}()
	return events
}

func requireEvents(t *testing.T, events <-chan string, expected ...string) {
	t.Helper()
	for _, event := range expected {
		require.Equal(t, event, <-events)
	}
}

// listEvents returns the events of batches first to last of chain.
func listEvents(first, last int) (events []string) {
	for batch := first; batch <= last; batch++ {
		if batch == 3 {
			events = append(events, "leaderless: round 3 leaderless final=true superseded", "leaderless: round 4 leaderless final=true superseded")
		}
		if batch > 2 {
			events = append(events, fmt.Sprintf("seal: batch %d void", batch-2))
		}
		events = append(events, fmt.Sprintf("certificate: batch %d", batch))
	}
	return events
}

func TestStreamStartPosition(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[:4]...)
	streams := map[int]<-chan string{
		1: subscribeEvents(t, node, "?from_batch=0", ""),
		2: subscribeEvents(t, node, "?from_batch=2", ""),
		3: subscribeEvents(t, node, "?from_batch=1", "2"),
		5: subscribeEvents(t, node, "", ""),
		6: subscribeEvents(t, node, "?from_batch=6", ""),
	}
	node.PublishCertificates(chain[4:7]...)
	for firstBatch, events := range streams {
		requireEvents(t, events, listEvents(firstBatch, 7)...)
	}
}

func TestRetainedEventIsReplayedOnlyFromPosition(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	publishRound := func(round uint64) string {
		node.PublishRetainedEvent("test", func() any { return document.NewOpenRound(round, document.RoundPending, "") })
		return "test: " + describeDocument(document.Encode(document.NewOpenRound(round, document.RoundPending, "")))
	}
	earlier := publishRound(1)
	replayed, live := subscribeEvents(t, node, "?from_batch=1", ""), subscribeEvents(t, node, "", "")
	later := publishRound(2)
	requireEvents(t, replayed, earlier, later)
	requireEvents(t, live, later)
}

func TestStreamOmitsSealsOnRequest(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[:5]...)
	withoutSeals := slices.DeleteFunc(listEvents(1, 5), func(event string) bool { return strings.HasPrefix(event, "seal") })
	requireEvents(t, subscribeEvents(t, node, "?from_batch=1", "", "wait=5", "respond-async, Omit-Seals"), withoutSeals...)
	requireEvents(t, subscribeEvents(t, node, "?from_batch=1", "", "wait=5"), listEvents(1, 5)...)
}

func TestStreamFormat(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[0])
	certificate, err := document.NewCertificate(network.Trust, chain[0])
	require.NoError(t, err)
	expected := fmt.Sprintf("id: 1\nevent: certificate\ndata: %s\n\n", document.Encode(certificate))
	actual, err := io.ReadAll(io.LimitReader(openStream(t, node, "?from_batch=1", ""), int64(len(expected))))
	require.NoError(t, err)
	assert.Equal(t, expected, string(actual))
}

func TestStreamWaitsForBackFill(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	events := subscribeEvents(t, node, "", "")
	node.PublishCertificates(chain[0])
	node.PublishCertificates(chain[20:]...)
	requireEvents(t, events, listEvents(1, 1)...)
	require.Contains(t, <-events, `status: {"current":false`)
	for _, certificate := range slices.Backward(chain[1:20]) {
		node.StoreCertificates(certificate)
	}
	requireEvents(t, events, listEvents(2, len(chain))...)
	require.Contains(t, <-events, `status: {"current":true`)
}

func TestStreamWithoutPositionOmitsCatchUp(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.SetStatus(api.NodeStatus{IsCatchingUp: true})
	events := subscribeEvents(t, node, "", "")
	requireEvents(t, events, `status: {"current":false,"batch":0}`)
	node.PublishCertificates(chain[0], chain[8])
	node.SetStatus(api.NodeStatus{})
	node.PublishCertificates(chain[9])
	// The stream starts at the batch that ended the catch-up, or the one after.
	first := <-events
	if first == `status: {"current":true,"batch":9}` || first == `status: {"current":true,"batch":10}` {
		first = <-events
	}
	assert.Contains(t, listEvents(9, 10), first)
}

func TestStreamReportsOpenLeaderlessRounds(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[:2]...)
	events := subscribeEvents(t, node, "", "")
	node.PublishLeaderless(2, "decided")
	node.PublishLeaderless(3, "timeout")
	node.PublishLeaderless(3, "timeout")
	node.PublishLeaderless(4, "clock_spread")
	claims := []string{"leaderless: round 3 leaderless final=false timeout", "leaderless: round 4 leaderless final=false clock_spread"}
	requireEvents(t, events, claims...)
	requireEvents(t, subscribeEvents(t, node, "", ""), claims...)
	node.PublishCertificates(chain[2])
	requireEvents(t, events, listEvents(3, 3)...)
	laterEvents := subscribeEvents(t, node, "", "")
	node.PublishCertificates(chain[3])
	requireEvents(t, laterEvents, listEvents(4, 4)...)
}

// requireNoPendingEvent relies on a stream sending every due certificate and claim before a retained event.
func requireNoPendingEvent(t *testing.T, node *apitest.Node, events <-chan string) {
	t.Helper()
	node.PublishRetainedEvent("marker", func() any { return 0 })
	requireEvents(t, events, "marker: 0")
}

func TestStreamResumedAheadOfNodeGetsNoDecidedRound(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[:2]...)
	node.PublishLeaderless(3, "no_quorum")
	events := subscribeEvents(t, node, "", "3")
	requireNoPendingEvent(t, node, events)
	node.PublishCertificates(chain[2])
	node.PublishLeaderless(6, "timeout")
	requireEvents(t, events, "leaderless: round 6 leaderless final=false timeout")
}

func TestStreamWithholdsOpenRoundsUntilNodeIsCurrent(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.SetStatus(api.NodeStatus{IsCatchingUp: true})
	node.PublishLeaderless(1, "no_quorum")
	events := subscribeEvents(t, node, "?from_batch=1", "")
	requireEvents(t, events, `status: {"current":false,"batch":0}`)
	requireNoPendingEvent(t, node, events)
	node.SetStatus(api.NodeStatus{})
	requireEvents(t, events, "leaderless: round 1 leaderless final=false no_quorum", `status: {"current":true,"batch":0}`)
}

func TestStreamEndsOnForkAndShutdown(t *testing.T) {
	forked, stopped := apitest.StartNode(t, network, api.Limits{}), apitest.StartNode(t, network, api.Limits{})
	streams := []io.Reader{openStream(t, forked, "", ""), openStream(t, stopped, "", "")}
	forked.SetStatus(api.NodeStatus{IsForked: true})
	forked.PublishCertificates(chain[0])
	stopped.Stop()
	for index, stream := range streams {
		data, err := io.ReadAll(stream)
		assert.NotErrorIs(t, err, context.DeadlineExceeded, index)
		assert.NotContains(t, string(data), "data", index)
	}
}

func TestDropSubscriberThatDoesNotRead(t *testing.T) {
	// Each batch has 65 events, so the stream exceeds the socket buffers many times.
	largeChain := network.BuildChain(600, func(header *protocol.Header) { header.Round += 1_000_000 })
	node := apitest.StartNode(t, network, api.Limits{MaxSubscribers: 1, WriteTimeout: time.Second})
	connection := dialNode(t, node)
	_, err := io.WriteString(connection, "GET /v1/events HTTP/1.1\r\nHost: node\r\n\r\n")
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 1))
	require.NoError(t, err)
	require.Equal(t, "503 overloaded", getAnswer(t, node, "/v1/events"))

	node.PublishCertificates(largeChain...)
	require.Eventually(t, func() bool {
		response, err := http.Head(node.URL + "/v1/events")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, testTimeout, pollInterval)
	requireEvents(t, subscribeEvents(t, node, "", "599"), fmt.Sprintf("leaderless: round %d leaderless final=true superseded", largeChain[599].Header.Round-64))
}

// BenchmarkFanOut measures from PublishCertificate until every subscriber, in
// the same process, has read the event.
func BenchmarkFanOut(b *testing.B) {
	network := testnet.New(300, 1, protocol.GetDefaultParameters())
	certificate := network.BuildChain(1, nil)[0]
	for _, subscriberCount := range []int{1, 5000} {
		b.Run(fmt.Sprintf("subscribers=%d", subscriberCount), func(b *testing.B) {
			node := apitest.StartNode(b, network, api.Limits{})
			var pending sync.WaitGroup
			for range subscriberCount {
				stream := openStream(b, node, "", "")
				go func() {
					_ = sse.ReadEvents(stream, func(name string, _ []byte) error {
						if name == document.EventCertificate {
							pending.Done()
						}
						return nil
					})
				}()
			}
			var publishDuration time.Duration
			for batch := uint64(1); b.Loop(); batch++ {
				next := *certificate
				next.Header.Batch = batch
				pending.Add(subscriberCount)
				start := time.Now()
				node.PublishCertificate(&next)
				publishDuration += time.Since(start)
				pending.Wait()
			}
			b.ReportMetric(float64(publishDuration.Nanoseconds())/float64(b.N), "publish-ns/op")
		})
	}
}
