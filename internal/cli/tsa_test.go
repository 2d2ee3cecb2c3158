package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuthorityIgnoresHangupSignal(t *testing.T) {
	t.Parallel()
	directory, nodeURL := startNodeWithBatch(t)
	runShell(t, directory, "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=stamps -addext extendedKeyUsage=critical,timeStamping -keyout tsa.key -out tsa.pem")
	output := runShell(t, directory, `laketon tsa --genesis genesis.json --listen 127.0.0.1:0 --certificate tsa.pem --key tsa.key --node `+nodeURL+` 2> log &
until grep -qs url= log; do kill -0 $!; sleep 0.05; done
kill -HUP $!; sleep 0.2; kill -TERM $!; wait $! || echo status $?`)
	require.Empty(t, strings.TrimSpace(output))
}
