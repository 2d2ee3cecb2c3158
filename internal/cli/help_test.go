package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer/remote/remotetest"
)

// helpOperator runs the examples of --help as the operator of member 0, whose directory they call acme.
type helpOperator struct {
	*memberOperator
	// unusedExamples has the example of each command path that takeExample has not returned.
	unusedExamples map[string]string
}

func (o *helpOperator) collectExamples(command *cobra.Command) {
	require.Contains(o.t, command.Example, command.CommandPath())
	o.unusedExamples[command.CommandPath()] = command.Example
	for _, subcommand := range command.Commands() {
		o.collectExamples(subcommand)
		if strings.Contains(subcommand.Example, command.Example) {
			delete(o.unusedExamples, command.CommandPath())
		}
	}
}

// takeExample returns the example of the subcommand name. replacements are pairs of old and new text.
func (o *helpOperator) takeExample(name string, replacements ...string) string {
	example := o.unusedExamples["laketon "+name]
	require.NotEmpty(o.t, example, name)
	delete(o.unusedExamples, "laketon "+name)
	return strings.NewReplacer(append(replacements, "http://127.0.0.1:7001", o.Members[0].APIURL, "http://127.0.0.1:7003", o.Members[1].APIURL)...).Replace(example)
}

func (o *helpOperator) runLines(lines ...string) string {
	o.t.Helper()
	return runShell(o.t, o.directory, strings.Join(lines, "\n"))
}

func TestHelpExamplesSucceed(t *testing.T) {
	t.Parallel()
	parameters := nodetest.GetSealingParameters()
	parameters.EpochLength = protocol.MaxSealLag
	o := &helpOperator{newOperatorOfCluster(t, nodetest.StartCluster(t, 4, parameters)), map[string]string{}}
	o.collectExamples(NewRootCommand())
	// These need fixed ports, a token or a terminal, so the CI steps lab-examples, keys and time-stamps run them.
	for _, name := range []string{"devnet", "tsa", "keys token", "keys encrypt", "keys decrypt"} {
		o.takeExample(name)
	}
	o.runLines(fmt.Sprintf("ln -s %q acme; ln -s acme/api-token acme/owner-key.json %q .", filepath.Dir(o.Members[0].ConfigFile), o.GenesisFile))
	o.runOfflineExamples()
	o.runEvidenceExample()
	o.runClientExamples()
	o.runGatewayExample()
	o.runMemberChangeExamples()
	o.runServiceExamples()
	require.Empty(t, o.unusedExamples, "no test runs these examples")
}

func (o *helpOperator) runOfflineExamples() {
	copyMembers := fmt.Sprintf("mkdir members; for index in 1 2 3; do cp %q/member-00$index/member.json members/$index.json; done", filepath.Dir(o.GenesisFile))
	script := strings.Join([]string{copyMembers, o.takeExample("keygen"), "cp acme/member.json members/", o.takeExample("genesis")}, "\n")
	require.Contains(o.t, runShell(o.t, o.t.TempDir(), script), "Acme Clearing")
	require.Contains(o.t, o.runLines(o.takeExample("version")), `"version"`)
	o.runLines(fmt.Sprintf("bash -ec '%s; complete -p laketon'", o.takeExample("completion")))
	script = "cp genesis genesis.json; cp open-seal first-seal.json; cp second-seal second-seal.json\n" + o.takeExample("prove")
	require.Contains(o.t, runShell(o.t, createVerdictFixture(o.t).directory, script+"\nlaketon verify --genesis genesis proof.json"), "valid evidence")
}

func (o *helpOperator) runEvidenceExample() {
	other := startClusterWithConviction(o.t, 3)
	script := o.takeExample("evidence", "--member 17", "--member 3", "http://127.0.0.1:7001", other.Members[0].APIURL)
	require.Contains(o.t, runShell(o.t, filepath.Dir(other.GenesisFile), script+"\nlaketon verify --genesis genesis.json proof.json"), "valid evidence")
	for index := range other.Members {
		other.StopMember(index)
	}
}

