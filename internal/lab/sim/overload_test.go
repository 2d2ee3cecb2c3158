package sim

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

var isOverloadSwept = flag.Bool("sweep-overload", false, "run TestOverloadSweep")

// overloadCase leaves a cluster capacityPercent of the CPU time or the packets that its healthy slots need.
type overloadCase struct {
	isPacketCap, isOneSite, hasSilentThird bool
	capacityPercent                        int
	// isPipelined selects the pipelined round also without -pipelined.
	isPipelined bool
}

func (c overloadCase) String() string {
	return fmt.Sprintf("packetCap=%t,oneSite=%t,silent=%t,capacity=%d", c.isPacketCap, c.isOneSite, c.hasSilentThird, c.capacityPercent)
}

type overloadResult struct {
	// goodputShare is the batch count divided by the ideal one. frameRatio compares the frames of a slot with a healthy one.
	goodputShare, frameRatio float64
	overloaded, recovered    *paceReport
	// hasRecovered reports that every slot is served from 3 s after the overload on.
	hasRecovered bool
}

func (c overloadCase) buildScenario(seed uint64, memberCount int) Scenario {
	scenario := NewRegionalScenario(seed, memberCount)
	scenario.CoreCount, scenario.SealDelay = 1, 50*time.Millisecond
	scenario.Parameters = protocol.GetDefaultParameters().UpgradeFormat(80)
	scenario.IsPipelined = scenario.IsPipelined || c.isPipelined
	if c.isOneSite {
		setRoundTrips(&scenario, 0, 0, 0)
	}
	if c.hasSilentThird {
		scenario.LiarCount, scenario.Behaviours = protocol.ComputeFaultLimit(memberCount), []string{"silence"}
	}
	return scenario
}

// takeWorkloads returns the CPU time and the frames of all honest members since the previous call, and the frames of the busiest.
func takeWorkloads(s *Simulation) (cpuTime time.Duration, frameCount, maxFrameCount int) {
	for _, m := range s.listMembers((*member).isHonest) {
		cpuTime, frameCount = cpuTime+m.workload.cpuTime, frameCount+m.workload.sentCount
		maxFrameCount, m.workload = max(maxFrameCount, m.workload.sentCount+m.workload.receivedCount), workload{}
	}
	return cpuTime, frameCount, maxFrameCount
}

// measureOverload begins and ends the overload abruptly.
func (c overloadCase) measureOverload(t *testing.T, seed uint64, memberCount, slotCount int) (result overloadResult) {
	const healthySlotCount, recoveryTime = 10, 3 * time.Second
	s := New(c.buildScenario(seed, memberCount))
	s.runFor(paceWarmUp)
	takeWorkloads(s)
	healthyTime, capacity := healthySlotCount*s.getPeriod(), float64(c.capacityPercent)/100
	s.runFor(healthyTime)
	cpuTime, healthyFrameCount, maxFrameCount := takeWorkloads(s)
	s.limits = Limits{IsCoreShared: true, CPUFactor: float64(healthyTime) / float64(cpuTime) / capacity}
	if c.isPacketCap {
		s.limits = Limits{PacketsPerSecond: int(capacity * float64(maxFrameCount) / healthyTime.Seconds())}
	}
	s.recordDisturbance(longShutdownDuration)
	if *tracedSlot > 0 {
		s.Trace = os.Stdout
	}
	batchCount, duration := s.oracle.getCommittedCount(), time.Duration(slotCount+1)*s.getPeriod()
	recoveredAt := s.now + duration + recoveryTime
	s.schedule(duration, func() {
		_, frameCount, _ := takeWorkloads(s)
		result.goodputShare = float64(s.oracle.getCommittedCount()-batchCount) / float64(slotCount+1) / min(1, capacity)
		s.limits, result.frameRatio = Limits{}, float64(frameCount)/duration.Seconds()/float64(healthyFrameCount)*healthyTime.Seconds()
	})
	result.overloaded = measurePace(s, slotCount, isAnyMember)
	isTimely := s.now <= recoveredAt
	s.runFor(max(0, recoveredAt-s.now-time.Millisecond))
	result.recovered = measurePace(s, healthySlotCount, isAnyMember)
	result.hasRecovered = isTimely && result.recovered.pairCount > 0 && result.recovered.servedCount == result.recovered.pairCount
	requireNoViolation(t, s)
	return result
}

