package consensus_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/signertest"
	"laketon.example/laketon/internal/wire"
)

var parameters = protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}

// unlimitedReservation accepts every ballot and reserves every round, so that the other rules decide.
var unlimitedReservation = protocol.Reservation{Ballot: 1 << 60, LastRound: 1 << 60}

// testMember runs the engine and signer of member 0. The test plays its peers.
type testMember struct {
	t            *testing.T
	network      *testnet.Network
	trust        *protocol.TrustStore
	logs         [2]signer.File
	marker       signertest.Marker
	minSetNumber uint32
	selectKeys   func(*protocol.Verifier) bool
	signer       *signer.Signer
	engine       *consensus.Engine
	now          consensus.Instant
	// These are the latest that the member has sent. probe and ballot are from a recovery request.
	anchor *wire.Anchor
	probe  wire.Probe
	ballot uint64
	reply  *wire.RecoveryReply
	signed []protocol.Statement
	// isGrantOutdated is set once an action has had that field.
	isGrantOutdated bool
}

// startWithLostLog returns a member with an empty disk, which knows only the genesis of network.
func startWithLostLog(t *testing.T, network *testnet.Network) *testMember {
	m := &testMember{
		t: t, network: network, trust: protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier),
		logs: [2]signer.File{new(signertest.File), new(signertest.File)},
	}
	m.restartProcess()
	require.True(t, m.signer.IsLost())
	return m
}

func getSignerOptions() signer.Options {
	return signer.Options{BlockCount: signer.MinBlockCount, IsSequential: true}
}

func (m *testMember) acceptRisk() {
	options := getSignerOptions()
	options.Marker = &m.marker
	require.NoError(m.t, signer.AcceptRisk(m.logs, options))
}

func (m *testMember) restartProcess() {
	options := getSignerOptions()
	options.Marker, options.MinSetNumber = &m.marker, m.minSetNumber
	var err error
	m.signer, err = signer.Open(m.network.Verifier.NetworkID, m.network.Keys[0], m.logs, options)
	require.NoError(m.t, err)
	m.engine = consensus.New(consensus.Config{
		Genesis: m.network.Verifier, Trust: m.trust, SelectKeys: m.selectKeys, Signer: m.signer, Random: rand.New(rand.NewPCG(uint64(m.now.Monotonic), 0)),
	}, m.now)
	for id := range protocol.MemberID(4) {
		m.engine.HandleLinkState(m.now, id+1, 1)
	}
	m.runFor(0)
}

func (m *testMember) runFor(duration time.Duration) {
	const step = 10 * time.Millisecond
	for end := m.now.Monotonic + duration; m.now.Monotonic <= end; m.now.Monotonic += step {
		m.now.UnixNanos = testnet.StartTimeUnixMillis*int64(time.Millisecond) + int64(m.now.Monotonic)
		actions := m.engine.AdvanceState(m.now)
		m.isGrantOutdated = m.isGrantOutdated || actions.IsGrantOutdated
		if actions.Horizon != nil {
			require.NoError(m.t, m.signer.RecordHorizon(*actions.Horizon))
		}
		for _, request := range actions.SignRequests {
			if signed, err := m.signer.Sign(request); err == nil {
				m.signed = append(m.signed, signed.Statement)
				m.engine.HandleSigned(m.now, signed)
			}
		}
		for _, request := range actions.UnloggedRequests {
			result, err := m.signer.SignUnlogged(request)
			require.NoError(m.t, err)
			m.engine.HandleUnlogged(m.now, result)
		}
		for _, job := range actions.Jobs {
			job.Run()
			m.engine.HandleVerified(m.now, job)
			end = max(end, m.now.Monotonic+step)
		}
		for _, send := range actions.Sends {
			switch body := send.Message.Body.(type) {
			case *wire.RecoveryRequest:
				m.probe, m.ballot = body.Probe, body.Ballot
			case *wire.Anchor:
				m.anchor = body
			case *wire.RecoveryReply:
				m.reply = body
			}
		}
	}
}

// deliverChain answers the request that a claim of progress by member 3 causes.
func (m *testMember) deliverChain(chain *wire.Chain) {
	claim := wire.Progress{Batch: 99}
	m.engine.HandleMessage(m.now, 3, &wire.Message{Progress: claim, Body: &wire.StampRoot{}})
	m.runFor(50 * time.Millisecond)
	m.engine.HandleMessage(m.now, 3, &wire.Message{Body: chain})
	m.runFor(0)
}

