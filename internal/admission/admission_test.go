package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	testPeriod = 500 * time.Millisecond

	honestID, flooderID protocol.MemberID = 1, 2
)

func countAdmitted(quota *Quota, now time.Duration, id protocol.MemberID) (count int) {
	for quota.AdmitCost(now, id, 1) {
		count++
	}
	return count
}

// drainPools makes a flooder take all that the pools of class hold at now.
func drainPools(controller *Controller, now time.Duration, class Class) {
	countAdmitted(controller.budgets.Load().receivedFrames[class], now, flooderID)
	for cost := 1 << 24; cost > 0; cost /= 2 {
		for controller.budgets.Load().receivedBytes[class].AdmitCost(now, flooderID, cost) {
		}
	}
}

func TestQuotaKeepsEachShareAndLendsThePool(t *testing.T) {
	quota := NewQuota(Rate{2, 4}, Rate{10, 100})
	require.Equal(t, 104, countAdmitted(quota, 0, flooderID))
	require.Equal(t, 4, countAdmitted(quota, 0, honestID))
	require.Equal(t, 12, countAdmitted(quota, time.Second, flooderID))
	require.Equal(t, 2, countAdmitted(quota, time.Second, honestID))
	require.Equal(t, 1500*time.Millisecond, quota.ChargeCost(time.Second, flooderID, 3))
}

func TestQuotaCreditsNoIntervalTwice(t *testing.T) {
	quota, actual := NewQuota(Rate{1, 10}, Rate{}), 0
	for index := range 100 {
		if quota.AdmitCost(time.Duration(index%2)*time.Minute, flooderID, 1) {
			actual++
		}
	}
	require.Equal(t, 11, actual)
}

func TestNeverPauseHonestSenderWhileOthersFlood(t *testing.T) {
	for _, class := range []Class{ClassSync, ClassEvidence} {
		for _, frameSize := range []int{1, minSendCosts[class], 4096} {
			sender, receiver, frameCount := NewController(testPeriod, 300), NewController(testPeriod, 300), 0
			for now := time.Duration(0); now < time.Minute; now += 100 * time.Millisecond {
				drainPools(receiver, now, class)
				drainPools(receiver, now, ClassVoting)
				for ; sender.AdmitSend(now, 0, class, frameSize); frameCount++ {
					receiver.RecordSend(&wire.HistoryRequest{}, []protocol.MemberID{honestID})
					require.Zero(t, receiver.ChargeFrame(now, honestID, class, frameSize), "class=%d now=%s", class, now)
				}
				for range 3 {
					require.Zero(t, receiver.ChargeFrame(now, honestID, ClassVoting, 1000))
				}
			}
			require.Greater(t, frameCount, 700)
		}
	}
}

func TestRequestedHistoryIsNeitherPacedNorPaused(t *testing.T) {
	const chunkCount, chunkSize = 37, 4096
	sender, receiver := NewController(testPeriod, 300), NewController(testPeriod, 300)
	request := &wire.HistoryRequest{From: 1, To: wire.MaxHistoryBatchCount}
	for now := time.Duration(0); now < 10*time.Second; now += 8 * time.Millisecond {
		receiver.RecordSend(request, []protocol.MemberID{honestID, flooderID})
		sender.ExemptHistoryResponse(0, chunkCount*chunkSize)
		for range chunkCount {
			require.True(t, sender.AdmitSend(now, 0, ClassSync, chunkSize))
			require.Zero(t, receiver.ChargeBytes(now, honestID, ClassSync, chunkSize))
		}
		require.Zero(t, receiver.ChargeFrame(now, honestID, ClassSync, 0))
	}
	// Unanswered requests have left one response's credit.
	require.Zero(t, receiver.ChargeBytes(time.Minute, flooderID, ClassSync, receiveBudgets[classResponse].bytes.Burst+computeMaxResponseSize(request)))
	require.Positive(t, receiver.ChargeBytes(time.Minute, flooderID, ClassSync, chunkSize))
}

func TestSendRatesFitBudgetOfVersion1(t *testing.T) {
	require.LessOrEqual(t, sendRates[ClassSync].PerSecond+sendRates[ClassEvidence].PerSecond, float64(384<<10))
	require.LessOrEqual(t, sendRates[ClassSync].Burst+sendRates[ClassEvidence].Burst, 4608<<10)
}

