package entrymeter

import (
	"fmt"
	"strings"
)

// FormatLines returns the figures as lines for a terminal, each with a label of 15 columns.
func (figures *Figures) FormatLines() (lines []string) {
	addLine := func(label, format string, arguments ...any) {
		lines = append(lines, fmt.Sprintf("%-15s", label)+fmt.Sprintf(format, arguments...))
	}
	addLine("entries", "%d due at %d gateways; %.0f offered and %.0f delivered a second; %d not final, %d left out; drained after %.0f ms",
		figures.EntryCount, figures.GatewayCount, figures.OfferedRate, figures.DeliveredRate, figures.NotFinalCount, figures.LeftOutCount,
		figures.DrainMillis)
	addLine("entry latency", "from due to the last stream p50 %.0f ms, p99 %.0f ms, max %.0f ms",
		figures.P50Millis, figures.P99Millis, figures.MaxMillis)
	if len(figures.Firms) > 0 {
		busiest := figures.Firms[0]
		addLine("entry senders", "worst p99 %.0f ms (member %d); the busiest (member %d) offered %.0f a second, at a p99 of %.0f ms",
			figures.WorstFirmP99Millis, figures.WorstFirm, busiest.Member, busiest.OfferedRate, busiest.P99Millis)
	}
	var steps, windows, readers []string
	for _, step := range figures.Steps {
		steps = append(steps, fmt.Sprintf("%s %.0f/%.0f", step.Name, step.P50Millis, step.P99Millis))
	}
	addLine("entry steps", "p50/p99 ms from due: %s", strings.Join(steps, ", "))
	for _, window := range figures.Windows {
		windows = append(windows, fmt.Sprintf("%s %.0f/%.0f/%.0f", window.From, window.OfferedRate, window.DeliveredRate, window.P99Millis))
	}
	addLine("entry windows", "offered/delivered/p99 ms from %s", strings.Join(windows, ", "))
	for _, reader := range figures.LastReaders {
		readers = append(readers, fmt.Sprintf("member %d in %d", reader.Member, reader.BatchCount))
	}
	addLine("entry batches", "%d, of which %d void and %d invalid; the last stream was that of %s",
		figures.BatchCount, figures.VoidBatchCount, figures.InvalidBatchCount, strings.Join(readers, ", "))
	return lines
}
