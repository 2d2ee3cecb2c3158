package guard

import (
	"math"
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

// takeSnapshot returns a function that reboots the guard on its present vote log, and claims the lowest horizon.
func (f *fixture) takeSnapshot() (restore func()) {
	files := [2]*signertest.File{signertest.NewFile(f.files[0].GetContent()), signertest.NewFile(f.files[1].GetContent())}
	return func() {
		f.files, f.marker = files, signertest.Marker{}
		f.restartGuard(nil)
		require.NoError(f.t, f.setHorizon(0))
	}
}

// buildReport returns the response of member to the guard's fencing request. Its reservation limits nothing, so that the other rules decide.
func (f *fixture) buildReport(member protocol.MemberID, round uint64) *protocol.RoundReport {
	report := &protocol.RoundReport{
		MemberSetHash: f.state.Verifier.MemberSetHash, Member: member, Requester: f.self, Nonce: f.restart.probe.Nonce, Round: round,
		LogNonce: f.log.GetLogNonce(), Record: f.presentNonce(restart.KindRequest, member), IsFencing: true,
		Reservation: protocol.Reservation{Ballot: restart.ComputeMinBallot(f.state.Verifier.MemberSet.Number), LastRound: math.MaxUint32},
	}
	report.Signature = f.network.Keys[member].SignIdentity(report.BuildMessage(f.state.Verifier.NetworkID))
	return report
}

// presentNonce returns the record of the last of members.
func (f *fixture) presentNonce(kind restart.PresentationKind, members ...protocol.MemberID) uint64 {
	for _, member := range members {
		record, isStored := f.peerRecords[member]
		if !isStored {
			record = signer.RecordEmpty
		}
		f.peerRecords[member] = restart.Presentation{LogNonce: f.log.GetLogNonce(), Kind: kind}.UpdateRecord(record).Record
	}
	return f.peerRecords[members[len(members)-1]]
}

func (f *fixture) addReports(members ...protocol.MemberID) (isComplete bool) {
	for _, member := range members {
		require.NoError(f.t, f.AddRoundReport(f.buildReport(member, f.state.Round)))
	}
	return f.GetLogState() != restart.LogUnconfirmed
}

// loseCommitVote returns a restored guard in the round of a commit vote that its log has lost.
func loseCommitVote(t *testing.T) (f *fixture, lost signer.Request) {
	f = startVoting(t)
	lost = f.buildAsked(protocol.TypeCommit, f.buildHeader(1))
	f.requireResult(nil, f.buildAsked(protocol.TypePrepare, lost.Header))
	restore := f.takeSnapshot()
	f.endRound(protocol.TypePrepare, lost.Header)
	f.requireResult(nil, lost)
	restore()
	require.Equal(t, lost.Statement.Round, f.state.Round)
	return f, lost
}

func TestRestoredGuardTakesNoHorizonOnNodesWord(t *testing.T) {
	f, lost := loseCommitVote(t)
	skip, position := f.buildAsked(protocol.TypeSkip, nil), f.state.GetPosition()
	f.requireResult(ErrNoHorizon, skip)
	require.NoError(t, f.SetHorizon(f.restart.probe.Nonce, position, signer.Position{Round: 1}))

	replayed := f.buildReport(3, position.Round)
	grant, err := f.BeginLease()
	require.NoError(t, err)
	require.Equal(t, restart.LogUnconfirmed, grant.LogState)
	require.False(t, f.addReports(1, 2, 2))
	understated := f.buildReport(3, position.Round+1)
	understated.Round--
	flipped, foreign := f.buildReport(3, position.Round), f.buildReport(3, position.Round)
	flipped.Record++
	foreign.LogNonce++
	foreign.Signature = f.network.Keys[3].SignIdentity(foreign.BuildMessage(f.state.Verifier.NetworkID))
	for index, report := range []*protocol.RoundReport{replayed, understated, flipped, foreign, f.buildReport(3, position.Round+1), f.buildReport(0, position.Round)} {
		require.ErrorIs(t, f.AddRoundReport(report), ErrRefused, "index=%d", index)
	}
	f.requireResult(ErrNoHorizon, skip)

	f.endRound(protocol.TypeCommit, lost.Header)
	require.True(t, f.addReports(3))
	f.advanceClocks(time.Second)
	for _, expected := range []struct{ prepare, skip error }{{signer.ErrStale, signer.ErrStale}, {signer.ErrStale, nil}, {nil, nil}} {
		f.requireResult(expected.prepare, f.buildAsked(protocol.TypePrepare, f.buildHeader(1)))
		f.requireResult(expected.skip, f.buildAsked(protocol.TypeSkip, nil))
		f.requireResult(nil, f.buildAsked(protocol.TypeAbstain, nil))
		f.endRound(protocol.TypeSkip, nil)
	}
}

// A receipt ends no record of a former machine's nonce.
func TestReceiptDoesNotReplaceReports(t *testing.T) {
	f, lost := loseCommitVote(t)
	leaf, header := protocol.NewNonceLeaf(f.restart.receiptNonce[:]), *lost.Header
	header.Round, header.StampsRoot = header.Round+1, leaf.ComputeHash()
	require.NoError(t, f.AddReceipt(&protocol.Receipt{Leaf: leaf, Paths: protocol.PathChain{{TreeSize: 1}}, Certificate: *f.network.CertifyHeader(&header, 1, 2, 3)}))
	f.requireResult(ErrNoHorizon, f.buildAsked(protocol.TypeSkip, nil))
	f.endRound(protocol.TypeCommit, lost.Header)
	f.requireResult(ErrNoHorizon, f.buildAsked(protocol.TypeSkip, nil))
	require.True(t, f.addReports(1, 2, 3))

	for range 4 {
		require.False(t, f.log.MatchesMarker())
		f.advanceClocks(time.Second)
		f.endRound(protocol.TypeCommit, f.buildHeader(1))
	}
	require.Equal(t, restart.LogConfirmed, f.GetLogState())
	f.presentNonce(restart.KindFreshAnnouncement, 1, 2)
	f.restartGuard(nil)
	require.False(t, f.addReports(1))
	require.True(t, f.addReports(2))
}

func TestRestoredGuardAbstainsAfterUnwitnessedCommitVote(t *testing.T) {
	f, lost := loseCommitVote(t)
	require.True(t, f.addReports(1, 2, 3))
	skip := f.buildAsked(protocol.TypeSkip, nil)
	require.True(t, skip.Statement.ConflictsWith(&lost.Statement))
	f.requireResult(signer.ErrStale, skip)
	f.requireResult(nil, f.buildAsked(protocol.TypeAbstain, nil))
}

func TestIncompleteLogAbstainsWithReportsAlone(t *testing.T) {
	for isLost, expected := range map[bool]error{false: ErrNoHorizon, true: signer.ErrLogLost} {
		f := startFixture(t)
		f.takeSnapshot()()
		if isLost {
			f.files = [2]*signertest.File{signertest.NewFile(nil), signertest.NewFile(nil)}
		}
		f.restartGuard(nil)
		abstention := f.buildAsked(protocol.TypeAbstain, nil)
		require.False(t, f.addReports(1, 2))
		f.requireResult(ErrNoHorizon, abstention)
		require.True(t, f.addReports(3))
		f.requireResult(expected, f.buildAsked(protocol.TypeSkip, nil))
		f.requireResult(nil, abstention)
	}
}

func (f *fixture) followHandover() {
	f.addHandover(f.network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil))
}

