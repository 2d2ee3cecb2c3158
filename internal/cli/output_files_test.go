package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// startNodeWithBatch returns a directory with the genesis.json of the node at nodeURL.
func startNodeWithBatch(t *testing.T) (directory, nodeURL string) {
	network, directory := testnet.New(4, 1, protocol.GetDefaultParameters()), t.TempDir()
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificate(network.BuildChain(1, nil)[0])
	require.NoError(t, os.WriteFile(filepath.Join(directory, "genesis.json"), document.Encode(apitest.BuildGenesis(network)), 0o600))
	return directory, node.URL
}

func TestOutputFlagReplacesOnlyFileOfSameKind(t *testing.T) {
	t.Parallel()
	directory, nodeURL := startNodeWithBatch(t)
	export, checkpoint := "laketon export --node "+nodeURL+" --out ", "laketon checkpoint --genesis genesis.json --node "+nodeURL+" --out "
	runShell(t, directory, "laketon keygen --dir . --name a --address 127.0.0.1:7000; ln -s owner-key.json link; touch bundle checkpoint")
	for range 2 {
		runShell(t, directory, export+"bundle\n"+checkpoint+"checkpoint\n"+export+"/dev/null")
	}
	for command, otherOutput := range map[string]string{export: "checkpoint", checkpoint: "bundle"} {
		for _, name := range []string{"owner-key.json", "online-keys.json", "link", "votes.log", "genesis.json", otherOutput} {
			output, err := executeShell(t, directory, fmt.Sprintf("cp %[1]s expected; %[2]s%[1]s || echo status $?; cmp %[1]s expected", name, command))
			require.NoError(t, err, output)
			assert.Regexp(t, "never overwritten.*\nstatus 2", output)
		}
	}
}

func TestConcurrentRotationsKeepEveryKey(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runShell(t, directory, createMembersScript+`laketon genesis --out genesis.json m*/member.json
seq 16 | xargs -P 16 -I INDEX laketon members rotate --genesis genesis.json --owner-key m1/owner-key.json --key-file m1/online-keys.json --out rotation-INDEX.json`)
	generations, err := new(config.Unlocker).LoadOnlineKeys(filepath.Join(directory, "m1", config.OnlineKeysFileName))
	require.NoError(t, err)
	require.Equal(t, 17, len(generations))
}

const createMembersScript = "for index in 1 2 3 4; do laketon keygen --dir m$index --name m$index --address 127.0.0.1:700$index; done\n"

func TestDataOnStandardOutputHasNoMessages(t *testing.T) {
	t.Parallel()
	directory, nodeURL := startNodeWithBatch(t)
	runShell(t, directory, createMembersScript)
	for _, command := range []string{
		"export --node " + nodeURL, "export --json --node " + nodeURL, "checkpoint --genesis genesis.json --node " + nodeURL,
		"genesis --start-time 2026-01-01T00:00:00Z m?/member.json",
	} {
		runShell(t, directory, "rm -f expected; laketon "+command+" --out expected")
		for _, destination := range []string{"- | cat", "-", "/dev/stdout | cat", "/dev/fd/1", "actual"} {
			runShell(t, directory, fmt.Sprintf("laketon %s 2>messages --out %s >actual; cmp expected actual; test -s messages; test ! -e ./-", command, destination))
		}
		output, err := executeShell(t, directory, "laketon "+command+" --out /dev/stderr >actual")
		require.Error(t, err)
		assert.Contains(t, output, "standard error carries messages")
	}
}

func TestGenesisHasAnotherNetworkIDUnlessItsStartTimeIsRepeated(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runShell(t, directory, createMembersScript+`laketon genesis --out rehearsal.json m?/member.json
laketon genesis --out production.json m?/member.json >summary
laketon genesis --out copy.json $(grep -o -e '--start-time .*' summary) m?/member.json
cmp production.json copy.json`)
	rehearsal, err := config.LoadGenesis(filepath.Join(directory, "rehearsal.json"))
	require.NoError(t, err)
	production, err := config.LoadGenesis(filepath.Join(directory, "production.json"))
	require.NoError(t, err)
	assert.NotEqual(t, rehearsal.NetworkID, production.NetworkID)
}

func TestCheckpointNeverReturnsToRetiredSet(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	directory, laggingURL := startNodeWithBatch(t)
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	_, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificate(next.BuildChain(1, nil)[0])
	const command = "laketon checkpoint --genesis genesis.json --out "
	require.Contains(t, runShell(t, directory, command+"checkpoint --node "+node.URL+"; cp checkpoint expected"), "member set 1")
	require.Regexp(t, "know only member set 0.*\nstatus 1", runShell(t, directory, command+"checkpoint --node "+laggingURL+" || echo status $?; cmp checkpoint expected"))
	node.SetStatus(api.NodeStatus{State: document.StateStalled, IsStale: true})
	require.Regexp(t, "stale.*\nstatus 1", runShell(t, directory, command+"other --node "+node.URL+" || echo status $?; test ! -e other"))
}

func TestRotateAcceptsCheckpointFile(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	genesis := apitest.BuildGenesis(network)
	network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	trust, err := genesis.LoadCheckpoint(document.Encode(document.NewCheckpoint(network.Trust)))
	require.NoError(t, err)
	require.Len(t, mapKeysToMembers(trust), 4)
}
