package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"laketon.example/laketon/internal/api/budget"
	"laketon.example/laketon/internal/fairshare"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/sse"
)

// heartbeatInterval is the period of the comment that an idle stream carries,
// so that proxies keep it open and a dead connection is detected.
const heartbeatInterval = 5 * time.Second

// coalescedSize is the size up to which a stream that is behind joins the events of several batches into one write.
const coalescedSize = 32 << 10

var heartbeatComment = []byte(":\n\n")

// errDisconnected reports a failed or timed-out write to a subscriber.
var errDisconnected = errors.New("subscriber is disconnected")

// HasPreference reports whether a Prefer header of request lists token.
func HasPreference(request *http.Request, token string) bool {
	preferences := strings.Split(strings.Join(request.Header.Values("Prefer"), ","), ",")
	return slices.ContainsFunc(preferences, func(preference string) bool { return strings.EqualFold(strings.TrimSpace(preference), token) })
}

// parseFirstBatch returns the batch at which the stream starts, or 0 for the
// next one. Last-Event-ID has priority, because a client that reconnects repeats its original URL.
func parseFirstBatch(request *http.Request) (uint64, error) {
	query, err := parseQuery(request, "from_batch")
	if err != nil {
		return 0, err
	}
	if lastEventID := request.Header.Get("Last-Event-ID"); lastEventID != "" {
		lastBatch, err := parseNumber("Last-Event-ID", lastEventID, 0)
		return lastBatch + 1, err
	}
	if query.Has("from_batch") {
		firstBatch, err := parseNumber("from_batch", query.Get("from_batch"), 0)
		return max(1, firstBatch), err
	}
	return 0, nil
}

// subscriber is the position of one event stream.
type subscriber struct {
	server     *Server
	response   http.ResponseWriter
	connection *budget.Connection
	caller     fairshare.Caller
	omitsSeals bool
	// wake is nil unless the stream belongs to the broadcaster, which guards broadcastIndex.
	wake           chan struct{}
	broadcastIndex int
	// heartbeatTimer is nil if wake is not.
	heartbeatTimer *time.Timer

	// mutex guards the output and the following fields. The stream's goroutine releases it only in waitForChange.
	mutex     sync.Mutex
	nextBatch uint64
	// silentTickCount counts the broadcaster's ticks since the last output.
	silentTickCount int
	// needsFlush is set while the connection holds the remainder of a broadcast.
	needsFlush bool
	// isAwaitingCatchUp is set while a stream without a start position must not
	// present the batches of a node that is catching up as new.
	isAwaitingCatchUp bool
	// claimSequence is that of the last claim sent.
	claimSequence uint64
	// claimedRound is the highest round that was sent as leaderless and not final.
	claimedRound uint64
	// isAwaitingGap is set while the next batch has not been fetched, although the node has later ones.
	isAwaitingGap bool
	// isReportedStale is set if the last status event was that of a stale node, or of such a wait.
	isReportedStale bool
	// retainedIndex is the index of the next retained event.
	retainedIndex int
}

func (server *Server) handleEvents(response http.ResponseWriter, request *http.Request) error {
	firstBatch, err := parseFirstBatch(request)
	if err != nil {
		return err
	}
	status := server.getView()
	if err := checkFork(status.NodeStatus); err != nil {
		return err
	}
	// A detached node still replays the batches that it holds.
	if status.IsDetached && (firstBatch == 0 || firstBatch > server.config.Feed.GetLatestBatch()) {
		return status.explainUnavailable("the next batch")
	}
	if status.IsDetached || firstBatch > 0 && firstBatch < server.config.Feed.GetOldestBatch() {
		if _, err := server.config.Feed.GetRecord(firstBatch); err != nil {
			return server.buildErrorAnswer(err, status, fmt.Sprintf("batch=%d", firstBatch)).err
		}
	}
	lease, err := server.subscribers.acquireLease(request.Context(), request, 1)
	if err != nil {
		return err
	}
	defer lease.Release()

	s := &subscriber{server: server, response: response, connection: getConnection(response), nextBatch: firstBatch, omitsSeals: HasPreference(request, document.PreferOmitSeals)}
	s.caller = fairshare.ParseCaller(request.RemoteAddr)
	if firstBatch == 0 {
		s.nextBatch, s.isAwaitingCatchUp = server.config.Feed.GetLatestBatch()+1, status.IsCatchingUp
		s.retainedIndex = len(server.config.Feed.GetSnapshot().RetainedEvents)
	}
	setStreamHeaders(response, "text/event-stream")
	setCurrentHeader(response, status.NodeStatus)
	if request.Method == http.MethodHead {
		return nil
	}
	s.mutex.Lock() // It stays locked after the stream, so that no broadcast follows its end.
	defer server.resetWriteDeadline(response)
	// net/http sends exactly these responses in chunks.
	if s.connection != nil && request.Proto == "HTTP/1.1" {
		server.broadcaster.addSubscriber(s)
		defer server.broadcaster.removeSubscriber(s)
	} else {
		s.heartbeatTimer = time.NewTimer(heartbeatInterval)
	}
	if err := s.streamEvents(lease.Context); err != nil && !errors.Is(err, errDisconnected) {
		server.config.Logger.Error("event stream failed", "batch", s.nextBatch, "error", err)
	}
	return nil
}

