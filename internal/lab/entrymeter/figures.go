package entrymeter

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// A report has at most maxWindowCount windows, each a multiple of minWindowLength.
	maxWindowCount  = 12
	minWindowLength = 5 * time.Second
	// maxLastReaderCount limits Figures.LastReaders.
	maxLastReaderCount = 3
)

// Latency describes the times from the due instants of EntryCount entries. Each is rounded up by at most 1/32 and 5 ms.
type Latency struct {
	EntryCount int     `json:"entry_count"`
	P50Millis  float64 `json:"p50_ms"`
	P99Millis  float64 `json:"p99_ms"`
	MaxMillis  float64 `json:"max_ms"`
}

func summarizeLatencies(latencies history.Histogram) Latency {
	getMillis := func(percent int) float64 { return measure.ConvertToMillis(latencies.ComputePercentile(percent)) }
	return Latency{latencies.CountSamples(), getMillis(50), getMillis(99), getMillis(100)}
}

// Summary describes the entries that were due in one window.
type Summary struct {
	// Latency counts an entry that is not final until the end of the observation, so it is a lower bound if NotFinalCount is not 0.
	Latency
	// NotFinalCount entries were missing from some stream. LeftOutCount further ones belong to senders that were absent at the end.
	NotFinalCount int `json:"not_final_count"`
	LeftOutCount  int `json:"left_out_count"`
	// DeliveredRate counts the entries that the last stream showed in the window, whenever they were due.
	OfferedRate   float64 `json:"offered_per_second"`
	DeliveredRate float64 `json:"delivered_per_second"`
	// DrainMillis runs from the window's end until the last stream showed the last of its entries.
	DrainMillis float64 `json:"drain_ms"`
}

// WindowFigure describes the entries from the offset From on, until that of the next window.
type WindowFigure struct {
	From history.Duration `json:"from"`
	Summary
}

// FirmFigure describes the entries of one sender.
type FirmFigure struct {
	Member protocol.MemberID `json:"member"`
	Summary
}

// StepFigure describes the entries that reached one step.
type StepFigure struct {
	Name string `json:"name"`
	Latency
}

// LastReader is a firm whose stream was the last to show BatchCount batches.
type LastReader struct {
	Member     protocol.MemberID `json:"member"`
	BatchCount int               `json:"batch_count"`
}

// Figures describes the entries that were due in one window.
type Figures struct {
	Summary
	GatewayCount       int               `json:"gateway_count"`
	WorstFirm          protocol.MemberID `json:"worst_firm"`
	WorstFirmP99Millis float64           `json:"worst_firm_p99_ms"`
	// Firms has the senders with at least one entry, the busiest first.
	Firms   []FirmFigure   `json:"firms"`
	Windows []WindowFigure `json:"windows"`
	Steps   []StepFigure   `json:"steps"`
	// The remaining fields cover the batches that the first stream showed in the window.
	BatchCount        int          `json:"batch_count"`
	VoidBatchCount    int          `json:"void_batch_count"`
	InvalidBatchCount int          `json:"invalid_batch_count"`
	LastReaders       []LastReader `json:"last_readers"`
}

// ComputeFigures returns the figures of the window between the offsets from and to.
func (meter *Meter) ComputeFigures(from, to time.Duration) *Figures {
	window := meter.getWindow(from, to)
	figures := &Figures{Summary: summarizeSamples(window, meter.samples...), GatewayCount: len(meter.firms), Steps: meter.computeSteps(window)}
	for index, samples := range meter.samples {
		firm := FirmFigure{meter.firms[index].Member, summarizeSamples(window, samples)}
		if firm.EntryCount+firm.LeftOutCount > 0 {
			figures.Firms = append(figures.Firms, firm)
		}
		if firm.P99Millis > figures.WorstFirmP99Millis {
			figures.WorstFirm, figures.WorstFirmP99Millis = firm.Member, firm.P99Millis
		}
	}
	slices.SortStableFunc(figures.Firms, func(a, b FirmFigure) int { return cmp.Compare(b.EntryCount, a.EntryCount) })
	length := ((to - from - 1) / maxWindowCount).Truncate(minWindowLength) + minWindowLength
	for start := from; start < to; start += length {
		summary := summarizeSamples(meter.getWindow(start, min(start+length, to)), meter.samples...)
		figures.Windows = append(figures.Windows, WindowFigure{history.Duration(start), summary})
	}
	meter.countBatches(window, figures)
	return figures
}

func (meter *Meter) getWindow(from, to time.Duration) Period {
	return Period{meter.observation.Start.Add(from), meter.observation.Start.Add(to)}
}

func summarizeSamples(window Period, lists ...[]sample) (summary Summary) {
	latencies, deliveredCount, drainedAt := history.Histogram{}, 0, window.End
	for _, samples := range lists {
		for index := range samples {
			s := &samples[index]
			if s.isFinal() && window.contains(s.delivered) {
				deliveredCount += s.count
			}
			if !window.contains(s.due) {
				continue
			}
			if s.isLeftOut {
				summary.LeftOutCount += s.count
				continue
			}
			if !s.isFinal() {
				summary.NotFinalCount += s.count
			}
			latencies.AddLatencies(s.delivered.Sub(s.due), s.count)
			drainedAt = max(drainedAt, s.delivered)
		}
	}
	seconds := window.End.Sub(window.Start).Seconds()
	summary.Latency, summary.DrainMillis = summarizeLatencies(latencies), measure.ConvertToMillis(drainedAt.Sub(window.End))
	summary.OfferedRate, summary.DeliveredRate = float64(summary.EntryCount)/seconds, float64(deliveredCount)/seconds
	return summary
}

// stepNames follows the order of listSteps.
var stepNames = [...]string{"posted", "batch time", "first stream", "half of the streams", "90% of the streams", "last stream", "answered"}

// listSteps returns when the entries reached each step, or 0.
func (s *sample) listSteps() [len(stepNames)]history.Instant {
	batch := cmp.Or(s.batch, &batchArrival{})
	return [...]history.Instant{s.posted, batch.certifiedTime, batch.first, batch.half, batch.ninetieth, batch.last, s.answered}
}

func (meter *Meter) computeSteps(window Period) (steps []StepFigure) {
	var latencies [len(stepNames)]history.Histogram
	for step := range latencies {
		latencies[step] = history.Histogram{}
	}
	for _, samples := range meter.samples {
		for _, s := range samples {
			for step, instant := range s.listSteps() {
				if instant != 0 && window.contains(s.due) {
					latencies[step].AddLatencies(instant.Sub(s.due), s.count)
				}
			}
		}
	}
	for step, name := range stepNames {
		steps = append(steps, StepFigure{name, summarizeLatencies(latencies[step])})
	}
	return steps
}

func (meter *Meter) countBatches(window Period, figures *Figures) {
	statusCounts, lastCounts := make(map[document.SealStatus]int), make(map[protocol.MemberID]int)
	for _, batch := range meter.batches {
		if window.contains(batch.first) {
			figures.BatchCount++
			statusCounts[batch.status]++
			lastCounts[batch.lastMember]++
		}
	}
	figures.VoidBatchCount, figures.InvalidBatchCount = statusCounts[document.SealVoid], statusCounts[document.SealInvalid]
	members := slices.SortedFunc(maps.Keys(lastCounts), func(a, b protocol.MemberID) int {
		return cmp.Or(cmp.Compare(lastCounts[b], lastCounts[a]), cmp.Compare(a, b))
	})
	for _, member := range members[:min(len(members), maxLastReaderCount)] {
		figures.LastReaders = append(figures.LastReaders, LastReader{member, lastCounts[member]})
	}
}
