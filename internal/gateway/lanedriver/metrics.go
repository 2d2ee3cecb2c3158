package lanedriver

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "laketon_gateway_"

// The ways in which a chunk arrives.
const (
	sourceOwn      = "own"
	sourceWhole    = "whole"
	sourceCoded    = "coded"
	sourceRepaired = "repaired"
)

type metrics struct {
	chunks            *prometheus.CounterVec
	dispersalDuration prometheus.Histogram
}

func newMetrics(registry *prometheus.Registry) metrics {
	factory := promauto.With(registry)
	return metrics{
		chunks: factory.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "chunks_total", Help: "Stored chunks."}, []string{"source"}),
		dispersalDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "dispersal_duration_seconds", Help: "Time from a cut of this member until enough storers have signed it.",
		}),
	}
}

func (driver *Driver) registerGauges() {
	addGauge := func(name, help string, getValue func() int) {
		options := prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}
		promauto.With(driver.Metrics.Registry).NewGaugeFunc(options, func() float64 { return float64(getValue()) })
	}
	addGauge("mesh_peers", "Other members' gateways to which both connections for lanes are open.", driver.mesh.CountConnectedPeers)
	addGauge("chunk_bytes", "Size of the stored chunks, which are undelivered or were delivered recently.", func() int {
		if chunks := driver.chunks.Load(); chunks != nil {
			return chunks.GetStoredSize()
		}
		return 0
	})
}