// streamEvents sends events until ctx ends, a write fails, the node is forked, or it is detached and has no further event.
func (s *subscriber) streamEvents(ctx context.Context) error {
	// Encoding the response header would double the stack of this goroutine to 16 KiB, for the stream's lifetime.
	headerErr := make(chan error)
	go func() { headerErr <- s.writeEvents(nil, 0) }()
	err := <-headerErr
	for err == nil && s.waitForReplayTurn(ctx) {
		current := s.server.config.Feed.GetSnapshot()
		status := s.server.getView()
		if status.IsForked {
			return nil
		}
		firstBatch := s.nextBatch
		var events []byte
		if events, err = s.coalesceEvents(current, status); err != nil {
			return err
		}
		// All subscribers share the events of one recent batch, and each retained event.
		ownedSize := len(events)
		if s.nextBatch == firstBatch+1 && s.server.config.Feed.GetRecentRecord(firstBatch) != nil {
			ownedSize = 0
		}
		if events == nil && s.retainedIndex < len(current.RetainedEvents) {
			events = current.RetainedEvents[s.retainedIndex]()
			s.retainedIndex++
		}
		if events == nil && s.isReportedStale == s.isCurrent(status) {
			events = s.takeStatusEvent(status)
		}
		if events != nil {
			err = s.writeEvents(events, ownedSize)
			continue
		}
		if status.IsDetached {
			return nil
		}
		err = s.waitForChange(ctx, cmp.Or(s.wake, current.Changed))
	}
	return err
}

// waitForReplayTurn queues a stream that lacks more than the latest batch. It returns false once ctx has ended.
func (s *subscriber) waitForReplayTurn(ctx context.Context) bool {
	source := s.server.config.Feed
	switch isBehind := s.nextBatch < source.GetLatestBatch(); {
	case isBehind && source.GetRecentRecord(s.nextBatch) == nil:
		s.server.archiveReplayQueues.getValue(ctx).waitForTurn(ctx, s.caller, archiveReplayCost)
	case isBehind || s.nextBatch > source.GetLatestBatch() && s.retainedIndex < len(source.GetSnapshot().RetainedEvents):
		s.server.memoryReplayQueues.getValue(ctx).waitForTurn(ctx, s.caller, memoryReplayCost)
	}
	return ctx.Err() == nil
}

// waitForChange lets the broadcaster use the stream meanwhile.
func (s *subscriber) waitForChange(ctx context.Context, changed <-chan struct{}) error {
	var heartbeats <-chan time.Time
	if s.heartbeatTimer != nil {
		heartbeats = s.heartbeatTimer.C
	}
	isTimedOut := false
	s.mutex.Unlock()
	select {
	case <-changed:
	case <-ctx.Done():
	case <-heartbeats:
		isTimedOut = true
	}
	s.mutex.Lock()
	switch {
	case s.needsFlush:
		return s.writeEvents(nil, 0)
	case isTimedOut || s.silentTickCount >= heartbeatTickCount:
		if s.isReportedStale {
			return s.writeEvents(s.takeStatusEvent(s.server.getView()), 0)
		}
		return s.writeEvents(heartbeatComment, 0)
	}
	return nil
}

