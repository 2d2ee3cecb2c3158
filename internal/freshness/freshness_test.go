package freshness_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/freshness"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/stamp"
)

func TestRuleAtEachThreshold(t *testing.T) {
	const ms, unknown = time.Millisecond, freshness.UnknownAge
	for _, row := range []struct {
		learned, certified, proved time.Duration
		expected                   freshness.State
	}{
		{0, 50 * ms, unknown, freshness.State{ValidFor: 2000 * ms}},
		{1999 * ms, 2049 * ms, unknown, freshness.State{ValidFor: ms}},
		{2000 * ms, 2000 * ms, 0, freshness.State{IsStale: true, IsIdle: true}},
		{0, 1250 * ms, unknown, freshness.State{ValidFor: 1000 * ms}},
		{0, 2249 * ms, unknown, freshness.State{NeedsProof: true, ValidFor: ms}},
		{0, 2250 * ms, unknown, freshness.State{IsStale: true, NeedsProof: true, ValidFor: 2000 * ms}},
		{500 * ms, 250 * ms, unknown, freshness.State{ValidFor: 1500 * ms}},
		{500 * ms, 249 * ms, unknown, freshness.State{IsStale: true, NeedsProof: true, ValidFor: 1500 * ms}},
		{0, unknown, 1999 * ms, freshness.State{NeedsProof: true, ValidFor: ms}},
		{0, unknown, 2000 * ms, freshness.State{IsStale: true, NeedsProof: true, ValidFor: 2000 * ms}},
	} {
		// A larger time bound must not hide a larger lag.
		for _, timeBoundMillis := range []uint32{250, 4000} {
			parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: timeBoundMillis}
			assert.Equal(t, row.expected, freshness.ComputeState(parameters, freshness.Ages{Learned: row.learned, Certified: row.certified, Proved: row.proved}), "%+v", row)
		}
	}
}

// trackedNode runs a tracker on a simulated clock.
type trackedNode struct {
	*freshness.Tracker
	feed        *feed.Feed
	pool        *stamp.Pool
	clockOffset atomic.Int64
	// stoppedDuration is missing from both of the node's clocks.
	stoppedDuration atomic.Int64
	isClockSlow     atomic.Bool
	batch           uint64
	// areNoncesLost keeps pending nonces out of the batches.
	areNoncesLost bool
}

// runTrackedNode runs a member, whose peers' samples confirm its clock unless isClockSlow is set.
func runTrackedNode(t *testing.T, test func(*testing.T, *trackedNode)) {
	runTracker(t, func(protocol.Instant) bool { return false }, test)
}

func runTracker(t *testing.T, isClockSuspect func(protocol.Instant) bool, test func(*testing.T, *trackedNode)) {
	trust := testnet.New(4, 1, protocol.GetDefaultParameters()).Trust
	synctest.Test(t, func(t *testing.T) {
		node := &trackedNode{feed: feed.New(trust, nil), pool: stamp.NewPool(stamp.Config{WakeEngine: func() {}, DrawSalt: func() protocol.Hash { return protocol.Hash{} }})}
		startedAt := time.Now()
		node.feed.SetClock(func() protocol.Instant {
			now := time.Now().Add(-time.Duration(node.stoppedDuration.Load()))
			return protocol.Instant{Monotonic: now.Sub(startedAt), UnixNanos: now.UnixNano() + node.clockOffset.Load()}
		})
		node.feed.SetStoredHead(protocol.Header{})
		node.Tracker = freshness.NewTracker(freshness.Config{Trust: trust, Feed: node.feed, Stamps: node.pool, IsClockSuspect: isClockSuspect, IsClockSlow: func(protocol.Instant) bool { return node.isClockSlow.Load() }})
		go node.RunTasks(t.Context())
		test(t, node)
	})
}

