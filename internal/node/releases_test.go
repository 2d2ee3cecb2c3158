package node_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/slowtest"
)

// extractRelease returns the stopped cluster that testdata/releases/generate.py has made with commit, on free ports.
func extractRelease(t *testing.T, commit string) *nodetest.Cluster {
	directory := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), "tar", "-xJf", filepath.Join("../../testdata/releases", commit+".tar.xz"), "-C", directory).Run())
	addresses, err := devnet.AssignLoopbackAddresses(4, 0)
	require.NoError(t, err)
	for index, address := range addresses {
		content := fmt.Sprintf("genesis_file = '../genesis.json'\nadvertised_address = %[1]q\npeer_listen_address = %[1]q\napi_listen_address = %q\nbootstrap_addresses = [%q, %q, %q, %q]\n",
			address.Peer, address.API, addresses[0].Peer, addresses[1].Peer, addresses[2].Peer, addresses[3].Peer)
		require.NoError(t, os.WriteFile(filepath.Join(directory, devnet.FormatMemberName(index, len(addresses)), config.ConfigFileName), []byte(content), 0o600))
	}
	_, trust, err := config.LoadTrustStore(filepath.Join(directory, config.GenesisFileName))
	require.NoError(t, err)
	for _, member := range trust.GetVerifier(0).MemberSet.Members {
		t.Cleanup(func() { require.NoError(t, signer.RemoveMarkerFile(member.OwnerKey)) })
	}
	return nodetest.LoadCluster(t, directory)
}

func fetchResponse(t *testing.T, url string) []byte {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	require.Equal(t, http.StatusOK, response.StatusCode, "url=%s body=%s", url, body)
	return body
}

// The three networks have the same keys, and so the same restart markers. They run in turn.
func TestNetworkOfEveryReleaseResumesWithItsHistory(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, commit := range []string{"0fbfac0", "4b3e426", "24168be"} {
		t.Run(commit, func(t *testing.T) {
			cluster := extractRelease(t, commit)
			var expected struct {
				// OpenBatch has a seal that no header recorded before the stop.
				OpenBatch uint64                     `json:"open_batch"`
				Responses map[string]json.RawMessage `json:"responses"`
			}
			content, err := os.ReadFile(filepath.Join(filepath.Dir(cluster.GenesisFile), "responses.json"))
			require.NoError(t, errors.Join(err, json.Unmarshal(content, &expected)))
			// The clocks continue an hour after the stop, because the proof expires with its member set.
			var last document.Certificate
			require.NoError(t, json.Unmarshal(expected.Responses[fmt.Sprint("/v1/batches/", expected.OpenBatch)], &last))
			clockOffset := time.Until(time.UnixMilli(last.TimeUnixMillis).Add(time.Hour))
			for _, member := range cluster.Members {
				member.Environment.ReadWallClock = func() time.Time { return time.Now().Add(clockOffset) }
			}
			cluster.StartAll()

			var seal document.Seal
			require.NoError(t, json.Unmarshal(fetchResponse(t, fmt.Sprintf("%s/v1/batches/%d/seal?wait=60s", cluster.Members[0].APIURL, expected.OpenBatch)), &seal))
			sealed, err := os.ReadFile(cluster.GenesisFile)
			require.NoError(t, err)
			require.True(t, seal.IsFinal)
			require.Equal(t, new(protocol.Hash(sha256.Sum256(sealed))), seal.Digest)
			for path, response := range expected.Responses {
				require.JSONEq(t, string(response), string(fetchResponse(t, cluster.Members[0].APIURL+path)), "path=%s", path)
			}
		})
	}
}
