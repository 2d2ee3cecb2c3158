package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/sse"
)

const expectedEvents = "1 2 final(3) 3 4 5 6 7 8"

var errFinished = errors.New("the last batch is delivered")

// watchUntil describes the events from batch 1 to lastBatch, and calls afterEvent, if set, after each.
func watchUntil(t *testing.T, nodeClient *client.Client, options client.WatchOptions, lastBatch uint64, afterEvent func(string)) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var events []string
	options.FromBatch = 1
	err := nodeClient.Watch(ctx, options, func(event client.Event) error {
		switch {
		case event.Certificate != nil:
			events = append(events, fmt.Sprint(event.Certificate.Batch))
		case event.Leaderless.IsFinal:
			events = append(events, fmt.Sprintf("final(%d)", event.Leaderless.Round))
		default:
			events = append(events, fmt.Sprintf("open(%d)", event.Leaderless.Round))
		}
		if afterEvent != nil {
			afterEvent(events[len(events)-1])
		}
		if event.Certificate != nil && event.Certificate.Batch == lastBatch {
			return errFinished
		}
		return nil
	})
	return strings.Join(events, " "), err
}

func encodeEvents(t *testing.T, certificates ...*protocol.LeaderCertificate) (events string) {
	for _, certificate := range certificates {
		events += "event: certificate\ndata: " + encodeCertificate(t, certificate) + "\n\n"
	}
	return events
}

func encodeClaim(round uint64) string {
	return fmt.Sprintf("event: leaderless\ndata: %s\n\n", document.Encode(document.NewOpenRound(round, document.RoundLeaderless, "timeout")))
}

func TestWatchResumesAfterNodeStops(t *testing.T) {
	first, second := startHonestNode(t, chain[:2]...), startHonestNode(t, chain...)
	first.PublishLeaderless(3, "timeout")
	actual, err := watchUntil(t, newClient(t, first.URL, second.URL), client.WatchOptions{StallTimeout: time.Hour}, 8, func(event string) {
		if event == "open(3)" {
			first.Stop()
		}
	})
	assert.ErrorIs(t, err, errFinished)
	assert.Equal(t, "1 2 open(3) final(3) 3 4 5 6 7 8", actual)
}

func TestWatchFailsOverFromInvalidStream(t *testing.T) {
	honest, forged := startHonestNode(t, chain...), *chain[6]
	forged.Signature = chain[5].Signature
	for expected, stream := range map[string]string{
		"certificate of batch 7":  encodeEvents(t, chain[:6]...) + encodeEvents(t, &forged, chain[7]),
		"batch=4, expected 3":     encodeEvents(t, chain[0], chain[1], chain[3]),
		"batch=1, expected 2":     encodeEvents(t, chain[0], chain[0]),
		"no quorum":               encodeEvents(t, chain[0], network.CertifyHeader(&chain[1].Header, 0, 1)),
		"leader=2, expected null": strings.Replace(encodeClaim(1), `"leader":null`, `"leader":2`, 1),
		"size exceeds":            strings.Repeat("x", 2*sse.MaxEventSize),
	} {
		var causes []error
		options := client.WatchOptions{StallTimeout: time.Hour, OnRetry: func(err error) { causes = append(causes, err) }}
		actual, err := watchUntil(t, newClient(t, startConstantNode(t, stream, true), honest.URL), options, 8, nil)
		assert.ErrorIs(t, err, errFinished)
		assert.Equal(t, expectedEvents, actual)
		require.Len(t, causes, 1)
		assert.ErrorIs(t, causes[0], client.ErrInvalidAnswer)
		assert.ErrorContains(t, causes[0], expected)
	}
}

func TestWatchFailsOverFromStalledNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	// The certified times are 1 ms apart, so a node that sends one every 200 ms falls behind.
	denseChain := network.BuildChain(100, func(header *protocol.Header) {
		header.TimeUnixMillis = testnet.StartTimeUnixMillis + int64(header.Batch)
	})
	honest := startHonestNode(t, denseChain...)
	sendPeriodically := func(buildEvent func(index int) string) http.HandlerFunc {
		return func(response http.ResponseWriter, request *http.Request) {
			for index := range denseChain {
				_, _ = fmt.Fprint(response, buildEvent(index))
				_ = http.NewResponseController(response).Flush()
				select {
				case <-request.Context().Done():
					return
				case <-time.After(200 * time.Millisecond):
				}
			}
		}
	}
	for name, handler := range map[string]http.HandlerFunc{
		"no response": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"heartbeats":  sendPeriodically(func(int) string { return ":\n\n" }),
		"slow":        sendPeriodically(func(index int) string { return encodeEvents(t, denseChain[index]) }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var causes []error
			options := client.WatchOptions{StallTimeout: time.Second, OnRetry: func(err error) { causes = append(causes, err) }}
			actual, err := watchUntil(t, newClient(t, startFaultyNode(t, handler), honest.URL), options, 100, nil)
			assert.ErrorIs(t, err, errFinished)
			assert.Len(t, strings.Fields(actual), 100)
			require.NotEmpty(t, causes)
			assert.ErrorIs(t, causes[0], client.ErrStalled)
		})
	}
}

func TestWatchDerivesLeaderlessRoundsAndFiltersClaims(t *testing.T) {
	stream := encodeEvents(t, chain[:2]...) + encodeClaim(2) + encodeClaim(3) + encodeClaim(3) + "event: future\ndata: {}\n\n" + encodeEvents(t, chain[2])
	actual, err := watchUntil(t, newClient(t, startConstantNode(t, stream, true)), client.WatchOptions{StallTimeout: time.Hour}, 3, nil)
	assert.ErrorIs(t, err, errFinished)
	assert.Equal(t, "1 2 open(3) final(3) 3", actual)
}

func TestWatchStopsOnInconsistentHistory(t *testing.T) {
	for expected, editHeader := range map[string]func(*protocol.Header){
		"parentHash=":         func(header *protocol.Header) { header.ParentHash[0] ^= 1 },
		"expected later than": func(header *protocol.Header) { header.TimeUnixMillis = chain[0].Header.TimeUnixMillis },
	} {
		header := chain[1].Header
		editHeader(&header)
		stream := encodeEvents(t, chain[0], network.CertifyHeader(&header, network.ListQuorum()...))
		nodeClient := newClient(t, startConstantNode(t, stream, true), startHonestNode(t, chain...).URL)
		actual, err := watchUntil(t, nodeClient, client.WatchOptions{StallTimeout: time.Hour}, 8, nil)
		assert.ErrorIs(t, err, client.ErrInconsistentHistory)
		assert.ErrorContains(t, err, expected)
		assert.Equal(t, "1", actual)
	}
}

func TestWatchStopsWhenEveryNodeIsInvalid(t *testing.T) {
	nodeURL := startHonestNode(t, chain...).URL
	nodeClient, err := client.New(testnet.New(4, 2, protocol.GetDefaultParameters()).Trust, nodeURL, nodeURL)
	require.NoError(t, err)
	actual, err := watchUntil(t, nodeClient, client.WatchOptions{}, 8, nil)
	assert.ErrorIs(t, err, protocol.ErrUnknownMemberSet)
	assert.Empty(t, actual)
}

func TestLyingNodeCannotStartWatchAtOldBatch(t *testing.T) {
	startMillis := time.Now().Add(-time.Hour).UnixMilli()
	longChain := network.BuildChain(200, func(header *protocol.Header) { header.TimeUnixMillis = startMillis + 500*int64(header.Batch) })
	stale := startFaultyNode(t, func(response http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("allow_stale") {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = fmt.Fprint(response, encodeCertificate(t, longChain[199]))
	})
	recent := startFaultyNode(t, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/events" {
			http.NotFound(response, request)
			return
		}
		_, _ = fmt.Fprint(response, encodeEvents(t, longChain[198]))
	})
	var causes []error
	options := client.WatchOptions{OnRetry: func(err error) { causes = append(causes, err) }}
	err := newClient(t, startConstantNode(t, encodeEvents(t, longChain[0]), false), recent, stale).Watch(t.Context(), options, func(event client.Event) error {
		assert.EqualValues(t, 199, event.Certificate.Batch)
		return errFinished
	})
	require.ErrorIs(t, err, errFinished)
	require.Len(t, causes, 1)
	require.ErrorIs(t, causes[0], client.ErrStalled)
}
