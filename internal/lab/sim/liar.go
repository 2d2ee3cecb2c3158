package sim

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/transport"
)

const (
	floodRate = 20
	// genesisSkipCount is the number of rounds up to the horizon that members take at the genesis.
	genesisSkipCount = 2
)

type coalition struct {
	keys map[protocol.MemberID]signer.Keys
}

func (s *Simulation) appointLiars() {
	s.coalition = coalition{keys: make(map[protocol.MemberID]signer.Keys)}
	candidates := s.random.Perm(len(s.members))
	if runLength := s.scenario.LyingCoordinatorCount; runLength != nil {
		order := s.verifier.ComputeCoordinatorOrder(s.verifier.BuildGenesisHeader())[genesisSkipCount:]
		moveCandidate := func(id protocol.MemberID, position int) {
			index := slices.Index(candidates, int(id))
			candidates[position], candidates[index] = candidates[index], candidates[position]
		}
		for position, id := range order[:*runLength] {
			moveCandidate(id, position)
		}
		moveCandidate(order[*runLength], len(candidates)-1)
	}
	for _, index := range candidates[:s.scenario.LiarCount] {
		m := s.members[index]
		m.isLiar, s.coalition.keys[m.id] = true, m.keys
	}
}

func (s *Simulation) newLiar(id protocol.MemberID) *adversary.Liar {
	liar, err := adversary.New(adversary.Config{
		Genesis: s.verifier, Self: id, Coalition: s.coalition.keys, Seed: s.scenario.Seed, Behaviours: s.scenario.Behaviours, FloodRate: floodRate,
		GetPhaseTimeout: s.computeHonestPhaseTimeout,
	})
	requireSuccess(err)
	return liar
}

// computeHonestPhaseTimeout returns the phase timeout after which honest members that are half of all members have complained.
func (s *Simulation) computeHonestPhaseTimeout() time.Duration {
	timeouts := []time.Duration{0}
	for _, m := range s.members {
		if !m.isLiar && len(m.processes) > 0 && m.processes[0].engine != nil {
			timeouts = append(timeouts, m.processes[0].engine.GetPhaseTimeout())
		}
	}
	slices.Sort(timeouts)
	return timeouts[min(len(timeouts)-1, (s.scenario.MemberCount+1)/2)]
}

// advanceLiar passes the engine's sends through the liar, and returns the liar's deadline.
func (p *process) advanceLiar(now consensus.Instant, sends []consensus.Send) time.Duration {
	for _, send := range sends {
		p.liar.HandleOutgoing(now, send)
	}
	output := p.liar.AdvanceState(now)
	for _, delivery := range output.Deliveries {
		p.postEvent(func(now consensus.Instant) { p.engine.HandleMessage(now, delivery.From, delivery.Message) })
	}
	p.sendMessages(output.Sends)
	for _, frame := range output.Frames {
		if frame.Lane == transport.LaneEvidence {
			p.transmitEvidence(frame.To, frame.Data)
		} else {
			p.transmitFrame([]protocol.MemberID{frame.To}, frame.Data, frame.Delivery)
		}
	}
	return output.Deadline
}

func (p *process) countLies() {
	if p.liar != nil {
		for name, count := range p.liar.GetCounts() {
			p.simulation.counts["behaviour "+name] += count
		}
	}
}
