package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func startWithReserves(t *testing.T) *Simulation {
	scenario := NewHealthyScenario(1, 31)
	scenario.AsksQuorumFirst = true
	s := startCluster(t, scenario)
	s.runFor(4 * s.getPeriod())
	return s
}

func TestTimelyPhasesAskExactlyAQuorum(t *testing.T) {
	for name, getDelay := range map[string]func(from protocol.MemberID, kind string) time.Duration{
		"healthy": func(protocol.MemberID, string) time.Duration { return 0 },
		"longer_commit_phase": func(_ protocol.MemberID, kind string) time.Duration {
			return map[string]time.Duration{"prepare vote": 12 * time.Millisecond, "commit vote": 28 * time.Millisecond}[kind]
		},
		"votes_spread_over_80ms": func(from protocol.MemberID, kind string) time.Duration {
			return map[string]time.Duration{"commit vote": time.Duration(from) * 80 * time.Millisecond / 21}[kind]
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const slotCount = 200
			s := startWithReserves(t)
			s.network.getExtraDelay = func(from protocol.MemberID, message *wire.Message) time.Duration {
				return getDelay(from, getMessageKind(message))
			}
			s.runFor(20 * s.getPeriod())
			certificateCount := countMessages(s, "prepare certificate")
			requireBatchInEverySlot(t, s, slotCount)
			require.Equal(t, slotCount*(s.verifier.QuorumSize-1), *certificateCount)
		})
	}
}

func TestLostVoteCostsOneHedge(t *testing.T) {
	for _, kind := range []string{"prepare vote", "commit vote"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			// The coordinator asks everyone in pauseBatchCount batches, beginning with the delayed one.
			const slotCount, pauseBatchCount = 40, 16
			s, isLost := startWithReserves(t), false
			s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
				isDropped := !isLost && getMessageKind(message) == kind
				isLost = isLost || isDropped
				return isDropped
			}})
			delayedBatches := make(map[uint64]bool)
			s.onDelivery = func(_ *member, header *protocol.Header) {
				wait := s.now % s.getPeriod()
				if require.Less(t, wait, 125*time.Millisecond); wait > 50*time.Millisecond {
					delayedBatches[header.Batch] = true
				}
			}
			certificateCount, skipVoteCount := countMessages(s, "prepare certificate"), countMessages(s, "skip vote")
			requireBatchInEverySlot(t, s, slotCount)
			require.Len(t, delayedBatches, 1)
			require.Zero(t, *skipVoteCount)
			require.Equal(t, slotCount*(s.verifier.QuorumSize-1)+pauseBatchCount*(len(s.members)-s.verifier.QuorumSize), *certificateCount)
		})
	}
}

// The first quorum stays while it is timely, so its members can delay each phase until just before the hedge.
func TestSlowVotersOfTheFirstQuorumCostAtMostADelayBound(t *testing.T) {
	t.Parallel()
	s := startWithReserves(t)
	coordinator, startTime := s.getCoordinator(), s.now
	s.network.getExtraDelay = func(from protocol.MemberID, message *wire.Message) time.Duration {
		if _, isVote := message.Body.(*wire.Vote); isVote && from != coordinator.id && int(from) < protocol.ComputeFaultLimit(len(s.members)) {
			return (s.now - startTime) / 250
		}
		return 0
	}
	summary := measureService(t, s, 100)
	t.Logf("%+v", summary)
	require.Less(t, summary.maxWait, 185*time.Millisecond)
	require.Less(t, measureService(t, s, 10).medianWait, 40*time.Millisecond)
}
