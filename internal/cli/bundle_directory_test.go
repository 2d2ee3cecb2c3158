package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

func TestCommandsReadDirectoryOfBundles(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	runLines := func(format string, arguments ...any) string {
		return runShell(t, o.directory, fmt.Sprintf("NODE=%s\n", o.Members[0].APIURL)+fmt.Sprintf(format, arguments...))
	}
	first := o.WaitForProgress(0, 2)
	runLines(`cp %q genesis.json; laketon stamp --node $NODE --genesis genesis.json --timeout 1m --json genesis.json > receipt.json`, o.GenesisFile)
	o.submitFiles(0, o.signRotation(3))
	o.waitForKeySequence(1, 3)
	last := o.WaitForProgress(0, 2)
	runLines(`mkdir bundles; laketon export --node $NODE --to %d --out bundles/a.bundle
		laketon export --node $NODE --from %d --checkpoint-batch %d --out bundles/b.bundle`, first.Batch, first.Batch+1, last.Batch)
	for index := range o.Members {
		o.StopMember(index)
	}

	output := runLines("HEADER_HASH=%s TIME=%s\ncp genesis.json contract.pdf\n%s", last.HeaderHash, first.Time, strings.Join(listShellExamples(t, "guides/long-term.md", "A directory of bundles"), "\n"))
	require.Contains(t, output, fmt.Sprintf("1 to %d", last.Batch))
	require.Contains(t, output, fmt.Sprintf("batch %d was the latest at", first.Batch))
	require.Contains(t, output, "linked to the checkpoint; matches contract.pdf")

	member := o.Members[1]
	require.NoError(t, os.RemoveAll(member.Config.DataDirectory))
	importBundles := func(expectedStatus int, checkpoint fmt.Stringer) string {
		output, status := runLaketon(t, "import", "--config", member.ConfigFile, "--bundle", filepath.Join(o.directory, "bundles"), "--checkpoint", checkpoint.String())
		require.Equal(t, expectedStatus, status, output)
		return output
	}
	require.Contains(t, importBundles(1, protocol.Hash{1}), "the history is forged")
	require.Contains(t, importBundles(1, first.HeaderHash), "expected at least lastBatch")
	latestBatch := strings.TrimSpace(runLines(`laketon audit --genesis genesis.json --json bundles | grep -o '"latest_batch":[0-9]*' | cut -d : -f 2`))
	require.Contains(t, importBundles(0, last.HeaderHash), fmt.Sprintf("complete up to batch %s,", latestBatch))
	runLines(`laketon export --data-dir %q --from 1 --to %d --out restored.bundle
		laketon audit --genesis genesis.json --checkpoint %s restored.bundle`, member.Config.DataDirectory, last.Batch, last.HeaderHash)
	o.StartAll()
	o.WaitForProgress(1, 2)
}
