package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/evidencelog"
)

func TestProofSurvivesItsLossInEveryDataDirectory(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	accusedID, header := cluster.Members[3].ID, cluster.WaitForBatch(0, 1).GetDecoded().Header
	waitForProof := func() {
		cluster.WaitForStatus(1, func(*document.Status) bool {
			_, err := cluster.Members[1].Client.GetEvidence(t.Context(), accusedID)
			return err == nil
		})
	}
	cluster.StopMember(0)
	first := cluster.CertifyHeader(&header).BuildCommit()
	header.TimeUnixMillis++
	proof := evidence.Proof{Evidence: protocol.NewEvidence(first, cluster.CertifyHeader(&header).BuildCommit()), Accused: []protocol.MemberID{accusedID}}
	require.NoError(t, evidencelog.SaveFindings(nil, cluster.Members[0].Config.DataDirectory, evidencelog.Findings{Proofs: []evidence.Proof{proof}}))
	cluster.StartMember(0)
	waitForProof()

	for index, member := range cluster.Members {
		cluster.StopMember(index)
		require.NoError(t, os.RemoveAll(filepath.Join(member.Config.DataDirectory, evidencelog.DirectoryName)))
	}
	require.NoError(t, os.WriteFile(cluster.Members[0].Config.VoteLogFile+evidencelog.ProofCopySuffix, []byte("damaged"), 0o600))
	for index := range cluster.Members {
		cluster.StartMember(index)
	}
	waitForProof()
}
