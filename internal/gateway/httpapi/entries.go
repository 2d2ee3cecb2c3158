package httpapi

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"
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
	releaseBody := sync.OnceFunc(body.releaseMemory)
	defer releaseBody()
	submission, err := parseEntries(body)
	if err := cmp.Or(err, server.checkFirstAttempt(submission.FirstAttemptBatch)); err != nil {
		return err
	}
	isAsync := api.HasPreference(request, document.PreferRespondAsync)
	if !isAsync || submission.After != "" {
		release, err := server.waits.admitRequest(len(submission.Entries))
		if err != nil {
			return err
		}
		defer release()
	}
	posted, queuedStatus := listPostedKeys(submission.Entries), server.getQueuedStatus()
	if err := server.queueEntries(request.Context(), body, submission); err != nil {
		return err
	} else if isAsync {
		return server.writeQueuedStates(response, posted, queuedStatus)
	}
	releaseBody() // The queue's limit covers the data from now on, and waits covers posted.
	states, err := server.waitForFinality(request.Context(), posted)
	if err != nil {
		return err
	}
	return writeJSON(response, &document.EntriesResponse{Entries: states})
}

// postedKey is what a request keeps of an entry while it waits.
type postedKey struct {
	key  string
	data queue.Fingerprint
}

func listPostedKeys(entries []entry.Entry) []postedKey {
	posted := make([]postedKey, len(entries))
	for index, added := range entries {
		posted[index] = postedKey{string(added.GetKey()), queue.ComputeFingerprint(added.GetData())}
	}
	return posted
}

// checkData fails if state is final with other data, which another gateway of the member can deliver while the key is pending here.
func (posted postedKey) checkData(state queue.KeyState) error {
	if state.Batch > 0 && state.Data != posted.data {
		return fmt.Errorf("%w: key=%q became final in batch=%d through another request; the other entries stay queued",
			queue.ErrKeyConflict, posted.key, state.Batch)
	}
	return nil
}

