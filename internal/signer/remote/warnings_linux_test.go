package remote_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
)

func TestFailedDialDoesNotHideWhySessionEnds(t *testing.T) {
	t.Parallel()
	output, err := os.Create(filepath.Join(t.TempDir(), "node.log"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = output.Close() })
	waitForLog := func(expected string) {
		require.Eventually(t, func() bool {
			content, _ := os.ReadFile(output.Name())
			return strings.Contains(string(content), expected)
		}, nodetest.Timeout, 10*time.Millisecond, "the log lacks %q", expected)
	}
	f := createFixture(t, nodetest.GetParameters())
	process, isCut := f.createSigner(0), f.insertProxy(0, 0)
	f.Members[0].Environment.Logger = slog.New(slog.NewTextHandler(output, nil))
	f.StartMember(0)
	waitForLog("no connection to the signer")
	process.startProcess()
	waitForLog("this node holds the signer's lease")
	isCut.Store(true)
	waitForLog("a heartbeat has had no response")
}
