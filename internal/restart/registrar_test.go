package restart

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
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
	ballots                [8]signer.LogMaximum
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

func (peer *testPeer) GetBallots(member protocol.MemberID) signer.LogMaximum {
	return peer.ballots[member]
}

func (peer *testPeer) SetBallots(member protocol.MemberID, ballots signer.LogMaximum) {
	peer.ballots[member], peer.isDirty = ballots, true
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

// presentClaim returns the response to a claim of member 0.
func (peer *testPeer) presentClaim(claim Claim) wire.NonceStatus {
	peer.AddClaim(claim)
	return peer.advanceClock(time.Second)[0].Status
}

func buildClaim(kind PresentationKind, instanceID, logNonce uint64) Claim {
	return Claim{Presentation: Presentation{LogNonce: logNonce, Kind: kind}, Claimant: wire.Claimant{InstanceID: instanceID}}
}

func (peer *testPeer) isRefused(kind PresentationKind, instanceID, logNonce uint64) bool {
	return peer.presentClaim(buildClaim(kind, instanceID, logNonce)).IsRefused
}

// setLinks links the given processes of member 0 under one key.
func (peer *testPeer) setLinks(instanceIDs ...uint64) {
	var links wire.LinkSet
	copy(links.ProcessIDs[:], instanceIDs)
	peer.SetLinks(peer.now, 0, links)
}

// A token is valid until the member's next fencing request or fresh announcement, or until the records are reloaded.
func TestRegistrarFollowsModel(t *testing.T) {
	peer, random := newTestPeer(), rand.New(rand.NewPCG(3, 4))
	tokens, validToken, expected, freshCount := []uint64{0}, uint64(0), signer.RecordEmpty, 0
	for range 2000 {
		claim := buildClaim([]PresentationKind{KindRequest, KindQuery, KindAnnouncement}[min(2, random.IntN(5))], 1, signer.MinLogNonce+random.Uint64N(3))
		claim.Token = tokens[max(0, len(tokens)-1-random.IntN(4))]
		modelled := claim.Presentation
		if claim.Kind == KindAnnouncement && claim.Token != 0 && claim.Token == validToken {
			modelled.Kind = KindFreshAnnouncement
			freshCount++
		}
		if modelled.Kind == KindRequest || modelled.Kind == KindFreshAnnouncement {
			validToken = 0
		}
		expected = modelled.UpdateRecord(expected).Record
		status := peer.presentClaim(claim)
		require.Equal(t, [2]uint64{expected, expected}, [2]uint64{peer.records[0], status.Record})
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

// The log nonces of a member's first process, and of another machine.
const firstLogNonce, secondLogNonce = 10, 20

func TestSecondProcessIsRefusedWhileFirstIsLinked(t *testing.T) {
	for name, endFirst := range map[string]func(*testPeer){
		"closed link": func(peer *testPeer) { peer.setLinks(3) },
		"halt":        func(peer *testPeer) { peer.ReleaseProcess(0, 2) },
	} {
		// The first process restarts after a floor, and links again before its old link closes.
		peer := newTestPeer()
		peer.setLinks(1)
		require.False(t, peer.isRefused(KindRequest, 1, firstLogNonce))
		peer.setLinks(1, 2)
		require.False(t, peer.isRefused(KindQuery, 2, firstLogNonce+1))
		peer.setLinks(2)
		peer.setLinks(2, 3)
		peer.ReleaseProcess(0, 3)
		for _, kind := range []PresentationKind{KindAnnouncement, KindQuery, KindRequest} {
			require.Equal(t, wire.NonceStatus{LogNonce: secondLogNonce, IsRefused: true}, peer.presentClaim(buildClaim(kind, 3, secondLogNonce)), name)
		}
		require.EqualValues(t, firstLogNonce+1, peer.presentClaim(buildClaim(KindQuery, 2, firstLogNonce+1)).Record, name)

		endFirst(peer)
		responses := peer.advanceClock(time.Second)
		require.Len(t, responses, 1, name)
		require.Equal(t, wire.NonceStatus{LogNonce: secondLogNonce}, responses[0].Status, name)
		require.Equal(t, signer.RecordUnknown, peer.records[0], name)
	}
}

// The record of a rebooted process matches nothing until its announcement, but it votes before that.
func TestFencingRequestMakesItsLinkTheOwner(t *testing.T) {
	for kind, expected := range map[PresentationKind]bool{KindQuery: false, KindRequest: true} {
		peer := newTestPeer()
		peer.records[0] = signer.RecordUnknown
		peer.setLinks(1, 2)
		require.False(t, peer.isRefused(kind, 1, firstLogNonce))
		require.Equal(t, expected, peer.isRefused(KindRequest, 2, secondLogNonce))
	}
}

func TestHaltedProcessEndsNoRecord(t *testing.T) {
	peer := newTestPeer()
	peer.setLinks(1, 2)
	require.False(t, peer.isRefused(KindQuery, 1, firstLogNonce))
	require.True(t, peer.isRefused(KindRequest, 2, secondLogNonce))
	peer.AddClaim(buildClaim(KindRequest, 2, secondLogNonce))
	peer.ReleaseProcess(0, 2)
	peer.setLinks(2)
	require.Empty(t, peer.advanceClock(time.Second))
	require.EqualValues(t, firstLogNonce, peer.records[0])
}

func TestHungNodeBlocksItsRebootedSignerOnlyUntilItMustRecover(t *testing.T) {
	for _, hasRemoteSigner := range []bool{false, true} {
		peer, first := newTestPeer(), buildClaim(KindQuery, 1, firstLogNonce)
		peer.setLinks(1)
		first.HasRemoteSigner = hasRemoteSigner
		peer.presentClaim(first)
		peer.ReloadRecords()
		peer.setLinks(1, 2)
		// Each new nonce waits for the whole duration.
		for _, logNonce := range []uint64{secondLogNonce, 2 * secondLogNonce} {
			peer.advanceClock(time.Minute)
			for range 1 + SilenceLimit/time.Second {
				require.True(t, peer.isRefused(KindRequest, 2, logNonce))
			}
		}
		require.Equal(t, !hasRemoteSigner, peer.isRefused(KindRequest, 2, 2*secondLogNonce))
	}
}

// The owner has renewed its link with its next key, or the other process has only that key.
func TestOnlyProcessWithoutKeysInOfficeIsNotRefused(t *testing.T) {
	for _, lacksKeys := range []bool{false, true} {
		peer, other := newTestPeer(), buildClaim(KindRequest, 2, secondLogNonce)
		peer.SetLinks(peer.now, 0, wire.LinkSet{ProcessIDs: [2]uint64{1, 2}, IdentityKeys: [2]protocol.PublicKey{{1}, {2}}})
		require.False(t, peer.isRefused(KindQuery, 1, firstLogNonce))
		other.LacksKeys = lacksKeys
		require.Equal(t, !lacksKeys, peer.presentClaim(other).IsRefused)
		require.False(t, peer.isRefused(KindAnnouncement, 1, firstLogNonce), "the other process must not lock out the voting one")

		other.LacksKeys = false
		require.True(t, peer.presentClaim(other).IsRefused)
		peer.ReleaseLink(0, 1)
		require.False(t, peer.advanceClock(time.Second)[0].Status.IsRefused)
	}
}

// The owner may be running behind a partition, so its successor gets a witness only after it must have begun a recovery.
func TestUnreachableOwnerBlocksAnotherNonceUntilItMustRecover(t *testing.T) {
	const minCloseDelay = 2500 * time.Millisecond
	for _, test := range []struct {
		unreachableID, logNonce uint64
		isHeld                  bool
	}{{1, secondLogNonce, true}, {0, secondLogNonce, false}, {1, firstLogNonce, false}} {
		peer := newTestPeer()
		peer.setLinks(1)
		require.False(t, peer.isRefused(KindQuery, 1, firstLogNonce))
		cutAt := peer.now
		peer.advanceClock(minCloseDelay)
		peer.setLinks()
		peer.SetLinks(peer.now, 0, wire.LinkSet{ProcessIDs: [2]uint64{2}, UnreachableID: test.unreachableID})
		require.Equal(t, test.isHeld, peer.isRefused(KindRequest, 2, test.logNonce))
		if test.isHeld {
			require.Empty(t, peer.advanceClock(cutAt+SilenceLimit-peer.now))
			require.False(t, peer.advanceClock(time.Second)[0].Status.IsRefused)
		}
	}
}

func TestRemoteSignerBlocksAnotherNonceAfterItsNodeHasEnded(t *testing.T) {
	for logNonce, isHeld := range map[uint64]bool{firstLogNonce: false, secondLogNonce: true} {
		peer, first := newTestPeer(), buildClaim(KindQuery, 1, firstLogNonce)
		peer.setLinks(1)
		first.HasRemoteSigner = true
		peer.presentClaim(first)
		closedAt := peer.now
		peer.setLinks(2)
		require.Equal(t, isHeld, peer.isRefused(KindRequest, 2, logNonce))
		require.Empty(t, peer.advanceClock(closedAt+SilenceLimit-time.Second-peer.now))
		require.Len(t, peer.advanceClock(time.Second), countFlag(isHeld))
	}
}

// A peer matches the first machine, and then loses its link by a reset. It is the second machine's witness before a liar supplies the last match.
func TestRevokedMatchReservesNoRoundOfSecondMachine(t *testing.T) {
	const firstLogNonce, secondLogNonce = 1 << 32, 2 << 32
	peer, first, second := newTestPeer(), newGenesisFence(4, &fakeLog{hasMarker: true}), newGenesisFence(4, new(fakeLog))
	lastRound, lie := ComputeLastReservedRound(first.state.Trust, 0, first.state.GetPosition()), protocol.Reservation{Ballot: 1, LastRound: math.MaxUint64}
	peer.setLinks(1)
	isMatch := signer.LogNonces{Current: firstLogNonce}.AcceptsRecord(peer.presentClaim(buildClaim(KindQuery, 1, firstLogNonce)).Record)
	first.AddReply(1, Reply{Round: 1, IsMatch: isMatch, Reservation: peer.ReserveRounds(0, firstLogNonce, lastRound)})

	peer.setLinks(2)
	request := buildClaim(KindRequest, 2, secondLogNonce)
	request.Ballot = 1
	require.False(t, peer.presentClaim(request).IsRefused)
	second.AddReply(1, Reply{Round: 1, IsWitness: true, Reservation: peer.ReserveRounds(0, secondLogNonce, lastRound)})
	second.AddReply(2, Reply{Round: 1, IsWitness: true, Reservation: lie})
	second.AddReply(3, Reply{Round: 1, IsWitness: true, Reservation: lie})
	require.True(t, second.HasWitnesses())
	second.TakeWitnessedHorizon()

	first.AddReply(2, Reply{Round: 1, IsMatch: true, Reservation: lie})
	first.UpdateConfirmation()
	require.Equal(t, LogConfirmed, first.GetLogState())
	require.Equal(t, lastRound, first.GetWindow().LastReserved.Round)
	first.AddReservation(1, peer.ReserveRounds(0, firstLogNonce, lastRound+10))
	for round := uint64(2); round < lastRound+10; round++ {
		position := signer.Position{Round: round}
		require.Equal(t, round <= lastRound, first.HasReservationFor(protocol.TypeSkip, position), "round=%d", round)
		require.Equal(t, round > lastRound, second.PermitsStatement(protocol.TypeSkip, position), "round=%d", round)
	}
}

func TestFailedSyncYieldsNoResponse(t *testing.T) {
	peer := newTestPeer()
	peer.syncErr = errors.ErrUnsupported
	peer.AddClaim(buildClaim(KindQuery, 1, firstLogNonce))
	require.Empty(t, peer.advanceClock(time.Second))
	peer.syncErr = nil
	require.EqualValues(t, firstLogNonce, peer.presentClaim(buildClaim(KindQuery, 1, firstLogNonce)).Record)
}

func TestFloodCausesBoundedSyncs(t *testing.T) {
	const secondCount = 10
	for _, memberCount := range []int{1, 8} {
		peer := newTestPeer()
		for step := range uint64(1000 * secondCount) {
			// The members start at different times, so that their changes need different syncs.
			for member := range protocol.MemberID(min(memberCount, 1+int(step/60))) {
				peer.AddClaim(Claim{Presentation: Presentation{Member: member, LogNonce: signer.MinLogNonce + step, Kind: KindAnnouncement}, Token: peer.getRegistration(member).token})
				require.LessOrEqual(t, len(peer.members[member].queue), maxQueuedClaimCount)
			}
			peer.advanceClock(time.Millisecond)
		}
		require.Greater(t, peer.syncCount, secondCount)
		require.LessOrEqual(t, peer.syncCount, 10*secondCount)
		require.LessOrEqual(t, peer.changeCount, memberCount*(2*secondCount+2))
	}
}

// The peer has restarted behind a broken route, so member 1 has presented nothing to this process.
func TestRelayedRenewalHasDurableBallots(t *testing.T) {
	const logNonce, rivalNonce = 1 << 40, 1 << 50
	peer := newTestPeer()
	peer.ballots[1] = signer.LogMaximum{LogNonce: rivalNonce, Value: 7}
	peer.AddRelay(1, Relay{ID: 2, LogNonce: logNonce, ExpiresAt: time.Minute})
	require.Empty(t, peer.TakeRenewals(peer.now, 10, 1, 0, 1))
	require.Empty(t, peer.advanceClock(time.Second))
	expected := Renewal{Member: 1, LogNonce: logNonce, Reservation: protocol.Reservation{RivalBallot: 7, LastRound: 10}, NeedsSignature: true}
	require.Equal(t, []Renewal{expected}, peer.TakeRenewals(peer.now, 10, 1, 0, 1))
	require.Zero(t, peer.changeCount)
}

func TestForgedRelayRequestKeepsPresentedNonce(t *testing.T) {
	const logNonce = 1 << 40
	for _, forgedNonce := range []uint64{1 << 50, logNonce + 1<<20 - 1} {
		peer := newTestPeer()
		entry := peer.getRegistration(1)
		entry.ownerNonce, entry.hasBallots = logNonce, true
		peer.AddRelay(1, Relay{ID: 2, LogNonce: logNonce, ExpiresAt: time.Minute})
		peer.AddRelay(1, Relay{ID: 3, LogNonce: forgedNonce, ExpiresAt: time.Minute})
		require.EqualValues(t, logNonce, peer.TakeRenewals(peer.now, 10, 1, 0, 1)[0].LogNonce)
	}
}

func TestRepeatedRelayRequestRepeatsRenewalAtBoundedRate(t *testing.T) {
	peer, renewalCount := newTestPeer(), 0
	for range 100 {
		peer.AddRelay(1, Relay{ID: 2, LogNonce: 1 << 40, ExpiresAt: time.Minute})
		peer.advanceClock(relayRepeatInterval / 20)
		renewalCount += len(peer.TakeRenewals(peer.now, 10, 1, 0, 1))
	}
	require.Equal(t, 5, renewalCount)
}

// Member 2 is an honest relay. The peer has restarted behind the broken route, and its record is of the present or an earlier boot of member 1.
func TestForgedRelayRequestsDisplaceNoHonestOne(t *testing.T) {
	const logNonce, earlierNonce, attemptCount = 1 << 40, 1 << 30, 60
	for record, minRenewalCount := range map[uint64]int{logNonce: attemptCount, earlierNonce: attemptCount / 6} {
		peer, renewalCount := newTestPeer(), 0
		peer.records[1] = record
		for index, namedNonce := range []uint64{logNonce, earlierNonce, 1 << 50, logNonce + 1<<20 - 1} {
			peer.AddRelay(1, Relay{ID: protocol.MemberID(2 + index), LogNonce: namedNonce, ExpiresAt: time.Minute})
		}
		peer.advanceClock(time.Second)
		for round := range uint64(attemptCount) {
			renewals := peer.TakeRenewals(peer.now, 10+round, 1, 0, 1)
			require.LessOrEqual(t, len(renewals), 2)
			renewalCount += countFlag(slices.ContainsFunc(renewals, func(renewal Renewal) bool { return renewal.LogNonce == logNonce }))
		}
		require.GreaterOrEqual(t, renewalCount, minRenewalCount, "record=%d", record)
		require.EqualValues(t, 2, peer.ListRelays(peer.now, 1)[0].ID)
	}
}
