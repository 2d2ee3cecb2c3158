package node

import (
	"context"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartRetriesWriteOnlyWhileDiskIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, freedAt := &node{logger: slog.New(slog.DiscardHandler)}, time.Now().Add(time.Minute)
		write := func() error {
			if time.Now().Before(freedAt) {
				return syscall.ENOSPC
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, n.retryWhileDiskFull(ctx, write), errStopped)
		require.NoError(t, n.retryWhileDiskFull(t.Context(), write))
		require.ErrorIs(t, n.retryWhileDiskFull(t.Context(), func() error { return syscall.EIO }), syscall.EIO)
	})
}
