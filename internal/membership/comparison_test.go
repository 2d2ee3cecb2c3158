package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// newRotatedManager returns a manager whose handovers have rotated the keys of one member each.
func newRotatedManager(self protocol.MemberID, rotated ...protocol.MemberID) *testManager {
	m := newTestManagerWithEpoch(self, 4)
	for _, id := range rotated {
		_, m.network = m.network.HandOver(testnet.Edit{Rotating: idList{id}}, nil)
	}
	m.advanceSlot()
	return m
}

func TestComparisonFindsFirstDifferingHandover(t *testing.T) {
	for _, test := range []struct {
		own, other     idList
		expectedNumber uint32
	}{
		{idList{1}, idList{2}, 1}, {idList{1}, idList{2, 2, 2}, 1}, {idList{1, 1, 1, 1, 1}, idList{2}, 1},
		{idList{3, 3, 3, 1, 1, 1}, idList{3, 3, 3, 2, 2, 2}, 4}, {idList{3, 1, 1, 1, 1, 1}, idList{3, 2, 2, 2, 2, 2}, 2},
		{idList{3, 3}, idList{3}, 0}, {idList{3}, idList{3, 3}, 0},
	} {
		m, other := newRotatedManager(0, test.own...), newRotatedManager(6, test.other...)
		m.HandleForeignSet(6)
		var actual, expected []consensus.Fork
		for actions := m.AdvanceState(); len(actions.HandoverQueries) > 0; actual = append(actual, actions.SuspectedForks...) {
			query := actions.HandoverQueries[0]
			m.HandleHandoverResponse(query, other.AnswerHandoverRequest("127.0.0.1", query.Request))
			actions = m.AdvanceState()
		}
		if number := test.expectedNumber; number > 0 {
			expected = []consensus.Fork{{Held: &m.config.Trust.GetHandover(number).Certificate, Received: &other.config.Trust.GetHandover(number).Certificate}}
		}
		require.Equal(t, expected, actual, "%v", test)
		m.HandleForeignSet(6)
		require.Empty(t, m.AdvanceState().HandoverQueries)
	}
}

func TestHandoverOfOtherBranchStartsComparison(t *testing.T) {
	m, other := newRotatedManager(0, 1), newRotatedManager(6, 2, 2)
	m.applyDirectory(m.peers.getPeer(6), other.BuildDirectory(m.directory.buildRequest()))
	require.Len(t, m.AdvanceState().HandoverQueries, 1)
	require.False(t, m.isOffender(m.peers.getPeer(6)))
}

func TestReportHeadAfterHandoverOfItsSet(t *testing.T) {
	m := newTestManager(0)
	head := m.network.BuildChain(10, nil)[9]
	chain, _ := m.network.HandOver(testnet.Edit{Rotating: idList{1}}, nil)
	m.advanceClock(chain[7])
	require.Empty(t, m.AdvanceState().SuspectedForks)
	m.advanceClock(head)
	require.Equal(t, []consensus.Fork{{Held: chain[7], Received: head}}, m.AdvanceState().SuspectedForks)
	require.Empty(t, m.AdvanceState().SuspectedForks)
}

func TestFailedHandshakeBypassesRepairBackoffOncePerPeriod(t *testing.T) {
	m := newTestManager(0)
	for m.directory.repairInterval < maxRepairInterval {
		m.advanceSlot()
	}
	for range 3 {
		m.advanceClock(nil)
		m.HandleFailedHandshake()
		require.Len(t, m.AdvanceState().Queries, askedPeerCount)
		m.HandleFailedHandshake()
		require.Empty(t, m.AdvanceState().Queries)
	}
}

func TestQueryOfferedAddressOnlyAsLastResort(t *testing.T) {
	for name, expected := range map[string]bool{"isolated": true, "no history": false, "linked quorum": false, "no later set": false} {
		m, request := newTestManager(0), &wire.HandoverRequest{SenderSetNumber: 1, SenderPort: 7000}
		head := m.network.BuildChain(1, nil)[0]
		switch name {
		case "no history":
			head = nil
		case "linked quorum":
			for id := range protocol.MemberID(4) {
				m.HandleLinkState(id+1, true)
			}
		case "no later set":
			request.SenderSetNumber = 0
		}
		var knownAddresses, queried []string
		for id := range m.config.GenesisAddresses[1:] {
			knownAddresses = append(knownAddresses, string(rune('a'+id))+".invalid:1")
			m.config.GenesisAddresses[id+1].Address = knownAddresses[id]
		}
		for range 20 {
			m.advanceClock(head)
			m.AnswerHandoverRequest("192.0.2.1", request)
			for _, query := range m.AdvanceState().Queries {
				queried = append(queried, query.Address)
			}
		}
		index := slices.Index(queried, "192.0.2.1:7000")
		if require.Equal(t, expected, index >= 0, name); expected {
			require.Subset(t, queried[:index], knownAddresses)
		}
	}
}

// FuzzHandoverQueries requires that no unauthenticated request or response changes the trusted member sets, and that each comparison ends.
func FuzzHandoverQueries(f *testing.F) {
	template, other := newRotatedManager(0, 1, 1, 1), newRotatedManager(6, 1, 2, 2)
	for number := range uint32(3) {
		request := &wire.HandoverRequest{MaxNumber: number + 1, SenderSetNumber: 2 * number}
		f.Add(codec.Encode(request), codec.Encode(other.AnswerHandoverRequest("127.0.0.1", request)))
	}
	f.Fuzz(func(t *testing.T, encodedRequest, encodedResponse []byte) {
		m, request, response := New(template.config, template.now, nil), new(wire.HandoverRequest), new(wire.HandoverResponse)
		if codec.Decode(encodedRequest, request) == nil {
			m.AnswerHandoverRequest("127.0.0.1", request)
		}
		m.HandleForeignSet(6)
		for range 4 {
			for _, query := range m.AdvanceState().HandoverQueries {
				if codec.Decode(encodedResponse, response) == nil {
					m.HandleHandoverResponse(query, response)
				}
			}
		}
		require.Empty(t, m.AdvanceState().HandoverQueries)
		require.Len(t, m.config.Trust.ListHandovers(), 3)
	})
}