func (f *fixture) addHandover(certificates []*protocol.LeaderCertificate, next *testnet.Network) {
	require.NoError(f.t, f.AddHandover(f.network.Trust.ListHandovers()[0]))
	chain := new(wire.Chain)
	for _, certificate := range certificates {
		chain.Commits = append(chain.Commits, *certificate)
	}
	require.NoError(f.t, f.AddChain(chain))
	f.network = next
}

func TestWitnessesCountOnlyAcrossLaterHandover(t *testing.T) {
	for startDelay, expected := range map[time.Duration]error{0: nil, time.Hour: ErrNoHorizon} {
		f := startFixture(t)
		f.instant.UnixNanos = time.UnixMilli(testnet.StartTimeUnixMillis).Add(startDelay).UnixNano()
		f.takeSnapshot()()
		require.True(t, f.addReports(1, 2, 3))
		f.followHandover()
		f.requireResult(expected, f.buildAsked(protocol.TypeSkip, nil))
	}
}

func TestGuardSignsNothingBelowStoredSetNumber(t *testing.T) {
	f := startFixture(t)
	f.minSetNumber = 1
	f.restartGuard(nil)
	f.passHorizon()
	f.requireResult(signer.ErrStale, f.buildAsked(protocol.TypeSkip, nil))
}

