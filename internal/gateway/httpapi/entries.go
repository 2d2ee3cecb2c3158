package httpapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/protocol/document"
)

// maxClientLead is the number of batches by which a client may know a later stream than this gateway's node.
const maxClientLead = 1200

func (server *Server) postEntries(response http.ResponseWriter, request *http.Request) error {
	if request.ContentLength > document.MaxEntriesRequestSize {
		return errBodyTooLarge
	} else if _, err := api.ParseQuery(request); err != nil {
		return err
	} else if err := server.checkStarted(); err != nil {
		return err
	} else if err := cmp.Or(server.checkAcceptsPosts(), server.checkQueueDecided()); err != nil {
		return err
	}
	body := newMeteredBody(http.MaxBytesReader(response, request.Body, document.MaxEntriesRequestSize), server.bodyMemory)
	defer body.releaseMemory()
	posted, entries, err := parseEntries(body)
	if err := cmp.Or(err, server.checkFirstAttempt(posted.FirstAttemptBatch)); err != nil {
		return err
	}
	queuedStatus := server.getQueuedStatus()
	positions, err := server.queueEntries(request.Context(), body, entries, posted.FirstAttemptBatch)
	if err != nil {
		return err
	}
	answer := &document.EntriesResponse{Entries: make([]document.EntryState, len(positions))}
	for index := range positions {
		answer.Entries[index] = buildEntryState(posted.Entries[index].Key, &positions[index], queuedStatus)
	}
	return writeJSON(response, answer)
}

// checkAcceptsPosts leaves a failing disk to the queue, which answers retries and finds the end of the failure.
func (server *Server) checkAcceptsPosts() error {
	if _, reason := server.explainState(); reason != nil && !errors.Is(reason, queue.ErrNotSynced) {
		return api.NewProblem(document.ProblemCatchingUp, "%v", reason)
	}
	return nil
}

var errBodyTooLarge = api.NewProblem(document.ProblemRequestTooLarge, "the body exceeds the limit of %d bytes", document.MaxEntriesRequestSize)

// checkFirstAttempt refuses a batch in the future, under which every retry would pass for a new key.
func (server *Server) checkFirstAttempt(batch *uint64) error {
	maxBatch := max(server.Batches.GetAppliedBatch(), server.Chain.GetLatestNumber()) + 1
	if batch == nil || *batch <= maxBatch {
		return nil
	}
	problemType := document.ProblemCatchingUp
	if *batch > maxBatch+maxClientLead {
		problemType = document.ProblemInvalidParameter
	}
	return api.NewProblem(problemType, "first_attempt_batch=%d, expected at most %d, the next batch", *batch, maxBatch)
}

// parseEntries decodes and validates body, and gives each entry a random salt. Its error is a problem.
func parseEntries(body *meteredBody) (posted document.EntriesRequest, entries []entry.Entry, err error) {
	err = body.decodeRequest(&posted)
	switch problem, isProblem := errors.AsType[*document.Problem](err); {
	case isProblem:
		return posted, nil, problem
	case errors.As(err, new(*http.MaxBytesError)):
		return posted, nil, errBodyTooLarge
	case err != nil:
		return posted, nil, api.NewProblem(document.ProblemInvalidParameter, `request body: %.400v; expected {"entries": [{"key": TEXT, "data": HEX}]}`, err)
	case len(posted.Entries) == 0:
		return posted, nil, api.NewProblem(document.ProblemInvalidParameter, "entries is empty or missing, expected 1 to %d elements", document.MaxEntryCount)
	}
	salts := make([]byte, entry.SaltSize*len(posted.Entries))
	_, _ = rand.Read(salts) // It never fails.
	for index, element := range posted.Entries {
		if err := entry.Validate(element.Key, element.Data); len(element.Data) > entry.MaxDataSize {
			return posted, nil, api.NewProblem(document.ProblemRequestTooLarge, "entries[%d]: %v", index, err)
		} else if err != nil {
			return posted, nil, api.NewProblem(document.ProblemInvalidParameter, "entries[%d]: %v", index, err)
		} else if element.Data == nil {
			return posted, nil, api.NewProblem(document.ProblemInvalidParameter, "entries[%d]: data is null or missing, expected hex", index)
		}
		entries = append(entries, entry.New([entry.SaltSize]byte(salts[index*entry.SaltSize:]), element.Key, element.Data))
	}
	return posted, entries, nil
}

