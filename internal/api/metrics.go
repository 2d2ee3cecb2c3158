package api

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"laketon.example/laketon/internal/protocol/document"
)

// maxScrapeCount limits concurrent scrapes, which block while a disk does not respond.
const maxScrapeCount = 4

// AddMetricsRoute adds the request metrics to registry, and serves that at /metrics. It must be called before Serve.
func (server *Server) AddMetricsRoute(registry *prometheus.Registry) {
	registry.MustRegister(server.recorder.counts, server.recorder.durations)
	exposition := promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError, DisableCompression: true})
	scrapes := semaphore.NewWeighted(maxScrapeCount)
	server.addRoutes("/metrics", routes{http.MethodGet: func(response http.ResponseWriter, request *http.Request) error {
		if !scrapes.TryAcquire(1) {
			return newProblem(document.ProblemOverloaded, "%d scrapes are in progress, which is the limit", maxScrapeCount)
		}
		defer scrapes.Release(1)
		exposition.ServeHTTP(response, request)
		return nil
	}})
}
