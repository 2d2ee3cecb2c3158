package check_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// addEntries has each honest member post two entries for each batch.
func (f *fixture) addEntries() {
	for _, member := range honestMembers {
		for batch := uint64(1); batch <= batchCount-2; batch++ {
			streamed := &history.EntryBatch{Batch: batch, Status: document.NewFinalSeal(f.certificates[batch+2]).Status, LinesHash: getDigest(batch)}
			streamed.Own = []history.EntryRange{{First: 2*int(batch) - 2, Count: 2}}
			f.addRecord(getSlotStart(batch), history.Record{Entries: &history.Entries{Member: member, AcknowledgedCount: 2 * int(batch)}})
			f.addRecord(getSlotStart(batch+2), history.Record{Entries: &history.Entries{Member: member, Streamed: streamed}})
		}
		f.addRecord(getInstant(20), history.Record{Entries: &history.Entries{Member: member, Proof: &history.EntryProof{Batch: 1}}})
	}
}

// editStream applies edit to the batches from first to last in the stream of member 2.
func editStream(first, last uint64, edit func(*history.EntryBatch)) func(*fixture) {
	return func(f *fixture) {
		for _, record := range f.records {
			if isStreamed(record, first, last) {
				edit(record.Entries.Streamed)
			}
		}
	}
}

func removeFromStream(first, last uint64) func(*fixture) {
	return func(f *fixture) {
		f.removeRecords(func(record history.Record) bool { return isStreamed(record, first, last) })
	}
}

func isStreamed(record history.Record, first, last uint64) bool {
	entries := record.Entries
	return entries != nil && entries.Member == 2 && entries.Streamed != nil && first <= entries.Streamed.Batch && entries.Streamed.Batch <= last
}

// resumeApplication ends the application of member 2 at batch 10. Its successor posts nothing, and streams its own entries up to lastOwnBatch.
func resumeApplication(lastOwnBatch uint64) func(*fixture) {
	return func(f *fixture) {
		writer, err := history.CreateWriter(f.directory, "resumed")
		require.NoError(f.t, err)
		for _, record := range f.records {
			if isStreamed(record, 1, batchCount) {
				streamed := *record.Entries.Streamed
				if streamed.Batch > lastOwnBatch {
					streamed.Own = nil
				}
				writer.BufferRecord(history.Record{At: max(record.At, getSlotStart(12)), Entries: &history.Entries{Member: 2, Streamed: &streamed}})
			}
		}
		require.NoError(f.t, writer.Close())
		removeFromStream(10, batchCount)(f)
	}
}

var entryPromises = []string{"identical_entry_streams", "stream_follows_seals", "entries_once_in_order", "acknowledged_entries_final", "entry_proofs"}

func TestFindExactlyThePlantedEntryViolation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		plantViolation func(*fixture)
		expected       []string
	}{
		"none":             {func(*fixture) {}, nil},
		"different lines":  {editStream(8, 8, func(batch *history.EntryBatch) { batch.LinesHash[1]++ }), []string{"identical_entry_streams"}},
		"skipped batch":    {removeFromStream(8, 8), []string{"identical_entry_streams", "entries_once_in_order"}},
		"sealed as void":   {editStream(1, batchCount, func(batch *history.EntryBatch) { batch.Status = document.SealVoid }), []string{"stream_follows_seals"}},
		"honest invalid":   {editStream(8, 8, func(batch *history.EntryBatch) { batch.Status = document.SealInvalid }), []string{"stream_follows_seals"}},
		"repeated entry":   {editStream(8, 8, func(batch *history.EntryBatch) { batch.Own[0].Count++ }), []string{"entries_once_in_order"}},
		"lost entry":       {editStream(8, 8, func(batch *history.EntryBatch) { batch.Own[0].Count-- }), []string{"entries_once_in_order"}},
		"altered entry":    {editStream(8, 8, func(batch *history.EntryBatch) { batch.Own[0].First = -1 }), []string{"entries_once_in_order"}},
		"never delivered":  {editStream(10, batchCount, func(batch *history.EntryBatch) { batch.Own = nil }), []string{"acknowledged_entries_final"}},
		"stopped stream":   {removeFromStream(10, batchCount), []string{"acknowledged_entries_final"}},
		"within the grace": {removeFromStream(12, batchCount), nil},
		"no acknowledgement": {func(f *fixture) {
			f.removeRecords(func(record history.Record) bool { return record.Entries != nil && record.Entries.AcknowledgedCount > 0 })
		}, []string{"acknowledged_entries_final"}},
		"latency within the limit": {func(f *fixture) { f.run.MaxEntryP99 = convertSeconds(9) }, nil},
		"latency above the limit":  {func(f *fixture) { f.run.MaxEntryP99 = convertSeconds(7) }, []string{"acknowledged_entries_final"}},
		"stopped stream, and a batch after the observation": {func(f *fixture) {
			removeFromStream(10, batchCount)(f)
			f.editRecords(func(record history.Record) bool { return record.Observed != nil }, func(record *history.Record) { record.At = getSlotStart(batchCount) })
		}, []string{"acknowledged_entries_final"}},
		"stopped stream, and a host that observes longer": {func(f *fixture) {
			removeFromStream(10, batchCount)(f)
			f.editRecords(func(record history.Record) bool { return record.Observed != nil }, func(record *history.Record) { record.At = getSlotStart(batchCount) })
			f.addRecord(getInstant(25), history.Record{Observed: &history.Observed{Members: honestMembers[:1], Start: getInstant(-1)}})
		}, []string{"acknowledged_entries_final"}},
		"resumed application": {resumeApplication(batchCount), nil},
		"resumed application that lacks an acknowledged entry": {resumeApplication(9), []string{"acknowledged_entries_final"}},
		"wrong proof": {func(f *fixture) {
			f.addRecord(getInstant(21), history.Record{Entries: &history.Entries{Proof: &history.EntryProof{Batch: 2, Violation: "invalid Merkle path"}}})
		}, []string{"entry_proofs"}},
	} {
		f := newFixture(t, nil)
		f.addEntries()
		test.plantViolation(f)
		report := f.checkHistory()
		assert.ElementsMatch(t, test.expected, report.ListViolations(), name)
		assert.Subset(t, append(listNames(report.Promises, check.StatusPassed), test.expected...), entryPromises, name)
	}
}
