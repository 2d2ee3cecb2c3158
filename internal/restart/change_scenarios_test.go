package restart

import (
	"fmt"
	"slices"
	"sync"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

const (
	maxPeerCount = 10
	neverFaulty  = 9
)

// setPeer is a member of the sets firstSet to lastSet. From faultySet on, it lies or acts on an old disk.
type setPeer struct{ firstSet, lastSet, faultySet int }

func (p setPeer) isMember(set int) bool { return p.firstSet <= set && set <= p.lastSet }

type memberChange struct{ leaverCount, joinerCount int }

// changeScenario is a sequence of member sets, as the modelled member sees them.
type changeScenario struct {
	description string
	peers       []setPeer
	setCount    int
	// firstSet is the first set with the modelled member.
	firstSet           int
	hasCompromisedNode bool
	network            *scenarioNetwork
}

// scenarioNetwork holds the real member sets of a scenario.
type scenarioNetwork struct {
	self     protocol.MemberID
	peerIDs  []protocol.MemberID
	getTrust func() *protocol.TrustStore
}

// newFence returns a fence of member self in the given set, for a log with a marker that names confirmedSet.
func (network *scenarioNetwork) newFence(self protocol.MemberID, confirmedSet, set int) *Fence {
	trust := network.getTrust()
	state := safety.NewState(trust, func(protocol.Hash) *protocol.Verifier { return nil })
	state.Verifier, state.End = trust.GetVerifier(uint32(set)), nil
	return NewFence(state, &fakeLog{hasMarker: true, confirmedSet: trust.GetVerifier(uint32(confirmedSet)).MemberSetHash}, self)
}

func (c *changeScenario) countMembers(set int) int {
	count := countFlag(set >= c.firstSet)
	for _, p := range c.peers {
		count += countFlag(p.isMember(set))
	}
	return count
}

// buildScenario starts with memberCount members, and removes the oldest. If isJoiner, the modelled member is a further joiner of the first change.
func buildScenario(memberCount int, isJoiner bool, changes ...memberChange) changeScenario {
	network := new(scenarioNetwork)
	c := changeScenario{description: fmt.Sprintf("memberCount=%d isJoiner=%t changes=%v", memberCount, isJoiner, changes), setCount: len(changes) + 1, firstSet: countFlag(isJoiner), network: network}
	network.self = protocol.MemberID(memberCount - countFlag(!isJoiner))
	addPeers := func(count, firstSet int) {
		for range count {
			id := protocol.MemberID(len(c.peers))
			network.peerIDs, c.peers = append(network.peerIDs, id+protocol.MemberID(countFlag(id >= network.self))), append(c.peers, setPeer{firstSet, len(changes), neverFaulty})
		}
	}
	addPeers(int(network.self), 0)
	edits, leaverIndex := make([]testnet.Edit, len(changes)), 0
	for set, change := range changes {
		addPeers(change.joinerCount, set+1)
		edits[set].JoinCount = change.joinerCount + countFlag(isJoiner && set == 0)
		for range change.leaverCount {
			c.peers[leaverIndex].lastSet, edits[set].Leaving = set, append(edits[set].Leaving, network.peerIDs[leaverIndex])
			leaverIndex++
		}
	}
	network.getTrust = sync.OnceValue(func() *protocol.TrustStore {
		current := testnet.New(memberCount, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: protocol.MinEpochLength, SealLag: 1})
		for _, edit := range edits {
			if edit.JoinCount+len(edit.Leaving) == 0 {
				edit.Rotating = []protocol.MemberID{current.Verifier.MemberSet.Members[0].ID}
			}
			_, current = current.HandOver(edit, nil)
		}
		return current.Trust
	})
	return c
}

// isTolerated reports whether each set has fewer than 2q-n faulty members, which is the documented bound on liars and old disks.
func (c *changeScenario) isTolerated() bool {
	for set := range c.setCount {
		memberCount, faultyCount := c.countMembers(set), 0
		for _, p := range c.peers {
			faultyCount += countFlag(p.isMember(set) && p.faultySet <= set)
		}
		if faultyCount >= 2*protocol.ComputeQuorumSize(memberCount)-memberCount {
			return false
		}
	}
	return true
}

// listFaultAssignments returns the maximal tolerated assignments of faults to the peers from index on, up to symmetry.
func listFaultAssignments(c changeScenario, index int) (scenarios []changeScenario) {
	if !c.isTolerated() {
		return nil
	}
	if c.peers = slices.Clone(c.peers); index == len(c.peers) {
		for position, p := range c.peers {
			c.peers[position].faultySet = min(p.faultySet-1, p.lastSet)
			if p.faultySet > p.firstSet && c.isTolerated() {
				return nil
			}
			c.peers[position] = p
		}
		return []changeScenario{c}
	}
	p := c.peers[index]
	for faultySet := p.firstSet; faultySet <= neverFaulty; faultySet++ {
		isSorted := index == 0 || c.peers[index-1].firstSet != p.firstSet || c.peers[index-1].lastSet != p.lastSet || c.peers[index-1].faultySet <= faultySet
		if isSorted && (faultySet <= p.lastSet || faultySet == neverFaulty) {
			c.peers[index].faultySet = faultySet
			scenarios = append(scenarios, listFaultAssignments(c, index+1)...)
		}
	}
	return scenarios
}

// listScenarios returns every sequence of up to two small changes, each with every maximal assignment of faults.
func listScenarios() (scenarios []changeScenario) {
	addScenario := func(c changeScenario) {
		for set := range c.setCount {
			if c.countMembers(set) < protocol.MinMemberCount || len(c.peers) > maxPeerCount {
				return
			}
		}
		scenarios = append(scenarios, listFaultAssignments(c, 0)...)
	}
	for memberCount := 4; memberCount <= 9; memberCount++ {
		addScenario(buildScenario(memberCount, false))
	}
	for _, isJoiner := range []bool{false, true} {
		for memberCount := 4; memberCount <= 8; memberCount++ {
			for code := range 12 {
				addScenario(buildScenario(memberCount, isJoiner, memberChange{code % 3, code / 3}))
			}
			for code := range 16 * countFlag(memberCount <= 6) {
				addScenario(buildScenario(memberCount, isJoiner, memberChange{code & 1, code >> 1 & 1}, memberChange{code >> 2 & 1, code >> 3}))
			}
		}
	}
	// A compromised node only adds deliveries.
	for _, c := range slices.Clone(scenarios) {
		if c.hasCompromisedNode = true; c.setCount <= 2 && len(c.peers) <= 6 {
			scenarios = append(scenarios, c)
		}
	}
	return scenarios
}
