package chart

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"strings"
)

// The layout, in pixels.
const (
	width                  = 1200
	plotLeft, plotRight    = 130, 1010
	legendLeft, legendStep = plotRight + 14, 18
	gridColor, textColor   = "#dddddd", "#222222"
)

// canvas collects SVG elements. Its horizontal axis runs from 0 to durationSeconds.
type canvas struct {
	bytes.Buffer
	durationSeconds float64
}

func (c *canvas) computeX(seconds float64) float64 {
	return plotLeft + (plotRight-plotLeft)*min(max(seconds/c.durationSeconds, 0), 1)
}

// drawText escapes text. anchor is start, middle or end.
func (c *canvas) drawText(x, y float64, anchor, text string) {
	fmt.Fprintf(&c.Buffer, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, html.EscapeString(text))
}

func (c *canvas) drawHeading(y float64, text string) {
	fmt.Fprintf(&c.Buffer, `<text x="%d" y="%.1f" font-size="14" font-weight="bold">%s</text>`+"\n", plotLeft, y, html.EscapeString(text))
}

// drawRectangle draws at least half a pixel of width. A browser shows tooltip under the pointer.
func (c *canvas) drawRectangle(left, right, top, bottom float64, color, tooltip string) {
	fmt.Fprintf(&c.Buffer, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"><title>%s</title></rect>`+"\n",
		left, top, max(right-left, 0.5), bottom-top, color, html.EscapeString(tooltip))
}

// style is the appearance of a line.
type style struct {
	color    string
	isDashed bool
}

// path is the attribute d of an SVG path.
type path struct {
	strings.Builder
	isOpen bool
}

func (p *path) addPoint(x, y float64) {
	command := 'M'
	if p.isOpen {
		command = 'L'
	}
	fmt.Fprintf(&p.Builder, "%c%.1f %.1f", command, x, y)
	p.isOpen = true
}

// addGap makes the next point begin a new line.
func (p *path) addGap() { p.isOpen = false }

func (c *canvas) drawPath(p *path, appearance style) {
	dashes := "none"
	if appearance.isDashed {
		dashes = "5 3"
	}
	fmt.Fprintf(&c.Buffer, `<path d="%s" fill="none" stroke="%s" stroke-width="1.2" stroke-dasharray="%s"/>`+"\n",
		p.String(), appearance.color, dashes)
}

func (c *canvas) drawLine(x1, y1, x2, y2 float64, appearance style) {
	var line path
	line.addPoint(x1, y1)
	line.addPoint(x2, y2)
	c.drawPath(&line, appearance)
}

// computeTickStep returns 1, 2 or 5 times a power of ten, such that extent has at most maxTickCount steps.
func computeTickStep(extent, maxTickCount float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(extent/maxTickCount)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power*maxTickCount >= extent {
			return factor * power
		}
	}
	return 10 * power
}

// panel is a plot whose vertical axis runs from lowMillis to highMillis. It draws other values at its edges.
type panel struct {
	*canvas
	top, bottom, lowMillis, highMillis float64
	legendCount                        int
}

func (p *panel) computeY(millis float64) float64 {
	return p.bottom - (p.bottom-p.top)*min(max((millis-p.lowMillis)/(p.highMillis-p.lowMillis), 0), 1)
}

func (p *panel) drawAxes() {
	step := computeTickStep(p.highMillis-p.lowMillis, 12)
	for index := int(math.Ceil(p.lowMillis / step)); float64(index)*step <= p.highMillis; index++ {
		millis := float64(index) * step
		y := p.computeY(millis)
		p.drawLine(plotLeft, y, plotRight, y, style{color: gridColor})
		p.drawText(plotLeft-6, y+4, "end", fmt.Sprintf("%.6g ms", millis))
	}
	step = computeTickStep(p.durationSeconds, 12)
	for index := 0.0; index*step <= p.durationSeconds; index++ {
		x := p.computeX(index * step)
		p.drawLine(x, p.top, x, p.bottom, style{color: gridColor})
		p.drawText(x, p.bottom+15, "middle", fmt.Sprintf("%.6g s", index*step))
	}
}

// addLegend returns the vertical middle of a new entry, whose sample the caller draws.
func (p *panel) addLegend(label string) (y float64) {
	y = p.top + 8 + float64(legendStep*p.legendCount)
	p.legendCount++
	p.drawText(legendLeft+26, y+4, "start", label)
	return y
}

func (p *panel) drawSeries(series *path, label string, appearance style) {
	if series.Len() > 0 {
		p.drawPath(series, appearance)
		y := p.addLegend(label)
		p.drawLine(legendLeft, y, legendLeft+20, y, appearance)
	}
}