func (s *subscriber) isCurrent(status nodeView) bool { return status.IsCurrent() && !s.isAwaitingGap }

func (s *subscriber) takeStatusEvent(status nodeView) []byte {
	s.isReportedStale = !s.isCurrent(status)
	return sse.AppendEvent(nil, document.EventStatus, document.Encode(document.StreamStatus{IsCurrent: !s.isReportedStale, Batch: s.server.config.Feed.GetLatestBatch()}))
}

// coalesceEvents joins the results of takeEvents while the stream is behind the latest batch. It copies none that is alone.
func (s *subscriber) coalesceEvents(current *feed.Snapshot, status nodeView) ([]byte, error) {
	events, err := s.takeEvents(current, status)
	events = slices.Clip(events) // Other subscribers share the array.
	for err == nil && events != nil && len(events) < coalescedSize && s.nextBatch <= s.server.config.Feed.GetLatestBatch() {
		batch := s.nextBatch
		next, err := s.takeEvents(current, status)
		if err != nil || next == nil {
			s.nextBatch = batch // The events so far are sent, and the next call meets the error again.
			break
		}
		events = append(events, next...)
	}
	return events, err
}

// takeEvents advances the position past the events that it returns. It returns nil if none is due.
func (s *subscriber) takeEvents(current *feed.Snapshot, status nodeView) ([]byte, error) {
	if s.isAwaitingCatchUp {
		if status.IsCatchingUp {
			if current.Latest != nil {
				s.nextBatch = current.Latest.Header.Batch + 1
			}
			return nil, nil
		}
		s.nextBatch, s.isAwaitingCatchUp = max(s.nextBatch, s.server.config.Feed.GetLatestBatch()), false
	}
	r, err := s.server.config.Feed.GetRecord(s.nextBatch)
	s.isAwaitingGap = errors.Is(err, feed.ErrNotFetched)
	switch {
	case err == nil:
		s.nextBatch++
		if s.omitsSeals {
			return r.GetEventsWithoutSeal()
		}
		return r.GetEvents()
	case s.isAwaitingGap:
		return nil, nil
	case !errors.Is(err, feed.ErrNotCertified):
		return nil, err
	case !status.IsCurrent() && status.LeaderlessReason == "" || s.nextBatch-1 != s.server.config.Feed.GetSnapshotBatch(current):
		// A certificate that the cluster or the subscriber holds may have decided the claims.
		return nil, nil
	}
	return s.takeClaims(current, status), nil
}

// takeClaims returns the leaderless events that the stream lacks. A stale node reports its round even if that has not timed out.
func (s *subscriber) takeClaims(current *feed.Snapshot, status nodeView) (events []byte) {
	appendClaim := func(round uint64, reason string) {
		s.claimedRound = max(s.claimedRound, round)
		events = sse.AppendEvent(events, document.EventLeaderless, document.Encode(document.NewOpenRound(round, document.RoundLeaderless, reason)))
	}
	for _, c := range current.Claims {
		if c.Sequence > s.claimSequence {
			appendClaim(c.Round, c.Reason)
		}
	}
	s.claimSequence = current.LastSequence
	if status.IsStale && status.Round > s.claimedRound {
		appendClaim(status.Round, status.LeaderlessReason)
	}
	return events
}

// writeEvents sends events, of which only this stream holds ownedSize bytes.
func (s *subscriber) writeEvents(events []byte, ownedSize int) error {
	if !s.connection.ReserveOutput(ownedSize) {
		return errDisconnected
	}
	defer s.connection.ReleaseOutput(ownedSize)
	s.server.resetWriteDeadline(s.response)
	if s.needsFlush && !s.connection.FlushRemainder() {
		return errDisconnected
	}
	controller := http.NewResponseController(s.response)
	if _, err := s.response.Write(events); err != nil || controller.Flush() != nil {
		return errDisconnected
	}
	if s.needsFlush, s.silentTickCount = false, 0; s.heartbeatTimer != nil {
		s.heartbeatTimer.Reset(heartbeatInterval)
	} else {
		// Broadcasts do not renew the deadline, after which the reply to a TLS key update would fail.
		_ = controller.SetWriteDeadline(time.Time{})
	}
	return nil
}
