package api_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
)

func TestOnlySignatureOfGatewayRecordIsLogged(t *testing.T) {
	t.Parallel()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "node.log"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, logFile.Close()) })
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetGatewayParameters())
	cluster.Members[0].Environment.Logger = slog.New(slog.NewTextHandler(logFile, nil))
	cluster.StartAll()
	for _, kind := range []protocol.GatewayKind{protocol.GatewayRun, protocol.GatewayRecord} {
		// A batch can close before the request arrives.
		for deadline := time.Now().Add(time.Minute); ; {
			_, err := cluster.NewSealingClient(0).SignForGateway(t.Context(), kind, cluster.WaitForProgress(0, 1).Batch, protocol.Hash{1})
			if err == nil {
				break
			}
			require.True(t, time.Now().Before(deadline), "kind=%s error=%v", kind, err)
		}
	}
	cluster.StopMember(0)
	content, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	require.Regexp(t, `privileged call.* remote_address=127.* status=200 kind=record batch=\d+ digest=01`, string(content))
	require.NotContains(t, string(content), "status=200 kind=run")
}
