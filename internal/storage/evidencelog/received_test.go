package evidencelog

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/storage/statefile/statefiletest"
	"laketon.example/laketon/internal/wire"
)

func buildReceived(count uint64) (entries []Received) {
	for round := range count {
		entries = append(entries, Received{From: 3, Message: wire.Message{Body: &wire.Vote{Statement: protocol.Statement{Type: protocol.TypeSkip, Round: round + 1}}}})
	}
	return entries
}

func openLog(t *testing.T, directory string) *ReceivedLog {
	log, err := OpenReceivedLog(directory, statefile.NewMonitor(slog.New(slog.DiscardHandler)), func(diskfault.Operation, string) error { return nil })
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func readReceived(t *testing.T, directory string) (entries []Received) {
	require.NoError(t, openLog(t, directory).ReplayEntries(func(entry Received) { entries = append(entries, entry) }))
	return entries
}

func TestTornEntryLosesOnlyItself(t *testing.T) {
	directory, expected := t.TempDir(), buildReceived(3)
	first := openLog(t, directory)
	require.NoError(t, first.AppendEntries(expected[:2], 2))
	require.NoError(t, openLog(t, directory).AppendEntries(expected[2:], 1))
	require.Equal(t, expected, readReceived(t, directory))
	content, err := os.ReadFile(first.file.Name())
	require.NoError(t, err)
	content = content[:first.fileSize]
	for size := len(content) / 2; size < len(content); size++ {
		torn, surviving := append(content[:size:size], make([]byte, size%2*300)...), []Received{expected[0], expected[2]}
		// The checksum has a random key. If it ends in zeros, the padding restores the entry.
		if bytes.HasPrefix(torn, content) {
			surviving = expected
		}
		require.NoError(t, os.WriteFile(first.file.Name(), torn, 0o600))
		require.Equal(t, surviving, readReceived(t, directory), "size=%d", size)
	}
}

func TestOnlyClosedAndCommittedSegmentsAreDeleted(t *testing.T) {
	directory, entries := t.TempDir(), buildReceived(maxSegmentSize/128)
	log := openLog(t, directory)
	for sequence := range uint64(maxSegmentCount) {
		require.NoError(t, log.AppendEntries(entries, sequence+1))
		require.NoError(t, log.SyncEntries())
	}
	require.ErrorIs(t, log.AppendEntries(entries, 100), ErrLogFull)
	require.NoError(t, log.ReleaseEntries(maxSegmentCount-1))
	require.NoError(t, log.AppendEntries(entries[:1], 100))
	require.Len(t, readReceived(t, directory), len(entries)+1)
	require.NoError(t, log.ReleaseEntries(100))
	require.Equal(t, entries[:1], readReceived(t, directory))
}

func TestLostSegmentIsReportedAndEnded(t *testing.T) {
	statefiletest.RunLosses(t, func(t *testing.T, loseFile func(string)) {
		directory, entries := t.TempDir(), buildReceived(2)
		log := openLog(t, directory)
		require.NoError(t, log.AppendEntries(entries[:1], 1))
		loseFile(log.file.Name())
		require.Error(t, log.SyncEntries())
		require.NoError(t, log.AppendEntries(entries[1:], 2))
		require.Equal(t, entries[1:], readReceived(t, directory))
	})
}

func TestReadEverySlotOfAnEarlierRing(t *testing.T) {
	path := filepath.Join(t.TempDir(), acceptedFileName)
	file, err := os.Create(path)
	require.NoError(t, err)
	expected := []uint64{1, maxSlotRunCount - 1, maxSlotRunCount, 1<<19 - 1}
	for _, round := range expected {
		record := evidence.Record{Statement: protocol.Statement{Type: protocol.TypeProposal, Round: round}, Class: evidence.ClassAccepted}
		_, err := file.WriteAt(appendEntry(nil, &record), int64(round)*acceptedSlotSize)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
	var actual []uint64
	require.NoError(t, ReadEarlierFile(path, func(statements []EarlierStatement) error {
		for _, statement := range statements {
			actual = append(actual, statement.Record.Statement.Round)
		}
		return nil
	}))
	require.Equal(t, expected, actual)
}

func TestDamagedByteLosesOnlyItsEntry(t *testing.T) {
	directory, expected := t.TempDir(), buildReceived(3)
	log := openLog(t, directory)
	require.NoError(t, log.AppendEntries(expected, 1))
	content, err := os.ReadFile(log.file.Name())
	require.NoError(t, err)
	for offset := range log.fileSize / 3 {
		content[offset] ^= 0x40
		require.NoError(t, os.WriteFile(log.file.Name(), content, 0o600))
		require.Equal(t, expected[1:], readReceived(t, directory), "offset=%d", offset)
		content[offset] ^= 0x40
	}
}

func TestTornMessageYieldsNoEntryThatItsSenderEmbedded(t *testing.T) {
	embedded, response := appendEntry(nil, &buildReceived(1)[0]), &wire.AuditResponse{StampRoots: make([]protocol.Hash, 20)}
	for index := range response.StampRoots {
		embedded = embedded[copy(response.StampRoots[index][:], embedded):]
	}
	directory, entries := t.TempDir(), []Received{{From: 1, Message: wire.Message{Body: response}}}
	log := openLog(t, directory)
	require.NoError(t, log.AppendEntries(entries, 1))
	require.NoError(t, log.file.Truncate(log.fileSize-1))
	require.Empty(t, readReceived(t, directory))

	earlier := slices.Concat(appendEntry(nil, &entries[0]), appendEntry(nil, &entries[0]))
	require.NoError(t, os.WriteFile(filepath.Join(log.directory, receivedPrefix+"0000000007"), earlier[:len(earlier)-1], 0o600))
	require.Len(t, readReceived(t, directory), 1, "an earlier release's segment has no key")
}

func TestUnreadSegmentsStayOnDiskAndLeaveTheLogItsRoom(t *testing.T) {
	directory, entries := t.TempDir(), buildReceived(maxSegmentCount)
	for index := range entries {
		require.NoError(t, openLog(t, directory).AppendEntries(entries[index:index+1], 1))
	}
	log := openLog(t, directory)
	log.faultHook = func(diskfault.Operation, string) error { return syscall.EIO }
	require.ErrorIs(t, log.ReplayEntries(func(Received) { t.Error("replayed an unreadable entry") }), syscall.EIO)
	log.faultHook = nil
	require.NoError(t, log.ReleaseEntries(0))
	require.Equal(t, entries, readReceived(t, directory))
	require.NoError(t, log.AppendEntries(entries[:1], 1))
	for _, path := range log.ListUnread() {
		require.NoError(t, log.ReleaseUnread(path))
	}
	require.Equal(t, entries[:1], readReceived(t, directory))
}

func TestRereadLosesOnlyTheEntriesOfAnUnreadablePage(t *testing.T) {
	directory, entries := t.TempDir(), buildReceived(200)
	log := openLog(t, directory)
	require.NoError(t, log.AppendEntries(entries, 1))
	entrySize, readCount := int(log.fileSize)/len(entries), 0
	log.faultHook = func(diskfault.Operation, string) error {
		if readCount++; readCount == 2 {
			return syscall.EIO
		}
		return nil
	}
	reread, err := log.RereadSegment(log.file.Name())
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, slices.Concat(entries[:pageSize/entrySize], entries[(2*pageSize+entrySize-1)/entrySize:]), reread)
}
