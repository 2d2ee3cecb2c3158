package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// The transport's redial interval, and the time that a process spends on one handshake.
const (
	maxRedialInterval = time.Second
	handshakeDuration = time.Millisecond
)

// gradualPartition separates the members below boundary from the others, and heals as the transport does.
type gradualPartition struct {
	simulation *Simulation
	boundary   protocol.MemberID
	// dialed holds the pairs whose handshake has begun, and is true once it has ended.
	dialed map[[2]protocol.MemberID]bool
	// busyUntil holds the end of each member's queue of handshakes.
	busyUntil map[protocol.MemberID]time.Duration
}

func startGradualPartition(s *Simulation, boundary int) *gradualPartition {
	partition := &gradualPartition{
		simulation: s, boundary: protocol.MemberID(boundary),
		dialed: map[[2]protocol.MemberID]bool{}, busyUntil: map[protocol.MemberID]time.Duration{},
	}
	s.addFilter(filter{isPartition: true, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
		return partition.isCrossing(from, to) && !partition.dialed[sortPair(from, to)]
	}})
	return partition
}

func sortPair(a, b protocol.MemberID) [2]protocol.MemberID {
	return [2]protocol.MemberID{min(a, b), max(a, b)}
}

func (partition *gradualPartition) isCrossing(from, to protocol.MemberID) bool {
	return from < partition.boundary != (to < partition.boundary)
}

// dialPeer reports whether it has begun a handshake.
func (partition *gradualPartition) dialPeer(from, to *member) bool {
	s, pair := partition.simulation, sortPair(from.id, to.id)
	if _, isDialed := partition.dialed[pair]; isDialed || !partition.isCrossing(from.id, to.id) {
		return false
	}
	partition.dialed[pair] = false
	partition.busyUntil[to.id] = max(partition.busyUntil[to.id], s.now) + handshakeDuration
	s.schedule(partition.busyUntil[to.id]-s.now, func() {
		partition.dialed[pair] = true
		for _, ends := range [][2]*member{{from, to}, {to, from}} {
			for _, p := range ends[0].processes {
				p.refreshLink(ends[1])
			}
		}
	})
	return true
}

// measureHeal lets each member redial each peer at a random time. It returns the time until
// each of observed has delivered a batch that was certified after the heal.
func (partition *gradualPartition) measureHeal(t *testing.T, observed []*member) time.Duration {
	s := partition.simulation
	for _, from := range s.members {
		for _, to := range s.members {
			s.schedule(s.drawDuration(maxRedialInterval), func() { partition.dialPeer(from, to) })
		}
	}
	healedAt, healedBatch, pending := s.now, uint64(0), slices.Clone(observed)
	for _, m := range observed {
		healedBatch = max(healedBatch, m.processes[0].status.Batch)
	}
	s.onDelivery = func(delivering *member, header *protocol.Header) {
		pending = slices.DeleteFunc(pending, func(m *member) bool { return m == delivering && header.Batch > healedBatch })
	}
	s.runUntil(20*time.Second, func() bool { return len(pending) == 0 })
	require.Nil(t, s.violation)
	require.Empty(t, pending)
	return s.now - healedAt
}

func TestRoundsResumeAsLinksAreRestored(t *testing.T) {
	slowtest.SkipIfShort(t)
	memberCount := selectScale(90, 300)
	for _, test := range []struct {
		name     string
		boundary int
		network  Conditions
		// hasSilentMembers silences f members from the heal on. hasBackoff first fails rounds until the timeouts are longest.
		hasSilentMembers, hasBackoff bool
		limit                        time.Duration
	}{
		{name: "halves", boundary: memberCount / 2, network: localArea, limit: time.Second},
		{name: "minority", boundary: memberCount * 3 / 10, network: localArea, limit: time.Second},
		{name: "silent", boundary: memberCount / 2, network: localArea, hasSilentMembers: true, limit: 2 * time.Second},
		{name: "backoff", boundary: memberCount / 2, network: localArea, hasSilentMembers: true, hasBackoff: true, limit: 2 * time.Second},
		{name: "wide area", boundary: memberCount / 2, network: wideArea, hasSilentMembers: true, hasBackoff: true, limit: 2 * time.Second},
	} {
		for seed := range selectScale[uint64](3, 8) {
			t.Run(fmt.Sprintf("%s,seed=%d", test.name, seed), func(t *testing.T) {
				t.Parallel()
				scenario := NewHealthyScenario(seed, memberCount)
				scenario.Network = test.network
				s := startCluster(t, scenario)
				if test.hasBackoff {
					remove := dropMessages(s, "Proposal")
					s.runFor(6 * time.Second)
					remove()
				}
				partition := startGradualPartition(s, test.boundary)
				s.runFor(5*time.Second + s.drawDuration(s.getPeriod()))
				// Every third coordinator is silent. Consecutive ones would cost their timeouts with any links.
				order, isSilent := s.verifier.ComputeCoordinatorOrder(s.verifier.BuildGenesisHeader()), make([]bool, memberCount)
				for index := range protocol.ComputeFaultLimit(memberCount) {
					isSilent[order[3*index+int(seed%3)]] = test.hasSilentMembers
				}
				s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, _ *wire.Message) bool { return isSilent[from] }})
				actual := partition.measureHeal(t, s.listMembers(func(m *member) bool { return !isSilent[m.id] }))
				t.Logf("duration=%s", actual)
				require.Less(t, actual, test.limit)
			})
		}
	}
}
