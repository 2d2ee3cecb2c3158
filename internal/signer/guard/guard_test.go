package guard

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/signertest"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// fixture is the guard of member 0 of four, with the keys of all.
type fixture struct {
	*Guard
	t                     *testing.T
	network               *testnet.Network
	files                 [2]*signertest.File
	marker                signertest.Marker
	nonceFile, ballotFile signertest.File
	// peerRecords holds the other members' records of this one. A missing record is empty.
	peerRecords  map[protocol.MemberID]uint64
	minSetNumber uint32
	isPipelined  bool
	instant      local.Instant
}

// startFixture returns a guard in round 1, without a horizon.
func startFixture(t *testing.T) *fixture {
	return startFixtureWithParameters(t, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2})
}

func startFixtureWithParameters(t *testing.T, parameters protocol.Parameters) *fixture {
	return startFixtureInNetwork(t, testnet.New(4, 1, parameters))
}

// startFixtureInNetwork returns the guard of network.Keys[0].
func startFixtureInNetwork(t *testing.T, network *testnet.Network) *fixture {
	f := &fixture{t: t, network: network}
	f.peerRecords = make(map[protocol.MemberID]uint64)
	f.instant.UnixNanos = time.UnixMilli(testnet.StartTimeUnixMillis).Add(time.Hour).UnixNano()
	for index := range f.files {
		f.files[index] = signertest.NewFile(nil)
		require.NoError(t, signer.InitializeLog(f.files[index], signer.Options{}))
	}
	require.NoError(t, signer.InitializeMarker(&f.marker))
	f.restartGuard(nil)
	return f
}

// startVoting returns a guard in round 3, above its horizon.
func startVoting(t *testing.T) *fixture {
	f := startFixture(t)
	f.passHorizon()
	return f
}

func (f *fixture) restartGuard(checkpoint []byte) {
	trust, err := protocol.NewTrustStore(f.network.Genesis)
	require.NoError(f.t, err)
	f.Guard, err = New(Config{
		Keyring: NewKeyring(trust, f.network.Keys[:1]), SyncHandovers: func() error { return nil }, Checkpoint: checkpoint,
		ReadClocks: func() local.Instant { return f.instant }, IsPipelined: f.isPipelined,
		OpenLog: func(options signer.Options) (*signer.Signer, error) {
			options.Marker, options.MinSetNumber, options.NonceFile, options.BallotFile = &f.marker, f.minSetNumber, &f.nonceFile, &f.ballotFile
			return signer.Open(f.network.Verifier.NetworkID, nil, [2]signer.File{f.files[0], f.files[1]}, options)
		},
	})
	require.NoError(f.t, err)
}

func (f *fixture) setHorizon(lead uint64) error {
	horizon := f.state.GetPosition()
	horizon.Round += lead
	return f.SetHorizon(f.restart.probe.Nonce, horizon, signer.Position{})
}

func (f *fixture) passHorizon() {
	f.addReports(1, 2)
	require.NoError(f.t, f.setHorizon(1))
	f.endRound(protocol.TypeSkip, nil)
	f.endRound(protocol.TypeSkip, nil)
}

func (f *fixture) advanceClocks(duration time.Duration) {
	f.instant = local.Instant{Monotonic: f.instant.Monotonic + duration, UnixNanos: f.instant.UnixNanos + int64(duration)}
}

// buildHeader returns a valid new header of the current round.
func (f *fixture) buildHeader(leader protocol.MemberID) *protocol.Header {
	s := f.state
	claim := protocol.TicketClaim{Member: leader, Proof: f.network.Keys[leader].ProveTicket(s.Verifier.BuildTicketInput(s.Child.Seed, s.Child.Batch))}
	header := s.DeriveHeader(verify.CheckTicket(s.Verifier, s.Child.Seed, s.Child.Batch, claim))
	header.TimeUnixMillis = f.instant.GetUnixMillis()
	return &header
}

