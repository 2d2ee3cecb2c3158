package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func buildSeal(network *testnet.Network, certificate *protocol.LeaderCertificate) *wire.Seal {
	statement := certificate.Header.BuildSealStatement(protocol.Hash{1})
	return &wire.Seal{
		Batch: statement.Batch, MemberSetHash: statement.MemberSetHash, HeaderHash: statement.HeaderHash,
		Claim: protocol.SealClaim{Digest: statement.Digest, Signature: network.SignStatement(statement, int(certificate.Header.Leader)).Signature},
	}
}

func (m *testMember) reportLinkPaths() *testMember {
	for id := range protocol.MemberID(4) {
		m.engine.HandleLinkPath(m.now, id+1, wire.Path{})
	}
	return m
}

// listSent returns the bodies of type T that actions send to recipient.
func listSent[T wire.Body](actions consensus.Actions, recipient protocol.MemberID) (bodies []T) {
	for _, send := range actions.Sends {
		if body, isSelected := send.Message.Body.(T); isSelected && slices.Contains(send.To, recipient) {
			bodies = append(bodies, body)
		}
	}
	return bodies
}

func TestOpenSealsAreOfferedOnEachNewLink(t *testing.T) {
	network := testnet.New(4, 1, parameters)
	m, certificates := startWithLostLog(t, network).reportLinkPaths(), network.BuildChain(4, nil)
	own, other := buildSeal(network, certificates[0]), buildSeal(network, certificates[1])
	m.deliverChain(buildChain(certificates, 1, 2))
	m.deliverBody(1, &wire.RelayedSeals{Seals: []wire.Seal{*own}})
	m.deliverBody(1, other)
	m.engine.HandleLinkState(m.now, 2, 1)
	actions := m.engine.AdvanceState(m.now)
	require.Equal(t, []*wire.Seal{own}, listSent[*wire.Seal](actions, 2))
	require.Equal(t, []*wire.RelayedSeals{{Seals: []wire.Seal{*other}}}, listSent[*wire.RelayedSeals](actions, 2))

	m.deliverChain(buildChain(certificates, 3, 4))
	m.engine.HandleLinkState(m.now, 2, 1)
	actions = m.engine.AdvanceState(m.now)
	require.Empty(t, listSent[*wire.Seal](actions, 2))
	require.Empty(t, listSent[*wire.RelayedSeals](actions, 2))
}

func TestEarlySealsOfSeveralBatchesSurviveAFlood(t *testing.T) {
	network := testnet.New(4, 1, parameters)
	m, certificates := startWithLostLog(t, network).reportLinkPaths(), network.BuildChain(2, nil)
	m.deliverBody(2, &wire.RelayedSeals{Seals: []wire.Seal{*buildSeal(network, certificates[0]), *buildSeal(network, certificates[1])}})
	for variant := range byte(100) {
		forged := buildSeal(network, certificates[1])
		forged.Claim.Digest[1] = variant + 1
		m.deliverBody(1, forged)
	}
	m.deliverChain(buildChain(certificates, 1, 2))
	m.engine.HandleLinkState(m.now, 3, 1)
	actions := m.engine.AdvanceState(m.now)
	require.Equal(t, []*wire.Seal{buildSeal(network, certificates[0])}, listSent[*wire.Seal](actions, 3))
	require.Equal(t, []*wire.RelayedSeals{{Seals: []wire.Seal{*buildSeal(network, certificates[1])}}}, listSent[*wire.RelayedSeals](actions, 3))
}

func TestRelayOfAnotherHeadersSealIsNoOffender(t *testing.T) {
	network := testnet.New(4, 1, parameters)
	m, certificates := startWithLostLog(t, network).reportLinkPaths(), network.BuildChain(2, nil)
	m.deliverChain(buildChain(certificates, 1, 2))
	forked := *certificates[1]
	forked.Header.TimeUnixMillis++
	m.deliverBody(2, &wire.RelayedSeals{Seals: []wire.Seal{*buildSeal(network, &forked), *buildSeal(network, certificates[1])}})
	require.Len(t, m.engine.AdvanceState(m.now).Seals, 1)
}

func TestOpenSealsAreOfferedToJoiners(t *testing.T) {
	m, certificates := startBeforeHandover(t)
	m.reportLinkPaths()
	before, after := buildSeal(m.network, certificates[2]), buildSeal(m.network, certificates[3])
	m.deliverChain(buildChain(certificates, 1, 3))
	m.deliverBody(2, before)
	m.deliverChain(buildChain(certificates, 4, 4))
	m.learnHandover()
	actions := m.engine.AdvanceState(m.now)
	require.Equal(t, []*wire.RelayedSeals{{Seals: []wire.Seal{*before}}}, listSent[*wire.RelayedSeals](actions, 4))
	require.Empty(t, listSent[*wire.RelayedSeals](actions, 1))

	m.deliverBody(3, after)
	require.Equal(t, []*wire.RelayedSeals{{Seals: []wire.Seal{*before, *after}}}, listSent[*wire.RelayedSeals](m.engine.AdvanceState(m.now), 4))
}

func TestOldAnchorsCannotVoidSealInRetry(t *testing.T) { checkOmittedSeal(t, parameters, 13) }

