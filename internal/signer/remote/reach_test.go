package remote

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/wire"
)

func (f *leaseFixture) setReaches(primary, standby Reach) {
	primary.Progress, standby.Progress = f.progress, f.progress
	f.primary.reach, f.standby.reach = &primary, &standby
}

func TestStallMovesLeaseByReach(t *testing.T) {
	isolated, minority := Reach{MemberCount: 1, IsIsolated: true}, Reach{MemberCount: 3}
	lowerSide, higherSide := Reach{MemberCount: 5, HasQuorum: true}, Reach{MemberCount: 7, HasQuorum: true, LowestHolder: 1}
	for name, test := range map[string]struct {
		holder, standby Reach
		expectedDelay   time.Duration
	}{
		"no_quorum":           {minority, Reach{MemberCount: 4}, 0},
		"both_isolated":       {isolated, isolated, 4 * minStallTimeout},
		"holder_has_quorum":   {higherSide, minority, 0},
		"holder_isolated":     {isolated, minority, settleDuration},
		"standby_has_quorum":  {minority, higherSide, settleDuration},
		"standby_with_lowest": {higherSide, lowerSide, settleDuration},
		"equal":               {lowerSide, lowerSide, minStallTimeout},
		"holder_with_lowest":  {lowerSide, higherSide, 2 * minStallTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			f := startLease(t)
			f.setReaches(test.holder, test.standby)
			require.Equal(t, test.expectedDelay, f.runUntilPass(2*time.Minute, &f.standby, &f.primary))
		})
	}
}

func TestHealDoesNotMoveLeaseBeforeRoundsCanResume(t *testing.T) {
	f := startLease(t)
	f.setReaches(Reach{MemberCount: 2}, Reach{MemberCount: 2})
	require.Zero(t, f.runUntilPass(time.Minute, &f.standby, &f.primary))
	f.setReaches(Reach{MemberCount: 2}, Reach{MemberCount: 4, HasQuorum: true})
	require.Equal(t, settleDuration, f.runUntilPass(time.Minute, &f.standby, &f.primary))
}

// Both signers see the stall at the same instant. A quorum needs the first one's standby and the second one's primary.
func TestLeasesThatStartInStepFormQuorum(t *testing.T) {
	first, second := startLease(t), startLease(t)
	isolated, connected := Reach{MemberCount: 1, IsIsolated: true}, Reach{MemberCount: 3, HasQuorum: true}
	var quorumDuration time.Duration
	for range time.Minute / heartbeatInterval {
		first.setReaches(isolated, connected)
		second.setReaches(connected, isolated)
		for _, f := range []*leaseFixture{first, second} {
			f.runUntilPass(heartbeatInterval, &f.standby, &f.primary)
		}
		if first.holder == &first.standby && second.holder == &second.primary {
			quorumDuration += heartbeatInterval
		}
	}
	require.GreaterOrEqual(t, quorumDuration, time.Minute-settleDuration)
}

func TestBlockedSignerKeepsLeaseWithHolder(t *testing.T) {
	f := startLease(t)
	f.primary.addPendingCalls(f.now, 1)
	f.noteCertificate(f.now, 2)
	require.Zero(t, f.runUntilPass(time.Minute, &f.standby, &f.primary))
	require.Zero(t, f.runUntilPass(callTimeout, &f.standby), "a full queue hides the holder's heartbeats")
	f.primary.addPendingCalls(f.now, -1)
	require.Equal(t, lagTimeout, f.runUntilPass(time.Minute, &f.standby, &f.primary))
}

func TestNewHolderGetsTimeToLink(t *testing.T) {
	f := startLease(t)
	f.noteCertificate(f.now, 2)
	f.primary.queryDuration = 2 * time.Second
	for _, expected := range []time.Duration{lagTimeout, 11 * time.Second, 6 * time.Second, 20 * time.Second} {
		require.Equal(t, expected, f.runUntilPass(time.Minute, &f.standby, &f.primary))
	}
}

func TestQuickSurveyMovesLeaseAtOnceOnlyInNewPartition(t *testing.T) {
	minority, majority := Reach{MemberCount: 2, IsQuick: true}, Reach{MemberCount: 3, HasQuorum: true, IsQuick: true}
	f := startLease(t)
	f.setReaches(minority, majority)
	require.Equal(t, heartbeatInterval, f.runUntilPass(time.Minute, &f.standby, &f.primary))
	f.setReaches(majority, minority)
	require.Equal(t, settleDuration, f.runUntilPass(time.Minute, &f.standby, &f.primary), "second pass in one stall")

	f = startLease(t)
	f.setReaches(minority, minority)
	require.Zero(t, f.runUntilPass(time.Second, &f.standby, &f.primary))
	f.setReaches(minority, majority)
	require.Equal(t, settleDuration, f.runUntilPass(time.Minute, &f.standby, &f.primary), "after a heal")
}

func TestSilenceDoesNotUndoPassInPartitionUntilLinksHaveHadTime(t *testing.T) {
	for hasProgress, expected := range map[bool]time.Duration{false: settleDuration, true: silenceTimeout} {
		f := startLease(t)
		f.setReaches(Reach{MemberCount: 2, IsQuick: true}, Reach{MemberCount: 3, HasQuorum: true, IsQuick: true})
		require.Equal(t, heartbeatInterval, f.runUntilPass(time.Minute, &f.primary, &f.standby))
		if hasProgress {
			f.setProgress(f.now, wire.Progress{Round: 3, Batch: 2})
		}
		require.Equal(t, expected, f.runUntilPass(time.Minute, &f.primary), "hasProgress=%t", hasProgress)
	}
}