// The limits of every overloadCase.
const minGoodputShare, maxFrameRatio = 0.7, 1.3

func listOverloadCases() (cases []overloadCase) {
	for _, c := range []overloadCase{{isOneSite: true}, {isOneSite: true, hasSilentThird: true}, {}, {hasSilentThird: true}, {isPacketCap: true}, {isPacketCap: true, hasSilentThird: true}} {
		for _, c.capacityPercent = range []int{90, 70, 50, 30} {
			cases = append(cases, c)
		}
	}
	return cases
}

// missesGoodputLimit reports the cases of TestKnownIssueOverloadWithSilentThirdCostsMoreThanItsShare.
func (c overloadCase) missesGoodputLimit() bool {
	return c.hasSilentThird && (c.isPacketCap || c.capacityPercent == 30 || c.capacityPercent == 50 && !c.isOneSite)
}

// missesFrameLimit reports the cases of TestKnownIssueSlightOverloadMultipliesFrames.
func (c overloadCase) missesFrameLimit() bool {
	return c.isOneSite && (c.capacityPercent == 90 || c.capacityPercent == 70 && !c.hasSilentThird) || c == overloadCase{isPacketCap: true, capacityPercent: 90}
}

// requireGoodput also requires the recovery, and passes the run to checkResult.
func (c overloadCase) requireGoodput(t *testing.T, checkResult func(overloadResult)) {
	result := c.measureOverload(t, 1, 40, 60)
	require.True(t, result.hasRecovered, "%s", result.recovered)
	checkResult(result)
	require.GreaterOrEqual(t, result.goodputShare, minGoodputShare)
}

// runOverloadCases runs the selected cases in parallel, and returns once all have ended.
func runOverloadCases(t *testing.T, isSelected func(overloadCase) bool, test func(*testing.T, overloadCase)) {
	t.Run("cases", func(t *testing.T) {
		for _, c := range listOverloadCases() {
			if isSelected(c) {
				t.Run(c.String(), func(t *testing.T) { t.Parallel(); test(t, c) })
			}
		}
	})
}

func TestOverloadCostsOnlyItsShare(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runOverloadCases(t, func(c overloadCase) bool {
		return !c.missesGoodputLimit() && !c.missesFrameLimit()
	}, func(t *testing.T, c overloadCase) {
		c.requireGoodput(t, func(result overloadResult) { require.LessOrEqual(t, result.frameRatio, maxFrameRatio) })
	})
}

// getKnownMinGoodputShare bounds a case that misses minGoodputShare. It is just below the lowest result of ten seeds.
func (c overloadCase) getKnownMinGoodputShare() float64 {
	if !c.isPacketCap {
		return 0.4
	}
	return map[int]float64{90: 0.5, 70: 0.5, 50: 0.1, 30: 0}[c.capacityPercent]
}

// A third of the seeds of this case have no batch, so only the best one can have a floor.
func TestLowestPacketCapWithSilentThirdLeavesBatchesForSomeSeed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const seedCount, minShare = 8, 0.1
	c := overloadCase{isPacketCap: true, hasSilentThird: true, capacityPercent: 30}
	for seed := range uint64(seedCount) {
		if c.measureOverload(t, seed+1, 40, 60).goodputShare >= minShare {
			return
		}
	}
	t.Fatalf("none of %d seeds has goodputShare>=%g", seedCount, minShare)
}

