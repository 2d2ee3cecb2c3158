package observer

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"laketon.example/laketon/internal/channels"
)

// computeLag returns the number of batches by which the source is behind the store.
func (s *source) computeLag() uint64 {
	latestBatch := s.store.getLatestBatch()
	return latestBatch - min(latestBatch, s.latestBatch.Load())
}

// runLagReports logs each source that falls behind or catches up, until ctx ends.
func runLagReports(ctx context.Context, destination *store, sources []*source) {
	isReported := make([]bool, len(sources))
	for channels.WaitForDelay(ctx, maxLagPeriodCount*destination.getParameters().GetPeriod()) {
		for index, s := range sources {
			switch lag := s.computeLag(); {
			case lag > maxLagPeriodCount && !isReported[index]:
				isReported[index] = true
				s.logger.Warn("source lags", "batch_count", lag)
			case lag <= 1 && isReported[index]:
				isReported[index] = false
				s.logger.Info("source has caught up")
			}
		}
	}
}

func newRegistry(destination *store, sources []*source) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(destination.stateFiles.ListMetrics()...)
	factory := promauto.With(registry)
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(getValue()) })
	}
	addCounter := func(name, help string, labels prometheus.Labels, getValue func() uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(getValue()) })
	}
	addGauge("laketon_observer_batch", "The latest verified batch.", nil, destination.getLatestBatch)
	addGauge("laketon_observer_missing_batches", "Batches, handovers and proofs of convictions that the backup lacks.", nil, destination.countMissing)
	addGauge("laketon_observer_forked", "1 once two valid certificates have contradicted each other.", nil, func() uint64 {
		if destination.isForked.Load() {
			return 1
		}
		return 0
	})
	for _, s := range sources {
		labels := prometheus.Labels{"source": s.client.GetFirstNodeURL()}
		addGauge("laketon_observer_source_lag_batches", "Batches by which a source is behind the observer.", labels, s.computeLag)
		addCounter("laketon_observer_source_invalid_answers_total", "Answers of a source that failed verification.", labels, s.invalidAnswerCount.Load)
		addCounter("laketon_observer_source_failures_total", "Requests that a source refused or left unanswered.", labels, s.failureCount.Load)
	}
	return registry
}
