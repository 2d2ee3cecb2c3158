package signer

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer/signertest"
)

// unreadableBlockFile fails reads of the block at offset until it is rewritten, as a disk does.
type unreadableBlockFile struct {
	File
	offset      int64
	isRewritten bool
}

func (file *unreadableBlockFile) coversBlock(data []byte, offset int64) bool {
	return offset <= file.offset && file.offset < offset+int64(len(data))
}

func (file *unreadableBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !file.isRewritten && file.coversBlock(buffer, offset) {
		return 0, syscall.EIO
	}
	return file.File.ReadAt(buffer, offset)
}

func (file *unreadableBlockFile) WriteAt(data []byte, offset int64) (int, error) {
	file.isRewritten = file.isRewritten || file.coversBlock(data, offset)
	return file.File.WriteAt(data, offset)
}

func TestRepairUnreadableBlockFromOtherCopy(t *testing.T) {
	f := newFixture(t)
	backup := f.signRounds(1, 4).getContents()[0]
	current := f.signRounds(5, 5).getContents()[0]
	for index := range int64(MinBlockCount) {
		for isOtherCurrent, other := range map[bool][]byte{true: current, false: backup} {
			f := loadFixture(t, [2][]byte{current, other})
			file := &unreadableBlockFile{File: f.files[0], offset: index * blockSize}
			_, err := Open(testNetworkID, hashKeys(1), [2]File{file, f.files[1]}, testOptions)
			require.NoError(t, err)
			require.True(t, file.isRewritten, "blockIndex=%d", index)
			f.restartSigner()
			switch holdsLastRecord := file.offset == int64(computeRecordOffset(4)); {
			case holdsLastRecord && !isOtherCurrent:
				require.True(t, f.IsLost())
			case holdsLastRecord || index < superblockCount || index == MinBlockCount-1:
				f.requireIntact(5)
			default:
				require.Len(t, f.TakeLoggedRequests(), 5, "blockIndex=%d", index)
			}
		}
	}
}

// pageCacheFile behaves as Linux does: writes whose sync failed stay readable, and no later sync stores them.
type pageCacheFile struct {
	*signertest.File
	disk      *signertest.File
	isFailing bool
}

func (file *pageCacheFile) WriteAt(data []byte, offset int64) (int, error) {
	if !file.isFailing {
		_, _ = file.disk.WriteAt(data, offset)
	}
	return file.File.WriteAt(data, offset)
}

func (file *pageCacheFile) Sync() error {
	if file.isFailing {
		file.isFailing = false
		return syscall.EIO
	}
	return file.disk.Sync()
}

func TestRestartAfterFailedSyncSignsOnlyDurableVotes(t *testing.T) {
	f := newFixture(t).signRounds(1, 5)
	var files [2]*pageCacheFile
	for index, disk := range f.files {
		files[index] = &pageCacheFile{File: signertest.NewFile(disk.GetContent()), disk: disk}
	}
	restartProcess := func() {
		var err error
		f.Signer, err = Open(testNetworkID, hashKeys(1), [2]File{files[0], files[1]}, testOptions)
		require.NoError(t, err)
	}
	restartProcess()
	files[0].isFailing, files[1].isFailing = true, true
	f.requireRefused(buildPrepare(6), ErrLogFailed)
	restartProcess()
	f.requireSigned(buildPrepare(6))
	f.restartSigner().requireRefused(buildRequest(protocol.TypePrepare, 6, 2), ErrConflict)
}

// slowFile takes a second for each sync.
type slowFile struct{ *signertest.File }

func (file slowFile) Sync() error {
	time.Sleep(time.Second)
	return file.File.Sync()
}

func TestOpenIntactLogInThreeSuccessiveSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, options, start := newFixture(t).signRounds(1, 5), testOptions, time.Now()
		options.IsSequential = false
		var err error
		f.Signer, err = Open(testNetworkID, hashKeys(1), [2]File{slowFile{f.files[0]}, slowFile{f.files[1]}}, options)
		require.NoError(t, err)
		require.Equal(t, 3*time.Second, time.Since(start))
		f.requireIntact(5)
	})
}

// erasingFile is a slowFile that loses power at powerLossAt. Every block that was written since its last sync then holds zeros.
type erasingFile struct {
	slowFile
	powerLossAt   time.Time
	unsyncedSizes map[int64]int
}

func (file erasingFile) WriteAt(data []byte, offset int64) (int, error) {
	file.unsyncedSizes[offset] = len(data)
	return file.File.WriteAt(data, offset)
}

func (file erasingFile) Sync() error {
	defer clear(file.unsyncedSizes)
	if err := file.slowFile.Sync(); time.Now().Before(file.powerLossAt) {
		return err
	}
	for offset, size := range file.unsyncedSizes {
		_, _ = file.File.WriteAt(make([]byte, size), offset)
	}
	return syscall.EIO
}

func TestPowerLossWhileOpeningIntactLogForgetsNoVote(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f, options := newFixture(t).signRounds(1, 5), testOptions
			options.IsSequential = false
			var copies [2]File
			for index, file := range f.files {
				copies[index] = erasingFile{slowFile{file}, time.Now().Add(delay), make(map[int64]int)}
			}
			_, err := Open(testNetworkID, hashKeys(1), copies, options)
			require.ErrorIs(t, err, syscall.EIO)
			f.restartSigner().requireIntact(5)
		})
	}
}
