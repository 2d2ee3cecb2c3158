package entryload

import (
	"fmt"
	"slices"
	"strings"

	"laketon.example/laketon/internal/lab/entrymeter"
	"laketon.example/laketon/internal/protocol"
)

// Report holds the figures of one load.
type Report struct {
	*entrymeter.Figures
	// MissedSlotCount covers the whole stream, with the warm-up.
	MissedSlotCount int `json:"missed_slot_count"`
}

// FormatText returns report as lines for a terminal.
func (report *Report) FormatText() string {
	return strings.Join(append(report.FormatLines(), fmt.Sprintf("%-15s%d missed", "slots", report.MissedSlotCount)), "\n")
}

func (run *loadRun) buildReport(verifier *protocol.Verifier) *Report {
	var firms []entrymeter.Firm
	for index, application := range run.applications {
		firms = append(firms, entrymeter.Firm{Member: application.Member.ID, Schedule: application.Schedule, Records: run.records[index]})
	}
	report := &Report{Figures: entrymeter.NewMeter(run.observation, firms).ComputeFigures(run.Warmup, run.Warmup+run.Duration)}
	var slotStarts []int64
	for _, record := range run.records[0] {
		if batch := record.Entries.Streamed; batch != nil {
			slotStarts = append(slotStarts, verifier.ComputeSlotStart(batch.CertifiedTime.GetTime().UnixMilli()))
		}
	}
	if len(slotStarts) > 0 {
		slotCount := (slices.Max(slotStarts)-slices.Min(slotStarts))/int64(verifier.MemberSet.Parameters.PeriodMillis) + 1
		report.MissedSlotCount = int(slotCount) - len(slotStarts)
	}
	return report
}