// runSlots certifies a batch in each of slotCount periods, which the node gets after delay. It returns the number of batches that cover a nonce.
func (node *trackedNode) runSlots(slotCount int, delay time.Duration) (coveringCount int) {
	for range slotCount {
		time.Sleep(490 * time.Millisecond)
		node.batch++
		certificate := &protocol.LeaderCertificate{Header: protocol.Header{Batch: node.batch, TimeUnixMillis: time.Now().UnixMilli()}}
		var tree *stamp.RelayTree
		if !node.areNoncesLost {
			tree = node.pool.CutRelayTree(false)
		}
		if tree != nil {
			coveringCount++
		}
		time.AfterFunc(delay+time.Millisecond, func() {
			node.feed.PublishCertificate(certificate)
			if tree != nil {
				node.pool.CoverRelayTree(tree, certificate, nil)
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	synctest.Wait()
	return coveringCount
}

// A liar withholds the batches from a partitioned node, and then replays them.
func TestLiarCannotKeepPartitionedNodeCurrent(t *testing.T) {
	runTrackedNode(t, func(t *testing.T, node *trackedNode) {
		require.True(t, node.GetState().IsStale, "before batch 1")
		require.Zero(t, node.runSlots(4, 0), "a healthy node stamps no nonce")
		require.False(t, node.GetState().IsStale)
		changed := node.feed.GetSnapshot()
		node.runSlots(4, 8*time.Second)
		require.NotSame(t, changed, node.feed.GetSnapshot(), "the feed's readers must wake")
		for range 40 {
			require.True(t, node.GetState().IsStale)
			node.runSlots(1, 8*time.Second)
		}
		node.clockOffset.Store(int64(-8 * time.Second))
		for range 40 {
			age, _ := node.RequestProvedAge()
			require.Greater(t, age, 8*time.Second, "a clock that is slow by the delay must not lower the proved age")
			node.runSlots(1, 8*time.Second)
		}
	})
}

// Liars delay the batches by the error of the node's clock, and forge clock replies that agree with it.
func TestOnlyCertifiedNonceClearsSlowClock(t *testing.T) {
	runTrackedNode(t, func(t *testing.T, node *trackedNode) {
		const delay = 3 * time.Second
		node.clockOffset.Store(int64(-delay))
		node.isClockSlow.Store(true)
		node.runSlots(16, delay)
		node.isClockSlow.Store(false)
		for range 40 {
			require.True(t, node.GetState().IsStale)
			node.runSlots(1, delay)
		}
		time.Sleep(2 * delay)
		node.clockOffset.Store(0)
		node.runSlots(4, 0)
		require.Zero(t, node.runSlots(4, 0), "a nonce has confirmed the corrected clock")
		require.False(t, node.GetState().IsStale)
	})
}

func TestNodeWithWrongClockStaysCurrentByProof(t *testing.T) {
	for _, offset := range []time.Duration{-25 * time.Hour, -time.Second, 2 * time.Second, 25 * time.Hour} {
		runTrackedNode(t, func(t *testing.T, node *trackedNode) {
			node.clockOffset.Store(int64(offset))
			node.runSlots(2, 0)
			for range 20 {
				state := node.GetState()
				require.True(t, !state.IsStale && state.ValidFor > 500*time.Millisecond, "offset=%s state=%+v", offset, state)
				node.runSlots(1, 0)
			}
		})
	}
}

func TestNonceLatencyAboveTwoPeriodsKeepsNodeCurrent(t *testing.T) {
	runTrackedNode(t, func(t *testing.T, node *trackedNode) {
		const delay = 600 * time.Millisecond
		node.clockOffset.Store(int64(time.Hour))
		node.runSlots(8, delay)
		for range 20 {
			state := node.GetState()
			require.True(t, !state.IsStale && state.ValidFor >= 500*time.Millisecond, "state=%+v", state)
			node.runSlots(1, delay)
		}
	})
}

func TestNoncesFollowRequestForOneMinute(t *testing.T) {
	runTrackedNode(t, func(t *testing.T, node *trackedNode) {
		_, isProved := node.RequestProvedAge()
		require.False(t, isProved)
		assert.Equal(t, 120, node.runSlots(140, 0))
		age, _ := node.RequestProvedAge()
		assert.Equal(t, 10062500*time.Microsecond, age)
		node.clockOffset.Store(int64(time.Hour))
		age, _ = node.RequestProvedAge()
		assert.Equal(t, time.Hour+10062500*time.Microsecond, age, "the wall clock has advanced further")
	})
}

func TestDeclaredRoundTripKeepsNodeCurrentUntilNextBatch(t *testing.T) {
	const roundTrip = 1200 * time.Millisecond
	parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 4000}.UpgradeFormat(uint32(roundTrip.Milliseconds()))
	state := freshness.ComputeState(parameters, freshness.Ages{Certified: 2 * roundTrip, Proved: freshness.UnknownAge})
	require.False(t, state.IsStale)
	require.Greater(t, state.ValidFor, 3*roundTrip)
	require.True(t, freshness.ComputeState(parameters, freshness.Ages{Learned: 6 * roundTrip}).IsStale)
}

// Loss keeps the node's nonces out of six batches in a row, which arrive 700 ms late.
func TestLateNoncesLeaveNodeWithWrongClockCurrent(t *testing.T) {
	runTrackedNode(t, func(t *testing.T, node *trackedNode) {
		node.clockOffset.Store(int64(time.Hour))
		for range 10 {
			node.areNoncesLost = false
			node.runSlots(6, 700*time.Millisecond)
			node.areNoncesLost = true
			for range 6 {
				node.runSlots(1, 700*time.Millisecond)
				require.False(t, node.GetState().IsStale)
			}
		}
		node.runSlots(40, 700*time.Millisecond)
		require.True(t, node.GetState().IsStale, "the calibration must expire")
	})
}

func TestCalibratedClockHidesNoLag(t *testing.T) {
	runTrackedNode(t, func(t *testing.T, node *trackedNode) {
		node.clockOffset.Store(int64(time.Hour))
		for delay := time.Duration(0); delay < 5*time.Second; delay += 50 * time.Millisecond {
			node.runSlots(1, delay)
			age := time.Since(time.UnixMilli(node.feed.GetSnapshot().Latest.Header.TimeUnixMillis))
			require.True(t, age < 2250*time.Millisecond || node.GetState().IsStale, "age=%s", age)
		}
	})
}

func TestUnsampledSlowClockHidesNoLag(t *testing.T) {
	const delay = 3 * time.Second
	for _, healthySlotCount := range []int{0, 8} {
		runTracker(t, nil, func(t *testing.T, node *trackedNode) {
			node.runSlots(healthySlotCount, 0)
			require.Equal(t, healthySlotCount == 0, node.GetState().IsStale)
			node.clockOffset.Store(int64(-delay))
			node.runSlots(4, delay)
			for range 40 {
				node.runSlots(1, delay)
				require.True(t, node.GetState().IsStale, "healthySlotCount=%d", healthySlotCount)
			}
			time.Sleep(2 * delay)
		})
	}
}

func TestUnsampledClockIsConfirmedOnceAMinute(t *testing.T) {
	runTracker(t, nil, func(t *testing.T, node *trackedNode) {
		require.Positive(t, node.runSlots(4, 0))
		require.Zero(t, node.runSlots(100, 0))
		require.Positive(t, node.runSlots(30, 0))
		node.areNoncesLost = true
		for range 14 * 120 {
			node.runSlots(1, 0)
			require.False(t, node.GetState().IsStale, "a coordinator that omits the nonces has a shorter term")
		}
		node.runSlots(120, 0)
		require.True(t, node.GetState().IsStale, "the confirmation must expire")
	})
}

// Expected failure: until its next sample or nonce, the node has the inputs of one whose clocks ran and whose batches are timely.
func TestKnownIssueStoppedClocksHideEqualLag(t *testing.T) {
	runTracker(t, nil, func(t *testing.T, node *trackedNode) {
		const delay = 3 * time.Second
		node.runSlots(8, 0)
		node.runSlots(int(delay/(500*time.Millisecond)), delay)
		node.stoppedDuration.Store(int64(delay))
		node.runSlots(16, delay)
		knownissue.RequireReproduced(t, !node.GetState().IsStale)
		node.runSlots(15*120, delay)
		require.True(t, node.GetState().IsStale)
		time.Sleep(2 * delay)
	})
}
