package member

import (
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/storage/diskfault"
)

func TestGatewayDiskFollowsItsFaultsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faultsFile := filepath.Join(t.TempDir(), "faults.json")
		hook := AddGatewayDiskFaults(faultsFile, nil)
		require.NoError(t, GatewayDiskFaults{IsFull: true, SyncDelay: time.Second}.WriteFile(faultsFile))
		start := time.Now()
		require.ErrorIs(t, hook(diskfault.OperationWrite, "segment"), syscall.ENOSPC)
		require.NoError(t, hook(diskfault.OperationRead, "segment"))
		require.NoError(t, hook(diskfault.OperationSync, "segment"))
		require.NoError(t, GatewayDiskFaults{}.WriteFile(faultsFile))
		require.NoError(t, hook(diskfault.OperationWrite, "segment"))
		require.NoError(t, hook(diskfault.OperationSync, "segment"))
		require.Equal(t, time.Second, time.Since(start))
	})
}
