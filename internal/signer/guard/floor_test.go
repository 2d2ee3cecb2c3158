package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// The fixture's clock starts an hour after the time of its handover. A skip vote needs no correct clock, so it corrects nothing.
func TestPrepareVoteCorrectsFloorTimeOfFutureClock(t *testing.T) {
	for voteType, expected := range map[protocol.StatementType]bool{protocol.TypePrepare: true, protocol.TypeSkip: false} {
		f := startVoting(t)
		f.takeSnapshot()()
		require.NoError(t, f.log.RecordHorizon(signer.Position{Round: 2}))
		f.instant.UnixNanos = time.UnixMilli(testnet.StartTimeUnixMillis).Add(time.Second).UnixNano()
		f.restartGuard(nil)
		f.passHorizon()
		f.requireResult(nil, f.buildAsked(voteType, f.buildHeader(1)))
		f.restartGuard(nil)
		f.network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil)
		require.NoError(t, f.AddHandover(f.network.Trust.ListHandovers()[0]))
		require.Equal(t, expected, f.log.IsConfirmed(1), "voteType=%s", voteType)
	}
}

// The guard records a floor in member set 1, loses its handovers, and then follows one that rotates the keys of rotatingMember.
func TestFloorConfirmsLogOnlyForItsOwnMemberSet(t *testing.T) {
	for rotatingMember, expected := range map[protocol.MemberID]error{1: nil, 2: ErrNoHorizon} {
		f := startFixture(t)
		f.takeSnapshot()()
		f.followHandover()
		require.NoError(t, f.log.RecordHorizon(signer.Position{SetNumber: 1}))
		f.network = startFixture(t).network
		f.restartGuard(nil)
		require.NoError(t, f.setHorizon(0))
		f.addHandover(f.network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{rotatingMember}}, nil))
		require.NoError(t, f.setHorizon(0))
		f.requireResult(expected, f.buildAsked(protocol.TypeSkip, nil))
		require.NoError(t, f.log.RecordHorizon(f.state.GetPosition()))
		require.True(t, f.log.IsConfirmed(1))
	}
}
