// Package api serves a node's HTTP API.
//
// It reads a replica and holds no key. Encoding, archive reads and socket
// writes happen on the goroutines of requests. A subscriber has no queue:
// it holds a batch number and reads shared state, so one that does not read
// costs a blocked goroutine until its write timeout, and nothing else.
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/api/budget"
	"laketon.example/laketon/internal/fairshare"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/feed/accused"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/stamp"
)

// NodeStatus is a node's report about itself.
type NodeStatus struct {
	State             document.State
	Reason            string
	Member            protocol.MemberID
	Round             uint64
	Batch             uint64
	Coordinator       protocol.MemberID
	PeerCount         int
	ClockOffsetMillis int64
	// IsCatchingUp means that batches after the node's latest may already exist.
	IsCatchingUp bool
	// MayLackDeliveredBatch means that the node has not caught up since its start, so an earlier process may have delivered later batches.
	MayLackDeliveredBatch bool
	// IsStale is the result of package freshness. Each change of it, or of IsDetached, wakes the readers of the feed.
	IsStale bool
	// IsDetached means that the node is stale, and would not serve the next batch even if one were certified. It ends streams and waits.
	IsDetached bool
	// IsIsolated means that a quorum can form without this node and the members that it hears from.
	IsIsolated bool
	// HasUnstoredProof means that a failing or slow disk keeps the node from serving a proof that it holds.
	HasUnstoredProof bool
	// IsForked stops all serving of certificates.
	IsForked bool
	// IsHistoryDisputed implies IsForked, and also stops the serving of handovers, because one of them may be forged.
	IsHistoryDisputed bool
	// LeaderlessReason is a snake_case code if the node reports Round as leaderless, and otherwise empty.
	LeaderlessReason string
}

// Config holds the dependencies of a Server.
type Config struct {
	Trust           *protocol.TrustStore
	GenesisDocument *document.Genesis
	Feed            *feed.Feed
	Accused         *accused.Table
	// GetStatus is called concurrently, for every request and by every
	// subscriber for every event. It must be as cheap as an atomic load.
	GetStatus func() NodeStatus
	// AddStatusCounts, if set, fills the fields of /v1/status that are too expensive for GetStatus. It is called concurrently.
	AddStatusCounts func(*document.Status)
	// RequestProvedAge is that of freshness.Tracker. If it is nil, no age is ever proved.
	RequestProvedAge func() (age time.Duration, isProved bool)
	// TLS is nil for clear text.
	TLS *tls.Config
	// AllowsCleartextToken admits an Authorization header without TLS from beyond loopback.
	AllowsCleartextToken bool
	// Stamps takes the leaves of time and stamp requests.
	Stamps *stamp.Pool
	// SignSeal returns this member's seal of batch once it is in the vote log. Its error is shown
	// to the client, and wraps [ErrSealConflict] or [ErrSealTooLate] if a retry cannot succeed.
	SignSeal func(ctx context.Context, batch uint64, digest protocol.Hash, availability *protocol.Availability) (protocol.SealClaim, error)
	// GetCredential is called concurrently. If it is nil, nobody is authorized.
	GetCredential func(Privilege) Credential
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	Limits Limits
}

// Server is the http.Handler of one node. All its methods are safe for concurrent use.
type Server struct {
	config          Config
	mux             *http.ServeMux
	getGenesisJSON  func() []byte
	subscribers     requestLimit
	broadcaster     broadcaster
	waitingRequests requestLimit
	stampAdmission  stampAdmission
	scheduler       scheduler
	recorder        requestRecorder
	// These are apart, so that a stream that has missed a few batches does not wait for those that replay history.
	memoryReplayQueues, archiveReplayQueues perListener[*fairQueue]
	// unroutedQueues are for the requests that reach no route.
	unroutedQueues perListener[*workQueue]
	// isStatusOnly means that there is neither a feed nor a stamp pool.
	isStatusOnly bool
}

