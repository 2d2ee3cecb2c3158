package entryload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	recordedEntrySize = 200
	// recordedPostInterval is also the delay before a new connection.
	recordedPostInterval = 100 * time.Millisecond
	proofInterval        = 2 * time.Second
	proofTimeout         = 10 * time.Second
)

// Application is a firm's client in a fault run. It follows the documented contract: after each lost
// connection, it posts again what the stream has not shown. It judges only proofs; the checker judges the rest.
type Application struct {
	Member devnet.Member
	// Nodes verifies proofs, and has the HTTP client.
	Nodes *client.Client
	// Rate is in entries a second, from Start on.
	Rate    float64
	Start   time.Time
	History *history.Writer

	gateway    *client.Gateway
	token      string
	nextBatch  uint64
	shownCount int
	unproved   chan document.StreamEntry
}

// RecordEntries posts and reads until ctx ends.
func (a *Application) RecordEntries(ctx context.Context) (err error) {
	if a.token, err = config.LoadToken(a.Member.TokenFile); err != nil {
		return err
	}
	if a.gateway, err = a.Nodes.NewGateway(a.Member.GatewayURL, a.token); err != nil {
		return err
	}
	a.nextBatch, a.unproved = 1, make(chan document.StreamEntry)
	var prover sync.WaitGroup
	defer prover.Wait()
	prover.Go(func() { a.recordProofs(ctx) })
	for channels.WaitForDelay(ctx, recordedPostInterval) {
		_ = a.runConnection(ctx) // Faults end connections. The checker finds a stream that never resumes.
	}
	return nil
}

func (a *Application) writeRecord(entries history.Entries) {
	entries.Member = a.Member.ID
	a.History.BufferRecord(history.Record{Entries: &entries})
}

func (a *Application) buildEntry(number int) document.PostedEntry {
	return document.PostedEntry{Key: strconv.Itoa(number), Data: buildData(uint64(a.Member.ID), number, recordedEntrySize)}
}

// runConnection posts only while one stream lasts. The stream ends when the gateway does, so a gateway with another disk gets every unshown entry, in order.
func (a *Application) runConnection(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		stream, err := openStream(ctx, a.Nodes.HTTPClient, a.Member.GatewayURL, a.token, a.nextBatch)
		if err != nil {
			return err
		}
		defer func() { _ = stream.Close() }()
		firstNumber, firstAttemptBatch := a.shownCount, a.nextBatch // No earlier batch has an entry that is not shown.
		group.Go(func() error { return a.postEntries(ctx, firstNumber, firstAttemptBatch) })
		return a.recordStream(stream)
	})
	return group.Wait()
}

func (a *Application) postEntries(ctx context.Context, number int, firstAttemptBatch uint64) error {
	for channels.WaitForDelay(ctx, recordedPostInterval) {
		request := document.EntriesRequest{FirstAttemptBatch: &firstAttemptBatch}
		for end := min(int(a.Rate*time.Since(a.Start).Seconds()), number+document.MaxEntryCount); number < end; number++ {
			request.Entries = append(request.Entries, a.buildEntry(number))
		}
		if len(request.Entries) == 0 {
			continue
		} else if _, err := a.gateway.QueueEntries(ctx, request); err != nil {
			return err
		}
		a.writeRecord(history.Entries{AcknowledgedCount: number})
	}
	return ctx.Err()
}

func (a *Application) recordStream(stream io.Reader) error {
	hash, batch := sha256.New(), new(history.EntryBatch)
	return scanLines(stream, a.Member.ID, hash, func(line []byte, isBatch bool) error {
		if !isBatch {
			return a.addOwnEntry(batch, line)
		} else if err := json.Unmarshal(line, batch); err != nil {
			return err
		}
		for _, own := range batch.Own {
			a.shownCount = max(a.shownCount, own.First+own.Count)
		}
		batch.LinesHash, a.nextBatch = protocol.Hash(hash.Sum(nil)), batch.Batch+1
		a.writeRecord(history.Entries{Streamed: batch})
		batch = new(history.EntryBatch)
		hash.Reset()
		return nil
	})
}

func (a *Application) addOwnEntry(batch *history.EntryBatch, line []byte) error {
	var actual document.StreamEntry
	if err := json.Unmarshal(line, &actual); err != nil {
		return err
	}
	number, _ := strconv.Atoi(actual.Key)
	if expected := a.buildEntry(number); actual.Key != expected.Key || !bytes.Equal(actual.Data, expected.Data) {
		number = -1
	}
	if last := len(batch.Own) - 1; last < 0 || batch.Own[last].First+batch.Own[last].Count != number {
		batch.Own = append(batch.Own, history.EntryRange{First: number})
	}
	batch.Own[len(batch.Own)-1].Count++
	channels.TrySend(a.unproved, actual)
	return nil
}

// recordProofs records each proof that arrives. A request can fail during a fault.
func (a *Application) recordProofs(ctx context.Context) {
	for channels.WaitForDelay(ctx, proofInterval) {
		select {
		case <-ctx.Done():
		case streamed := <-a.unproved:
			if err := checkProof(ctx, a.gateway, streamed, proofTimeout); err == nil {
				a.writeRecord(history.Entries{Proof: &history.EntryProof{Batch: streamed.Batch}})
			} else if errors.Is(err, ErrViolation) || errors.Is(err, client.ErrInvalidAnswer) {
				a.writeRecord(history.Entries{Proof: &history.EntryProof{Batch: streamed.Batch, Violation: err.Error()}})
			}
		}
	}
}
