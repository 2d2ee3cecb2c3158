// Package entryload posts entries to running gateways, measures the time until each is in its firm's stream, and checks the streams.
package entryload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
)

// ErrViolation reports a stream that breaks a promise of the gateway.
var ErrViolation = errors.New("violation")

// Options describes the load.
type Options struct {
	// Rate is in entries a second over all firms. The share of the firm at index i is proportional to 1/(i+1).
	Rate float64
	// EntrySize is the size of each entry's data in bytes.
	EntrySize int
	// The entries of Warmup are checked, but only those of the following Duration are measured.
	Warmup, Duration time.Duration
	// DrainTimeout is the time after Duration within which every stream must show every entry.
	DrainTimeout time.Duration
}

// loadRun is constant once the firms have started.
type loadRun struct {
	Options
	keyPrefix  string
	hashSeed   maphash.Seed
	httpClient *http.Client
	firstBatch uint64
	startedAt  time.Time
}

// MeasureGateways loads each member of manifest that has a gateway_url. Its error wraps [ErrViolation] unless
// their streams are identical and have every entry once, unchanged and in its firm's order.
func MeasureGateways(ctx context.Context, manifest *devnet.Manifest, options Options) (*Report, error) {
	_, trust, err := config.LoadTrustStore(manifest.GenesisFile)
	if err != nil {
		return nil, err
	}
	nodes, err := client.New(trust, manifest.ListAPIURLs()...)
	if err != nil {
		return nil, err
	}
	nodes.HTTPClient.Transport, nodes.AllowsCleartextToken = new(http.Transport), true
	run := &loadRun{Options: options, keyPrefix: rand.Text()[:8] + "-", hashSeed: maphash.MakeSeed(), httpClient: nodes.HTTPClient}
	firms, err := run.connectFirms(ctx, nodes, manifest)
	if err != nil {
		return nil, err
	}
	if err := run.loadFirms(ctx, firms); err != nil {
		return nil, err
	}
	if err := compareStreams(firms); err != nil {
		return nil, err
	}
	return run.buildReport(firms, trust.GetLatestVerifier()), firms[0].checkLastProof(ctx)
}

func (run *loadRun) connectFirms(ctx context.Context, nodes *client.Client, manifest *devnet.Manifest) (firms []*firm, err error) {
	members := slices.DeleteFunc(slices.Clone(manifest.Members), func(member devnet.Member) bool { return member.GatewayURL == "" })
	if len(members) == 0 {
		return nil, errors.New("no member has a gateway_url, expected the manifest of laketon devnet --gateways")
	}
	for index, member := range members {
		f := &firm{run: run, member: member, rate: run.Rate * ComputeShare(index, len(members)), phase: float64(index) / float64(len(members))}
		f.entryCount = f.countDueEntries(run.Warmup + run.Duration)
		if f.token, err = config.LoadToken(member.TokenFile); err != nil {
			return nil, err
		}
		if f.gateway, err = nodes.NewGateway(member.GatewayURL, f.token); err != nil {
			return nil, err
		}
		status, err := f.gateway.GetStatus(ctx)
		if err != nil {
			return nil, fmt.Errorf("gateway of %s: %w", member.Name, err)
		}
		firms, run.firstBatch = append(firms, f), max(run.firstBatch, status.AppliedBatch+1)
	}
	return firms, nil
}

// trailingBatchCount batches are read after the last entry, in which a duplicate would appear.
const trailingBatchCount = 4

// loadFirms returns nil once every stream has passed the last entry of every firm.
func (run *loadRun) loadFirms(ctx context.Context, firms []*firm) error {
	errComplete := errors.New("every stream is complete")
	run.startedAt = time.Now()
	loadCtx, cancel := context.WithTimeout(ctx, run.Warmup+run.Duration+run.DrainTimeout)
	defer cancel()
	group, groupCtx := errgroup.WithContext(loadCtx)
	// progress guards the fields of each firm that its stream changes.
	var progress sync.RWMutex
	for _, f := range firms {
		group.Go(func() error { return f.postEntries(groupCtx) })
		group.Go(func() error {
			return fmt.Errorf("stream of %s: %w", f.member.Name, f.readStream(groupCtx, progress.RLocker()))
		})
	}
	group.Go(func() error {
		return errors.Join(errComplete, devnet.PollUntil(groupCtx, func() bool {
			progress.Lock()
			defer progress.Unlock()
			return findIncomplete(firms) == nil
		}))
	})
	err := group.Wait()
	switch incomplete := findIncomplete(firms); {
	case incomplete == nil && errors.Is(err, errComplete):
		return nil
	case incomplete != nil && ctx.Err() == nil && loadCtx.Err() != nil:
		return fmt.Errorf("%w: %s after the load, the stream of %s has %d batches and %d of its %d entries",
			ErrViolation, run.DrainTimeout, incomplete.member.Name, len(incomplete.batches), len(incomplete.latencies), incomplete.entryCount)
	}
	return err
}

func findIncomplete(firms []*firm) *firm {
	var lastBatch uint64
	for _, f := range firms {
		if lastBatch = max(lastBatch, f.lastEntry.Batch); len(f.latencies) < f.entryCount {
			return f
		}
	}
	for _, f := range firms {
		if f.getNextBatch() <= lastBatch+trailingBatchCount {
			return f
		}
	}
	return nil
}
