package sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// startHealthyCluster returns a cluster in which every member votes, halfway through a slot.
func startHealthyCluster(t *testing.T, seed uint64, memberCount int) *Simulation {
	return startCluster(t, NewHealthyScenario(seed, memberCount))
}

func startCluster(t *testing.T, scenario Scenario) *Simulation {
	s := New(scenario)
	if *isTraced {
		s.Trace = os.Stdout
	}
	s.runFor(4*time.Second + s.getPeriod()/2)
	requireNoViolation(t, s)
	require.NotZero(t, s.oracle.getCommittedCount())
	return s
}

func (s *Simulation) getLead() time.Duration { return s.scenario.Parameters.GetRoundLead() }

// getPhase returns the time since a timely batch last opened.
func (s *Simulation) getPhase() time.Duration { return (s.now + s.getLead()) % s.getPeriod() }

// runWithAndWithoutLead runs test with the default lead, and with a lead of 0 as in a network of version 1.
func runWithAndWithoutLead(t *testing.T, test func(t *testing.T, leadMillis uint32)) {
	t.Parallel()
	for _, leadMillis := range slices.Compact([]uint32{healthyParameters.RoundLeadMillis, 0}) {
		t.Run(fmt.Sprintf("lead=%d", leadMillis), func(t *testing.T) {
			t.Parallel()
			test(t, leadMillis)
		})
	}
}

func requireNoViolation(t *testing.T, s *Simulation) {
	t.Helper()
	if s.violation != nil {
		require.NoError(t, s.violation)
	}
}

// requireBatchInEverySlot checks every running member in each of the next slotCount slots.
func requireBatchInEverySlot(t *testing.T, s *Simulation, slotCount uint64) {
	t.Helper()
	startBatch := s.oracle.getCommittedCount()
	for slot := range slotCount {
		s.runFor(s.getPeriod())
		requireNoViolation(t, s)
		for _, m := range s.members {
			if len(m.processes) > 0 && !m.isVotingAt(startBatch+slot+1) {
				t.Fatalf("slot=%d: expected batch=%d at member=%d\n%s", slot, startBatch+slot+1, m.id, s.describeMembers())
			}
		}
	}
}

func (s *Simulation) getCoordinator() *member {
	observers := s.listMembers(func(m *member) bool { return m.isHonest() && m.isVotingAt(0) })
	return s.members[observers[0].processes[0].status.Coordinator]
}

// getSuccessor returns the member that follows m in the first epoch's coordinator order.
func (s *Simulation) getSuccessor(m *member) *member {
	order := s.verifier.ComputeCoordinatorOrder(s.verifier.BuildGenesisHeader())
	return s.members[order[(slices.Index(order, m.id)+1)%len(order)]]
}

func TestHealthyClusterCertifiesEverySlot(t *testing.T) {
	for _, memberCount := range []int{4, 5, 6, 31} {
		s := startHealthyCluster(t, 1, memberCount)
		skipCount := s.counts["skip quorum"]
		requireBatchInEverySlot(t, s, 12)
		require.Equal(t, skipCount, s.counts["skip quorum"])
	}
}

func TestQuorumOf300DecidesProgress(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := startHealthyCluster(t, 1, 300)
	requireBatchInEverySlot(t, s, 2)
	s.getCoordinator().killProcesses(false)
	running := s.listMembers(func(m *member) bool { return len(m.processes) > 0 })
	for _, m := range running[:99] {
		m.killProcesses(false)
	}
	requireBatchInEverySlot(t, s, 3)

	running[99].killProcesses(false)
	batchCount := s.oracle.getCommittedCount()
	s.runFor(2 * time.Second)
	require.Equal(t, batchCount, s.oracle.getCommittedCount())
	require.Equal(t, consensus.ReasonNoQuorum, running[100].processes[0].status.LeaderlessReason)
	s.checkProgress()
	requireNoViolation(t, s)
}

