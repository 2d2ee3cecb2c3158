package audit_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/archive"
)

const batchCount = 100

var getHistory = sync.OnceValue(func() *samples.History { return samples.BuildHistory(batchCount) })

func exportHistory(t testing.TB, request document.ExportRequest) []byte {
	history := getHistory()
	return audit.ExportBundle(t, audit.BuildSource(t, history.Trust, history.Chain, history.Evidence), request)
}

func verifyHistory(t testing.TB, bundle []byte, options audit.Options) (*audit.Report, error) {
	return audit.VerifyFromGenesis(t, getHistory().Trust, bundle, options)
}

func pinBatch(batch int) audit.Options { return audit.PinCheckpoint(getHistory().Chain[batch-1]) }

func newLister(t *testing.T, report *audit.Report, bundle []byte) audit.BatchLister {
	return func(visit func(*audit.Batch) error) error {
		return report.ListBatches(t.Context(), bytes.NewReader(bundle), visit)
	}
}

func TestReportWholeHistory(t *testing.T) {
	bundle := exportHistory(t, document.ExportRequest{})
	report, err := verifyHistory(t, bundle, audit.Options{})
	require.NoError(t, err)
	assert.EqualValues(t, batchCount, report.VerifiedSignatureCount)
	assert.EqualValues(t, 2, report.LeaderlessRoundCount)
	assert.Equal(t, map[document.SealStatus]uint64{"sealed": 66, "void": 32, "open": 2}, report.SealCounts)
	require.Len(t, report.MemberChanges, 3)
	assert.Equal(t, []protocol.MemberID{7, 8}, report.MemberChanges[0].Joined)
	// The member's index changes at the first handover, which is not a second conviction.
	require.Len(t, report.Convictions, 1)
	conviction := report.Convictions[0]
	assert.EqualValues(t, samples.ConvictedMember, conviction.ID)
	assert.EqualValues(t, samples.ConvictionBatch, conviction.Batch)
	assert.True(t, conviction.IsExact && conviction.Evidence != nil)

	var output bytes.Buffer
	require.NoError(t, report.WriteJSON(&output, newLister(t, report, bundle)))
	var decoded struct{ Batches []audit.Batch }
	require.NoError(t, json.Unmarshal(output.Bytes(), &decoded))
	require.Len(t, decoded.Batches, batchCount)
	for index, actual := range decoded.Batches {
		expected, err := document.NewCertificate(getHistory().Trust, getHistory().Chain[index])
		require.NoError(t, err)
		assert.Equal(t, []any{expected.Batch, expected.Round, expected.LeaderName, expected.Time}, []any{actual.Batch, actual.Round, actual.LeaderName, actual.Time})
		if index < batchCount-2 {
			assert.Equal(t, samples.ComputeSealDigest(actual.Batch), actual.SealDigest)
		} else {
			assert.Equal(t, document.SealOpen, actual.SealStatus)
		}
	}

	output.Reset()
	require.NoError(t, report.WriteCSV(&output, newLister(t, report, bundle)))
	rows, err := csv.NewReader(&output).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 1+3+1+1+batchCount+2+len(report.Service.Outages)+4*len(report.Service.Members))
	assert.Equal(t, "slots_served", rows[1+3+1+1+batchCount][0])
	assert.Equal(t, []string{"'=1+1", `Bank "Nord" <AG>`}, []string{rows[5][5], rows[6][5]})
	assert.Equal(t, []string{"leaderless", "4", "4", "", "", "", "", "", "", "rounds 4 to 5 are leaderless", "", "", "signatures"}, rows[8])

	other := exportHistory(t, document.ExportRequest{ToBatch: 9, CheckpointBatch: 9})
	assert.ErrorIs(t, report.WriteText(io.Discard, newLister(t, report, other)), audit.ErrInvalidBundle)
}

func TestVerifyEveryInstantAgainstCheckpoint(t *testing.T) {
	history := getHistory()
	source := audit.BuildSource(t, history.Trust, history.Chain)
	for index := 0; index < batchCount-1; index += 1 + index/8 {
		for _, instant := range []int64{history.Chain[index].Header.TimeUnixMillis, history.Chain[index+1].Header.TimeUnixMillis - 1} {
			bundle := audit.ExportBundle(t, source, document.ExportRequest{InstantUnixMillis: &instant})
			assert.Less(t, len(bundle), 25_000)
			report, err := verifyHistory(t, bundle, pinBatch(batchCount))
			require.NoError(t, err)
			assert.EqualValues(t, []uint64{uint64(index + 1), uint64(index + 1), 0}, []uint64{report.FirstBatch, report.LastBatch, report.VerifiedSignatureCount})
		}
	}
}

