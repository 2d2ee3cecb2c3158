package runner

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/lab/history"
)

const (
	// traceLag is how many of the 256 traces in a node's memory stay there until the timeline has ended, so a short run is not disturbed.
	traceLag = 200
	// tracePollInterval is the mean time between two requests for a member's latest batch.
	tracePollInterval = 5 * time.Second
	// finalFetchTimeout limits the requests after the timeline.
	finalFetchTimeout = 8 * time.Second
	requestTimeout    = 3 * time.Second
	maxResponseSize   = 4 << 20
)

// traceCollector copies one member's traces into the history. It uses only the HTTP API, so the member may run any release that has traces.
type traceCollector struct {
	member  devnet.Member
	client  *http.Client
	history *history.Writer
	// nextBatch is the first batch whose trace has not been requested, or 0 before the first status.
	nextBatch uint64
}

// startTraceCollectors fetches old traces until ctx ends. fetchRemaining must be called afterwards, while the members still run.
func (r *runner) startTraceCollectors(ctx context.Context) (fetchRemaining func(context.Context)) {
	client := &http.Client{Transport: new(http.Transport), Timeout: requestTimeout}
	var collectors []*traceCollector
	for _, s := range r.supervisors {
		if !s.entry.IsByzantine {
			collector := &traceCollector{member: s.entry, client: client, history: r.history}
			collectors = append(collectors, collector)
			r.clients.Go(func() { collector.pollTraces(ctx, r.Start) })
		}
	}
	return func(ctx context.Context) {
		defer client.CloseIdleConnections()
		ctx, cancel := context.WithTimeout(ctx, finalFetchTimeout)
		defer cancel()
		var group sync.WaitGroup
		for _, collector := range collectors {
			group.Go(func() {
				collector.fetchTraces(ctx, 0)
				collector.fetchSyncTime(ctx)
			})
		}
		group.Wait()
	}
}

func (collector *traceCollector) pollTraces(ctx context.Context, start time.Time) {
	for delay := time.Until(start) - time.Second; devnet.SleepFor(ctx, delay) == nil; delay = rand.N(2 * tracePollInterval) {
		collector.fetchTraces(ctx, traceLag)
	}
}

// fetchBody returns nil for an answer other than 200, and an error if there is no answer.
func (collector *traceCollector) fetchBody(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, collector.member.APIURL+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := collector.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if response.StatusCode != http.StatusOK {
		return nil, err
	}
	return body, err
}

// fetchTraces records the traces of all but the latest lag batches. A member that does not answer is asked again in the next call.
func (collector *traceCollector) fetchTraces(ctx context.Context, lag uint64) {
	var status struct {
		Batch uint64 `json:"batch"`
	}
	body, err := collector.fetchBody(ctx, "/v1/status")
	if err != nil || json.Unmarshal(body, &status) != nil {
		return
	}
	if collector.nextBatch == 0 {
		collector.nextBatch = status.Batch + 1
	}
	for ; collector.nextBatch+lag <= status.Batch; collector.nextBatch++ {
		body, err := collector.fetchBody(ctx, fmt.Sprint("/v1/traces/", collector.nextBatch))
		if err != nil {
			return
		}
		// A member has no trace of a batch that it only caught up on.
		if trace, err := explain.ParseTrace(body, collector.nextBatch); err == nil && trace.IsDelivered && len(trace.Rounds) > 0 {
			collector.recordTrace(trace)
		}
	}
}

func (collector *traceCollector) recordTrace(trace *explain.Trace) {
	record := &history.Trace{
		Member: collector.member.ID, Batch: trace.Batch, DueUnixMillis: trace.DueUnixMillis, StepMillis: make(map[string]int64),
	}
	for step, millis := range trace.Rounds[len(trace.Rounds)-1].StepMillis {
		record.StepMillis[string(step)] = millis
	}
	collector.history.BufferRecord(history.Record{At: history.NewInstant(time.UnixMilli(trace.DueUnixMillis)), Trace: record})
}

// fetchSyncTime must follow the timeline, because a scrape makes the node ask every peer.
func (collector *traceCollector) fetchSyncTime(ctx context.Context) {
	body, _ := collector.fetchBody(ctx, "/metrics") // A member that is down has no figure.
	readSample := func(series string) float64 {
		_, rest, _ := strings.Cut(string(body), "\n"+series+" ")
		text, _, _ := strings.Cut(rest, "\n")
		value, _ := strconv.ParseFloat(text, 64) // An absent series counts as 0.
		return value
	}
	record := &history.SyncTime{
		Member: collector.member.ID, BatchCount: int(readSample("laketon_certified_batches_total")),
		VoteLogMicros: int64(1e6 * readSample(`laketon_sync_duration_seconds_sum{file="vote_log"}`)),
		ArchiveMicros: int64(1e6 * readSample(`laketon_sync_duration_seconds_sum{file="archive"}`)),
	}
	if record.BatchCount > 0 {
		collector.history.BufferRecord(history.Record{SyncTime: record})
	}
}
