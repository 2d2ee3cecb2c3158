package guard

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/signertest"
	"laketon.example/laketon/internal/wire"
)

type idList = []protocol.MemberID

// memberChange is one handover, which a member follows on two machines. Both start before it, and share the peers' records.
type memberChange struct {
	t            *testing.T
	before       *testnet.Network
	after        *testnet.Network
	certificates []*protocol.LeaderCertificate
	self         protocol.MemberID
	peerRecords  map[protocol.MemberID]uint64
}

func newMemberChange(t *testing.T, memberCount int, edit testnet.Edit, self protocol.MemberID) *memberChange {
	c := &memberChange{t: t, self: self, peerRecords: make(map[protocol.MemberID]uint64)}
	c.before = testnet.New(memberCount, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2})
	c.certificates, c.after = c.before.HandOver(edit, nil)
	return c
}

// listKeys returns the keys of both member sets, indexed by member id.
func (c *memberChange) listKeys() []*signer.OnlineKeys {
	keys := slices.Clone(c.before.Keys)
	for index, member := range c.after.Verifier.MemberSet.Members {
		if int(member.ID) == len(keys) {
			keys = append(keys, c.after.Keys[index])
		}
	}
	return keys
}

// restartMachine starts the guard of f in the genesis set, after the naming of the next one.
func (c *memberChange) restartMachine(f *fixture) {
	f.network.Keys = c.listKeys()[c.self:]
	f.restartGuard(nil)
	f.network.Keys = c.listKeys()
	require.NoError(c.t, f.AddChain(&wire.Chain{Commits: []protocol.LeaderCertificate{*c.certificates[0]}}))
	require.NoError(c.t, f.AddNamedSet(c.after.Verifier.MemberSet))
}

func (c *memberChange) startMachine(hasMarker bool) *fixture {
	network := *c.before
	network.Keys = c.listKeys()[c.self:]
	f := startFixtureInNetwork(c.t, &network)
	if f.peerRecords, f.instant.UnixNanos = c.peerRecords, testnet.StartTimeUnixMillis*1e6; !hasMarker {
		f.marker = signertest.Marker{}
	}
	c.restartMachine(f)
	return f
}

func (c *memberChange) followHandover(f *fixture) {
	network := *c.after
	network.Keys = c.listKeys()
	f.addHandover(c.certificates, &network)
}

// signSkipVote has f vote in its current round.
func (f *fixture) signSkipVote() error {
	require.NoError(f.t, f.setHorizon(0))
	_, err := f.SignStatement(f.buildAsked(protocol.TypeSkip, nil))
	return err
}

// In each case the second machine obtains its witnesses before the handover, and votes after it. The first machine then returns
// with its marker, and gets matches from the liars, from the members that the second never reached, and from the joiners.
func TestFormerMachineIsNotConfirmedAfterMemberChange(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount                int
		edit                       testnet.Edit
		self                       protocol.MemberID
		witnesses, liars, matching idList
	}{
		"removal of two":            {6, testnet.Edit{Leaving: idList{4, 5}}, 0, idList{1, 3, 4, 5}, idList{1}, idList{1, 2}},
		"replacement":               {4, testnet.Edit{Leaving: idList{3}, JoinCount: 1}, 0, idList{1, 2, 3}, idList{1}, idList{1, 4}},
		"replacement at 3f+3":       {6, testnet.Edit{Leaving: idList{5}, JoinCount: 1}, 0, idList{1, 3, 4, 5}, idList{1}, idList{1, 2, 6}},
		"admission that raises f":   {6, testnet.Edit{JoinCount: 1}, 0, idList{1, 2, 4, 5}, idList{1, 2}, idList{1, 2, 3, 6}},
		"liar and old disk at 3f+2": {4, testnet.Edit{JoinCount: 1}, 0, idList{1, 2, 3}, idList{1, 2}, idList{1, 2, 4}},
		"joiner with two machines":  {4, testnet.Edit{Leaving: idList{3}, JoinCount: 1}, 4, idList{1, 2, 3}, idList{1}, idList{0, 1}},
		"joiner with every witness": {4, testnet.Edit{Leaving: idList{3}, JoinCount: 1}, 4, idList{0, 1, 2, 3}, idList{1}, idList{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemberChange(t, test.memberCount, test.edit, test.self)
			first := c.startMachine(true)
			for member := range c.after.Verifier.MemberSet.NextMemberID {
				first.presentNonce(restart.KindFreshAnnouncement, member)
			}

			second := c.startMachine(false)
			second.addReports(test.witnesses...)
			c.followHandover(second)
			secondErr := second.signSkipVote()

			first.pauseGuard()
			c.followHandover(first)
			for _, liar := range test.liars {
				delete(c.peerRecords, liar)
			}
			first.addReports(test.matching...)
			require.True(t, first.log.MatchesMarker())
			require.False(t, first.signSkipVote() == nil && secondErr == nil, "the first machine signs, although its log lacks a vote of the second")
			require.Equal(t, len(test.witnesses) == 3 && test.self == 4, secondErr != nil, "only a joiner with q witnesses waits: err=%v", secondErr)
		})
	}
}

