package signer

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func openDiskSigner(t *testing.T, paths [2]string) *fixture {
	var copies [2]File
	for index, path := range paths {
		file, err := OpenLogFile(path)
		require.NoError(t, err)
		t.Cleanup(func() { _ = file.Close() })
		copies[index] = file
	}
	s, err := Open(testNetworkID, hashKeys(1), copies, Options{})
	require.NoError(t, err)
	return &fixture{Signer: s, t: t}
}

func TestLogOnDisk(t *testing.T) {
	paths := [2]string{filepath.Join(t.TempDir(), LogFileName), filepath.Join(t.TempDir(), LogFileName)}
	for _, path := range paths {
		require.NoError(t, CreateLog(path))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode())
		require.EqualValues(t, 1<<20, info.Size())
	}
	openDiskSigner(t, paths).signRounds(1, 5)
	require.ErrorIs(t, CreateLog(paths[0]), fs.ErrExist)
	openDiskSigner(t, paths).requireIntact(5)

	for _, damage := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 3*blockSize+1) }} {
		require.NoError(t, damage(paths[0]))
		f := openDiskSigner(t, paths)
		require.True(t, f.IsLost())
		require.Len(t, f.TakeLoggedRequests(), 5)
		require.NoError(t, f.RecordHorizon(Position{Round: 1}))
		openDiskSigner(t, paths).requireIntact(5)
	}
}

func TestLargeRecordsWrapOnDiskAndClosedFileStopsSigning(t *testing.T) {
	paths := [2]string{filepath.Join(t.TempDir(), LogFileName), filepath.Join(t.TempDir(), LogFileName)}
	f := openDiskSigner(t, paths)
	require.NoError(t, f.RecordHorizon(Position{}))
	var expected []Request
	for round := range uint64(32) {
		request := buildPrepare(round + 1)
		request.Attachment = bytes.Repeat([]byte{byte(round)}, MaxAttachmentSize)
		f.Release(f.GetSequence())
		f.requireSigned(request)
		expected = append(expected, request)
	}
	require.NoError(t, f.log.copies[1].Close())
	reopened := openDiskSigner(t, paths)
	reopened.requireIntact(32)
	actual := reopened.TakeLoggedRequests()
	require.Equal(t, expected[len(expected)-10:], actual[len(actual)-10:])
	f.requireRefused(buildPrepare(33), ErrLogFailed)
}

// A change of this hash is a change of format, which needs a new logVersion.
func TestFormatIsStable(t *testing.T) {
	actual := sha256.Sum256(newFixture(t).signRounds(1, 40).getContents()[0])
	require.Equal(t, "9d8169660f6b2e36ea156195e25af53b3beeaae0b6661cd7429de07f9c2e3913", hex.EncodeToString(actual[:]))
}

func TestOpenLogFileKeepsFileOfAnotherKind(t *testing.T) {
	for _, expected := range [][]byte{[]byte(`{"type": "owner_key"}`), bytes.Repeat([]byte("bundle"), LogFileSize)} {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, expected, 0o600))
		_, err := OpenLogFile(path)
		require.ErrorContains(t, err, "is no vote log")
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
