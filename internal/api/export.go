package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	maxExportCount = 4
	// exportByteRate limits all exports together, so that they leave the disk and the core to voting.
	exportByteRate  = 32 << 20
	exportBurstSize = 256 << 10
	// An export waits at most maxHandoverWait for the handover of its latest batch.
	maxHandoverWait, handoverPollInterval = 2 * time.Second, 5 * time.Millisecond
)

// exportLimits is shared by the exports of one server.
type exportLimits struct {
	streams requestLimit
	bytes   *rate.Limiter
}

func (server *Server) addExportRoute() {
	limits := exportLimits{newRequestLimit(maxExportCount, "concurrent exports"), rate.NewLimiter(exportByteRate, exportBurstSize)}
	server.addRoutes("/v1/export", routes{http.MethodGet: func(response http.ResponseWriter, request *http.Request) error {
		return server.handleExport(response, request, limits)
	}})
}

func parseExportRequest(request *http.Request) (parsed document.ExportRequest, err error) {
	query, err := parseQuery(request, "from", "to", "at", "checkpoint_batch")
	if err != nil {
		return parsed, err
	}
	for name, batch := range map[string]*uint64{"from": &parsed.FromBatch, "to": &parsed.ToBatch, "checkpoint_batch": &parsed.CheckpointBatch} {
		if query.Has(name) {
			if *batch, err = parseNumber(name, query.Get(name), 1); err != nil {
				return parsed, err
			}
		}
	}
	if !query.Has("at") {
		return parsed, nil
	}
	if query.Has("from") || query.Has("to") {
		return parsed, newProblem(document.ProblemInvalidParameter, "parameter at is combined with from or to, expected either an instant or a range")
	}
	parsed.InstantUnixMillis = new(int64)
	*parsed.InstantUnixMillis, err = parseInstant(query)
	return parsed, err
}

func (server *Server) handleExport(response http.ResponseWriter, request *http.Request, limits exportLimits) error {
	parsed, err := parseExportRequest(request)
	if err != nil {
		return err
	}
	status := server.awaitView(request.Context())
	if err := checkFork(status.NodeStatus); err != nil {
		return err
	}
	lease, err := limits.streams.acquireLease(request.Context(), request, 1)
	if err != nil {
		return err
	}
	defer lease.Release()
	// The latest batch is fixed first, so the handovers and evidence are at least as recent.
	source := audit.Source{History: server.config.Feed.GetExportHistory()}
	server.awaitHandover(lease.Context, source.History.GetLatestBatch())
	source.Handovers, source.Evidence = server.config.Trust.ListHandovers(), server.config.Accused.ListProofs()
	source.Parameters = server.config.Trust.GetLatestVerifier().MemberSet.Parameters
	if len(source.Handovers) == 0 {
		source.GenesisSetHash = server.config.Trust.GetVerifier(0).MemberSetHash
	}
	export, err := audit.PrepareExport(lease.Context, source, parsed)
	switch {
	case lease.Context.Err() != nil:
		panic(http.ErrAbortHandler)
	case errors.Is(err, audit.ErrInvalidRange) && status.mayAnswer():
		return newProblem(document.ProblemBatchNotFound, "%v", err)
	case errors.Is(err, audit.ErrInvalidRange):
		err = feed.ErrNotFetched
	}
	if err != nil {
		return server.buildErrorAnswer(feed.TranslateArchiveError(err), status, "the requested history").err
	}
	setStreamHeaders(response, "application/octet-stream")
	if request.Method == http.MethodHead {
		return nil
	}
	writer := &pacedWriter{ctx: lease.Context, server: server, response: response, limiter: limits.bytes, isCloseDelimited: !request.ProtoAtLeast(1, 1)}
	if err = export.WriteBundle(writer); err == nil {
		err = writer.finishBody()
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errDisconnected):
	case !writer.hasStarted:
		return server.buildErrorAnswer(feed.TranslateArchiveError(err), status, "the requested history").err
	default:
		server.config.Logger.Error("export failed", "error", err)
	}
	// Status 200 is sent. If the handler returned, net/http would end the body as if it were complete.
	panic(http.ErrAbortHandler)
}

// awaitHandover waits for the handover of batch, if that retires the latest member set. An observer fetches it only after the certificate.
func (server *Server) awaitHandover(ctx context.Context, batch uint64) {
	record := server.config.Feed.GetRecentRecord(batch)
	if record == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxHandoverWait)
	defer cancel()
	for header := &record.Certificate.Header; ; {
		latest := server.config.Trust.GetLatestVerifier()
		if header.MemberSetHash != latest.MemberSetHash || !latest.IsHandover(header) || !channels.WaitForDelay(ctx, handoverPollInterval) {
			return
		}
	}
}

// pacedWriter writes a long response at a limited rate, with a timeout for each part.
type pacedWriter struct {
	ctx        context.Context
	server     *Server
	response   http.ResponseWriter
	limiter    *rate.Limiter
	hasStarted bool
	// isCloseDelimited is set for HTTP/1.0, which nginx uses by default. Only a TCP reset marks such a body as incomplete.
	isCloseDelimited bool
}

func (writer *pacedWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, exportBurstSize) {
		if writer.limiter.WaitN(writer.ctx, len(part)) != nil {
			return 0, errDisconnected
		}
		if writer.isCloseDelimited && !writer.hasStarted && getConnection(writer.response).SetResetOnClose(true) != nil {
			return 0, errDisconnected
		}
		writer.hasStarted = true
		writer.server.resetWriteDeadline(writer.response)
		if _, err := writer.response.Write(part); err != nil {
			return 0, errDisconnected
		}
	}
	return len(data), nil
}

// finishBody follows the last Write of a complete body.
func (writer *pacedWriter) finishBody() error {
	if writer.isCloseDelimited && (http.NewResponseController(writer.response).Flush() != nil || getConnection(writer.response).SetResetOnClose(false) != nil) {
		return errDisconnected
	}
	return nil
}
