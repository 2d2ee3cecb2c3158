package sim

import (
	"cmp"
	"flag"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

var (
	paceStallInterval = flag.Duration("stall-interval", 0, "TestPace: mean interval between two stalls of 20 to 200 ms at each honest member")
	paceStallOnset    = flag.Bool("stall-onset", false, "TestPace: begin the stalls with the first measured slot, instead of in the warm-up")
	paceSettleTime    = flag.Duration("settle", 0, "TestPace: further warm-up; 0 selects 8 s with -stall-interval, and otherwise none")
	paceMuted         = flag.Bool("muted", false, "TestPace: liars send honest members no anchor, vote, sum or certificate")
	paceUnsealed      = flag.Bool("unsealed", false, "TestPace: liars never seal")
	paceLyingSite     = flag.String("lying-site", "", "TestPace: site all of whose collectors are liars in the first epoch")
	paceProposalDelay = flag.Duration("proposal-delay", 0, "TestPace: delay of each proposal of a lying coordinator")
)

// runWarmUp starts the faults that precede the measured slots halfway through paceWarmUp.
func (selected *paceCase) runWarmUp(s *Simulation) {
	stallInterval, settleTime := cmp.Or(*paceStallInterval, selected.stallInterval), cmp.Or(*paceSettleTime, selected.settleTime)
	s.runFor(paceWarmUp / 2)
	if *paceMuted || selected.areLiarsMuted {
		muteLiars(s)
	}
	if stallInterval > 0 && !*paceStallOnset {
		scheduleStalls(s, stallInterval)
		settleTime = cmp.Or(settleTime, paceWarmUp)
	}
	s.runFor(paceWarmUp/2 + settleTime)
	if stallInterval > 0 && *paceStallOnset {
		scheduleStalls(s, stallInterval)
	}
}

// scheduleStalls suspends the voting loop of each honest member for 20 to 200 ms, on average once in meanInterval.
func scheduleStalls(s *Simulation, meanInterval time.Duration) {
	const minDuration, maxDuration = 20 * time.Millisecond, 200 * time.Millisecond
	for _, m := range s.listMembers((*member).isHonest) {
		var scheduleStall func()
		scheduleStall = func() {
			s.schedule(time.Duration(s.random.ExpFloat64()*float64(meanInterval)), func() {
				for _, p := range m.processes {
					p.busyUntil = max(p.busyUntil, s.now+minDuration+s.drawDuration(maxDuration-minDuration))
				}
				scheduleStall()
			})
		}
		scheduleStall()
	}
}

// delayProposals holds each copy of a lying coordinator's proposal until delay after the first.
func delayProposals(s *Simulation, delay time.Duration) {
	releaseTimes := make(map[uint64]time.Duration)
	s.network.getExtraDelay = func(from protocol.MemberID, message *wire.Message) time.Duration {
		proposal, _ := message.Body.(*wire.Proposal)
		if forwarded, isForwarded := message.Body.(*wire.ForwardedProposal); isForwarded {
			proposal = &forwarded.Proposal
		}
		if proposal == nil || !s.members[from].isLiar || proposal.Header.Coordinator != from {
			return 0
		}
		round := proposal.Statement.Round
		releaseTimes[round] = cmp.Or(releaseTimes[round], s.now+delay)
		return max(0, releaseTimes[round]-s.now)
	}
}

// muteLiars leaves the liars only their tickets, seals, complaints and proposals, so that each phase needs nearly all honest members.
func muteLiars(s *Simulation) {
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		isFromLiarToHonest := s.members[from].isLiar && !s.members[to].isLiar
		switch body := message.Body.(type) {
		case *wire.Vote, *wire.GroupSum, *wire.Certificate, *wire.Chain, *wire.Anchor, *wire.AnchorBundle:
			return isFromLiarToHonest
		case *wire.ForwardedProposal:
			return isFromLiarToHonest && body.Coordinator != from
		}
		return false
	}})
}

// newWithLyingSite makes liars of the collectors at site, and of the last members of the coordinator order that are no collectors.
// If site is empty, the scenario draws the liars.
func newWithLyingSite(scenario Scenario, site string) *Simulation {
	if site == "" {
		return New(scenario)
	}
	liarCount := scenario.LiarCount
	scenario.LiarCount = 0
	s := New(scenario)
	assignLiars(s, liarCount, slices.DeleteFunc(listCollectors(s), func(m *member) bool { return scenario.Network.getSiteName(m.id) != site }))
	return s
}
