package recordlog

import (
	"bufio"
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/storage/statefile/statefiletest"
)

func computeChecksum(length, payload []byte) uint32 {
	return crc32.ChecksumIEEE(slices.Concat(length, payload))
}

var formats = []Format{{LengthSize: 2}, {LengthSize: 4}, {LengthSize: 4, ComputeChecksum: computeChecksum}, {LengthSize: 4, ComputeChecksum: computeChecksum, IsChecksumFirst: true}}

func TestRejectEveryTornOrAlteredRecord(t *testing.T) {
	for _, format := range formats {
		record := format.AppendRecord(nil, []byte("payload"))
		payload, rest, err := format.CutRecord(append(bytes.Clone(record), 7))
		require.NoError(t, err)
		require.Equal(t, "payload", string(payload))
		require.Equal(t, []byte{7}, rest)
		for index := range record {
			_, _, err := format.CutRecord(record[:index])
			require.ErrorIs(t, err, ErrDamaged)
			if altered := bytes.Clone(record); format.ComputeChecksum != nil {
				altered[index] ^= 1
				_, _, err = format.CutRecord(altered)
				require.ErrorIs(t, err, ErrDamaged)
			}
		}
	}
}

func FuzzStreamAndSliceDecodeAlike(f *testing.F) {
	for _, format := range formats {
		f.Add(format.AppendRecord(nil, []byte("payload")))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, format := range formats {
			expected, rest, cutErr := format.CutRecord(content)
			actual, readErr := format.ReadRecord(bufio.NewReader(bytes.NewReader(content)), int64(len(content)))
			require.Equal(t, cutErr == nil, readErr == nil)
			if cutErr == nil {
				require.Equal(t, expected, actual)
				require.Equal(t, content, append(format.AppendRecord(nil, expected), rest...))
			}
		}
	})
}

type unreadableFirstPage struct{ io.ReaderAt }

func (file unreadableFirstPage) ReadAt(content []byte, offset int64) (int, error) {
	if offset < pageSize {
		return 0, syscall.EIO
	}
	return file.ReaderAt.ReadAt(content, offset)
}

func TestUnreadablePageHidesNoLaterPage(t *testing.T) {
	actual, err := readPages(unreadableFirstPage{bytes.NewReader(append(make([]byte, pageSize), 7))}, pageSize+2)
	require.NoError(t, err)
	require.Equal(t, append(bytes.Repeat([]byte{0xff}, pageSize), 7, 0), actual)
}

func createFile(t *testing.T) *File {
	file := &File{Path: filepath.Join(t.TempDir(), "log"), Mode: 0o600, WriteContent: func(output io.Writer) error {
		_, err := io.WriteString(output, "first")
		return err
	}}
	require.NoError(t, file.WriteRecords([]byte("first"), 0))
	return file
}

func requireContent(t *testing.T, file *File, expected string) {
	require.NoError(t, errors.Join(file.SyncRecords(), file.Close()))
	actual, err := os.ReadFile(file.Path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func TestAppendAfterLossLeavesNoHole(t *testing.T) {
	statefiletest.RunLosses(t, func(t *testing.T, loseFile func(string)) {
		file := createFile(t)
		file.StartWatching(statefile.NewMonitor(slog.New(slog.DiscardHandler)), new(sync.Mutex))
		loseFile(file.Path)
		require.NoError(t, file.WriteLastRecords([]byte("second"), 5))
		requireContent(t, file, "firstsecond")
	})
}

func TestReplaceFileAfterWriteToUnreadableSector(t *testing.T) {
	file := createFile(t)
	damaged := file.descriptor
	require.NoError(t, file.WriteRecords([]byte("xx"), 0))
	require.NoError(t, file.changeFile(func() error {
		if file.descriptor == damaged {
			return syscall.EIO
		}
		_, err := file.descriptor.WriteAt([]byte("second"), 5)
		return err
	}))
	requireContent(t, file, "firstsecond")
}