// NewServer returns a server for config. It starts no goroutine.
func NewServer(config Config) *Server {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Limits = config.Limits.applyDefaults()
	if config.GetCredential == nil {
		config.GetCredential = func(Privilege) Credential { return Credential{} }
	}
	if config.RequestProvedAge == nil {
		config.RequestProvedAge = func() (time.Duration, bool) { return 0, false }
	}
	server := &Server{
		recorder:        newRequestRecorder(config.Logger),
		config:          config,
		mux:             http.NewServeMux(),
		getGenesisJSON:  sync.OnceValue(func() []byte { return document.EncodeIndented(config.GenesisDocument) }),
		subscribers:     newRequestLimit(config.Limits.MaxSubscribers, "event streams"),
		waitingRequests: newRequestLimit(config.Limits.MaxWaitingRequests, "waiting requests"),
		scheduler:       scheduler{notifyOverload: func() {}},
	}
	server.memoryReplayQueues, server.archiveReplayQueues = newPerListener(server.newFairQueue), newPerListener(server.newFairQueue)
	server.unroutedQueues = newPerListener(server.newWorkQueue)
	server.addRoutes("/v1/status", routes{http.MethodGet: server.handleStatus})
	server.addRoutes("/v1/batches", routes{http.MethodGet: server.handleBatchAt})
	server.addRoutes("/v1/batches/latest", routes{http.MethodGet: server.handleLatestBatch})
	server.addRoutes("/v1/batches/{batch}", routes{http.MethodGet: server.handleBatch})
	server.addRoutes("/v1/batches/{batch}/seal", routes{http.MethodGet: server.handleGetSeal, http.MethodPut: server.handlePutSeal})
	server.addStampRoutes()
	server.addExportRoute()
	server.addRoutes("/v1/rounds/{round}", routes{http.MethodGet: server.handleRound})
	server.addRoutes("/v1/events", routes{http.MethodGet: server.handleEvents})
	server.addRoutes("/v1/evidence", routes{http.MethodGet: server.handleEvidenceList})
	server.addRoutes("/v1/evidence/{member}", routes{http.MethodGet: server.handleEvidence})
	server.addRoutes("/v1/handovers", routes{http.MethodGet: server.handleHandovers})
	server.addRoutes("/v1/frontier", routes{http.MethodGet: server.handleFrontier})
	server.addRoutes("/v1/genesis", routes{http.MethodGet: server.handleGenesis})
	server.addRoutes("/healthz", routes{http.MethodGet: server.handleHealth})
	server.addRoutes("/readyz", routes{http.MethodGet: server.handleReadiness})
	server.addQueuedHandler("/", server.writeUnknownRoute)
	return server
}

func (server *Server) getParameters() protocol.Parameters {
	return server.config.Trust.GetLatestVerifier().MemberSet.Parameters
}

// handler either writes a response and returns nil, or writes nothing and returns an error.
type handler func(http.ResponseWriter, *http.Request) error

// routes holds the handlers of one path by method.
type routes map[string]handler

func (server *Server) addRoutes(pattern string, handlers routes) {
	if handleGet, exists := handlers[http.MethodGet]; exists {
		handlers[http.MethodHead] = handleGet
	}
	allowedMethods := strings.Join(slices.Sorted(maps.Keys(handlers)), ", ")
	server.addQueuedHandler(pattern, func(response http.ResponseWriter, request *http.Request) {
		var err error
		switch handle, isAllowed := handlers[request.Method]; {
		case !isAllowed:
			response.Header().Set("Allow", allowedMethods)
			err = newProblem(document.ProblemMethodNotAllowed, "method=%.20q, expected one of %s", request.Method, allowedMethods)
		case request.ContentLength != 0 && (request.Method == http.MethodGet || request.Method == http.MethodHead):
			err = newProblem(document.ProblemRequestTooLarge, "the request has a body, expected none with method %s", request.Method)
		default:
			err = handle(response, request)
		}
		if err != nil {
			server.writeError(response, err)
		}
	})
}

// addQueuedHandler gives pattern a queue of its own on each listener, so that a flood of requests delays no other route or listener.
func (server *Server) addQueuedHandler(pattern string, handle http.HandlerFunc) {
	queues, recorder := newPerListener(server.newWorkQueue), server.recorder.addRoute(pattern)
	server.mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
		defer recorder.recordRequest(requestSummary{request.Method, request.URL.Path, request.RemoteAddr}, &response.(*budgetedResponse).outcome, time.Now())
		queues.getValue(request.Context()).waitForTurn(1 + max(0, request.ContentLength)/bodySizePerCost)
		if err := server.checkTokenTransport(request); err != nil {
			server.writeError(response, err)
		} else if getRouteScope(request.Context()).omitsPattern(pattern) {
			server.writeError(response, newWrongListenerProblem(request))
		} else {
			handle(response, request)
		}
	})
}

func (server *Server) newWorkQueue() *workQueue { return &workQueue{scheduler: &server.scheduler} }

// SetOverloadHandler must be called before Serve. notify must not block. It is called
// while a queue of requests is long, or time and stamp requests are over a limit.
func (server *Server) SetOverloadHandler(notify func()) { server.scheduler.notifyOverload = notify }

// ServeHTTP implements http.Handler.
func (server *Server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	connection := budget.GetConnection(request.Context())
	if !connection.BeginHandler() {
		return
	}
	defer connection.EndHandler(request)
	response = &budgetedResponse{ResponseWriter: response, connection: connection}
	response.Header().Set("X-Content-Type-Options", "nosniff")
	response.Header().Set("Cache-Control", "no-store")
	size, _ := budget.MeasureHead(request)
	if size <= maxHeadSize && hasCleanPath(request) {
		server.mux.ServeHTTP(response, request)
		return
	}
	server.unroutedQueues.getValue(request.Context()).waitForTurn(1)
	switch {
	case size > maxHeadSize:
		http.Error(response, fmt.Sprintf("the request line and headers have %d bytes, expected at most %d", size, maxHeadSize), http.StatusRequestHeaderFieldsTooLarge)
	case len(request.RequestURI) > maxRedirectedTargetSize:
		server.writeUnknownRoute(response, request)
	default:
		server.mux.ServeHTTP(response, request)
	}
}

