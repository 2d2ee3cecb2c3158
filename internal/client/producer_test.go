package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const modelPollInterval = 10 * time.Millisecond

// gatewayModel stands for the gateways of a firm, with a queue in memory. Its fields are guarded by mutex.
type gatewayModel struct {
	mutex          sync.Mutex
	random         *rand.Rand
	pending, final []string
	queuedIDs      []string
	requests       []document.EntriesRequest
	// activeHost is ready, silentHost never answers, foreignHost is of another member, and any other is superseded.
	activeHost, silentHost, foreignHost string
	conflictingKey                      string
}

func (model *gatewayModel) update(change func()) {
	model.mutex.Lock()
	defer model.mutex.Unlock()
	change()
}

func (model *gatewayModel) finalizeKeys(count int) {
	model.update(func() {
		count = min(count, len(model.pending))
		model.final, model.pending = append(model.final, model.pending[:count]...), model.pending[count:]
	})
}

// finalizeEachPeriod makes all pending keys final twice a second, until ctx ends.
func (model *gatewayModel) finalizeEachPeriod(ctx context.Context) {
	for channels.WaitForDelay(ctx, 500*time.Millisecond) {
		model.finalizeKeys(1 << 30)
	}
}

func (model *gatewayModel) hasKey(key string) bool {
	return slices.Contains(model.final, key) || slices.Contains(model.pending, key)
}

// waitUntil releases mutex while it waits. It returns false after timeout, or once request is canceled.
func (model *gatewayModel) waitUntil(request *http.Request, timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); request.URL.Host == model.silentHost || !condition(); {
		model.mutex.Unlock()
		isRunning := channels.WaitForDelay(request.Context(), modelPollInterval)
		model.mutex.Lock()
		if !isRunning || time.Now().After(deadline) && request.URL.Host != model.silentHost {
			return false
		}
	}
	return true
}

func (model *gatewayModel) answerRequest(request *http.Request) (int, []byte) {
	model.mutex.Lock()
	defer model.mutex.Unlock()
	model.waitUntil(request, 0, func() bool { return true })
	switch host := request.URL.Host; {
	case host == model.silentHost:
		return http.StatusGatewayTimeout, nil
	case request.URL.Path == "/v1/status" && (host == model.activeHost || host == model.foreignHost):
		member := map[bool]protocol.MemberID{true: 2, false: 1}[host == model.foreignHost]
		return http.StatusOK, document.Encode(&document.GatewayStatus{State: document.GatewayReady, Member: member, AppliedBatch: 6})
	case request.URL.Path == "/v1/status":
		return http.StatusOK, document.Encode(&document.GatewayStatus{State: document.GatewaySuperseded})
	case host != model.activeHost:
		return http.StatusServiceUnavailable, encodeProblem(document.ProblemSuperseded)
	}
	return model.answerPost(request)
}

func (model *gatewayModel) answerPost(request *http.Request) (int, []byte) {
	var posted document.EntriesRequest
	if err := json.NewDecoder(request.Body).Decode(&posted); err != nil {
		return http.StatusBadRequest, nil
	}
	model.requests = append(model.requests, posted)
	arrivalTime := time.Now().Add(time.Duration(model.random.IntN(200)) * time.Millisecond)
	if !model.waitUntil(request, document.PredecessorTimeout, func() bool {
		hasPredecessor := posted.After == "" || model.hasKey(posted.After) || slices.Contains(model.queuedIDs, posted.After)
		return time.Now().After(arrivalTime) && hasPredecessor
	}) {
		return http.StatusServiceUnavailable, encodeProblem(document.ProblemPredecessorUnknown)
	} else if slices.ContainsFunc(posted.Entries, func(added document.PostedEntry) bool { return added.Key == model.conflictingKey }) {
		return http.StatusConflict, encodeProblem(document.ProblemKeyConflict)
	}
	for _, added := range posted.Entries {
		if !model.hasKey(added.Key) {
			model.pending = append(model.pending, added.Key)
		}
	}
	model.queuedIDs = append(model.queuedIDs, posted.ID)
	var answer document.EntriesResponse
	for _, added := range posted.Entries {
		model.waitUntil(request, document.FinalityTimeout, func() bool { return !slices.Contains(model.pending, added.Key) })
		sequence := slices.Index(model.final, added.Key)
		if sequence < 0 {
			return http.StatusServiceUnavailable, encodeProblem(document.ProblemNotFinal)
		}
		answer.Entries = append(answer.Entries, document.EntryState{
			Key: added.Key, Status: document.EntryFinal, Batch: new(uint64(7)), Index: new(uint32(0)), Sequence: new(uint64(sequence)),
		})
	}
	return http.StatusOK, document.Encode(&answer)
}

