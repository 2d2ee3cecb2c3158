package node_test

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/wire"
)

// The peer stops serving the handover at the first failed write, so a node that started again would wait forever.
func TestWaitingNodeKeepsFetchedHandoverWhileDiskIsFull(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	member, handover := cluster.Members[0], buildRotationHandover(t, cluster, 0, 0)
	// testnet derives rotated keys from the hash of the retired member set.
	seeds, err := signer.GenerateOnlineSeeds(rand.NewChaCha8(cluster.Trust.GetVerifier(0).MemberSetHash))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(member.Config.KeyFile, config.EncodeOnlineKeys([]config.KeyGeneration{{KeySequence: 1, Seeds: seeds}}), 0o600))

	var hasWriteFailed, hasLoggedFullDisk atomic.Bool
	serveQueries(t, cluster, 1, func(string, []byte) []byte {
		if hasWriteFailed.Load() {
			return nil
		}
		return codec.Encode(&wire.Directory{Handovers: []protocol.Handover{*handover}})
	})
	member.Environment.FaultHook = func(_ diskfault.Operation, path string) error {
		if filepath.Base(path) != handoverlog.FileName || hasLoggedFullDisk.Load() {
			return nil
		}
		hasWriteFailed.Store(true)
		return syscall.ENOSPC
	}
	member.Environment.Logger = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.MessageKey && strings.HasPrefix(attribute.Value.String(), "the disk is full") {
			hasLoggedFullDisk.Store(true)
		}
		return attribute
	}}))
	cluster.StartMember(0)
	cluster.WaitForStatus(0, func(status *document.Status) bool { return status.Member == member.ID })
	require.True(t, hasLoggedFullDisk.Load())
	stored, err := handoverlog.ReadHandovers(member.Config.DataDirectory)
	require.NoError(t, err)
	require.Len(t, stored, 1)
}