func TestNodeCannotFalsifyReport(t *testing.T) {
	f := startVoting(t)
	for _, test := range []struct{ logNonce, record uint64 }{{7, 8}, {20, signer.RecordUnknown}} {
		logNonce := test.logNonce
		expected := protocol.RoundReport{MemberSetHash: f.state.Verifier.MemberSetHash, Requester: 2, Round: f.state.Round, LogNonce: logNonce, Record: test.record, IsFencing: true}
		asked := signer.UnloggedRequest{MemberSetHash: expected.MemberSetHash, RoundReport: &protocol.RoundReport{Member: 3, Requester: 2, Round: 1, LogNonce: logNonce, Record: logNonce, IsFencing: true}}
		_, err := f.SignUnlogged(asked)
		require.ErrorIs(t, err, signer.ErrStale, "the request has not reached the records")
		_, err = f.RecordPresentations([]restart.Presentation{{Member: 2, LogNonce: logNonce}})
		require.NoError(t, err)
		result, err := f.SignUnlogged(asked)
		require.NoError(t, err)
		require.Equal(t, f.network.Keys[0].SignIdentity(expected.BuildMessage(f.state.Verifier.NetworkID)), result.Signature)
	}
	_, err := f.RecordPresentations([]restart.Presentation{{Member: 1 << 30, LogNonce: 7}})
	require.ErrorIs(t, err, ErrRefused)
}

// Other members rely on a reported round being at least that of every logged vote.
func TestLoggedRoundIsRestoredOnceLostHandoversArrive(t *testing.T) {
	f := startVoting(t)
	f.followHandover()
	require.True(t, f.addReports(1, 2))
	for range checkpointInterval {
		f.endRound(protocol.TypeSkip, nil)
		f.requireResult(nil, f.buildAsked(protocol.TypeSkip, nil))
	}
	expected := f.GetProgress()
	f.restartGuard(nil)
	checkpoint, _ := f.TakeCheckpoint()
	require.Nil(t, checkpoint)
	_, err := f.RecordPresentations(nil)
	require.NoError(t, err)
	_, err = f.SignUnlogged(signer.UnloggedRequest{MemberSetHash: f.state.Verifier.MemberSetHash, RoundReport: new(protocol.RoundReport)})
	require.ErrorIs(t, err, signer.ErrStale)
	require.NoError(t, f.AddHandover(f.network.Trust.ListHandovers()[0]))
	require.Equal(t, expected, f.GetProgress())
	checkpoint, _ = f.TakeCheckpoint()
	require.NotNil(t, checkpoint)
}

func TestMatchesConfirmLogOnlyAcrossLaterHandover(t *testing.T) {
	for _, test := range []struct {
		delay      time.Duration
		floorRound uint64
		expected   error
	}{{0, 2, nil}, {time.Hour, 2, ErrNoHorizon}, {0, 8, ErrNoHorizon}} {
		f := startFixture(t)
		f.advanceClocks(test.delay - time.Hour)
		f.takeSnapshot()()
		f.log.SetBallot(1, signer.Position{})
		require.NoError(t, f.log.RecordHorizon(signer.Position{Round: test.floorRound}))
		f.restartGuard(nil)
		require.True(t, f.addReports(1, 2))
		require.NoError(t, f.setHorizon(0))
		f.followHandover()
		f.requireResult(test.expected, f.buildAsked(protocol.TypeSkip, nil))
	}
}