func TestOldAnchorsCannotVoidSealInPostdatedFirstAttempt(t *testing.T) {
	widened := parameters
	widened.MaxTimeErrorMillis = 4000
	checkOmittedSeal(t, widened, 5)
}

func TestSealThatArrivesAfterOpeningFailsNoRetry(t *testing.T) {
	m, header, seal := startRetry(t, parameters, 13)
	m.runFor(time.Second)
	m.deliverBody(2, seal)
	_, isPrepared := m.auditHeader(header, 1000, 1000, 1000)
	require.True(t, isPrepared)
}

// startRetry returns member 0 after its anchor for the round of header, which is at least minRound, and the seal that is due in header.
func startRetry(t *testing.T, parameters protocol.Parameters, minRound uint64) (m *testMember, header protocol.Header, seal *wire.Seal) {
	network := testnet.New(4, 1, parameters)
	certificates := network.BuildChain(5, nil)
	m, header = startWithLostLog(t, network).reportLinkPaths(), certificates[4].Header
	m.deliverReplies(true, 1, 2, 3)
	m.deliverChain(buildChain(certificates, 1, 4))
	m.runFor(3 * time.Second)
	for ; header.Round < minRound || m.engine.GetStatus().Coordinator == 0; header.Round++ {
		skip := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: network.Verifier.MemberSetHash, Round: header.Round}
		m.deliverBody(1, &wire.Certificate{SignedStatement: *network.SignStatement(skip, 1, 2, 3)})
		m.runFor(0)
	}
	m.runFor(100 * time.Millisecond)
	require.Equal(t, header.Round, m.anchor.Round)
	return m, header, buildSeal(network, certificates[2])
}

// Member 0 holds a seal that a header omits. Only anchors from the header's own slot can show that a quorum lacked it.
func checkOmittedSeal(t *testing.T, parameters protocol.Parameters, minRound uint64) {
	for _, anchorAge := range []time.Duration{0, time.Second} {
		m, header, seal := startRetry(t, parameters, minRound)
		m.deliverBody(2, seal)
		m.runFor(time.Second)

		ageMillis := anchorAge.Milliseconds()
		actions, isPrepared := m.auditHeader(header, ageMillis, ageMillis, ageMillis)
		require.Equal(t, anchorAge == 0, isPrepared, "anchorAge=%s", anchorAge)
		if anchorAge > 0 {
			require.Equal(t, &seal.Claim, listSent[*wire.Citation](actions, 1)[0].Seal, "the next coordinators must learn the seal")
		}
	}
}

func TestAuditOfFirstAttemptLimitsSpanOfAnchors(t *testing.T) {
	for _, spanMillis := range []int64{375, 376} {
		network := testnet.New(4, 1, parameters)
		m, certificates := startWithLostLog(t, network).reportLinkPaths(), network.BuildChain(5, nil)
		m.deliverReplies(true, 1, 2, 3)
		m.runFor(1500 * time.Millisecond)
		m.deliverChain(buildChain(certificates, 1, 4))
		m.deliverBody(2, buildSeal(network, certificates[2]))
		m.runFor(500 * time.Millisecond)
		_, isPrepared := m.auditHeader(certificates[4].Header, spanMillis, 0, 0)
		require.Equal(t, spanMillis == 375, isPrepared, "spanMillis=%d", spanMillis)
	}
}

// auditHeader proposes header without a seal, and answers the audit with anchors of members 1 to 3 that have the given ages.
func (m *testMember) auditHeader(header protocol.Header, ageMillis ...int64) (consensus.Actions, bool) {
	verifier := m.network.Verifier
	header.Coordinator, header.TimeUnixMillis, header.SealDigest = m.engine.GetStatus().Coordinator, m.now.GetUnixMillis(), nil
	var anchors []protocol.Anchor
	for id := protocol.MemberID(1); id <= 3; id++ {
		anchor := protocol.Anchor{Member: id, Batch: header.Batch, Round: header.Round, TimeUnixMillis: header.TimeUnixMillis - ageMillis[id-1]}
		anchor.Signature = m.network.Keys[id].SignIdentity(anchor.BuildMessage(verifier.NetworkID, verifier.MemberSetHash))
		anchors = append(anchors, anchor)
	}
	header.AnchorsRoot, header.StampsRoot = protocol.ComputeAnchorsRoot(anchors), protocol.NewStampsTree(nil).GetRoot()
	statement := protocol.Statement{Type: protocol.TypeProposal, MemberSetHash: verifier.MemberSetHash, Round: header.Round, HeaderHash: header.ComputeHash()}
	m.deliverBody(header.Coordinator, &wire.Proposal{Statement: statement, Signature: m.network.SignStatement(statement, int(header.Coordinator)).Signature, Header: header})
	m.runFor(0)
	m.deliverBody(header.Coordinator, &wire.AuditResponse{HeaderHash: statement.HeaderHash, Anchors: anchors})

	actions := m.engine.AdvanceState(m.now)
	statement.Type = protocol.TypePrepare
	for _, request := range actions.SignRequests {
		m.signed = append(m.signed, request.Statement)
	}
	return actions, slices.Contains(m.signed, statement)
}
