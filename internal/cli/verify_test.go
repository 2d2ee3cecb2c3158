package cli

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// TestClientScripts runs testdata/client/*.txtar against a node of a 300-member
// network with three batches, in which round 2 is leaderless.
func TestClientScripts(t *testing.T) {
	slowtest.SkipIfShort(t)
	network := testnet.New(300, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(3, apitest.FailRoundsBefore(network, 2, 1))
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain...)
	node.SetStatus(api.NodeStatus{State: document.StateVoting, Member: 7, Round: 5, Batch: 3, PeerCount: 299})
	forkedNode := apitest.StartNode(t, network, api.Limits{})
	forkedNode.SetStatus(api.NodeStatus{State: document.StateHalted, Reason: "fork", Batch: 3, IsForked: true})
	otherServer := httptest.NewServer(nil)
	t.Cleanup(otherServer.Close)

	belowQuorum, err := document.NewCertificate(network.Trust, network.CertifyHeader(&chain[0].Header, network.ListQuorum()[:199]...))
	require.NoError(t, err)
	files := map[string][]byte{
		"other-genesis.json": document.Encode(apitest.BuildGenesis(testnet.New(4, 2, protocol.GetDefaultParameters()))),
		"199-signers.json":   document.Encode(belowQuorum),
	}
	for name, path := range map[string]string{"genesis": "genesis", "batch": "batches/1", "leaderless": "rounds/2", "pending": "rounds/9"} {
		response := httptest.NewRecorder()
		node.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/v1/"+path, nil))
		files[name+".json"] = response.Body.Bytes()
	}
	files["altered-leader.json"] = bytes.Replace(files["batch.json"], []byte(`"leader":0`), []byte(`"leader":1`), 1)
	timeUnixMillis := chain[0].Header.TimeUnixMillis
	files["altered-encoding.json"] = bytes.Replace(files["batch.json"], fmt.Appendf(nil, "%016x", timeUnixMillis), fmt.Appendf(nil, "%016x", timeUnixMillis+1), 1)

	testscript.Run(t, testscript.Params{Dir: "testdata/client", Cmds: scriptCommands, RequireExplicitExec: true, Setup: func(env *testscript.Env) error {
		env.Setenv("NODE", node.URL)
		env.Setenv("FORKED_NODE", forkedNode.URL)
		env.Setenv("OTHER_SERVER", otherServer.URL)
		for name, content := range files {
			if err := os.WriteFile(filepath.Join(env.WorkDir, name), content, 0o600); err != nil {
				return err
			}
		}
		return nil
	}})
}
