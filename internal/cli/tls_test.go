package cli

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
)

// writeLoopbackCertificate saves httptest's self-signed certificate for 127.0.0.1 as a Windows editor would.
func writeLoopbackCertificate(t *testing.T) (certificateFile, keyFile string) {
	server := httptest.NewTLSServer(nil)
	server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	writeBlock := func(blockType string, content []byte) string {
		path, text := filepath.Join(t.TempDir(), "api.pem"), string(pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}))
		require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(text, "\n", "\r\n")), 0o600))
		return path
	}
	return writeBlock("CERTIFICATE", server.Certificate().Raw), writeBlock("PRIVATE KEY", key)
}

func TestClientTrustsPrivateAuthorityOnlyWithCAFile(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	configuration := cluster.Members[0].Config
	configuration.APICertificateFile, configuration.APIKeyFile = writeLoopbackCertificate(t)
	cluster.StartMember(0)
	runStatus := func(scheme string, flags ...string) (string, error) {
		arguments := append([]string{"status", "--genesis", cluster.GenesisFile, "--node", scheme + "://" + configuration.APIListenAddress}, flags...)
		output, err := exec.Command("laketon", arguments...).CombinedOutput()
		return string(output), err
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output, _ := runStatus("https", "--ca-file", configuration.APICertificateFile)
		assert.Regexp(t, `(?m)^state +recovering`, output)
	}, nodetest.Timeout, 50*time.Millisecond)

	transport, err := newTransport(configuration.APICertificateFile)
	require.NoError(t, err)
	response, err := (&http.Client{Transport: transport}).Get("https://" + configuration.APIListenAddress + "/healthz")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	assert.Equal(t, "HTTP/2.0", response.Proto)

	output, err := runStatus("https")
	require.Error(t, err)
	assert.Contains(t, output, "certificate signed by unknown authority")
	output, err = runStatus("https", "--ca-file", cluster.GenesisFile)
	require.Error(t, err)
	assert.Contains(t, output, "holds no certificate")
	output, err = runStatus("http")
	require.Error(t, err)
	assert.Contains(t, output, "400")
}
