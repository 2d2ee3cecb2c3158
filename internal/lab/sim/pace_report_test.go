package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// histogram counts durations by their value in milliseconds.
type histogram map[int64]int

func (counts histogram) countSamples() (sampleCount int) {
	for _, count := range counts {
		sampleCount += count
	}
	return sampleCount
}

func (counts histogram) computeQuantile(quantile float64) time.Duration {
	remaining := quantile * float64(counts.countSamples())
	for _, millis := range slices.Sorted(maps.Keys(counts)) {
		if remaining -= float64(counts[millis]); remaining <= 0 {
			return time.Duration(millis) * time.Millisecond
		}
	}
	return 0
}

func (counts histogram) String() string {
	return fmt.Sprintf("%s/%s", counts.computeQuantile(0.5), counts.computeQuantile(0.99))
}

func addCounts[Key comparable](total, added map[Key]int) {
	for key, count := range added {
		total[key] += count
	}
}

// paceReport holds the measurements of one or more runs.
type paceReport struct {
	// waitCounts has a sample for each (slot, member) pair. A slot without a batch waits for the next batch.
	waitCounts                              histogram
	pairCount, servedCount                  int
	slotCount, batchCount, failedRoundCount int
	lyingBatchCount                         int
	// maxGap is the longest time between two deliveries at one member, and worstMemberWait the highest p99 of one member.
	maxGap, worstMemberWait time.Duration
	// messageCounts counts what honest members sent, by kind and for each recipient.
	messageCounts map[string]int
	byteCount     int
	// lateCounts counts the members that one run did not serve, by slot.
	lateCounts map[int]int
	lateSlots  []string
	// retries describes each batch that took more than one round.
	retries []string
	// eventCounts holds the simulation's counts.
	eventCounts map[string]int
	// latencies and totals hold the companion figures by name.
	latencies map[string]histogram
	totals    map[string]int
	// workloads holds, by role, the sum of totals[role] samples. The maxima are those of one sample.
	workloads   map[string]*workload
	busiest     workload
	busiestRole string
	maxCPUTime  time.Duration
}

func newPaceReport() *paceReport {
	return &paceReport{
		waitCounts: make(histogram), messageCounts: make(map[string]int), lateCounts: make(map[int]int), eventCounts: make(map[string]int),
		latencies: make(map[string]histogram), totals: make(map[string]int), workloads: make(map[string]*workload),
	}
}

func (report *paceReport) getHistogram(name string) histogram {
	if report.latencies[name] == nil {
		report.latencies[name] = make(histogram)
	}
	return report.latencies[name]
}

func (report *paceReport) addLatency(name string, latency time.Duration) {
	report.getHistogram(name)[latency.Milliseconds()]++
}

func (report *paceReport) addWorkload(role string, added *workload, sampleCount int) {
	if report.workloads[role] == nil {
		report.workloads[role] = new(newWorkload())
	}
	total := report.workloads[role]
	report.totals[role] += sampleCount
	total.cpuTime += added.cpuTime
	total.verificationTime += added.verificationTime
	total.sentCount += added.sentCount
	total.receivedCount += added.receivedCount
	total.syncCount += added.syncCount
	total.wakeCount += added.wakeCount
	addCounts(total.receivedCounts, added.receivedCounts)
	addCounts(total.sentCounts, added.sentCounts)
}

func newWorkload() workload {
	return workload{receivedCounts: make(map[string]int), sentCounts: make(map[string]int)}
}

func (sample *workload) countFrames() int { return sample.sentCount + sample.receivedCount }

func (report *paceReport) noteBusiest(role string, sample workload) {
	if sample.countFrames() > report.busiest.countFrames() {
		report.busiest, report.busiestRole = sample, role
	}
}

func (report *paceReport) addReport(other *paceReport) {
	addCounts(report.waitCounts, other.waitCounts)
	addCounts(report.messageCounts, other.messageCounts)
	addCounts(report.eventCounts, other.eventCounts)
	addCounts(report.totals, other.totals)
	for name, counts := range other.latencies {
		addCounts(report.getHistogram(name), counts)
	}
	for role, added := range other.workloads {
		report.addWorkload(role, added, 0)
	}
	report.pairCount += other.pairCount
	report.servedCount += other.servedCount
	report.slotCount += other.slotCount
	report.batchCount += other.batchCount
	report.failedRoundCount += other.failedRoundCount
	report.lyingBatchCount += other.lyingBatchCount
	report.byteCount += other.byteCount
	report.maxGap, report.lateSlots = max(report.maxGap, other.maxGap), append(report.lateSlots, other.lateSlots...)
	report.retries = append(report.retries, other.retries...)
	report.worstMemberWait = max(report.worstMemberWait, other.worstMemberWait)
	report.maxCPUTime = max(report.maxCPUTime, other.maxCPUTime)
	report.noteBusiest(other.busiestRole, other.busiest)
}

