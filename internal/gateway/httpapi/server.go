// Package httpapi serves a gateway's HTTP API to the firm's applications.
package httpapi

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/fairshare"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/httpserve"
	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	// ioTimeout bounds the reading of a request, and each write of a response.
	ioTimeout   = 30 * time.Second
	idleTimeout = 2 * time.Minute
	// maxConnectionCount applies unless it exceeds a quarter of the open file limit. The rest is for peers and storage.
	maxConnectionCount = 2048
	maxScrapeCount     = 8
	// maxDrainedSize is the greatest part of a refused request's body that is read, in bytes.
	maxDrainedSize = 16 * document.MaxEntriesRequestSize
	// maxReadCount bounds the concurrent streams, and separately the proof requests.
	maxReadCount = 256
	// maxProofLoadCount bounds the proof requests that hold a batch and its tree, which they do only while they compute.
	maxProofLoadCount = 4
	maxHeaderSize     = 16 << 10
)

var problemTypes = map[error]document.ProblemType{
	queue.ErrKeyConflict:        document.ProblemKeyConflict,
	queue.ErrKeyExpired:         document.ProblemKeyExpired,
	queue.ErrFull:               document.ProblemOverloaded,
	queue.ErrUnknownPredecessor: document.ProblemPredecessorUnknown,
	queue.ErrNotPending:         document.ProblemNotFinal,
	core.ErrSuperseded:          document.ProblemSuperseded,
	core.ErrMemberLeaving:       document.ProblemMemberLeaving,
	core.ErrNoLane:              document.ProblemCatchingUp,
	core.ErrStopping:            document.ProblemCatchingUp,
	store.ErrDamaged:            document.ProblemCatchingUp,
	store.ErrPruned:             document.ProblemBatchPruned,
}

var stateProblems = map[string]document.ProblemType{
	document.GatewaySuperseded: document.ProblemSuperseded,
	document.GatewayLeaving:    document.ProblemMemberLeaving,
	document.GatewayLeft:       document.ProblemMemberLeaving,
}

type handler func(http.ResponseWriter, *http.Request) error

// Server is safe for concurrent use.
type Server struct {
	*core.Services
	// Entries is set before SetStartError receives nil.
	Entries EntryQueue
	// FetchProof gets a verified proof from a peer. It is set before SetStartError receives nil.
	FetchProof func(ctx context.Context, link entry.Link, index uint32) (*entry.Proof, error)

	token                                       string
	bodyMemory, streams, proofReads, proofLoads *semaphore.Weighted
	streamMemory                                streamMemory
	scrapes                                     *fairshare.Semaphore
	// waits admits half of connectionLimit, and posts counts the running POST requests.
	waits           *waitLimiter
	posts           *semaphore.Weighted
	connectionLimit int
	// startError is why the gateway has not started. Until it is nil, only the Metrics, Logger and Lifetime of Services are set.
	startError atomic.Pointer[error]
}

// NewServer returns a server that requires token, and answers catching-up until SetStartError receives nil.
func NewServer(services *core.Services, token string) *Server {
	server := &Server{
		Services: services, token: token, proofLoads: semaphore.NewWeighted(maxProofLoadCount), scrapes: fairshare.NewSemaphore(maxScrapeCount),
		bodyMemory: semaphore.NewWeighted(maxRequestMemory), streams: semaphore.NewWeighted(maxReadCount), proofReads: semaphore.NewWeighted(maxReadCount),
		posts: semaphore.NewWeighted(maxConnectionCount), connectionLimit: min(maxConnectionCount, descriptors.ReadLimit()/4),
	}
	server.waits = newWaitLimiter(server.connectionLimit / 2)
	server.SetStartError(errors.New("loading the data directory"))
	return server
}

// SetStartError records what the gateway is waiting for, or nil once all of its services are set.
func (server *Server) SetStartError(err error) { server.startError.Store(&err) }

func (server *Server) checkStarted() error {
	if err := *server.startError.Load(); err != nil {
		return api.NewProblem(document.ProblemCatchingUp, "gateway is starting: %v", err)
	}
	return nil
}

func (server *Server) checkReady() error {
	if err := server.checkStarted(); err != nil {
		return err
	}
	if state, reason := server.explainState(); reason != nil {
		return api.NewProblem(document.ProblemCatchingUp, "%v", reason)
	} else if state != document.GatewayReady {
		return api.NewProblem(stateProblems[state], "gateway has state=%s applied_batch=%d, expected %s", state, server.Batches.GetAppliedBatch(), document.GatewayReady)
	}
	return nil
}

// explainState returns the gateway's state, with the reason if that is catching-up.
func (server *Server) explainState() (state string, reason error) {
	for {
		// The state can change between the two calls.
		if state = server.GetState(); state != document.GatewayCatchingUp {
			return state, nil
		} else if reason = server.CheckProgress(); reason != nil {
			return state, reason
		}
	}
}

// checkQueueDecided returns nil once every run of an earlier process is decided. Before that, an old disk may call a final entry pending or unknown.
func (server *Server) checkQueueDecided() error {
	if err := server.checkStarted(); err != nil || server.HasPassedFence() || server.GetState() == document.GatewayLeft {
		return err
	}
	return api.NewProblem(document.ProblemCatchingUp, "gateway has applied_batch=%d, expected a batch from after its start", server.Batches.GetAppliedBatch())
}

