package api

import (
	"net/http"

	"laketon.example/laketon/internal/explain"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// TraceSource holds a node's traces. It is called concurrently.
type TraceSource interface {
	// FindTrace returns nil if the node has no trace of batch.
	FindTrace(batch uint64) *explain.Trace
	// ListLateBatches returns the latest first.
	ListLateBatches() []explain.Summary
}

// AddTraceRoutes serves source. It must be called before Serve.
func (server *Server) AddTraceRoutes(source TraceSource) {
	server.addRoutes("/v1/traces", routes{http.MethodGet: func(response http.ResponseWriter, request *http.Request) error {
		_, err := parseQuery(request)
		if err == nil {
			server.writeJSON(response, encodeLine(map[string]any{"late_batches": source.ListLateBatches()}))
		}
		return err
	}})
	server.addRoutes("/v1/traces/{batch}", routes{http.MethodGet: func(response http.ResponseWriter, request *http.Request) error {
		batch, err := parseBatch(request)
		if err == nil {
			_, err = parseQuery(request)
		}
		if err != nil {
			return err
		}
		trace := source.FindTrace(batch)
		if trace == nil {
			return newProblem(document.ProblemTraceNotFound, "batch=%d has no trace here, expected a late or recent batch in which this node took part", batch)
		}
		server.writeJSON(response, encodeLine(struct {
			*explain.Trace
			Explanation []explain.Line `json:"explanation"`
		}{trace, server.explainTrace(trace)}))
		return nil
	}})
}

func (server *Server) findCertificate(batch uint64) *protocol.LeaderCertificate {
	if record, err := server.config.Feed.GetRecord(batch); err == nil && record != nil {
		return record.Certificate
	}
	return nil
}

// explainTrace returns no line if the archive lacks the previous batch.
func (server *Server) explainTrace(trace *explain.Trace) []explain.Line {
	lines := []explain.Line{}
	if parent := server.findCertificate(trace.Batch - 1); parent != nil || trace.Batch == 1 {
		if subject, err := explain.NewSubject(server.config.Trust, parent, server.findCertificate(trace.Batch)); err == nil {
			lines = subject.CombineTraces(trace).ListLines()
		}
	}
	return lines
}
