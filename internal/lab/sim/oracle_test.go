package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func convictLiars(t *testing.T, s *Simulation) {
	setBehaviours(t, s, "single_commit_and_skip")
	s.runFor(2 * s.getPeriod())
	s.checkNoCensorship()
	s.checkRetention()
	requireNoViolation(t, s)
	require.NotEmpty(t, s.oracle.convictions)
}

// equivocateUnobserved detaches the honest members' evidence services while the liars use behaviour.
func equivocateUnobserved(behaviour string) func(*testing.T, *Simulation) {
	return func(t *testing.T, s *Simulation) {
		for _, m := range s.listMembers((*member).isHonest) {
			p, service := m.processes[0], m.processes[0].evidence
			p.evidence = nil
			s.schedule(15*time.Second, func() { p.evidence = service })
		}
		setBehaviours(t, s, behaviour)
		s.runFor(10 * time.Second)
		setBehaviours(t, s)
		s.runFor(6 * time.Second)
		s.checkEvidence()
	}
}

var plantedViolations = []struct {
	name     string
	expected Property
	plant    func(*testing.T, *Simulation)
}{
	{"announcements_are_ignored", PropertyLowestTicket, func(_ *testing.T, s *Simulation) {
		unheard := s.listMembers((*member).isHonest)[0].id
		s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
			return getMessageKind(message) == "Ticket" || getMessageKind(message) == "Anchor" && from == unheard
		}})
		// The oracle does not learn of the filter.
		s.network.onSend = func(*process, *wire.Message, int, int) { s.disturbedUntil = 0 }
		s.runFor(time.Minute)
	}},
	{"prepared_proposals_are_not_kept", PropertyEvidence, equivocateUnobserved("conflicting_proposals")},
	{"published_seals_are_not_kept", PropertyEvidence, equivocateUnobserved("conflicting_seals")},
	{"proofs_reach_no_engine", PropertyNoCensorship, func(t *testing.T, s *Simulation) {
		for _, m := range s.members {
			m.processes[0].evidence = nil
		}
		setBehaviours(t, s, "conflicting_seals")
		s.runFor(10 * time.Second)
		s.checkNoCensorship()
	}},
	{"proof_is_deleted", PropertyRetention, func(t *testing.T, s *Simulation) {
		convictLiars(t, s)
		holder := s.listMembers((*member).isHonest)[0]
		s.runFor(10 * time.Second)
		holder.processes[0].evidence, holder.disk.evidence.proofs = nil, nil
		s.checkRetention()
	}},
	{"honest_member_is_accused", PropertyConviction, func(t *testing.T, s *Simulation) {
		convictLiars(t, s)
		holder := s.listMembers((*member).isHonest)[0]
		proof := holder.disk.evidence.proofs[0]
		s.members[proof.Accused[0]].isLiar = false
		s.checkProof(holder.processes[0], proof)
	}},
	{"honest_member_is_an_offender", PropertyAdmission, func(_ *testing.T, s *Simulation) {
		honest := s.listMembers((*member).isHonest)
		honest[0].processes[0].admission.Offenders.AddMember(0, honest[1].id)
		s.runFor(time.Minute)
	}},
	{"signers_never_answer", PropertyProgress, func(_ *testing.T, s *Simulation) {
		for _, m := range s.members {
			m.processes[0].signQueue = append(m.processes[0].signQueue, logWrite{perform: func() {}})
		}
		s.monitorStalls(stallMonitor{})
		s.runFor(time.Minute)
	}},
	{"answer_assumes_the_old_period", PropertyInstant, func(_ *testing.T, s *Simulation) {
		s.listMembers((*member).isHonest)[0].submitRequests(s.approveChange(func(change *protocol.Change) {
			change.Parameters, change.ExpiryUnixMillis = new(s.scenario.Parameters), s.verifier.StartTimeUnixMillis+time.Hour.Milliseconds()
			change.Parameters.PeriodMillis /= 2
		}))
		s.onDelivery = func(_ *member, header *protocol.Header) {
			s.oracle.recordAnswer(header.Batch, s.verifier.ComputeNextSlotStart(header)-1)
		}
		s.runFor(2 * time.Minute)
	}},
}

func TestOracleCatchesPlantedViolation(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, planted := range plantedViolations {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			s := startAttackedCluster(t, 1, func(scenario *Scenario) {
				scenario.MemberCount, scenario.LiarCount, scenario.Parameters.EpochLength = 7, 2, 32
				scenario.AreProofsShared, scenario.HasMemberChanges = true, true
			})
			planted.plant(t, s)
			require.NotNil(t, s.violation)
			require.Equal(t, planted.expected, s.violation.Property, "%v", s.violation)
		})
	}
}