// deliverReplies answers the latest recovery request from the member's own round.
func (m *testMember) deliverReplies(isPastHorizon bool, senders ...protocol.MemberID) {
	status := m.engine.GetStatus()
	for _, id := range senders {
		m.engine.HandleMessage(m.now, id, &wire.Message{
			Progress: wire.Progress{SetNumber: status.SetNumber, Round: status.Round},
			Body:     &wire.RecoveryReply{Nonce: m.probe.Nonce, IsPastHorizon: isPastHorizon, IsFencing: true, Reservation: unlimitedReservation},
		})
	}
	m.runFor(0)
}

func (m *testMember) learnHandover() {
	_, err := m.trust.AddHandover(m.network.Trust.ListHandovers()[0])
	require.NoError(m.t, err)
	m.engine.SetCandidates(m.now, nil)
}

// buildChain returns certificates from fromBatch to toBatch, with the frontier before them.
func buildChain(certificates []*protocol.LeaderCertificate, fromBatch, toBatch int) *wire.Chain {
	chain := &wire.Chain{Frontier: new(protocol.Frontier)}
	for index, certificate := range certificates[:toBatch] {
		if index+1 < fromBatch {
			*chain.Frontier = chain.Frontier.AppendHeader(certificate.Header.ComputeHash())
		} else {
			chain.Commits = append(chain.Commits, *certificate)
		}
	}
	return chain
}

// startBeforeHandover returns a member with a lost log, and seven batches. After batch 4, member 4 replaces
// member 2. Members 0, 3 and 4 can thus have signed in the new set while 1, 2 and the faulty 3 reply in the old.
func startBeforeHandover(t *testing.T) (*testMember, []*protocol.LeaderCertificate) {
	network := testnet.New(4, 1, parameters)
	epoch, next := network.HandOver(testnet.Edit{JoinCount: 1, Leaving: []protocol.MemberID{2}}, nil)
	return startWithLostLog(t, network), append(epoch, next.BuildChain(3, nil)...)
}

// takeHorizonAtHandover leaves the member with a horizon of the old set that covers the handover's round.
func takeHorizonAtHandover(t *testing.T) (*testMember, []*protocol.LeaderCertificate) {
	m, certificates := startBeforeHandover(t)
	m.deliverChain(buildChain(certificates, 1, 3))
	m.deliverReplies(true, 1, 2, 3)
	require.False(t, m.signer.IsLost())
	m.learnHandover()
	return m, certificates
}

func TestJumpOverHandoverNeedsHorizonOfNewSet(t *testing.T) {
	m, certificates := takeHorizonAtHandover(t)
	m.engine.HandleMessage(m.now, 3, &wire.Message{Body: buildChain(certificates, 5, 6)})
	m.runFor(4 * time.Second)
	require.EqualValues(t, 6, m.engine.GetStatus().Batch)
	require.Empty(t, m.signed)

	m.deliverReplies(true, 1, 3, 4)
	require.Equal(t, consensus.ReasonAwaitingHorizon, m.engine.GetStatus().Reason)
}

func TestLogRecreatedBeforeHandoverIsLostInNewSet(t *testing.T) {
	m, certificates := takeHorizonAtHandover(t)
	for _, isRestarted := range []bool{false, true} {
		if isRestarted {
			m.restartProcess()
			m.deliverChain(buildChain(certificates, 1, 4))
		}
		m.runFor(0)
		require.EqualValues(t, 1, m.engine.GetStatus().SetNumber)
		m.deliverReplies(false, 1, 3)
		m.runFor(4 * time.Second)
		require.Empty(t, m.signed, "a skip vote can contradict a lost commit vote")
		require.Equal(t, consensus.ReasonVoteLogLost, m.engine.GetStatus().Reason)
	}

	// Once the member has relied on an accepted risk, its log is trusted in this set permanently.
	m.acceptRisk()
	m.restartProcess()
	m.deliverChain(buildChain(certificates, 1, 4))
	m.deliverReplies(false, 1, 3)
	m.runFor(4 * time.Second)
	require.NotEmpty(t, m.signed)
	require.Equal(t, signer.Position{SetNumber: 1}, m.signer.GetFloor())
}

func TestRetiredSetGivesNoHorizon(t *testing.T) {
	m, _ := startBeforeHandover(t)
	m.learnHandover()
	m.deliverReplies(true, 1, 2, 3)
	require.True(t, m.signer.IsLost())
	require.True(t, m.engine.GetStatus().IsCatchingUp)
}

