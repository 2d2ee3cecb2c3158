package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// TestHandoverSeeds takes the flags of TestSeeds, and runs half as many seeds.
func TestHandoverSeeds(t *testing.T) {
	runSeeds(t, *firstSeed, (*seedCount+1)/2, selection{memberCount: *memberCount, behaviours: *behaviours, faults: *faults, hasMemberChanges: true})
}

// Expected failure: every disk has a header that names the next member set, and none has its content.
func TestKnownIssueLostNamedSetStopsBatches(t *testing.T) {
	t.Parallel()
	isStalled := func(isLost bool) bool {
		s := startChangingCluster(t, 1, 0)
		runUntilBeforeHandover(t, s)
		for _, m := range s.members {
			if m.killProcesses(false); isLost {
				m.disk.membershipState = nil
			}
		}
		if s.checkProgress(); s.violation == nil {
			return false
		}
		require.Equal(t, PropertyProgress, s.violation.Property, s.violation)
		for _, m := range s.members {
			require.True(t, m.processes[0].status.IsAwaitingSet, s.describeMembers())
		}
		return true
	}
	require.False(t, isStalled(false), "control: the disks keep the set")
	knownissue.RequireReproduced(t, isStalled(true))
}

func startChangingCluster(t *testing.T, seed uint64, liarCount int, behaviours ...string) *Simulation {
	scenario := NewHealthyScenario(seed, 10)
	scenario.HasMemberChanges, scenario.ApplicantCount, scenario.Parameters.EpochLength = true, 1, 16
	scenario.LiarCount, scenario.Behaviours = liarCount, behaviours
	return startCluster(t, scenario)
}

func (s *Simulation) approveLastingReplacement(leaving protocol.MemberID) *wire.SetRequests {
	for {
		if requests := s.approveReplacement(leaving); requests.Change.ExpiryUnixMillis > s.verifier.StartTimeUnixMillis+time.Minute.Milliseconds()*10 {
			return requests
		}
	}
}

func waitUntilChanged(t *testing.T, s *Simulation, epochCount int) {
	t.Helper()
	isChanged := s.runUntil(time.Duration(16*epochCount)*s.getPeriod(), func() bool { return s.oracle.getCurrentVerifier().MemberSet.ChangeCounter == 1 })
	requireNoViolation(t, s)
	require.True(t, isChanged, s.describeMembers())
}

func TestHandoverFailsNoRoundWhenMembersHoldDifferentRequests(t *testing.T) {
	for seed := range uint64(10) {
		s := startChangingCluster(t, seed, 0)
		skipCount := s.counts["skip quorum"]
		s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
			_, isRequests := message.Body.(*wire.SetRequests)
			return isRequests
		}})
		change := s.approveLastingReplacement(0)
		for _, m := range s.members[:10] {
			m.submitRequests(s.signRotation(m))
			m.submitRequests(change)
		}
		waitUntilChanged(t, s, 3)
		s.runFor(8 * s.getPeriod())
		requireNoViolation(t, s)
		require.True(t, s.members[10].isVotingAt(s.oracle.getCommittedCount()-1), s.describeMembers())
		require.Equal(t, skipCount, s.counts["skip quorum"])
		require.Zero(t, s.counts["missing set"])
	}
}

func TestLiarsThatRotateConstantlyCannotBlockTheirRemoval(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(10) {
		s := startChangingCluster(t, seed, 3, "silence")
		liars, honest := s.listMembers(func(m *member) bool { return m.isLiar }), s.listMembers((*member).isHonest)
		var rotateLiars func()
		rotateLiars = func() {
			for _, liar := range liars {
				liar.submitRequests(s.signRotation(liar))
			}
			s.schedule(s.getPeriod()/2, rotateLiars)
		}
		rotateLiars()
		s.runFor(20 * s.getPeriod())
		honest[0].submitRequests(s.approveLastingReplacement(liars[0].id))
		waitUntilChanged(t, s, 8)
		require.False(t, liars[0].isInOffice())
	}
}

// runUntilBeforeHandover returns the parent of the handover header, half a period after its commit.
func runUntilBeforeHandover(t *testing.T, s *Simulation) *protocol.Header {
	s.members[1].submitRequests(s.approveLastingReplacement(0))
	var last *protocol.Header
	require.True(t, s.runUntil(48*s.getPeriod(), func() bool {
		last = s.oracle.chain[len(s.oracle.chain)-1].header
		return last.NextMemberSetHash != last.MemberSetHash && (last.Batch+1)%16 == 0
	}))
	s.runFor(s.getPeriod() / 2)
	return last
}

func TestRepeatedHandoverRestartsRoundsAfterItsProposal(t *testing.T) {
	s := startChangingCluster(t, 1, 0)
	parent := runUntilBeforeHandover(t, s)
	remove := s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		return getMessageKind(message) == "commit vote"
	}})
	s.runFor(4 * s.getPeriod())
	remove()
	s.checkProgress()
	requireNoViolation(t, s)
	handover, child := s.oracle.chain[parent.Batch+1].header, s.oracle.chain[parent.Batch+2].header
	require.NotZero(t, s.counts["repeat"])
	require.Equal(t, handover.NextMemberSetHash, child.MemberSetHash)
	require.Less(t, child.Round, s.oracle.histories[0].highestRound, "the old set reached a round that the new set uses again")
}

