package measure

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
)

// drainTimeout is how long recording goes on after a window, for the certificates of its last slots.
const drainTimeout = 5 * time.Second

// Report is the result of one measurement.
type Report struct {
	MemberCount int `json:"member_count"`
	// Byzantine members, and dead ones, which refused the subscription at the start, are not measured.
	ByzantineMemberCount int `json:"byzantine_member_count"`
	DeadMemberCount      int `json:"dead_member_count"`
	// LostMemberCount is the number of members that disconnected permanently. Their slots count until then.
	LostMemberCount int    `json:"lost_member_count"`
	PeriodMillis    uint32 `json:"period_ms"`
	// ReadyMillis is the time from launch until every node was ready. Only a benchmark sets it.
	ReadyMillis int64 `json:"ready_ms,omitempty"`
	Statistics
	Usage
}

// MeasureCluster records the running cluster of manifest for the whole slots that cover duration, which must be positive.
// It returns an [ErrViolation] if the deliveries are invalid or inconsistent.
func MeasureCluster(ctx context.Context, manifest *devnet.Manifest, duration time.Duration) (*Report, error) {
	genesis, trust, err := config.LoadTrustStore(manifest.GenesisFile)
	if err != nil {
		return nil, err
	}
	if startTime := time.UnixMilli(genesis.GetDecoded().StartTimeUnixMillis); startTime.After(time.Now()) {
		return nil, fmt.Errorf("the network starts at %s, expected a time in the past", genesis.StartTime)
	}
	honest := slices.DeleteFunc(slices.Clone(manifest.Members), func(member devnet.Member) bool { return member.IsByzantine })
	if nodes, err := client.New(trust, manifest.ListAPIURLs()...); err == nil {
		_, _ = nodes.GetLatestBatch(ctx) // It verifies an old network's handovers ahead of the window. The recorder reports failures.
	}
	recorder := StartRecorder(ctx, trust, honest)
	live := recorder.ListMembers()
	window := NewWindow(genesis.GetDecoded(), time.Now(), duration)
	usage, usageErr := observeWindow(ctx, recorder, window)
	histories, lostCount, err := recorder.FinishRecording()
	if err = errors.Join(err, CheckHistories(histories), usageErr); err != nil {
		return nil, err
	}
	return &Report{
		MemberCount:          len(manifest.Members),
		ByzantineMemberCount: len(manifest.Members) - len(honest),
		DeadMemberCount:      len(honest) - len(live),
		LostMemberCount:      lostCount,
		PeriodMillis:         genesis.Parameters.PeriodMillis,
		Statistics:           ComputeStatistics(window, histories),
		Usage:                usage,
	}, nil
}

// observeWindow samples resource use during window, and then waits for the window's last certificates.
func observeWindow(ctx context.Context, recorder *Recorder, window Window) (Usage, error) {
	var processIDs []int
	for _, member := range recorder.ListMembers() {
		processIDs = append(processIDs, member.ProcessID)
	}
	if len(processIDs) == 0 {
		return Usage{}, errors.New("no member accepts a subscription to /v1/events, expected a running cluster")
	}
	var samples [3]usageSample
	for index, slot := range []int{0, window.SlotCount / 2, window.SlotCount} {
		// The middle of a slot is after its round and before the next one's tickets, so sampling delays neither.
		err := devnet.SleepFor(ctx, time.Until(window.GetSlotStart(slot).Add(window.Period/2)))
		if err == nil {
			samples[index], err = readUsage(processIDs)
		}
		if err != nil {
			return Usage{}, err
		}
	}
	deadline := time.Now().Add(drainTimeout)
	err := devnet.PollUntil(ctx, func() bool {
		return recorder.HasReached(window.GetSlotStart(window.SlotCount-1)) || time.Now().After(deadline)
	})
	return computeUsage(samples[0], samples[1], samples[2], window.SlotCount), err
}

// FormatText returns report as lines of text, without a final newline.
func (report *Report) FormatText() string {
	var lines []string
	addLine := func(label, format string, arguments ...any) {
		lines = append(lines, fmt.Sprintf("%-11s ", label)+fmt.Sprintf(format, arguments...))
	}
	addLine("members", "%d; not measured: %d Byzantine, %d dead; lost during the run: %d",
		report.MemberCount, report.ByzantineMemberCount, report.DeadMemberCount, report.LostMemberCount)
	if report.ReadyMillis > 0 {
		addLine("ready", "after %.1f s", float64(report.ReadyMillis)/1000)
	}
	addLine("slots", "%d of %d ms, with %d batches: verified, gapless, identical at all members, increasing in time",
		report.SlotCount, report.PeriodMillis, report.BatchCount)
	addLine("wait", "p50 %.1f ms, p99 %.1f ms, max %.1f ms; worst member's p99 %.1f ms (member %d)",
		report.WaitP50Millis, report.WaitP99Millis, report.WaitMaxMillis, report.WorstMemberP99Millis, report.WorstMember)
	addLine("longest gap", "%.1f ms", report.LongestGapMillis)
	addLine("served", "%.3f%% within the slot (%d of %d pairs; %d still waiting at the end)",
		100*report.ServedShare, report.ServedPairCount, report.PairCount, report.UnansweredPairCount)
	addLine("time error", "p50 %.1f ms, max %.1f ms from this machine's clock at first delivery", report.TimeErrorP50Millis, report.TimeErrorMaxMillis)
	addLine("CPU", "%.2f ms per member per slot (max %.2f, %d processes); recorder %.2f ms per slot",
		report.CPUMillisPerSlot.Mean, report.CPUMillisPerSlot.Max, report.ProcessCount, report.RecorderCPUMillisPerSlot)
	addLine("RSS", "%.1f, %.1f, %.1f MB per member at start, middle, end (max %.1f, %.1f, %.1f)",
		report.StartResidentMegabytes.Mean, report.MiddleResidentMegabytes.Mean, report.EndResidentMegabytes.Mean,
		report.StartResidentMegabytes.Max, report.MiddleResidentMegabytes.Max, report.EndResidentMegabytes.Max)
	addLine("loopback", "%d bytes per slot on the whole interface, event streams included", report.LoopbackBytesPerSlot)
	return strings.Join(lines, "\n")
}
