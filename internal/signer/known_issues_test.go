package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer/signertest"
)

func TestKnownIssueSnapshotKeepsAcceptedRiskWithoutMarker(t *testing.T) {
	restoreSnapshot := func(marker Marker) *fixture {
		f := newFixture(t).signRounds(1, 2)
		f.acceptRisk(marker)
		snapshot := f.getContents()
		openWithMarker(t, snapshot, marker).signRounds(3, 4).requireSigned(buildRequest(protocol.TypeCommit, 5, 1))
		return openWithMarker(t, snapshot, marker)
	}
	require.False(t, restoreSnapshot(new(signertest.Marker)).IsConfirmed(0), "control: the host has a marker")
	restored := restoreSnapshot(nil)
	knownissue.RequireReproduced(t, restored.IsRiskAccepted() && restored.IsConfirmed(0))
	restored.requireSigned(buildRequest(protocol.TypeSkip, 5, 0))
}