// buildAsked returns a request of the current round, with the coordinator's signature of header.
func (f *fixture) buildAsked(statementType protocol.StatementType, header *protocol.Header) signer.Request {
	if statementType.SkipsRound() {
		return signer.Request{Statement: f.state.BuildStatement(statementType, protocol.Hash{})}
	}
	proposal := f.network.SignStatement(f.state.BuildStatement(protocol.TypeProposal, header.ComputeHash()), int(f.state.GetCoordinator(f.state.Round)))
	return signer.Request{Statement: f.state.BuildStatement(statementType, header.ComputeHash()), Header: header, HeaderSignature: proposal.Signature}
}

func (f *fixture) addCertificate(statement protocol.Statement, header *protocol.Header, signerIndexes ...int) error {
	return f.AddChain(&wire.Chain{Certificates: []wire.Certificate{{SignedStatement: *f.network.SignStatement(statement, signerIndexes...), Header: header}}})
}

func (f *fixture) endRound(statementType protocol.StatementType, header *protocol.Header) {
	require.NoError(f.t, f.addCertificate(f.buildAsked(statementType, header).Statement, header, 1, 2, 3))
}

func (f *fixture) requireResult(expected error, asked signer.Request) {
	f.t.Helper()
	_, err := f.SignStatement(asked)
	require.ErrorIs(f.t, err, expected)
}

func TestFalsePositionAndAttachmentAreIgnored(t *testing.T) {
	f := startVoting(t)
	first, second := f.buildAsked(protocol.TypePrepare, f.buildHeader(1)), f.buildAsked(protocol.TypePrepare, f.buildHeader(2))
	first.Position, first.Attachment, second.Position = signer.Position{SetNumber: 7, Round: 3}, []byte("no chain"), signer.Position{SetNumber: 8, Round: 3}
	signed, err := f.SignStatement(first)
	require.NoError(t, err)
	require.Equal(t, signer.Position{Round: 3}, signed.Position)
	f.requireResult(signer.ErrConflict, second)
	f.restartGuard(nil)
	require.Equal(t, wire.Progress{Round: 3}, f.GetProgress())
	require.Equal(t, first.Statement.HeaderHash, f.BuildChain(0).Prepared.ComputeHash())
	f.requireResult(nil, signer.Request{Statement: first.Statement})
}

func TestOnlyValidCertificateMovesRound(t *testing.T) {
	f := startVoting(t)
	current, future := f.buildAsked(protocol.TypeSkip, nil), f.buildAsked(protocol.TypeSkip, nil)
	future.Statement.Round++
	f.requireResult(ErrRefused, future)
	require.ErrorIs(t, f.addCertificate(current.Statement, nil, 1, 2), ErrRefused)
	mismatched := f.network.SignStatement(future.Statement, 1, 2, 3)
	mismatched.Round--
	require.ErrorIs(t, f.AddChain(&wire.Chain{Certificates: []wire.Certificate{{SignedStatement: *mismatched}}}), ErrRefused)
	require.Equal(t, wire.Progress{Round: 3}, f.GetProgress())
	f.endRound(protocol.TypeSkip, nil)
	f.requireResult(signer.ErrStale, current)
	f.requireResult(nil, future)
}

func TestPrepareNeedsValidChildFromCoordinator(t *testing.T) {
	f := startVoting(t)
	for _, editHeader := range []func(*protocol.Header){
		func(header *protocol.Header) { header.ParentHash[0]++ },
		func(header *protocol.Header) { header.Batch++ },
		func(header *protocol.Header) { header.Round-- },
		func(header *protocol.Header) { header.Leader++ },
		func(header *protocol.Header) { header.SeedMix[0]++ },
		func(header *protocol.Header) { header.HistoryRoot[0]++ },
	} {
		header := f.buildHeader(1)
		editHeader(header)
		f.requireResult(ErrRefused, f.buildAsked(protocol.TypePrepare, header))
	}
	valid := f.buildAsked(protocol.TypePrepare, f.buildHeader(1))
	f.requireResult(ErrRefused, signer.Request{Statement: valid.Statement, Header: valid.Header})
	f.requireResult(ErrRefused, signer.Request{Statement: valid.Statement, HeaderSignature: valid.HeaderSignature})
	f.requireResult(ErrRefused, signer.Request{Statement: valid.Statement, HeaderSignature: valid.HeaderSignature, Header: f.buildHeader(2)})
	f.requireResult(nil, valid)
}

