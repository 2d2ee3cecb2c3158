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

func (f *fixture) buildReport(member protocol.MemberID, round uint64) *protocol.RoundReport {
	report := &protocol.RoundReport{MemberSetHash: f.state.Verifier.MemberSetHash, Member: member, Nonce: f.restart.probe.Nonce, Round: round}
	report.Signature = f.network.Keys[member].SignIdentity(report.BuildMessage(f.state.Verifier.NetworkID))
	return report
}

func (f *fixture) addReports(members ...protocol.MemberID) (isComplete bool) {
	for _, member := range members {
		var err error
		isComplete, err = f.AddRoundReport(f.buildReport(member, f.state.Round))
		require.NoError(f.t, err)
	}
	return isComplete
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
	require.True(t, grant.Log.IsAwaitingWitnesses)
	require.False(t, f.addReports(1, 2, 2))
	understated := f.buildReport(3, position.Round+1)
	understated.Round--
	for index, report := range []*protocol.RoundReport{replayed, understated, f.buildReport(3, position.Round+1), f.buildReport(0, position.Round)} {
		_, err := f.AddRoundReport(report)
		require.ErrorIs(t, err, ErrRefused, "index=%d", index)
	}
	f.requireResult(ErrNoHorizon, skip)

	f.endRound(protocol.TypeCommit, lost.Header)
	require.True(t, f.addReports(3))
	f.advanceClocks(time.Second)
	for _, expected := range []error{signer.ErrStale, signer.ErrStale, nil} {
		f.requireResult(expected, f.buildAsked(protocol.TypePrepare, f.buildHeader(1)))
		f.requireResult(nil, f.buildAsked(protocol.TypeSkip, nil))
		f.endRound(protocol.TypeSkip, nil)
	}
}

func TestReceiptExcludesSkipVotesOfEarlierRounds(t *testing.T) {
	f, lost := loseCommitVote(t)
	leaf, header := protocol.NewNonceLeaf(f.restart.receiptNonce[:]), *lost.Header
	header.Round, header.StampsRoot = header.Round+1, leaf.ComputeHash()
	require.NoError(t, f.AddReceipt(&protocol.Receipt{Leaf: leaf, Paths: protocol.PathChain{{TreeSize: 1}}, Certificate: *f.network.CertifyHeader(&header, 1, 2, 3)}))
	f.requireResult(signer.ErrStale, f.buildAsked(protocol.TypeSkip, nil))
	f.endRound(protocol.TypeCommit, lost.Header)
	f.requireResult(nil, f.buildAsked(protocol.TypeSkip, nil))

	for range 4 {
		require.False(t, f.log.IsConfirmed(0))
		f.advanceClocks(time.Second)
		f.endRound(protocol.TypeCommit, f.buildHeader(1))
	}
	f.restartGuard(nil)
	require.False(t, f.BuildSummary().IsAwaitingWitnesses)
}