// Members 1 to 3 and the joiner, member 4, are a bare quorum. The joiner's signer has no marker from keygen.
func TestJoiningSignerRestartsInBareQuorum(t *testing.T) {
	for _, isConfirmedEarly := range []bool{true, false} {
		f := startFixture(t)
		certificates, next := f.network.HandOver(testnet.Edit{JoinCount: 1}, nil)
		currentKeys := f.network.Keys
		f.network.Keys, f.marker = next.Keys[4:], signertest.Marker{}
		for index := range f.files {
			f.files[index] = signertest.NewFile(nil)
			require.NoError(t, signer.InitializeLog(f.files[index], signer.Options{}))
		}
		f.restartGuard(nil)
		require.ErrorIs(t, f.AddNamedSet(next.Verifier.MemberSet), signer.ErrStale, "no certificate names the set")
		if isConfirmedEarly {
			addBatch := func(index int) {
				require.NoError(t, f.AddChain(&wire.Chain{Commits: []protocol.LeaderCertificate{*certificates[index]}}))
			}
			index := 0
			for ; f.AddNamedSet(next.Verifier.MemberSet) != nil; index++ {
				addBatch(index)
			}
			f.network.Keys = currentKeys
			require.False(t, f.addReports(1, 2, 3))
			require.True(t, f.addReports(0))
			for ; index < len(certificates)-1; index++ {
				addBatch(index)
			}
			require.Equal(t, restart.LogConfirmed, f.GetLogState())
		}
		f.network.Keys = next.Keys[4:]
		f.restartGuard(nil)
		f.addHandover(certificates, next)
		require.NoError(t, f.setHorizon(0))
		require.Equal(t, 4, f.state.Verifier.QuorumSize)
		require.Equal(t, isConfirmedEarly, f.addReports(1, 2, 3))
		_, err := f.SignStatement(f.buildAsked(protocol.TypeSkip, nil))
		require.Equal(t, isConfirmedEarly, err == nil, "err=%v", err)
	}
}

// Holders of retired keys replay a rotation, so that a handover with a new time leads to the genuine next set.
func TestRedatedHandoverCarriesNoHorizonFromRetiredSet(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		f := startFixture(t)
		f.minSetNumber, f.marker = 1, signertest.Marker{}
		if isLost {
			f.files = [2]*signertest.File{signertest.NewFile(nil), signertest.NewFile(nil)}
		}
		f.advanceClocks(-time.Hour)
		f.restartGuard(nil)
		for member := range protocol.MemberID(4) {
			_ = f.AddRoundReport(f.buildReport(member, 1))
		}
		leaf, header := protocol.NewNonceLeaf(f.restart.receiptNonce[:]), f.buildHeader(1)
		header.StampsRoot = leaf.ComputeHash()
		receiptErr := f.AddReceipt(&protocol.Receipt{Leaf: leaf, Paths: protocol.PathChain{{TreeSize: 1}}, Certificate: *f.network.CertifyHeader(header, 1, 2, 3)})
		require.Equal(t, restart.LogUnconfirmed, f.GetLogState(), "a horizon would become a floor, which confirms the log")
		f.followHandover()
		_ = f.setHorizon(0) // A lost log refuses it.
		_, err := f.SignStatement(f.buildAsked(protocol.TypeSkip, nil))
		require.Error(t, err, "isLost=%t", isLost)
		require.ErrorIs(t, receiptErr, signer.ErrStale)
	}
}

func TestOnlyPauseMakesOutdatedReportRenewGrant(t *testing.T) {
	f, _ := loseCommitVote(t)
	report := f.buildReport(1, f.state.Round)
	_, err := f.BeginLease()
	require.NoError(t, err)
	require.ErrorIs(t, f.AddRoundReport(report), ErrRefused)
	f.forgetHorizon()
	require.ErrorIs(t, f.AddRoundReport(report), ErrNoHorizon)
}
