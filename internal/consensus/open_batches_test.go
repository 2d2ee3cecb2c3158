package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/consensus/catchup"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestIncompleteJumpWaitsForOpenBatches(t *testing.T) {
	network := testnet.New(4, 1, parameters)
	m, certificates := startWithLostLog(t, network), network.BuildChain(8, nil)
	for _, lastBatch := range []int{4, 8} {
		m.deliverChain(buildChain(certificates, lastBatch, lastBatch))
		m.runFor(catchup.OpenBatchTimeout - 100*time.Millisecond)
		m.deliverChain(buildChain(certificates, lastBatch, lastBatch))
		require.EqualValues(t, lastBatch-4, m.engine.GetStatus().Batch)
		m.runFor(100 * time.Millisecond)
		m.deliverChain(buildChain(certificates, lastBatch, lastBatch))
		require.EqualValues(t, lastBatch, m.engine.GetStatus().Batch)
	}
}

// startWithoutDueBatch returns a voting member whose head is batch 4 and that lacks batch 3, and five batches.
func startWithoutDueBatch(t *testing.T, isCoordinator bool) (*testMember, []*protocol.LeaderCertificate) {
	network := testnet.New(4, 1, parameters)
	return resumeWithoutDueBatch(t, network, network.BuildChain(5, nil), isCoordinator)
}

func resumeWithoutDueBatch(t *testing.T, network *testnet.Network, certificates []*protocol.LeaderCertificate, isCoordinator bool) (*testMember, []*protocol.LeaderCertificate) {
	m := startWithLostLog(t, network).reportLinkPaths()
	m.deliverReplies(true, 1, 2, 3)
	m.deliverChain(buildChain(certificates, 4, 4))
	m.runFor(time.Minute) // The first reading of the clock counts as a step, which no certified time confirms here.
	m.deliverChain(buildChain(certificates, 4, 4))
	m.deliverReplies(true, 1, 2, 3) // The silence has started another recovery.
	m.runFor(3 * time.Second)
	for round := uint64(5); round < 8 || (m.engine.GetStatus().Coordinator == 0) != isCoordinator; round++ {
		skip := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: network.Verifier.MemberSetHash, Round: round}
		m.deliverBody(1, &wire.Certificate{SignedStatement: *network.SignStatement(skip, 1, 2, 3)})
		m.runFor(0)
		certificates[4].Header.Round++
	}
	m.runFor(20 * time.Millisecond)
	require.NotNil(t, m.anchor, "status=%+v", m.engine.GetStatus())
	return m, certificates
}

func TestSealOfMissingBatchIsVerifiedOnceItsSenderSuppliesThat(t *testing.T) {
	m, certificates := startWithoutDueBatch(t, false)
	seal := buildSeal(m.network, certificates[2])
	m.deliverBody(1, &wire.RelayedSeals{Seals: []wire.Seal{*seal}})
	actions := m.engine.AdvanceState(m.now)
	require.Empty(t, actions.Seals)
	require.Contains(t, listSent[*wire.SyncRequest](actions, 1), &wire.SyncRequest{AfterBatch: 2})

	listOffered := func() []*wire.RelayedSeals {
		m.runFor(0)
		m.engine.HandleLinkState(m.now, 3, 1)
		return listSent[*wire.RelayedSeals](m.engine.AdvanceState(m.now), 3)
	}
	otherHeader := certificates[2].Header
	otherHeader.TimeUnixMillis++
	m.deliverBody(3, &wire.Chain{Commits: []protocol.LeaderCertificate{*m.network.CertifyHeader(&otherHeader, 1, 2, 3)}})
	require.Empty(t, listOffered())
	m.deliverBody(1, buildChain(certificates, 3, 4))
	require.Equal(t, []*wire.RelayedSeals{{Seals: []wire.Seal{*seal}}}, listOffered())
}

