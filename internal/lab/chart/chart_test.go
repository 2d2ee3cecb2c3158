package chart_test

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/chart"
	"laketon.example/laketon/internal/lab/check"
)

type rectangle struct {
	X      float64 `xml:"x,attr"`
	Height string  `xml:"height,attr"`
	Fill   string  `xml:"fill,attr"`
	Title  string  `xml:"title"`
}

type document struct {
	Texts      []string    `xml:"text"`
	Rectangles []rectangle `xml:"rect"`
}

func drawReport(t *testing.T, report *check.Report) (parsed document) {
	content := chart.DrawReport(report)
	require.NotRegexp(t, `NaN|Inf|%!`, string(content))
	require.NoError(t, xml.Unmarshal(content, &parsed))
	return parsed
}

func (d document) selectRectangles(titlePrefix string) (selected []rectangle) {
	for _, candidate := range d.Rectangles {
		if strings.HasPrefix(candidate.Title, titlePrefix) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

func TestChartShowsLateSlotAboveItsFault(t *testing.T) {
	report := &check.Report{Name: `<script>&`, Timeline: check.Timeline{
		DurationSeconds: 1, PeriodMillis: 500,
		Slots: []check.SlotFigure{
			{PairCount: 4, ServedPairCount: 4, Wait: check.Quantiles{P50: 100, Max: 500}, Floor: check.Quantiles{P50: 50, Max: 60}},
			{OffsetSeconds: 0.5, PairCount: 4, ServedPairCount: 3, Wait: check.Quantiles{P50: 100, Max: 9000}},
		},
		Batches: []check.BatchFigure{{StepMillis: map[string]float64{"anchor": -200}}},
		Faults:  []check.FaultSpan{{Kind: "paused", BeginSeconds: 0.5, EndSeconds: 1, MemberCount: 1}},
	}}
	report.Figures.Phases.Steps = []check.Phase{{Step: "anchor"}}
	parsed := drawReport(t, report)
	require.Subset(t, parsed.Texts, []string{"<script>&: 0 members, 0 of them Byzantine", "floor, last member", "anchor", "paused"})
	timely, late := parsed.selectRectangles("0.0 s")[0], parsed.selectRectangles("0.5 s")[0]
	require.Equal(t, []string{"65.0", "260.0"}, []string{timely.Height, late.Height}, "the axis ends at four periods")
	require.Equal(t, parsed.selectRectangles("last member, late")[0].Fill, late.Fill)
	require.NotEqual(t, timely.Fill, late.Fill)
	require.InDelta(t, late.X, parsed.selectRectangles("paused")[0].X, 0)
}

func TestChartOfEmptyReportIsValid(t *testing.T) {
	require.Contains(t, drawReport(t, new(check.Report)).Texts, "No fault in the timeline")
}

func TestChartReplacesOnlyChart(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "report.svg"), chart.DrawReport(new(check.Report))
	require.NoError(t, chart.Output.WriteFile(path, content))
	require.NoError(t, chart.Output.WriteFile(path, content))
	require.NoError(t, os.WriteFile(path, []byte(`<svg xmlns="http://www.w3.org/2000/svg"/>`), 0o600))
	require.ErrorContains(t, chart.Output.WriteFile(path, content), "is no chart")
}
