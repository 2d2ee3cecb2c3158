package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/evidence/evidencelog"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestDepartedMemberTransfersItsProof(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 5, nodetest.GetParameters())
	leaver, accusedID, header := cluster.Members[4], cluster.Members[3].ID, cluster.WaitForBatch(0, 1).GetDecoded().Header
	applyFirstChange(t, cluster, protocol.Change{Leaving: []protocol.MemberID{leaver.ID}})
	cluster.WaitForStatus(4, func(status *document.Status) bool { return status.Reason == "not_a_member" && status.PeerCount == 0 })
	cluster.StopMember(4)

	first := cluster.CertifyHeader(&header).BuildCommit()
	header.TimeUnixMillis++
	proof := evidence.Proof{Evidence: protocol.NewEvidence(first, cluster.CertifyHeader(&header).BuildCommit()), Accused: []protocol.MemberID{accusedID}}
	require.NoError(t, evidencelog.SaveFindings(leaver.Config.DataDirectory, evidencelog.Findings{Proofs: []evidence.Proof{proof}}))
	cluster.StartMember(4)
	cluster.WaitForStatus(0, func(*document.Status) bool {
		_, err := cluster.Members[0].Client.GetEvidence(t.Context(), accusedID)
		return err == nil
	})
}