// runProducer calls test with a producer for the hosts a and b, of which a is active.
func runProducer(t *testing.T, seed uint64, maxPendingSize int, test func(*testing.T, *gatewayModel, *client.Producer)) {
	synctest.Test(t, func(t *testing.T) {
		model := &gatewayModel{random: rand.New(rand.NewPCG(seed, 1)), activeHost: "a"}
		nodes := newMemoryClient(t, network, model.answerRequest, "own.invalid")
		nodes.RequestTimeout = 5 * time.Second
		options := client.ProducerOptions{MaxPendingSize: maxPendingSize}
		for _, gatewayURL := range []string{"https://a", "https://b"} {
			gateway, err := nodes.NewGateway(gatewayURL, "secret")
			require.NoError(t, err)
			options.Gateways = append(options.Gateways, gateway)
		}
		producer, err := client.NewProducer(options)
		require.NoError(t, err)
		defer producer.Close()
		test(t, model, producer)
	})
}

func sendKey(t *testing.T, producer *client.Producer, key string, dataSize int) client.PendingEntry {
	pending, err := producer.SendEntry(t.Context(), document.PostedEntry{Key: key, Data: make([]byte, dataSize)}, 1)
	assert.NoError(t, err)
	return pending
}

func flushEntries(t *testing.T, producer *client.Producer, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return producer.FlushEntries(ctx)
}

func TestProducerKeepsOrderWithRepeatedKeysAndEmptiedQueues(t *testing.T) {
	for seed := range uint64(8) {
		runProducer(t, seed, 0, func(t *testing.T, model *gatewayModel, producer *client.Producer) {
			random, pendingByKey := rand.New(rand.NewPCG(seed, 2)), map[string]client.PendingEntry{}
			var expected []string
			for range 100 {
				key := fmt.Sprint(len(expected))
				expected, pendingByKey[key] = append(expected, key), sendKey(t, producer, key, 1)
				switch random.IntN(16) {
				case 0:
					sendKey(t, producer, expected[random.IntN(len(expected))], 1)
				case 1:
					sendKey(t, producer, expected[max(0, len(expected)-3)], 1)
				case 2:
					model.update(func() {
						model.pending, model.queuedIDs, model.activeHost = nil, nil, []string{"a", "b"}[random.IntN(2)]
					})
				case 3, 4, 5:
					model.finalizeKeys(random.IntN(20))
				}
				time.Sleep(60 * time.Millisecond)
			}
			go model.finalizeEachPeriod(t.Context())
			require.NoError(t, flushEntries(t, producer, time.Minute), "seed=%d", seed)
			model.update(func() { require.Equal(t, expected, model.final, "seed=%d", seed) })
			for sequence, key := range expected {
				state, err := pendingByKey[key].WaitForFinality(t.Context())
				require.NoError(t, err)
				require.EqualValues(t, sequence, *state.Sequence)
			}
		})
	}
}

