package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func (s *Simulation) getHead() *protocol.Header {
	return s.oracle.chain[s.oracle.getCommittedCount()].header
}

func isAnyMember(*member) bool { return true }

// startAttackedCluster is startWithLyingCoordinators for a scenario that edit completes.
func startAttackedCluster(t *testing.T, runLength int, edit func(*Scenario)) *Simulation {
	for seed := uint64(1); ; seed++ {
		scenario := newLyingScenario(seed, getClusterSize())
		scenario.LyingCoordinatorCount = &runLength
		edit(&scenario)
		if s := startCluster(t, scenario); s.counts["skip quorum"] == genesisSkipCount {
			return s
		}
		require.Less(t, seed, uint64(50), "no seed starts with skipCount=%d", genesisSkipCount)
	}
}

// holdMessage delivers message at the time deliveryTime, plus the network's delay.
func holdMessage(s *Simulation, deliveryTime time.Duration, from, to protocol.MemberID, message *wire.Message) {
	s.schedule(deliveryTime-s.now, func() { s.members[to].processes[0].scheduleDelivery(from, message) })
}

// A run of lying coordinators postpones reading the commit votes, so that batch n ends 720 ms after it opens, and n+1
// as n+2 opens. Anchors for n+2 that preceded the tickets would let the coordinator choose the leader.
func TestLateBatchesDoNotLetCoordinatorChooseLeader(t *testing.T) {
	slowtest.SkipIfShort(t)
	readDelays := map[uint64]time.Duration{2: 1218 * time.Millisecond, 3: 1490 * time.Millisecond}
	for trial := range uint64(6) {
		t.Run(fmt.Sprint(trial), func(t *testing.T) {
			t.Parallel()
			s := startWithLyingCoordinators(t, getClusterSize(), 8, Conditions{MinDelay: 5 * time.Millisecond, Jitter: time.Millisecond})
			// A round trip under 10 ms leaves the coordinator as the only collector.
			s.setConditions(Conditions{MinDelay: 4900 * time.Microsecond, Jitter: time.Millisecond})
			s.runFor(time.Duration(4+trial) * s.getPeriod())
			head, firstSlotStart := s.getHead(), s.now-s.getPhase()+s.getPeriod()
			targetBatch, isChoosing, citedMembers := head.Batch+4, false, make(map[protocol.MemberID]bool)
			s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
				switch body := message.Body.(type) {
				case *wire.Resignation:
					return s.members[from].isLiar
				case *wire.Vote:
					if readAt := firstSlotStart + readDelays[message.Progress.Batch+1-head.Batch]; body.Statement.Type == protocol.TypeCommit && s.now < readAt && s.members[to].isLiar {
						holdMessage(s, readAt, from, to, message)
						return true
					}
				case *wire.Anchor:
					if body.Batch == targetBatch && s.members[from].isHonest() {
						citedMembers[body.Ticket.Member] = true
					}
					if body.Batch == targetBatch && !isChoosing {
						isChoosing = true
						require.True(t, s.members[to].isLiar, "the first coordinator of batch n+2")
						setBehaviours(t, s, "chosen_leader")
					}
				}
				return false
			}})
			checkedCount, observer := s.counts["undisturbed election"], s.listMembers((*member).isHonest)[0].processes[0]
			s.runUntil(10*time.Second, func() bool { return observer.status.Batch == targetBatch-1 })
			require.InDelta(t, (firstSlotStart + 3*s.getPeriod()).Seconds(), s.now.Seconds(), 0.15, "the time of the certificate of batch n+1")
			s.runUntil(10*time.Second, func() bool { return s.getHead().Batch == targetBatch })
			requireNoViolation(t, s)
			require.GreaterOrEqual(t, s.counts["undisturbed election"], checkedCount+4)
			require.Len(t, citedMembers, 1, "the holders of the tickets that honest anchors cite for batch n+2")
		})
	}
}

