package api

import (
	"io"
	"net/http"
	"time"

	"laketon.example/laketon/internal/fairshare"
	"laketon.example/laketon/internal/literal"
	"laketon.example/laketon/internal/protocol/document"
)

const maxObservationDownloadCount = 4

// ObservationWriter writes the node's own observations of the intervals that start at or after from, and before to. It is called concurrently.
type ObservationWriter func(output io.Writer, from, to time.Time)

// AddObservationRoute serves writeObservations. It must be called before Serve.
func (server *Server) AddObservationRoute(writeObservations ObservationWriter) {
	downloads := newRequestLimit(maxObservationDownloadCount, "downloads of observations")
	server.addRoutes("/v1/observations", routes{http.MethodGet: func(response http.ResponseWriter, request *http.Request) error {
		query, err := parseQuery(request, "from", "to")
		if err != nil {
			return err
		}
		bounds := map[string]time.Time{"to": time.Unix(1<<40, 0)}
		for name := range query {
			if bounds[name], err = literal.ParseQueryTime(query.Get(name)); err != nil {
				return newProblem(document.ProblemInvalidParameter, "%s=%.80q: %v", name, query.Get(name), err)
			}
		}
		lease := downloads.getValue(request.Context()).TryAcquire(request.Context(), fairshare.ParseCaller(request.RemoteAddr), 1)
		if lease == nil {
			return downloads.refusal
		}
		defer lease.Release()
		setStreamHeaders(response, "application/octet-stream")
		writeObservations(observationStream{server, response}, bounds["from"], bounds["to"])
		return nil
	}})
}

// observationStream applies the write timeout to each record.
type observationStream struct {
	server   *Server
	response http.ResponseWriter
}

func (stream observationStream) Write(record []byte) (int, error) {
	stream.server.resetWriteDeadline(stream.response)
	return stream.response.Write(record)
}