func TestProposedSealIsPendingUntilItsBatchArrives(t *testing.T) {
	for _, isAuthentic := range []bool{true, false} {
		m, certificates := startWithoutDueBatch(t, false)
		header, claim := certificates[4].Header, buildSeal(m.network, certificates[2]).Claim
		if !isAuthentic {
			claim.Digest[1]++
		}
		header.Coordinator, header.TimeUnixMillis, header.SealDigest = m.engine.GetStatus().Coordinator, m.now.GetUnixMillis(), &claim.Digest
		statement := protocol.Statement{Type: protocol.TypeProposal, MemberSetHash: header.MemberSetHash, Round: header.Round, HeaderHash: header.ComputeHash()}
		signature := m.network.SignStatement(statement, int(header.Coordinator)).Signature
		m.deliverBody(header.Coordinator, &wire.Proposal{Statement: statement, Signature: signature, Header: header, SealSignature: &claim.Signature})
		actions := m.engine.AdvanceState(m.now)
		require.Empty(t, actions.SignRequests)
		require.Contains(t, listSent[*wire.SyncRequest](actions, header.Coordinator), &wire.SyncRequest{AfterBatch: 2})

		expected := map[bool]protocol.StatementType{true: protocol.TypePrepare, false: protocol.TypeSkip}[isAuthentic]
		require.Equal(t, expected, m.supplyOpenBatches(header.Coordinator, certificates).SignRequests[0].Statement.Type)
	}
}

func TestEarlySealOfMissingBatchIsRepeatedWithoutIt(t *testing.T) {
	version2, final := parameters.UpgradeFormat(protocol.DefaultMaxRoundTripMillis), &protocol.Hash{3}
	version2.RoundLeadMillis = 0
	for recorded, expected := range map[*protocol.Hash]protocol.StatementType{final: protocol.TypePrepare, {4}: protocol.TypeSkip, nil: protocol.TypeSkip} {
		network := testnet.New(4, 1, version2)
		m, certificates := resumeWithoutDueBatch(t, network, network.BuildChain(5, func(header *protocol.Header) {
			if header.Batch == 4 {
				header.EarlySeals[0] = final
			}
		}), false)
		header := certificates[4].Header
		header.Coordinator, header.TimeUnixMillis, header.SealDigest = m.engine.GetStatus().Coordinator, m.now.GetUnixMillis(), recorded
		statement := protocol.Statement{Type: protocol.TypeProposal, MemberSetHash: header.MemberSetHash, Round: header.Round, HeaderHash: header.ComputeHash()}
		m.deliverBody(header.Coordinator, &wire.Proposal{Statement: statement, Signature: network.SignStatement(statement, int(header.Coordinator)).Signature, Header: header})
		requests := m.engine.AdvanceState(m.now).SignRequests
		require.NotEmpty(t, requests, "recorded=%v", recorded)
		require.Equal(t, expected, requests[0].Statement.Type, "recorded=%v", recorded)
	}
}

func TestCoordinatorFetchesBatchOfCitedSeal(t *testing.T) {
	m, certificates := startWithoutDueBatch(t, true)
	claim, progress := buildSeal(m.network, certificates[2]).Claim, m.engine.GetProgress()
	for id := protocol.MemberID(1); id <= 3; id++ {
		anchor := protocol.Anchor{Member: id, Batch: 5, Round: progress.Round, TimeUnixMillis: m.now.GetUnixMillis(), Seal: &claim}
		anchor.Signature = m.network.Keys[id].SignIdentity(anchor.BuildMessage(m.network.Verifier.NetworkID, m.network.Verifier.MemberSetHash))
		m.engine.HandleMessage(m.now, id, &wire.Message{Progress: progress, Body: &wire.Anchor{Anchor: anchor}})
	}
	actions := m.engine.AdvanceState(m.now)
	require.Empty(t, listSent[*wire.Proposal](actions, 1))
	require.Contains(t, listSent[*wire.SyncRequest](actions, 1), &wire.SyncRequest{AfterBatch: 2})

	proposals := listSent[*wire.Proposal](m.supplyOpenBatches(1, certificates), 1)
	require.NotEmpty(t, proposals)
	require.Equal(t, &claim.Digest, proposals[0].Header.SealDigest)
}

// supplyOpenBatches returns the sign requests that follow batches 3 and 4 from sender, and the messages that follow their signatures.
func (m *testMember) supplyOpenBatches(sender protocol.MemberID, certificates []*protocol.LeaderCertificate) consensus.Actions {
	m.deliverBody(sender, buildChain(certificates, 3, 4))
	job := m.engine.AdvanceState(m.now).Jobs[0]
	job.Run()
	m.engine.HandleVerified(m.now, job)
	actions := m.engine.AdvanceState(m.now)
	for _, request := range actions.SignRequests {
		signed, err := m.signer.Sign(request)
		require.NoError(m.t, err)
		m.engine.HandleSigned(m.now, signed)
	}
	actions.Sends = m.engine.AdvanceState(m.now).Sends
	return actions
}
