// Package chart draws a run's report as an SVG: each slot's wait beside its floor, the steps of each batch, and the faults.
package chart

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/lab/check"
)

const (
	// signature begins every chart.
	signature = `<svg xmlns="http://www.w3.org/2000/svg" class="laketon-lab"`
	// maxPeriodCount periods bound the vertical axes, so that one long outage does not flatten the other slots.
	maxPeriodCount = 4
	faultRowHeight = 18

	medianColor, lastColor, lateColor, faultColor = "#2b6cb0", "#a9c8e8", "#e8746a", "#6b7280"
	floorColor                                    = "#111111"
)

// stepColors is the palette of Okabe and Ito, without its yellow.
var stepColors = []string{"#000000", "#0072b2", "#d55e00", "#cc79a7", "#009e73", "#56b4e9", "#e69f00", "#999999"}

// Output replaces only charts.
var Output = atomicfile.OutputKind{Name: "chart", MatchesContent: func(content *bufio.Reader) bool {
	start, _ := content.Peek(len(signature)) // A shorter file does not match.
	return string(start) == signature
}}

// DrawReport returns the SVG document of report.
func DrawReport(report *check.Report) []byte {
	timeline, figures := &report.Timeline, &report.Figures
	c := &canvas{durationSeconds: max(timeline.DurationSeconds, 0.001)}
	c.drawHeading(22, fmt.Sprintf("%s: %d members, %d of them Byzantine", report.Name, report.MemberCount, report.ByzantineMemberCount))
	summary := fmt.Sprintf("%.3f%% served; wait p50 %.0f ms, p99 %.0f ms, longest %.0f ms",
		100*figures.ServedShare, figures.WaitP50Millis, figures.WaitP99Millis, figures.WaitMaxMillis)
	if floor := figures.Floor; floor.SampleCount > 0 {
		summary += fmt.Sprintf("; floor p50 %.0f ms, p99 %.0f ms; ratio at p99 %.2f", floor.P50Millis, floor.P99Millis, floor.P99Ratio)
	}
	c.drawText(plotLeft, 40, "start", summary)
	c.drawHeading(70, "Wait of each slot")
	drawWaits(&panel{canvas: c, top: 80, bottom: 340}, timeline)
	c.drawHeading(385, "Steps of each batch at the median member, from the due time")
	drawSteps(&panel{canvas: c, top: 395, bottom: 655}, timeline, figures.Phases.Steps)
	height := drawFaults(c, 700, timeline.Faults) + 20

	var document bytes.Buffer
	fmt.Fprintf(&document, `%s width="%d" height="%.0f" viewBox="0 0 %[2]d %.0[3]f" font-family="sans-serif" font-size="12" fill="%s">`+"\n",
		signature, width, height, textColor)
	fmt.Fprintf(&document, "<rect width=\"100%%\" height=\"100%%\" fill=\"white\"/>\n%s</svg>\n", c.Bytes())
	return document.Bytes()
}

