package cli

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestObserverReportsStatusAndReloadsCertificate(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("the renewal needs openssl")
	}
	o := newMemberOperator(t, 4)
	address := o.drawAddresses().API
	certificateFile, keyFile := writeLoopbackCertificate(t)
	o.startService(fmt.Sprintf(`sh -c 'echo $$ >observer.pid; exec "$@"' sh laketon observe --genesis %q --dir history --listen %s --node %s --tls-certificate-file %q --tls-key-file %q`,
		o.GenesisFile, address, o.Members[0].APIURL, certificateFile, keyFile))
	waitForStatus := func() (output string) {
		require.Eventually(t, func() bool {
			var status int
			output, status = runLaketon(t, "status", "--genesis", o.GenesisFile, "--node", "https://"+address, "--ca-file", certificateFile)
			return status == 0
		}, 45*time.Second, 100*time.Millisecond)
		return output
	}
	require.Contains(t, waitForStatus(), "this is an observer")

	runShell(t, o.directory, fmt.Sprintf(`openssl req -x509 -newkey ed25519 -nodes -subj /CN=renewed -addext subjectAltName=IP:127.0.0.1 -out %q -keyout %q
kill -HUP $(cat observer.pid)`, certificateFile, keyFile))
	waitForStatus()

	fetchMetrics := fmt.Sprintf("curl -fsS --cacert %q https://%s/metrics", certificateFile, address)
	require.Contains(t, runShell(t, o.directory, fetchMetrics), `laketon_credential_failing{credential="api"} 0`)
	runShell(t, o.directory, fmt.Sprintf(`rm %q; kill -HUP $(cat observer.pid)
timeout 45 sh -c 'until "$@" | grep "^laketon_credential_failing.* 1$"; do sleep 0.1; done' sh %s`, keyFile, fetchMetrics))
}