// addEntries is [queue.Queue.AddEntries]. The queue keeps entries after ctx has ended, so they keep the memory of body.
func (server *Server) addEntries(ctx context.Context, body *meteredBody, entries []entry.Entry, firstAttemptBatch *uint64) ([]queue.Position, error) {
	var positions []queue.Position
	var err error
	done := make(chan struct{})
	body.retainMemory()
	go func() {
		defer body.releaseMemory()
		defer close(done)
		positions, err = server.Queue.AddEntries(server.Lifetime, entries, firstAttemptBatch)
	}()
	if !channels.WaitForSignal(ctx, done) {
		return nil, fmt.Errorf("%w: %w", queue.ErrNotSynced, ctx.Err())
	}
	return positions, err
}

func (server *Server) queueEntries(ctx context.Context, body *meteredBody, entries []entry.Entry, firstAttemptBatch *uint64) ([]queue.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, queue.SyncTimeout)
	defer cancel()
	startTime := time.Now()
	positions, err := server.addEntries(ctx, body, entries, firstAttemptBatch)
	if errors.Is(err, queue.ErrNotSynced) && !errors.Is(err, context.Canceled) {
		server.ReportFailure(core.OperationDisk, err)
		return nil, api.NewProblem(document.ProblemOverloaded, "%v; repeat the request", err)
	} else if err == nil {
		server.Metrics.PostedEntries.Add(float64(len(entries)))
		server.Metrics.PostDuration.Observe(time.Since(startTime).Seconds())
	}
	return positions, err
}

// getQueuedStatus returns the status of each entry that is in the queue after this call.
func (server *Server) getQueuedStatus() string {
	if server.GetState() == document.GatewayLeft && !server.Queue.HasMissingEntries() {
		return document.EntryDropped
	} else if server.IsFormerMember() || !server.HasPassedFence() && server.IsStreamBlocked() {
		return document.EntryUndecided
	}
	return document.EntryPending
}

func buildEntryState(key string, position *queue.Position, queuedStatus string) document.EntryState {
	if position.Batch == 0 {
		return document.EntryState{Key: key, Status: queuedStatus}
	}
	return document.EntryState{Key: key, Status: document.EntryFinal, Batch: &position.Batch, Index: &position.Index}
}

func (server *Server) getEntry(response http.ResponseWriter, request *http.Request) error {
	query, err := api.ParseQuery(request, "key")
	if err := cmp.Or(err, server.checkStarted()); err != nil {
		return err
	}
	key := query.Get("key")
	if err := entry.Validate(key, nil); err != nil {
		return api.NewProblem(document.ProblemInvalidParameter, "%v", err)
	}
	queueErr, queuedStatus := server.checkQueueDecided(), server.getQueuedStatus()
	position, isKnown := server.Queue.FindKey(key)
	if queueErr != nil && (!isKnown || queuedStatus == document.EntryPending) {
		return queueErr
	} else if !isKnown {
		return api.NewProblem(document.ProblemEntryNotFound, "key=%q is neither pending nor final since key_floor_batch=%d", key, server.Queue.GetSnapshot().KeyFloorBatch)
	}
	return writeJSON(response, buildEntryState(key, &position, queuedStatus))
}

// listQueue returns one page of the acknowledged entries that are not final, in their order.
func (server *Server) listQueue(response http.ResponseWriter, request *http.Request) error {
	var offset uint64
	query, err := api.ParseQuery(request, "offset")
	if err == nil && query.Has("offset") {
		offset, err = api.ParseNumber("offset", query.Get("offset"), 0)
	}
	if err := cmp.Or(err, server.checkStarted()); err != nil {
		return err
	}
	page := &document.QueuePage{Status: server.getQueuedStatus(), Entries: []document.PostedEntry{}}
	if err := server.checkQueueDecided(); err != nil && page.Status == document.EntryPending {
		return err
	}
	pending := server.Queue.GetSnapshot().Pending
	page.TotalCount, pending = len(pending), pending[min(offset, uint64(len(pending))):]
	var reservedSize int64
	for _, queued := range pending[:min(len(pending), document.MaxQueuePageCount)] {
		page.Entries = append(page.Entries, document.PostedEntry{Key: string(queued.GetKey()), Data: queued.GetData()})
		reservedSize += int64(memoryPerListedByte * len(queued))
	}
	if !server.bodyMemory.TryAcquire(reservedSize) {
		return errMemoryExhausted
	}
	defer server.bodyMemory.Release(reservedSize)
	return writeJSON(response, page)
}
