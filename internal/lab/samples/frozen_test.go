package samples

import (
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	frozenDirectory = "../../../testdata/version-1"
	frozenNetworkID = "c32e30f19e5af466fc1469ed481fe09dd1c06ac7747ec8ca6a2c1e3ff0e14d09"
)

var shouldAddSamples = flag.Bool("add-samples", false, "write the samples that testdata/ lacks; an existing one is never replaced")

// addSample writes the file at name if -add-samples is set and it does not exist.
func addSample(t *testing.T, name string, buildContent func() []byte) {
	if !*shouldAddSamples {
		return
	}
	path := filepath.Join(frozenDirectory, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	if err := atomicfile.CreateFile(path, buildContent(), 0o644); !errors.Is(err, fs.ErrExist) {
		require.NoError(t, err)
	}
}

func readSample(t *testing.T, name string) []byte {
	content, err := os.ReadFile(filepath.Join(frozenDirectory, name))
	require.NoError(t, err)
	return content
}

// loadFrozenGenesis returns a store that trusts only the frozen genesis.
func loadFrozenGenesis(t *testing.T) *protocol.TrustStore {
	genesis, trust, err := config.LoadTrustStore(filepath.Join(frozenDirectory, "documents/genesis.json"))
	require.NoError(t, err)
	require.Equal(t, frozenNetworkID, genesis.NetworkID.String())
	return trust
}

func TestVerifyFrozenDocuments(t *testing.T) {
	documents := BuildHistory(32).BuildDocuments()
	for name, value := range documents {
		addSample(t, "documents/"+name+".json", func() []byte { return document.EncodeIndented(value) })
	}
	trust := loadFrozenGenesis(t)
	_, err := document.Verify(trust, readSample(t, "documents/handovers.json"))
	require.NoError(t, err)
	entries, err := os.ReadDir(filepath.Join(frozenDirectory, "documents"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(entries), len(documents))
	for _, entry := range entries {
		if entry.Name() == "genesis.json" {
			continue
		}
		result, err := document.Verify(trust, readSample(t, "documents/"+entry.Name()))
		if entry.Name() == "seal-open.json" {
			require.ErrorIs(t, err, document.ErrNoProof)
			_, err = document.ParseSeal(trust, readSample(t, "documents/seal-open.json"))
			require.NoError(t, err)
			continue
		}
		require.NoError(t, err, entry.Name())
		require.True(t, strings.HasPrefix(entry.Name(), strings.ReplaceAll(string(result.Type), "_", "-")), "%s has type %s", entry.Name(), result.Type)
	}
}

func TestReadFrozenRequests(t *testing.T) {
	succession := BuildHistory(32).Networks[0].BuildSuccession(testnet.Edit{JoinCount: 1, Leaving: []protocol.MemberID{1}, Rotating: []protocol.MemberID{2}})
	for name, value := range map[string]any{
		"change":   document.NewChange(succession.Change),
		"approval": document.NewApproval(&succession.Change.Change, succession.Change.Approvals[0]),
		"rotation": document.NewRotation(succession.Rotations[0]),
	} {
		addSample(t, "requests/"+name+".json", func() []byte { return document.EncodeIndented(value) })
	}
	change, err := document.ParseChange(readSample(t, "requests/change.json"))
	require.NoError(t, err)
	_, err = document.VerifyApproval(&change.Change, readSample(t, "requests/approval.json"))
	require.NoError(t, err)
	rotation, err := document.ParseRotation(readSample(t, "requests/rotation.json"))
	require.NoError(t, err)
	require.NoError(t, rotation.VerifySignatures())
	_, err = loadFrozenGenesis(t).GetVerifier(0).BuildNextSet(&change.Change, []*protocol.Rotation{rotation})
	require.NoError(t, err)
}

func TestVerifyFrozenDocumentsOfVersion2(t *testing.T) {
	history := BuildUpgradedHistory()
	edit := listUpgradeEdits(history.Networks[3].Verifier.MemberSet.Parameters)[0]
	verifyFrozenUpgrade(t, "../version-2/", history, history.BuildVersion2Documents(), history.Networks[3].BuildSuccession(edit))
}

func TestVerifyFrozenDocumentsOfVersion3(t *testing.T) {
	history := BuildVersion3History()
	edit := testnet.Edit{Parameters: &history.Networks[6].Verifier.MemberSet.Parameters}
	verifyFrozenUpgrade(t, "../version-3/", history, history.BuildVersion3Documents(), history.Networks[5].BuildSuccession(edit))
}

func verifyFrozenUpgrade(t *testing.T, directory string, history *History, documents map[string]any, upgrade *testnet.Succession) {
	documents["handovers"], documents["change"] = document.NewHandovers(history.Trust, 0), document.NewChange(upgrade.Change)
	for name, value := range documents {
		addSample(t, directory+name+".json", func() []byte { return document.EncodeIndented(value) })
	}
	trust := loadFrozenGenesis(t)
	_, err := document.Verify(trust, readSample(t, directory+"handovers.json"))
	require.NoError(t, err)
	for name := range documents {
		switch content := readSample(t, directory+name+".json"); name {
		case "genesis-with-sites", "genesis-version-3":
			_, _, err = config.LoadTrustStore(filepath.Join(frozenDirectory, directory, name+".json"))
		case "change":
			_, err = document.ParseChange(content)
		default:
			_, err = document.Verify(trust, content)
		}
		require.NoError(t, err, name)
	}
}
