package node_test

import (
	"io"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
)

func TestMetricReportsCredentialThatWouldFailAtRestart(t *testing.T) {
	t.Parallel()
	cluster, reloadRequests := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), make(chan os.Signal, 1)
	member := cluster.Members[0]
	member.Environment.ReloadRequests = reloadRequests
	cluster.StartMember(0)
	waitForSample := func(name, expected string) {
		reloadRequests <- syscall.SIGHUP
		cluster.WaitForStatus(0, func(*document.Status) bool {
			response, err := http.Get(member.APIURL + "/metrics")
			require.NoError(t, err)
			defer func() { _ = response.Body.Close() }()
			content, _ := io.ReadAll(response.Body)
			return strings.Contains(string(content), `laketon_credential_failing{credential="`+name+`"} `+expected)
		})
	}
	foreignKeys, err := os.ReadFile(cluster.Members[1].Config.KeyFile)
	require.NoError(t, err)
	for name, path := range map[string]string{"keys": member.Config.KeyFile, "api": member.Config.TokenFile} {
		waitForSample(name, "0")
		require.NoError(t, os.Rename(path, path+".saved"))
		require.NoError(t, os.WriteFile(path, foreignKeys, 0o600))
		waitForSample(name, "1")
		require.NoError(t, os.Rename(path+".saved", path))
		waitForSample(name, "0")
	}
}
