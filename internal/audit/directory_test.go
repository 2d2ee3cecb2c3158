package audit_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func exportDirectory(t *testing.T, path string, request document.ExportRequest) ([]byte, error) {
	directory, err := audit.OpenDirectory(path)
	if err != nil {
		return nil, err
	}
	export, err := directory.PrepareExport(t.Context(), request)
	if err != nil {
		return nil, err
	}
	var bundle bytes.Buffer
	err = export.WriteBundle(&bundle)
	return bundle.Bytes(), err
}

// writeBundles exports each pair of a first and a last batch.
func writeBundles(t *testing.T, source audit.Source, ranges ...[2]uint64) (path string) {
	path = t.TempDir()
	for _, batches := range ranges {
		bundle := audit.ExportBundle(t, source, document.ExportRequest{FromBatch: batches[0], ToBatch: batches[1]})
		require.NoError(t, os.WriteFile(filepath.Join(path, fmt.Sprint(batches[0], ".bundle")), bundle, 0o600))
	}
	return path
}

func TestDirectoryOfBundles(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	history := samples.BuildHistory(700)
	source := audit.BuildSource(t, history.Trust, history.Chain, history.Evidence)
	getInstant := func(batch int) *int64 { return new(history.Chain[batch-1].Header.TimeUnixMillis + 1) }

	t.Run("ExportsEqualThoseOfTheArchive", func(t *testing.T) {
		path := writeBundles(t, source, [2]uint64{1, 8}, [2]uint64{9, 9}, [2]uint64{10, 600}, [2]uint64{590, 700})
		require.NoError(t, os.Mkdir(filepath.Join(path, "2027"), 0o700))
		require.NoError(t, os.Rename(filepath.Join(path, "9.bundle"), filepath.Join(path, "2027", "january")))
		for _, name := range []string{"README.txt", "._1.bundle"} {
			require.NoError(t, os.WriteFile(filepath.Join(path, name), nil, 0o600))
		}
		requests := []document.ExportRequest{{}, {FromBatch: 5, ToBatch: 650}, {FromBatch: 3, ToBatch: 4, CheckpointBatch: 513}}
		for batch := 1; batch < 700; batch += 1 + batch/12 {
			requests = append(requests, document.ExportRequest{InstantUnixMillis: getInstant(batch)})
		}
		for _, request := range requests {
			actual, err := exportDirectory(t, path, request)
			require.NoError(t, err)
			require.True(t, bytes.Equal(audit.ExportBundle(t, source, request), actual), "request=%s", document.Encode(request))
		}
	})

	t.Run("CheckpointOfLastBundleAuthenticatesAll", func(t *testing.T) {
		path := writeBundles(t, source, [2]uint64{1, 200}, [2]uint64{201, 400})
		for _, request := range []document.ExportRequest{{}, {InstantUnixMillis: getInstant(7)}, {InstantUnixMillis: getInstant(7), CheckpointBatch: 690}} {
			bundle, err := exportDirectory(t, path, request)
			require.NoError(t, err)
			report, err := audit.VerifyFromGenesis(t, history.Trust, bundle, audit.PinCheckpoint(history.Chain[689]))
			require.NoError(t, err)
			assert.Equal(t, audit.ByCheckpoint, report.BatchesAuthenticatedBy)
			extent, err := audit.ReadExtent(bytes.NewReader(bundle))
			require.NoError(t, err)
			require.NoError(t, extent.CheckRequest(request))
		}
	})

	// An export for a network with gateways has such a tail after a run of void batches.
	t.Run("KeepsConsecutiveTailOfLastBundle", func(t *testing.T) {
		const lastBatch, tailEnd = 200, 300
		gatewaySource := source
		gatewaySource.Parameters = protocol.Parameters{SealLag: 49, MaxBatchMiB: 1}
		for _, firstBatch := range []uint64{1, 101} {
			for _, checkpointBatch := range []uint64{tailEnd, 700} {
				request, path := document.ExportRequest{FromBatch: firstBatch, ToBatch: lastBatch, CheckpointBatch: checkpointBatch}, t.TempDir()
				expected := audit.ExportBundle(t, gatewaySource, request)
				require.NoError(t, os.WriteFile(filepath.Join(path, "last.bundle"), expected, 0o600))
				joined, err := exportDirectory(t, path, document.ExportRequest{})
				require.NoError(t, err)
				for _, pinnedBatch := range []uint64{lastBatch + 20, tailEnd, checkpointBatch} {
					report, err := audit.VerifyFromGenesis(t, history.Trust, joined, audit.PinCheckpoint(history.Chain[pinnedBatch-1]))
					require.NoError(t, err, "request=%s pinnedBatch=%d", document.Encode(request), pinnedBatch)
					assert.Equal(t, audit.ByCheckpoint, report.BatchesAuthenticatedBy)
				}
				require.True(t, bytes.Equal(expected, joined), "request=%s", document.Encode(request))
			}
		}
	})

	t.Run("CheckpointInGapIsRefused", func(t *testing.T) {
		path, request := writeBundles(t, source, [2]uint64{1, 200}), document.ExportRequest{CheckpointBatch: 500}
		_, err := exportDirectory(t, path, request)
		require.ErrorContains(t, err, "expected at most 208, or 669 to 700")
		bundle, err := exportDirectory(t, path, document.ExportRequest{})
		require.NoError(t, err)
		extent, err := audit.ReadExtent(bytes.NewReader(bundle))
		require.NoError(t, err)
		require.ErrorIs(t, extent.CheckRequest(request), audit.ErrInvalidBundle)
	})

	t.Run("RefusalsNameTheFile", func(t *testing.T) {
		damaged, emptied := writeBundles(t, source, [2]uint64{1, 600}, [2]uint64{601, 700}), writeBundles(t, source, [2]uint64{1, 5}, [2]uint64{6, 9})
		content, err := os.ReadFile(filepath.Join(damaged, "1.bundle"))
		require.NoError(t, err)
		content[len(content)/3] ^= 1
		require.NoError(t, os.WriteFile(filepath.Join(damaged, "1.bundle"), content, 0o600))
		require.NoError(t, os.Truncate(filepath.Join(emptied, "6.bundle"), 0))
		for expected, path := range map[string]string{
			`batches 6 to 6 are missing between .*1.bundle and .*7.bundle`: writeBundles(t, source, [2]uint64{1, 5}, [2]uint64{7, 9}),
			`3.bundle has only batches of .*1.bundle`:                      writeBundles(t, source, [2]uint64{1, 5}, [2]uint64{3, 5}),
			`1.bundle: record \d+ at byte \d+: .* is changed`:              damaged,
			`6.bundle: .* does not start with`:                             emptied,
		} {
			_, err := exportDirectory(t, path, document.ExportRequest{})
			require.ErrorIs(t, err, audit.ErrInvalidBundle)
			assert.Regexp(t, expected, err.Error())
		}
	})
}
