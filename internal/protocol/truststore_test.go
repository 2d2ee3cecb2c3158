package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestRejectValidSuccessorThatHeaderDoesNotName(t *testing.T) {
	network := newShortEpochNetwork()
	unnamed := network.BuildSuccession(testnet.Edit{Leaving: idList{2}}).MemberSet
	chain, _ := network.HandOver(testnet.Edit{Leaving: idList{1}}, nil)
	handover := &protocol.Handover{Certificate: *chain[7], Update: network.Verifier.MemberSet.ComputeUpdate(unnamed)}
	for _, store := range []*protocol.TrustStore{newGenesisStore(t, network), network.Trust} {
		previous := store.GetLatestVerifier()
		_, err := store.AddHandover(handover)
		require.ErrorContains(t, err, "but the header names")
		require.Same(t, previous, store.GetLatestVerifier())
	}
}

func TestRejectSecondHandoverToSameMemberSet(t *testing.T) {
	network, other := newShortEpochNetwork(), newShortEpochNetwork()
	network.HandOver(mixedEdit, nil)
	other.HandOver(mixedEdit, func(header *protocol.Header) { header.TimeUnixMillis++ })
	expected := network.Trust.ListHandovers()[0]
	_, err := network.Trust.AddHandover(other.Trust.ListHandovers()[0])
	require.ErrorIs(t, err, protocol.ErrConflictingHandover)
	require.Equal(t, []*protocol.Handover{expected}, network.Trust.ListHandovers())
}
