package signer

import (
	"crypto/rand"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/protocol"
)

func TestMarkerFileIsPrivateAndOutlastsProcess(t *testing.T) {
	var ownerKey protocol.PublicKey
	copy(ownerKey[:], rand.Text())
	path := GetMarkerPath(ownerKey)
	require.NoError(t, CreateMarkerFile(ownerKey))
	t.Cleanup(func() { require.NoError(t, RemoveMarkerFile(ownerKey)) })
	marker, err := OpenMarkerFile(path)
	require.NoError(t, err)
	f := openWithMarker(t, newFixture(t).getContents(), marker)
	require.True(t, f.MatchesMarker())
	require.NoError(t, marker.Close())
	f.requireRefused(buildPrepare(1), ErrLogFailed)

	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(path, link))
	_, err = OpenMarkerFile(link)
	require.Error(t, err)
	require.NoError(t, os.Chmod(path, 0o666))
	_, err = OpenMarkerFile(path)
	require.ErrorContains(t, err, "with mode 0600")
}

func TestUnwritableMarkerLeavesLogUnconfirmed(t *testing.T) {
	// A file size limit fails writes as a full tmpfs does. It applies to the whole process.
	if os.Getenv("LAKETON_TEST_FILE_SIZE_LIMIT") == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), "LAKETON_TEST_FILE_SIZE_LIMIT=0")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Max: limit.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &limit)) }()
	options := testOptions
	copy(options.OwnerKey[:], rand.Text())
	closeMarker := options.AttachMarkerFile(filepath.Join(t.TempDir(), LogFileName), slog.New(slog.DiscardHandler))
	require.False(t, openWithMarker(t, newFixture(t).getContents(), options.Marker).MatchesMarker())
	require.NoError(t, closeMarker())
	require.NoFileExists(t, GetMarkerPath(options.OwnerKey))
}

func TestApplicantHasMarkerOnlyFromKeygen(t *testing.T) {
	record, logPath := protocol.MemberRecord{OwnerKey: protocol.PublicKey{1}}, filepath.Join(t.TempDir(), LogFileName)
	directory, err := os.MkdirTemp("/dev/shm", "")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	t.Setenv(MarkerDirectoryVariable, directory)
	checksum := record.ComputeKeyChecksums().OwnerKey
	require.NoError(t, os.WriteFile(logPath, nil, 0o600))
	require.False(t, HasApplicantMarker(checksum, logPath))

	require.NoError(t, CreateUnusedToken(record.OwnerKey, logPath))
	require.True(t, HasApplicantMarker(checksum, logPath))
	require.False(t, HasApplicantMarker(checksum+1, logPath))
	require.False(t, HasApplicantMarker(checksum, filepath.Join(t.TempDir(), LogFileName)), "the token is for another directory")

	require.NoError(t, RemoveMarkerFile(record.OwnerKey))
	require.NoError(t, CreateMarkerFile(record.OwnerKey))
	require.True(t, HasApplicantMarker(checksum, logPath))
}