// passHorizon returns a member that has passed its horizon within milliseconds of its start, and leads batch 5.
func passHorizon(t *testing.T) *testMember {
	network := testnet.New(4, 1, parameters)
	m := startWithLostLog(t, network)
	m.deliverReplies(true, 1, 2, 3)
	m.deliverChain(buildChain(network.BuildChain(5, nil), 1, 5))
	return m
}

func TestSealWaitsUntilSecondProcessWouldBeFound(t *testing.T) {
	m := passHorizon(t)
	require.ErrorIs(t, m.engine.RequestSeal(m.now, 5, protocol.Hash{1}, nil), consensus.ErrCannotSign)
	m.runFor(500 * time.Millisecond)
	require.NoError(t, m.engine.RequestSeal(m.now, 5, protocol.Hash{1}, nil))
}

// The first process may have voted in later rounds than the second has seen.
func TestSecondProcessDoesNotCountTowardHorizon(t *testing.T) {
	m := passHorizon(t)
	for _, expected := range []bool{true, false} {
		m.runFor(500 * time.Millisecond)
		m.engine.HandleMessage(m.now, 1, &wire.Message{Body: &wire.RecoveryRequest{}})
		m.runFor(0)
		require.Equal(t, expected, m.reply.IsPastHorizon)
		m.engine.HaltSigning(consensus.ReasonSecondProcess)
	}
}

// Peers can lose the certificate of their latest round with their power, after they have claimed that round.
func TestReplyFromUnreachedRoundIsRequestedAgain(t *testing.T) {
	m := startWithLostLog(t, testnet.New(4, 1, parameters))
	for id := range protocol.MemberID(3) {
		m.engine.HandleMessage(m.now, id+1, &wire.Message{Progress: wire.Progress{Round: 2}, Body: &wire.RecoveryReply{Nonce: m.probe.Nonce, IsPastHorizon: true, IsFencing: true}})
	}
	m.probe = wire.Probe{}
	m.runFor(time.Second)
	require.Equal(t, consensus.ReasonCatchingUp, m.engine.GetStatus().Reason)
	m.deliverReplies(false, 1, 2, 3)
	require.NotEqual(t, consensus.ReasonCatchingUp, m.engine.GetStatus().Reason)
	require.True(t, m.engine.GetStatus().IsCatchingUp, "the lost log may have held a delivered batch")
}

// A node that takes over from another sends the logged votes again, so its skip vote can precede its own timeout.
func TestTimeoutAfterResentSkipVote(t *testing.T) {
	network := testnet.New(4, 1, parameters)
	certificates, m := network.BuildChain(3, nil), startWithLostLog(t, network)
	m.deliverReplies(true, 1, 2, 3)
	m.runFor(time.Second)
	m.deliverChain(buildChain(certificates, 1, 3))
	status := m.engine.GetStatus()
	require.Equal(t, consensus.StateVoting, status.State)
	signed, err := m.signer.Sign(signer.Request{
		Position:  signer.Position{Round: status.Round},
		Statement: protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: network.Verifier.MemberSetHash, Round: status.Round},
	})
	require.NoError(t, err)
	m.engine.HandleSigned(m.now, signed)
	m.runFor(2 * time.Second)
	require.Equal(t, status.Round+1, m.anchor.Round, "an early anchor goes with the repeated skip vote")
}

// An earlier process may have signed in any round up to the horizon, and a rolled-back vote log does not show that.
func TestRecoveringMemberSignsOnlySkipVotesUpToHorizon(t *testing.T) {
	network := testnet.New(4, 1, parameters)
	m := startWithLostLog(t, network).reportLinkPaths()
	m.acceptRisk()
	m.restartProcess()
	m.reportLinkPaths().deliverReplies(false, 1, 2, 3)
	horizonRound := m.engine.GetStatus().Round + 1
	for round := horizonRound - 1; round <= horizonRound+1; round++ {
		m.runFor(4 * time.Second)
		require.Equal(t, round, m.engine.GetStatus().Round)
		require.Equal(t, round > horizonRound, m.anchor != nil, "round=%d", round)
		skip := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: network.Verifier.MemberSetHash, Round: round}
		require.Contains(t, m.signed, skip)
		m.deliverBody(1, &wire.Certificate{SignedStatement: *network.SignStatement(skip, 1, 2, 3)})
	}
}

