package evidencelog

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func buildRecords(class evidence.Class, firstRound, count uint64) (records []evidence.Record) {
	for round := firstRound; round < firstRound+count; round++ {
		records = append(records, evidence.Record{
			Statement: protocol.Statement{Type: protocol.TypeSkip, Round: round}, SignerIndex: 3, Signature: protocol.VoteShare{1}, Class: class,
		})
	}
	return records
}

func appendRecords(t *testing.T, directory string, records []evidence.Record) {
	log := OpenStatements(directory)
	require.NoError(t, log.Append(records))
	require.NoError(t, log.Close())
}

func loadRecords(t *testing.T, directory string) []evidence.Record {
	records := []evidence.Record{}
	require.NoError(t, OpenStatements(directory).Load(func(record *evidence.Record) { records = append(records, *record) }))
	return records
}

func TestTornEntryLosesOnlyItself(t *testing.T) {
	directory, expected := t.TempDir(), buildRecords(evidence.ClassTimely, 1, 3)
	appendRecords(t, directory, expected[:2])
	appendRecords(t, directory, expected[2:])
	require.Equal(t, expected, loadRecords(t, directory))
	path := OpenStatements(directory).unexpected.buildPath(1)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for size := len(content) / 2; size < len(content); size++ {
		require.NoError(t, os.WriteFile(path, append(content[:size:size], make([]byte, size%2*300)...), 0o600))
		require.Equal(t, []evidence.Record{expected[0], expected[2]}, loadRecords(t, directory), "size=%d", size)
	}
}

func TestSeriesStaysWithinItsSizeWhateverTheClockSays(t *testing.T) {
	directory := t.TempDir()
	log := OpenStatements(directory)
	require.NoError(t, log.Append(buildRecords(evidence.ClassTimely, 0, 1)))
	for firstRound := uint64(1); firstRound < 60_000; firstRound += 1000 {
		require.NoError(t, log.Append(buildRecords(evidence.ClassShared, firstRound, 1000)))
	}
	require.NoError(t, log.Close())
	actual := loadRecords(t, directory)
	require.Equal(t, buildRecords(evidence.ClassShared, 60_000, 1)[0], actual[len(actual)-2])
	require.Equal(t, evidence.ClassTimely, actual[len(actual)-1].Class)
	require.Greater(t, len(actual), evidence.MaxRecordCounts[evidence.ClassShared])
	require.LessOrEqual(t, (len(actual)-1)*len(appendEntry(nil, &actual[0])), MaxExpectedSize)

	expiredAt := time.Now().Add(-evidence.RetentionTime)
	require.NoError(t, os.Chtimes(log.unexpected.buildPath(1), expiredAt, expiredAt))
	require.Len(t, loadRecords(t, directory), len(actual))
}

func TestAcceptedStatementsOutliveTheirSegments(t *testing.T) {
	directory := t.TempDir()
	require.Nil(t, OpenStatements(directory).ReadAccepted(protocol.TypeProposal, 7))
	expected := []evidence.Record{
		{Statement: protocol.Statement{Type: protocol.TypeProposal, Round: 7}, Class: evidence.ClassAccepted},
		{Statement: protocol.Statement{Type: protocol.TypeSeal, Batch: 7}, Class: evidence.ClassAccepted},
		{Statement: protocol.Statement{Type: protocol.TypeSeal, Batch: 8}, Class: evidence.ClassAccepted},
	}
	appendRecords(t, directory, expected[:2])
	log := OpenStatements(directory)
	require.NoError(t, log.Load(func(*evidence.Record) {}))
	require.NoError(t, log.Append(slices.Repeat(expected[2:], maxUnindexedCount)))
	require.NoError(t, os.Remove(log.expected.buildPath(1)))
	for _, record := range expected {
		number := record.Statement.Round + record.Statement.Batch
		require.Equal(t, &record, log.ReadAccepted(record.Statement.Type, number))
		require.Nil(t, log.ReadAccepted(record.Statement.Type, number+acceptedSlotCount))
	}
	require.NoError(t, log.Close())
}

// The ring is never synced, so a power loss can keep a segment and lose the slots that were written from it.
func TestLoadRestoresLostSlotsFromSegments(t *testing.T) {
	directory, expected := t.TempDir(), buildRecords(evidence.ClassAccepted, 1, 3*maxUnindexedCount)
	for index := range expected {
		expected[index].Statement.Type = protocol.TypeProposal
		expected[index].Signature = protocol.VoteShare{}
	}
	appendRecords(t, directory, expected)
	log := OpenStatements(directory)
	require.NoError(t, os.Remove(log.acceptedPath))
	require.NoError(t, log.Load(func(*evidence.Record) {}))
	require.NoError(t, log.Append(nil))
	for _, record := range expected {
		require.Equal(t, &record, log.ReadAccepted(protocol.TypeProposal, record.Statement.Round))
	}
}

