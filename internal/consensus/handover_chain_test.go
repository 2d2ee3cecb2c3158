package consensus_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestEngineInRetiredSetSendsStatusToLaterMember(t *testing.T) {
	network := testnet.New(5, 1, parameters)
	m := startWithLostLog(t, network)
	network.HandOver(testnet.Edit{JoinCount: 1}, nil)
	joiner := consensus.New(consensus.Config{Genesis: network.Verifier, Trust: network.Trust, Self: 6, Signer: m.signer, Random: rand.New(rand.NewPCG(1, 1))}, m.now)
	joiner.HandleLinkState(m.now, 5, 1)
	require.True(t, slices.ContainsFunc(joiner.AdvanceState(m.now).Sends, func(send consensus.Send) bool {
		_, isStatus := send.Message.Body.(*wire.Status)
		return isStatus && slices.Contains(send.To, 5)
	}))
}

// startBehindHandover returns a member at batch 0 that trusts a handover, and the certificates up to that handover.
func startBehindHandover(t *testing.T) (*testMember, []*protocol.LeaderCertificate) {
	network := testnet.New(5, 1, parameters)
	m := startWithLostLog(t, network)
	certificates, _ := network.HandOver(testnet.Edit{JoinCount: 1}, nil)
	_, err := m.trust.AddHandovers(network.Trust.ListHandovers())
	require.NoError(t, err)
	m.engine.SetCandidates(m.now, nil)
	return m, certificates
}

func TestOnlyAuthenticHandoverChainMovesEngine(t *testing.T) {
	m, certificates := startBehindHandover(t)
	frontier := protocol.Frontier{}.AppendHeader(certificates[0].Header.ComputeHash()).AppendHeader(certificates[1].Header.ComputeHash())
	supplyChain := func(editChain func(*wire.Chain)) *wire.Chain {
		chain := &wire.Chain{Frontier: &frontier, Commits: []protocol.LeaderCertificate{*certificates[2], *certificates[3]}}
		editChain(chain)
		m.engine.HandleHandoverChain(m.now, chain)
		m.runFor(0)
		return chain
	}
	for name, editChain := range map[string]func(*wire.Chain){
		"invalid signature": func(chain *wire.Chain) { chain.Commits[0].Signature = certificates[0].Signature },
		"other frontier": func(chain *wire.Chain) {
			chain.Frontier = new(protocol.Frontier{}.AppendHeader(protocol.Hash{}).AppendHeader(protocol.Hash{}))
		},
		"retired keys": func(chain *wire.Chain) {
			chain.Commits[0].Header.TimeUnixMillis++
			chain.Commits[0] = *m.network.CertifyHeader(&chain.Commits[0].Header, 1, 2, 3, 4)
		},
	} {
		supplyChain(editChain)
		require.Zero(t, m.engine.GetStatus().Batch, name)
		require.Nil(t, m.engine.BuildHandoverChain(), name)
	}
	expected := supplyChain(func(*wire.Chain) {})
	require.EqualValues(t, 1, m.engine.GetStatus().SetNumber)
	expected.Frontier = new(frontier.AppendHeader(certificates[2].Header.ComputeHash()))
	require.Equal(t, expected, m.engine.BuildHandoverChain())
}

func TestTrustedHandoverAuthenticatesChainThatEndsWithItsParent(t *testing.T) {
	m, certificates := startBehindHandover(t)
	m.engine.HandleMessage(m.now, 1, &wire.Message{Body: &wire.Chain{Commits: []protocol.LeaderCertificate{*certificates[0], *certificates[1], *certificates[2]}}})
	m.runFor(0)
	require.EqualValues(t, 4, m.engine.GetStatus().Batch)
}
