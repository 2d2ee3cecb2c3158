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
// None is due in the partition or in the last two slots.
func (f *fixture) addEntries() {
	pauses := []history.EntryPhase{{From: convertSeconds(5), To: convertSeconds(12)}, {From: convertSeconds(23), To: convertSeconds(24)}}
	f.run.Entries = &history.EntryRun{EntryLoad: history.EntryLoad{EntriesPerSecond: 20, BusiestShare: 0.2, Phases: pauses}, Senders: honestMembers}
	for _, member := range honestMembers {
		for batch := uint64(1); batch <= batchCount-2; batch++ {
			streamed := &history.EntryBatch{Batch: batch, Status: document.NewFinalSeal(f.certificates[batch+2]).Status, LinesHash: batch}
			streamed.Own = []history.EntryRange{{First: 2*int(batch) - 2, Count: 2}}
			f.addRecord(getSlotStart(batch), history.Record{Entries: &history.Entries{Member: member, AcknowledgedCount: 2 * int(batch)}})
			f.addRecord(getSlotStart(batch+2), history.Record{Entries: &history.Entries{Member: member, Streamed: streamed}})
		}
		f.addRecord(getInstant(20), history.Record{Entries: &history.Entries{Member: member, Proof: &history.EntryProof{Batch: 1}}})
		f.addRecord(getInstant(20), history.Record{Entries: &history.Entries{Member: member, AcknowledgedCount: 2, FinalBatch: 1}})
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

// starveFirm lets the gateway of member 2 neither answer nor deliver its entries from batch 8 on.
func starveFirm(f *fixture) {
	editStream(8, batchCount, func(batch *history.EntryBatch) { batch.Own = nil })(f)
	f.removeRecords(func(record history.Record) bool {
		return record.Entries != nil && record.Entries.Member == 2 && record.Entries.AcknowledgedCount > 14
	})
}

func addFinalAnswer(count int, batch uint64) func(*fixture) {
	return func(f *fixture) {
		f.addRecord(getInstant(20), history.Record{Entries: &history.Entries{Member: 2, AcknowledgedCount: count, FinalBatch: batch}})
	}
}

var entryPromises = []string{"identical_entry_streams", "stream_follows_seals", "entries_once_in_order", "acknowledged_entries_final", "entry_proofs", "final_answers"}

func TestFindExactlyThePlantedEntryViolation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		plantViolation func(*fixture)
		expected       []string
	}{
		"none":             {func(*fixture) {}, nil},
		"different lines":  {editStream(8, 8, func(batch *history.EntryBatch) { batch.LinesHash++ }), []string{"identical_entry_streams"}},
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
		"latency within the limit": {func(f *fixture) { f.run.Entries.MaxP99 = convertSeconds(9) }, nil},
		"latency above the limit":  {func(f *fixture) { f.run.Entries.MaxP99 = convertSeconds(7) }, []string{"acknowledged_entries_final"}},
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
		"starved firm that got no answer":                      {starveFirm, []string{"acknowledged_entries_final"}},
		"backlog under overload": {func(f *fixture) {
			starveFirm(f)
			f.run.Entries.IsOverload = true
		}, nil},
		"answer with its batch":     {addFinalAnswer(16, 8), nil},
		"answer with another batch": {addFinalAnswer(17, 8), []string{"final_answers"}},
		"wrong proof": {func(f *fixture) {
			f.addRecord(getInstant(21), history.Record{Entries: &history.Entries{Proof: &history.EntryProof{Batch: 2, Violation: "invalid Merkle path"}}})
		}, []string{"entry_proofs"}},
	} {
		f := newFixture(t, nil)
		f.addEntries()
		test.plantViolation(f)
		report := f.checkHistory()
		assert.ElementsMatch(t, test.expected, report.ListViolations(), name)
		judged := append(listNames(report.Promises, check.StatusPassed), test.expected...)
		if name == "no acknowledgement" {
			judged = append(judged, "final_answers") // That promise has no case without an answer.
		}
		assert.Subset(t, judged, entryPromises, name)
	}
}

// From 12 s on, an entry is in every stream 0.5 to 1 s after it was due.
func TestEntryLimitsFailOnPlantedViolation(t *testing.T) {
	t.Parallel()
	delayStream := func(f *fixture) {
		isLate := func(record history.Record) bool { return isStreamed(record, 20, batchCount) }
		f.editRecords(isLate, func(record *history.Record) { record.At = max(record.At, getInstant(24.9)) })
	}
	addUsage := func(cpuMillis int64, megabytes int, isGateway bool) func(*fixture) {
		return func(f *fixture) {
			f.addRecord(getInstant(16), history.Record{Usage: &history.Usage{
				IsGateway: isGateway, Start: getInstant(15), Members: honestMembers[:1], CPUMillis: []int64{cpuMillis}, ResidentMegabytes: []int{megabytes},
			}})
		}
	}
	all := []string{"max_entry_p99", "max_firm_entry_p99", "max_drain", "min_delivered_share"}
	for name, test := range map[string]struct {
		plantViolation func(*fixture)
		expected       []string
	}{
		"none":                        {func(*fixture) {}, nil},
		"one late reader":             {delayStream, all},
		"one stream ends":             {removeFromStream(20, batchCount), all},
		"entries that are never sent": {editStream(20, batchCount, func(batch *history.EntryBatch) { batch.Own = nil }), all},
		"late reader that is down": {func(f *fixture) {
			removeFromStream(20, batchCount)(f)
			f.addRecord(getSlotStart(21), history.Record{Fault: &history.Fault{Kind: history.FaultDown, Members: honestMembers[2:3]}})
		}, nil},
		"busy gateway":  {addUsage(2100, 100, true), []string{"max_gateway_core_share"}},
		"large gateway": {addUsage(100, 501, true), []string{"max_gateway_rss_mb"}},
		"busy node":     {addUsage(2100, 501, false), nil},
	} {
		f := newFixture(t, nil)
		f.addEntries()
		addUsage(100, 100, true)(f)
		f.run.Expectations = []history.Expectation{{From: convertSeconds(14), To: convertSeconds(22), EntryLimits: history.EntryLimits{
			MaxEntryP99: convertSeconds(1.1), MaxFirmEntryP99: convertSeconds(1.1), MaxDrain: convertSeconds(1), MinDeliveredShare: 0.95,
			MaxGatewayCoreShare: 1, MaxGatewayResidentMegabytes: 500,
		}}}
		test.plantViolation(f)
		assert.ElementsMatch(t, test.expected, listNames(f.checkHistory().Expectations, check.StatusFailed), name)
	}
}
