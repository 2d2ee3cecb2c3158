package cli

import (
	"fmt"
	"os"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
)

// TestStampScripts runs testdata/stamps/*.txtar against a cluster whose batches stay open for 4 s.
func TestStampScripts(t *testing.T) {
	parameters := nodetest.GetSealingParameters()
	cluster := nodetest.StartCluster(t, 4, parameters)
	commands := map[string]func(*testscript.TestScript, bool, []string){
		"expect_exit": expectExitStatus,
		"wait_for_batch": func(script *testscript.TestScript, _ bool, _ []string) {
			certificate := cluster.WaitForProgress(0, 1)
			script.Setenv("BATCH", fmt.Sprint(certificate.Batch))
			for offset, name := range []string{"LEADER", "OTHER"} {
				member := cluster.Members[(int(certificate.Leader)+offset)%len(cluster.Members)]
				script.Setenv(name, member.APIURL)
				script.Setenv(name+"_TOKEN", member.Config.TokenFile)
			}
		},
	}
	testscript.Run(t, testscript.Params{Dir: "testdata/stamps", Cmds: commands, RequireExplicitExec: true, Setup: func(env *testscript.Env) error {
		env.Setenv("NODE", cluster.Members[0].APIURL)
		env.Setenv("GENESIS", cluster.GenesisFile)
		return nil
	}})
}

func TestReceiptCarriesItsHandovers(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	o.submitFiles(0, o.signRotation(3))
	o.waitForKeySequence(1, 3)
	o.WaitForProgress(0, 2)
	path := o.newPath()
	require.NoError(t, os.WriteFile(path, []byte(o.runCommand(0, "stamp", "--node", o.Members[0].APIURL, "--with-handovers", o.GenesisFile)), 0o600))
	require.Regexp(t, "document 1: valid handovers.*\n.*document 2: valid receipt.* matches", o.runCommand(0, "verify", "--file", o.GenesisFile, path))
}

func TestSealCommandWaitsForStaleNode(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	o.WaitForProgress(0, 1)
	o.StopMember(2)
	o.StopMember(3)
	status := o.WaitForStatus(0, func(status *document.Status) bool { return status.IsStale && status.Reason == "no_quorum" })
	arguments := []string{"seal", "--node", o.Members[0].APIURL, "--batch", fmt.Sprint(status.Batch)}
	require.NotContains(t, o.runCommand(1, append(arguments, "--wait", "0s")...), "is not final")
	require.Contains(t, o.runCommand(1, arguments...), "is not final after --wait=10s")
}