// A member set's first election opens with its handover, which a run of lying coordinators can certify as the next slot starts.
// Only the ticket hold then keeps the anchors behind the announcements.
func TestLateHandoverDoesNotLetCoordinatorChooseLeader(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const handoverCount = 60
	scenario := newLyingScenario(1, selectScale(16, 100))
	scenario.HasMemberChanges, scenario.Parameters.EpochLength = true, 4
	s := startCluster(t, scenario)
	rotating, opportunityCount := s.listMembers((*member).isHonest)[0], 0
	runUntilHead := func(isExpected func(*protocol.Header) bool) {
		isReached := s.runUntil(time.Minute, func() bool { return isExpected(s.getHead()) })
		requireNoViolation(t, s)
		require.True(t, isReached)
	}
	for range handoverCount {
		rotating.submitRequests(s.signRotation(rotating))
		runUntilHead(func(head *protocol.Header) bool {
			return head.NextMemberSetHash != head.MemberSetHash && head.Batch == head.EpochStart+2
		})
		s.runFor(s.getPeriod() / 2)
		handoverBatch, deliveryTime := s.getHead().Batch+1, s.now-s.getPhase()+2*s.getPeriod()
		removeFilter := s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
			vote, isVote := message.Body.(*wire.Vote)
			isHeld := isVote && vote.Statement.Type == protocol.TypeCommit
			if isHeld {
				holdMessage(s, deliveryTime, from, to, message)
			}
			return isHeld
		}})
		s.runFor(deliveryTime - s.now)
		removeFilter()
		s.disturbedUntil = 0 // The filter stands for that run, so the oracle must judge the election.
		setBehaviours(t, s, "chosen_leader")
		runUntilHead(func(head *protocol.Header) bool { return head.Batch > handoverBatch })
		setBehaviours(t, s)
		if first := s.getHead(); s.members[first.Coordinator].isLiar && s.oracle.isElectionUndisturbed(first) {
			opportunityCount++
		}
	}
	require.GreaterOrEqual(t, opportunityCount, 3, "judged elections under a lying coordinator")
}

func TestProvedLiarsAreConvictedUnderLyingCoordinators(t *testing.T) {
	for name, isCoordinatorProved := range map[string]bool{"proved_coordinator": true, "covert_coordinator": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startAttackedCluster(t, 1, func(scenario *Scenario) { scenario.AreProofsShared = true })
			coordinator, expectedCount := s.members[s.getHead().Coordinator], s.scenario.LiarCount
			if setBehaviours(t, s, "single_commit_and_skip", "conflicting_proposals"); !isCoordinatorProved {
				require.NoError(t, coordinator.processes[0].liar.SetBehaviours(nil))
				expectedCount--
			}
			s.runFor(2 * s.getPeriod())
			setBehaviours(t, s, "censored_changes")
			proofTime, convictionTime := s.checkEvidence(), s.checkNoCensorship()
			requireNoViolation(t, s)
			t.Logf("proofTime=%s convictionTime=%s", proofTime, proofTime+convictionTime)
			require.Equal(t, expectedCount, s.getHead().Convicted.CountMembers())
		})
	}
}

func TestChangesPassUnderCensoringCoordinator(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, buildRequests := range map[string]func(*Simulation, *member) *wire.SetRequests{
		"rotation": (*Simulation).signRotation,
		"removal": func(s *Simulation, _ *member) *wire.SetRequests {
			return s.approveLastingReplacement(s.getHead().Coordinator)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startAttackedCluster(t, 1, func(scenario *Scenario) { scenario.HasMemberChanges, scenario.ApplicantCount = true, 1 })
			setBehaviours(t, s, "censored_changes")
			submitter := s.listMembers((*member).isHonest)[0]
			submitter.submitRequests(buildRequests(s, submitter))
			isNamed := s.runUntil(30*time.Second, func() bool { return s.getHead().NextMemberSetHash != s.verifier.MemberSetHash })
			requireNoViolation(t, s)
			require.True(t, isNamed)
		})
	}
}

