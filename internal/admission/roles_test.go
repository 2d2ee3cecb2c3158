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
	controller.EnterRound(0, selfID, []protocol.MemberID{collectorID})
	return controller
}

// countThrottled returns the dropped datagrams and the pauses of from, which sends 30 datagrams and
// 30 frames in each second from start to end, while other peers keep the pools of ordinary links empty.
func countThrottled(controller *Controller, from protocol.MemberID, start, end time.Duration) (droppedCount, pauseCount int) {
	for now := start; now < end; now += time.Second / 30 {
		countAdmitted(controller.budgets.Load().ordinaryDatagrams, now, flooderID)
		countAdmitted(controller.budgets.Load().ordinaryFrames, now, flooderID)
		if controller.ChargeDatagram(now, from) >= DatagramExcess {
			droppedCount++
		}
		if controller.ChargeFrame(now, from, ClassVoting, 100) > 0 {
			pauseCount++
		}
	}
	return droppedCount, pauseCount
}

func TestThrottleVotingRateUnlessEitherEndCollects(t *testing.T) {
	for name, test := range map[string]struct {
		collectors  []protocol.MemberID
		isThrottled bool
	}{
		"unknown": {nil, false}, "receiver": {[]protocol.MemberID{selfID}, false}, "sender": {[]protocol.MemberID{honestID}, false},
		"neither": {[]protocol.MemberID{collectorID}, true},
	} {
		controller := NewController(testPeriod, 300)
		controller.EnterRound(0, selfID, test.collectors)
		droppedCount, pauseCount := countThrottled(controller, honestID, 0, time.Minute)
		require.False(t, controller.IsExpelled(time.Minute, honestID), name)
		if test.isThrottled {
			require.InDelta(t, 60*(30-4)-32, droppedCount, 3)
			require.InDelta(t, 110, pauseCount, 10, "one pause for each batch")
		} else {
			require.Zero(t, droppedCount+pauseCount, name)
		}
	}
}

func TestFormerCollectorKeepsItsBudgetsForTheRetention(t *testing.T) {
	controller := newOrdinaryController(300)
	controller.EnterRound(time.Hour, selfID, []protocol.MemberID{honestID})
	droppedCount, pauseCount := countThrottled(controller, collectorID, time.Hour, time.Hour+roleRetention)
	require.Zero(t, droppedCount+pauseCount)
	droppedCount, _ = countThrottled(controller, collectorID, time.Hour+roleRetention, time.Hour+2*roleRetention)
	require.Positive(t, droppedCount)
}

// sendFromAccused lets accusedCount accused members each send a frame in every interval of a minute. It returns those that are expelled.
func sendFromAccused(controller *Controller, collector protocol.MemberID, accusedCount int, interval time.Duration) (expelled []protocol.MemberID) {
	random, endID := rand.New(rand.NewPCG(1, 1)), firstAccusedID+protocol.MemberID(accusedCount)
	for id := firstAccusedID; id < endID; id++ {
		controller.AddAccused(id, random)
	}
	for now := time.Duration(0); now <= time.Minute; now += interval {
		controller.EnterRound(now, selfID, []protocol.MemberID{collector})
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
	controller.EnterRound(stalledAt, selfID, []protocol.MemberID{collectorID})
	require.False(t, controller.IsExpelled(stalledAt, expelled[1]), "after the stall")
}
