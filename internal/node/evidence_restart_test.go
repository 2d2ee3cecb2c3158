package node_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/evidencelog"
)

// completeHandover changes a parameter, and returns once member 0 holds a batch of the next member set.
func completeHandover(t *testing.T, cluster *nodetest.Cluster) {
	t.Helper()
	verifier := cluster.Trust.GetVerifier(0)
	parameters := verifier.MemberSet.Parameters
	parameters.MaxTimeErrorMillis++
	applyFirstChange(t, cluster, protocol.Change{Parameters: &parameters})
}

// applyFirstChange returns once member 0 holds a batch of the member set that content leads to.
func applyFirstChange(t *testing.T, cluster *nodetest.Cluster, content protocol.Change) {
	t.Helper()
	verifier := cluster.Trust.GetVerifier(0)
	content.NetworkID, content.ExpiryUnixMillis = verifier.NetworkID, time.Now().Add(time.Hour).UnixMilli()
	change := &protocol.ApprovedChange{Change: content}
	for _, member := range cluster.Members {
		owner, err := config.LoadOwnerKey(filepath.Join(filepath.Dir(member.ConfigFile), config.OwnerKeyFileName))
		require.NoError(t, err)
		change.Approvals = append(change.Approvals, owner.SignApproval(&change.Change))
	}
	_, err := cluster.NewSealingClient(0).SubmitChange(t.Context(), change)
	require.NoError(t, err)
	cluster.WaitForStatus(0, func(*document.Status) bool {
		latest, err := cluster.Members[0].Client.GetLatestBatch(t.Context())
		return err == nil && latest.GetDecoded().Header.MemberSetHash != verifier.MemberSetHash
	})
}

func TestRestoredConflictOfRetiredSetIsProved(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	witness, header := cluster.Members[0], cluster.WaitForBatch(0, 1).GetDecoded().Header
	completeHandover(t, cluster)
	for index := range cluster.Members {
		cluster.StopMember(index)
	}

	// The log gets two conflicting commits of the retired set, and no proof is stored.
	var records []evidence.Record
	header.Round = 1 << 20
	for range 2 {
		header.TimeUnixMillis++
		commit := cluster.CertifyHeader(&header).BuildCommit()
		records = append(records, evidence.Record{Aggregate: commit, Class: evidence.ClassShared})
	}
	require.NoError(t, evidencelog.WriteEarlierFile(witness.Config.DataDirectory, records))

	cluster.StartMember(0)
	cluster.WaitForStatus(0, func(*document.Status) bool {
		_, err := witness.Client.GetEvidence(t.Context(), cluster.Members[3].ID)
		return err == nil
	})
}