// A repeated header needs no anchor, so only the horizon prevents its prepare vote.
func TestRecoveringMemberVotesForNoHeaderUpToHorizon(t *testing.T) {
	network := testnet.New(4, 1, parameters)
	m, header := startWithLostLog(t, network), network.BuildChain(1, nil)[0].Header
	m.acceptRisk()
	m.restartProcess()
	m.reportLinkPaths().deliverReplies(false, 1, 2, 3)
	m.runFor(4 * time.Second)
	statement := protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: header.MemberSetHash, Round: header.Round, HeaderHash: header.ComputeHash()}
	m.deliverBody(1, &wire.Certificate{SignedStatement: *network.SignStatement(statement, 1, 2, 3), Header: &header})
	m.runFor(0)
	status := m.engine.GetStatus()
	require.Equal(t, header.Round+1, status.Round)
	statement.Type, statement.Round = protocol.TypeProposal, status.Round
	m.deliverBody(status.Coordinator, &wire.Proposal{Statement: statement, Signature: network.SignStatement(statement, int(status.Coordinator)).Signature, Header: header})
	m.runFor(4 * time.Second)
	require.NotEmpty(t, m.signed)
	require.Equal(t, protocol.TypeSkip, m.signed[0].Type, "an accepted risk permits a skip vote before any abstention")
	for _, signed := range m.signed {
		require.True(t, signed.Type.SkipsRound(), "signed a %s", signed)
	}
}

// Member 1 has accepted a ballot that the first machine has superseded since, and may have reserved further rounds for that machine.
func TestRecoverNeedsWitnessesOfItsHighestBallot(t *testing.T) {
	m := startWithLostLog(t, testnet.New(4, 1, parameters))
	m.acceptRisk()
	m.restartProcess()
	deliverReply := func(sender protocol.MemberID, reservation protocol.Reservation) {
		reply := &wire.RecoveryReply{Nonce: m.probe.Nonce, IsFencing: reservation.Ballot > reservation.RivalBallot, Reservation: reservation}
		reply.Reservation.LastRound = unlimitedReservation.LastRound
		m.engine.HandleMessage(m.now, sender, &wire.Message{Progress: wire.Progress{Round: 1}, Body: reply})
	}
	rivalBallot := m.ballot + 1
	deliverReply(1, protocol.Reservation{Ballot: m.ballot})
	deliverReply(2, protocol.Reservation{RivalBallot: rivalBallot})
	deliverReply(3, protocol.Reservation{RivalBallot: rivalBallot})
	m.runFor(time.Second)
	require.Greater(t, m.ballot, rivalBallot)
	deliverReply(2, protocol.Reservation{Ballot: m.ballot, RivalBallot: rivalBallot})
	m.runFor(3 * time.Second)
	require.Empty(t, m.signed)
	deliverReply(1, protocol.Reservation{Ballot: m.ballot, RivalBallot: rivalBallot})
	m.runFor(time.Second)
	require.NotEmpty(t, m.signed)
}

// Fencing requests of a machine without the current keys carry no ballot, so the same rounds stay reserved for the member's first machine.
func TestRecoverWithoutKeysNeedsWitnessesOnceItHasKeys(t *testing.T) {
	for _, isAtHandover := range []bool{true, false} {
		network := testnet.New(4, 1, parameters)
		epoch, _ := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
		m, firstKeyedSetNumber := startWithLostLog(t, network), uint32(1)
		m.selectKeys = func(verifier *protocol.Verifier) bool { return verifier.MemberSet.Number >= firstKeyedSetNumber }
		m.acceptRisk()
		m.restartProcess()
		require.Zero(t, m.ballot)
		for id := range protocol.MemberID(3) {
			reply := &wire.RecoveryReply{Nonce: m.probe.Nonce, IsPastHorizon: true, IsFencing: true, Reservation: protocol.Reservation{LastRound: unlimitedReservation.LastRound}}
			m.engine.HandleMessage(m.now, id+1, &wire.Message{Progress: wire.Progress{Round: 1}, Body: reply})
		}
		m.runFor(time.Second)
		m.deliverChain(buildChain(epoch, 1, 3))
		if isAtHandover {
			m.learnHandover()
			m.deliverChain(buildChain(epoch, 4, 4))
			require.EqualValues(t, 1, m.engine.GetStatus().SetNumber)
		} else {
			firstKeyedSetNumber = 0
			m.engine.SetCandidates(m.now, nil)
		}
		m.reportLinkPaths().runFor(3 * time.Second)
		require.Empty(t, m.signed, "isAtHandover=%t", isAtHandover)
		require.Positive(t, m.ballot, "isAtHandover=%t", isAtHandover)
		m.deliverReplies(true, 1, 2)
		m.runFor(3 * time.Second)
		require.NotEmpty(t, m.signed, "isAtHandover=%t", isAtHandover)
	}
}