func (server *Server) writeUnknownRoute(response http.ResponseWriter, request *http.Request) {
	server.writeError(response, newProblem(document.ProblemUnknownRoute, "path=%.200q is not a route of this API", request.URL.Path))
}

// Serve answers requests on listener, which is plain TCP, until ctx ends, then closes listener and
// all connections and returns nil.
func (server *Server) Serve(ctx context.Context, listener net.Listener) error {
	return server.ServeListeners(ctx, Listeners{Public: listener})
}

// ServeListeners is [Server.Serve] for several listeners. They share Limits.MaxConnections.
func (server *Server) ServeListeners(ctx context.Context, listeners Listeners) error {
	pipe, err := openPollerPipe()
	if err != nil {
		listeners.CloseAll()
		return fmt.Errorf("serve HTTP on %s: %w", listeners.Public.Addr(), err)
	}
	defer pipe.closeFiles()
	server.scheduler.pipe.Store(pipe)
	defer server.recorder.refused.writeOmittedCount()
	defer server.recorder.unauthorized.writeOmittedCount()

	public := server.config.Limits
	private := Limits{
		MaxHeapSize: maxPrivateHeapSize, MaxSocketBufferSize: maxPrivateSocketBufferSize,
		MaxConnections: min(public.MaxConnections/4, maxPrivateConnectionCount), WriteTimeout: public.WriteTimeout,
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		if !server.isStatusOnly {
			server.runBroadcasts(ctx, pipe)
		}
		return nil
	})
	servePrivate := func(listener net.Listener, scope routeScope) {
		if listener != nil {
			public.MaxConnections -= private.MaxConnections
			group.Go(func() error { return server.serveScope(ctx, listener, scope, private) })
		}
	}
	servePrivate(listeners.Privileged, routeScope{listenerIndex: privilegedListenerIndex, omitsMetrics: listeners.Metrics != nil})
	servePrivate(listeners.Metrics, routeScope{listenerIndex: metricsListenerIndex, omitsPublic: true, omitsPrivileged: true})
	group.Go(func() error {
		return server.serveScope(ctx, listeners.Public, routeScope{listenerIndex: publicListenerIndex, omitsPrivileged: listeners.Privileged != nil, omitsMetrics: listeners.Metrics != nil}, public)
	})
	return group.Wait()
}

func (server *Server) serveScope(ctx context.Context, listener net.Listener, scope routeScope, limits Limits) error {
	defer func() { _ = listener.Close() }()
	ctx = context.WithValue(ctx, routeScopeKey{}, scope)
	acceptQueue, inputQueue, errorLog := server.newWorkQueue(), server.newWorkQueue(), NewConnectionLog(server.config.Logger)
	inputQueue.yieldsToBroadcasts = true
	handshakeQueue := server.newFairQueue()
	budgeted, err := budget.NewListener(ctx, listener, budget.Config{
		MaxHeapSize: limits.MaxHeapSize, MaxSocketBufferSize: limits.MaxSocketBufferSize, MaxConnections: limits.MaxConnections,
		TLS: server.buildTLSConfig(scope), ReadTimeout: readTimeout, WriteTimeout: limits.WriteTimeout, IdleTimeout: idleTimeout,
		ServePlainRequest: server.servePlainRequest, ErrorLog: errorLog,
		WaitToAccept: func() { acceptQueue.waitForTurn(1) },
		WaitToHandshake: func(ctx context.Context, caller fairshare.Caller) {
			handshakeQueue.waitForTurn(ctx, caller, handshakeCost)
		},
		WaitToParse: func(requestCount int) { inputQueue.waitForTurn(int64(requestCount)) },
	})
	if err != nil {
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	}
	// With HTTP/2, waiting requests share a connection.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	httpServer := &http.Server{
		Protocols:      &protocols,
		HTTP2:          &http.HTTP2Config{MaxConcurrentStreams: budget.MaxStreamCount, MaxReadFrameSize: budget.MaxFrameSize, WriteByteTimeout: limits.WriteTimeout},
		Handler:        server,
		ReadTimeout:    readTimeout,
		WriteTimeout:   server.config.Limits.WriteTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: budget.MaxParsedHeaderSize,
		ErrorLog:       errorLog,
		ConnContext:    budget.AttachConnection,
		// Only ServeHTTP releases the memory of an HTTP/1 request.
		DisableGeneralOptionsHandler: true,
	}
	budget.ReplaceHTTP2IdleTimer(httpServer)
	defer func() { _ = httpServer.Close() }()
	result := make(chan error, 1)
	go func() { result <- httpServer.Serve(budgeted) }()
	select {
	case err := <-result:
		return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	_ = httpServer.Shutdown(shutdownContext) // After the timeout, Close ends the remaining connections.
	budgeted.WaitForPlainRequests(shutdownContext)
	return nil
}
