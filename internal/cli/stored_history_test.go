package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/evidencelog"
)

func TestCommandsOnStoredHistory(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	member, first := cluster.Members[0], cluster.WaitForBatch(0, 1)
	cluster.StopMember(0)
	directory, certificate := filepath.Dir(member.ConfigFile), *first.GetDecoded()

	t.Run("a member records the genesis set for export", func(t *testing.T) {
		stored, err := archive.Open(filepath.Join(member.Config.DataDirectory, archive.DirectoryName), archive.Options{ReadOnly: true})
		require.NoError(t, err)
		require.Equal(t, certificate.Header.MemberSetHash, stored.GetGenesisSetHash())
		require.NoError(t, stored.Close())
	})
	t.Run("export refuses a recorded fork", func(t *testing.T) {
		runShell(t, directory, "cp -a data forked")
		require.NoError(t, evidencelog.SaveFindings(nil, filepath.Join(directory, "forked"), evidencelog.Findings{Fork: &evidence.Fork{First: certificate, Second: certificate}}))
		require.Regexp(t, `(?s)a fork at batch 1 is recorded.*status=1.*wrote batches 1 to 1`, runShell(t, directory, `laketon export --data-dir forked --out a.bundle || echo status=$?
laketon export --data-dir forked --checkpoint-batch 1 --out a.bundle`))
	})
	t.Run("export refuses disputed handovers", func(t *testing.T) {
		require.Regexp(t, `(?s)are disputed.*status=1.*wrote batches 1 to 1`, runShell(t, directory, `cp -a data disputed && touch disputed/handovers.disputed
laketon export --data-dir disputed --out b.bundle || echo status=$?
laketon export --data-dir disputed --checkpoint-batch 1 --out b.bundle`))
	})
	t.Run("check does not count pruned batches", func(t *testing.T) {
		stored, err := archive.Open(filepath.Join(member.Config.DataDirectory, archive.DirectoryName), archive.Options{NetworkID: member.Client.GetTrustStore().GetLatestVerifier().NetworkID})
		require.NoError(t, err)
		certificate.Header.Batch = 1<<16 + 1
		require.NoError(t, stored.PutCertificate(&certificate))
		require.NoError(t, stored.Close())
		require.Regexp(t, `ok +history: the latest stored batch is 65537`, runShell(t, directory, `sed -i /retained_batch_count/d config.toml
echo 'retained_batch_count = 1' >>config.toml
laketon check --config config.toml`))
	})
}

func TestOfflineExportReportsPrunedBatch(t *testing.T) {
	t.Parallel()
	directory, network := t.TempDir(), testnet.New(4, 1, protocol.GetDefaultParameters())
	stored, err := archive.Open(filepath.Join(directory, archive.DirectoryName), archive.Options{NetworkID: network.Verifier.NetworkID, RetainedBatchCount: 1})
	require.NoError(t, err)
	chain := network.BuildChain(2, nil)
	chain[1].Header.Batch = 1<<16 + 1 // It begins the second segment.
	for _, certificate := range chain {
		require.NoError(t, stored.PutCertificate(certificate))
	}
	require.NoError(t, stored.SaveCheckpoint(nil))
	require.ErrorIs(t, stored.CheckRange(1, 1), archive.ErrPruned)
	require.NoError(t, stored.Close())
	for _, flags := range []string{"--to 1", "--from 1 --to 1 --checkpoint-batch 65537"} {
		output := runShell(t, directory, "laketon export --data-dir . --out a.bundle "+flags+" || echo status=$?")
		require.Contains(t, output, "status=1")
		require.Contains(t, output, archive.ErrPruned.Error())
		require.NotRegexp(t, "invalid range|has a gap", output)
	}
}