// ServeRequests serves listener until ctx ends, which is no earlier than Lifetime. It then lets the waiting POST requests
// answer, closes listener and its connections, and waits for the handlers.
func (server *Server) ServeRequests(ctx context.Context, listener net.Listener) error {
	routes := http.NewServeMux()
	for pattern, handlers := range map[string]map[string]handler{
		"/v1/entries": {http.MethodPost: server.postEntries, http.MethodGet: server.getEntry},
		"/v1/queue":   {http.MethodGet: server.listQueue},
		"/v1/stream":  {http.MethodGet: server.streamEntries},
		"/v1/status":  {http.MethodGet: server.getStatus},
		"/v1/batches/{batch}/entries/{index}/proof": {http.MethodGet: server.getProof},
		"/healthz": {http.MethodGet: func(http.ResponseWriter, *http.Request) error { return nil }},
		"/readyz":  {http.MethodGet: func(http.ResponseWriter, *http.Request) error { return server.checkReady() }},
		"/metrics": {http.MethodGet: server.serveMetrics, http.MethodHead: server.serveMetrics},
		"/":        nil,
	} {
		routes.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			if err := server.dispatchRequest(handlers, response, request); err != nil && request.Context().Err() == nil {
				// A client that is still sending would see a reset connection instead of the refusal.
				if request.ContentLength <= maxDrainedSize {
					_, _ = io.CopyN(io.Discard, request.Body, maxDrainedSize)
				}
				server.writeError(response, err)
			} else if err != nil {
				panic(http.ErrAbortHandler) // A return would send 200 to a client that is still connected.
			}
		})
	}
	serveCtx, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServing()
	defer context.AfterFunc(ctx, func() {
		server.waitForPosts()
		stopServing()
	})()
	return httpserve.ServeUntilCanceled(serveCtx, listener, &http.Server{
		Handler: server.trackPosts(routes), ReadTimeout: ioTimeout, WriteTimeout: ioTimeout, IdleTimeout: idleTimeout,
		MaxHeaderBytes: maxHeaderSize,
		ConnState:      newConnectionLimiter(server.connectionLimit).updateState, ErrorLog: api.NewConnectionLog(server.Logger),
	})
}

// serveMetrics aborts the answer if another address needs its share of the concurrent scrapes.
func (server *Server) serveMetrics(response http.ResponseWriter, request *http.Request) error {
	abortAnswer := func() { _ = http.NewResponseController(response).SetWriteDeadline(time.Now()) }
	lease := server.scrapes.TryAcquireWithCallback(abortAnswer, fairshare.ParseCaller(request.RemoteAddr), 1)
	if lease == nil {
		return api.NewProblem(document.ProblemOverloaded, "this route has reached its limit of %d concurrent requests", maxScrapeCount)
	}
	defer lease.Release()
	promhttp.HandlerFor(server.Metrics.Registry, promhttp.HandlerOpts{}).ServeHTTP(response, request)
	return nil
}

func (server *Server) dispatchRequest(handlers map[string]handler, response http.ResponseWriter, request *http.Request) error {
	switch {
	case handlers == nil:
		return api.NewProblem(document.ProblemUnknownRoute, "%.200q is not a route of a gateway", request.URL.Path)
	case strings.HasPrefix(request.Pattern, "/v1/") && !api.HasToken(request, server.token):
		response.Header().Set("WWW-Authenticate", "Bearer")
		return api.NewProblem(document.ProblemUnauthorized, "expected the header \"Authorization: Bearer TOKEN\" with the content of the gateway's token file")
	case handlers[request.Method] == nil:
		allowed := strings.Join(slices.Sorted(maps.Keys(handlers)), ", ")
		response.Header().Set("Allow", allowed)
		return api.NewProblem(document.ProblemMethodNotAllowed, "method=%.20s, expected %s", request.Method, allowed)
	}
	return handlers[request.Method](response, request)
}

func (server *Server) writeError(response http.ResponseWriter, err error) {
	problem, _ := errors.AsType[*document.Problem](err)
	for cause, problemType := range problemTypes {
		if errors.Is(err, cause) {
			problem = api.NewProblem(problemType, "%v", err)
		}
	}
	if problem == nil {
		server.Logger.Error("HTTP request failed", "error", err)
		problem = api.NewProblem(document.ProblemInternal, "the gateway's log has the cause")
	}
	if problem.Status == http.StatusServiceUnavailable {
		response.Header().Set("Retry-After", "1")
	}
	server.Metrics.Refusals.WithLabelValues(strings.TrimPrefix(string(problem.Type), "urn:laketon:problem:")).Inc()
	writeResponse(response, problem.Status, document.ProblemMediaType, problem)
}

func writeJSON(response http.ResponseWriter, body any) error {
	writeResponse(response, http.StatusOK, "application/json", body)
	return nil
}

func writeResponse(response http.ResponseWriter, status int, contentType string, body any) {
	line := append(document.Encode(body), '\n')
	_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(ioTimeout))
	response.Header().Set("Content-Type", contentType)
	response.Header().Set("Content-Length", strconv.Itoa(len(line)))
	response.WriteHeader(status)
	_, _ = response.Write(line) // After a failure, net/http closes the connection.
}

func (server *Server) getStatus(response http.ResponseWriter, request *http.Request) error {
	if _, err := api.ParseQuery(request); err != nil {
		return err
	} else if err := server.checkStarted(); err != nil {
		return err
	}
	// The state comes first, so that a gateway that has caught up never reports an applied batch from before that.
	state, reason := server.explainState()
	queued := server.Queue.GetSnapshot()
	status := &document.GatewayStatus{
		State: state, Member: server.Member, AppliedBatch: server.Batches.GetAppliedBatch(), FirstBatch: server.Batches.GetFirstBatch(),
		KeyFloorBatch: queued.KeyFloorBatch, PendingCount: len(queued.Pending), PeerCount: server.Peers.CountPeers(),
	}
	if reason != nil {
		status.Reason = reason.Error()
	}
	return writeJSON(response, status)
}
