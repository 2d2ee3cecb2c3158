//go:build cgo

package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

func TestRecreatedKeyFileBelongsToOwnerOfVoteLog(t *testing.T) {
	const serviceID = 65534
	directory := t.TempDir()
	logPath, keyPath := filepath.Join(directory, signer.LogFileName), filepath.Join(directory, config.OnlineKeysFileName)
	require.NoError(t, signer.CreateLog(logPath))
	if err := os.Chown(logPath, serviceID, serviceID); err != nil {
		t.Skipf("changing an owner needs root: %v", err)
	}
	_, err := addKeyGeneration(keyPath, new(passphraseFlag), new(protocol.Member), nil)
	require.NoError(t, err)
	info, err := os.Stat(keyPath)
	require.NoError(t, err)
	require.Equal(t, atomicfile.Owner{UserID: serviceID, GroupID: serviceID}, atomicfile.GetOwner(info))
}
