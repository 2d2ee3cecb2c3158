package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/aged"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// oldCluster is four node processes that continue a generated history. Scripts run in directory, which has the genesis.
type oldCluster struct {
	*devnet.Cluster
	t         *testing.T
	directory string
	client    *client.Client
}

func startOldCluster(t *testing.T) *oldCluster {
	nodetest.MonitorStalls(t)
	parameters, nodesDirectory := nodetest.GetParameters(), t.TempDir()
	parameters.SealLag = protocol.MaxSealLag
	require.NoError(t, aged.CreateDirectory(t.Context(), nodesDirectory, aged.Options{MemberCount: 4, Parameters: parameters, HandoverCount: 6, BatchCount: 120, SignedBatchCount: 120}))
	manifest, err := devnet.BuildManifest(nodesDirectory, "laketon", "run")
	require.NoError(t, err)
	c := &oldCluster{t: t, directory: t.TempDir()}
	c.Cluster, err = devnet.StartCluster(t.Context(), manifest)
	require.NoError(t, err)
	t.Cleanup(func() {
		c.Terminate()
		for _, member := range manifest.Members {
			if log, _ := os.ReadFile(member.LogFile); t.Failed() {
				t.Logf("%s:\n%s", member.Name, log)
			}
		}
	})
	_, trust, err := config.LoadTrustStore(manifest.GenesisFile)
	require.NoError(t, err)
	c.client, err = client.New(trust, manifest.Members[0].APIURL)
	require.NoError(t, err)
	runShell(t, c.directory, fmt.Sprintf("cp %q .", manifest.GenesisFile))
	require.NoError(t, c.WaitUntilReady(c.newContext()))
	return c
}

func (c *oldCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), nodetest.Timeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *oldCluster) restartAll() {
	c.Terminate()
	for index := range c.Processes {
		require.NoError(c.t, c.StartMember(index))
	}
	require.NoError(c.t, c.WaitUntilReady(c.newContext()))
}

// runScript runs script as the operator of the member at index.
func (c *oldCluster) runScript(index int, format string, arguments ...any) string {
	member := c.Manifest.Members[index]
	return runShell(c.t, c.directory, fmt.Sprintf("NODE=%s TOKEN_FILE=%q DATA_DIR=%q\n", member.APIURL, member.TokenFile, member.DataDirectory)+fmt.Sprintf(format, arguments...))
}

func (c *oldCluster) listExamples(heading string) []string {
	return listShellExamples(c.t, "guides/old-networks.md", "## "+heading)
}

// waitForBatch passes each batch after the latest to isLast, and returns the first for which that is true.
func (c *oldCluster) waitForBatch(isLast func(*document.Certificate) bool) (last *document.Certificate) {
	ctx, cancel := context.WithCancel(c.newContext())
	defer cancel()
	status, err := c.client.GetStatus(ctx)
	require.NoError(c.t, err)
	require.ErrorIs(c.t, c.client.Watch(ctx, client.WatchOptions{FromBatch: status.Batch + 1}, func(event client.Event) error {
		if last == nil && event.Certificate != nil && isLast(event.Certificate) {
			last = event.Certificate
			cancel()
		}
		return nil
	}), context.Canceled)
	return last
}

// sealNextBatch seals the file batch.csv in a batch of member 0, without waiting for the outcome.
func (c *oldCluster) sealNextBatch() uint64 {
	var digest protocol.Hash
	require.NoError(c.t, digest.UnmarshalText([]byte(c.runScript(0, "echo payment | tee batch.csv | sha256sum")[:64])))
	c.client.Token = c.runScript(0, `cat "$TOKEN_FILE"`)
	return c.waitForBatch(func(certificate *document.Certificate) bool {
		_, err := c.client.SealBatch(c.t.Context(), certificate.Batch, digest)
		return err == nil
	}).Batch
}

func TestDocumentedStandingOutOfLottery(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := startOldCluster(t)
	examples := c.listExamples("Standing out of the lottery")
	standOut, takePart := examples[0], examples[1]
	require.Contains(t, c.runScript(0, "TOKEN_FILE=%q; ! %s", c.Manifest.Members[1].TokenFile, standOut), "unauthorized")
	c.runScript(0, "%s", standOut)
	c.runScript(1, "%s", standOut)
	c.restartAll()
	require.Contains(t, c.runScript(1, `laketon lottery --node "$NODE" --genesis genesis.json`), "stands out")
	// By chance, such a run begins at one batch in a billion.
	runLength := 0
	c.waitForBatch(func(certificate *document.Certificate) bool {
		if runLength++; certificate.Leader <= 1 {
			runLength = 0
		}
		return runLength == 30
	})

	c.runScript(2, "%s", standOut)
	c.runScript(3, "%s", standOut)
	first := c.waitForBatch(func(*document.Certificate) bool { return true })
	c.waitForBatch(func(certificate *document.Certificate) bool { return certificate.Batch >= first.Batch+6 })

	require.Contains(t, c.runScript(0, "%s", takePart), "takes part")
	runLength = 0
	c.waitForBatch(func(certificate *document.Certificate) bool {
		if runLength++; certificate.Leader != 0 {
			runLength = 0
		}
		return runLength == 10
	})
}

