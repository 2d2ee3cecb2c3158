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
		logger, freedAt := slog.New(slog.DiscardHandler), time.Now().Add(time.Minute)
		write := func() error {
			if time.Now().Before(freedAt) {
				return syscall.ENOSPC
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, retryWhileDiskFull(ctx, logger, write), errStopped)
		require.NoError(t, retryWhileDiskFull(t.Context(), logger, write))
		require.ErrorIs(t, retryWhileDiskFull(t.Context(), logger, func() error { return syscall.EIO }), syscall.EIO)
	})
}
