package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestStalledMemberFindsOnlyHolderOfNextSet(t *testing.T) {
	for _, name := range []string{"linked holder of the handover", "leaver with the handover", "unlinked holder of the named set"} {
		m, holder, edit := newTestManager(0), newTestManager(6), testnet.Edit{Rotating: idList{6}}
		if name == "leaver with the handover" {
			edit = testnet.Edit{Leaving: idList{6}}
		}
		succession := holder.network.BuildSuccession(edit)
		if name == "unlinked holder of the named set" {
			naming := holder.network.BuildChain(1, func(header *protocol.Header) { header.NextMemberSetHash = succession.MemberSet.ComputeHash() })[0]
			require.NoError(t, holder.applyNamedSet(holder.peers.getPeer(1), &wire.NamedSet{Certificate: *naming, Requests: wire.SetRequests{Rotations: []protocol.Rotation{*succession.Rotations[0]}}}))
		} else {
			holder.network.HandOver(edit, nil)
		}
		holder.advanceSlot()
		for id := range protocol.MemberID(6) {
			m.HandleLinkState(id+1, id < 5 || name == "linked holder of the handover")
		}
		m.HandleLeaderlessRound()
		for range 20 * stallQueryInterval {
			m.advanceClock(nil)
			actions := m.AdvanceState()
			for _, query := range actions.Queries {
				m.HandleQueryResponse(query.Address, holder.BuildDirectory(query.Request))
			}
			for _, send := range actions.Sends {
				if request, isRequest := send.Message.Body.(*wire.DirectoryRequest); isRequest && slices.Contains(send.To, 6) {
					m.HandleMessage(6, holder.BuildDirectory(request))
				}
			}
		}
		require.True(t, m.verifier.MemberSet.Number == 1 || m.GetNamedSet() != nil, name)
	}
}

func TestNextBatchEndsStallSearch(t *testing.T) {
	m := newTestManager(0)
	for id := range protocol.MemberID(6) {
		m.HandleLinkState(id+1, true)
	}
	m.HandleLeaderlessRound()
	require.NotEqual(t, NoDeadline, m.AdvanceState().Deadline)
	m.advanceClock(m.network.BuildChain(1, nil)[0])
	require.Equal(t, NoDeadline, m.AdvanceState().Deadline)
}

func TestStoredAddressOutlastsLossOfHandovers(t *testing.T) {
	const expected = "moved.example:1"
	intact, damaged := newRotatedManager(0, 1), newTestManagerWithEpoch(0, 4)
	require.NoError(t, intact.addresses.addAddress(&wire.MemberAddress{Member: 1, Record: intact.network.Keys[1].SignAddress(expected, 1)}))
	require.NoError(t, intact.negotiator.saveState())
	require.NoError(t, New(damaged.config, damaged.now, intact.state).negotiator.saveState())
	damaged.Manager = New(damaged.config, damaged.now, damaged.state)
	damaged.advanceSlot()
	damaged.advanceClock(nil)
	require.True(t, slices.ContainsFunc(damaged.AdvanceState().Queries, func(query Query) bool { return query.Address == expected }))
	damaged.HandleQueryResponse(expected, &wire.Directory{Handovers: []protocol.Handover{*intact.config.Trust.GetHandover(1)}})
	require.Equal(t, expected, damaged.GetAddress(1))
}
