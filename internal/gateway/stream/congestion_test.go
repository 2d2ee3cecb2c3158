package stream

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
)

func TestVoidBatchesOfFaultyLeadersDoNotLimitThroughput(t *testing.T) {
	const offeredSize, batchCount, bytesPerMillisecond = 1 << 20, 5000, 60_000
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.MaxBatchMiB = 8
	schedule := parameters.ComputeSealSchedule()
	for _, voidSize := range []int{1, minCongestedSize + 1, offeredSize, parameters.GetMaxBatchBytes()} {
		var control CongestionControl
		random, pendingSize, maxPendingSize := rand.New(rand.NewPCG(1, uint64(voidSize))), 0, 0
		for range batchCount {
			pendingSize += offeredSize
			maxPendingSize = max(maxPendingSize, pendingSize)
			if random.IntN(3) == 0 {
				control.RecordOutcome(parameters, Dispersal{Size: voidSize, Delay: time.Minute, Schedule: schedule}, false)
				continue
			}
			size := min(pendingSize, control.GetSizeLimit(), parameters.GetMaxBatchBytes())
			control.RecordOutcome(parameters, Dispersal{Size: size, Delay: schedule.MinCollection + time.Duration(size/bytesPerMillisecond)*time.Millisecond, Schedule: schedule}, true)
			pendingSize -= size
		}
		require.Less(t, maxPendingSize, 20*offeredSize, "voidSize=%d", voidSize)
	}
}

// congestionFixture has the schedule of the default parameters, and batches of up to 8 MiB.
type congestionFixture struct {
	CongestionControl
	parameters protocol.Parameters
}

func newCongestionFixture() *congestionFixture {
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.MaxBatchMiB = 8
	return &congestionFixture{parameters: parameters}
}

// recordBatch records a shard that arrived transferTime after the minimum collection time.
func (f *congestionFixture) recordBatch(size int, transferTime time.Duration, isSealed bool) {
	schedule := f.parameters.ComputeSealSchedule()
	f.RecordOutcome(f.parameters, Dispersal{Size: size, Delay: schedule.MinCollection + transferTime, Schedule: schedule}, isSealed)
}

func TestVoidBatchesWithPromptShardsSetNoLimit(t *testing.T) {
	f := newCongestionFixture()
	for range 20 {
		f.recordBatch(1<<20, 20*time.Millisecond, false)
	}
	require.Greater(t, f.GetSizeLimit(), f.parameters.GetMaxBatchBytes())
}

func TestLateLeadersDoNotThrottleSoleBusyFirm(t *testing.T) {
	const offeredSize, memberCount = 230 << 10, 4
	for _, transferTime := range []time.Duration{10 * time.Millisecond, 60 * time.Millisecond} {
		f, random := newCongestionFixture(), rand.New(rand.NewPCG(1, 1))
		var pendingSize, maxPendingSize, runSize int
		for range 5000 {
			pendingSize += offeredSize
			maxPendingSize = max(maxPendingSize, pendingSize)
			runSize = min(pendingSize, f.computeRunLimit(runSize, memberCount), ComputeMaxRunSize(f.parameters.GetMaxBatchBytes()))
			if random.IntN(memberCount) == 0 {
				f.recordBatch(runSize, time.Minute, false)
			} else {
				f.recordBatch(runSize, transferTime, true)
				pendingSize -= runSize
			}
		}
		require.Less(t, maxPendingSize, 30*offeredSize, "transferTime=%s", transferTime)
	}
}

// Two of three batches end void because processors delay their shards, whatever their size.
func TestKnownIssueSlowProcessorsShrinkBatches(t *testing.T) {
	const offeredSize = 1 << 20
	fixture := newCongestionFixture()
	for index := range 60 {
		dispersal := Dispersal{Size: min(offeredSize, fixture.GetSizeLimit()), Delay: time.Second, Schedule: fixture.parameters.ComputeSealSchedule()}
		fixture.RecordOutcome(fixture.parameters, dispersal, index%3 == 0)
	}
	knownissue.RequireReproduced(t, fixture.GetSizeLimit() < offeredSize/2)
}
