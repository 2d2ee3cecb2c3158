package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// refusalPeriodCount is the time after which the engine refuses a coordinator that names no set.
const refusalPeriodCount = 20

// testCluster connects the managers of seven members in their first window, which lasts 40 batches.
type testCluster struct {
	*testnet.Network
	t *testing.T
	// running starts with the coordinator. The other members are linked and silent.
	running []*testManager
	silent  idList
	chain   []*protocol.LeaderCertificate
	joiners []*signer.OnlineKeys
}

func newTestCluster(t *testing.T, silentCount int) *testCluster {
	first := newTestManagerWithEpoch(0, 160)
	first.negotiator.updateWindow()
	c := &testCluster{Network: first.network, t: t, chain: first.network.BuildChain(41, nil)}
	for offset := range protocol.MemberID(7) {
		id := (first.negotiator.window.namer + offset) % 7
		if len(c.running) == 7-silentCount {
			c.silent = append(c.silent, id)
			continue
		}
		m := newTestManagerWithEpoch(id, 160)
		for other := range protocol.MemberID(7) {
			m.HandleLinkState(other, other != id)
		}
		c.running = append(c.running, m)
	}
	return c
}

func (c *testCluster) deliverMessages() {
	for isActive := true; isActive; {
		isActive = false
		for _, sender := range c.running {
			sender.negotiator.updateWindow()
			sender.negotiator.window.isForwarded = true // No test depends on a random forwarder.
			actions := sender.AdvanceState()
			for _, keys := range c.joiners[:min(len(c.joiners), len(actions.ReadinessQueries))] {
				sender.HandleReadinessResponse(sender.signReadiness(keys))
			}
			for _, send := range actions.Sends {
				for _, recipient := range c.running {
					if isActive = true; slices.Contains(send.To, recipient.config.Self) {
						recipient.HandleMessage(sender.config.Self, send.Message.Body)
					}
				}
			}
		}
	}
}

func (c *testCluster) advancePeriods(count int) {
	for range count {
		c.deliverMessages()
		for _, m := range c.running {
			m.advanceClock(c.chain[0])
		}
		c.chain = c.chain[1:]
	}
	c.deliverMessages()
}

// findReleasedSet returns the set that the coordinator's engine would name, or nil.
func (c *testCluster) findReleasedSet() *protocol.MemberSet {
	for _, candidate := range c.running[0].ListCandidates() {
		if candidate.IsDisseminated {
			return candidate.Verifier.MemberSet
		}
	}
	return nil
}

func (c *testCluster) signRotation(id protocol.MemberID, keySequence uint32, seed byte) *wire.SetRequests {
	keys := signer.NewOnlineKeys(signer.OnlineSeeds{Vote: signer.Seed{seed, 1}, Ticket: signer.Seed{seed, 2}, Identity: signer.Seed{seed, 3}})
	return &wire.SetRequests{Rotations: []protocol.Rotation{*c.Owners[id].SignRotation(c.Verifier.NetworkID, c.Verifier.MemberSet.FindMember(id), keySequence, keys)}}
}

func TestSetWithJoinerIsNoCandidateUntilJoinerIsReady(t *testing.T) {
	c := newTestCluster(t, 0)
	succession := c.BuildSuccession(testnet.Edit{JoinCount: 1})
	require.NoError(t, c.running[1].SubmitRequests(&wire.SetRequests{Change: succession.Change}))
	c.advancePeriods(refusalPeriodCount)
	for _, m := range c.running {
		require.Empty(t, m.ListCandidates())
	}
	c.joiners = succession.Keys[7:]
	c.advancePeriods(2)
	require.Equal(t, succession.MemberSet, c.findReleasedSet())
	voter := c.running[2]
	require.Equal(t, succession.Change.ExpiryUnixMillis, New(voter.config, voter.now, voter.state).ListCandidates()[0].ExpiryUnixMillis)
}

