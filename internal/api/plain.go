package api

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"laketon.example/laketon/internal/api/budget"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const timePath, stampsPath = "/v1/time", "/v1/stamps"

// maxResponseHeadSize is that of the longest result of appendResponseHead.
const maxResponseHeadSize = 256

// servePlainRequest answers time and stamp requests without net/http, as their handlers would.
func (server *Server) servePlainRequest(ctx context.Context, request budget.PlainRequest) (isServed bool) {
	connection := budget.GetConnection(ctx)
	summary := requestSummary{remoteAddress: connection.GetRemoteAddress()}
	switch {
	case server.isStatusOnly || getRouteScope(ctx).omitsPublic:
		return false
	case string(request.Route) == "GET "+timePath && len(request.Body) == 0:
		summary.method, summary.path = http.MethodGet, timePath
	case string(request.Route) == "POST "+stampsPath:
		summary.method, summary.path = http.MethodPost, stampsPath
	default:
		return false
	}
	var outcome requestOutcome
	defer server.recorder.routes[summary.path].recordRequest(summary, &outcome, time.Now())
	if err := server.sendPlainReceipts(ctx, request, summary); err != nil {
		problem := server.encodeError(err)
		outcome.problem = problem.Problem
		// A connection of the reserve has just had the turn of its accept, and must end soon.
		if !request.IsLast {
			server.stampAdmission.refusalQueue.getValue(ctx).waitForTurn(1)
		}
		buffer := responseBuffers.Get().(*[]byte)
		defer responseBuffers.Put(buffer)
		*buffer = append(appendResponseHead((*buffer)[:0], problem.Status, document.ProblemMediaType, len(problem.line), request.IsLast), problem.line...)
		connection.WritePlainResponse(*buffer)
	}
	return true
}

// sendPlainReceipts sends nothing if it returns an error.
func (server *Server) sendPlainReceipts(ctx context.Context, request budget.PlainRequest, summary requestSummary) error {
	if request.IsLast {
		server.scheduler.notifyOverload()
		return errConnectionsExhausted
	}
	admitted, err := server.admitStampRequest(ctx, summary.remoteAddress)
	if err != nil {
		return err
	}
	defer admitted.lease.Release()
	var leaves []protocol.StampLeaf
	if summary.path == timePath {
		leaves, err = server.parseTimeQuery(&admitted, string(request.Query))
	} else {
		_, err = server.parseStampQuery(&admitted, string(request.Query))
		if err == nil {
			leaves, err = server.parseStampBody(admitted, request.Body)
		}
	}
	if err != nil {
		return err
	}
	return server.sendReceipts(admitted, leaves, func(body *[]byte) error {
		connection, size := budget.GetConnection(ctx), len(*body)
		if !connection.ReserveOutput(size) {
			return errMemoryExhausted
		}
		defer connection.ReleaseOutput(size)
		*body = slices.Insert(*body, 0, appendResponseHead(make([]byte, 0, maxResponseHeadSize), http.StatusOK, "application/json", size, false)...)
		connection.WritePlainResponse(*body)
		return nil
	})
}

// appendResponseHead appends the status line and the headers that ServeHTTP and writeResponse produce.
func appendResponseHead(head []byte, status int, contentType string, contentLength int, closesConnection bool) []byte {
	head = strconv.AppendInt(append(head, "HTTP/1.1 "...), int64(status), 10)
	head = append(append(head, ' '), http.StatusText(status)...)
	head = time.Now().UTC().AppendFormat(append(head, "\r\nDate: "...), http.TimeFormat)
	head = append(append(head, "\r\nCache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\nContent-Type: "...), contentType...)
	head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), int64(contentLength), 10)
	if status == http.StatusServiceUnavailable {
		head = append(head, "\r\nRetry-After: 1"...)
	}
	if closesConnection {
		head = append(head, "\r\nConnection: close"...)
	}
	return append(head, "\r\n\r\n"...)
}
