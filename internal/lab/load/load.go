package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// flushInterval is the most history that a killed process loses.
const flushInterval = time.Second

// Options describes one recording process.
type Options struct {
	// Manifest names the genesis and the members. Those that are not Byzantine get clients.
	Manifest *devnet.Manifest
	Config   Config
	// Directory receives the history files.
	Directory string
	// Start is the origin of the phases. It may be in the future; subscribers connect at once.
	Start time.Time
	// Seed is the same on all machines of a run, and HostIndex differs.
	Seed      uint64
	HostIndex int
	// Population lists the honest members of all machines, over which the load is spread. This process sends
	// the part that falls on the members of Manifest. The default is those members.
	Population []protocol.MemberID
	// IsRemote sends only time requests, stamps and additional subscriptions. The members' own machines do the rest.
	IsRemote bool
}

// generator holds the clients of one process.
type generator struct {
	Options
	trust    *protocol.TrustStore
	writer   *history.Writer
	members  []*member
	zipf     zipfSampler
	totals   *totals
	receipts *document.ReceiptVerifier
	group    sync.WaitGroup
	// shard is this process's part of the time requests, stamps and additional subscribers.
	shard shard

	// handoverMutex lets one client fetch the handovers that all need.
	handoverMutex sync.Mutex
	backlogMutex  sync.Mutex
	// verifications maps the history.DocumentID of a certificate to a func() verification.
	verifications sync.Map
	// recordedReads is a set of readKey.
	recordedReads sync.Map
}

// RecordClients runs the clients until ctx ends, which is no error. Members may be down at any time.
// A load that needs many connections goes to child processes, which run this executable with [WorkerCommand].
func RecordClients(ctx context.Context, options Options) error {
	g, err := newGenerator(options, "clients")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workerCount := countWorkers(&g.Config, g.getPeriod())
	workerErrors := make([]error, workerCount)
	for index := range workerCount {
		g.group.Go(func() {
			workerErrors[index] = superviseWorker(ctx, workerInput{Options: options, Shard: shard{Index: index, Count: workerCount}})
			cancel()
		})
	}
	if workerCount == 0 {
		g.shard = shard{Count: 1}
	}
	if options.IsRemote {
		g.startPhases(ctx, false)
		err = g.flushUntilDone(ctx, func() {})
	} else {
		err = g.observeMembers(ctx)
	}
	return errors.Join(err, errors.Join(workerErrors...))
}

func (g *generator) observeMembers(ctx context.Context) error {
	observed := &history.Observed{Start: history.ReadClock()}
	for _, m := range g.members {
		observed.Members = append(observed.Members, m.ID)
		g.group.Go(func() { g.recordEvents(ctx, m) })
		g.group.Go(func() { g.pollStatus(ctx, m) })
		if g.Config.EvidenceInterval > 0 {
			g.group.Go(func() { g.pollEvidence(ctx, m) })
		}
	}
	if interval := time.Duration(g.Config.ExportInterval); interval > 0 {
		g.group.Go(func() { repeatEvery(ctx, interval, func() { g.auditBundle(ctx, g.drawMember()) }) })
	}
	if interval := time.Duration(g.Config.FailoverInterval); interval > 0 {
		liar := &lyingTransport{earlierBodies: make(map[string][]byte)}
		g.group.Go(func() { repeatEvery(ctx, interval, func() { g.sendFailoverCall(ctx, g.drawMember(), liar) }) })
	}
	g.startPhases(ctx, true)
	return g.flushUntilDone(ctx, func() { g.writer.BufferRecord(history.Record{Observed: observed}) })
}

// WriteRun describes a run of duration without faults or expectations, for a recording that no scenario drives.
func WriteRun(options Options, duration time.Duration) error {
	genesis, err := config.LoadGenesis(options.Manifest.GenesisFile)
	if err != nil {
		return err
	}
	run := &history.Run{Name: "record", Seed: options.Seed, Genesis: document.Encode(genesis), Start: history.NewInstant(options.Start), Duration: history.Duration(duration)}
	for _, entry := range options.Manifest.Members {
		if entry.IsByzantine {
			run.Byzantine = append(run.Byzantine, entry.ID)
		}
	}
	writer, err := history.CreateWriter(options.Directory, "run")
	if err != nil {
		return err
	}
	writer.BufferRecord(history.Record{Run: run})
	return writer.Close()
}

func newGenerator(options Options, source string) (*generator, error) {
	if err := options.Config.Validate(); err != nil {
		return nil, err
	}
	_, trust, err := config.LoadTrustStore(options.Manifest.GenesisFile)
	if err != nil {
		return nil, err
	}
	g := &generator{Options: options, trust: trust, receipts: document.NewReceiptVerifier(trust)}
	limit := newConnectionLimit()
	for _, entry := range options.Manifest.Members {
		if !entry.IsByzantine {
			m, err := newMember(entry, limit)
			if err != nil {
				return nil, err
			}
			g.members = append(g.members, m)
		}
	}
	if len(g.members) == 0 {
		return nil, fmt.Errorf("the manifest has %d members, expected at least one that is not Byzantine", len(options.Manifest.Members))
	}
	g.rankMembers()
	if g.writer, err = history.CreateWriter(options.Directory, source); err != nil {
		return nil, err
	}
	g.totals = newTotals(g.writer)
	return g, nil
}

// rankMembers gives the members their Zipf weights, by a rank in the population that is the same in every
// process of a run, and scales the phases to the members' share of the population's weight.
func (g *generator) rankMembers() {
	ranking := slices.Clone(g.Population)
	if len(ranking) == 0 {
		for _, m := range g.members {
			ranking = append(ranking, m.ID)
		}
	}
	g.newRandom(0).Shuffle(len(ranking), func(a, b int) { ranking[a], ranking[b] = ranking[b], ranking[a] })
	var ranked []*member
	var ownWeight, totalWeight float64
	for rank, id := range ranking {
		weight := math.Pow(float64(rank+1), -cmp.Or(g.Config.ZipfExponent, 1))
		totalWeight += weight
		if index := slices.IndexFunc(g.members, func(m *member) bool { return m.ID == id }); index >= 0 {
			ownWeight += weight
			ranked, g.zipf = append(ranked, g.members[index]), append(g.zipf, ownWeight)
		}
	}
	g.members, g.Config = ranked, g.Config.ScalePhases(ownWeight/totalWeight, ownWeight/totalWeight)
}

func (g *generator) drawMember() *member { return g.members[rand.N(len(g.members))] }

// getPeriod returns the period of the latest known member set.
func (g *generator) getPeriod() time.Duration {
	return g.trust.GetLatestVerifier().MemberSet.Parameters.GetPeriod()
}

// newRandom returns the generator that the run's seed and stream determine.
func (g *generator) newRandom(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(g.Seed, stream)) }

// flushUntilDone calls beforeFlush and flushes the history periodically. Once ctx ends, it stops the clients and closes the history.
func (g *generator) flushUntilDone(ctx context.Context, beforeFlush func()) error {
	for isDone := false; !isDone; {
		isDone = devnet.SleepFor(ctx, flushInterval) != nil
		beforeFlush()
		g.totals.writeTotals(false)
		_ = g.writer.Flush() // Close returns the error.
	}
	for _, m := range g.members {
		m.closeConnections()
	}
	g.group.Wait()
	g.totals.writeTotals(true)
	return g.writer.Close()
}