func TestPausesHoldFlooderToItsShare(t *testing.T) {
	for class := range classResponse {
		controller, frameCount := NewController(testPeriod, 300), 0
		for now := time.Duration(0); now < time.Minute; frameCount++ {
			drainPools(controller, now, class)
			pause := controller.ChargeFrame(now, flooderID+1, class, 1)
			require.Contains(t, []time.Duration{0, testPeriod}, pause)
			now += pause
		}
		share := receiveBudgets[class].frames
		require.InEpsilon(t, float64(share.Burst)+60*share.PerSecond, frameCount, 0.02)
	}
}

func TestOneRequestAllowsOneLargeResponse(t *testing.T) {
	controller := NewController(testPeriod, 300)
	drainPools(controller, 0, ClassSync)
	chargeLargeFrame := func() (pause time.Duration) {
		for range 255 {
			pause += controller.ChargeBytes(0, honestID, ClassSync, 4096)
		}
		return pause + controller.ChargeFrame(0, honestID, ClassSync, 4096)
	}
	controller.RecordSend(&wire.AuditRequest{}, []protocol.MemberID{honestID})
	controller.RecordSend(&wire.Vote{}, []protocol.MemberID{honestID})
	require.Zero(t, chargeLargeFrame())
	require.Positive(t, chargeLargeFrame())
}

func TestJudgeDatagramRateByMemberCount(t *testing.T) {
	for memberCount, rates := range map[int][]time.Duration{300: {49, 74, 99, 120}, 1000: {14, 22, 29, 36}} {
		for expected, perSecond := range rates {
			controller, actual := NewController(testPeriod, 4), DatagramOrdinary
			for now := time.Duration(0); now < time.Minute; now += time.Second / perSecond {
				controller.ResizeBudgets(testPeriod, memberCount)
				actual = max(actual, controller.ChargeDatagram(now, honestID))
			}
			require.EqualValues(t, expected, actual, "memberCount=%d perSecond=%d", memberCount, perSecond)
			require.Equal(t, actual == DatagramFlood, controller.IsExpelled(time.Minute, honestID))
		}
	}
}

func TestExpelVotingFlooderWithinAboutOneSecond(t *testing.T) {
	controller, now := NewController(testPeriod, 1000), time.Duration(0)
	for ; now < time.Minute && !controller.IsExpelled(now, flooderID); now += 5 * time.Millisecond {
		controller.DetectVotingFlood(now, flooderID)
	}
	require.InDelta(t, 1.1, now.Seconds(), 0.05)
	require.False(t, controller.Offenders.ContainsMember(now, flooderID))
	require.False(t, controller.IsExpelled(now+FloodPenalty, flooderID))
}

func TestExpelDatagramFlooderWithinHalfASecond(t *testing.T) {
	controller := NewController(testPeriod, 1000)
	for now := time.Duration(0); now < 500*time.Millisecond; now += 5 * time.Millisecond {
		controller.ChargeDatagram(now, flooderID)
	}
	require.True(t, controller.IsExpelled(time.Second, flooderID))

	// An honest member retransmits at most three messages at a time, for a part of a slot.
	for now := time.Duration(0); now < testPeriod; now += time.Second / 45 {
		require.LessOrEqual(t, controller.ChargeDatagram(now, honestID), DatagramFrequent)
	}
}

func TestReplayedPreamblesDoNotDelayDials(t *testing.T) {
	controller := NewController(testPeriod, 300)
	for range inboundHandshakeRate.Burst {
		require.True(t, controller.AdmitHandshake(0, honestID))
	}
	require.False(t, controller.AdmitHandshake(0, honestID))
	require.Zero(t, controller.ChargeDial(0, honestID))
}

func TestOffenderIsListedUntilPenaltyEnds(t *testing.T) {
	var offenders Offenders
	offenders.AddMember(time.Second, flooderID)
	require.False(t, offenders.ContainsMember(time.Second, honestID))
	require.True(t, offenders.ContainsMember(time.Second+OffenderPenalty-1, flooderID))
	require.False(t, offenders.ContainsMember(time.Second+OffenderPenalty, flooderID))
}