// Each case misses the limit with some seeds, and keeps the others.
func TestKnownIssueOverloadWithSilentThirdCostsMoreThanItsShare(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const knownMinMeanShare = 0.45
	var mutex sync.Mutex
	shareSum, minShare, caseCount := 0.0, 1.0, 0
	runOverloadCases(t, overloadCase.missesGoodputLimit, func(t *testing.T, c overloadCase) {
		result := c.measureOverload(t, 1, 40, 60)
		t.Logf("goodputShare=%.2f hasRecovered=%t", result.goodputShare, result.hasRecovered)
		require.LessOrEqual(t, result.frameRatio, maxFrameRatio)
		require.True(t, result.hasRecovered || c.isPacketCap && c.capacityPercent <= 50, "%s", result.recovered)
		require.Positive(t, result.recovered.servedCount, "%s", result.recovered)
		require.GreaterOrEqual(t, result.goodputShare, c.getKnownMinGoodputShare())
		mutex.Lock()
		defer mutex.Unlock()
		shareSum, minShare, caseCount = shareSum+result.goodputShare, min(minShare, result.goodputShare), caseCount+1
	})
	require.Greater(t, shareSum/float64(caseCount), knownMinMeanShare)
	knownissue.RequireReproduced(t, minShare < minGoodputShare)
}

func TestKnownIssueSlightOverloadMultipliesFrames(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const knownMaxFrameRatio = 2.0
	var isReproduced atomic.Bool
	runOverloadCases(t, overloadCase.missesFrameLimit, func(t *testing.T, c overloadCase) {
		c.requireGoodput(t, func(result overloadResult) {
			require.LessOrEqual(t, result.frameRatio, knownMaxFrameRatio)
			if t.Logf("frameRatio=%.2f", result.frameRatio); result.frameRatio > maxFrameRatio {
				isReproduced.Store(true)
			}
		})
	})
	knownissue.RequireReproduced(t, isReproduced.Load())
}

// TestOverloadSweep is a benchmark. It prints one line for each case.
func TestOverloadSweep(t *testing.T) {
	if !*isOverloadSwept {
		t.Skip("needs -sweep-overload")
	}
	for _, c := range listOverloadCases() {
		t.Run(c.String(), c.reportOverload)
	}
}

func (c overloadCase) reportOverload(t *testing.T) {
	t.Parallel()
	result := c.measureOverload(t, *firstSeed, cmp.Or(*memberCount, 60), cmp.Or(*paceSlotCount, 60))
	t.Logf("%s: goodput=%.2f frames=%.2f failedRounds=%d servedAfterwards=%d/%d %v", c, result.goodputShare, result.frameRatio,
		result.overloaded.failedRoundCount, result.recovered.servedCount, result.recovered.pairCount, result.overloaded.messageCounts)
}

// The certificate that the coordinator sends arrives just after the one that a member has fetched, as it can in a run queue.
func TestOvertakenCertificateCausesNoSubscription(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 31)
	s.runFor(20*s.getPeriod() + s.getPeriod()*9/10 - s.getPhase())
	coordinator := s.getCoordinator()
	successor, pushCount, withheld := s.getSuccessor(coordinator), 0, make(map[protocol.MemberID]*wire.Message)
	removeFilter := s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		kind := getMessageKind(message)
		if from == coordinator.id && kind == "commit certificate" && to%2 == 0 && to != successor.id {
			withheld[to] = message
			return true
		}
		if held := withheld[to]; held != nil && (kind == "Chain" || kind == "commit certificate") {
			s.schedule(10*time.Millisecond, func() { s.members[to].processes[0].scheduleDelivery(coordinator.id, held) })
		}
		return false
	}})
	s.runFor(4 * s.getPeriod())
	require.NotEmpty(t, withheld)
	removeFilter()
	s.runFor(2 * s.getPeriod())
	s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
		if from != coordinator.id && getMessageKind(message) == "commit certificate" {
			pushCount++
		}
		return false
	}})
	requireBatchInEverySlot(t, s, 4)
	require.Same(t, coordinator, s.getCoordinator())
	require.Zero(t, pushCount)
}
