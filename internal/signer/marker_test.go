package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer/signertest"
)

func openWithMarker(t *testing.T, contents [2][]byte, marker Marker) *fixture {
	f, options := loadFixture(t, contents), testOptions
	options.Marker = marker
	var err error
	f.Signer, err = Open(testNetworkID, hashKeys(1), f.getCopies(), options)
	require.NoError(t, err)
	return f
}

func TestMarkerConfirmsOnlyLatestLog(t *testing.T) {
	marker := new(signertest.Marker)
	require.NoError(t, InitializeMarker(marker))
	snapshots := [][2][]byte{newFixture(t).getContents()}
	for round := uint64(1); round < 2*MinBlockCount; round++ {
		f := openWithMarker(t, snapshots[len(snapshots)-1], marker)
		require.True(t, f.MatchesMarker(), "round=%d", round)
		if round%8 == 0 {
			require.NoError(t, f.RecordHorizon(Position{Round: round}))
		} else {
			f.signRounds(round, round)
		}
		require.NoError(t, InitializeMarker(marker))
		for _, snapshot := range snapshots {
			require.False(t, openWithMarker(t, snapshot, new(*marker)).MatchesMarker(), "round=%d", round)
		}
		snapshots = append(snapshots, f.getContents())
		require.False(t, openWithMarker(t, f.getContents(), new(signertest.Marker)).MatchesMarker(), "a reboot can hide a rollback")
	}
}

func TestKillBeforeMarkerWriteKeepsLogConfirmed(t *testing.T) {
	marker := new(signertest.Marker)
	require.NoError(t, InitializeMarker(marker))
	f := openWithMarker(t, newFixture(t).getContents(), marker).signRounds(1, 3)
	snapshot, killed := f.getContents(), *marker
	require.True(t, openWithMarker(t, f.signRounds(4, 4).getContents(), &killed).MatchesMarker())
	require.False(t, openWithMarker(t, snapshot, &killed).MatchesMarker(), "the restarted process can have sent the last vote")
}

func TestUnconfirmedLogNeedsFloorOrAcceptedRisk(t *testing.T) {
	marker := new(signertest.Marker)
	f := openWithMarker(t, newFixture(t).getContents(), marker).signRounds(1, 3)
	f = openWithMarker(t, f.getContents(), marker)
	require.False(t, f.MatchesMarker())
	require.NoError(t, f.RecordHorizon(Position{Round: 5}))
	f = openWithMarker(t, f.getContents(), marker)
	require.True(t, f.MatchesMarker())

	marker = new(signertest.Marker)
	f.acceptRisk(marker)
	f = openWithMarker(t, f.getContents(), marker).signRounds(6, 7)
	require.True(t, openWithMarker(t, f.getContents(), marker).MatchesMarker())
}

func TestOlderLogInvalidatesMarkerOnlyOnceItCanConflict(t *testing.T) {
	marker := new(signertest.Marker)
	require.NoError(t, InitializeMarker(marker))
	f := openWithMarker(t, newFixture(t).getContents(), marker)
	snapshot := f.signRounds(1, 2).getContents()
	latest := f.signRounds(3, 6).getContents()
	restored := openWithMarker(t, snapshot, marker).signRounds(3, 5)
	require.True(t, openWithMarker(t, latest, new(*marker)).MatchesMarker())
	restored.requireSigned(buildRequest(protocol.TypeProposal, 6, 1))
	require.False(t, openWithMarker(t, latest, marker).MatchesMarker())
}

func (f *fixture) acceptRisk(marker Marker) {
	options := testOptions
	options.Marker = marker
	require.NoError(f.t, AcceptRisk(f.getCopies(), options))
}

func TestSnapshotDoesNotKeepAcceptedRisk(t *testing.T) {
	for isLost, f := range map[bool]*fixture{false: newFixture(t).signRounds(1, 2), true: loadFixture(t, [2][]byte{})} {
		marker := new(signertest.Marker)
		f.acceptRisk(marker)
		snapshot := f.getContents()
		f = openWithMarker(t, snapshot, marker)
		f.requireSigned(buildRequest(protocol.TypeSkip, 3, 0))
		f = openWithMarker(t, f.getContents(), marker)
		require.True(t, f.IsRiskAccepted())
		f.signRounds(4, 5)
		for _, marker := range []Marker{marker, new(signertest.Marker)} {
			restored := openWithMarker(t, snapshot, marker)
			require.False(t, restored.MatchesMarker())
			require.Equal(t, isLost, restored.IsLost())
			require.NoError(t, restored.RecordHorizon(Position{Round: 6}))
			openWithMarker(t, restored.getContents(), marker).requireRefused(buildRequest(protocol.TypeSkip, 5, 0), ErrStale)
		}
	}
}

func TestMarkerOfAnotherNetworkIsReplaced(t *testing.T) {
	marker, options := new(signertest.Marker), testOptions
	options.Marker = marker
	former, err := Open(protocol.Hash{0xff}, hashKeys(1), loadFixture(t, [2][]byte{}).getCopies(), options)
	require.NoError(t, err)
	require.NoError(t, former.RecordHorizon(Position{SetNumber: 1, Round: 100}))
	f := openWithMarker(t, newFixture(t).getContents(), marker)
	require.False(t, f.MatchesMarker())
	require.NoError(t, f.RecordHorizon(Position{Round: 2}))
	require.True(t, openWithMarker(t, f.getContents(), marker).MatchesMarker())
}