func TestPreparedHeaderIsRepeatedUntilItsRoundIsSkipped(t *testing.T) {
	f := startVoting(t)
	prepared, skip := f.buildHeader(1), f.buildAsked(protocol.TypeSkip, nil)
	f.endRound(protocol.TypePrepare, prepared)
	f.advanceClocks(2 * time.Second)
	f.requireResult(ErrRefused, f.buildAsked(protocol.TypePrepare, f.buildHeader(2)))
	f.requireResult(nil, f.buildAsked(protocol.TypePrepare, prepared))
	f.endRound(protocol.TypeSkip, nil)
	f.requireResult(ErrRefused, f.buildAsked(protocol.TypePrepare, f.buildHeader(2)))
	require.NoError(t, f.addCertificate(skip.Statement, nil, 1, 2, 3))
	f.requireResult(nil, f.buildAsked(protocol.TypePrepare, f.buildHeader(2)))
}

func TestCommitNeedsPrepareCertificateOfItsHeader(t *testing.T) {
	f := startVoting(t)
	commit, other := f.buildAsked(protocol.TypeCommit, f.buildHeader(1)), f.buildAsked(protocol.TypeCommit, f.buildHeader(2))
	f.requireResult(ErrRefused, commit)
	f.endRound(protocol.TypePrepare, commit.Header)
	f.requireResult(ErrRefused, other)
	f.requireResult(nil, commit)
}

func TestOnlyCoordinatorProposes(t *testing.T) {
	f := startVoting(t)
	for range 4 {
		if f.state.GetCoordinator(f.state.Round) == 0 {
			f.requireResult(nil, f.buildAsked(protocol.TypeProposal, f.buildHeader(1)))
			f.requireResult(signer.ErrConflict, f.buildAsked(protocol.TypeProposal, f.buildHeader(2)))
		} else {
			f.requireResult(ErrRefused, f.buildAsked(protocol.TypeProposal, f.buildHeader(1)))
		}
		f.endRound(protocol.TypeSkip, nil)
	}
	require.EqualValues(t, 1, f.log.GetSequence())
}

func TestSealNeedsOwnLeaderCertificate(t *testing.T) {
	f := startVoting(t)
	for leader, expected := range []error{nil, ErrRefused} {
		header := f.buildHeader(protocol.MemberID(leader))
		seal := signer.Request{Statement: header.BuildSealStatement(protocol.Hash{1})}
		f.requireResult(ErrRefused, seal)
		f.endRound(protocol.TypeCommit, header)
		f.requireResult(expected, seal)
		seal.Statement.HeaderHash[0]++
		f.requireResult(ErrRefused, seal)
		f.advanceClocks(time.Second)
	}
}

func TestHeaderTimeIsCheckedOnOwnClock(t *testing.T) {
	for offsetMillis, expected := range map[int64]error{-251: ErrRefused, -250: nil, 250: nil, 251: ErrRefused} {
		f := startVoting(t)
		header := f.buildHeader(1)
		header.TimeUnixMillis += offsetMillis
		f.requireResult(expected, f.buildAsked(protocol.TypePrepare, header))
	}
	f := startVoting(t)
	audited := f.buildAsked(protocol.TypePrepare, f.buildHeader(1))
	f.NoteProposal(audited.Statement.HeaderHash)
	f.advanceClocks(time.Second)
	f.requireResult(nil, audited)
}