func drawWaits(p *panel, timeline *check.Timeline) {
	p.highMillis = 1
	for _, slot := range timeline.Slots {
		p.highMillis = max(p.highMillis, 1.05*slot.Wait.Max, 1.05*slot.Floor.Max)
	}
	p.highMillis = min(p.highMillis, max(maxPeriodCount*timeline.PeriodMillis, 1))
	p.drawAxes()
	var medianFloors, lastFloors path
	for index, slot := range timeline.Slots {
		left, right := p.computeX(slot.OffsetSeconds), p.computeX(timeline.DurationSeconds)
		if index+1 < len(timeline.Slots) {
			right = p.computeX(timeline.Slots[index+1].OffsetSeconds)
		}
		color := lastColor
		if slot.ServedPairCount < slot.PairCount {
			color = lateColor
		}
		if slot.PairCount > 0 {
			tooltip := fmt.Sprintf("%.1f s: %d of %d served; half/90%%/all: wait %s ms, floor %s ms",
				slot.OffsetSeconds, slot.ServedPairCount, slot.PairCount, slot.Wait, slot.Floor)
			p.drawRectangle(left, right, p.computeY(slot.Wait.Max), p.bottom, color, tooltip)
			p.drawRectangle(left, right, p.computeY(slot.Wait.P50), p.bottom, medianColor, tooltip)
		}
		if slot.Floor.Max == 0 {
			medianFloors.addGap()
			lastFloors.addGap()
			continue
		}
		for _, x := range []float64{left, right} {
			medianFloors.addPoint(x, p.computeY(slot.Floor.P50))
			lastFloors.addPoint(x, p.computeY(slot.Floor.Max))
		}
	}
	for _, entry := range [][2]string{{lateColor, "last member, late"}, {lastColor, "last member"}, {medianColor, "median member"}} {
		y := p.addLegend(entry[1])
		p.drawRectangle(legendLeft, legendLeft+20, y-5, y+5, entry[0], entry[1])
	}
	p.drawSeries(&lastFloors, "floor, last member", style{color: floorColor})
	p.drawSeries(&medianFloors, "floor, median member", style{color: "#f6c945"})
	if timeline.PeriodMillis <= p.highMillis {
		var period path
		period.addPoint(plotLeft, p.computeY(timeline.PeriodMillis))
		period.addPoint(plotRight, p.computeY(timeline.PeriodMillis))
		p.drawSeries(&period, "end of the slot", style{color: "#b91c1c", isDashed: true})
	}
}

func drawSteps(p *panel, timeline *check.Timeline, phases []check.Phase) {
	p.highMillis = 1
	for _, batch := range timeline.Batches {
		for _, millis := range batch.StepMillis {
			p.lowMillis, p.highMillis = min(p.lowMillis, 1.05*millis), max(p.highMillis, 1.05*millis)
		}
	}
	limit := max(maxPeriodCount*timeline.PeriodMillis, 1)
	p.lowMillis, p.highMillis = max(p.lowMillis, -limit), min(p.highMillis, limit)
	p.drawAxes()
	for _, phase := range slices.Backward(phases) {
		var series path
		for _, batch := range timeline.Batches {
			if millis, isTraced := batch.StepMillis[phase.Step]; isTraced {
				series.addPoint(p.computeX(batch.OffsetSeconds+timeline.PeriodMillis/2000), p.computeY(millis))
			} else {
				series.addGap()
			}
		}
		p.drawSeries(&series, phase.Step, style{color: stepColors[p.legendCount%len(stepColors)]})
	}
}

// drawFaults gives each kind a row, and returns the lower edge of the last.
func drawFaults(c *canvas, top float64, faults []check.FaultSpan) (bottom float64) {
	if len(faults) == 0 {
		c.drawHeading(top, "No fault in the timeline")
		return top
	}
	c.drawHeading(top, "Faults")
	bottom = top + 6
	for index, fault := range faults {
		if index == 0 || fault.Kind != faults[index-1].Kind {
			bottom += faultRowHeight
			c.drawText(plotLeft-6, bottom-4, "end", fault.Kind)
			c.drawLine(plotLeft, bottom-8, plotRight, bottom-8, style{color: gridColor})
			c.drawText(legendLeft, bottom-4, "start", fmt.Sprintf("most members in a bar: %d", findMaxMemberCount(faults, fault.Kind)))
		}
		tooltip := fmt.Sprintf("%s at %d members from %.2f s to %.2f s", fault.Kind, fault.MemberCount, fault.BeginSeconds, fault.EndSeconds)
		c.drawRectangle(c.computeX(fault.BeginSeconds), c.computeX(fault.EndSeconds), bottom-14, bottom-2, faultColor, tooltip)
	}
	return bottom
}

func findMaxMemberCount(faults []check.FaultSpan, kind string) (memberCount int) {
	for _, fault := range faults {
		if fault.Kind == kind {
			memberCount = max(memberCount, fault.MemberCount)
		}
	}
	return memberCount
}
