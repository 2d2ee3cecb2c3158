package api

import (
	"bytes"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"laketon.example/laketon/internal/fairshare"
)

// maxScrapeCount limits concurrent scrapes, which block while a disk does not respond.
const maxScrapeCount = 4

// AddMetricsRoute adds the request metrics to registry, and serves that at /metrics. It must be called before Serve.
func (server *Server) AddMetricsRoute(registry *prometheus.Registry) {
	registry.MustRegister(server.recorder.counts, server.recorder.durations)
	exposition := promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError, DisableCompression: true})
	scrapes := newRequestLimit(maxScrapeCount, "concurrent scrapes")
	server.addRoutes("/metrics", routes{http.MethodGet: func(response http.ResponseWriter, request *http.Request) error {
		lease := scrapes.getValue(request.Context()).TryAcquire(request.Context(), fairshare.ParseCaller(request.RemoteAddr), 1)
		if lease == nil {
			return scrapes.refusal
		}
		// The lease ends before the first write, so a client that does not read holds none.
		buffered := bufferedResponse{ResponseWriter: response, status: http.StatusOK}
		exposition.ServeHTTP(&buffered, request)
		lease.Release()
		server.writeResponse(response, buffered.status, response.Header().Get("Content-Type"), bytes.Clone(buffered.body.Bytes()))
		return nil
	}})
}

// bufferedResponse passes on only the headers.
type bufferedResponse struct {
	http.ResponseWriter
	status int
	body   bytes.Buffer
}

func (response *bufferedResponse) WriteHeader(status int)         { response.status = status }
func (response *bufferedResponse) Write(data []byte) (int, error) { return response.body.Write(data) }
