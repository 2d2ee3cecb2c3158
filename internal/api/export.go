package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/replica/archive"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
	"laketon.example/laketon/protocol/document"
)

const (
	maxExportCount = 4
	// exportByteRate limits all exports together, so that they leave the disk and the core to voting.
	exportByteRate  = 32 << 20
	exportBurstSize = 256 << 10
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
	status := server.config.GetStatus()
	if err := checkFork(status); err != nil {
		return err
	}
	lease, err := limits.streams.acquireLease(request.Context(), request, 1)
	if err != nil {
		return err
	}
	defer lease.Release()
	// The latest batch is fixed first, so the handovers and evidence are at least as recent.
	source := audit.Source{History: exportHistory{server.config.Archive, server.history, server.history.getLatestBatch()}}
	source.Handovers = server.config.Trust.ListHandovers()
	if source.Evidence, err = server.evidence.listProofs(); err != nil {
		return err
	}
	export, err := audit.PrepareExport(source, parsed)
	switch {
	case errors.Is(err, audit.ErrInvalidRange) && !status.IsCatchingUp:
		return newProblem(document.ProblemBatchNotFound, "%v", err)
	case errors.Is(err, audit.ErrInvalidRange):
		err = errNotFetched
	}
	if err != nil {
		return server.buildErrorAnswer(translateArchiveError(err), status, "the requested history").err
	}
	response.Header().Set("Content-Type", "application/octet-stream")
	if request.Method == http.MethodHead {
		return nil
	}
	// A bundle that fails here lacks its end record, so no reader accepts it.
	if err := export.WriteBundle(&pacedWriter{lease.Context, server, response, limits.bytes}); err != nil && !errors.Is(err, errDisconnected) {
		server.config.Logger.Error("export failed", "error", err)
	}
	return nil
}

// pacedWriter writes a long response at a limited rate, with a timeout for each part.
type pacedWriter struct {
	ctx      context.Context
	server   *Server
	response http.ResponseWriter
	limiter  *rate.Limiter
}

func (writer *pacedWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, exportBurstSize) {
		if writer.limiter.WaitN(writer.ctx, len(part)) != nil {
			return 0, errDisconnected
		}
		writer.server.resetWriteDeadline(writer.response)
		if _, err := writer.response.Write(part); err != nil {
			return 0, errDisconnected
		}
	}
	return len(data), nil
}

func (table *evidenceTable) listProofs() (proofs []*protocol.Evidence, err error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, id := range table.listAccusedLocked() {
		proof, err := table.proofs[id].getDocument()
		if err != nil {
			return nil, err
		}
		if !slices.Contains(proofs, proof.GetDecoded()) {
			proofs = append(proofs, proof.GetDecoded())
		}
	}
	return proofs, nil
}

// exportHistory adds the certificates that are still only in memory to the archive.
type exportHistory struct {
	Archive
	history     *history
	latestBatch uint64
}

func (h exportHistory) GetLatestBatch() uint64 { return h.latestBatch }

// findRecent returns the certificates in memory that end the range, and the batch before them.
func (h exportHistory) findRecent(from, to uint64) (lastArchived uint64, recent []*protocol.LeaderCertificate) {
	for ; to >= from; to-- {
		r := h.history.feed.getRecord(to)
		if r == nil {
			break
		}
		recent = append(recent, r.certificate)
	}
	slices.Reverse(recent)
	return to, recent
}

func (h exportHistory) CheckRange(from, to uint64) error {
	lastArchived, _ := h.findRecent(from, to)
	return h.Archive.CheckRange(from, lastArchived)
}

func (h exportHistory) ReadRange(from, to uint64, visit func(encoded []byte) error) error {
	lastArchived, recent := h.findRecent(from, to)
	err := h.Archive.ReadRange(from, lastArchived, visit)
	for index := 0; err == nil && index < len(recent); index++ {
		err = visit(codec.Encode(recent[index]))
	}
	return err
}

func (h exportHistory) FindByTime(timeUnixMillis int64) (*protocol.LeaderCertificate, error) {
	r, err := h.history.findByTime(timeUnixMillis)
	if errors.Is(err, errNotCertified) {
		return nil, fmt.Errorf("%w: %w", audit.ErrInvalidRange, err)
	} else if err != nil {
		return nil, err
	}
	return r.certificate, nil
}

// translateArchiveError returns the error of a history lookup for one of the archive.
func translateArchiveError(err error) error {
	switch {
	case errors.Is(err, archive.ErrPruned):
		return newProblem(document.ProblemBatchPruned, "%v; ask a member that keeps the whole history", err)
	case errors.Is(err, archive.ErrNotFound) || errors.Is(err, archive.ErrIncomplete):
		return errNotFetched
	}
	return err
}
