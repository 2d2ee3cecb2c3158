package restart

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

// The timed model starts a second process with a copied marker beside a voting one, which is linked to the liars and to as few honest peers
// as a quorum allows. Liars match at once, deny that they vote, and relay no probe. The search gives each honest peer's reply every tick, or none.
// A peer of the voting process relays its probe answer just under ProbeDelay after that reply.
const (
	modelTick      = ProbeDelay / 2
	modelTickCount = 6
	modelPeriod    = time.Second
)

// findEarlyDeadline returns the deadline of the fallback for the given ticks of the honest peers' replies, and whether it precedes the full wait.
func findEarlyDeadline(template *Fence, liarCount int, replyTicks []int, mutation string) (deadline time.Duration, isEarly bool) {
	fence, fallback := NewFence(template.state, template.log, 0), new(Fallback)
	for index := range liarCount + countFlag(mutation == "one_match_fewer") {
		fence.AddReply(protocol.MemberID((1+len(replyTicks)+index)%template.state.Verifier.GetMemberCount()), Reply{Round: 1, IsMatch: true})
	}
	for tick := range modelTickCount {
		for index, replyTick := range replyTicks {
			if replyTick == tick {
				fence.AddReply(protocol.MemberID(1+index), Reply{Round: 1, IsMatch: true, IsPastHorizon: true})
			}
		}
		fence.UpdateConfirmation()
		fallback.ObserveReplies(time.Duration(tick*countFlag(mutation != "delay_counts_from_start"))*modelTick, fence, fence.GetLogState())
	}
	deadline = fallback.ComputeDeadline(0, modelPeriod)
	return deadline, deadline < fallbackPeriodCount*modelPeriod
}

func searchFallbacks(memberCount, liarCount int, mutation string) (earlyCount, undetectedCount int) {
	template := newGenesisFence(memberCount, &fakeLog{hasMarker: true})
	var visitTicks func(replyTicks []int)
	visitTicks = func(replyTicks []int) {
		if len(replyTicks) < memberCount-1-liarCount {
			for tick := range modelTickCount + 1 {
				visitTicks(append(replyTicks, tick))
			}
			return
		}
		deadline, isEarly := findEarlyDeadline(template, liarCount, replyTicks, mutation)
		isDetected := false
		for _, tick := range replyTicks[:template.state.Verifier.QuorumSize-1-liarCount] {
			isDetected = isDetected || tick < modelTickCount && time.Duration(tick)*modelTick+ProbeDelay <= deadline
		}
		earlyCount, undetectedCount = earlyCount+countFlag(isEarly), undetectedCount+countFlag(isEarly && !isDetected)
	}
	visitTicks(nil)
	return earlyCount, undetectedCount
}

// A member with a copied marker counts among the f faulty ones.
func TestModelDetectsSecondProcessBeforeEarlyFallback(t *testing.T) {
	for memberCount := 4; memberCount <= 7; memberCount++ {
		earlyCount, undetectedCount := searchFallbacks(memberCount, protocol.ComputeFaultLimit(memberCount)-1, "")
		require.Positive(t, earlyCount, "memberCount=%d", memberCount)
		require.Zero(t, undetectedCount, "memberCount=%d", memberCount)
	}
	for mutation, liarCount := range map[string]int{"one_match_fewer": 1, "delay_counts_from_start": 1, "one_liar_more": 2} {
		_, undetectedCount := searchFallbacks(7, liarCount, mutation)
		require.Positive(t, undetectedCount, mutation)
	}
}

func TestFallbackIsEarlyOnlyForConfirmedLogWithoutVotingQuorum(t *testing.T) {
	for _, row := range []struct {
		hasMarker  bool
		voterCount int
		expected   time.Duration
	}{{true, 2, time.Second + ProbeDelay}, {true, 3, 4 * modelPeriod}, {false, 2, 4 * modelPeriod}} {
		fence, fallback := newGenesisFence(4, &fakeLog{hasMarker: row.hasMarker}), new(Fallback)
		for index := range 3 {
			fence.AddReply(protocol.MemberID(1+index), Reply{Round: 1, IsMatch: true, IsPastHorizon: index < row.voterCount})
			fence.UpdateConfirmation()
			fallback.ObserveReplies(time.Second, fence, fence.GetLogState())
		}
		require.Equal(t, row.expected, fallback.ComputeDeadline(0, modelPeriod), "%+v", row)
	}
}
