package remote_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/evidencelog"
)

func TestLeaverUploadsEvidenceWhileItsSignerIsOff(t *testing.T) {
	t.Parallel()
	requireUploadWithoutSigner(t, true)
}

func TestLeaverThatMissedItsRemovalUploadsEvidenceWhileItsSignerIsOff(t *testing.T) {
	t.Parallel()
	requireUploadWithoutSigner(t, false)
}

func requireUploadWithoutSigner(t *testing.T, runsAtRemoval bool) {
	const leaver = 4
	f := &fixture{nodetest.CreateCluster(t, 5, nodetest.GetParameters()), t}
	signVotes := func(voteType protocol.StatementType) *protocol.SignedStatement {
		return f.SignVotes(protocol.Statement{Type: voteType, MemberSetHash: f.Trust.GetVerifier(0).MemberSetHash, Round: 1})
	}
	accusedID := f.Members[3].ID
	proof := evidence.Proof{Evidence: protocol.NewEvidence(signVotes(protocol.TypeCommit), signVotes(protocol.TypeSkip)), Accused: []protocol.MemberID{accusedID}}
	signer := f.createSigner(leaver).startProcess()
	f.StartAll()
	if !runsAtRemoval {
		f.WaitForProgress(leaver, 1)
		f.StopMember(leaver)
	}
	f.submitChange(protocol.Change{Leaving: []protocol.MemberID{f.Members[leaver].ID}})
	if runsAtRemoval {
		f.waitForReason(leaver, "not_a_member")
		f.StopMember(leaver)
	}
	signer.stopProcess()

	require.NoError(t, evidencelog.SaveFindings(nil, f.Members[leaver].Config.DataDirectory, evidencelog.Findings{Proofs: []evidence.Proof{proof}}))
	f.StartMember(leaver)
	f.WaitForStatus(0, func(*document.Status) bool {
		_, err := f.Members[0].Client.GetEvidence(t.Context(), accusedID)
		return err == nil
	})
	signer.startProcess()
	f.waitForReason(leaver, "not_a_member")
}