func TestRemovalNeedsReadyQuorumOfNewSet(t *testing.T) {
	for silentCount, expected := range map[int]bool{1: true, 2: false} {
		c := newTestCluster(t, silentCount)
		leaving := slices.Sorted(slices.Values(idList{c.running[1].config.Self, c.running[2].config.Self}))
		submitter, change := c.running[1], c.BuildSuccession(testnet.Edit{Leaving: leaving}).Change
		require.NoError(t, submitter.SubmitRequests(&wire.SetRequests{Change: change}))
		c.advancePeriods(refusalPeriodCount)
		if require.Equal(t, expected, c.findReleasedSet() != nil); expected {
			continue
		}
		other := &wire.SetRequests{Change: c.BuildSuccession(testnet.Edit{Leaving: c.silent[:1]}).Change}
		require.ErrorContains(t, submitter.SubmitRequests(other), change.ComputeHash().String()+" is pending")
		c.advancePeriods(21)
		require.Equal(t, []document.RequestNotice{
			{Change: new(change.ComputeHash()), Outcome: document.OutcomeDelayed, Reason: "readyCount=3 in a set of 5 members, expected a quorum of 4"},
		}, submitter.BuildReport().Notices)
		require.NoError(t, submitter.SubmitRequests(other))
	}
}

func TestCoordinatorNamesSetThatOnlyOneMemberSawReady(t *testing.T) {
	c := newTestCluster(t, 2)
	coordinator, witness, byzantine := c.running[0], c.running[1], c.silent[0]
	c.advancePeriods(7)
	// These changes expire earlier, and are never ready.
	for index := range int64(8) {
		abandoned := c.BuildSuccession(testnet.Edit{JoinCount: 2}).Change
		abandoned.ExpiryUnixMillis -= index + 1
		for owner := range abandoned.Approvals {
			abandoned.Approvals[owner] = c.Owners[owner].SignApproval(&abandoned.Change)
		}
		coordinator.HandleMessage(byzantine, &wire.SetRequests{Change: abandoned})
	}
	succession := c.BuildSuccession(testnet.Edit{JoinCount: 1})
	witness.HandleMessage(byzantine, &wire.SetRequests{Change: succession.Change})
	witness.HandleMessage(byzantine, witness.signReadiness(c.Keys[byzantine], succession.Keys[7]))
	c.advancePeriods(2)
	require.Len(t, witness.ListCandidates(), 1)
	require.Empty(t, coordinator.ListCandidates())

	witness.HandleOmittedSet(consensus.MissingSet{Hash: succession.MemberSet.ComputeHash(), Coordinator: coordinator.config.Self})
	for index := range byte(refusalPeriodCount - 1) {
		coordinator.HandleMessage(byzantine, c.signRotation(c.silent[min(1, index/6)], uint32(index)+1, index))
		c.advancePeriods(1)
	}
	require.NotNil(t, c.findReleasedSet())
	require.Len(t, c.findReleasedSet().Members, 8)
}

func TestRefuseOfferThatOmitsDueRequest(t *testing.T) {
	for name, expected := range map[string]bool{"nothing due": true, "late rotation": true, "rotation": false, "removal": false} {
		c := newTestCluster(t, 0)
		byzantine := c.running[0].config.Self
		c.running = c.running[1:]
		voter := c.running[0]
		switch name {
		case "late rotation":
			voter.negotiator.updateWindow()
			fallthrough
		case "rotation":
			require.NoError(t, voter.SubmitRequests(c.signRotation(voter.config.Self, 1, 1)))
		case "removal":
			require.NoError(t, voter.SubmitRequests(&wire.SetRequests{Change: c.BuildSuccession(testnet.Edit{Leaving: idList{byzantine}}).Change}))
		}
		own := c.signRotation(byzantine, 1, 2)
		set, err := buildNextSet(c.Verifier, own)
		require.NoError(t, err)
		// The proposal precedes all readiness.
		voter.HandleMissingSet(consensus.MissingSet{Hash: set.ComputeHash(), Coordinator: byzantine})
		voter.runBackgroundWork()
		voter.HandleMessage(byzantine, &wire.SetOffer{Step: wire.StepSupply, MemberSetHash: set.ComputeHash(), Requests: *own})
		c.advancePeriods(refusalPeriodCount)
		require.Equal(t, expected, voter.candidates.findCandidate(set.ComputeHash()) != nil, name)
	}
}

func TestCoordinatorSatisfiesMembersWithConflictingDueRotations(t *testing.T) {
	c := newTestCluster(t, 2)
	honest := c.running[4].config.Self
	// Both Byzantine members claim the keys of seed 1, and each has two rotations.
	for index, requests := range []*wire.SetRequests{
		c.signRotation(c.silent[0], 1, 1), c.signRotation(c.silent[0], 2, 2), c.signRotation(c.silent[1], 2, 1),
		c.signRotation(c.silent[1], 1, 3), c.signRotation(honest, 1, 4),
	} {
		c.running[index].HandleMessage(c.silent[0], requests)
		c.running[index].work.runBackgroundJobs(NoDeadline)
	}
	c.advancePeriods(maxOfferLead)
	require.NotNil(t, c.findReleasedSet())
	for _, id := range append(c.silent, honest) {
		require.EqualValues(t, 1, c.findReleasedSet().FindMember(id).KeySequence, "member=%d", id)
	}
}