// writeQueuedStates answers a request that does not wait for finality.
func (server *Server) writeQueuedStates(response http.ResponseWriter, posted []postedKey, queuedStatus string) error {
	answer := &document.EntriesResponse{Entries: make([]document.EntryState, len(posted))}
	for index, expected := range posted {
		state, _ := server.Entries.FindKey(expected.key)
		if err := expected.checkData(state); err != nil {
			return err
		}
		answer.Entries[index] = buildEntryState(expected.key, state, queuedStatus)
	}
	response.Header().Set("Preference-Applied", document.PreferRespondAsync)
	writeResponse(response, http.StatusAccepted, "application/json", answer)
	return nil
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
func parseEntries(body *meteredBody) (submission queue.Submission, err error) {
	var posted document.EntriesRequest
	err = body.decodeRequest(&posted)
	switch problem, isProblem := errors.AsType[*document.Problem](err); {
	case isProblem:
		return submission, problem
	case errors.As(err, new(*http.MaxBytesError)):
		return submission, errBodyTooLarge
	case err != nil:
		return submission, api.NewProblem(document.ProblemInvalidParameter, `request body: %.400v; expected {"entries": [{"key": TEXT, "data": HEX}]}`, err)
	case len(posted.Entries) == 0:
		return submission, api.NewProblem(document.ProblemInvalidParameter, "entries is empty or missing, expected 1 to %d elements", document.MaxEntryCount)
	}
	if err := entry.Validate(posted.After, nil); err != nil && posted.After != "" {
		return submission, api.NewProblem(document.ProblemInvalidParameter, "after: %v", err)
	}
	if err := entry.Validate(posted.ID, nil); err != nil && posted.ID != "" {
		return submission, api.NewProblem(document.ProblemInvalidParameter, "id: %v", err)
	}
	submission = queue.Submission{FirstAttemptBatch: posted.FirstAttemptBatch, After: posted.After, ID: posted.ID}
	salts := make([]byte, entry.SaltSize*len(posted.Entries))
	_, _ = rand.Read(salts) // It never fails.
	for index, element := range posted.Entries {
		if err := entry.Validate(element.Key, element.Data); len(element.Data) > entry.MaxDataSize {
			return submission, api.NewProblem(document.ProblemRequestTooLarge, "entries[%d]: %v", index, err)
		} else if err != nil {
			return submission, api.NewProblem(document.ProblemInvalidParameter, "entries[%d]: %v", index, err)
		} else if element.Data == nil {
			return submission, api.NewProblem(document.ProblemInvalidParameter, "entries[%d]: data is null or missing, expected hex", index)
		}
		submission.Entries = append(submission.Entries, entry.New([entry.SaltSize]byte(salts[index*entry.SaltSize:]), element.Key, element.Data))
	}
	return submission, nil
}

// submitEntries is [EntryQueue.SubmitEntries]. The queue keeps submission after ctx has ended, so that keeps the memory of body.
func (server *Server) submitEntries(ctx context.Context, body *meteredBody, submission queue.Submission) error {
	var err error
	done := make(chan struct{})
	body.retainMemory()
	go func() {
		defer close(done)
		defer body.releaseMemory()
		err = server.Entries.SubmitEntries(server.Lifetime, submission)
	}()
	if !channels.WaitForSignal(ctx, done) {
		return fmt.Errorf("%w: %w", queue.ErrNotSynced, ctx.Err())
	}
	return err
}

// queueEntries returns nil once the entries of submission are pending or final, behind its predecessor.
func (server *Server) queueEntries(ctx context.Context, body *meteredBody, submission queue.Submission) error {
	if submission.After != "" {
		if err := server.waitForPredecessor(ctx, submission.After); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, queue.SyncTimeout)
	defer cancel()
	startTime, followsEarlierEntries := time.Now(), server.followsEarlierEntries()
	err := server.submitEntries(ctx, body, submission)
	if errors.Is(err, core.ErrMemberLeaving) && followsEarlierEntries {
		return api.NewProblem(document.ProblemCatchingUp, "%v here, but an earlier gateway of the member may still deliver it", err)
	} else if errors.Is(err, queue.ErrNotSynced) && server.Lifetime.Err() != nil {
		return core.ErrStopping
	} else if errors.Is(err, queue.ErrNotSynced) && !errors.Is(err, context.Canceled) {
		server.ReportFailure(core.OperationDisk, err)
		return api.NewProblem(document.ProblemOverloaded, "%v; repeat the request", err)
	} else if err == nil {
		server.Metrics.PostedEntries.Add(float64(len(submission.Entries)))
		server.Metrics.PostDuration.Observe(time.Since(startTime).Seconds())
	}
	return err
}

// followsEarlierEntries reports whether an earlier gateway of the member may have pending entries that can still become final.
func (server *Server) followsEarlierEntries() bool {
	if server.HasLanes || server.GetState() == document.GatewayLeft {
		return false
	}
	earlier, _ := server.Peers.FindEarlierDrainingGateway()
	return earlier != nil || server.HoldsRuns.Load()
}

// getQueuedStatus returns the status of each entry that is in the queue after this call.
func (server *Server) getQueuedStatus() string {
	if hasLeft := server.GetState() == document.GatewayLeft; hasLeft && server.HasLanes {
		return document.EntryUndecided // The last batches of its member set can deliver its chunks, and it does not learn their outcome.
	} else if hasLeft && !server.Queue.HasMissingEntries() {
		return document.EntryDropped
	} else if server.IsFormerMember() || !server.HasPassedFence() && server.IsStreamBlocked() {
		return document.EntryUndecided
	}
	return document.EntryPending
}

func buildEntryState(key string, state queue.KeyState, queuedStatus string) document.EntryState {
	if state.Batch == 0 {
		return document.EntryState{Key: key, Status: queuedStatus}
	}
	return document.EntryState{Key: key, Status: document.EntryFinal, Batch: new(state.Batch), Index: new(state.Index), Sequence: new(state.Sequence)}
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
	state, isKnown := server.Entries.FindKey(key)
	if queueErr != nil && (!isKnown || queuedStatus == document.EntryPending) {
		return queueErr
	} else if !isKnown {
		return api.NewProblem(document.ProblemEntryNotFound, "key=%q is neither pending nor final since key_floor_batch=%d", key, server.Queue.GetSnapshot().KeyFloorBatch)
	}
	return writeJSON(response, buildEntryState(key, state, queuedStatus))
}

// listQueue returns one page of the pending entries, in their order.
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
