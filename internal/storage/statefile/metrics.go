package statefile

import "github.com/prometheus/client_golang/prometheus"

// ListMetrics returns the collectors of CountLosses and CountUnrestored.
func (monitor *Monitor) ListMetrics() []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "laketon_state_file_losses_total", Help: "State files that another program has deleted, replaced or truncated.",
		}, func() float64 { return float64(monitor.CountLosses()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "laketon_unrestored_state_files", Help: "Lost state files that this process has failed to write again.",
		}, func() float64 { return float64(monitor.CountUnrestored()) }),
	}
}