func TestSecondProcessNeverVotes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(40) {
		s := startHealthyCluster(t, seed, 7)
		coordinator := s.getCoordinator()
		m := coordinator
		if seed < 20 {
			// The key that runs twice takes over, so two voting processes would both propose.
			m = s.getSuccessor(coordinator)
			s.schedule(2*time.Second, func() { coordinator.killProcesses(false) })
		}
		second := m.startProcess(m.disk.cloneContent())
		s.runFor(5 * time.Second)
		requireNoViolation(t, s)
		require.Equal(t, consensus.ReasonSecondProcess, second.status.Reason)
		require.Equal(t, consensus.StateHalted, second.status.State)
		require.Equal(t, consensus.StateVoting, m.processes[0].status.State)
	}
}

// A member that holds a header's first commit certificate must obtain the
// certificate of a later repeat, even if its peers hold only that one.
func TestMembersWithDifferentCommitRoundsConverge(t *testing.T) {
	for seed := range uint64(20) {
		s := startHealthyCluster(t, seed, 4)
		first, batch := s.getCoordinator(), s.oracle.getCommittedCount()+1
		// The coordinator alone obtains the first commit certificate, and hears nothing of the repeat.
		removeFilter := s.addFilter(filter{isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
			isCommitted := len(first.processes) > 0 && first.processes[0].status.Batch >= batch
			return isCommitted && (from == first.id || to == first.id)
		}})
		others := s.listMembers(func(m *member) bool { return m != first })
		require.True(t, s.runUntil(5*time.Second, func() bool {
			return others[0].isVotingAt(batch) && others[1].isVotingAt(batch) && others[2].isVotingAt(batch)
		}))
		require.NotZero(t, s.counts["repeat"])
		others[0].killProcesses(false)
		removeFilter()
		require.True(t, s.runUntil(10*time.Second, func() bool { return first.isVotingAt(batch + 1) }), s.describeMembers())
		requireNoViolation(t, s)
	}
}

// The member signs in the highest round that the horizon has to cover: one whose
// entry certificate nobody else holds. Its first reply is from a peer that is far behind.
func TestLostLogSignsOnlyAboveEarlierRounds(t *testing.T) {
	for seed := range uint64(20) {
		s := startHealthyCluster(t, seed, 4)
		target, behind, isRolledBack := s.members[0], s.members[1], seed%2 == 0
		removeIsolation := s.addFilter(filter{isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
			return (from == behind.id || to == behind.id) && (!target.isLogIncomplete || from != target.id && to != target.id)
		}})
		s.runFor(6 * s.getPeriod())
		removeStall := s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
			kind := getMessageKind(message)
			return kind == "Proposal" || kind == "skip vote" && to != target.id || from == target.id && (kind == "skip certificate" || kind == "Chain")
		}})
		s.runFor(4 * s.getPeriod())
		require.Equal(t, s.members[2].processes[0].status.Round+1, s.oracle.histories[target.id].highestRound)

		target.killProcesses(true)
		if target.disk = newEmptyDisk(); isRolledBack {
			target.disk = target.backup
		}
		s.oracle.recordLogLoss(target, isRolledBack)
		removeDelay := s.addFilter(filter{isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool { return to == target.id && from != behind.id }})
		target.ensureProcess()
		s.runFor(s.getPeriod() / 2)
		removeDelay()
		s.runFor(2 * s.getPeriod())
		removeStall()
		removeIsolation()
		s.checkProgress()
		requireNoViolation(t, s)
	}
}

func TestSeedDeterminesDigest(t *testing.T) {
	slowtest.SkipIfShort(t)
	digests := make(map[protocol.Hash]bool)
	for seed := range uint64(12) {
		expected, err := New(GenerateScenario(seed, 0)).Run()
		require.NoError(t, err)
		actual, err := New(GenerateScenario(seed, 0)).Run()
		require.NoError(t, err)
		require.Equal(t, expected, actual, "seed=%d", seed)
		require.False(t, digests[actual.Digest], "seed=%d repeats the digest of another seed", seed)
		digests[actual.Digest] = true
	}
}

func TestRealCryptography(t *testing.T) { runSeeds(t, 1, 3, selection{memberCount: 4, isReal: true}) }