// Every honest vote is needed, every member has to audit, and the proposals of one period are lost.
func TestForcedAuditsDoNotStallBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, roundTripMillis := range []int{80, 110, 140} {
		t.Run(fmt.Sprint(roundTripMillis), func(t *testing.T) {
			t.Parallel()
			s := startAttackedCluster(t, 0, func(*Scenario) {})
			s.setConditions(Conditions{MinDelay: time.Duration(roundTripMillis/2-4) * time.Millisecond, Jitter: 4 * time.Millisecond})
			s.runFor(5 * time.Second)
			setBehaviours(t, s, "withheld_votes", "false_carry_requests", "silent_coordinator", "late_tickets", "selective_seals")
			s.runFor(2 * time.Second)
			s.schedule(s.getPeriod(), s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool { return getMessageKind(message) == "Proposal" }}))
			s.runFor(s.getPeriod())
			report := measurePace(s, selectScale(60, 600), isAnyMember)
			requireNoViolation(t, s)
			require.Greater(t, report.batchCount, report.slotCount*9/10, "%s", report)
		})
	}
}

// The coordinator becomes slow for one third of the honest members after another, by more than four phase timeouts.
func TestCoordinatorThatIsSlowForOneGroupAfterAnotherLosesItsRole(t *testing.T) {
	t.Parallel()
	s := startWithLyingCoordinators(t, getClusterSize(), 1, localArea)
	coordinator, firstRound, honest := s.getHead().Coordinator, s.getHead().Round+1, s.listMembers((*member).isHonest)
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		if s.members[from].isHonest() || s.members[to].isLiar {
			return false
		}
		certificate, isCertificate := message.Body.(*wire.Certificate)
		if !isCertificate || certificate.Type == protocol.TypeSkip {
			return getMessageKind(message) == "Chain"
		}
		step := int(certificate.Round - firstRound)
		offsetMillis := min(90+50*step, 240)
		if certificate.Type == protocol.TypeCommit && step >= 4+slices.Index(honest, s.members[to])%3 {
			offsetMillis = min(270+20*(step-4), 4*int(local.ComputeDeclaredPhaseTimeout(s.scenario.Parameters).Milliseconds())+5)
		}
		holdMessage(s, s.now-s.getPhase()+time.Duration(offsetMillis)*time.Millisecond, from, to, message)
		return true
	}})
	s.runFor(40 * s.getPeriod())
	requireNoViolation(t, s)
	require.NotEqual(t, coordinator, s.getHead().Coordinator)
}

func TestInvalidSharesDoNotOccupyTheVotingLoop(t *testing.T) {
	t.Parallel()
	s := startAttackedCluster(t, 0, func(scenario *Scenario) { scenario.CoreCount = 4 })
	setBehaviours(t, s, "invalid_shares")
	coordinator, maxBusyTime := s.members[s.getHead().Coordinator].processes[0], time.Duration(0)
	s.runUntil(4*s.getPeriod(), func() bool {
		maxBusyTime = max(maxBusyTime, coordinator.busyUntil-s.now)
		return false
	})
	requireNoViolation(t, s)
	require.Less(t, maxBusyTime, 2*pairingCost+time.Duration(2*len(s.members))*sendCost)
	require.NotZero(t, s.counts["expulsion"])
}

