package guard

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/signertest"
)

// Member 0 is down, so the quorum of 4 needs the joiner. Member 3 runs a release that signs no round reports.
func TestKnownIssueJoiningSignerStallsMixedReleases(t *testing.T) {
	f := startFixture(t)
	certificates, next := f.network.HandOver(testnet.Edit{JoinCount: 1}, nil)
	f.network.Keys = next.Keys[4:]
	for index := range f.files {
		f.files[index] = signertest.NewFile(nil)
		require.NoError(t, signer.InitializeLog(f.files[index], signer.Options{}))
	}
	f.advanceClocks(-time.Hour)
	f.takeSnapshot()()
	f.addHandover(certificates, next)
	require.NoError(t, f.setHorizon(0))
	skip := f.buildAsked(protocol.TypeSkip, nil)
	f.addReports(1, 2)
	_, err := f.SignStatement(skip)
	knownissue.RequireReproduced(t, errors.Is(err, ErrNoHorizon))

	f.addReports(3)
	f.requireResult(nil, skip)
}
