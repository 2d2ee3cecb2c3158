package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer/remote/remotetest"
)

// startNodeProcess runs the member in directory until the test ends, and logs to node.log there.
func startNodeProcess(t *testing.T, directory string, environment ...string) {
	process := exec.CommandContext(t.Context(), "sh", "-c", "exec laketon run --config config.toml 2>node.log")
	process.Dir, process.Env = directory, append(os.Environ(), environment...)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
}

func TestPrivilegesHaveSeparateListenersAndCredentials(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	// Member 3 does not run, so its ports are free.
	public, privileged, metrics := cluster.Members[0].Config.APIListenAddress, cluster.Members[3].Config.APIListenAddress, cluster.Members[3].Config.PeerListenAddress
	directory := filepath.Dir(cluster.Members[0].ConfigFile)
	for _, name := range []string{"api", "sealer", "operator"} {
		require.NoError(t, remotetest.CreateCertificate(filepath.Join(directory, name), "127.0.0.1"))
	}
	const sealToken, membersToken = "token-for-sealing", "token-for-member-changes"
	runShell(t, directory, fmt.Sprintf(`umask 077; echo %s >api-token; echo %s >members-token
sed -i /^api_tls/d config.toml
cat >>config.toml <<END
api_tls_certificate_file = 'api.pem'
api_tls_key_file = 'api-key.pem'
privileged_listen_address = %q
metrics_listen_address = %q
members_token_file = 'members-token'
seal_client_ca_file = 'sealer.pem'
members_client_ca_file = 'operator.pem'
log_format = 'json'
END`, sealToken, membersToken, privileged, metrics))
	startNodeProcess(t, directory)
	cluster.StartMember(1)
	cluster.StartMember(2)
	cluster.WaitForProgress(1, 3)

	sendRequest := func(t require.TestingT, address, route, clientName, token string) (status int, body string) {
		flags := clientFlags{caFile: filepath.Join(directory, "api.pem")}
		if clientName != "" {
			flags.certificateFile, flags.keyFile = filepath.Join(directory, clientName+".pem"), filepath.Join(directory, clientName+"-key.pem")
		}
		transport, err := flags.newTransport()
		require.NoError(t, err)
		method, path, _ := strings.Cut(route, " ")
		request, err := http.NewRequest(method, "https://"+address+path, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(content)
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) { sendRequest(t, metrics, "GET /healthz", "", "") }, nodetest.Timeout, 50*time.Millisecond)

	// An authorized call fails only for its empty body.
	const seal, change, authorized = "PUT /v1/batches/1/seal", "POST /v1/members/changes", http.StatusBadRequest
	for _, call := range []struct {
		address, route, clientName, token string
		expected                          int
	}{
		{public, "GET /v1/status", "", "", http.StatusOK},
		{public, "GET /metrics", "", "", http.StatusNotFound},
		{public, "GET /a%0Ab", "", "", http.StatusNotFound},
		{public, seal, "sealer", sealToken, http.StatusNotFound},
		{public, change, "operator", membersToken, http.StatusNotFound},
		{metrics, "GET /v1/status", "", "", http.StatusNotFound},
		{metrics, seal, "sealer", sealToken, http.StatusNotFound},
		{privileged, "GET /v1/status", "", "", http.StatusOK},
		{privileged, seal, "", sealToken, http.StatusUnauthorized},
		{privileged, seal, "operator", sealToken, http.StatusUnauthorized},
		{privileged, seal, "sealer", membersToken, http.StatusUnauthorized},
		{privileged, seal, "sealer", sealToken, authorized},
		{privileged, change, "sealer", membersToken, http.StatusUnauthorized},
		{privileged, change, "operator", sealToken, http.StatusUnauthorized},
		{privileged, change, "operator", membersToken, authorized},
	} {
		actual, body := sendRequest(t, call.address, call.route, call.clientName, call.token)
		assert.Equal(t, call.expected, actual, "%+v: %s", call, body)
	}
	runShell(t, directory, fmt.Sprintf(`laketon members rotate --genesis %[1]q --owner-key owner-key.json --key-file online-keys.json --out rotation.json
laketon members submit --genesis %[1]q --node https://%s --ca-file api.pem --token-file members-token \
  --client-certificate-file operator.pem --client-key-file operator-key.pem rotation.json`, cluster.GenesisFile, privileged))

	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, exposition := sendRequest(t, metrics, "GET /metrics", "", "")
		assert.Contains(t, exposition, `laketon_http_requests_total{code="401",route="/v1/batches/{batch}/seal"} 3`)
		assert.Contains(t, exposition, `laketon_http_request_duration_seconds_count{route="/v1/members/rotations"} 1`)
		log, err := os.ReadFile(filepath.Join(directory, "node.log"))
		require.NoError(t, err)
		lineCounts := make(map[string]int)
		for line := range strings.Lines(string(log)) {
			var record struct{ Msg string }
			require.NoError(t, json.Unmarshal([]byte(line), &record))
			lineCounts[record.Msg]++
		}
		assert.Subset(t, lineCounts, map[string]int{"privileged call": 3, "unauthorized call": 7, "request refused": 4})
		assert.Regexp(t, `"path":"/v1/members/rotations".*"status":200,"client":"CN=operator","body_sha256"`, string(log))
		assert.NotContains(t, string(log), "token-for-")
	}, nodetest.Timeout/6, 50*time.Millisecond)
}

func TestEncryptedKeysStartAndRotate(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	member := cluster.Members[0]
	directory := filepath.Dir(member.ConfigFile)
	runShell(t, directory, "umask 077; echo secret >key-passphrase; laketon keys encrypt --new-passphrase-file key-passphrase online-keys.json")
	startNodeProcess(t, directory, "CREDENTIALS_DIRECTORY="+directory)
	// With member 3 stopped, every batch needs the vote of member 0.
	cluster.StartMember(1)
	cluster.StartMember(2)
	cluster.WaitForStatus(0, func(status *document.Status) bool { return status.Batch > 0 })
	runShell(t, directory, fmt.Sprintf(`laketon members rotate --genesis %[1]q --owner-key owner-key.json --key-file online-keys.json --passphrase-file key-passphrase --out rotation.json
laketon members submit --genesis %[1]q --node %s --token-file api-token rotation.json`, cluster.GenesisFile, member.APIURL))
	require.Eventually(t, func() bool {
		return member.Client.FollowHandovers(t.Context()) == nil && cluster.Trust.GetLatestVerifier().MemberSet.FindMember(0).KeySequence == 1
	}, nodetest.Timeout, 50*time.Millisecond)
	cluster.WaitForProgress(0, 3)
	_, err := config.LoadOnlineKeys(member.Config.KeyFile)
	require.ErrorContains(t, err, "needs a passphrase")
}