func TestRejectFalseInstant(t *testing.T) {
	chain := getHistory().Chain
	records, _ := audit.SplitRecords(t, exportHistory(t, document.ExportRequest{FromBatch: 3, ToBatch: 3}))
	verifyInstant := func(instant int64, records []audit.Record) error {
		records[0].Payload = codec.Encode(&audit.Manifest{NetworkID: getHistory().Genesis.NetworkID, FirstBatch: 3, LastBatch: 3, InstantUnixMillis: &instant})
		_, err := verifyHistory(t, audit.JoinRecords(t, records), audit.Options{})
		return err
	}
	assert.ErrorContains(t, verifyInstant(chain[2].Header.TimeUnixMillis-1, records), "was not the latest batch")
	assert.ErrorContains(t, verifyInstant(chain[3].Header.TimeUnixMillis, records), "was not the latest batch")
	assert.ErrorContains(t, verifyInstant(chain[3].Header.TimeUnixMillis, []audit.Record{records[0], records[4], records[len(records)-1]}), "batch 4 is missing")
}

func TestCheckSignaturesAfterCheckpoint(t *testing.T) {
	records, _ := audit.SplitRecords(t, exportHistory(t, document.ExportRequest{}))
	report, err := verifyHistory(t, audit.JoinRecords(t, records), pinBatch(60))
	require.NoError(t, err)
	assert.EqualValues(t, 40, report.VerifiedSignatureCount)

	forged := *getHistory().Chain[60]
	forged.Signature = getHistory().Chain[59].Signature
	records[3+61].Payload = codec.Encode(&forged)
	bundle := audit.JoinRecords(t, records)
	options := pinBatch(61)
	_, err = verifyHistory(t, bundle, options)
	require.NoError(t, err)
	options.ChecksAllSignatures = true
	for _, options := range []audit.Options{{}, pinBatch(60), options} {
		_, err = verifyHistory(t, bundle, options)
		assert.ErrorContains(t, err, "batch 61: invalid signature")
	}
}

// shortRequest gives a bundle with every type of record.
var shortRequest = document.ExportRequest{FromBatch: 7, ToBatch: 9}

func TestNameDamagedRecord(t *testing.T) {
	bundle := exportHistory(t, shortRequest)
	records, offsets := audit.SplitRecords(t, bundle)
	requireFailure := func(damaged []byte, index int, cause string) {
		t.Helper()
		_, err := audit.ReadExtent(bytes.NewReader(damaged))
		require.ErrorIs(t, err, audit.ErrInvalidBundle)
		require.ErrorContains(t, err, fmt.Sprintf("record %d at byte %d", index, offsets[index]))
		require.ErrorContains(t, err, cause)
	}
	for index := range records {
		start, end := offsets[index], offsets[index+1]
		for offset := start; offset < end; offset += 1 + (offset-start)/16 {
			damaged := slices.Clone(bundle)
			damaged[offset] ^= 0x10
			requireFailure(damaged, index, "")
			requireFailure(bundle[:offset], index, "cut off")
		}
		if index+1 < len(records) {
			requireFailure(slices.Concat(bundle[:start], bundle[end:]), index, "dropped or reordered")
			requireFailure(slices.Concat(bundle[:start], bundle[end:offsets[index+2]], bundle[start:end], bundle[offsets[index+2]:]), index, "dropped or reordered")
		}
	}
	requireFailure(append(slices.Clone(bundle), 0), len(records)-1, "data follows")

	_, err := verifyHistory(t, slices.Concat(bundle[:offsets[5]], bundle[offsets[6]:]), pinBatch(batchCount))
	assert.ErrorContains(t, err, "(batch 8): invalid bundle: the record is dropped")
}

func TestRejectRecordsWithRecomputedFrames(t *testing.T) {
	slowtest.SkipIfShort(t)
	records, _ := audit.SplitRecords(t, exportHistory(t, shortRequest))
	lastCertificateIndex := len(records) - 3
	for _, options := range []audit.Options{{}, pinBatch(batchCount)} {
		requireFailure := func(name string, index int, forged []audit.Record) {
			_, err := verifyHistory(t, audit.JoinRecords(t, forged), options)
			require.ErrorIs(t, err, audit.ErrInvalidBundle, "%s record %d", name, index)
		}
		for index := range records {
			if index > 16 && index < lastCertificateIndex-1 {
				continue
			}
			// Without a checkpoint, a shorter history is as valid. Evidence is never known to be complete.
			if index < lastCertificateIndex || index == len(records)-1 {
				requireFailure("dropped", index, slices.Delete(slices.Clone(records), index, index+1))
			}
			if index > 0 {
				swapped := slices.Clone(records)
				swapped[index-1], swapped[index] = swapped[index], swapped[index-1]
				requireFailure("swapped", index, swapped)
			}
			if payload := slices.Clone(records[index].Payload); len(payload) > 0 {
				changed := slices.Clone(records)
				payload[len(payload)/2]++
				changed[index].Payload = payload
				requireFailure("changed", index, changed)
			}
		}
	}
	changed := *getHistory().Chain[7]
	changed.Header.AnchorsRoot[0]++
	records[6].Payload, records[5].Payload = records[5].Payload, codec.Encode(&changed)
	_, err := verifyHistory(t, audit.JoinRecords(t, records), audit.Options{})
	assert.ErrorContains(t, err, "record 5 at byte")
	assert.ErrorContains(t, err, "(batch 8)")
}

