package core

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"laketon.example/laketon/internal/protocol/document"
)

const metricPrefix = "laketon_gateway_"

// Operation names what has failed, in the log and in a metric's label.
type Operation string

// The operations.
const (
	OperationNode    Operation = "node"
	OperationSend    Operation = "send"
	OperationLead    Operation = "lead"
	OperationStore   Operation = "store"
	OperationFetch   Operation = "fetch"
	OperationDisk    Operation = "disk"
	OperationRestore Operation = "restore"
	OperationReceive Operation = "receive"
)

// Metrics holds one gateway's Prometheus collectors.
type Metrics struct {
	Registry                          *prometheus.Registry
	PostedEntries, DeliveredEntries   prometheus.Counter
	Batches, Runs, Refusals, failures *prometheus.CounterVec
	PostDuration, LeadDuration        prometheus.Histogram
	ApplyDelay                        prometheus.Histogram
}

// NewMetrics returns the counters and histograms, in a new registry.
func NewMetrics() *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, labels)
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return promauto.With(registry).NewHistogram(prometheus.HistogramOpts{Name: metricPrefix + name, Help: help})
	}
	metrics := &Metrics{
		Registry:         registry,
		PostedEntries:    newCounters("posted_entries_total", "Entries acknowledged to this firm, repeats included.").WithLabelValues(),
		DeliveredEntries: newCounters("delivered_entries_total", "Entries of all firms added to the stream.").WithLabelValues(),
		Batches:          newCounters("batches_total", "Applied batches.", "status"),
		Runs:             newCounters("runs_total", "Runs sent to leaders.", "reply"),
		Refusals:         newCounters("refusals_total", "Refused API requests.", "problem"),
		failures:         newCounters("failures_total", "Failed attempts of an operation.", "operation"),
		PostDuration:     newHistogram("post_duration_seconds", "Time from a parsed POST until its entries are synced."),
		LeadDuration:     newHistogram("lead_duration_seconds", "Time from the certificate of a batch that this member leads until the node has its seal."),
		ApplyDelay:       newHistogram("apply_delay_seconds", "Time from learning that a batch is final until it is in the stream."),
	}
	for _, operation := range []Operation{
		OperationNode, OperationSend, OperationLead, OperationStore, OperationFetch, OperationDisk, OperationRestore, OperationReceive,
	} {
		metrics.failures.WithLabelValues(string(operation))
	}
	return metrics
}

// RegisterGauges adds the gauges that read services, whose fields are all set.
func (services *Services) RegisterGauges() {
	addGauge := func(name, help string, getValue func() uint64) {
		promauto.With(services.Metrics.Registry).NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("certified_batch", "Latest batch that the node has reported.", services.Chain.GetLatestNumber)
	addGauge("applied_batch", "Last batch in the stream.", services.Batches.GetAppliedBatch)
	addGauge("final_entries", "Entries of this firm in the stream since its admission.", func() uint64 { return services.Queue.GetSnapshot().Cursor })
	addGauge("pending_entries", "Acknowledged entries that are not final.", func() uint64 { return uint64(len(services.Queue.GetSnapshot().Pending)) })
	addGauge("pending_bytes", "Encoded size of the pending entries.", func() uint64 { return uint64(services.Queue.GetSnapshot().PendingSize) })
	addGauge("batch_limit_bytes", "Size up to which batches are expected to be sealed in time.", func() uint64 {
		return uint64(min(services.Congestion.GetControl().GetSizeLimit(), services.Chain.GetLatest().Parameters.GetMaxBatchBytes()))
	})
	addGauge("peers", "Other members' gateways with a connection.", func() uint64 { return uint64(services.Peers.CountPeers()) })
	addFlag := func(name, help string, isSet func() bool) {
		addGauge(name, help, func() uint64 {
			if isSet() {
				return 1
			}
			return 0
		})
	}
	addFlag("ready", "1 if the gateway accepts entries.", func() bool { return services.GetState() == document.GatewayReady })
	addFlag("superseded", "1 once a later gateway of this member has started.", services.IsSuperseded.Load)
	addFlag("leaving", "1 once a header has named a member set without this member.", func() bool { return services.LastRunBatch.Load() != nil })
}
