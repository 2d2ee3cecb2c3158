package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func connectGateway(t *testing.T, manifest *devnet.Manifest, index int) *client.Gateway {
	_, trust, err := config.LoadTrustStore(manifest.GenesisFile)
	require.NoError(t, err)
	gateway, err := connectMemberGateway(trust, manifest.Members[index])
	require.NoError(t, err)
	return gateway
}

func readEntries(ctx context.Context, t *testing.T, gateway *client.Gateway, count int) (entries []document.StreamEntry) {
	errComplete := errors.New("complete")
	require.ErrorIs(t, gateway.ReadStream(ctx, 1, func(batch *client.EntryBatch) error {
		if entries = append(entries, batch.Entries...); len(entries) >= count {
			return errComplete
		}
		return nil
	}), errComplete)
	return entries
}

func TestEntriesOfDevnetGatewaysSurviveKillAndAreProved(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := startDevnet(t, t.TempDir(), "--gateways")
	manifest, killed := cluster.manifest, cluster.manifest.Members[3]
	ctx, cancel := context.WithTimeout(t.Context(), 2*clusterTimeout)
	defer cancel()
	postEntry := func(index int, key string) {
		request := document.EntriesRequest{Entries: []document.PostedEntry{{Key: key, Data: fmt.Append(nil, key, index)}}}
		_, err := connectGateway(t, manifest, index).PostEntries(ctx, request)
		require.NoError(t, err)
	}
	for index := range manifest.Members {
		postEntry(index, "first")
	}
	require.Positive(t, killed.GatewayProcessID)
	require.NoError(t, syscall.Kill(killed.GatewayProcessID, syscall.SIGKILL))
	cluster.waitForOutput("the gateway of member-003 exited")
	_, trust, err := config.LoadTrustStore(manifest.GenesisFile)
	require.NoError(t, err)
	killedNode, err := client.New(trust, killed.APIURL)
	require.NoError(t, err)
	require.NoError(t, devnet.PollUntil(ctx, func() bool {
		lottery, err := killedNode.ExchangeLottery(ctx, nil)
		return err == nil && *lottery == document.Lottery{IsStandingOut: true, IsGatewayAbsent: true}
	}), "the node must report that its silent gateway keeps it out of the lottery")
	restarted, err := devnet.StartProcess(killed.GatewayCommand, nil, filepath.Join(t.TempDir(), "gateway.log"))
	require.NoError(t, err)
	defer restarted.Terminate(clusterTimeout)
	postEntry(3, "first")
	postEntry(3, "second")

	entries := readEntries(ctx, t, connectGateway(t, manifest, 0), 5)
	require.Equal(t, entries, readEntries(ctx, t, connectGateway(t, manifest, 3), 5))
	var actual []string
	for _, entry := range entries {
		actual = append(actual, fmt.Sprintf("%d/%d %s", entry.Member, entry.Sequence, []byte(entry.Data)))
	}
	require.ElementsMatch(t, []string{"0/0 first0", "1/0 first1", "2/0 first2", "3/0 first3", "3/1 second3"}, actual)

	proof, err := connectGateway(t, manifest, 0).GetProof(ctx, entries[0].Batch, entries[0].Index, time.Minute)
	require.NoError(t, err)
	proofFile, dataFile := filepath.Join(t.TempDir(), "proof.json"), filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.WriteFile(proofFile, document.Encode(proof), 0o600))
	for index, isMatch := range []bool{true, false} {
		require.NoError(t, os.WriteFile(dataFile, entries[index].Data, 0o600))
		output, status := runLaketon(t, "verify", "--genesis", manifest.GenesisFile, "--file", dataFile, proofFile)
		require.Equal(t, isMatch, status == exitSuccess, output)
	}
	output, status := runLaketon(t, "check", "--config", killed.GetGatewayConfigFile())
	require.Equal(t, exitSuccess, status, output)
	require.Contains(t, output, "max_batch_mib=8")
	requireAlertMetrics(t, manifest.Members[0].GatewayURL)

	restarted.Terminate(clusterTimeout)
	require.Equal(t, "exit status 0", restarted.DescribeExit())
	cluster.process.Terminate(clusterTimeout)
	require.ErrorIs(t, syscall.Kill(manifest.Members[0].GatewayProcessID, 0), syscall.ESRCH)
}

func requireAlertMetrics(t *testing.T, gatewayURL string) {
	rules, err := os.ReadFile("../../deploy/gateway-alerts.yml")
	require.NoError(t, err)
	metrics, err := os.ReadFile(saveResponse(t, gatewayURL+"/metrics"))
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`laketon_gateway_\w+`).FindAllString(string(rules), -1) {
		require.True(t, strings.Contains(string(metrics), "# TYPE "+name+" "), "the rules use %s, which the gateway does not export", name)
	}
}

// The TypeScript verifier's tests expect the same verdicts.
func TestStoredEntryProofNeedsMemberSetWithGateway(t *testing.T) {
	t.Parallel()
	const directory = "../../testdata/entry-proofs/"
	for suffix, expected := range map[string]string{".json": `"payment-2" of member 1`, "-without-gateway.json": "max_batch_mib=0"} {
		output, status := runLaketon(t, "verify", "--genesis", directory+"genesis"+suffix, directory+"proof"+suffix)
		require.Contains(t, output, expected)
		require.Equal(t, suffix == ".json", status == exitSuccess)
	}
}

func TestDevnetSettlesPostedEntry(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	output := runShell(t, t.TempDir(), `laketon devnet --members 4 --base-port 0 --duration 1ms --post 'A pays "B"' 2>&1`)
	require.Regexp(t, `the entry of member-000 is final in batch \d+`, output)
	require.Contains(t, output, `member-001 serves a valid proof of "A pays \"B\""`)
}
