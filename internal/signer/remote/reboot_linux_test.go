package remote_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/signer"
)

// A stalled cluster gives no receipt, so the signers need round reports from each other and from the member with local keys.
func TestRebootedSignersResumeWithQuorumOfOthers(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	var processes []*signerProcess
	for index := range 3 {
		processes = append(processes, f.createSigner(index).startProcess())
	}
	f.StartAll()
	f.requireVotes(0)
	for index, process := range processes {
		process.stopProcess()
		require.NoError(t, os.Remove(signer.GetMarkerPath(f.Trust.GetVerifier(0).MemberSet.Members[index].OwnerKey)))
	}
	for _, process := range processes {
		process.startProcess()
	}
	for index := range processes {
		f.waitForReason(index, "vote_log_unconfirmed")
	}
	f.StartMember(3)
	f.WaitForProgress(0, 5)
}
