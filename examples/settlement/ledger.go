package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"laketon.example/laketon/client"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

// entry is one line of the firm's append-only entries file.
type entry struct {
	LineNumber int    `json:"line_number"`
	Text       string `json:"text"`
}

// batchFile is the content of a batch. Its SHA-256 digest is what the leader seals.
type batchFile struct {
	Batch      uint64        `json:"batch"`
	HeaderHash protocol.Hash `json:"header_hash"`
	Entries    []entry       `json:"entries"`
}

// openBatch is a batch that is cut and has no final seal yet.
type openBatch struct {
	entries []entry
	digest  protocol.Hash
}

// ledger keeps batch-N.json from before its digest is sealed, and
// batch-N.seal.json once the outcome is final. An entry is in at most one batch
// that is open or sealed, so a crash at any point settles none twice and loses none.
type ledger struct {
	directory string
	lock      *flock.Flock
	open      map[uint64]openBatch
	// holderCounts is the number of open and sealed batches that hold each line.
	holderCounts map[int]int
	// takenTexts is the text with which each line from scanStart on was last cut.
	takenTexts map[int]string
	// scanStart is the last line up to which the entries file is settled, and has been compared with the ledger.
	scanStart filePosition
	// latestBatch is the highest batch that was cut.
	latestBatch uint64
	// voidCount rises with each void batch and falls with each sealed one. Each step above 1 halves the limits of a batch.
	voidCount int
}

// openLedger locks directory and derives the state from its files.
// nodes verifies the stored seals, and fetches the handovers that they need.
func openLedger(ctx context.Context, directory string, nodes *client.Client) (*ledger, error) {
	if err := makeDirectory(directory); err != nil {
		return nil, err
	}
	l := &ledger{directory: directory, lock: flock.New(filepath.Join(directory, "lock")), open: map[uint64]openBatch{}, holderCounts: map[int]int{}, takenTexts: map[int]string{}}
	if isLocked, err := l.lock.TryLock(); !isLocked {
		return nil, errors.Join(fmt.Errorf("lock ledger %s: expected no other process to use it", directory), err)
	}
	// The names sort by batch, so a void batch releases its entries before a later one takes them.
	files, err := os.ReadDir(directory)
	for _, file := range files {
		if isBatch, _ := filepath.Match("batch-*[0-9].json", file.Name()); isBatch && err == nil {
			err = l.loadBatch(ctx, filepath.Join(directory, file.Name()), nodes)
		}
	}
	if err != nil {
		return nil, errors.Join(err, l.lock.Close())
	}
	return l, nil
}

func (l *ledger) loadBatch(ctx context.Context, path string, nodes *client.Client) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var cut batchFile
	if err := json.Unmarshal(content, &cut); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	l.takeEntries(&cut, content)
	sealPath := l.buildPath(cut.Batch, ".seal.json")
	if content, err = os.ReadFile(sealPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	seal, err := verifyStoredSeal(ctx, nodes, content)
	if err != nil {
		return fmt.Errorf("%s: %w", sealPath, err)
	}
	if seal.Batch != cut.Batch {
		return fmt.Errorf("%s: batch=%d, expected %d", sealPath, seal.Batch, cut.Batch)
	}
	return l.applySeal(seal)
}

// verifyStoredSeal waits for a node if content does not verify without its handovers.
func verifyStoredSeal(ctx context.Context, nodes *client.Client, content []byte) (*document.Seal, error) {
	if seal, err := nodes.VerifySeal(ctx, content); err == nil {
		return seal, nil
	}
	for err := nodes.FollowHandovers(ctx); err != nil; err = nodes.FollowHandovers(ctx) {
		slog.Warn("no handovers for a stored seal", "error", err)
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Second):
		}
	}
	return nodes.VerifySeal(ctx, content)
}

func (l *ledger) buildPath(batch uint64, suffix string) string {
	return filepath.Join(l.directory, fmt.Sprintf("batch-%012d%s", batch, suffix))
}

func (l *ledger) takeEntries(cut *batchFile, content []byte) {
	l.open[cut.Batch], l.latestBatch = openBatch{entries: cut.Entries, digest: sha256.Sum256(content)}, cut.Batch
	for _, taken := range cut.Entries {
		l.holderCounts[taken.LineNumber]++
		l.takenTexts[taken.LineNumber] = taken.Text
	}
}

// cutBatch durably assigns the first unsettled entries at entriesPath to the batch of
// certificate. It does nothing if there are none, or the batch is not the newest.
func (l *ledger) cutBatch(certificate *document.Certificate, entriesPath string) error {
	entries, err := l.readEntries(entriesPath)
	if err != nil {
		return err
	}
	cut := &batchFile{Batch: certificate.Batch, HeaderHash: certificate.HeaderHash, Entries: entries}
	if len(cut.Entries) == 0 || cut.Batch <= l.latestBatch {
		return nil
	}
	content := document.EncodeIndented(cut)
	if err := writeDurably(l.buildPath(cut.Batch, ".json"), content, 0o600, os.Link); err != nil {
		return err
	}
	l.takeEntries(cut, content)
	return nil
}

// recordSeal stores seal, the final one of an open batch, and applies it.
func (l *ledger) recordSeal(seal *document.Seal) error {
	if err := writeDurably(l.buildPath(seal.Batch, ".seal.json"), document.EncodeIndented(seal), 0o600, os.Link); err != nil {
		return err
	}
	return l.applySeal(seal)
}

// applySeal releases the entries of a void batch for the next cut.
func (l *ledger) applySeal(seal *document.Seal) error {
	cut := l.open[seal.Batch]
	if seal.Status == document.SealSealed && !seal.CoversDigest(cut.digest) {
		return fmt.Errorf("batch=%d is sealed with digest=%s, expected %s: the batch file is altered, or another application holds the token", seal.Batch, seal.Digest, cut.digest)
	}
	if delete(l.open, seal.Batch); seal.Status == document.SealVoid {
		for _, released := range cut.entries {
			l.holderCounts[released.LineNumber]--
		}
		l.voidCount = min(l.voidCount+1, maxVoidCount)
	} else {
		l.voidCount = max(l.voidCount-1, 0)
	}
	return nil
}