func TestPowerLossEverywhereAroundHandover(t *testing.T) {
	slowtest.SkipIfShort(t)
	for step := range 24 {
		s := startChangingCluster(t, uint64(step), 0)
		runUntilBeforeHandover(t, s)
		s.runFor(s.getPeriod() - s.getPhase() + time.Duration(step%12)*time.Millisecond + time.Duration(step/12)*s.getPeriod())
		for _, m := range s.members {
			m.killProcesses(true)
		}
		s.checkProgress()
		requireNoViolation(t, s)
		require.True(t, s.members[10].isInOffice())
	}
}

func TestPartitionedMemberCatchesUpOverSeveralHandovers(t *testing.T) {
	s := startChangingCluster(t, 1, 0)
	absent := s.members[4]
	s.addFilter(filter{isPartition: true, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
		return slices.Contains([]protocol.MemberID{from, to}, absent.id)
	}})
	for range 3 {
		s.members[0].submitRequests(s.signRotation(absent))
		s.runFor(48 * s.getPeriod())
	}
	require.EqualValues(t, 3, s.oracle.getCurrentVerifier().MemberSet.Number)
	s.checkProgress()
	requireNoViolation(t, s)
	require.EqualValues(t, 3, absent.processes[0].status.SetNumber)
}

func TestIgnoreCertificateForgedWithRetiredKeys(t *testing.T) {
	s := startChangingCluster(t, 1, 0)
	forged := &protocol.LeaderCertificate{Header: *runUntilBeforeHandover(t, s), Signers: protocol.NewBitmap(10)}
	s.runFor(4 * s.getPeriod())
	forged.Header.TimeUnixMillis--
	var shares []protocol.VoteShare
	for index, m := range s.members[:10] {
		forged.Signers.Add(index)
		shares = append(shares, m.keys.SignVote(forged.BuildCommit().BuildMessage(s.verifier.NetworkID)))
	}
	forged.Signature, _ = s.verifier.Scheme.AggregateShares(shares)
	require.NoError(t, s.verifier.VerifyCertificate(forged))

	// A status with another header hash makes the receiver ask the sender for its chain.
	for _, body := range []wire.Body{&wire.Status{}, &wire.Chain{Commits: []protocol.LeaderCertificate{*forged}}} {
		s.members[2].processes[0].scheduleDelivery(3, &wire.Message{Progress: wire.Progress{Batch: forged.Header.Batch}, Body: body})
		s.runFor(s.getPeriod() / 10)
	}
	s.checkProgress()
	requireNoViolation(t, s)
}

func TestChangeWaitsUntilItsJoinerRuns(t *testing.T) {
	s := startChangingCluster(t, 1, 0)
	joiner := s.members[10]
	storage := joiner.processes[0].storage
	joiner.killProcesses(false)
	s.members[1].submitRequests(s.approveLastingReplacement(0))
	s.runFor(48 * s.getPeriod())
	requireNoViolation(t, s)
	require.Zero(t, s.oracle.getCurrentVerifier().MemberSet.Number)
	joiner.startProcess(storage)
	waitUntilChanged(t, s, 3)
}

func TestCoordinatorCannotKeepRequestOutOfItsEpoch(t *testing.T) {
	slowtest.SkipIfShort(t)
	const epochLength = 160
	for name, isRotating := range map[string]bool{"names no set": false, "names its own rotation": true} {
		t.Run(name, func(t *testing.T) {
			scenario := NewHealthyScenario(1, 7)
			scenario.HasMemberChanges, scenario.ApplicantCount, scenario.Parameters.EpochLength = true, 1, epochLength
			s := startCluster(t, scenario)
			require.True(t, s.runUntil(epochLength*s.getPeriod(), func() bool { return s.oracle.getCommittedCount() > epochLength*2/3 }))
			last := *s.oracle.chain[len(s.oracle.chain)-1].header
			last.Batch = epochLength
			coordinator := s.members[s.verifier.ComputeCoordinatorOrder(s.verifier.DeriveChild(&last, s.verifier)).GetCoordinator(uint64(len(s.oracle.chain)-1), last.Round)]
			s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
				_, isRequests := message.Body.(*wire.SetRequests)
				return isRequests && to == coordinator.id
			}})
			if isRotating {
				coordinator.submitRequests(s.signRotation(coordinator))
			}
			s.members[(coordinator.id+1)%7].submitRequests(s.approveLastingReplacement(coordinator.id))
			s.runFor(2 * epochLength * s.getPeriod())
			requireNoViolation(t, s)
			require.Equal(t, coordinator.id, s.oracle.chain[epochLength+1].header.Coordinator)
			require.EqualValues(t, 1, s.oracle.verifiers[s.oracle.chain[2*epochLength].header.NextMemberSetHash].MemberSet.ChangeCounter)
		})
	}
}

// Three of ten members are down, and a running one leaves. The joiner has rebooted, and would need a seventh witness.
func TestChangeWaitsUntilJoinerWithoutMarkerHasWitnesses(t *testing.T) {
	s := startChangingCluster(t, 1, 0)
	for _, m := range s.members[7:] {
		m.killProcesses(true)
	}
	s.members[10].ensureProcess()
	s.members[1].submitRequests(s.approveLastingReplacement(0))
	batchCount := s.oracle.getCommittedCount()
	s.runFor(64 * s.getPeriod())
	requireNoViolation(t, s)
	require.Zero(t, s.oracle.getCurrentVerifier().MemberSet.Number)
	require.Greater(t, s.oracle.getCommittedCount(), batchCount+48)
	s.members[7].ensureProcess()
	waitUntilChanged(t, s, 3)
	requireResumption(t, s.members[10])
}