// Expected failure: this test passes while the conflict occurs (journal/bug-restored-snapshot.md).
func TestKnownIssueRestoredGuardSkipsUnwitnessedCommitVote(t *testing.T) {
	f, lost := loseCommitVote(t)
	require.True(t, f.addReports(1, 2, 3))
	signed, err := f.SignStatement(f.buildAsked(protocol.TypeSkip, nil))
	knownissue.RequireReproduced(t, err == nil && signed.Statement.ConflictsWith(&lost.Statement))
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

func TestNodeCannotUnderstateReportedRound(t *testing.T) {
	f := startVoting(t)
	expected := f.buildReport(0, f.state.Round)
	result, err := f.SignUnlogged(signer.UnloggedRequest{MemberSetHash: expected.MemberSetHash, RoundReport: f.buildReport(2, 1)})
	require.NoError(t, err)
	require.Equal(t, expected.Signature, result.Signature)
}

// Other members rely on a reported round being at least that of every logged vote.
func TestLoggedRoundIsRestoredOnceLostHandoversArrive(t *testing.T) {
	f := startVoting(t)
	f.followHandover()
	for range checkpointInterval {
		f.endRound(protocol.TypeSkip, nil)
		f.requireResult(nil, f.buildAsked(protocol.TypeSkip, nil))
	}
	expected := f.GetProgress()
	f.restartGuard(nil)
	checkpoint, _ := f.TakeCheckpoint()
	require.Nil(t, checkpoint)
	_, err := f.SignUnlogged(signer.UnloggedRequest{MemberSetHash: f.state.Verifier.MemberSetHash, RoundReport: new(protocol.RoundReport)})
	require.ErrorIs(t, err, signer.ErrStale)
	require.NoError(t, f.AddHandover(f.network.Trust.ListHandovers()[0]))
	require.Equal(t, expected, f.GetProgress())
	checkpoint, _ = f.TakeCheckpoint()
	require.NotNil(t, checkpoint)
}

func TestFloorConfirmsLogOnlyAcrossLaterHandover(t *testing.T) {
	for _, test := range []struct {
		delay      time.Duration
		floorRound uint64
		expected   error
	}{{0, 2, nil}, {time.Hour, 2, ErrNoHorizon}, {0, 8, ErrNoHorizon}} {
		f := startFixture(t)
		f.advanceClocks(test.delay - time.Hour)
		f.takeSnapshot()()
		require.NoError(t, f.log.RecordHorizon(signer.Position{Round: test.floorRound}))
		f.advanceClocks(time.Hour)
		f.restartGuard(nil)
		require.NoError(t, f.setHorizon(0))
		f.followHandover()
		f.requireResult(test.expected, f.buildAsked(protocol.TypeSkip, nil))
	}
}

// rebootBeforeJoin reboots the guard with empty vote logs and the keys of member self, and returns a handover that admits member 4.
func (f *fixture) rebootBeforeJoin(self int) (certificates []*protocol.LeaderCertificate, next *testnet.Network) {
	certificates, next = f.network.HandOver(testnet.Edit{JoinCount: 1}, nil)
	f.network.Keys = next.Keys[self:]
	for index := range f.files {
		f.files[index] = signertest.NewFile(nil)
		require.NoError(f.t, signer.InitializeLog(f.files[index], signer.Options{}))
	}
	f.takeSnapshot()()
	return certificates, next
}

func TestMemberAdmittedSinceStartNeedsOneReportLess(t *testing.T) {
	for _, test := range []struct {
		delay        time.Duration
		self         int
		minSetNumber uint32
		isComplete   bool
	}{{0, 4, 0, true}, {time.Hour, 4, 0, false}, {0, 0, 0, false}, {0, 4, 1, false}} {
		f := startFixture(t)
		f.minSetNumber = test.minSetNumber
		f.advanceClocks(test.delay - time.Hour)
		f.addHandover(f.rebootBeforeJoin(test.self))
		require.False(t, f.addReports(1, 2))
		require.Equal(t, test.isComplete, f.addReports(3), "%+v", test)
	}
}

// Expected failure: this test passes while the stall occurs (journal/bug-joining-signer-restart-stalls.md).
func TestKnownIssueJoiningSignerRestartStallsBareQuorum(t *testing.T) {
	// Members 1 to 3 and the joiner, member 4, are a bare quorum.
	joinBareQuorum := func(isRestarted bool) *fixture {
		f := startFixture(t)
		f.advanceClocks(-time.Hour)
		certificates, next := f.rebootBeforeJoin(4)
		// Each step is below pauseLimit.
		for f.instant.GetUnixMillis() < certificates[len(certificates)-1].Header.TimeUnixMillis {
			f.advanceClocks(100 * time.Millisecond)
			f.ReadClocks()
		}
		if isRestarted {
			f.restartGuard(nil)
		}
		f.addHandover(certificates, next)
		require.NoError(t, f.setHorizon(0))
		require.Equal(t, 4, f.state.Verifier.QuorumSize)
		f.addReports(1, 2, 3)
		return f
	}
	control := joinBareQuorum(false)
	control.requireResult(nil, control.buildAsked(protocol.TypeSkip, nil))

	f := joinBareQuorum(true)
	skip := f.buildAsked(protocol.TypeSkip, nil)
	_, err := f.SignStatement(skip)
	knownissue.RequireReproduced(t, errors.Is(err, ErrNoHorizon))
	require.True(t, f.addReports(0))
	f.requireResult(nil, skip)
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
			_, _ = f.AddRoundReport(f.buildReport(member, 1))
		}
		leaf, header := protocol.NewNonceLeaf(f.restart.receiptNonce[:]), f.buildHeader(1)
		header.StampsRoot = leaf.ComputeHash()
		receiptErr := f.AddReceipt(&protocol.Receipt{Leaf: leaf, Paths: protocol.PathChain{{TreeSize: 1}}, Certificate: *f.network.CertifyHeader(header, 1, 2, 3)})
		require.Equal(t, !isLost, f.BuildSummary().IsAwaitingWitnesses, "a horizon would become a floor, which confirms the log")
		f.followHandover()
		_ = f.setHorizon(0) // A lost log refuses it.
		_, err := f.SignStatement(f.buildAsked(protocol.TypeSkip, nil))
		require.Error(t, err, "isLost=%t", isLost)
		require.ErrorIs(t, receiptErr, signer.ErrStale)
	}
}
