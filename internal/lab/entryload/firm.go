package entryload

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/protocol/document"
)

// postInterval is the least time between the requests of one firm. An entry's latency includes its wait for the next request.
const postInterval = 20 * time.Millisecond

// firm posts at a constant rate, whatever its gateway's answers take.
type firm struct {
	run     *loadRun
	member  devnet.Member
	gateway *client.Gateway
	token   string
	// Entry i of entryCount is due (i + phase) / rate seconds after the start.
	rate, phase float64
	entryCount  int

	// latencies has an element for each of the firm's entries in its stream, the last of which is lastEntry.
	latencies []time.Duration
	lastEntry document.StreamEntry
	batches   []streamedBatch
	// firstAttemptBatch is the last batch that the stream has shown, or nil.
	firstAttemptBatch atomic.Pointer[uint64]
}

type streamedBatch struct {
	document.StreamBatch
	// linesHash covers every line up to the end of the batch.
	linesHash uint64
}

func (f *firm) getDueOffset(index int) time.Duration {
	return time.Duration((float64(index) + f.phase) / f.rate * float64(time.Second))
}

func (f *firm) countDueEntries(offset time.Duration) int {
	return int(math.Ceil(offset.Seconds()*f.rate - f.phase))
}

func (f *firm) getNextBatch() uint64 { return f.run.firstBatch + uint64(len(f.batches)) }

// buildEntry returns incompressible data that no other run, firm or index has.
func (f *firm) buildEntry(index int) document.PostedEntry {
	return document.PostedEntry{Key: f.run.keyPrefix + strconv.Itoa(index), Data: buildData(maphash.Comparable(f.run.hashSeed, f.member.ID), index, f.run.EntrySize)}
}

func (f *firm) postEntries(ctx context.Context) error {
	const maxFramingSize = 128
	maxCount := min(document.MaxEntryCount, document.MaxEntriesRequestSize/(2*f.run.EntrySize+maxFramingSize))
	for index, earliest := 0, time.Duration(0); index < f.entryCount; {
		if err := devnet.SleepFor(ctx, max(earliest, f.getDueOffset(index))-time.Since(f.run.startedAt)); err != nil {
			return err
		}
		request := document.EntriesRequest{FirstAttemptBatch: cmp.Or(f.firstAttemptBatch.Load(), &f.run.firstBatch)}
		offset := time.Since(f.run.startedAt)
		for end := min(max(index+1, f.countDueEntries(offset)), f.entryCount, index+maxCount); index < end; index++ {
			request.Entries = append(request.Entries, f.buildEntry(index))
		}
		if _, err := f.gateway.QueueEntries(ctx, request); err != nil {
			return fmt.Errorf("post to %s: %w", f.member.Name, err)
		}
		earliest = offset + postInterval
	}
	return nil
}

// readStream returns only with an error.
func (f *firm) readStream(ctx context.Context, progress sync.Locker) error {
	stream, err := openStream(ctx, f.run.httpClient, f.member.GatewayURL, f.token, f.run.firstBatch)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	return f.checkLines(stream, progress)
}

func (f *firm) checkLines(stream io.Reader, progress sync.Locker) error {
	var hash maphash.Hash
	hash.SetSeed(f.run.hashSeed)
	return scanLines(stream, f.member.ID, &hash, func(line []byte, isBatch bool) error {
		progress.Lock()
		defer progress.Unlock()
		if isBatch {
			return f.recordBatch(line, hash.Sum64())
		}
		return f.recordOwnEntry(line)
	})
}

func (f *firm) recordBatch(line []byte, linesHash uint64) error {
	batch := streamedBatch{linesHash: linesHash}
	if err := json.Unmarshal(line, &batch.StreamBatch); err != nil {
		return err
	} else if batch.Batch != f.getNextBatch() {
		return fmt.Errorf("batch=%d, expected %d", batch.Batch, f.getNextBatch())
	}
	f.batches = append(f.batches, batch)
	f.firstAttemptBatch.Store(&batch.Batch)
	return nil
}

// recordOwnEntry ignores the entries of other programs and of earlier runs.
func (f *firm) recordOwnEntry(line []byte) error {
	var actual document.StreamEntry
	if err := json.Unmarshal(line, &actual); err != nil || !strings.HasPrefix(actual.Key, f.run.keyPrefix) {
		return err
	}
	index := len(f.latencies)
	if expected := f.buildEntry(index); actual.Key != expected.Key || !bytes.Equal(actual.Data, expected.Data) {
		return fmt.Errorf("entry %d of batch %d has key=%q, expected %q with its posted data", actual.Index, actual.Batch, actual.Key, expected.Key)
	}
	f.latencies, f.lastEntry = append(f.latencies, time.Since(f.run.startedAt)-f.getDueOffset(index)), actual
	return nil
}

func (f *firm) checkLastProof(ctx context.Context) error {
	return checkProof(ctx, f.gateway, f.lastEntry, f.run.DrainTimeout)
}
