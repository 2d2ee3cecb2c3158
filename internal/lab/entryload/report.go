package entryload

import (
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// Report holds the figures of one load. A latency runs from the instant at which an entry is due until its firm's stream shows it,
// and is rounded up by at most 1/32.
type Report struct {
	GatewayCount int `json:"gateway_count"`
	EntryCount   int `json:"entry_count"`
	// OfferedRate counts the entries that were due during the measurement, and DeliveredRate those that arrived during it.
	OfferedRate        float64 `json:"offered_per_second"`
	DeliveredRate      float64 `json:"delivered_per_second"`
	P50Millis          float64 `json:"p50_ms"`
	P99Millis          float64 `json:"p99_ms"`
	MaxMillis          float64 `json:"max_ms"`
	WorstFirmP99Millis float64 `json:"worst_firm_p99_ms"`
	// These cover the whole stream, with the warm-up.
	BatchCount         int `json:"batch_count"`
	UnsealedBatchCount int `json:"unsealed_batch_count"`
	MissedSlotCount    int `json:"missed_slot_count"`
}

// FormatText returns report as lines for a terminal.
func (report *Report) FormatText() string {
	return fmt.Sprintf(`%d gateways, %d entries: %.0f offered and %.0f delivered a second
POST to stream: p50 %.0f ms, p99 %.0f ms, max %.0f ms; the worst firm's p99 %.0f ms
%d batches, %d of them void or invalid; %d missed slots
the streams are identical, with each entry once and in its firm's order`,
		report.GatewayCount, report.EntryCount, report.OfferedRate, report.DeliveredRate, report.P50Millis, report.P99Millis, report.MaxMillis,
		report.WorstFirmP99Millis, report.BatchCount, report.UnsealedBatchCount, report.MissedSlotCount)
}

func compareStreams(firms []*firm) error {
	for _, f := range firms[1:] {
		for index := range min(len(f.batches), len(firms[0].batches)) {
			if f.batches[index] != firms[0].batches[index] {
				return fmt.Errorf("%w: the streams of %s and %s differ in batch %d", ErrViolation, firms[0].member.Name, f.member.Name, f.batches[index].Batch)
			}
		}
	}
	return nil
}

func (run *loadRun) buildReport(firms []*firm, verifier *protocol.Verifier) *Report {
	report := &Report{GatewayCount: len(firms), BatchCount: len(firms[0].batches)}
	latencies := history.Histogram{}
	for _, f := range firms {
		measured := history.Histogram{}
		for index, latency := range f.latencies {
			if f.getDueOffset(index) >= run.Warmup {
				measured.AddLatency(latency)
			}
			if arrival := f.getDueOffset(index) + latency; run.Warmup <= arrival && arrival < run.Warmup+run.Duration {
				report.DeliveredRate += 1 / run.Duration.Seconds()
			}
		}
		latencies.AddHistogram(measured)
		report.WorstFirmP99Millis = max(report.WorstFirmP99Millis, computePercentileMillis(measured, 99))
	}
	report.EntryCount, report.OfferedRate = latencies.CountSamples(), float64(latencies.CountSamples())/run.Duration.Seconds()
	report.P50Millis, report.P99Millis = computePercentileMillis(latencies, 50), computePercentileMillis(latencies, 99)
	report.MaxMillis = computePercentileMillis(latencies, 100)
	var slotStarts []int64
	for _, batch := range firms[0].batches {
		if batch.Status != document.SealSealed {
			report.UnsealedBatchCount++
		}
		certifiedAt, _ := time.Parse(time.RFC3339, batch.Time)
		slotStarts = append(slotStarts, verifier.ComputeSlotStart(certifiedAt.UnixMilli()))
	}
	report.MissedSlotCount = int((slices.Max(slotStarts)-slices.Min(slotStarts))/int64(verifier.MemberSet.Parameters.PeriodMillis)) + 1 - len(slotStarts)
	return report
}

func computePercentileMillis(latencies history.Histogram, percent int) float64 {
	return measure.ConvertToMillis(latencies.ComputePercentile(percent))
}
