package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// TestAuditScripts runs testdata/audit/*.txtar against a node and a data directory with the sample history.
func TestAuditScripts(t *testing.T) {
	slowtest.SkipIfShort(t)
	history, directory := samples.BuildHistory(100), t.TempDir()
	require.NoError(t, history.WriteDataDirectory(directory))
	genesisPath := filepath.Join(directory, "genesis.json")
	require.NoError(t, os.WriteFile(genesisPath, document.Encode(history.Genesis), 0o600))
	node := apitest.StartNode(t, history.Networks[0], api.Limits{})
	node.StoreCertificates(history.Chain[:98]...)
	node.PublishCertificate(history.Chain[98])
	node.PublishCertificate(history.Chain[99])
	node.SetRetainedProofs([]*protocol.Evidence{history.Evidence})
	node.PublishEvidence(history.Evidence, []protocol.MemberID{samples.ConvictedMember})
	truncatingNode := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		complete := httptest.NewRecorder()
		node.ServeHTTP(complete, request)
		_, _ = response.Write(complete.Body.Next(complete.Body.Len() / 2))
	}))
	t.Cleanup(truncatingNode.Close)
	nodeWithoutProof := apitest.StartNode(t, history.Networks[0], api.Limits{})
	nodeWithoutProof.StoreCertificates(history.Chain[:99]...)
	nodeWithoutProof.PublishCertificate(history.Chain[99])

	testscript.Run(t, testscript.Params{Dir: "testdata/audit", Cmds: scriptCommands, RequireExplicitExec: true, Setup: func(env *testscript.Env) error {
		env.Setenv("NODE", node.URL)
		env.Setenv("TRUNCATING_NODE", truncatingNode.URL)
		env.Setenv("NODE_WITHOUT_PROOF", nodeWithoutProof.URL)
		env.Setenv("DATA", directory)
		env.Setenv("GENESIS", genesisPath)
		env.Setenv("CHECKPOINT", strings.ToUpper(history.Chain[99].Header.ComputeHash().String()))
		return nil
	}})
}

func TestProgressBarRedrawsOnlyOnChange(t *testing.T) {
	var output strings.Builder
	bar := &progressBar{output: &output, totalByteCount: 1_000_000}
	bar.drawProgress(250_000)
	bar.drawProgress(250_001)
	assert.Equal(t, "\r[##########                              ]  25.0%", output.String())
}
