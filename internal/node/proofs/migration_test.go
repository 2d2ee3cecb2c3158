package proofs

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/evidencelog"
)

// Each archive in testdata holds the genesis and the evidence directories of ten running nodes of that commit.
// Liars had sent conflicting statements to the two sides of a partition.
func TestStatementsOfEveryReleaseAreMigrated(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, commit := range []string{"0fbfac0", "4b3e426", "24168be"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			require.NoError(t, exec.CommandContext(t.Context(), "tar", "-xzf", filepath.Join("testdata", commit+".tar.gz"), "-C", directory).Run())
			_, trust, err := config.LoadTrustStore(filepath.Join(directory, config.GenesisFileName))
			require.NoError(t, err)
			serviceConfig := buildConfig(t, trust)
			mergeStatementFiles(t, directory, serviceConfig.DataDirectory)
			expected := listEquivocators(t, serviceConfig.DataDirectory)
			t.Logf("expected=%v", expected)
			require.NotEmpty(t, expected)
			service := startService(t, serviceConfig)
			for _, id := range expected {
				waitUntil(t, func() bool { return serviceConfig.Accused.IsAccused(id) })
			}
			waitUntil(t, func() bool { return countEarlierFiles(t, service) == 0 })
			require.Positive(t, service.GetStatistics().UsedSize)
		})
	}
}

// mergeStatementFiles gives dataDirectory the segments of all members in clusterDirectory, one ring of accepted statements, and no proof.
func mergeStatementFiles(t *testing.T, clusterDirectory, dataDirectory string) {
	paths, err := filepath.Glob(filepath.Join(clusterDirectory, "*", "data", evidencelog.DirectoryName, "[^p]*"))
	require.NoError(t, err)
	destination := filepath.Join(dataDirectory, evidencelog.DirectoryName)
	require.NoError(t, os.Mkdir(destination, 0o700))
	for index, path := range paths {
		name := strings.Replace(filepath.Base(path), "-000", fmt.Sprintf("-%03d", index), 1)
		require.NoError(t, os.Rename(path, filepath.Join(destination, name)))
	}
}

// listEquivocators compares all pairs of single signatures in the earlier release's segments.
func listEquivocators(t *testing.T, dataDirectory string) []protocol.MemberID {
	paths, err := evidencelog.ListEarlierFiles(dataDirectory)
	require.NoError(t, err)
	var records []*evidence.Record
	for _, path := range paths {
		require.NoError(t, evidencelog.ReadEarlierFile(path, func(statements []evidencelog.EarlierStatement) error {
			for _, statement := range statements {
				if statement.Record != nil && statement.Record.Aggregate == nil {
					records = append(records, statement.Record)
				}
			}
			return nil
		}))
	}
	isEquivocator := make(map[protocol.MemberID]bool)
	for _, first := range records {
		for _, second := range records {
			if first.SignerIndex == second.SignerIndex && first.Statement.ConflictsWith(&second.Statement) {
				isEquivocator[protocol.MemberID(first.SignerIndex)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isEquivocator))
}

func countEarlierFiles(t *testing.T, service *Service) int {
	paths, err := evidencelog.ListEarlierFiles(service.config.DataDirectory)
	require.NoError(t, err)
	return len(paths)
}

func TestKillBeforeTheCommitRepeatsTheMigration(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	serviceConfig, half := buildConfig(t, network.Trust), signFirstRound(network, protocol.TypeCommit, 3)
	require.NoError(t, evidencelog.WriteEarlierFile(serviceConfig.DataDirectory, []evidence.Record{{Aggregate: half, Class: evidence.ClassShared}}))
	var isBlocked atomic.Bool
	serviceConfig.FaultHook = func(diskfault.Operation, string) error {
		isBlocked.Store(true)
		<-t.Context().Done()
		return nil
	}
	service := startService(t, serviceConfig)
	waitUntil(t, isBlocked.Load)
	requireProofAfterKill(t, service, network)
	require.Equal(t, 1, countEarlierFiles(t, service))
}

func TestFileWithUnknownMemberSetOutlastsTheMigration(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	service := startService(t, buildConfig(t, network.Trust))
	require.NoError(t, evidencelog.WriteEarlierFile(service.config.DataDirectory, []evidence.Record{{Statement: protocol.Statement{Type: protocol.TypeSkip, Round: 1}}}))
	paths, err := evidencelog.ListEarlierFiles(service.config.DataDirectory)
	require.NoError(t, err)
	require.ErrorIs(t, service.migrateFiles(t.Context(), paths), errUnknownMemberSet)
	require.Equal(t, 1, countEarlierFiles(t, service))
}