// No other machine has run, and the given members are a bare quorum with the one that was down at the handover.
func TestMemberThatMissedHandoverIsConfirmed(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		edit        testnet.Edit
		matching    idList
	}{
		"removal":   {5, testnet.Edit{Leaving: idList{4}}, idList{1, 2}},
		"admission": {5, testnet.Edit{JoinCount: 1}, idList{1, 2, 5}},
	} {
		c := newMemberChange(t, test.memberCount, test.edit, 0)
		f := c.startMachine(true)
		f.pauseGuard()
		c.followHandover(f)
		require.False(t, f.addReports(test.matching[1:]...), name)
		f.addReports(test.matching[0])
		require.Equal(t, restart.LogConfirmed, f.GetLogState(), name)
	}
}

// The member starts around the time of a replacement, and the outgoing set confirms its log. Members 1 and 4 are a bare quorum with it.
func TestConfirmationCountsUnlessItsSetHadRetired(t *testing.T) {
	for delay, expected := range map[time.Duration]restart.LogState{0: restart.LogConfirmed, time.Second: restart.LogUnconfirmed} {
		c := newMemberChange(t, 4, testnet.Edit{Leaving: idList{3}, JoinCount: 1}, 0)
		f := c.startMachine(true)
		f.instant.UnixNanos = time.UnixMilli(c.certificates[len(c.certificates)-1].Header.TimeUnixMillis).Add(delay).UnixNano()
		c.restartMachine(f)
		require.True(t, f.addReports(1, 3))
		c.followHandover(f)
		require.False(t, f.addReports(1), "the next set may have given another machine its witnesses")
		f.addReports(4)
		require.Equal(t, expected, f.GetLogState(), "delay=%s", delay)
	}
}

// Nobody lies, and the joiners have no ballot of the first signer. The second signer's compromised node requests a lower one from them.
func TestSignerTakesNoBallotOfEarlierSet(t *testing.T) {
	const firstBallot = 2
	for secondBallot, isSecondSigning := range map[uint64]bool{firstBallot - 1: false, restart.ComputeMinBallot(1): true} {
		c := newMemberChange(t, 4, testnet.Edit{Leaving: idList{1, 2, 3}, JoinCount: 3}, 0)
		first, second := c.startMachine(false), c.startMachine(false)
		first.addReservations(false, protocol.Reservation{Ballot: firstBallot, LastRound: 100}, 1, 2, 3)
		c.followHandover(first)
		c.followHandover(second)
		second.addReservations(false, protocol.Reservation{Ballot: secondBallot, LastRound: 100}, 4, 5, 6)
		first.addReservations(true, protocol.Reservation{RivalBallot: secondBallot, LastRound: 100}, 4, 5, 6)
		for range restart.CountReservedRounds(4) + 1 {
			skip := c.after.SignStatement(first.buildAsked(protocol.TypeSkip, nil).Statement, 1, 2, 3)
			for _, f := range []*fixture{first, second} {
				require.NoError(t, f.AddChain(&wire.Chain{Certificates: []wire.Certificate{{SignedStatement: *skip}}}))
			}
		}
		require.Equal(t, [2]bool{!isSecondSigning, isSecondSigning}, [2]bool{first.signSkipVote() == nil, second.signSkipVote() == nil}, "secondBallot=%d", secondBallot)
	}
}