// Linux marks the pages of a failed fsync as clean. Entries after that gap would be unreadable, although synced.
func TestFailedSyncStartsNewSegment(t *testing.T) {
	directory, expected := t.TempDir(), buildRecords(evidence.ClassTimely, 1, 2)
	log := OpenStatements(directory)
	require.NoError(t, log.Append(expected[:1]))
	require.NoError(t, log.unexpected.file.Close())
	reader, writer, err := os.Pipe() // A pipe accepts writes and refuses fsync.
	require.NoError(t, err)
	defer func() { _ = reader.Close() }()
	log.unexpected.file = writer
	require.Error(t, log.Sync())
	require.NoError(t, log.Append(expected[1:]))
	require.Equal(t, expected, loadRecords(t, directory))
	require.NoError(t, log.Close())
}

func TestFindingsSurviveAndDamageIsReported(t *testing.T) {
	directory, network := t.TempDir(), testnet.New(4, 1, protocol.GetDefaultParameters())
	actual, err := LoadFindings(nil, directory)
	require.NoError(t, err)
	require.Empty(t, actual)

	chain := network.BuildChain(2, nil)
	expected := Findings{
		Proofs: []evidence.Proof{{Evidence: protocol.NewEvidence(chain[0].BuildCommit(), chain[1].BuildCommit()), Accused: []protocol.MemberID{1, 2}}},
		Fork:   &evidence.Fork{First: *chain[0], Second: *chain[1]},
	}
	require.NoError(t, SaveFindings(nil, directory, expected))
	actual, err = LoadFindings(nil, directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	path := filepath.Join(directory, DirectoryName, proofsFileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for index := range content {
		content[index] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		_, err = LoadFindings(nil, directory)
		require.ErrorIs(t, err, ErrDamaged, "index=%d", index)
		content[index] ^= 1
	}
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(appendEntry(nil, &buildRecords(evidence.ClassTimely, 1, 1)[0]))
	f.Fuzz(func(t *testing.T, data []byte) {
		var record evidence.Record
		if rest, err := decodeEntry(data, &record); err == nil {
			require.Equal(t, data[:len(data)-len(rest)], appendEntry(nil, &record))
		}
	})
}

func TestReplacementDeletesReceivedEntriesOfAllProcesses(t *testing.T) {
	directory := t.TempDir()
	var entries []evidence.Received
	for id := range protocol.MemberID(4) {
		entries = append(entries, evidence.Received{From: id, CitedSigner: new(id + 1), Statement: protocol.Statement{Type: protocol.TypeSkip, Round: 1}})
	}
	loadReceived := func() (loaded []evidence.Received) {
		require.NoError(t, OpenStatements(directory).LoadReceived(func(received *evidence.Received) { loaded = append(loaded, *received) }))
		return loaded
	}
	first, second := OpenStatements(directory), OpenStatements(directory)
	require.NoError(t, first.WriteReceived(entries[:1], false))
	require.NoError(t, second.WriteReceived(entries[1:2], false))
	require.Equal(t, entries[:2], loadReceived())
	require.NoError(t, first.Close())
	require.NoError(t, second.WriteReceived(entries[2:3], true))
	require.NoError(t, second.WriteReceived(entries[3:], false))
	require.Equal(t, entries[2:], loadReceived())
	require.NoError(t, second.WriteReceived(nil, true))
	require.Empty(t, loadReceived())
}

func TestUnexpectedSeriesHoldsTheRetainedRecords(t *testing.T) {
	largest := &evidence.Record{Statement: protocol.Statement{Type: protocol.TypeSeal, Batch: 1}}
	require.Less(t, 2*evidence.RetainedRecordCount*len(appendEntry(nil, largest)), MaxUnexpectedSize)
}

func FuzzDecodeReceived(f *testing.F) {
	f.Add(codec.Encode(&evidence.Received{Certificate: &protocol.SignedStatement{Statement: protocol.Statement{Type: protocol.TypeSkip, Round: 1}}}))
	f.Add(codec.Encode(&evidence.Received{CitedSigner: new(protocol.MemberID), Statement: protocol.Statement{Type: protocol.TypeSkip, Round: 1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if received := new(evidence.Received); codec.Decode(data, received) == nil {
			require.Equal(t, data, codec.Encode(received))
		}
	})
}
