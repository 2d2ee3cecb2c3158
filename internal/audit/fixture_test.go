package audit

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

// This file gives the external tests, which may import package samples, access to records.

// Record is a record without its frame.
type Record struct {
	Type    uint8
	Payload []byte
}

// SplitRecords returns the records of a valid bundle, and the offset of each and of the end.
func SplitRecords(t testing.TB, bundle []byte) (records []Record, offsets []int) {
	reader, err := newRecordReader(bytes.NewReader(bundle))
	require.NoError(t, err)
	for reader.next.offset < int64(len(bundle)) {
		current, err := reader.readRecord()
		require.NoError(t, err)
		records, offsets = append(records, Record{uint8(current.kind), slices.Clone(current.payload)}), append(offsets, int(current.offset))
	}
	return records, append(offsets, len(bundle))
}

// JoinRecords frames records with correct indexes and checksums, as a forger would.
func JoinRecords(t testing.TB, records []Record) []byte {
	var bundle bytes.Buffer
	writer := newRecordWriter(&bundle)
	for _, entry := range records {
		require.NoError(t, writer.writeRecord(recordType(entry.Type), entry.Payload))
	}
	require.NoError(t, writer.buffer.Flush())
	return bundle.Bytes()
}

// BuildSource stores chain in a new archive.
func BuildSource(t testing.TB, trust *protocol.TrustStore, chain []*protocol.LeaderCertificate, evidence ...*protocol.Evidence) Source {
	history, err := archive.Open(t.TempDir(), archive.Options{NetworkID: trust.GetVerifier(0).NetworkID})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, history.Close()) })
	for _, certificate := range chain {
		require.NoError(t, history.PutCertificate(certificate))
	}
	return Source{History: history, Handovers: trust.ListHandovers(), Evidence: evidence}
}

// ExportBundle returns the bundle of request.
func ExportBundle(t testing.TB, source Source, request document.ExportRequest) []byte {
	export, err := PrepareExport(t.Context(), source, request)
	require.NoError(t, err)
	var bundle bytes.Buffer
	require.NoError(t, export.WriteBundle(&bundle))
	return bundle.Bytes()
}

// VerifyFromGenesis audits bundle with a store that holds only the genesis of trust.
func VerifyFromGenesis(t testing.TB, trust *protocol.TrustStore, bundle []byte, options Options) (*Report, error) {
	return VerifyBundle(t.Context(), protocol.NewTrustStoreWithVerifier(trust.GetGenesis(), trust.GetVerifier(0)), bytes.NewReader(bundle), options)
}

// PinCheckpoint returns the options that pin the header of certificate.
func PinCheckpoint(certificate *protocol.LeaderCertificate) Options {
	return Options{Checkpoint: new(certificate.Header.ComputeHash())}
}
