package seallog

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// The null device accepts every write, and fails every sync with EINVAL.
func TestPutSealSyncsBeforeItReturns(t *testing.T) {
	directory, network := t.TempDir(), testnet.New(4, 1, protocol.GetDefaultParameters())
	require.NoError(t, os.Symlink(os.DevNull, filepath.Join(directory, FileName)))
	log, err := Open(directory, network.Trust)
	require.NoError(t, err)
	require.ErrorIs(t, log.PutSeal(buildSeal(network, network.BuildChain(1, nil)[0], protocol.Hash{1})), syscall.EINVAL)
	require.NoError(t, log.Close())
}