func TestCovertLiarsLeadNoMoreThanTheirShare(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const epochCount, maxLeaderShare, maxCoordinatorShare = 200, 0.35, 0.5
	scenario := newLyingScenario(*firstSeed, selectScale(10, 100))
	scenario.Behaviours, scenario.Parameters.EpochLength = adversary.ListCovertBehaviours(), selectScale[uint32](8, 32)
	// A silent liar cannot lead, and one that fails its round ends its own term.
	for name, behaviours := range map[string][]string{"every_covert_behaviour": scenario.Behaviours, "seed_grinding": {"withheld_tickets", "delayed_certificates"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := scenario
			scenario.Behaviours = behaviours
			s, batchCount := New(scenario), epochCount*uint64(scenario.Parameters.EpochLength)
			s.runUntil(24*time.Hour, func() bool { return s.oracle.getCommittedCount() == batchCount })
			requireNoViolation(t, s)
			computeShare := func(getMember func(*protocol.Header) protocol.MemberID) float64 {
				lying := slices.DeleteFunc(slices.Clone(s.oracle.chain[1:]), func(committed committedHeader) bool { return s.members[getMember(committed.header)].isHonest() })
				return float64(len(lying)) / float64(batchCount)
			}
			leaderShare := computeShare(func(header *protocol.Header) protocol.MemberID { return header.Leader })
			coordinatorShare := computeShare(func(header *protocol.Header) protocol.MemberID { return header.Coordinator })
			t.Logf("batchCount=%d leaderShare=%.3f coordinatorShare=%.3f checkedElectionCount=%d", batchCount, leaderShare, coordinatorShare, s.counts["undisturbed election"])
			require.LessOrEqual(t, leaderShare, maxLeaderShare)
			require.LessOrEqual(t, coordinatorShare, maxCoordinatorShare)
		})
	}
}

// Each attack costs at most a second for each lying coordinator, on a network with both kinds of loss.
func TestLyingCoordinatorCostsAtMostOneSecond(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, behaviour := range adversary.ListTimedBehaviours() {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			s := startAttackedCluster(t, 1, func(scenario *Scenario) {
				// Among 30 members, no quorum can avoid the honest collectors.
				scenario.MemberCount, scenario.LiarCount, scenario.Network = selectScale(48, 300), selectScale(15, 99), NewRegionalScenario(0, 0).Network
			})
			s.network.conditions.PacketLossRate, s.network.conditions.BurstRate = 0.01, 0.005
			setBehaviours(t, s, behaviour, "withheld_votes", "false_complaints")
			report := measurePace(s, selectScale(8, 40), isAnyMember)
			requireNoViolation(t, s)
			t.Logf("%s: served=%.3f p99=%s maxGap=%s lyingBatchCount=%d", behaviour, report.getServedShare(), report.computeWait(0.99), report.maxGap, report.lyingBatchCount)
			require.LessOrEqual(t, report.maxGap, s.getPeriod()+time.Second, "%s", report)
			require.LessOrEqual(t, len(report.lateSlots), 3, "%s", report)
		})
	}
}

// If the proposal took another round trip, the far region's complaints and the liars' would fail the round.
func TestBurstThatTakesTheProposalCostsNoRoundTrip(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const retransmissionInterval = 20 * time.Millisecond
	for seed := range uint64(3) {
		s := startInRegions(t, seed, func(scenario *Scenario) { scenario.Behaviours = []string{"silence"} }, 40, 60, 80)
		quietWait, coordinator, burstEnd := measurePace(s, 2, isAnyMember).computeWait(1), s.getHead().Coordinator, time.Duration(0)
		s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
			if burstEnd == 0 && s.network.onSend != nil && getMessageKind(message) == "Proposal" {
				burstEnd = s.now + burstDuration
			}
			return from == coordinator && s.now < burstEnd
		}})
		report := measurePace(s, 2, isAnyMember)
		requireNoViolation(t, s)
		require.Less(t, report.computeWait(1), quietWait+burstDuration+retransmissionInterval, "seed=%d", seed)
	}
}

// Byzantine members show their tickets only to one distant member, whose first anchors are lost.
func TestLostAnchorCausesNoAudit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	_, auditCount := measureAuditsAfterLostAnchors(t, false)
	require.Zero(t, auditCount)
}

// The coordinator cannot learn such a ticket, so the member must audit. It does that alone, and before the slot starts.
func TestLossOfEveryAnchorCopyCostsOneAudit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	lostCount, auditCount := measureAuditsAfterLostAnchors(t, true)
	require.Equal(t, lostCount, auditCount)
}

