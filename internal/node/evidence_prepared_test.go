package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/evidencelog"
)

func TestPreparedProposalSurvivesLossOfUnsyncedEvidence(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	// Without member 3, each batch needs the prepare vote of member 0.
	for index := range 3 {
		cluster.StartMember(index)
	}
	header, dataDirectory := cluster.WaitForBatch(0, 1).GetDecoded().Header, cluster.Members[0].Config.DataDirectory
	cluster.StopMember(0)
	require.NoError(t, os.RemoveAll(filepath.Join(dataDirectory, evidencelog.DirectoryName)))
	cluster.StartMember(0)
	cluster.WaitForProgress(0, 1)
	cluster.StopMember(0)

	var proposedHashes []protocol.Hash
	require.NoError(t, evidencelog.OpenStatements(dataDirectory).Load(func(record *evidence.Record) {
		if record.Statement.Type == protocol.TypeProposal {
			proposedHashes = append(proposedHashes, record.Statement.HeaderHash)
		}
	}))
	require.Contains(t, proposedHashes, header.ComputeHash())
}
