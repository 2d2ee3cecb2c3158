package restart

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// testPeer is a registrar with its records of members 0 to 7.
type testPeer struct {
	*Registrar
	now                    time.Duration
	records                [8]uint64
	isDirty                bool
	syncCount, changeCount int
	syncErr                error
}

func newTestPeer() *testPeer {
	peer := &testPeer{Registrar: NewRegistrar(rand.New(rand.NewPCG(1, 2)))}
	for member := range peer.records {
		peer.records[member] = signer.RecordEmpty
	}
	return peer
}

func (peer *testPeer) GetRecord(member protocol.MemberID) uint64 { return peer.records[member] }

func (peer *testPeer) SetRecord(member protocol.MemberID, record uint64) {
	if record != peer.records[member] {
		peer.records[member], peer.isDirty = record, true
		peer.changeCount++
	}
}

func (peer *testPeer) Sync() error {
	peer.syncCount, peer.isDirty = peer.syncCount+countFlag(peer.isDirty), false
	return peer.syncErr
}

func (peer *testPeer) advanceClock(duration time.Duration) (responses []Response) {
	peer.now += duration
	for deadline, isSet := peer.GetDeadline(); isSet && deadline <= peer.now; deadline, isSet = peer.GetDeadline() {
		batch, refusals := peer.TakeBatch(peer.now)
		responses = append(responses, refusals...)
		if batch != nil {
			batch.Outcomes, _ = RecordPresentations(peer, batch.Presentations)
			responses = append(responses, peer.FinishBatch(peer.now, batch)...)
		}
	}
	return responses
}

// presentNonce returns the response to a claim of member 0.
func (peer *testPeer) presentNonce(kind PresentationKind, logNonce, token uint64) wire.NonceStatus {
	peer.AddClaim(Claim{Presentation: Presentation{LogNonce: logNonce, Kind: kind}, Token: token})
	return peer.advanceClock(time.Second)[0].Status
}

// A token is valid until the member's next request or fresh announcement, or until the records are reloaded.
func TestRegistrarFollowsModel(t *testing.T) {
	peer, random := newTestPeer(), rand.New(rand.NewPCG(3, 4))
	tokens, validToken, expected, freshCount := []uint64{0}, uint64(0), signer.RecordEmpty, 0
	for range 2000 {
		kind, logNonce, token := PresentationKind(min(1, random.IntN(4))), signer.MinLogNonce+random.Uint64N(3), tokens[max(0, len(tokens)-1-random.IntN(4))]
		modelKind := kind
		if kind == KindAnnouncement && token != 0 && token == validToken {
			modelKind = KindFreshAnnouncement
			freshCount++
		}
		if modelKind != KindAnnouncement {
			validToken = 0
		}
		expected, _ = Presentation{LogNonce: logNonce, Kind: modelKind}.UpdateRecord(expected)
		status := peer.presentNonce(kind, logNonce, token)
		require.Equal(t, expected, peer.records[0])
		require.Equal(t, expected == logNonce, status.IsMatch)
		if status.Token != 0 && status.Token != validToken {
			require.NotContains(t, tokens, status.Token)
			tokens, validToken = append(tokens, status.Token), status.Token
		}
		if random.IntN(16) == 0 {
			peer.ReloadRecords()
			validToken = 0
		}
	}
	require.Greater(t, freshCount, 50)
}

func TestSecondProcessIsRefusedWhileFirstIsLinked(t *testing.T) {
	const firstNonce, secondNonce = 7, 8
	shared := wire.LinkSet{ProcessIDs: [2]uint64{2, 3}, IsKeyShared: true}
	for name, endFirst := range map[string]func(*testPeer){
		"closed link": func(peer *testPeer) { peer.SetLinks(0, wire.LinkSet{ProcessIDs: [2]uint64{3}}) },
		"halt":        func(peer *testPeer) { peer.ReleaseNonce(0, firstNonce) },
	} {
		// The first process restarts, and links again before its old link closes.
		peer := newTestPeer()
		for _, links := range []wire.LinkSet{{ProcessIDs: [2]uint64{1}}, {ProcessIDs: [2]uint64{1, 2}, IsKeyShared: true}} {
			peer.SetLinks(0, links)
			require.True(t, peer.presentNonce(KindRequest, firstNonce, 0).IsMatch)
		}
		peer.SetLinks(0, wire.LinkSet{ProcessIDs: [2]uint64{2}})
		peer.SetLinks(0, shared)
		peer.ReleaseNonce(0, secondNonce)
		for _, kind := range []PresentationKind{KindAnnouncement, KindRequest} {
			require.Equal(t, wire.NonceStatus{LogNonce: secondNonce, IsRefused: true}, peer.presentNonce(kind, secondNonce, 0), name)
		}
		require.True(t, peer.presentNonce(KindRequest, firstNonce, 0).IsMatch, name)

		endFirst(peer)
		responses := peer.advanceClock(time.Second)
		require.Len(t, responses, 1, name)
		require.Equal(t, wire.NonceStatus{LogNonce: secondNonce}, responses[0].Status, name)
		require.Equal(t, signer.RecordUnknown, peer.records[0], name)
	}
}

