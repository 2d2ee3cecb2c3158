package remote_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
)

func TestNodeReportsSignerCredentialThatWouldFailAtRestart(t *testing.T) {
	t.Parallel()
	f, reloadRequests := createFixture(t, nodetest.GetParameters()), make(chan os.Signal, 1)
	f.Members[0].Environment.ReloadRequests = reloadRequests
	process := f.createSigner(0).startProcess()
	f.StartMember(0)
	waitForValue := func(expected string) {
		f.waitUntil(func() bool {
			select {
			case reloadRequests <- syscall.SIGHUP:
			default:
			}
			return f.hasMetric(0, `laketon_credential_failing{credential="remote_signer"} `+expected)
		})
	}
	waitForValue("0")
	require.False(t, f.hasMetric(0, `laketon_credential_expiry_timestamp_seconds{credential="remote_signer"} +Inf`))
	foreignKeys, err := os.ReadFile(f.Members[1].Config.KeyFile)
	require.NoError(t, err)
	for _, path := range []string{process.config.KeyFile, process.config.Channel.CertificateFile} {
		require.NoError(t, os.Rename(path, path+".saved"))
		require.NoError(t, os.WriteFile(path, foreignKeys, 0o600))
		waitForValue("1")
		require.NoError(t, os.Rename(path+".saved", path))
		waitForValue("0")
	}
}