func TestUnloggedStatementsAreBuiltFromOwnState(t *testing.T) {
	f := startVoting(t)
	setHash, seed := f.state.Verifier.MemberSetHash, f.state.Child.Seed
	anchor := signer.UnloggedRequest{MemberSetHash: setHash, Anchor: &protocol.Anchor{Member: 2, Round: 4, Batch: 1, TimeUnixMillis: 5}}
	result, err := f.SignUnlogged(anchor)
	require.NoError(t, err)
	expected := &protocol.Anchor{Round: 4, Batch: 1, TimeUnixMillis: f.instant.GetUnixMillis()}
	require.Equal(t, expected, result.Anchor)
	require.True(t, f.state.Verifier.VerifyIdentitySignature(0, expected.BuildMessage(f.state.Verifier.NetworkID, setHash), result.Signature))
	_, err = f.SignUnlogged(signer.UnloggedRequest{MemberSetHash: setHash, Ticket: &signer.TicketInput{Seed: seed, Batch: 3}})
	require.NoError(t, err)
	for index, asked := range []signer.UnloggedRequest{
		{Anchor: &protocol.Anchor{Round: 5, Batch: 1}},
		{Anchor: &protocol.Anchor{Round: 3, Batch: 2}},
		{Ticket: &signer.TicketInput{Seed: seed, Batch: 4}},
		{Ticket: &signer.TicketInput{Batch: 1}},
		{Complaint: &protocol.Complaint{MemberSetHash: setHash, Round: 4}},
		{ProbeAnswer: &wire.ProbeAnswer{IsVoting: true}},
	} {
		asked.MemberSetHash = setHash
		_, err := f.SignUnlogged(asked)
		require.Error(t, err, "index=%d", index)
	}

	f.instant.UnixNanos += int64(time.Hour)
	_, err = f.SignUnlogged(anchor)
	require.ErrorIs(t, err, ErrClockStepped)
	f.passHorizon()
	f.requireResult(ErrClockStepped, f.buildAsked(protocol.TypePrepare, f.buildHeader(1)))
}

func TestHorizonIsBoundedAndAllowsOnlySkipVotes(t *testing.T) {
	f := startFixture(t)
	f.requireResult(ErrNoHorizon, f.buildAsked(protocol.TypeSkip, nil))
	require.ErrorIs(t, f.setHorizon(2), ErrRefused)
	for _, positions := range [][2]signer.Position{{}, {{SetNumber: 1, Round: 1}}, {{Round: 2}, {Round: 3}}} {
		require.ErrorIs(t, f.SetHorizon(f.restart.probe.Nonce, positions[0], positions[1]), ErrRefused)
	}
	require.NoError(t, f.setHorizon(1))
	f.requireResult(ErrNoHorizon, f.buildAsked(protocol.TypeSkip, nil))
	require.True(t, f.addReports(1, 2))
	f.requireResult(nil, f.buildAsked(protocol.TypeSkip, nil))
	f.endRound(protocol.TypeSkip, nil)
	commit := f.buildAsked(protocol.TypeCommit, f.buildHeader(1))
	f.requireResult(ErrRefused, f.buildAsked(protocol.TypePrepare, commit.Header))
	f.endRound(protocol.TypePrepare, commit.Header)
	f.requireResult(ErrRefused, commit)
}

func TestHorizonOutlastsLeaseButNotPause(t *testing.T) {
	f := startVoting(t)
	f.advanceClocks(restart.PauseLimit)
	grant, err := f.BeginLease()
	require.NoError(t, err)
	require.Equal(t, &signer.Position{Round: 2}, grant.Horizon)
	f.advanceClocks(restart.PauseLimit + 1)
	f.requireResult(ErrNoHorizon, f.buildAsked(protocol.TypeSkip, nil))
	require.ErrorIs(t, f.SetHorizon(grant.Probe.Nonce, signer.Position{Round: 4}, signer.Position{}), ErrNoHorizon)
}

