package membership

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// buildNamingChain returns an epoch of batches that name the set of requests.
func (c *testCluster) buildNamingChain(requests ...*wire.SetRequests) []*protocol.LeaderCertificate {
	merged := wire.SetRequests{Change: requests[0].Change}
	for _, single := range requests {
		merged.Rotations = append(merged.Rotations, single.Rotations...)
	}
	set, err := buildNextSet(c.Verifier, &merged)
	require.NoError(c.t, err)
	return c.BuildChain(int(set.Parameters.EpochLength), func(header *protocol.Header) { header.NextMemberSetHash = set.ComputeHash() })
}

// approveExpiringChange returns a removal that expires with the second batch.
func (c *testCluster) approveExpiringChange() *wire.SetRequests {
	change := c.BuildSuccession(testnet.Edit{Leaving: idList{6}}).Change
	change.ExpiryUnixMillis = c.chain[1].Header.TimeUnixMillis
	for owner := range change.Approvals {
		change.Approvals[owner] = c.Owners[owner].SignApproval(&change.Change)
	}
	return &wire.SetRequests{Change: change}
}

// stallAtHandover keeps the last certificate of chain as every manager's head for longer than minStallDuration.
func (c *testCluster) stallAtHandover(chain []*protocol.LeaderCertificate) {
	c.chain = slices.Repeat(chain[len(chain)-1:], 300)
	c.advancePeriods(250)
}

func TestSubmissionsToOneNodeRestoreLostNamedSet(t *testing.T) {
	c := newTestCluster(t, 1)
	m, expired, first, second := c.running[0], c.approveExpiringChange(), c.signRotation(1, 1, 1), c.signRotation(2, 1, 2)
	chain := c.buildNamingChain(expired, first, second)
	c.stallAtHandover(chain)
	// The pooled rotation of member 1 excludes the named one from the pool.
	m.HandleMessage(c.silent[0], c.signRotation(1, 2, 3))
	c.advancePeriods(1)
	require.NoError(t, m.SubmitRequests(c.signRotation(3, 1, 4)))
	require.NoError(t, m.SubmitRequests(second))
	require.ErrorContains(t, m.SubmitRequests(expired), "submit the other parts to this node")
	forged := &wire.SetRequests{Rotations: slices.Clone(first.Rotations)}
	forged.Rotations[0].OwnerSignature[0]++
	require.Error(t, m.SubmitRequests(forged))
	require.Nil(t, m.GetNamedSet())

	require.NoError(t, m.SubmitRequests(first))
	c.advancePeriods(20)
	for _, member := range c.running {
		require.Equal(t, chain[0].Header.NextMemberSetHash, New(member.config, member.now, member.state).GetNamedSet().MemberSetHash)
	}
}

func TestSubmissionsToDifferentNodesRestoreLostNamedSet(t *testing.T) {
	c := newTestCluster(t, 0)
	rotations := []*wire.SetRequests{c.signRotation(1, 1, 1), c.signRotation(2, 1, 2), c.signRotation(3, 1, 3)}
	c.stallAtHandover(c.buildNamingChain(rotations[0], rotations[2]))
	for index, rotation := range rotations {
		require.NoError(t, c.running[index].SubmitRequests(rotation))
		c.advancePeriods(2)
	}
	for _, member := range c.running {
		require.NotNil(t, member.GetNamedSet())
	}
}

func TestReportLostNamedSetOnce(t *testing.T) {
	m, reportCount := newTestManager(0), 0
	head := m.network.BuildChain(1, func(header *protocol.Header) { header.NextMemberSetHash = protocol.Hash{1} })[0]
	for range 3 * lostSetRequestCount {
		m.advanceClock(head)
		require.Nil(t, m.AdvanceState().LostSetHash, "a node without links, such as a standby, has asked nobody")
	}
	m.HandleLinkState(1, true)
	for range 3 * lostSetRequestCount {
		if m.advanceClock(head); m.AdvanceState().LostSetHash != nil {
			reportCount++
		}
	}
	require.Equal(t, 1, reportCount)
}

func TestAcceptNamedChangeAfterItsExpiry(t *testing.T) {
	c := newTestCluster(t, 0)
	m, change := c.running[0], c.approveExpiringChange()
	chain := c.buildNamingChain(change)
	require.NoError(t, m.applyNamedSet(m.peers.getPeer(1), &wire.NamedSet{Certificate: *chain[0], Requests: *change}))
	c.chain = chain
	c.advancePeriods(4)
	require.NoError(t, m.SubmitRequests(change))
}

func TestStateOpensFromOneFileOrTwo(t *testing.T) {
	c := newTestCluster(t, 0)
	m := c.running[0]
	require.NoError(t, m.SubmitRequests(&wire.SetRequests{Change: c.BuildSuccession(testnet.Edit{Leaving: idList{6}}).Change}))
	earlierState := m.state
	c.advancePeriods(refusalPeriodCount)
	require.EqualValues(t, 2, m.state[0])
	require.Equal(t, m.state, MergeReadinessFile(m.state, nil))

	var state storedState
	require.NoError(t, codec.Decode(m.state, &state))
	readiness := state.readiness
	state.readiness = nil
	content := codec.Encode(&state)
	readinessContent := codec.Encode(&readinessFile{sha256.Sum256(content), readiness})
	require.Equal(t, m.state, MergeReadinessFile(content, readinessContent))
	require.EqualValues(t, 1, content[0])
	require.Len(t, New(m.config, m.now, content).ListCandidates(), 1)

	// The readiness file does not apply to another state.
	require.Equal(t, earlierState, MergeReadinessFile(earlierState, readinessContent))
}