func TestReadinessCountsOnlyIfValidAndOfThisEpoch(t *testing.T) {
	m := newTestManager(0)
	stale, forged := m.signReadiness(m.network.Keys[1]), m.signReadiness(m.network.Keys[2])
	stale.Seed[0]++
	stale.Signatures[0].Signature = m.network.Keys[1].SignReadiness(m.verifier.NetworkID, stale.Readiness)
	forged.Signatures[0].Signature[0]++
	m.HandleMessage(1, stale)
	m.HandleMessage(2, forged)
	require.Empty(t, m.negotiator.readiness.signatures)
	require.False(t, m.config.Offenders.ContainsMember(m.now.Monotonic, 1))
	require.True(t, m.config.Offenders.ContainsMember(m.now.Monotonic, 2))
}

func TestRefuseSubmissionWithoutQuorum(t *testing.T) {
	c := newTestCluster(t, 2)
	m, rotation := c.running[0], c.signRotation(0, 1, 1)
	m.HandleLinkState(c.silent[0], false)
	m.HandleLinkState(c.silent[1], false)
	leaving := slices.Sorted(slices.Values(idList{c.running[1].config.Self, c.running[2].config.Self}))
	require.ErrorContains(t, m.SubmitRequests(&wire.SetRequests{Change: c.BuildSuccession(testnet.Edit{Leaving: leaving}).Change}), "linkedOrJoiningCount=3")
	m.HandleLinkState(leaving[0], false)
	require.ErrorContains(t, m.SubmitRequests(rotation), "linkedCount=4")
	m.HandleLinkState(leaving[0], true)
	require.NoError(t, m.SubmitRequests(rotation))
	for range 61 {
		m.advanceClock(nil)
	}
	require.ErrorContains(t, m.SubmitRequests(rotation), "no batch for 30s")
}

func TestResubmissionSendsOnlyVerifiedApprovals(t *testing.T) {
	c := newTestCluster(t, 0)
	m, edit := c.running[1], testnet.Edit{Leaving: idList{0}}
	valid, forged := c.BuildSuccession(edit).Change, c.BuildSuccession(edit).Change
	forged.Approvals[0].Signature[0]++
	require.NoError(t, m.SubmitRequests(&wire.SetRequests{Change: valid}))
	require.NoError(t, m.SubmitRequests(&wire.SetRequests{Change: forged}))
	require.Equal(t, &wire.SetRequests{Change: valid}, m.actions.Sends[1].Message.Body)
}

func TestReportRequestsThatAHandoverVoids(t *testing.T) {
	for leaving, expectedCount := range map[protocol.MemberID]int{1: 0, 2: 2} {
		c := newTestCluster(t, 0)
		m, requests := c.running[0], c.signRotation(2, 1, 1)
		requests.Change = c.BuildSuccession(testnet.Edit{Leaving: idList{1}}).Change
		require.NoError(t, m.SubmitRequests(requests))
		m.network.HandOver(testnet.Edit{Leaving: idList{leaving}, Rotating: idList{3}}, nil)
		restarted := New(m.config, m.now, m.state)
		m.advanceClock(nil)
		require.Len(t, m.AdvanceState().Notices, expectedCount)
		require.Len(t, m.BuildReport().Notices, expectedCount)
		require.ElementsMatch(t, m.BuildReport().Notices, restarted.BuildReport().Notices)
	}
}

func TestMemberBuildsCandidateWithoutOfferDuringAddressFlood(t *testing.T) {
	c := newTestCluster(t, 0)
	byzantine, voter := c.running[0].config.Self, c.running[1]
	require.NoError(t, voter.SubmitRequests(c.signRotation(voter.config.Self, 1, 1)))
	for index := range uint64(2) {
		voter.advanceClock(c.chain[index])
		voter.HandleMessage(byzantine, &wire.MemberAddress{Member: byzantine, Record: c.Keys[byzantine].SignAddress("moved.example:1", index+1)})
		voter.AdvanceState()
	}
	require.Len(t, voter.ListCandidates(), 1)
}
