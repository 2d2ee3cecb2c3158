package fuzz

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/storage/handoverlog"
)

// buildDataFiles returns the files of a data directory, and the names of those that have content.
func buildDataFiles(f *testing.F) (files fstest.MapFS, names []string) {
	history, directory := getHistory(), f.TempDir()
	require.NoError(f, history.WriteDataDirectory(directory))
	require.NoError(f, evidencelog.WriteEarlierFile(directory, []evidence.Record{{Aggregate: history.Chain[0].BuildCommit(), Class: evidence.ClassShared}}))
	files = fstest.MapFS{}
	require.NoError(f, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, name))
		if files[name] = (&fstest.MapFile{Data: content}); len(content) > 0 {
			names = append(names, name)
		}
		return err
	}))
	return files, names
}

// FuzzDamagedDataDirectory overwrites or truncates one stored file. Every reader must return the stored values or nothing.
func FuzzDamagedDataDirectory(f *testing.F) {
	history := getHistory()
	files, names := buildDataFiles(f)
	for index := range names {
		f.Add(uint8(index), uint32(4), []byte{0xff}, false)
		f.Add(uint8(index), uint32(600), []byte{}, true)
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint32, patch []byte, isTruncated bool) {
		directory, name := t.TempDir(), names[int(fileIndex)%len(names)]
		require.NoError(t, os.CopyFS(directory, files))
		intact := files[name].Data
		start := int(offset) % len(intact)
		damaged := slices.Concat(intact[:start], patch)
		if !isTruncated && len(damaged) < len(intact) {
			damaged = append(damaged, intact[len(damaged):]...)
		}
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), damaged, 0o600))

		trust := newGenesisTrust()
		_, err := handoverlog.Open(directory, trust)
		require.NoError(t, err)
		require.Equal(t, history.Trust.GetVerifier(uint32(len(trust.ListHandovers()))).MemberSetHash, trust.GetLatestVerifier().MemberSetHash)
		if findings, err := evidencelog.LoadFindings(nil, directory); err == nil {
			require.Len(t, findings.Proofs, 1)
			require.Equal(t, codec.Encode(history.Evidence), codec.Encode(findings.Proofs[0].Evidence))
		}
		records, err := samples.ReadEarlierRecords(directory)
		require.NoError(t, err)
		for _, record := range records {
			require.Equal(t, codec.Encode(history.Chain[0].BuildCommit()), codec.Encode(record.Aggregate))
		}
		if store, err := archive.Open(filepath.Join(directory, node.ArchiveDirectoryName), archive.Options{NetworkID: history.Genesis.NetworkID}); err == nil {
			checkArchive(t, store)
			require.NoError(t, store.Close())
		}
	})
}

func checkArchive(t *testing.T, store *archive.Archive) {
	chain := getHistory().Chain
	for _, expected := range chain {
		header := &expected.Header
		requireExpected := func(actual *protocol.LeaderCertificate, err error) {
			if err == nil {
				require.Equal(t, codec.Encode(expected), codec.Encode(actual))
			}
		}
		requireExpected(store.ReadCertificate(header.Batch))
		requireExpected(store.FindByRound(header.Round))
		if header.Batch < batchCount {
			requireExpected(store.FindByTime(header.TimeUnixMillis))
		}
	}
	// Back-fill repairs whatever the reads have found damaged.
	for _, expected := range chain {
		require.NoError(t, store.PutCertificate(expected))
		actual, err := store.ReadCertificate(expected.Header.Batch)
		require.NoError(t, err)
		requireCertifiedHeader(t, &actual.Header)
	}
}