func TestHandoverIsVerifiedAndRetiresItsSet(t *testing.T) {
	f := startVoting(t)
	retired := f.buildAsked(protocol.TypeSkip, nil)
	chain, _ := f.network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil)
	handover := f.network.Trust.ListHandovers()[0]
	require.ErrorIs(t, f.AddHandover(&protocol.Handover{Certificate: *f.network.CertifyHeader(&handover.Certificate.Header, 1, 2), Update: handover.Update}), ErrRefused)
	require.NoError(t, f.AddHandover(handover))
	f.requireResult(signer.ErrStale, retired)
	commits := new(wire.Chain)
	for _, certificate := range chain {
		commits.Commits = append(commits.Commits, *certificate)
	}
	require.NoError(t, f.AddChain(commits))
	// The handover is dated before the guard's start.
	f.requireResult(ErrNoHorizon, f.buildAsked(protocol.TypeSkip, nil))
	require.True(t, f.addReports(2, 3))
	signed, err := f.SignStatement(f.buildAsked(protocol.TypeSkip, nil))
	require.NoError(t, err)
	require.Equal(t, signer.Position{SetNumber: 1, Round: 9}, signed.Position)

	late := startFixture(t)
	require.NoError(t, late.AddChain(&wire.Chain{Commits: commits.Commits[:6]}))
	require.NoError(t, late.setHorizon(1))
	require.NoError(t, late.AddHandover(handover))
	require.NoError(t, late.AddChain(commits))
	require.True(t, late.addReports(2, 3))
	late.requireResult(ErrNoHorizon, late.buildAsked(protocol.TypeSkip, nil))
}

func TestLostLogNeedsReceiptForFreshNonce(t *testing.T) {
	f := startVoting(t)
	header := f.buildHeader(1)
	buildReceipt := func(nonce protocol.Hash, signerIndexes ...int) *protocol.Receipt {
		leaf := protocol.NewNonceLeaf(nonce[:])
		header.StampsRoot = leaf.ComputeHash()
		return &protocol.Receipt{Leaf: leaf, Paths: protocol.PathChain{{TreeSize: 1}}, Certificate: *f.network.CertifyHeader(header, signerIndexes...)}
	}
	earlier := buildReceipt(f.restart.receiptNonce, 1, 2, 3)
	f.files = [2]*signertest.File{signertest.NewFile(nil), signertest.NewFile(nil)}
	f.restartGuard(nil)
	require.ErrorIs(t, f.setHorizon(1), signer.ErrLogLost)
	require.ErrorIs(t, f.AddReceipt(earlier), ErrRefused)
	earlier.Leaf = protocol.NewNonceLeaf(f.restart.receiptNonce[:])
	require.ErrorIs(t, f.AddReceipt(earlier), ErrRefused)
	require.ErrorIs(t, f.AddReceipt(buildReceipt(f.restart.receiptNonce, 1, 2)), ErrRefused)
	require.NoError(t, f.AddReceipt(buildReceipt(f.restart.receiptNonce, 1, 2, 3)))
	require.Equal(t, signer.Position{Round: 4}, f.log.GetFloor())
	require.False(t, f.log.MatchesMarker(), "a receipt ends no record of another log's nonce")
	require.True(t, f.addReports(1, 2, 3))
	// A node that shows only old certificates gets no signature.
	f.passHorizon()
	f.requireResult(signer.ErrStale, f.buildAsked(protocol.TypePrepare, f.buildHeader(2)))
}

func TestOnlySignedAnswerToOwnProbeHalts(t *testing.T) {
	voting, recovering := startVoting(t), startFixture(t)
	voting.advanceClocks(time.Second)
	getAnswer := func(f *fixture, nonce uint64) *wire.ProbeReply {
		reply, err := f.AnswerProbe(nonce)
		require.NoError(t, err)
		return reply
	}
	nonce := recovering.restart.probe.Nonce
	require.NoError(t, voting.AddProbeReply(getAnswer(recovering, voting.restart.probe.Nonce)))
	require.NoError(t, recovering.AddProbeReply(getAnswer(recovering, nonce)))
	stale := getAnswer(voting, nonce+1)
	require.NoError(t, recovering.AddProbeReply(stale))
	stale.Answer.Nonce = nonce
	require.ErrorIs(t, recovering.AddProbeReply(stale), ErrRefused)
	require.ErrorIs(t, recovering.AddProbeReply(getAnswer(voting, nonce)), ErrSecondProcess)
	recovering.requireResult(ErrSecondProcess, recovering.buildAsked(protocol.TypeSkip, nil))
}

