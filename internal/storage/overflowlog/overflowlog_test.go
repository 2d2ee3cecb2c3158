package overflowlog

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/diskfault"
)

func buildRecords() (Records, protocol.Hash) {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	_, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	return Records{Certificates: next.BuildChain(3, nil), Handovers: network.Trust.ListHandovers()}, network.Verifier.NetworkID
}

func openLog(t *testing.T, directory string, networkID protocol.Hash) *Log {
	log, err := Open(directory, networkID, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func TestRecordsStayUntilArchiveHasSyncedAll(t *testing.T) {
	directory := t.TempDir()
	records, networkID := buildRecords()
	countRecords := func() int {
		stored, err := ReadRecords(directory, networkID)
		require.NoError(t, err)
		return len(stored.Certificates) + len(stored.Handovers)
	}
	require.NoError(t, openLog(t, directory, networkID).PutRecords(Records{Certificates: records.Certificates[:2], Handovers: records.Handovers}))
	log := openLog(t, directory, networkID)
	require.NoError(t, log.PutRecords(Records{Certificates: records.Certificates[1:], Handovers: records.Handovers}))
	require.NoError(t, log.ReleaseAfterSync(func(batch uint64) bool { return batch != 6 }, func() error { return nil }))
	require.ErrorIs(t, log.ReleaseAfterSync(func(uint64) bool { return true }, func() error { return syscall.EIO }), syscall.EIO)
	require.Equal(t, 4, countRecords())
	require.NoError(t, log.ReleaseAfterSync(func(uint64) bool { return true }, func() error { return nil }))
	require.Zero(t, countRecords())
}

func TestFileCreationIsDeferredOnFullDisk(t *testing.T) {
	records, networkID := buildRecords()
	path := filepath.Join(t.TempDir(), FileName)
	var openErr error = syscall.EACCES
	faultHook := func(diskfault.Operation, string) error { return openErr }
	_, err := Open(filepath.Dir(path), networkID, faultHook)
	require.ErrorIs(t, err, syscall.EACCES)

	openErr = syscall.ENOSPC
	log, err := Open(filepath.Dir(path), networkID, faultHook)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	log, err = Open(filepath.Dir(path), networkID, faultHook)
	require.NoError(t, err)
	require.ErrorIs(t, log.PutRecords(records), syscall.ENOSPC)
	for _, openErr = range []error{syscall.ENOSPC, nil} {
		require.NoError(t, log.ReleaseAfterSync(func(uint64) bool { return true }, func() error { return nil }))
	}
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, fileSize, info.Size())
	require.NoError(t, log.PutRecords(records))
	require.NoError(t, log.Close())
}

func TestFullLogRefusesRecords(t *testing.T) {
	records, networkID := buildRecords()
	for batch := range uint64(5000) {
		certificate := *records.Certificates[0]
		certificate.Header.Batch = 8 + batch
		records.Certificates = append(records.Certificates, &certificate)
	}
	require.ErrorContains(t, openLog(t, t.TempDir(), networkID).PutRecords(records), "overflow log is full")
}

func TestDamagedRecordHidesNoOtherRecord(t *testing.T) {
	records, networkID := buildRecords()
	var content []byte
	for _, certificate := range records.Certificates {
		content = appendRecord(content, networkID, certificate)
	}
	recordSize := len(content) / len(records.Certificates)
	for offset := range content {
		damaged, index := slices.Concat(content, make([]byte, pageSize)), offset/recordSize
		damaged[offset] ^= 1
		stored, _ := decodeRecords(damaged, networkID)
		require.Equal(t, slices.Delete(slices.Clone(records.Certificates), index, index+1), stored.Certificates, "offset=%d", offset)
		require.Equal(t, index == len(records.Certificates)-1, stored.HasDamagedTail, "offset=%d", offset)
	}
}

func TestAppendKeepsRecordsAfterDamagedOne(t *testing.T) {
	directory := t.TempDir()
	records, networkID := buildRecords()
	log := openLog(t, directory, networkID)
	require.NoError(t, log.PutRecords(records))
	err := log.file.WriteRecords([]byte{1}, 0)
	require.NoError(t, err)
	require.NoError(t, openLog(t, directory, networkID).PutRecords(Records{Handovers: records.Handovers}))
	stored, err := ReadRecords(directory, networkID)
	require.NoError(t, err)
	require.Equal(t, records.Certificates, stored.Certificates)
	require.Len(t, stored.Handovers, 1)
}

func TestReleaseErasesDamagedTail(t *testing.T) {
	directory, networkID := t.TempDir(), protocol.Hash{1}
	require.NoError(t, os.WriteFile(filepath.Join(directory, FileName), []byte{1}, 0o600))
	require.NoError(t, openLog(t, directory, networkID).ReleaseAfterSync(func(uint64) bool { return true }, func() error { return nil }))
	stored, err := ReadRecords(directory, networkID)
	require.NoError(t, err)
	require.Zero(t, stored)
}

const pageSize = 4096

func TestUnreadablePageHidesNoLaterRecord(t *testing.T) {
	records, networkID := buildRecords()
	content := appendRecord(append(bytes.Repeat([]byte{0xff}, pageSize), 0, 0, 0), networkID, records.Certificates[0])
	stored, _ := decodeRecords(content, networkID)
	require.Equal(t, Records{Certificates: records.Certificates[:1]}, stored)
}

func FuzzDecodeRecords(f *testing.F) {
	records, networkID := buildRecords()
	f.Add(appendRecord(appendRecord(nil, networkID, records.Handovers[0]), networkID, records.Certificates[0]))
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, size := decodeRecords(content, networkID); size > 0 {
			_, tornSize := decodeRecords(content[:size-1], networkID)
			require.Less(t, tornSize, size-headerSize)
		}
	})
}

func FuzzDecodeRecordAfterDamage(f *testing.F) {
	records, networkID := buildRecords()
	first, last := appendRecord(nil, networkID, records.Certificates[0]), appendRecord(nil, networkID, records.Certificates[1])
	f.Add(first[:len(first)/2])
	f.Add(make([]byte, headerSize))
	f.Add(bytes.Repeat([]byte{0xff}, headerSize))
	f.Fuzz(func(t *testing.T, damage []byte) {
		content := slices.Concat(first, damage, last, make([]byte, pageSize))
		stored, size := decodeRecords(content, networkID)
		require.Subset(t, stored.Certificates, records.Certificates[:2])
		require.Equal(t, len(content)-pageSize, size)
		require.False(t, stored.HasDamagedTail)
	})
}
