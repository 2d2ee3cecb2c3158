package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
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

	table, err := os.ReadFile(filepath.Join(dataDirectory, evidencelog.DirectoryName, "table"))
	require.NoError(t, err)
	proposal := protocol.Statement{Type: protocol.TypeProposal, MemberSetHash: header.MemberSetHash, Round: header.Round, HeaderHash: header.ComputeHash()}
	require.True(t, bytes.Contains(table, codec.Encode(&proposal)))
}
