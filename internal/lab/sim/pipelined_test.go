package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

const minPipelinedEpochLength = 6

// drawPipelining gives half of the seeds the pipelined round, or all of them with -pipelined. Most of those get an epoch that
// allows a child of an uncommitted header, and half of them liars that attack it. The other draws of scenario do not change.
func (selected selection) drawPipelining(scenario Scenario) Scenario {
	random := rand.New(rand.NewPCG(scenario.Seed, 4))
	isDrawn := random.IntN(2) == 0
	if !isDrawn && !scenario.IsPipelined {
		return scenario
	}
	scenario.IsPipelined = true
	if random.IntN(3) > 0 {
		scenario.Parameters.EpochLength = max(scenario.Parameters.EpochLength, minPipelinedEpochLength)
	}
	// A scenario with a move has one fault more than f, so its liars may withhold nothing.
	if random.IntN(2) == 0 && selected.behaviours == "" && !selected.hasMove {
		scenario.Behaviours = append(scenario.Behaviours, pickOne(random, adversary.ListPipelineBehaviours()...))
	}
	return scenario
}

func newPipelinedScenario(seed uint64, memberCount int) Scenario {
	scenario := NewHealthyScenario(seed, memberCount)
	scenario.IsPipelined = true
	return scenario
}

func TestEachPipelineBehaviourOccursAndBreaksNoPromise(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, behaviour := range adversary.ListPipelineBehaviours() {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			lieCount := 0
			for seed, isRegional := range []bool{false, true} {
				scenario := newPipelinedScenario(uint64(seed), 7)
				if isRegional {
					scenario.Network.Topology = NewRegionalScenario(0, scenario.MemberCount).Network.Topology
				}
				scenario.Parameters.EpochLength, scenario.AreProofsShared = minPipelinedEpochLength, true
				scenario.LiarCount, scenario.Behaviours = 2, []string{behaviour}
				result, err := New(scenario).Run()
				require.NoError(t, err, "seed=%d", seed)
				lieCount += result.Counts["behaviour "+behaviour]
			}
			require.NotZero(t, lieCount)
		})
	}
}

// withheldParent is a cluster of six, with a quorum of four, whose coordinator alone holds the commit certificate of a batch, and
// the prepare certificate of its child. Three members have voted for both. The other two were cut off and have skipped the parent's
// round, so that commit certificate cannot be formed again. Without the coordinator, any two members can block a quorum.
type withheldParent struct {
	*Simulation
	coordinator *member
	// voters holds two of the three.
	voters, isolated            []*member
	parentCommit, childPrepared *wire.Message
	removeFilter                func()
}

func startWithheldParent(t *testing.T, seed uint64) *withheldParent {
	s := startCluster(t, newPipelinedScenario(seed, 6))
	w := &withheldParent{Simulation: s, coordinator: s.getCoordinator()}
	others := s.listMembers(func(m *member) bool { return m != w.coordinator })
	w.isolated, w.voters = others[:2], others[2:4]
	parentRound := w.coordinator.processes[0].status.Round
	w.removeFilter = s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		switch kind := getMessageKind(message); {
		case kind == "commit certificate":
			w.parentCommit = message
		case kind == "prepare certificate" && message.Body.(*wire.Certificate).Round > parentRound:
			w.childPrepared = message
		case !slices.Contains(w.isolated, s.members[from]) && !slices.Contains(w.isolated, s.members[to]):
			return kind == "Chain" || kind == "Complaint"
		}
		return true
	}})
	skip := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: s.verifier.MemberSetHash, Round: parentRound}
	require.True(t, s.runUntil(2*s.getPeriod(), func() bool { return w.childPrepared != nil }), s.describeMembers())
	require.True(t, w.haveAllSigned(w.isolated, skip), "expected a %s", skip)
	require.NotNil(t, w.parentCommit)
	// The coordinator omits the header for members that have its proposal.
	certificate := *w.childPrepared.Body.(*wire.Certificate)
	certificate.Header = s.oracle.proposals[certificate.HeaderHash].header
	w.childPrepared = &wire.Message{Progress: w.childPrepared.Progress, Body: &certificate}
	return w
}

func (w *withheldParent) haveAllSigned(members []*member, vote protocol.Statement) bool {
	return !slices.ContainsFunc(members, func(m *member) bool {
		return !slices.Contains(w.oracle.histories[m.id].statements[vote.Round], vote)
	})
}

// deliverMessage passes a withheld message of the coordinator to recipients.
func (w *withheldParent) deliverMessage(message *wire.Message, recipients []*member) {
	for _, m := range recipients {
		m.processes[0].scheduleDelivery(w.coordinator.id, message)
	}
}

// requireProgressWithoutCoordinator reports a deadlock as a violation, which the mutation tests look for.
func (w *withheldParent) requireProgressWithoutCoordinator(t *testing.T) {
	const batchCount, timeout = 3, time.Minute
	w.coordinator.killProcesses(true)
	w.runFor(w.getPeriod() / 10)
	w.removeFilter()
	expectedCount := w.oracle.getCommittedCount() + batchCount
	if !w.runUntil(timeout, func() bool { return w.oracle.getCommittedCount() >= expectedCount }) {
		w.reportViolation(PropertyProgress, "expected batch=%d within %s\n%s", expectedCount, timeout, w.describeMembers())
	}
	requireNoViolation(t, w.Simulation)
}

func TestDeferredCertificateLeavesRoundSkippable(t *testing.T) {
	w := startWithheldParent(t, 1)
	w.deliverMessage(w.childPrepared, w.voters)
	w.requireProgressWithoutCoordinator(t)
}

func TestDeferredCertificateMovesNoLateMember(t *testing.T) {
	w := startWithheldParent(t, 1)
	w.deliverMessage(w.childPrepared, w.isolated)
	w.requireProgressWithoutCoordinator(t)
}

// The power fails just after the commit vote for the child, so the vote log may be the only record of the parent's certificate.
func TestCommitVoteKeepsParentCertificateThroughPowerLoss(t *testing.T) {
	for seed := range uint64(4) {
		w := startWithheldParent(t, seed)
		vote := w.childPrepared.Body.(*wire.Certificate).Statement
		vote.Type = protocol.TypeCommit
		w.deliverMessage(w.childPrepared, w.voters)
		w.runFor(5 * time.Millisecond)
		w.deliverMessage(w.parentCommit, w.voters)
		require.True(t, w.runUntil(w.getPeriod(), func() bool { return w.haveAllSigned(w.voters, vote) }))
		for _, voter := range w.voters {
			rebootMember(voter)
		}
		w.requireProgressWithoutCoordinator(t)
	}
}