func TestRejectHistoryForgedWithRetiredKeys(t *testing.T) {
	parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}
	retired := testnet.New(300, 1, parameters)
	require.Len(t, retired.ListQuorum(), 200)
	forger := *retired
	forger.Trust = protocol.NewTrustStoreWithVerifier(retired.Genesis, retired.Verifier)
	var rotating []protocol.MemberID
	for _, index := range retired.ListQuorum() {
		rotating = append(rotating, protocol.MemberID(index))
	}
	chain, current := retired.HandOver(testnet.Edit{Rotating: rotating}, nil)
	chain = append(chain, current.BuildChain(3, nil)...)
	checkpoint := audit.PinCheckpoint(chain[6])

	shiftTime := func(header *protocol.Header) { header.TimeUnixMillis += 100 }
	withoutHandover := audit.ExportBundle(t, audit.BuildSource(t, forger.Trust, forger.BuildChain(7, shiftTime)), document.ExportRequest{})
	forgedEpoch, forgedNext := forger.HandOver(testnet.Edit{Rotating: rotating[:1]}, shiftTime)
	withHandover := audit.ExportBundle(t, audit.BuildSource(t, forger.Trust, append(forgedEpoch, forgedNext.BuildChain(3, nil)...)), document.ExportRequest{})
	for _, forged := range [][]byte{withoutHandover, withHandover} {
		_, err := audit.VerifyFromGenesis(t, retired.Trust, forged, audit.Options{})
		require.NoError(t, err, "signatures alone do not expose the forgery")
		_, err = audit.VerifyFromGenesis(t, retired.Trust, forged, checkpoint)
		require.ErrorContains(t, err, "the history is forged")
	}

	// The forger splices its first batches onto the real handover and the real checkpoint.
	source := audit.BuildSource(t, retired.Trust, chain, samples.BuildEquivocation(retired, 117))
	records, _ := audit.SplitRecords(t, audit.ExportBundle(t, source, document.ExportRequest{}))
	spliced := slices.Clone(records)
	for index, certificate := range forgedEpoch[:3] {
		spliced[2+index].Payload = codec.Encode(certificate)
	}
	_, err := audit.VerifyFromGenesis(t, retired.Trust, audit.JoinRecords(t, spliced), checkpoint)
	require.ErrorContains(t, err, "batch 3 or 4 is changed")

	report, err := audit.VerifyFromGenesis(t, retired.Trust, audit.JoinRecords(t, records), checkpoint)
	require.NoError(t, err)
	assert.Empty(t, report.Convictions, "a leaked retired key convicts nobody")
	require.Len(t, report.Accusations, 1)
	assert.Equal(t, document.FormatTime(chain[3].Header.TimeUnixMillis), report.Accusations[0].RetiredAt)
}

func TestRejectHandoverAfterLastCertificate(t *testing.T) {
	records, _ := audit.SplitRecords(t, exportHistory(t, document.ExportRequest{ToBatch: 1, CheckpointBatch: 1}))
	require.Equal(t, uint8(2), records[1].Type)
	require.Equal(t, uint8(3), records[2].Type)
	extended := slices.Insert(records, 2, audit.Record{Type: 2, Payload: codec.Encode(getHistory().Trust.ListHandovers()[1])})
	_, err := verifyHistory(t, audit.JoinRecords(t, extended), pinBatch(9))
	assert.ErrorContains(t, err, "a handover is at batch 16")
}

func TestRefuseExportOfMissingBatches(t *testing.T) {
	history := getHistory()
	source := audit.BuildSource(t, history.Trust, slices.Concat(history.Chain[:20], history.Chain[30:]))
	for _, test := range []struct {
		request  document.ExportRequest
		expected error
	}{
		{document.ExportRequest{}, archive.ErrNotFound},
		{document.ExportRequest{FromBatch: 40, ToBatch: 101}, audit.ErrInvalidRange},
		{document.ExportRequest{FromBatch: 40, ToBatch: 50, CheckpointBatch: 49}, audit.ErrInvalidRange},
		{document.ExportRequest{FromBatch: 40, ToBatch: 41, CheckpointBatch: 100}, archive.ErrIncomplete},
		{document.ExportRequest{InstantUnixMillis: new(int64(0))}, audit.ErrInvalidRange},
		{document.ExportRequest{InstantUnixMillis: new(history.Chain[batchCount-1].Header.TimeUnixMillis + 1000)}, audit.ErrInvalidRange},
	} {
		_, err := audit.PrepareExport(t.Context(), source, test.request)
		assert.ErrorIs(t, err, test.expected, "%+v", test.request)
	}
	report, err := verifyHistory(t, audit.ExportBundle(t, source, document.ExportRequest{FromBatch: 40, ToBatch: 41}), audit.Options{})
	require.NoError(t, err)
	assert.EqualValues(t, 41+protocol.MaxSealLag, report.LatestBatch)
}

