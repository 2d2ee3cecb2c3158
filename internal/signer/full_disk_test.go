package signer

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

// fullFile drops its writes while isFull is set, and reports that only at the sync.
type fullFile struct {
	File
	isFull bool
}

func (file *fullFile) WriteAt(data []byte, offset int64) (int, error) {
	if file.isFull {
		return len(data), nil
	}
	return file.File.WriteAt(data, offset)
}

func (file *fullFile) Sync() error {
	if file.isFull {
		return syscall.ENOSPC
	}
	return file.File.Sync()
}

func (f *fixture) fillSecondCopy() *fullFile {
	file := &fullFile{f.files[1], true}
	f.log.copies[1] = file
	return file
}

func TestRecordIsCompletedOnceTheDiskHasSpace(t *testing.T) {
	f := newFixture(t).signRounds(1, 2)
	file := f.fillSecondCopy()
	f.requireRefused(buildPrepare(3), ErrLogFull)
	f.requireRefused(buildPrepare(3), ErrLogFull)
	f.requireRefused(buildPrepare(4), ErrLogFull)

	file.isFull = false
	f.requireRefused(buildRequest(protocol.TypePrepare, 3, 2), ErrConflict)
	f.requireSigned(buildPrepare(3))
	f.requireSigned(buildPrepare(4))
	f.losePower(rand.New(rand.NewPCG(1, 1)))
	require.Equal(t, f.getContents()[0], f.getContents()[1])
	require.False(t, f.restartSigner().IsLost())
}

func TestHorizonThatFoundNoSpacePrecedesTheNextSignature(t *testing.T) {
	f := newFixture(t)
	file, horizon := f.fillSecondCopy(), buildPrepare(9).Position
	require.ErrorIs(t, f.RecordHorizon(horizon), ErrLogFull)
	require.ErrorIs(t, f.RecordHorizon(Position{}), ErrLogFull)
	file.isFull = false
	f.requireRefused(buildPrepare(9), ErrStale)
	f.requireSigned(buildPrepare(10))
	require.Equal(t, horizon, f.restartSigner().GetFloor())
}

func TestOpenOnFullDiskDefersRepairUntilFirstSignature(t *testing.T) {
	for name, secondCopyRound := range map[string]uint64{"equal_copies": 4, "old_second_copy": 2} {
		t.Run(name, func(t *testing.T) {
			f := loadFixture(t, [2][]byte{newFixture(t).signRounds(1, 4).getContents()[0], newFixture(t).signRounds(1, secondCopyRound).getContents()[1]})
			file := &fullFile{f.files[1], true}
			var err error
			f.Signer, err = Open(testNetworkID, hashKeys(1), [2]File{f.files[0], file}, testOptions)
			require.NoError(t, err)
			require.True(t, f.IsDiskFull())
			f.requireRefused(buildPrepare(4), ErrLogFull)
			f.requireRefused(buildPrepare(5), ErrLogFull)

			file.isFull = false
			f.requireRefused(buildRequest(protocol.TypePrepare, 4, 2), ErrConflict)
			f.requireSigned(buildPrepare(5))
			require.False(t, f.IsDiskFull())
			f.losePower(rand.New(rand.NewPCG(1, 1)))
			require.Equal(t, f.getContents()[0], f.getContents()[1])
			require.False(t, f.restartSigner().IsLost())
		})
	}
}

func TestOpenOnFullDiskRevokesRiskOfUnconfirmedLog(t *testing.T) {
	f, options := newFixture(t).signRounds(1, 2), testOptions
	require.NoError(t, AcceptRisk(f.getCopies(), options))
	options.Marker = newMemoryMarker()
	file := &fullFile{f.files[1], true}
	opened, err := Open(testNetworkID, hashKeys(1), [2]File{f.files[0], file}, options)
	require.NoError(t, err)
	require.False(t, opened.IsRiskAccepted())
	file.isFull = false
	require.NoError(t, opened.RecordHorizon(Position{}))
	require.False(t, f.restartSigner().IsRiskAccepted())
}
