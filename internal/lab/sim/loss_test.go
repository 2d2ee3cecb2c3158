package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// A repeat has no anchors, whose retransmissions ask for a lost proposal in other rounds.
func TestLostRepeatIsRequested(t *testing.T) {
	t.Parallel()
	for _, hasCollectors := range []bool{true, false} {
		s := New(NewRegionalScenario(1, 31))
		s.runFor(5 * time.Second)
		for _, m := range s.members[protocol.ComputeQuorumSize(len(s.members)):] {
			m.killProcesses(false)
		}
		s.runFor(5 * time.Second)
		firstRound, batchCount := s.getHead().Round+1, s.oracle.getCommittedCount()
		repeatTimes := make(map[uint64]time.Duration)
		s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
			var proposal *wire.Proposal
			switch body := message.Body.(type) {
			case *wire.Vote:
				return body.Statement.Type == protocol.TypeCommit && body.Statement.Round == firstRound
			case *wire.ForwardedProposal:
				if proposal, from = &body.Proposal, body.Coordinator; !hasCollectors {
					return true
				}
			case *wire.Proposal:
				proposal = body
			}
			if proposal == nil || proposal.Statement.Round == firstRound {
				return false
			}
			if repeatTimes[proposal.Statement.Round] == 0 {
				repeatTimes[proposal.Statement.Round] = s.now
			}
			return to == (from+1)%regionCount && s.now < repeatTimes[proposal.Statement.Round]+100*time.Millisecond
		}})
		require.True(t, s.runUntil(4*s.getPeriod(), func() bool { return s.members[0].isVotingAt(batchCount + 1) }), "hasCollectors=%t", hasCollectors)
		require.Len(t, repeatTimes, 1)
		requireNoViolation(t, s)
	}
}

// scheduleFalseCarryRequests makes the other members carry a root of member 0 in each of the next slotCount slots.
func scheduleFalseCarryRequests(s *Simulation, slotCount int) {
	for index := range slotCount {
		s.schedule(time.Duration(index)*s.getPeriod(), func() {
			for _, recipient := range s.members[1:] {
				recipient.processes[0].scheduleDelivery(0, &wire.Message{Body: &wire.CarryRequest{Root: protocol.Hash{byte(index)}, RequiresAudit: true}})
			}
		})
	}
}

// The carrier is left out of one batch, so it prepares the next only with its stamp path. The first copy of that is lost.
func TestCarrierRequestsLostStampPath(t *testing.T) {
	t.Parallel()
	scenario := NewRegionalScenario(1, 30)
	scenario.AreStampsGuaranteed = true
	setRoundTrips(&scenario, 80, 80, 80)
	s := New(scenario)
	s.runFor(10*time.Second - s.getLead())
	carrierID, omittedBatch := (s.getHead().Coordinator+1)%regionCount+regionCount, s.getHead().Batch+4
	var copyTimes []time.Duration
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		switch body := message.Body.(type) {
		case *wire.Anchor, *wire.StampRoot:
			return from == carrierID && message.Progress.Batch+1 == omittedBatch
		case *wire.Proposal:
			if to == carrierID && body.Header.Batch == omittedBatch+1 {
				copyTimes = append(copyTimes, s.now)
				return len(copyTimes) == 1
			}
		}
		return false
	}})
	// Until the second copy, the round cannot end and only a request can prompt that copy.
	s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
		kind := getMessageKind(message)
		return len(copyTimes) == 1 && (kind == "prepare vote" || from == carrierID && kind == "Anchor")
	}})
	scheduleFalseCarryRequests(s, 6)
	s.runFor(6 * s.getPeriod())
	requireNoViolation(t, s)
	require.Greater(t, len(copyTimes), 1)
	require.Less(t, copyTimes[1]-copyTimes[0], 110*time.Millisecond)
}

// A Byzantine member makes a distant one carry its root. If the coordinator lacked the carrier's root, the carrier would audit, which outlasts the round.
func TestLostStampRootOfCarrierCausesNoAudit(t *testing.T) {
	t.Parallel()
	scenario := NewRegionalScenario(1, 30)
	scenario.AreStampsGuaranteed = true
	s := New(scenario)
	s.runFor(10 * time.Second)
	auditCount, lostCount, latestBatches := 0, 0, make(map[protocol.MemberID]uint64)
	s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
		switch body := message.Body.(type) {
		case *wire.AuditRequest:
			auditCount++
		case *wire.Anchor:
			if body.StampRoot != nil && body.Batch > latestBatches[from] {
				latestBatches[from] = body.Batch
				lostCount++
				return true
			}
		}
		return false
	}})
	scheduleFalseCarryRequests(s, 20)
	s.runFor(20 * s.getPeriod())
	requireNoViolation(t, s)
	require.Greater(t, lostCount, 500)
	require.Zero(t, auditCount)
}

// All members but one request the audit of every proposal. The remaining one asks last, and only once.
func TestAuditResponsesAreBoundedAndFavourRareRequesters(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startHealthyCluster(t, 1, 202)
	coordinator := s.getCoordinator().processes[0]
	rareID := (coordinator.id + 1) % protocol.MemberID(len(s.members))
	var request *wire.AuditRequest
	var answered []protocol.MemberID
	s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
		switch body := message.Body.(type) {
		case *wire.Proposal:
			request = &wire.AuditRequest{HeaderHash: body.Statement.HeaderHash}
		case *wire.AuditResponse:
			answered = append(answered, to)
		}
		return false
	}})
	for _, isLast := range []bool{false, true} {
		answered = nil
		runUntilSent(t, s, "Proposal")
		coordinator.postEvent(func(now consensus.Instant) {
			for _, m := range s.listMembers(func(m *member) bool { return m.id != rareID }) {
				coordinator.engine.HandleMessage(now, m.id, &wire.Message{Body: request})
			}
			if isLast {
				coordinator.engine.HandleMessage(now, rareID, &wire.Message{Body: request})
			}
		})
		s.runFor(s.getPeriod() / 2)
		require.InDelta(t, 100, len(answered), 25)
	}
	require.Equal(t, rareID, answered[0])
	requireNoViolation(t, s)
}