func TestRestartedNodeRefusesChangeBesidePendingOne(t *testing.T) {
	c := newTestCluster(t, 0)
	require.NoError(t, c.running[0].SubmitRequests(&wire.SetRequests{Change: c.BuildSuccession(testnet.Edit{JoinCount: 1}).Change}))
	c.advancePeriods(2)
	// The node that accepted the change is down.
	c.running = c.running[1:]
	restarted := c.running[0]
	restarted.Manager = New(restarted.config, restarted.now, restarted.state)
	for _, other := range c.running[1:] {
		other.HandleLinkState(restarted.config.Self, false)
		other.HandleLinkState(restarted.config.Self, true)
		restarted.HandleLinkState(other.config.Self, true)
	}
	c.advancePeriods(1)
	require.ErrorContains(t, restarted.SubmitRequests(&wire.SetRequests{Change: c.BuildSuccession(testnet.Edit{JoinCount: 2}).Change}), "is pending")
}

func TestRotationStaysAppliedAfterLaterHandovers(t *testing.T) {
	network := newTestManager(0).network
	applied := network.BuildSuccession(testnet.Edit{Rotating: idList{1}}).Rotations[0]
	superseded := network.BuildSuccession(testnet.Edit{Rotating: idList{0, 1}}).Rotations[1]
	for _, edit := range []testnet.Edit{{Rotating: idList{1}}, {Rotating: idList{1}}, {Leaving: idList{1}}} {
		_, network = network.HandOver(edit, nil)
		isApplied, err := FindRotationOutcome(network.Trust, applied)
		require.NoError(t, err)
		require.True(t, isApplied)
		_, err = FindRotationOutcome(network.Trust, superseded)
		require.ErrorContains(t, err, "has other keys")
	}
}

func TestRetiredKeyMovesNoNodeAfterHeadReachesHandover(t *testing.T) {
	// Until then the node may need the last certificates of the leaver, member 2.
	for hasReached, leaverAddress := range map[bool]string{false: "moved.example:1", true: "127.0.0.1:1"} {
		m := newTestManager(0)
		if chain, _ := m.network.HandOver(testnet.Edit{Rotating: idList{1}, Leaving: idList{2}}, nil); hasReached {
			m.advanceClock(chain[len(chain)-1])
		}
		for id, expected := range map[protocol.MemberID]string{1: "127.0.0.1:1", 2: leaverAddress} {
			address := wire.MemberAddress{Member: id, Record: m.network.Keys[id].SignAddress("moved.example:1", 1)}
			m.HandleMessage(id, &address)
			m.advanceSlot()
			m.HandleQueryResponse("relay.example:1", &wire.Directory{Addresses: []wire.MemberAddress{address}})
			require.Equal(t, expected, m.GetAddress(id))
			require.Equal(t, expected, New(m.config, m.now, m.state).GetAddress(id))
		}
	}
}

func TestLeaverLinksToJoinersDuringGracePeriod(t *testing.T) {
	m := newTestManager(0)
	m.network.HandOver(testnet.Edit{JoinCount: 1, Leaving: idList{0}}, nil)
	m.advanceSlot()
	require.True(t, slices.ContainsFunc(m.ListPeers(), func(entry Peer) bool { return entry.ID == 7 }))
	for range gracePeriodCount {
		m.advanceSlot()
	}
	require.Empty(t, m.ListPeers())
}

func TestQueryMovedLeaverUntilHeadReachesHandover(t *testing.T) {
	m := newTestManager(0)
	m.HandleMessage(1, &wire.MemberAddress{Member: 1, Record: m.network.Keys[1].SignAddress("moved.example:1", 1)})
	m.advanceSlot()
	chain, _ := m.network.HandOver(testnet.Edit{Leaving: idList{1}}, nil)
	m.advanceSlot()
	m.Manager = New(m.config, m.now, m.state)
	collectQueries := func(head *protocol.LeaderCertificate) (queries []ChainQuery) {
		for range gracePeriodCount {
			m.advanceClock(head)
			queries = append(queries, m.AdvanceState().ChainQueries...)
		}
		return queries
	}
	for range 3 {
		require.Contains(t, collectQueries(chain[0]), ChainQuery{"moved.example:1", &wire.HandoverChainRequest{Batch: 8}})
	}
	require.Empty(t, collectQueries(chain[7]))
}

func TestAddressFromBeforeRotationSurvivesRestart(t *testing.T) {
	const expected = "moved.example:1"
	m := newTestManager(0)
	m.HandleMessage(1, &wire.MemberAddress{Member: 1, Record: m.network.Keys[1].SignAddress(expected, 1)})
	m.advanceSlot()
	m.network.HandOver(testnet.Edit{Rotating: idList{1}}, nil)
	m.advanceSlot()
	require.Equal(t, expected, New(m.config, m.now, m.state).GetAddress(1))
}

func TestLeaverCannotJoinWithItsCurrentKeys(t *testing.T) {
	c := newTestCluster(t, 1)
	change := c.BuildSuccession(testnet.Edit{Leaving: idList{6}, JoinCount: 1}).Change
	change.Joining[0] = protocol.Applicant{MemberRecord: c.Verifier.MemberSet.FindMember(6).MemberRecord, AddressRecord: c.Keys[6].SignAddress("127.0.0.1:7000", 0)}
	for owner := range change.Approvals {
		change.Approvals[owner] = c.Owners[owner].SignApproval(&change.Change)
	}
	require.ErrorContains(t, c.running[0].SubmitRequests(&wire.SetRequests{Change: change}), "keygen --join")
	require.ErrorContains(t, new(readinessTable).checkChange(c.Verifier.MemberSet, change), "keygen --join")
}
