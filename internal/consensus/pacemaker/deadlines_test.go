package pacemaker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
)

// commitBatches certifies batchCount batches on a wide-area network, and waits for the opening of the next.
func (f *fixture) commitBatches(batchCount int, quorumLatency time.Duration) {
	f.member.IsLocalNetwork = false
	for range batchCount {
		f.commitBatch(0, quorumLatency)
		f.member.Activity.RecordActivity(f.member.GetCoordinatorPeer())
		f.runFor(f.Slot.OpensAt - f.member.Now.Monotonic)
	}
}

// timerExtension is the timeout extension after addLateTimers.
const timerExtension = 100 * time.Millisecond

func (f *fixture) addLateTimers() {
	for range 2 {
		f.member.Latencies.Timer.DueAt = f.member.Now.Monotonic - 50*time.Millisecond
		f.member.SampleLateness()
	}
}

func TestDeadlinesCoverLongestRecentCommitPhase(t *testing.T) {
	const historyLength = 128
	for name, test := range map[string]struct {
		longPhase       time.Duration
		laterBatchCount int
		expectedTimeout time.Duration
	}{
		"latest batch":           {200 * time.Millisecond, 0, 200 * time.Millisecond},
		"oldest remembered":      {200 * time.Millisecond, historyLength - 1, 200 * time.Millisecond},
		"forgotten":              {200 * time.Millisecond, historyLength, phase},
		"limit of half a period": {400 * time.Millisecond, 1, 250 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithChain(historyLength + 1)
			f.commitBatches(1, test.longPhase)
			f.commitBatches(test.laterBatchCount, time.Millisecond)
			require.Equal(t, phase, f.member.GetPhaseTimeout(1))
			timeout := test.expectedTimeout
			require.Equal(t, timeline{2 * timeout, 2 * timeout, 5 * timeout}, f.runFor(3*time.Second))
		})
	}
}

func TestTimeoutDoublesWhilePreparedHeaderAwaitsRepeat(t *testing.T) {
	for quorumLatency, expectedTimeout := range map[time.Duration]time.Duration{0: 2 * phase, 150 * time.Millisecond: 300 * time.Millisecond} {
		f := newFixture()
		f.member.IsLocalNetwork = false
		for range 2 {
			f.member.Latencies.Quorum.AddSample(quorumLatency)
		}
		f.skipPreparedRound()
		actual := f.runFor(3 * time.Second)
		require.Equal(t, timeline{0, 2 * expectedTimeout, 5 * expectedTimeout}, actual, "quorumLatency=%s", quorumLatency)
	}
}

func TestLateTimersDelayComplaintsOnlyUnderCongestionOrFromFourthAttempt(t *testing.T) {
	for name, test := range map[string]struct {
		setUp      func(*fixture)
		isExtended bool
	}{
		"first attempt":  {func(*fixture) {}, false},
		"third attempt":  {func(f *fixture) { f.failAttempts(2, time.Millisecond) }, false},
		"fourth attempt": {func(f *fixture) { f.failAttempts(3, time.Millisecond) }, true},
		"congestion":     {func(f *fixture) { f.member.Latencies.CongestionEndBatch = 1 }, true},
		"local network":  {func(f *fixture) { f.member.IsLocalNetwork = true }, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.member.IsLocalNetwork = false
			test.setUp(f)
			f.addLateTimers()
			const extendedPhase = phase + timerExtension
			expected := timeline{2 * phase, 2 * phase, 5 * extendedPhase}
			if test.isExtended {
				expected.request, expected.complaint = 2*extendedPhase, 2*extendedPhase
			}
			require.Equal(t, expected, f.runFor(3*time.Second))
		})
	}
}

// The commit wait of a member with late timers is longer, and a bare quorum needs its vote for the repeat.
func TestLateTimersDelayComplaintOfRepeat(t *testing.T) {
	f := newFixture()
	f.member.IsLocalNetwork = false
	f.skipPreparedRound()
	f.addLateTimers()
	require.Equal(t, 2*(2*phase+timerExtension), f.runFor(3*time.Second).complaint)
}

func TestSilentCoordinatorIsSkippedAtOnce(t *testing.T) {
	limit := local.ComputeSilenceLimit(4)
	for name, test := range map[string]struct {
		silentRoundCount uint64
		setUp            func(*fixture)
		isSkipped        bool
	}{
		"at the limit":     {limit, func(*fixture) {}, false},
		"above the limit":  {limit + 1, func(*fixture) {}, true},
		"with a message":   {limit + 1, func(f *fixture) { f.member.Activity.RecordActivity(f.member.GetCoordinatorPeer()) }, false},
		"with a proposal":  {limit + 1, func(f *fixture) { f.observed.HasProposal = true }, false},
		"without a quorum": {limit + 1, func(f *fixture) { f.member.HasLinkedQuorum = false }, false},
		"after a jump":     {0, func(f *fixture) { f.applyCertificate(protocol.TypeSkip, 100*limit) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			require.NotSame(t, f.member.Self, f.member.GetCoordinatorPeer())
			f.member.Activity.RecordActivity(f.member.GetCoordinatorPeer())
			for range test.silentRoundCount {
				f.member.Activity.RecordRoundEntry()
			}
			test.setUp(f)
			require.Equal(t, test.isSkipped, f.runFor(phase).skip == 0)
		})
	}
}
