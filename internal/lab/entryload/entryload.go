// Package entryload posts entries to running gateways, and records their answers and streams.
package entryload

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/entrymeter"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

const (
	// trailingBatchCount batches are read after the last entry, in which a duplicate would appear.
	trailingBatchCount = 4
	// maxIdleConnectionCount keeps the connection of each request that a firm has in flight.
	maxIdleConnectionCount = 256
)

// ErrViolation reports a stream that breaks a promise of the gateway.
var ErrViolation = errors.New("violation")

// Options describes the load of [MeasureGateways].
type Options struct {
	history.EntryLoad
	// The entries of Warmup are checked, but only those of the following Duration are measured.
	Warmup, Duration time.Duration
	// DrainTimeout is the time after Duration within which every stream must show every entry.
	DrainTimeout time.Duration
}

// NewNodesClient returns a client for [Application.Nodes].
func NewNodesClient(trust *protocol.TrustStore, nodeURLs ...string) (*client.Client, error) {
	nodes, err := client.New(trust, nodeURLs...)
	if err != nil {
		return nil, err
	}
	nodes.HTTPClient.Transport, nodes.AllowsCleartextToken = &http.Transport{MaxIdleConnsPerHost: maxIdleConnectionCount}, true
	return nodes, nil
}

// loadRun drives one application for each gateway of a running cluster.
type loadRun struct {
	Options
	applications []*Application
	firstBatch   uint64
	observation  entrymeter.Period

	// mutex guards the fields below.
	mutex sync.Mutex
	// records is indexed like applications.
	records entrymeter.Applications
	// lastEntryBatch is the last batch with one of the run's entries.
	lastEntryBatch uint64
	hasProof       bool
}

// MeasureGateways loads each member of manifest that has a gateway_url. Its error wraps [ErrViolation] unless
// their streams are identical and have every entry once, unchanged and in its firm's order. The report is nil only after another error.
func MeasureGateways(ctx context.Context, manifest *devnet.Manifest, options Options) (*Report, error) {
	_, trust, err := config.LoadTrustStore(manifest.GenesisFile)
	if err != nil {
		return nil, err
	}
	nodes, err := NewNodesClient(trust, manifest.ListAPIURLs()...)
	if err != nil {
		return nil, err
	}
	run := &loadRun{Options: options}
	if err := run.createApplications(ctx, nodes, manifest); err != nil {
		return nil, err
	}
	if err := run.runApplications(ctx); err != nil {
		return nil, err
	}
	return run.buildReport(trust.GetLatestVerifier()), cmp.Or(run.findViolation(), run.findMissingResult())
}

func (run *loadRun) createApplications(ctx context.Context, nodes *client.Client, manifest *devnet.Manifest) error {
	members := slices.DeleteFunc(slices.Clone(manifest.Members), func(member devnet.Member) bool { return member.GatewayURL == "" })
	if len(members) == 0 {
		return errors.New("no member has a gateway_url, expected the manifest of laketon devnet --gateways")
	}
	keyPrefix := rand.Text()[:8] + "-"
	run.records = make(entrymeter.Applications, len(members))
	for index, schedule := range entrymeter.BuildSchedules(&run.EntryLoad, len(members), run.Warmup+run.Duration) {
		application := &Application{
			Member: members[index], Nodes: nodes, Schedule: schedule, Sizes: run.Sizes, KeyPrefix: keyPrefix, IsAsync: run.IsAsync,
			WriteRecord: func(entries history.Entries) { run.addRecord(index, &entries) },
		}
		if err := application.connectGateway(); err != nil {
			return err
		}
		status, err := application.gateway.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("gateway of %s: %w", members[index].Name, err)
		}
		run.applications, run.firstBatch = append(run.applications, application), max(run.firstBatch, status.AppliedBatch+1)
	}
	return nil
}

func (run *loadRun) addRecord(index int, entries *history.Entries) {
	record := history.Record{At: history.ReadClock(), Entries: entries}
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.records[index], run.hasProof = append(run.records[index], record), run.hasProof || entries.Proof != nil
	if batch := entries.Streamed; batch != nil && len(batch.Own) > 0 {
		run.lastEntryBatch = max(run.lastEntryBatch, batch.Batch)
	}
}

// runApplications returns once no result is missing, or after the drain timeout.
func (run *loadRun) runApplications(ctx context.Context) error {
	start := time.Now()
	loadCtx, cancel := context.WithTimeout(ctx, run.Warmup+run.Duration+run.DrainTimeout)
	defer cancel()
	group, groupCtx := errgroup.WithContext(loadCtx)
	for _, application := range run.applications {
		application.Start, application.FirstBatch = start, run.firstBatch
		application.shown.Store(&streamPosition{nextBatch: run.firstBatch})
		group.Go(func() error { return application.RecordEntries(groupCtx) })
	}
	// findMissingResult reports a timeout of this poll.
	_ = devnet.PollUntil(groupCtx, func() bool { return run.findMissingResult() == nil })
	cancel()
	err := group.Wait()
	run.observation = entrymeter.Period{Start: history.NewInstant(start), End: history.ReadClock()}
	return cmp.Or(err, ctx.Err())
}

// findMissingResult returns nil if every stream has passed the last entry of every firm, and a proof has arrived.
func (run *loadRun) findMissingResult() error {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	for _, application := range run.applications {
		shown, expectedCount := application.shown.Load(), application.Schedule.CountEntries()
		if shown.entryCount < expectedCount || shown.nextBatch <= run.lastEntryBatch+trailingBatchCount {
			return fmt.Errorf("%w: %s after the load, the stream of %s has %d batches and %d of its %d entries",
				ErrViolation, run.DrainTimeout, application.Member.Name, shown.nextBatch-run.firstBatch, shown.entryCount, expectedCount)
		}
	}
	if !run.hasProof {
		return fmt.Errorf("%w: %s after the load, no gateway has served a proof", ErrViolation, run.DrainTimeout)
	}
	return nil
}

// findViolation returns the first violation in the records of the ended run, or nil.
func (run *loadRun) findViolation() (violation error) {
	judge := func(isValid bool, format string, arguments ...any) {
		if !isValid && violation == nil {
			violation = fmt.Errorf("%w: %s", ErrViolation, fmt.Sprintf(format, arguments...))
		}
	}
	run.records.CheckIdenticalStreams(run.firstBatch, judge)
	run.records.CheckOrder(judge)
	run.records.CheckAnswers(judge)
	run.records.CheckProofs(judge)
	return violation
}