func measureAuditsAfterLostAnchors(t *testing.T, isEveryCopyLost bool) (lostCount, auditCount int) {
	s := startInRegions(t, 1, func(scenario *Scenario) { scenario.Behaviours = []string{"selective_tickets"} }, 40, 60, 80)
	distant := s.listMembers(func(m *member) bool { return m.isHonest() && m.id%regionCount != s.getHead().Coordinator%regionCount })[0].id
	var citedBatch uint64
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		switch body := message.Body.(type) {
		case *wire.Ticket:
			return s.members[from].isLiar && to != distant
		case *wire.Anchor:
			if from == distant && citedBatch != body.Batch && s.members[body.Ticket.Member].isLiar {
				citedBatch, lostCount = body.Batch, lostCount+1
				return true
			}
			return from == distant && isEveryCopyLost
		case *wire.AuditRequest:
			if from == distant {
				auditCount++
			}
		}
		return false
	}})
	report := measurePace(s, 60, isAnyMember)
	requireNoViolation(t, s)
	require.NotZero(t, lostCount)
	require.Zero(t, report.failedRoundCount)
	require.Less(t, report.computeWait(1), 80*time.Millisecond, "%s", report)
	return lostCount, auditCount
}

func TestPartitionedConflictIsProvedOnlyAfterHeal(t *testing.T) {
	t.Parallel()
	s := startAttackedCluster(t, 0, func(scenario *Scenario) { scenario.AreProofsShared = true })
	honest := s.listMembers((*member).isHonest)
	lastWest := honest[len(honest)/2].id
	s.addFilter(filter{isPartition: true, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
		return s.members[from].isHonest() && s.members[to].isHonest() && from <= lastWest != (to <= lastWest)
	}})
	setBehaviours(t, s, "partitioned_conflict")
	s.runFor(10 * time.Second)
	require.Zero(t, s.counts["proof"])
	s.healCluster()
	t.Logf("proofTime=%s", s.checkEvidence())
	requireNoViolation(t, s)
	require.Equal(t, s.scenario.LiarCount, s.counts["exposed liar"])
}

func TestMaskedEquivocationIsProved(t *testing.T) {
	for behaviour, lyingCoordinatorCount := range map[string]int{"masked_proposals": 1, "mislabelled_seals": 0} {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			s := startAttackedCluster(t, lyingCoordinatorCount, func(scenario *Scenario) {
				scenario.AreProofsShared, scenario.Network.UplinkBytesPerSecond = true, 125_000_000
			})
			setBehaviours(t, s, behaviour)
			require.True(t, s.runUntil(time.Minute, func() bool {
				return slices.ContainsFunc(s.members, func(m *member) bool { return m.isLiar && len(m.processes[0].liar.GetCounts()) > 0 })
			}))
			s.runFor(s.getPeriod() / 2)
			setBehaviours(t, s)
			s.checkEvidence()
			requireNoViolation(t, s)
			require.NotZero(t, s.counts["exposed liar"])
		})
	}
}

// Each liar sends two members two invalid votes, and later one conflicting vote each.
func TestOffendersAreProvedWithinTenSeconds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startAttackedCluster(t, 0, func(scenario *Scenario) {
		scenario.MemberCount, scenario.LiarCount, scenario.AreProofsShared = selectScale(181, 300), selectScale(60, 99), true
	})
	sendVotes := func(count int, suffix ...byte) {
		for _, liar := range s.listMembers(func(m *member) bool { return m.isLiar }) {
			for _, holder := range slices.Repeat(s.listMembers((*member).isHonest)[:2], count) {
				statement := protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: s.verifier.MemberSetHash, Round: s.getHead().Round + 1, HeaderHash: s.drawHash()}
				share := liar.keys.SignVote(append(statement.BuildMessage(s.verifier.NetworkID), suffix...))
				holder.processes[0].scheduleDelivery(liar.id, &wire.Message{Body: &wire.Vote{Statement: statement, Share: share}})
			}
		}
	}
	sendVotes(2, 0)
	s.runFor(10 * time.Second)
	sendVotes(1)
	s.runFor(10 * time.Millisecond)
	t.Logf("proofTime=%s", s.checkEvidence())
	requireNoViolation(t, s)
	require.Equal(t, s.scenario.LiarCount, s.counts["exposed liar"])
}