func TestDocumentedPlannedStopRecordsLastSeal(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := startOldCluster(t)
	batch := c.sealNextBatch()
	c.runScript(0, "BATCH=%d\n%s", batch, c.listExamples("A planned stop of the whole network")[0])
	c.Terminate()
	// The stopped node's own files hold the outcome.
	c.runScript(0, `laketon export --data-dir "$DATA_DIR" --out stopped.bundle
laketon audit --genesis genesis.json --format csv stopped.bundle | grep "^batch,%d,.*$(sha256sum < batch.csv | cut -c 1-64)"`, batch)
	c.restartAll()
	for index := range c.Processes {
		c.runScript(index, `laketon seal --node "$NODE" --genesis genesis.json --batch %d --wait 1m --with-handovers > seal.json
laketon verify --genesis genesis.json --file batch.csv seal.json`, batch)
	}
	require.Greater(t, c.sealNextBatch(), batch)
}

func TestDocumentedFilesSufficeForCompleteAudit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := startOldCluster(t)
	waitUntilStatusSucceeds(t, c.directory, fmt.Sprintf("NODE=%s\n%s", c.Manifest.Members[0].APIURL, c.listExamples("Checkpoint files")[0]))
	last := c.sealNextBatch()
	c.runScript(0, `laketon seal --node "$NODE" --genesis genesis.json --batch %d --json > seal.json
echo terms > contract.pdf
for attempt in 1 2 3 4 5; do laketon stamp --node "$NODE" --genesis genesis.json --with-handovers contract.pdf > with-handovers.json && break; done
tail -n 1 with-handovers.json > receipt.json; cp "$DATA_DIR/handovers.log" .`, last)
	last = c.waitForBatch(func(*document.Certificate) bool { return true }).Batch
	checkpoint := c.waitForBatch(func(certificate *document.Certificate) bool { return certificate.Batch >= last+protocol.MaxSealLag })
	for first, last := range map[uint64]uint64{1: 50, 51: last} {
		c.runScript(0, "FIRST=%d LAST=%d CHECKPOINT_BATCH=%d HEADER_HASH=%s\n%s", first, last, checkpoint.Batch, checkpoint.HeaderHash, c.listExamples("Files to keep")[0])
	}
	c.Terminate()
	require.NoError(t, os.RemoveAll(filepath.Dir(c.Manifest.GenesisFile)))

	var batchCount, sealedCount, changeCount uint64
	for _, name := range []string{"1.bundle", "51.bundle"} {
		var report struct {
			SealCounts    map[document.SealStatus]uint64 `json:"seal_counts"`
			MemberChanges []json.RawMessage              `json:"member_changes"`
		}
		require.NoError(t, json.Unmarshal([]byte(c.runScript(0, "laketon audit --genesis genesis.json --checkpoint %s --json %s", checkpoint.HeaderHash, name)), &report))
		batchCount += report.SealCounts[document.SealSealed] + report.SealCounts[document.SealVoid]
		sealedCount, changeCount = sealedCount+report.SealCounts[document.SealSealed], changeCount+uint64(len(report.MemberChanges))
	}
	require.Equal(t, []uint64{last, 1, 6}, []uint64{batchCount, sealedCount, changeCount})
	for _, source := range []string{
		fmt.Sprintf("--checkpoint %s --bundle 51.bundle", checkpoint.HeaderHash), "--handovers 1.bundle", "--handovers handovers.log", "--handovers with-handovers.json",
	} {
		c.runScript(0, "laketon verify --genesis genesis.json %s --file contract.pdf receipt.json; laketon verify --genesis genesis.json %[1]s --file batch.csv seal.json", source)
	}
	for _, name := range []string{"1.bundle", "handovers.log"} {
		require.Contains(t, c.runScript(0, "head -c 2000 %s > cut; laketon verify --genesis genesis.json --handovers cut receipt.json || test $? = 1", name), "cut off")
	}
}

func TestDocumentedFinalExportAfterLossOfQuorum(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := startOldCluster(t)
	certified := c.waitForBatch(func(*document.Certificate) bool { return true })
	for _, process := range c.Processes[2:] {
		process.SendSignal(os.Kill)
	}
	require.NoError(t, devnet.PollUntil(c.newContext(), func() bool {
		status, err := c.client.GetStatus(t.Context())
		return err == nil && status.State != document.StateVoting
	}))
	c.Terminate()
	c.runScript(0, "%s\nlaketon audit --genesis genesis.json --checkpoint %s final.bundle", c.listExamples("When over a third of the firms are gone for good")[0], certified.HeaderHash)
}
