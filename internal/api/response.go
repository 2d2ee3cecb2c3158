package api

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"laketon.example/laketon/internal/api/budget"
	"laketon.example/laketon/internal/protocol/document"
)

var problemTemplates = map[document.ProblemType]document.Problem{
	document.ProblemInvalidParameter: {Status: http.StatusBadRequest, Title: "Invalid parameter"},
	document.ProblemUnknownRoute:     {Status: http.StatusNotFound, Title: "Unknown route"},
	document.ProblemBatchNotFound:    {Status: http.StatusNotFound, Title: "Batch not found"},
	document.ProblemEvidenceNotFound: {Status: http.StatusNotFound, Title: "No proof against this member"},
	document.ProblemTraceNotFound:    {Status: http.StatusNotFound, Title: "No trace of this batch"},
	document.ProblemBatchPruned:      {Status: http.StatusGone, Title: "Batch is no longer retained"},
	document.ProblemMethodNotAllowed: {Status: http.StatusMethodNotAllowed, Title: "Method not allowed"},
	document.ProblemRequestTooLarge:  {Status: http.StatusRequestEntityTooLarge, Title: "Request too large"},
	document.ProblemInternal:         {Status: http.StatusInternalServerError, Title: "Internal error"},
	document.ProblemCatchingUp:       {Status: http.StatusServiceUnavailable, Title: "Node is catching up"},
	document.ProblemNotVoting:        {Status: http.StatusServiceUnavailable, Title: "Node is not voting"},
	document.ProblemForked:           {Status: http.StatusServiceUnavailable, Title: "Node has detected a fork"},
	document.ProblemNoQuorum:         {Status: http.StatusServiceUnavailable, Title: "No certificate in time"},
	document.ProblemNotIncluded:      {Status: http.StatusServiceUnavailable, Title: "No header included the request in time"},
	document.ProblemUnauthorized:     {Status: http.StatusUnauthorized, Title: "Bearer token required"},
	document.ProblemCleartextToken:   {Status: http.StatusForbidden, Title: "Bearer token requires TLS"},
	document.ProblemNotLeader:        {Status: http.StatusForbidden, Title: "Member is not the batch's leader"},
	document.ProblemSealConflict:     {Status: http.StatusConflict, Title: "Batch is sealed with another digest"},
	document.ProblemSealTooLate:      {Status: http.StatusGone, Title: "Too late to seal"},
	document.ProblemOverloaded:       {Status: http.StatusServiceUnavailable, Title: "Limit reached"},
	document.ProblemEntryNotFound:    {Status: http.StatusNotFound, Title: "Entry not found"},
	document.ProblemKeyConflict:      {Status: http.StatusConflict, Title: "Key is in use with other data"},
	document.ProblemKeyExpired:       {Status: http.StatusConflict, Title: "Key may no longer be remembered"},
	document.ProblemSuperseded:       {Status: http.StatusServiceUnavailable, Title: "Gateway is superseded"},
	document.ProblemMemberLeaving:    {Status: http.StatusGone, Title: "Member leaves the network"},

	document.ProblemNotFinal:           {Status: http.StatusServiceUnavailable, Title: "Entries are not final yet"},
	document.ProblemPredecessorUnknown: {Status: http.StatusServiceUnavailable, Title: "Predecessor is not queued"},
}

func newProblem(problemType document.ProblemType, format string, arguments ...any) *document.Problem {
	problem := problemTemplates[problemType]
	problem.Type, problem.Detail = problemType, fmt.Sprintf(format, arguments...)
	return &problem
}

// refusalError is a problem that is encoded once, because it is needed when the node is busiest.
type refusalError struct {
	*document.Problem
	line []byte
}

func newRefusal(format string, arguments ...any) *refusalError {
	problem := newProblem(document.ProblemOverloaded, format, arguments...)
	return &refusalError{problem, encodeLine(problem)}
}

func (refusal *refusalError) Unwrap() error { return refusal.Problem }

// encodeError returns the problem that err is. Any other error is logged and not disclosed.
func (server *Server) encodeError(err error) *refusalError {
	if refusal, isRefusal := errors.AsType[*refusalError](err); isRefusal {
		return refusal
	}
	problem, isProblem := errors.AsType[*document.Problem](err)
	if !isProblem {
		server.config.Logger.Error("HTTP request failed", "error", err)
		problem = newProblem(document.ProblemInternal, "the node's log has the cause")
	}
	return &refusalError{problem, encodeLine(problem)}
}

func (server *Server) writeError(response http.ResponseWriter, err error) {
	problem := server.encodeError(err)
	response.(*budgetedResponse).outcome.problem = problem.Problem
	if problem.Status == http.StatusServiceUnavailable {
		response.Header().Set("Retry-After", "1")
	}
	server.writeResponse(response, problem.Status, document.ProblemMediaType, problem.line)
}

func (server *Server) writeJSON(response http.ResponseWriter, body []byte) {
	server.writeResponse(response, http.StatusOK, "application/json", body)
}

func (server *Server) writeResponse(response http.ResponseWriter, status int, contentType string, body []byte) {
	connection := getConnection(response)
	if !connection.ReserveOutput(len(body)) {
		server.writeError(response, errMemoryExhausted)
		return
	}
	defer connection.ReleaseOutput(len(body))
	server.resetWriteDeadline(response)
	response.Header().Set("Content-Type", contentType)
	response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	response.WriteHeader(status)
	_, _ = response.Write(body) // After a failure, net/http closes the connection.
}

// budgetedResponse is the response that every handler gets.
type budgetedResponse struct {
	http.ResponseWriter
	connection *budget.Connection
	outcome    requestOutcome
}

func getConnection(response http.ResponseWriter) *budget.Connection {
	return response.(*budgetedResponse).connection
}

// Unwrap serves [http.ResponseController].
func (response *budgetedResponse) Unwrap() http.ResponseWriter { return response.ResponseWriter }

// Write divides data, because an HTTP/2 connection keeps a buffer of the size of its largest frame.
func (response *budgetedResponse) Write(data []byte) (writtenSize int, err error) {
	for part := range slices.Chunk(data, budget.MaxFrameSize) {
		size, err := response.ResponseWriter.Write(part)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// setStreamHeaders asks proxies to pass on each part of a response as it comes, without buffering or compressing it.
func setStreamHeaders(response http.ResponseWriter, contentType string) {
	response.Header().Set("Content-Type", contentType)
	response.Header().Set("Cache-Control", "no-store, no-transform")
	response.Header().Set("X-Accel-Buffering", "no")
}

func (server *Server) resetWriteDeadline(response http.ResponseWriter) {
	// If the connection is closed, the next write reports it.
	_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(server.config.Limits.WriteTimeout))
}

// extendWriteDeadline precedes a wait for at most duration. HTTP/2 resets a stream
// at its write deadline even if nothing is being written.
func (server *Server) extendWriteDeadline(response http.ResponseWriter, duration time.Duration) {
	if timeout := server.config.Limits.WriteTimeout; duration > timeout/2 {
		_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(duration + timeout))
	}
}

func encodeLine(value any) []byte { return append(document.Encode(value), '\n') }