func TestHaltedProcessEndsNoRecord(t *testing.T) {
	peer := newTestPeer()
	peer.SetLinks(0, wire.LinkSet{ProcessIDs: [2]uint64{1}})
	peer.presentNonce(KindRequest, 7, 0)
	peer.SetLinks(0, wire.LinkSet{ProcessIDs: [2]uint64{1, 2}, IsKeyShared: true})
	require.True(t, peer.presentNonce(KindRequest, 8, 0).IsRefused)
	peer.AddClaim(Claim{Presentation: Presentation{LogNonce: 8}})
	peer.ReleaseNonce(0, 8)
	peer.SetLinks(0, wire.LinkSet{ProcessIDs: [2]uint64{2}})
	require.Empty(t, peer.advanceClock(time.Second))
	require.True(t, peer.presentNonce(KindRequest, 7, 0).IsMatch)
}

func TestHungNodeBlocksItsRebootedSignerOnlyUntilItMustRecover(t *testing.T) {
	for _, hasRemoteSigner := range []bool{false, true} {
		peer := newTestPeer()
		peer.SetLinks(0, wire.LinkSet{ProcessIDs: [2]uint64{1}})
		peer.AddClaim(Claim{Presentation: Presentation{LogNonce: 7}, HasRemoteSigner: hasRemoteSigner})
		peer.advanceClock(time.Second)
		peer.ReloadRecords()
		peer.SetLinks(0, wire.LinkSet{ProcessIDs: [2]uint64{1, 2}, IsKeyShared: true})
		// Each new nonce waits for the whole duration.
		for _, logNonce := range []uint64{8, 9} {
			peer.advanceClock(time.Minute)
			for range 1 + PauseLimit/time.Second {
				require.True(t, peer.presentNonce(KindRequest, logNonce, 0).IsRefused)
			}
		}
		require.Equal(t, wire.NonceStatus{LogNonce: 9, IsRefused: !hasRemoteSigner}, peer.presentNonce(KindRequest, 9, 0))
	}
}

func TestProcessWithNextKeysIsNotRefused(t *testing.T) {
	peer := newTestPeer()
	peer.SetLinks(0, wire.LinkSet{ProcessIDs: [2]uint64{1}})
	peer.presentNonce(KindRequest, 7, 0)
	peer.SetLinks(0, wire.LinkSet{ProcessIDs: [2]uint64{1, 2}})
	require.False(t, peer.presentNonce(KindRequest, 8, 0).IsRefused)
}

func TestFailedSyncYieldsNoResponse(t *testing.T) {
	peer := newTestPeer()
	peer.syncErr = errors.ErrUnsupported
	peer.AddClaim(Claim{Presentation: Presentation{LogNonce: 7}})
	require.Empty(t, peer.advanceClock(time.Second))
	peer.syncErr = nil
	require.True(t, peer.presentNonce(KindRequest, 7, 0).IsMatch)
}

func TestFloodCausesBoundedSyncs(t *testing.T) {
	const secondCount = 10
	for _, memberCount := range []int{1, 8} {
		peer := newTestPeer()
		for step := range uint64(1000 * secondCount) {
			// The members start at different times, so that their changes need different syncs.
			for member := range protocol.MemberID(min(memberCount, 1+int(step/60))) {
				peer.AddClaim(Claim{Presentation: Presentation{member, signer.MinLogNonce + step, KindAnnouncement}, Token: peer.getRegistration(member).token})
				require.LessOrEqual(t, len(peer.members[member].queue), maxQueuedClaimCount)
			}
			peer.advanceClock(time.Millisecond)
		}
		require.Greater(t, peer.syncCount, secondCount)
		require.LessOrEqual(t, peer.syncCount, 10*secondCount)
		require.LessOrEqual(t, peer.changeCount, memberCount*(2*secondCount+2))
	}
}
