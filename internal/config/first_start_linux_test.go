package config

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// unusedMember has its files in the subdirectory "member" of directory.
type unusedMember struct {
	t                          *testing.T
	directory, markerDirectory string
	ownerKey                   protocol.PublicKey
}

func createSharedDirectory(t *testing.T, parent string) string {
	directory, err := os.MkdirTemp(parent, "laketon-test-")
	require.NoError(t, errors.Join(err, os.Chmod(directory, 0o777|os.ModeSticky)))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func createUnusedMember(t *testing.T) *unusedMember {
	m := &unusedMember{t: t, directory: createSharedDirectory(t, "/tmp"), markerDirectory: createSharedDirectory(t, "/dev/shm")}
	t.Setenv(signer.MarkerDirectoryVariable, m.markerDirectory)
	member, err := CreateMemberDirectory(filepath.Join(m.directory, "member"), MemberOptions{Name: "Acme", AdvertisedAddress: "node.example:9000"})
	require.NoError(t, err)
	m.ownerKey = member.OwnerKey
	return m
}

func (m *unusedMember) runShell(script string) {
	command := exec.CommandContext(m.t.Context(), "sh", "-ec", script)
	command.Dir = m.directory
	output, err := command.CombinedOutput()
	require.NoError(m.t, err, "%s", output)
}

// isStartConfirmed opens the vote log as a node of userID does.
func (m *unusedMember) isStartConfirmed(userID int, markerDirectory string) bool {
	m.t.Setenv(signer.MarkerDirectoryVariable, markerDirectory)
	require.NoError(m.t, syscall.Seteuid(userID))
	defer func() { require.NoError(m.t, syscall.Seteuid(os.Getuid())) }()
	config, err := Load(filepath.Join(m.directory, "member", ConfigFileName))
	require.NoError(m.t, err)
	var copies [2]signer.File
	for index, path := range config.GetVoteLogPaths() {
		copies[index], err = signer.OpenLogFile(path)
		require.NoError(m.t, err)
	}
	options := signer.Options{OwnerKey: m.ownerKey}
	closeMarker := options.AttachMarkerFile(config.VoteLogFile, slog.New(slog.DiscardHandler))
	opened, err := signer.Open(protocol.Hash{1}, nil, copies, options)
	require.NoError(m.t, errors.Join(err, closeMarker(), copies[0].Close(), copies[1].Close()))
	return opened.MatchesMarker()
}

func TestRestoredUnusedLogIsUnconfirmedAfterStartWithOtherMarkerDirectory(t *testing.T) {
	for name, scripts := range map[string]struct{ backup, restore string }{
		"overwritten files":   {"cp -a member backup", "cp -a backup/. member"},
		"recreated directory": {"cp -a member backup", "rm -r member; cp -a backup member"},
		"renamed directory":   {"cp -a member backup", "rm -r member; mv backup member"},
	} {
		t.Run(name, func(t *testing.T) {
			m := createUnusedMember(t)
			m.runShell(scripts.backup)
			require.False(t, m.isStartConfirmed(os.Getuid(), createSharedDirectory(t, "/dev/shm")))
			// The resolution of a birth time is one kernel tick, at most 10 ms.
			m.runShell("sleep 0.02; " + scripts.restore)
			require.False(t, m.isStartConfirmed(os.Getuid(), m.markerDirectory))
		})
	}
}

func TestFirstStartAndRestartAreConfirmed(t *testing.T) {
	m := createUnusedMember(t)
	for range 2 {
		require.True(t, m.isStartConfirmed(os.Getuid(), m.markerDirectory))
	}
}

func TestKeysOfRootConfirmOnlyFirstStartOfAnotherUser(t *testing.T) {
	const serviceID = 65534
	if os.Getuid() != 0 {
		t.Skip("changing the user needs root")
	}
	m := createUnusedMember(t)
	// The inodes in snapshot are those from keygen, as after the rollback of a block device.
	m.runShell("chown -R 65534 member; mv member snapshot; cp -a snapshot member")
	m.isStartConfirmed(serviceID, m.markerDirectory)
	m.runShell("rm -r member; mv snapshot member")
	require.False(t, m.isStartConfirmed(0, m.markerDirectory))

	m = createUnusedMember(t)
	m.runShell("chown -R 65534 member")
	require.True(t, m.isStartConfirmed(serviceID, m.markerDirectory))
	m.runShell("rm " + m.markerDirectory + "/laketon-65534-*")
	require.False(t, m.isStartConfirmed(serviceID, m.markerDirectory))
	require.False(t, m.isStartConfirmed(0, m.markerDirectory))
}
