package entryload

import (
	"bytes"
	"hash/maphash"
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol/document"
)

func TestPlantedViolationsAreReported(t *testing.T) {
	run := &loadRun{Options: Options{EntrySize: 20}, keyPrefix: "run-", hashSeed: maphash.MakeSeed(), firstBatch: 1}
	buildOwn := func(index int) document.StreamEntry {
		posted := (&firm{run: run}).buildEntry(index)
		return document.StreamEntry{Type: document.TypeStreamEntry, Key: posted.Key, Data: posted.Data}
	}
	readLines := func(lines ...any) (*firm, error) {
		var stream bytes.Buffer
		for _, line := range lines {
			stream.Write(append(document.Encode(line), '\n'))
		}
		f := &firm{run: run, rate: 1}
		return f, f.checkLines(&stream, new(sync.Mutex))
	}
	end, altered, foreign := document.StreamBatch{Type: document.TypeStreamBatch, Batch: 1}, buildOwn(0), buildOwn(0)
	altered.Data[0]++
	foreign.Member = 1
	valid, err := readLines(buildOwn(0), foreign, buildOwn(1), end)
	require.ErrorIs(t, err, io.EOF)
	require.Len(t, valid.latencies, 2)
	for name, lines := range map[string][]any{
		"duplicate": {buildOwn(0), buildOwn(0)}, "reordered": {buildOwn(1), buildOwn(0)}, "altered": {altered}, "repeated batch": {end, end},
	} {
		_, err := readLines(lines...)
		require.ErrorIs(t, err, ErrViolation, name)
	}
	diverged, _ := readLines(buildOwn(0), buildOwn(1), foreign, end)
	require.NoError(t, compareStreams([]*firm{valid, valid}))
	require.ErrorIs(t, compareStreams([]*firm{valid, diverged}), ErrViolation)
}
