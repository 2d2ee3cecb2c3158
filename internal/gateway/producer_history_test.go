package gateway_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// unreliableTransport delays POST requests, so that they overtake each other, and loses some of them and of their answers.
type unreliableTransport struct {
	http.RoundTripper
	mutex  sync.Mutex
	random *rand.Rand
}

func (transport *unreliableTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPost {
		return transport.RoundTripper.RoundTrip(request)
	}
	transport.mutex.Lock()
	delay, fault := time.Duration(transport.random.Int64N(int64(period/2))), transport.random.IntN(100)
	transport.mutex.Unlock()
	if !channels.WaitForDelay(request.Context(), delay) || fault == 0 {
		return nil, http.ErrAbortHandler
	}
	response, err := transport.RoundTripper.RoundTrip(request)
	if err == nil && fault == 1 {
		_ = response.Body.Close()
		return nil, http.ErrAbortHandler
	}
	return response, err
}

// application sends entries with its own key prefix through a producer, and restarts from its first unanswered entry.
type application struct {
	*cluster
	keyPrefix string
	random    *rand.Rand
	options   client.ProducerOptions
	producer  *client.Producer
	// sent has repeated keys. answers holds the answers for a prefix of sent, and pending the rest.
	sent    []document.PostedEntry
	answers []document.EntryState
	pending []client.PendingEntry
}

func (c *cluster) newApplication(keyPrefix string, seed uint64, failureCount *atomic.Int64, gateways ...*firm) *application {
	a := &application{cluster: c, keyPrefix: keyPrefix, random: rand.New(rand.NewPCG(seed, 5))}
	a.options.ReportFailure = func(error) { failureCount.Add(1) }
	nodes, err := client.New(c.chain.sets[0].Trust, "http://node.invalid")
	require.NoError(c, err)
	nodes.AllowsCleartextToken, nodes.RequestTimeout = true, 5*time.Second
	nodes.HTTPClient = &http.Client{Transport: &unreliableTransport{RoundTripper: c.client.Transport, random: rand.New(rand.NewPCG(seed, 6))}}
	for _, f := range gateways {
		connected, err := nodes.NewGateway("http://api."+f.getListenAddress(), token)
		require.NoError(c, err)
		a.options.Gateways = append(a.options.Gateways, connected)
	}
	a.startProducer()
	return a
}

func (a *application) startProducer() {
	var err error
	a.producer, err = client.NewProducer(a.options)
	require.NoError(a, err)
	a.Cleanup(a.producer.Close)
	for _, posted := range a.sent[len(a.answers):] {
		a.sendEntry(posted)
	}
}

func (a *application) sendEntry(posted document.PostedEntry) {
	pending, err := a.producer.SendEntry(a.Context(), posted, 1)
	assert.NoError(a, err)
	a.pending = append(a.pending, pending)
}

// sendNewEntries sends a few entries, the last of which may repeat any earlier one.
func (a *application) sendNewEntries() {
	for range 1 + a.random.IntN(4) {
		posted := document.PostedEntry{Key: fmt.Sprint(a.keyPrefix, len(a.sent)), Data: make([]byte, a.random.IntN(2000))}
		a.sent = append(a.sent, posted)
		a.sendEntry(posted)
	}
	if a.random.IntN(10) == 0 {
		repeated := a.sent[a.random.IntN(len(a.sent))]
		a.sent = append(a.sent, repeated)
		a.sendEntry(repeated)
	}
}

// stopProducer keeps the answers that have arrived.
func (a *application) stopProducer() {
	a.producer.Close()
	for _, pending := range a.pending {
		state, err := pending.WaitForFinality(a.Context())
		if err != nil {
			require.ErrorIs(a, err, client.ErrProducerClosed)
			break
		}
		a.answers = append(a.answers, state)
	}
	a.pending = nil
}