func TestLogIsRecycledOnlyAfterOwnCheckpoint(t *testing.T) {
	f := startVoting(t)
	var err error
	for ; err == nil; _, err = f.SignStatement(f.buildAsked(protocol.TypeSkip, nil)) {
		f.endRound(protocol.TypeSkip, nil)
		require.Less(t, f.state.Round, uint64(2*signer.DefaultBlockCount))
	}
	require.ErrorIs(t, err, signer.ErrLogFull)
	checkpoint, release := f.TakeCheckpoint()
	release()
	f.requireResult(nil, f.buildAsked(protocol.TypeSkip, nil))
	f.restartGuard(checkpoint)
	require.True(t, f.state.FindJustification().CanExtend)
}

func TestIdentityKeySignsNoCallerChosenMessage(t *testing.T) {
	f := startVoting(t)
	keyring, key := f.config.Keyring, f.network.Keys[0].GetIdentityKey()
	handshake := fmt.Appendf(nil, "%64sTLS 1.3, client CertificateVerify\x00%32s", "", "")
	signature, err := keyring.SignHandshake(key, handshake)
	require.NoError(t, err)
	require.True(t, ed25519.Verify(key[:], handshake, signature[:]))
	proposal := f.state.BuildStatement(protocol.TypeProposal, protocol.Hash{1})
	for _, message := range [][]byte{nil, proposal.BuildMessage(f.state.Verifier.NetworkID), handshake[1:], append(handshake, 0)} {
		_, err := keyring.SignHandshake(key, message)
		require.ErrorIs(t, err, ErrRefused)
	}
	record, err := keyring.SignAddress(key, "127.0.0.1:1", 1, time.UnixMilli(1000))
	require.NoError(t, err)
	require.EqualValues(t, 1000, record.Sequence)
	_, err = keyring.SignAddress(key, "127.0.0.1:1", math.MaxUint64, time.UnixMilli(1000))
	require.ErrorIs(t, err, ErrRefused)
}

func TestRandomRequestsAndPowerLossesYieldNoConflict(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Run("with marker", func(t *testing.T) {
		checkRandomRequests(t, 1500, func(f *fixture) {
			f.restartGuard(nil)
			require.NoError(t, f.setHorizon(0))
			require.True(t, f.addReports(1, 2))
		})
	})
	t.Run("without marker", func(t *testing.T) {
		checkRandomRequests(t, 3000, func(f *fixture) {
			f.takeSnapshot()()
			require.True(t, f.addReports(1, 2, 3))
		})
	})
}

func checkRandomRequests(t *testing.T, stepCount int, restartGuard func(*fixture)) {
	f, random := startVoting(t), rand.New(rand.NewPCG(1, 2))
	types := []protocol.StatementType{protocol.TypePrepare, protocol.TypeCommit, protocol.TypeSkip, protocol.TypeProposal}
	var recent []signer.Request
	signed := make(map[protocol.Statement]bool)
	for range stepCount {
		header := f.buildHeader(protocol.MemberID(random.IntN(2)))
		recent = append(recent[max(0, len(recent)-12):], f.buildAsked(types[random.IntN(len(types))], header),
			signer.Request{Statement: header.BuildSealStatement(protocol.Hash{byte(random.IntN(2))})})
		switch asked, draw := recent[random.IntN(len(recent))], random.IntN(100); {
		case draw == 0:
			f.files[0].LosePower(random)
			f.files[1].LosePower(random)
			restartGuard(f)
		case draw < 20 && asked.Statement.Type.IsVote() && asked.Statement.Round == f.state.Round:
			require.NoError(t, f.addCertificate(asked.Statement, asked.Header, 1, 2, 3))
			f.advanceClocks(500 * time.Millisecond)
		default:
			if _, err := f.SignStatement(asked); err == nil {
				signed[asked.Statement] = true
			}
		}
	}
	require.Greater(t, len(signed), 50)
	for first := range signed {
		for second := range signed {
			require.False(t, first.ConflictsWith(&second), "%s and %s", first, second)
		}
	}
}
