package stream

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