// checkAnswers requires that lines has each sent key once, in the order of its first sending, and at the position of its answers.
func (a *application) checkAnswers(lines []document.StreamEntry) {
	lines = slices.DeleteFunc(slices.Clone(lines), func(line document.StreamEntry) bool { return !strings.HasPrefix(line.Key, a.keyPrefix) })
	require.Len(a, a.answers, len(a.sent))
	linesByKey := map[string]document.StreamEntry{}
	for index, posted := range a.sent {
		if _, isRepeated := linesByKey[posted.Key]; !isRepeated {
			require.NotEmpty(a, lines, "key=%s is not in the stream", posted.Key)
			linesByKey[posted.Key], lines = lines[0], lines[1:]
		}
		line := linesByKey[posted.Key]
		require.Equal(a, posted, document.PostedEntry{Key: line.Key, Data: line.Data})
		expected := document.EntryState{
			Key: line.Key, Status: document.EntryFinal, Batch: &line.Batch, Index: &line.Index, Sequence: &line.Sequence,
		}
		require.Equal(a, expected, a.answers[index])
	}
	require.Empty(a, lines)
}

// The seed selects the faults. Goroutines are not scheduled from it, so a seed does not replay exactly.
func TestProducersKeepEveryAnsweredEntryOnceAndInOrder(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range 1 + *historyCount {
		for _, hasLanes := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed=%d,hasLanes=%t", seed, hasLanes), func(t *testing.T) {
				runCluster(t, clusterOptions{memberCount: 4, seed: seed, hasLanes: hasLanes}, func(c *cluster) { runProducerHistory(c, seed) })
			})
		}
	}
}

func runProducerHistory(c *cluster, seed uint64) {
	random, active := rand.New(rand.NewPCG(seed, 4)), c.firms[1]
	standby := active.addGateway(c.TempDir())
	c.startAndWait(c.firms...)
	var failureCount atomic.Int64
	applications := []*application{
		c.newApplication("a", 2*seed, &failureCount, active, standby), c.newApplication("b", 2*seed+1, &failureCount, standby, active),
	}
	sendForPeriods := func(periodCount int) {
		for range 4 * periodCount {
			for _, a := range applications {
				a.sendNewEntries()
			}
			time.Sleep(period / 4)
		}
	}
	sendUntil := func(description string, condition func() bool) {
		c.waitUntil(description, func() bool {
			sendForPeriods(1)
			return condition()
		})
	}
	restartActive := func(directory string, abandonsEarlierGateways bool) {
		active.stopGateway()
		sendForPeriods(random.IntN(3))
		active.config.DataDirectory, active.config.AbandonsEarlierGateways = directory, abandonsEarlierGateways
		active.startGateway()
	}
	oldDisk := active.copyDisk()
	faults := []func(){
		func() { restartActive(active.config.DataDirectory, false) },
		func() { restartActive(c.TempDir(), true) },
		func() { restartActive(oldDisk, true) },
		func() { // The standby supersedes a running gateway, or on lanes waits for its stop.
			standby.config.DataDirectory, standby.config.AbandonsEarlierGateways = c.TempDir(), false
			standby.startGateway()
			if active.config.HasLanes {
				sendForPeriods(8)
			} else {
				sendUntil("the first gateway has drained", func() bool {
					status := active.getStatus()
					return status.State == document.GatewaySuperseded && status.PendingCount == 0 && standby.isReady()
				})
			}
			active.stopGateway()
			active, standby, oldDisk = standby, active, standby.copyDisk()
		},
		func() { // The active gateway is lost with its pending entries.
			active.stopGateway()
			active, standby, oldDisk = standby, active, c.TempDir()
			restartActive(c.TempDir(), true)
		},
		func() {
			applications[0].stopProducer()
			applications[0].startProducer()
		},
	}
	for _, index := range random.Perm(len(faults)) {
		sendForPeriods(2 + random.IntN(3))
		c.Log("fault index:", index)
		faults[index]()
		sendUntil("the active gateway is ready", active.isReady)
	}
	ctx, cancel := context.WithTimeout(c.Context(), 4*conditionTimeout)
	defer cancel()
	for _, a := range applications {
		require.NoError(c, a.producer.FlushEntries(ctx))
		a.stopProducer()
	}
	var lines []document.StreamEntry
	for _, batch := range c.firms[0].readStream("from_batch=1", c.chain.latest.GetValue()) {
		lines = append(lines, batch.entries...)
	}
	for _, a := range applications {
		a.checkAnswers(lines)
	}
	require.Positive(c, failureCount.Load())
}