// retainedHistory reports the batches up to lastPrunedBatch as pruned. A real archive prunes only large segments.
type retainedHistory struct {
	audit.History
	lastPrunedBatch uint64
}

func (history retainedHistory) GetOldestBatch() uint64 { return history.lastPrunedBatch + 1 }

func (history retainedHistory) CheckRange(from, to uint64) error {
	if from <= history.lastPrunedBatch {
		return archive.ErrPruned
	}
	return history.History.CheckRange(from, to)
}

func TestExportOfPrunedBatchReportsPruning(t *testing.T) {
	source := audit.BuildSource(t, getHistory().Trust, getHistory().Chain[32:])
	source.History = retainedHistory{source.History, 32}
	for _, checkpointBatch := range []uint64{0, 40, 100} {
		_, err := audit.PrepareExport(t.Context(), source, document.ExportRequest{FromBatch: 10, ToBatch: 10, CheckpointBatch: checkpointBatch})
		assert.ErrorIs(t, err, archive.ErrPruned, "checkpointBatch=%d", checkpointBatch)
	}
	for _, request := range []document.ExportRequest{{ToBatch: 10}, {CheckpointBatch: 10}} {
		_, err := audit.PrepareExport(t.Context(), source, request)
		assert.ErrorIs(t, err, archive.ErrPruned, "request=%+v", request)
	}
}

func TestExportServesStoredBatchBeforeRetainedOnes(t *testing.T) {
	history, err := archive.Open(t.TempDir(), archive.Options{NetworkID: getHistory().Genesis.NetworkID, RetainedBatchCount: 1})
	require.NoError(t, err)
	defer func() { require.NoError(t, history.Close()) }()
	// This batch begins the second segment. The first stays readable until the next checkpoint.
	latest := *getHistory().Chain[4]
	latest.Header.Batch = 1<<16 + 1
	for _, certificate := range append(slices.Clone(getHistory().Chain[:2+protocol.MaxSealLag]), &latest) {
		require.NoError(t, history.PutCertificate(certificate))
	}
	require.NoError(t, history.CheckRange(2, 2))
	_, err = audit.PrepareExport(t.Context(), audit.Source{History: history}, document.ExportRequest{ToBatch: 2})
	require.NoError(t, err)
}

func TestVerifyAcrossChunks(t *testing.T) {
	slowtest.SkipIfShort(t)
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(2100, nil)
	bundle := audit.ExportBundle(t, audit.BuildSource(t, network.Trust, chain), document.ExportRequest{})
	report, err := audit.VerifyFromGenesis(t, network.Trust, bundle, audit.PinCheckpoint(chain[1000]))
	require.NoError(t, err)
	assert.EqualValues(t, 2100-1001, report.VerifiedSignatureCount)

	input := io.MultiReader(bytes.NewReader(bundle[:len(bundle)/2]), iotest.ErrReader(io.ErrClosedPipe))
	_, err = audit.VerifyBundle(t.Context(), network.Trust, input, audit.PinCheckpoint(chain[2099]))
	assert.ErrorIs(t, err, io.ErrClosedPipe)
	assert.NotErrorIs(t, err, audit.ErrInvalidBundle)
}

// FuzzRecords replaces one record under a correct frame. A checkpoint must then keep the reported headers true.
func FuzzRecords(f *testing.F) {
	records, _ := audit.SplitRecords(f, exportHistory(f, shortRequest))
	for index, entry := range records[:18] {
		f.Add(uint8(index), entry.Type, entry.Payload)
	}
	f.Fuzz(func(t *testing.T, index, recordType uint8, payload []byte) {
		changed := slices.Clone(records)
		changed[int(index)%len(changed)] = audit.Record{Type: recordType, Payload: payload}
		bundle := audit.JoinRecords(t, changed)
		report, err := verifyHistory(t, bundle, pinBatch(batchCount))
		if err != nil {
			require.ErrorIs(t, err, audit.ErrInvalidBundle)
			return
		}
		require.NoError(t, newLister(t, report, bundle)(func(batch *audit.Batch) error {
			require.Equal(t, getHistory().Chain[batch.Batch-1].Header.ComputeHash(), batch.HeaderHash)
			return nil
		}))
	})
}