func TestProducerBatchesAndPipelinesUpToItsPendingSize(t *testing.T) {
	const dataSize, maxPendingCount = 16 << 10, 200
	runProducer(t, 0, maxPendingCount*(dataSize+512), func(t *testing.T, model *gatewayModel, producer *client.Producer) {
		for index := range maxPendingCount {
			sendKey(t, producer, fmt.Sprint(index), dataSize)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := producer.SendEntry(ctx, document.PostedEntry{Key: "blocked"}, 1)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		model.update(func() {
			require.Len(t, model.pending, maxPendingCount)
			require.LessOrEqual(t, len(model.requests), 5)
		})
		go model.finalizeEachPeriod(t.Context())
		state, err := sendKey(t, producer, "last", 0).WaitForFinality(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, maxPendingCount, *state.Sequence)
	})
}

func TestProducerLeavesSilentGatewayAndRepeatsEarliestFirstAttemptBatch(t *testing.T) {
	runProducer(t, 0, 0, func(t *testing.T, model *gatewayModel, producer *client.Producer) {
		nextBatch, err := producer.WaitForNextBatch(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 7, nextBatch)
		sendKey(t, producer, "first", 0)
		synctest.Wait()
		data := []byte{1}
		for _, firstAttemptBatch := range []uint64{7, 3, 5} {
			_, err := producer.SendEntry(t.Context(), document.PostedEntry{Key: fmt.Sprint(firstAttemptBatch), Data: data}, firstAttemptBatch)
			require.NoError(t, err)
		}
		data[0] = 2
		time.Sleep(time.Second)
		var sent []document.EntriesRequest
		model.update(func() {
			sent, model.requests = model.requests, nil
			model.pending, model.queuedIDs, model.silentHost, model.activeHost = nil, nil, "a", "b"
		})
		go model.finalizeEachPeriod(t.Context())
		require.NoError(t, flushEntries(t, producer, 8*time.Second))
		expected := document.EntriesRequest{
			Entries:           []document.PostedEntry{{Key: "7", Data: []byte{1}}, {Key: "3", Data: []byte{1}}, {Key: "5", Data: []byte{1}}},
			FirstAttemptBatch: new(uint64(3)), After: sent[0].ID, ID: sent[1].ID,
		}
		model.update(func() { require.Contains(t, model.requests, expected) })
	})
}

func TestProducerNeverPostsAtGatewayOfAnotherMember(t *testing.T) {
	runProducer(t, 0, 0, func(t *testing.T, model *gatewayModel, producer *client.Producer) {
		sendKey(t, producer, "first", 0)
		time.Sleep(time.Second)
		model.update(func() { model.pending, model.activeHost, model.foreignHost = nil, "b", "b" })
		go model.finalizeEachPeriod(t.Context())
		require.ErrorIs(t, flushEntries(t, producer, 10*time.Second), context.DeadlineExceeded)
		model.update(func() { model.activeHost = "a" })
		require.NoError(t, flushEntries(t, producer, 10*time.Second))
	})
}

func TestPermanentRefusalEndsProducerBeforeLaterEntries(t *testing.T) {
	runProducer(t, 0, 0, func(t *testing.T, model *gatewayModel, producer *client.Producer) {
		model.update(func() { model.conflictingKey = "refused" })
		_, err := producer.SendEntry(t.Context(), document.PostedEntry{Key: "é"}, 1)
		require.ErrorContains(t, err, "printable ASCII")
		var pending []client.PendingEntry
		for _, key := range []string{"earlier", "refused", "later"} {
			pending = append(pending, sendKey(t, producer, key, 0))
			time.Sleep(100 * time.Millisecond)
		}
		go model.finalizeEachPeriod(t.Context())
		_, err = pending[0].WaitForFinality(t.Context())
		require.NoError(t, err)
		_, refusedErr := pending[1].WaitForFinality(t.Context())
		_, laterErr := pending[2].WaitForFinality(t.Context())
		_, sendErr := producer.SendEntry(t.Context(), document.PostedEntry{Key: "new"}, 1)
		for _, err := range []error{refusedErr, laterErr, sendErr, producer.FlushEntries(t.Context())} {
			var problem *document.Problem
			require.ErrorAs(t, err, &problem)
			require.Equal(t, document.ProblemKeyConflict, problem.Type)
		}
		time.Sleep(10 * time.Second)
		model.update(func() { require.Equal(t, []string{"earlier"}, model.final) })
	})
}

func TestCloseFailsUnansweredEntriesAndBlockedSenders(t *testing.T) {
	runProducer(t, 0, 17<<10, func(t *testing.T, _ *gatewayModel, producer *client.Producer) {
		pending := sendKey(t, producer, "unanswered", 16<<10)
		time.AfterFunc(time.Second, producer.Close)
		_, err := producer.SendEntry(t.Context(), document.PostedEntry{Key: "blocked", Data: make([]byte, 1<<10)}, 1)
		require.ErrorIs(t, err, client.ErrProducerClosed)
		_, err = pending.WaitForFinality(t.Context())
		require.ErrorIs(t, err, client.ErrProducerClosed)
	})
}