func (report *paceReport) getServedShare() float64 {
	return float64(report.servedCount) / float64(report.pairCount)
}

func (report *paceReport) computeWait(quantile float64) time.Duration {
	return report.waitCounts.computeQuantile(quantile)
}

func computePercentage(part, whole int) float64 { return 100 * float64(part) / float64(max(1, whole)) }

func (report *paceReport) describeCompanions() string {
	latencies, totals := report.latencies, report.totals
	text := fmt.Sprintf("p50/p99: timeRequest=%s slotToSeal=%s age=%s waitInHonestFirstRounds=%s\n"+
		"earlyBatches=%d worstMemberP99=%s answered=%.2f%% sealed=%.1f%% leftOutPairs=%d maxCatchUp=%s provedEverywhere=%d/%d maxProofSpread=%s\nsite p99/leaders:",
		latencies["timeRequest"], latencies["seal"], latencies["age"], latencies["honest coordinator"], totals["early batch"], report.worstMemberWait,
		computePercentage(totals["answered request"], latencies["timeRequest"].countSamples()), computePercentage(totals["sealed batch"], report.batchCount),
		totals["left-out pair"], latencies["catchUp"].computeQuantile(1), latencies["proof"].countSamples(), totals["proved liar"], latencies["proof"].computeQuantile(1))
	for _, name := range slices.Sorted(maps.Keys(latencies)) {
		if site, isSite := strings.CutPrefix(name, "site "); isSite {
			text += fmt.Sprintf(" %s=%s/%.0f%%", site, latencies[name].computeQuantile(0.99), computePercentage(totals[name], report.batchCount))
		}
	}
	return text
}

// describeKinds lists the most frequent kinds of frames in counts, which is the sum of sampleCount samples.
func describeKinds(counts map[string]int, sampleCount int) (text string) {
	const maxListedKindCount = 6
	kinds := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	for _, kind := range kinds[:min(len(kinds), maxListedKindCount)] {
		text += fmt.Sprintf(" %s=%.1f", kind, float64(counts[kind])/float64(sampleCount))
	}
	return text
}

func describeWorkload(total *workload, sampleCount int) string {
	computeMean := func(sum int) float64 { return float64(sum) / float64(sampleCount) }
	return fmt.Sprintf("cpu=%.1fms jobs=%.1fms in=%.0f out=%.0f syncs=%.1f wakes=%.0f; in:%s; out:%s", computeMean(int(total.cpuTime))/1e6, computeMean(int(total.verificationTime))/1e6,
		computeMean(total.receivedCount), computeMean(total.sentCount), computeMean(total.syncCount), computeMean(total.wakeCount),
		describeKinds(total.receivedCounts, sampleCount), describeKinds(total.sentCounts, sampleCount))
}

func (report *paceReport) describeWorkloads() string {
	text := fmt.Sprintf("busiest node in a slot: frames=%d cpu=%s\nbusiest, a %s: %s",
		report.busiest.countFrames(), report.maxCPUTime.Round(100*time.Microsecond), report.busiestRole, describeWorkload(&report.busiest, 1))
	for _, role := range slices.Sorted(maps.Keys(report.workloads)) {
		text += fmt.Sprintf("\n%s: %s", role, describeWorkload(report.workloads[role], report.totals[role]))
	}
	return text
}

func (report *paceReport) String() string {
	const maxListedSlotCount = 30
	var kinds []string
	messageCount, counts := 0, report.eventCounts
	for _, kind := range slices.Sorted(maps.Keys(report.messageCounts)) {
		count := report.messageCounts[kind]
		if messageCount += count; count >= report.slotCount {
			kinds = append(kinds, fmt.Sprintf("%s=%d", kind, count/report.slotCount))
		}
	}
	return fmt.Sprintf("served=%.3f%% p50=%s p99=%s maxWait=%s maxGap=%s batches=%d/%d lyingBatches=%d failedRounds=%d\n%s\n%s\n"+
		"in all: audits=%d passedOverTickets=%d convictions=%d refusedTimeRequests=%d honestMessagesOverBudget=%d framesOverPacketCap=%d\n"+
		"per slot: messages=%d kB=%d (%s)\nlateSlots=%d, as seed/slot:members: %s",
		100*report.getServedShare(), report.computeWait(0.5), report.computeWait(0.99), report.computeWait(1), report.maxGap.Round(time.Millisecond),
		report.batchCount, report.slotCount, report.lyingBatchCount, report.failedRoundCount, report.describeCompanions(), report.describeWorkloads(),
		counts["audit"], counts["passed-over ticket"], counts["conviction"], counts["refused time request"], counts["honest message over budget"], counts["frame over the packet cap"],
		messageCount/report.slotCount, report.byteCount/report.slotCount/1000, strings.Join(kinds, ", "),
		len(report.lateSlots), strings.Join(report.lateSlots[:min(len(report.lateSlots), maxListedSlotCount)], " "))
}
