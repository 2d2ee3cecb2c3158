package entryload

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/entrymeter"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	reconnectDelay = 100 * time.Millisecond
	proofInterval  = 2 * time.Second
	proofTimeout   = 10 * time.Second
)

// Application is a firm's client. It posts its entries when they are due, and follows the stream through lost connections.
// It judges only proofs; its records show the rest.
type Application struct {
	Member devnet.Member
	// Nodes verifies proofs, and has the HTTP client.
	Nodes *client.Client
	// Schedule counts from Start, and is nil for a firm that only reads.
	Schedule *entrymeter.Schedule
	Start    time.Time
	Sizes    *history.EntrySizes
	// KeyPrefix starts each key. The application ignores its firm's other entries.
	KeyPrefix string
	// FirstBatch is a batch before which none of the entries can be final.
	FirstBatch uint64
	// IsAsync is as in [history.EntryLoad].
	IsAsync bool
	// WriteRecord is called concurrently.
	WriteRecord func(history.Entries)

	gateway *client.Gateway
	token   string
	// shown is how far the stream has been read.
	shown    atomic.Pointer[streamPosition]
	unproved chan document.StreamEntry
}

// streamPosition says that the batches before nextBatch have exactly the application's first entryCount entries.
type streamPosition struct {
	nextBatch  uint64
	entryCount int
}

func (a *Application) connectGateway() (err error) {
	a.token, err = config.LoadToken(a.Member.TokenFile)
	if err != nil {
		return err
	}
	a.gateway, err = a.Nodes.NewGateway(a.Member.GatewayURL, a.token)
	return err
}

// RecordEntries posts and reads until ctx ends.
func (a *Application) RecordEntries(ctx context.Context) error {
	if err := a.connectGateway(); err != nil {
		return err
	}
	a.shown.Store(&streamPosition{nextBatch: a.FirstBatch})
	a.unproved = make(chan document.StreamEntry)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { a.recordProofs(ctx) })
	if a.Schedule != nil && !a.IsAsync {
		tasks.Go(func() { repeatUntilDone(ctx, a.produceEntries) })
	}
	repeatUntilDone(ctx, a.runConnection)
	return nil
}

// repeatUntilDone ignores the errors of run, which faults cause. The records show a stream or a sender that never resumes.
func repeatUntilDone(ctx context.Context, run func(context.Context) error) {
	for isRunning := true; isRunning; isRunning = channels.WaitForDelay(ctx, reconnectDelay) {
		_ = run(ctx)
	}
}

func (a *Application) writeRecord(entries history.Entries) {
	entries.Member = a.Member.ID
	a.WriteRecord(entries)
}

// runConnection reads one stream. With IsAsync it posts while that lasts: the stream ends when the gateway does, so a gateway
// with another disk gets every unshown entry, in order.
func (a *Application) runConnection(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		position := *a.shown.Load()
		stream, err := openStream(ctx, a.Nodes.HTTPClient, a.Member.GatewayURL, a.token, position.nextBatch)
		if err != nil {
			return err
		}
		defer func() { _ = stream.Close() }()
		if a.Schedule != nil && a.IsAsync {
			group.Go(func() error { return a.queueEntries(ctx, position) })
		}
		return a.recordStream(stream)
	})
	return group.Wait()
}

// recordProofs records each proof that arrives. A request can fail during a fault.
func (a *Application) recordProofs(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = channels.WaitForDelay(ctx, proofInterval) {
		select {
		case <-ctx.Done():
		case streamed := <-a.unproved:
			err := checkProof(ctx, a.gateway, streamed)
			if err == nil {
				a.writeRecord(history.Entries{Proof: &history.EntryProof{Batch: streamed.Batch}})
			} else if errors.Is(err, ErrViolation) || errors.Is(err, client.ErrInvalidAnswer) {
				a.writeRecord(history.Entries{Proof: &history.EntryProof{Batch: streamed.Batch, Violation: err.Error()}})
			}
		}
	}
}
