package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/handoverlog"
)

func TestCheckComparesHandoversWithSetNumberFile(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	network.HandOver(testnet.Edit{JoinCount: 1}, nil)
	configuration := &config.Config{GenesisFile: filepath.Join(directory, "genesis.json"), DataDirectory: t.TempDir(), VoteLogFile: filepath.Join(directory, "votes")}
	require.NoError(t, os.WriteFile(configuration.GenesisFile, document.Encode(apitest.BuildGenesis(network)), 0o600))
	log, err := handoverlog.Open(configuration.DataDirectory, network.Trust)
	require.NoError(t, err)
	require.NoError(t, log.Sync())
	getVerdict := func(number uint32, headerHash protocol.Hash) Verdict {
		require.NoError(t, os.WriteFile(filepath.Join(directory, handoverlog.SetNumberFileName), handoverlog.EncodeSetNumber(network.Verifier.NetworkID, number, headerHash), 0o600))
		for _, result := range checkMemberFiles(configuration).results {
			if result.Subject == "genesis" {
				return result.Verdict
			}
		}
		return ""
	}
	require.Equal(t, VerdictOK, getVerdict(1, network.Trust.GetHandover(1).Certificate.Header.ComputeHash()))
	require.Equal(t, VerdictFailed, getVerdict(1, protocol.Hash{1}))
	require.Equal(t, VerdictWarning, getVerdict(2, protocol.Hash{1}))
	require.NoFileExists(t, filepath.Join(configuration.DataDirectory, handoverlog.LastRecordFileName))
}

func TestCheckOfNodeWithSignerNeedsDirectoryOfSetNumberFile(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "votes")
	configuration := &config.Config{DataDirectory: t.TempDir(), VoteLogFile: filepath.Join(directory, "votes.log"), Signer: new(config.SignerClient)}
	hasFailed := func() bool {
		return slices.ContainsFunc(checkMemberFiles(configuration).results, func(result CheckResult) bool {
			return result.Subject == "vote_log_file" && result.Verdict == VerdictFailed
		})
	}
	require.True(t, hasFailed())
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.False(t, hasFailed())
}

func TestCheckWarnsOfDisputedHandovers(t *testing.T) {
	t.Parallel()
	checker := &setupChecker{node: &node{config: &config.Config{DataDirectory: t.TempDir()}}}
	_, err := checker.checkHistory()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(checker.config.DataDirectory, "handovers.disputed"), nil, 0o600))
	_, err = checker.checkHistory()
	require.ErrorAs(t, err, new(warningError))
	require.ErrorContains(t, err, "disputed")
}

func TestDisputeHidesNoFailureOfCheck(t *testing.T) {
	t.Parallel()
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	configuration := &config.Config{DataDirectory: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(configuration.DataDirectory, "handovers.disputed"), nil, 0o600))
	stored, err := archive.Open(filepath.Join(configuration.DataDirectory, archive.DirectoryName), archive.Options{NetworkID: network.Verifier.NetworkID})
	require.NoError(t, err)
	certificate := network.BuildChain(1, nil)[0]
	require.NoError(t, stored.PutCertificate(certificate))
	require.NoError(t, stored.Close())

	checker := &setupChecker{node: &node{config: configuration, trust: network.Trust}}
	require.True(t, checker.runCheck("history", checker.checkHistory))
	require.Contains(t, checker.results[0].Detail, "disputed")
	require.Equal(t, certificate.Header.TimeUnixMillis, checker.latestTime.UnixMilli(), "checkClock needs latestTime")

	checker.trust = testnet.New(4, 2, protocol.GetDefaultParameters()).Trust
	require.False(t, checker.runCheck("history", checker.checkHistory), "the archive is of another network")
}
