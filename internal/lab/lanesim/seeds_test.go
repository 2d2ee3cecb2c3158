package lanesim

import (
	"flag"
	"math/rand/v2"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

var (
	seedCount = flag.Uint64("seeds", 60, "the number of random histories")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first random history")
	// One defect can violate several properties, and a history ends at the first.
	properties = flag.String("properties", ".*", "a regular expression for the properties whose violation fails TestRandomHistories")
)

const historyBatchCount = 120

func generateScenario(seed uint64) scenario {
	random := rand.New(rand.NewPCG(seed, 0))
	s := scenario{
		seed: seed, memberCount: []int{4, 7, 7, 7, 10}[random.IntN(5)], sealLag: 2 + random.Uint32N(3), batchMiB: 1,
		roundTrip: time.Duration([]int{10, 80, 160}[random.IntN(3)]) * time.Millisecond, hasStandby: random.IntN(2) == 0,
	}
	s.liarCount, s.lastLieBatch = protocol.ComputeFaultLimit(s.memberCount), historyBatchCount
	if random.IntN(3) == 0 {
		s.lastLieBatch = 10 * historyBatchCount
	}
	if random.IntN(4) > 0 {
		s.lastFaultBatch = historyBatchCount
	}
	if random.IntN(2) == 0 {
		s.handoverBatch, s.nextSealLag = 50+random.Uint64N(30), s.sealLag+random.Uint32N(2)
	}
	if random.IntN(3) == 0 {
		s.switchBatch = 4 + random.Uint64N(6)
	}
	s.liarsHoard, s.hasOutage = random.IntN(4) == 0, random.IntN(6) == 0
	return s
}

// runHistory returns the world after its faults, its recovery and a calm period.
func runHistory(seed uint64) *world {
	w := newWorld(generateScenario(seed))
	w.addClient(clientMember, entry.MaxSize).postRandomly()
	w.addClient(1, entry.MaxSize).postRandomly()
	w.runUntil(time.Hour, func() bool { return w.getLatestBatch() >= historyBatchCount })
	w.checkProgress()
	w.runUntil(time.Hour, func() bool { return w.getLatestBatch() >= historyBatchCount+settlingBatchCount+20 })
	return w
}

func TestRandomHistories(t *testing.T) {
	slowtest.SkipIfShort(t)
	var total statistics
	finalCount, isReported := 0, regexp.MustCompile("violation of ("+*properties+") at ")
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		w := runHistory(seed)
		if w.violation != nil && isReported.MatchString(w.violation.Error()) {
			t.Fatalf("%v\n%+v", w.violation, w.scenario)
		}
		finalCount += w.finalCounts[clientMember] + w.finalCounts[1]
		total.forkCount, total.repairedCount = total.forkCount+w.forkCount, total.repairedCount+w.repairedCount
		total.fetchCount, total.supersededCount = total.fetchCount+w.fetchCount, total.supersededCount+w.supersededCount
		total.liarChunkCount += w.liarChunkCount
	}
	t.Logf("final_entries=%d forks=%d repaired_chunks=%d fetched_batches=%d supersessions=%d final_chunks_of_liars=%d",
		finalCount, total.forkCount, total.repairedCount, total.fetchCount, total.supersededCount, total.liarChunkCount)
	if *seedCount >= 50 {
		require.Positive(t, min(total.forkCount, total.repairedCount, total.fetchCount, total.supersededCount, total.liarChunkCount))
	}
}

func TestOneSeedGivesOneDigest(t *testing.T) {
	first, second, other := runHistory(1), runHistory(1), runHistory(2)
	require.NoError(t, first.violation)
	require.Equal(t, first.digest.Sum(nil), second.digest.Sum(nil))
	require.NotEqual(t, first.digest.Sum(nil), other.digest.Sum(nil))
}
