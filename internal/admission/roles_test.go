package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const selfID, collectorID, firstAccusedID protocol.MemberID = 0, 3, 100

func newOrdinaryController(memberCount int) *Controller {
	controller := NewController(testPeriod, memberCount)
	controller.EnterRound(0, selfID, []protocol.MemberID{collectorID}, true)
	return controller
}

// countThrottled returns the dropped datagrams and the pauses of honestID, which sends perSecond datagrams and frames
// of class in each second from start to end. Rounds with collectors go on, and other peers keep the pools empty.
func countThrottled(controller *Controller, collectors []protocol.MemberID, class Class, perSecond int, start, end time.Duration) (droppedCount, pauseCount int) {
	for now := start; now < end; now += time.Second / time.Duration(perSecond) {
		controller.EnterRound(now, selfID, collectors, true)
		countAdmitted(controller.budgets.Load().ordinaryDatagrams, now, flooderID)
		countAdmitted(controller.budgets.Load().ordinaryFrames[class], now, flooderID)
		if controller.ChargeDatagram(now, honestID) >= DatagramExcess {
			droppedCount++
		}
		if controller.ChargeFrame(now, honestID, class, 100) > 0 {
			pauseCount++
		}
	}
	return droppedCount, pauseCount
}

func TestThrottleRateOfAVoterUnlessEitherEndCollects(t *testing.T) {
	for class := range classResponse {
		for _, collectors := range [][]protocol.MemberID{nil, {selfID}, {honestID}} {
			droppedCount, pauseCount := countThrottled(NewController(testPeriod, 300), collectors, class, 30, 0, time.Minute)
			require.Zero(t, droppedCount+pauseCount, "collectors=%v", collectors)
		}
		controller := NewController(testPeriod, 300)
		droppedCount, pauseCount := countThrottled(controller, []protocol.MemberID{collectorID}, class, 10, 0, time.Minute)
		require.InDelta(t, 60*(10-4)-32, droppedCount, 3)
		require.False(t, controller.IsExpelled(time.Minute, honestID))
		require.InDelta(t, 80, pauseCount, 25, "one pause for each batch")
		countThrottled(controller, []protocol.MemberID{collectorID}, class, 30, time.Minute, 2*time.Minute)
		require.True(t, controller.IsExpelled(2*time.Minute, honestID))
	}
}

func TestPausesHoldOrdinaryLinkToItsExcessRate(t *testing.T) {
	controller, frameCount := NewController(testPeriod, 300), 0
	for now := time.Duration(0); now < time.Minute; frameCount++ {
		controller.EnterRound(now, selfID, []protocol.MemberID{collectorID}, true)
		countAdmitted(controller.budgets.Load().ordinaryFrames[ClassVoting], now, flooderID)
		now += controller.ChargeFrame(now, honestID, ClassVoting, 1)
	}
	require.InDelta(t, 32+336+60*(4+8), frameCount, 10)
}

func TestNodeThatIsBehindExpelsNoVoter(t *testing.T) {
	controller := newOrdinaryController(300)
	for now := time.Duration(0); now < time.Minute; now += minRetransmissionInterval {
		countAdmitted(controller.budgets.Load().ordinaryDatagrams, now, flooderID)
		verdict := controller.ChargeDatagram(now, honestID)
		require.True(t, verdict < DatagramExcess || verdict == DatagramExcess && now < stallTimeout, "now=%s verdict=%d", now, verdict)
	}
}

func TestFormerCollectorKeepsItsBudgetsForTheRetention(t *testing.T) {
	controller, collectors := NewController(testPeriod, 300), []protocol.MemberID{collectorID}
	controller.EnterRound(0, selfID, []protocol.MemberID{honestID}, true)
	droppedCount, pauseCount := countThrottled(controller, collectors, ClassVoting, 30, time.Hour, time.Hour+roleRetention)
	require.Zero(t, droppedCount+pauseCount)
	droppedCount, _ = countThrottled(controller, collectors, ClassVoting, 30, time.Hour+roleRetention, time.Hour+2*roleRetention)
	require.Positive(t, droppedCount)
}

