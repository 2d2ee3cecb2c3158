package mesh

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type classMetrics struct {
	sentFrames, droppedFrames, sentBytes, receivedBytes, connections prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) (metrics [classCount]classMetrics) {
	for class := range classCount {
		newCounter := func(name, help string) prometheus.Counter {
			return promauto.With(registerer).NewCounter(prometheus.CounterOpts{
				Name: "laketon_gateway_mesh_" + name, Help: help, ConstLabels: prometheus.Labels{"class": class.String()},
			})
		}
		metrics[class] = classMetrics{
			sentFrames:    newCounter("sent_frames_total", "Frames written to peers."),
			droppedFrames: newCounter("dropped_frames_total", "Frames dropped from the queue of a slow or unreachable peer."),
			sentBytes:     newCounter("sent_bytes_total", "Bytes of the frames written to peers."),
			receivedBytes: newCounter("received_bytes_total", "Bytes of the frames read from peers."),
			connections:   newCounter("connections_total", "Outbound connections that were opened."),
		}
	}
	return metrics
}
