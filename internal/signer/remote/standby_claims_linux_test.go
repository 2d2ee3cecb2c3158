package remote_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/transport"
)

func TestUnannouncedHalfOnStandbyIsProved(t *testing.T) {
	t.Parallel()
	// Node 0 is the standby's own holder.
	for claimant := range 2 {
		t.Run(fmt.Sprintf("claimant=%d", claimant), func(t *testing.T) {
			t.Parallel()
			f := createFixture(t, nodetest.GetParameters())
			half := f.SignVotes(protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: f.Trust.GetVerifier(0).MemberSetHash, Round: 1 << 20})
			f.createSigner(0).startProcess()
			standby, handler := f.addStandby(0), f.captureHandler(claimant)
			f.startStandby(standby)
			f.StopMember(standby)
			require.NoError(t, evidencelog.WriteEarlierFile(f.Members[standby].Config.DataDirectory, []evidence.Record{{Statement: half.Statement, Aggregate: half, Class: evidence.ClassShared}}))
			f.StartMember(standby)

			handler.Load().(transport.Handler).HandleFrame(transport.PeerID(f.Members[3].ID), transport.LaneVoting, f.BuildConflictingVotes(3)[1])
			f.waitUntil(func() bool {
				_, err := f.Members[2].Client.GetEvidence(t.Context(), f.Members[3].ID)
				return err == nil
			})
		})
	}
}