// sendFromAccused lets accusedCount accused members each send a frame in every interval of a minute. It returns those that are expelled.
func sendFromAccused(controller *Controller, collector protocol.MemberID, accusedCount int, interval time.Duration) (expelled []protocol.MemberID) {
	random, endID := rand.New(rand.NewPCG(1, 1)), firstAccusedID+protocol.MemberID(accusedCount)
	for id := firstAccusedID; id < endID; id++ {
		controller.AddAccused(id, random)
	}
	for now := time.Duration(0); now <= time.Minute; now += interval {
		controller.EnterRound(now, selfID, []protocol.MemberID{collector}, true)
		for id := firstAccusedID; id < endID; id++ {
			controller.ChargeFrame(now, id, ClassVoting, 100)
		}
	}
	for id := firstAccusedID; id < endID; id++ {
		if controller.IsExpelled(time.Minute, id) {
			expelled = append(expelled, id)
		}
	}
	return expelled
}

func TestExpelAccusedMembersThatSendMoreThanFollowingTakes(t *testing.T) {
	require.Empty(t, sendFromAccused(newOrdinaryController(1000), collectorID, 333, 4*time.Second), "within the share")
	require.Empty(t, sendFromAccused(newOrdinaryController(1000), collectorID, 4, testPeriod/2), "within the pool")
	require.Len(t, sendFromAccused(newOrdinaryController(1000), collectorID, 1, testPeriod/4), 1, "within the pool, but above an honest member's rate")
	require.Empty(t, sendFromAccused(newOrdinaryController(1000), selfID, 333, testPeriod/4), "votes for a collector")
	controller := newOrdinaryController(1000)
	require.Greater(t, len(sendFromAccused(controller, collectorID, 333, testPeriod)), 300)
	require.InDelta(t, 333*unrestrictedLinkCount/1000, 333-len(controller.roles.restricted), 7, "exempt members")
}

func TestResponsesOfAnAccusedMemberDoNotExpelIt(t *testing.T) {
	controller := newOrdinaryController(1000)
	controller.roles.restricted[firstAccusedID] = 0
	for range 1000 {
		controller.RecordSend(&wire.SyncRequest{}, []protocol.MemberID{firstAccusedID})
		controller.ChargeFrame(0, firstAccusedID, ClassSync, 100)
	}
	require.False(t, controller.IsExpelled(0, firstAccusedID))
}

func TestReinstatementOrStallEndsExpulsionOfAccusedMembers(t *testing.T) {
	controller := newOrdinaryController(300)
	expelled := sendFromAccused(controller, collectorID, 99, testPeriod)
	controller.RemoveAccused(expelled[0])
	require.False(t, controller.IsExpelled(time.Minute, expelled[0]))

	stalledAt := time.Minute + stallTimeout
	require.True(t, controller.IsExpelled(stalledAt-1, expelled[1]))
	for range 1000 {
		controller.ChargeFrame(stalledAt, expelled[1], ClassEvidence, 100)
	}
	require.False(t, controller.IsExpelled(stalledAt, expelled[1]))
	controller.EnterRound(stalledAt, selfID, []protocol.MemberID{collectorID}, true)
	require.False(t, controller.IsExpelled(stalledAt, expelled[1]), "after the stall")
}

func TestSkippedRoundsDoNotProlongExpulsionOfAccusedMembers(t *testing.T) {
	controller := newOrdinaryController(300)
	expelled := sendFromAccused(controller, collectorID, 99, testPeriod)
	for now := time.Minute; now <= time.Minute+stallTimeout; now += testPeriod {
		controller.EnterRound(now, selfID, []protocol.MemberID{collectorID}, false)
		require.Equal(t, now < time.Minute+stallTimeout, controller.IsExpelled(now, expelled[0]), "now=%s", now)
	}
}
