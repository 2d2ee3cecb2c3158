package proofs

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/wire"
)

// newTimedService is like newIdleService with a monotonic clock that the test sets.
func newTimedService(t *testing.T) (service *Service, network *testnet.Network, uptime *time.Duration) {
	network, uptime = testnet.New(4, 1, protocol.GetDefaultParameters()), new(time.Duration)
	config := buildConfig(t, network.Trust)
	config.Clock = core.NewClock(config.Clock.ReadWallClock, func() time.Duration { return *uptime })
	return newService(t, config), network, uptime
}

func buildUnknownSetChain(length int) *wire.Message {
	chain := &wire.Chain{Certificates: make([]wire.Certificate, length)}
	for index := range chain.Certificates {
		chain.Certificates[index].SignedStatement = protocol.SignedStatement{Statement: protocol.Statement{Type: protocol.TypeSkip, Round: rand.Uint64()}, Signers: protocol.NewBitmap(4, 0)}
	}
	return &wire.Message{Body: chain}
}

func passAllInput(service *Service) {
	for service.passInput() {
	}
	service.advanceMachine()
}

func TestChainDelaysNoOtherStatement(t *testing.T) {
	service, network := newIdleService(t)
	service.ObserveMessage(3, buildUnknownSetChain(wire.MaxChainCertificateCount), 400<<10)
	require.True(t, service.config.Admission.IsSuspended(3), "a second chain must wait for the first")
	service.ObserveMessage(2, &wire.Message{Body: &wire.Chain{Certificates: []wire.Certificate{{SignedStatement: *signFirstRound(network, protocol.TypeCommit, 3)}}}}, 1)
	sendVote(service, network, protocol.TypeSkip, 1)
	for range 3 {
		service.advanceMachine()
	}
	require.Len(t, service.machine.ListProofs(), 1)
	require.Less(t, service.GetStatistics().RecordCount, wire.MaxChainCertificateCount/4)
	require.EqualValues(t, 1, service.unhandledSequence, "the received log must keep the unfinished chain")
	passAllInput(service)
	require.False(t, service.config.Admission.IsSuspended(3))
	require.GreaterOrEqual(t, service.GetStatistics().RecordCount, wire.MaxChainCertificateCount)
}

func TestThrottledSenderIsSuspendedAndLosesNoStatement(t *testing.T) {
	t.Parallel()
	const voteCount = 400
	for _, isCollector := range []bool{false, true} {
		service, network, uptime := newTimedService(t)
		controller := service.config.Admission
		if isCollector {
			controller.EnterRound(0, 0, []protocol.MemberID{3}, true)
		}
		for offset := range uint64(voteCount) {
			sendVote(service, network, protocol.TypeSkip, 1000+offset)
		}
		service.advanceMachine()
		require.Equal(t, voteCount, service.GetStatistics().RecordCount)
		require.Equal(t, !isCollector, controller.IsSuspended(3))
		require.False(t, controller.IsSuspended(2))
		require.Equal(t, !isCollector, controller.ChargeDatagram(0, 3) == admission.DatagramExcess)
		*uptime = 5 * time.Second
		service.advanceMachine()
		require.False(t, controller.IsSuspended(3))
	}
}

func TestBlockedMachineSuspendsNobody(t *testing.T) {
	service, network, uptime := newTimedService(t)
	service.ObserveMessage(2, buildUnknownSetChain(1000), 1)
	*uptime = stallTimeout + time.Second
	sendVote(service, network, protocol.TypeSkip, 1)
	require.False(t, service.config.Admission.IsSuspended(2))
}

func TestFlooderIsExpelledAndItsUploadsAreNotStored(t *testing.T) {
	t.Parallel()
	service, network := newIdleService(t)
	for range 2 {
		require.False(t, service.config.Admission.IsExpelled(0, 2))
		service.ObserveMessage(2, buildUnknownSetChain(wire.MaxChainCertificateCount), 1)
		passAllInput(service)
	}
	require.True(t, service.config.Admission.IsExpelled(20*time.Hour, 2))
	require.Empty(t, service.config.Accused.ListAccused())
	expectedCount := service.GetStatistics().RecordCount
	require.False(t, service.HandleUpload(encodeSignedUpload(network, 2, 2)))
	service.advanceMachine()
	require.Equal(t, expectedCount, service.GetStatistics().RecordCount)
}

func TestEvictionsTakeConstantTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	const evictionCount = 2000
	config := buildConfig(t, testnet.New(4, 1, protocol.GetDefaultParameters()).Trust)
	config.MaxTableSize = 16 << 20
	service := newService(t, config)
	senderQuota, _ := evidence.ComputeQuotas(service.table.GetUsage().LimitSize, 4)
	for service.machine.GetStatistics().EarlyEvictionCount == 0 {
		service.machine.RestoreMessage(0, 3, buildUnknownSetChain(senderQuota).Body)
		require.NoError(t, service.commitNow())
	}
	// Allocations are a deterministic measure: each deleted key that a search passes causes some.
	require.Less(t, testing.AllocsPerRun(1, func() { service.machine.RestoreMessage(0, 3, buildUnknownSetChain(evictionCount).Body) })/evictionCount, 400.0)
}

func TestLongLogIsReplayedInSeveralCommits(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const chainCount = 20
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	config := buildConfig(t, network.Trust)
	config.MaxTableSize = 1 << 30
	log, err := evidencelog.OpenReceivedLog(config.DataDirectory, nil, nil)
	require.NoError(t, err)
	for sequence := range uint64(chainCount) {
		require.NoError(t, log.AppendEntries([]evidencelog.Received{{From: 3, Message: *buildUnknownSetChain(wire.MaxChainCertificateCount)}}, sequence))
	}
	require.NoError(t, log.Close())
	service := newService(t, config)
	service.restoreStatements()
	require.NoError(t, service.table.GetFailure())
	require.Equal(t, chainCount*wire.MaxChainCertificateCount, service.machine.GetStatistics().RecordCount)
}

func TestUnstoredHistoryIsCompared(t *testing.T) {
	service, network := newIdleService(t)
	certificate := network.CertifyHeader(&network.BuildChain(1, nil)[0].Header, 1, 2, 3)
	service.HandleUnstored(2, []protocol.LeaderCertificate{*certificate}, true)
	sendVote(service, network, protocol.TypeSkip, certificate.VoteRound)
	for range 3 {
		service.advanceMachine()
	}
	require.Len(t, service.machine.ListProofs(), 1)
}

func TestCitationsBeyondTheRateDelayNoVote(t *testing.T) {
	service, network := newIdleService(t)
	forged := &wire.Message{Body: &wire.ForwardedProposal{Proposal: wire.Proposal{Statement: signFirstRound(network, protocol.TypeProposal, 0).Statement}}}
	for range 2000 {
		service.ObserveMessage(3, forged, 1)
	}
	sendVote(service, network, protocol.TypeSkip, 1)
	require.True(t, service.passInput(), "one pass must not check all citations")
	require.Equal(t, 1, service.machine.GetStatistics().RecordCount)
}
