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
)

func TestOutputFlagReplacesOnlyFileOfSameKind(t *testing.T) {
	t.Parallel()
	network, directory := testnet.New(4, 1, protocol.GetDefaultParameters()), t.TempDir()
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificate(network.BuildChain(1, nil)[0])
	require.NoError(t, os.WriteFile(filepath.Join(directory, "genesis.json"), document.Encode(apitest.BuildGenesis(network)), 0o600))
	export, checkpoint := "laketon export --node "+node.URL+" --out ", "laketon checkpoint --genesis genesis.json --node "+node.URL+" --out "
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
	runShell(t, directory, `for index in 1 2 3 4; do laketon keygen --dir m$index --name m$index --address 127.0.0.1:700$index; done
laketon genesis --out genesis.json m*/member.json
seq 16 | xargs -P 16 -I INDEX laketon members rotate --genesis genesis.json --owner-key m1/owner-key.json --key-file m1/online-keys.json --out rotation-INDEX.json`)
	generations, err := new(config.Unlocker).LoadOnlineKeys(filepath.Join(directory, "m1", config.OnlineKeysFileName))
	require.NoError(t, err)
	require.Equal(t, 17, len(generations))
}
