package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
)

// listShellExamples returns the sh blocks of a page in docs/, from the line heading on. It omits those
// that build or test the checkout.
func listShellExamples(t *testing.T, page, heading string) (examples []string) {
	content, err := os.ReadFile(filepath.Join("../../docs", page))
	require.NoError(t, err)
	_, text, _ := strings.Cut(string(content), heading+"\n")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(text, -1) {
		if strings.Contains(match[1], "laketon ") {
			examples = append(examples, match[1])
		}
	}
	require.NotEmpty(t, examples)
	return examples
}

func executeShell(t *testing.T, directory, script string) (string, error) {
	command := exec.CommandContext(t.Context(), "sh", "-euc", script)
	command.Dir = directory
	output, err := command.CombinedOutput()
	return string(output), err
}

func runShell(t *testing.T, directory, script string) string {
	output, err := executeShell(t, directory, script)
	require.NoError(t, err, "%s\n%s", script, output)
	return output
}

// waitUntilStatusSucceeds runs script, which ends with "laketon status", until the node votes, which a late round or sync interrupts.
// Every run must verify a batch, and may fail only for that reason.
func waitUntilStatusSucceeds(t *testing.T, directory, script string) {
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	require.NoError(t, devnet.PollUntil(ctx, func() bool {
		output, err := executeShell(t, directory, script)
		require.Contains(t, output, "leads batch")
		if err != nil {
			require.Contains(t, output, ", expected voting")
			nodetest.RequireRecentStall(t, output)
		}
		return err == nil
	}))
}

func TestDocumentedClientCommandsSucceed(t *testing.T) {
	t.Parallel()
	parameters := nodetest.GetSealingParameters()
	cluster, directory := nodetest.StartCluster(t, 4, parameters), t.TempDir()
	led := cluster.WaitForProgress(0, 2)
	leader := cluster.Members[led.Leader]
	runShell(t, directory, fmt.Sprintf("cp %q genesis.json; cp %q api-token; echo payment | tee batch.csv contract.pdf", cluster.GenesisFile, leader.Config.TokenFile))
	variables := fmt.Sprintf("NODE=%s BATCH=%d\n", leader.APIURL, led.Batch)
	runShell(t, directory, variables+strings.Join(listShellExamples(t, "guides/integrating.md", "## Seals"), ""))

	var receipt struct{ Batch uint64 }
	require.NoError(t, json.Unmarshal([]byte(runShell(t, directory, "cat receipt.json")), &receipt))
	checkpoint := cluster.WaitForProgress(int(led.Leader), 1)
	variables += fmt.Sprintf("TIME=%s RECEIPT_BATCH=%d CHECKPOINT_BATCH=%d HEADER_HASH=%s\n", led.Time, receipt.Batch, checkpoint.Batch, checkpoint.HeaderHash)
	require.Contains(t, runShell(t, directory, variables+strings.Join(listShellExamples(t, "guides/auditing.md", ""), "")), "linked to the checkpoint; matches contract.pdf")
}

func TestDocumentedMemberChangesSucceed(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	addresses := o.drawAddresses()
	examples := listShellExamples(t, "guides/member-changes.md", "")
	require.Len(t, examples, 6)
	list, join, propose, approve, submit, rotate := examples[0], examples[1], examples[2], examples[3], examples[4], examples[5]
	keygen, run, _ := strings.Cut(join, "\n")
	runExample := func(script string) string {
		return runShell(t, o.directory, strings.NewReplacer("http://127.0.0.1:7001", o.Members[0].APIURL, "127.0.0.1:7100", addresses.Peer).Replace(script))
	}
	names := []string{"acme", "birch", "cedar"}
	for index, name := range names {
		require.NoError(t, os.Symlink(filepath.Dir(o.Members[index].ConfigFile), filepath.Join(o.directory, name)))
	}
	runExample(fmt.Sprintf("cp %q .\n%s%s\ncp genesis.json zenith/", o.GenesisFile, list, keygen))
	joiner := exec.CommandContext(t.Context(), "sh", "-c", "exec "+run)
	joiner.Dir = o.directory
	require.NoError(t, joiner.Start())
	t.Cleanup(func() { _ = joiner.Wait() })

	runExample(rotate + propose)
	for _, name := range names {
		runExample(strings.ReplaceAll(approve, "acme", name))
	}
	runExample(submit)
	o.waitForSet(func(set *protocol.MemberSet) bool {
		return set.FindMember(0).KeySequence == 1 && set.FindMember(3) == nil && set.FindMember(4) != nil
	})
	o.WaitForProgress(0, 2)
	require.Contains(t, runExample(listShellExamples(t, "reference/http-api.md", "## Verifying saved answers")[0]), "valid certificate")
}

func TestDocumentedBackupOmitsOwnerKey(t *testing.T) {
	directory := t.TempDir()
	runShell(t, directory, "laketon keygen --dir member --name Acme --address 127.0.0.1:7000; cp member/owner-key.json member/copy.json; touch member/genesis.json member/api.pem member/api-key.pem")
	runShell(t, directory, strings.NewReplacer("/var/lib/laketon", directory+"/member", "/var/backups", directory).Replace(listShellExamples(t, "guides/operating.md", "## Back up")[0]))
	actual := strings.Fields(runShell(t, directory, "mkdir restored; tar -xzf laketon.tar.gz -C restored; ls restored"))
	require.ElementsMatch(t, []string{"api-key.pem", "api-token", "api.pem", "config.toml", "genesis.json", "member.json", "online-keys.json"}, actual)
}
