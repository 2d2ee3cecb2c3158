package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// sealUntilEarly seals each new batch on its leader's node, and returns the first early seal.
func (o *memberOperator) sealUntilEarly(digest protocol.Hash) (seal *document.Seal) {
	for _, member := range o.Members {
		token, err := os.ReadFile(member.Config.TokenFile)
		require.NoError(o.t, err)
		member.Client.Token = string(token)
	}
	ctx, cancel := context.WithTimeout(o.t.Context(), nodetest.Timeout)
	defer cancel()
	errSealed := errors.New("a batch has an early seal")
	require.ErrorIs(o.t, o.Members[0].Client.Watch(ctx, client.WatchOptions{}, func(event client.Event) error {
		if seal = event.EarlySeal; seal != nil {
			return errSealed
		}
		if certificate := event.Certificate; certificate != nil {
			if _, err := o.Members[certificate.Leader].Client.SealBatch(ctx, certificate.Batch, digest); err != nil {
				o.t.Log(err)
			}
		}
		return nil
	}), errSealed)
	return seal
}

func TestVerifiersAuditAcrossUpgradeToVersion2(t *testing.T) {
	t.Parallel()
	o := newVersion1Operator(t, 4)
	nodeURL, memberName := o.Members[0].APIURL, o.Members[1].Name
	requireRefusal := func(expectedStatus int, expected, flags string) {
		require.Contains(t, o.runCommand(expectedStatus, append([]string{"members", "propose", "--node", nodeURL, "--out", o.newPath()}, strings.Fields(flags)...)...), expected)
	}
	o.WaitForProgress(0, 4)
	for _, flags := range []string{"--round-lead 20ms", "--max-batch-mib 8", "--site " + memberName + "=london"} {
		requireRefusal(exitFailure, "--format-version 2", flags)
	}
	o.submitFiles(exitSuccess, o.approveChange(3, strings.Fields("--format-version 2 --period 500ms --max-round-trip 30ms --round-lead 50ms --site "+memberName+"=london")...)...)
	o.waitForSet(func(set *protocol.MemberSet) bool { return set.Parameters.Format == protocol.FormatV2 })
	require.Regexp(t, `(?s)format version 2, max round trip 30 ms, round lead 50 ms.*london`, o.runCommand(exitSuccess, "members", "list", "--node", nodeURL))
	requireRefusal(exitRefused, "it never decreases", "--format-version 1")

	seal := o.sealUntilEarly(protocol.Hash{7})
	served, err := o.Members[0].Client.WaitForSeal(t.Context(), seal.Batch)
	require.NoError(t, err)
	require.Equal(t, seal.Batch+1, served.CertificateBatch)

	fixture := &verdictFixture{t: t, directory: t.TempDir(), chain: []*protocol.LeaderCertificate{seal.GetCertificate().GetDecoded()}}
	require.NoError(t, os.Symlink(o.GenesisFile, filepath.Join(fixture.directory, "genesis")))
	fixture.writeDocuments("early-seal", served)
	bundlePath := filepath.Join(fixture.directory, "all.bundle")
	o.WaitForProgress(0, 2)
	output, exitStatus := runLaketon(t, "export", "--node", nodeURL, "--from", "1", "--to", fmt.Sprint(seal.Batch), "--out", bundlePath)
	require.Equal(t, exitSuccess, exitStatus, output)
	require.Contains(t, o.runCommand(exitSuccess, "audit", bundlePath), "version from 1 to 2")
	require.Contains(t, o.runCommand(exitSuccess, "audit", "--format", "csv", bundlePath), fmt.Sprintf("sealed,%s,,%d,", seal.Digest, seal.Batch+1))
	fixture.requireRefusals(t, "--bundle all.bundle", "early-seal", "")
}

func TestVerifiersRefuseBundleThatContradictsEarlySeal(t *testing.T) {
	final := &protocol.Hash{1}
	for recorded, expectedRefused := range map[*protocol.Hash]string{final: "", {2}: "early-seal", nil: "early-seal"} {
		network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}.UpgradeFormat(80))
		chain, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, func(header *protocol.Header) {
			switch header.Batch {
			case 2:
				header.EarlySeals[0] = final
			case 3:
				header.SealDigest = recorded
			}
		})
		fixture := &verdictFixture{t: t, directory: t.TempDir(), network: network, chain: append(chain, next.BuildChain(2, nil)...)}
		fixture.writeDocuments("genesis", apitest.BuildGenesis(network))
		fixture.writeDocuments("early-seal", document.NewEarlySeal(fixture.renderCertificate(chain[1]), chain[0].Header.Batch))
		fixture.writeBundle("all.bundle", 1, 4, nil, network.Trust.GetHandover(1))
		for _, output := range fixture.requireRefusals(t, "--bundle all.bundle", "early-seal", expectedRefused) {
			require.Equal(t, expectedRefused != "", strings.Contains(output, "batch 2 made final"), output)
		}
	}
}

func TestLostQuorumProcedureVoidsOnlyOpenBatches(t *testing.T) {
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 16, SealLag: 2}.UpgradeFormat(80))
	chain := network.BuildChain(3, func(header *protocol.Header) {
		if header.Batch == 3 {
			header.EarlySeals[0] = &protocol.Hash{1}
		}
	})
	fixture := &verdictFixture{t: t, directory: t.TempDir(), network: network, chain: chain}
	fixture.writeDocuments("genesis", apitest.BuildGenesis(network))
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain...)
	runShell(t, fixture.directory, "laketon export --out final.bundle --node "+node.URL)
	output, exitStatus := fixture.runProgram([]string{"laketon", "audit"}, "--json final.bundle")
	require.Equal(t, exitSuccess, exitStatus, output)
	require.Regexp(t, `(?s)"seal_status":"void".*"seal_status":"sealed".*"seal_status":"open"`, output)
	manual, err := os.ReadFile("../../docs/guides/old-networks.md")
	require.NoError(t, err)
	require.Contains(t, string(manual), "lists as `open` are void")
}
