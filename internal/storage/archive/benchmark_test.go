//go:build unix

package archive

import (
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// certificateSize is the size of a certificate of 300 members.
const certificateSize = 596

var benchmarkBatchCount = flag.Uint64("batch-count", 100_000, "batches in the archive of BenchmarkArchive")

func measureDiskUsage(b *testing.B, directory string) (byteCount int64) {
	require.NoError(b, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return err
	}))
	return byteCount
}

func measureHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func benchmarkOpen(b *testing.B, directory string, expectedLatestBatch uint64) {
	for b.Loop() {
		a, err := Open(directory, Options{NetworkID: testNetworkID})
		require.NoError(b, err)
		abandonArchive(b, a)
	}
	heapSize := measureHeapSize()
	a := openArchive(b, directory, Options{NetworkID: testNetworkID})
	b.ReportMetric(measureHeapSize()-heapSize, "heap-bytes")
	require.Equal(b, expectedLatestBatch, a.GetLatestBatch())
}

// writeSegment stores the segment after parent as PutCertificate would, and returns its last header.
func writeSegment(b *testing.B, a *Archive, random *rand.Rand, parent *protocol.Header) *protocol.Header {
	first, seriesSeed := parent.Batch+1, computeSeriesSeed(testNetworkID, leaderSeries)
	content := make([]byte, 0, (certificateSize+checksumSize)<<defaultSegmentHeight)
	for range 1 << defaultSegmentHeight {
		certificate := buildChild(random, parent, 300)
		content = append(content, appendChecksum(computeRecordSeed(seriesSeed, parent.Batch), codec.Encode(certificate))...)
		parent = &certificate.Header
	}
	id, _ := a.batches.locateRecord(leaderSeries, first-1)
	require.NoError(b, os.WriteFile(a.files.getPath(a.batches.buildFileName(id, certificateSize)), content, 0o600))
	a.batches.payloadSizes[id] = []int{certificateSize}
	a.addStored(first, parent.Batch)
	for batch := first; batch <= parent.Batch; batch += 1 << minStoredLevel {
		a.updateHistory(batch)
	}
	return parent
}

// BenchmarkArchive measures an archive of -batch-count certificates of 300 members.
func BenchmarkArchive(b *testing.B) {
	directory, random, batchCount := b.TempDir(), newRandom(1), *benchmarkBatchCount
	a, latest := openArchive(b, directory, Options{NetworkID: testNetworkID}), new(protocol.Header)
	appendBatch := func() {
		certificate := buildChild(random, latest, 300)
		if err := a.PutCertificate(certificate); err != nil {
			b.Fatal(err)
		}
		// A node also stores the prepare and commit certificates of a certified round, and the skip certificate of a failed one.
		for round := latest.Round + 1; round <= certificate.Header.Round; round++ {
			voteTypes := []protocol.StatementType{protocol.TypeSkip}
			if round == certificate.Header.Round {
				voteTypes = []protocol.StatementType{protocol.TypePrepare, protocol.TypeCommit}
			}
			for _, voteType := range voteTypes {
				if err := a.PutRoundCertificate(0, buildRoundCertificate(voteType, round)); err != nil {
					b.Fatal(err)
				}
			}
		}
		latest = &certificate.Header
	}
	// The batches whose round certificates would be deleted again are written in whole segments, which is faster.
	for latest.Batch+1<<defaultSegmentHeight+RetainedRoundCount <= batchCount {
		latest = writeSegment(b, a, random, latest)
	}
	startTime, putCount := time.Now(), batchCount-latest.Batch
	for range putCount {
		appendBatch()
	}
	require.NoError(b, a.SaveCheckpoint(nil))
	putDuration := time.Since(startTime)
	require.NoError(b, a.Close())
	b.Run("Open", func(b *testing.B) {
		benchmarkOpen(b, directory, batchCount)
		b.ReportMetric(float64(measureDiskUsage(b, directory))/float64(batchCount), "disk-bytes/batch")
		b.ReportMetric(float64(putDuration.Nanoseconds())/float64(putCount), "ns/put")
	})

	a = openArchive(b, directory, Options{NetworkID: testNetworkID})
	runBenchmark := func(name string, operation func() (any, error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := operation(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	runBenchmark("Get", func() (any, error) { return a.ReadCertificate(1 + random.Uint64N(batchCount)) })
	runBenchmark("FindByRound", func() (any, error) { return a.FindByRound(1 + random.Uint64N(latest.Round)) })
	runBenchmark("FindByTime", func() (any, error) { return a.FindByTime(5000 + random.Int64N(latest.TimeUnixMillis)) })
	runBenchmark("BuildHistoryPath", func() (any, error) {
		treeSize := 1 + random.Uint64N(batchCount)
		return a.BuildHistoryPath(b.Context(), 1+random.Uint64N(treeSize), treeSize)
	})
	runBenchmark("ReadAll", func() (any, error) { return nil, a.ReadRange(1, batchCount, func([]byte) error { return nil }) })
	runBenchmark("Scrub1000", func() (any, error) { return a.ScrubBatches(1000) })
	snapshot := make([]byte, 4096)
	runBenchmark("Put4AndSaveCheckpoint", func() (any, error) {
		for range 4 {
			appendBatch()
		}
		return nil, a.SaveCheckpoint(snapshot)
	})
}

// BenchmarkOpenTenYears opens the checkpoint and file names of 630 million
// batches. The segment files are empty, since Open reads no checkpointed record.
func BenchmarkOpenTenYears(b *testing.B) {
	const batchCount = 630_000_000
	directory := b.TempDir()
	a := openArchive(b, directory, Options{NetworkID: testNetworkID})
	for index := range uint64(batchCount>>defaultSegmentHeight + 1) {
		require.NoError(b, os.WriteFile(a.files.getPath(a.batches.buildFileName(segmentID{leaderSeries, index}, certificateSize)), nil, 0o600))
	}
	a.addStored(1, batchCount)
	require.NoError(b, a.Close())
	benchmarkOpen(b, directory, batchCount)
}