func (o *helpOperator) runClientExamples() {
	o.runLines("echo payment | tee batch.csv contract.pdf")
	led := o.WaitForProgress(0, 2)
	leader := o.Members[led.Leader]
	o.WaitForBatch(int(led.Leader), led.Batch)
	o.runLines(o.takeExample("seal", "8412", fmt.Sprint(led.Batch), "--wait 5s", "--wait 1m",
		"http://127.0.0.1:7001", leader.APIURL, "api-token", leader.Config.TokenFile))
	waitUntilStatusSucceeds(o.t, o.directory, o.takeExample("status"))
	o.runLines(o.takeExample("time"), o.takeExample("stamp"), o.takeExample("checkpoint"), o.takeExample("lottery"))
	require.Contains(o.t, o.runLines(o.takeExample("explain")+" --timeout 1m"), "coordinator")
	require.Contains(o.t, o.runLines(o.takeExample("support-bundle"), "tar -tf support.tar.gz"), "check.json")
	require.Contains(o.t, o.runLines(o.takeExample("report")), "0,member-000,unknown")
	o.runLines("laketon verify --genesis genesis.json --file batch.csv seal.json")
	o.runLines(o.takeExample("watch", "genesis.json\n", "genesis.json --count 1\n"))

	checkpoint := o.WaitForProgress(0, 1)
	o.runLines(o.takeExample("export", "member-000", "acme", "2027-01-01T09:30:00Z", fmt.Sprint(led.Time)), "cp history.bundle batch.bundle")
	output := o.runLines("HEADER_HASH="+checkpoint.HeaderHash.String(), o.takeExample("audit"), o.takeExample("verify"))
	require.Contains(o.t, output, "linked to the checkpoint; matches contract.pdf")
}

// The cluster has max_batch_mib=0, so the gateway waits and gives that reason.
func (o *helpOperator) runGatewayExample() {
	addresses := o.drawAddresses()
	content := fmt.Sprintf("node_url=%q\nnode_token_file=%q\ntoken_file=%[2]q\ngenesis_file=%q\napi_address=%q\npeer_address=%q\npeer_listen_address=%[5]q",
		o.Members[0].APIURL, "api-token", o.GenesisFile, addresses.API, addresses.Peer)
	o.runLines("echo '" + content + "' > acme/gateway.toml")
	defer o.startService(o.takeExample("gateway"))()
	require.Eventually(o.t, func() bool {
		output, _ := executeShell(o.t, o.directory, "curl -s http://"+addresses.API+"/readyz")
		return strings.Contains(output, "max_batch_mib=0")
	}, nodetest.Timeout, 100*time.Millisecond)
}

func (o *helpOperator) runMemberChangeExamples() {
	o.startApplicant()
	o.runLines(fmt.Sprintf("cp %q handovers.json; mkdir approvals", o.saveHandovers(0)))
	o.runLines(o.takeExample("members list"), o.takeExample("members rotate"), o.takeExample("members propose"), o.takeExample("members approve"))
	changeFile := filepath.Join(o.directory, "change.json")
	o.runLines(fmt.Sprintf("mv acme.json %q %q approvals/", o.signAsOwner(1, "approve", changeFile), o.signAsOwner(2, "approve", changeFile)))
	o.runLines(o.takeExample("members tally"), o.takeExample("members submit"))
	o.waitForSet(func(set *protocol.MemberSet) bool {
		return set.FindMember(0).KeySequence == 1 && set.FindMember(4) != nil
	})
}

func (o *helpOperator) runServiceExamples() {
	address := o.drawAddresses().API
	stopObserver := o.startService(o.takeExample("observe",
		"127.0.0.1:8001", address, "https://acme.example:7001", o.Members[0].APIURL, "https://birch.example:7001", o.Members[1].APIURL))
	observerClient, err := client.New(o.Trust, "http://"+address)
	require.NoError(o.t, err)
	o.Members = append(o.Members, &nodetest.Member{Client: observerClient})
	o.WaitForBatch(len(o.Members)-1, o.WaitForProgress(0, 1).Batch)
	o.WaitForStatus(len(o.Members)-1, func(status *document.Status) bool { return status.MissingBatchCount == 0 })

	o.StopMember(0)
	o.runLines("rm -r acme/data/archive", o.takeExample("import", "127.0.0.1:8001", address), o.takeExample("check"))
	stopObserver()
	// A copy loses its vote log, because a recovered member could contradict its earlier votes.
	o.runLines("mkdir copy; cp -rL acme genesis.json copy/; cd copy; rm acme/votes.log acme/data/votes.log", o.takeExample("recover"))

	require.NoError(o.t, remotetest.MoveToSigner(o.Members[0].ConfigFile, filepath.Join(o.directory, "acme-signer"), o.drawAddresses().Peer))
	o.startService(o.takeExample("signer"))
	o.startService(o.takeExample("run"))
	o.WaitForStatus(0, func(status *document.Status) bool { return status.State == document.StateVoting })
}
