package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/replica/feed"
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

// hasPreference reports whether a Prefer header of request lists token.
func hasPreference(request *http.Request, token string) bool {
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
	nextBatch  uint64
	omitsSeals bool
	// isAwaitingCatchUp is set while a stream without a start position must not
	// present the batches of a node that is catching up as new.
	isAwaitingCatchUp bool
	// claimSequence is that of the last claim sent.
	claimSequence uint64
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
	// A stale node still replays the batches that it holds.
	if status.isStale && (firstBatch == 0 || firstBatch > server.config.Feed.GetLatestBatch()) {
		return status.explainUnavailable("the next batch")
	}
	if status.isStale || firstBatch > 0 && firstBatch < server.config.Feed.GetOldestBatch() {
		if _, err := server.config.Feed.GetRecord(firstBatch); err != nil {
			return server.buildErrorAnswer(err, status, fmt.Sprintf("batch=%d", firstBatch)).err
		}
	}
	lease, err := server.subscribers.acquireLease(request.Context(), request, 1)
	if err != nil {
		return err
	}
	defer lease.Release()

	s := &subscriber{server: server, response: response, nextBatch: firstBatch, omitsSeals: hasPreference(request, document.PreferOmitSeals)}
	if firstBatch == 0 {
		s.nextBatch, s.isAwaitingCatchUp = server.config.Feed.GetLatestBatch()+1, status.IsCatchingUp
		s.retainedIndex = len(server.config.Feed.GetSnapshot().RetainedEvents)
	}
	setStreamHeaders(response, "text/event-stream")
	if request.Method == http.MethodHead {
		return nil
	}
	if err := s.streamEvents(lease.Context); err != nil && !errors.Is(err, errDisconnected) {
		server.config.Logger.Error("event stream failed", "batch", s.nextBatch, "error", err)
	}
	return nil
}

// streamEvents sends events until ctx ends, a write fails, the node is forked, or it is stale and has no further event.
func (s *subscriber) streamEvents(ctx context.Context) error {
	heartbeats := time.NewTicker(heartbeatInterval)
	defer heartbeats.Stop()
	err := s.writeEvents(nil, 0) // This sends the response header.
	for err == nil && ctx.Err() == nil {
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
		if events != nil {
			heartbeats.Reset(heartbeatInterval)
			err = s.writeEvents(events, ownedSize)
			continue
		}
		if status.isStale {
			return nil
		}
		select {
		case <-current.Changed:
		case <-status.watchStaleness():
		case <-ctx.Done():
		case <-heartbeats.C:
			err = s.writeEvents(heartbeatComment, 0)
		}
	}
	return err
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
	switch {
	case err == nil:
		s.nextBatch++
		if s.omitsSeals {
			return r.GetEventsWithoutSeal()
		}
		return r.GetEvents()
	case errors.Is(err, feed.ErrNotFetched):
		return nil, nil
	case !errors.Is(err, feed.ErrNotCertified):
		return nil, err
	}
	var events []byte
	for _, c := range current.Claims {
		if c.Sequence > s.claimSequence {
			events = sse.AppendEvent(events, document.EventLeaderless, document.Encode(document.NewOpenRound(c.Round, document.RoundLeaderless, c.Reason)))
		}
	}
	s.claimSequence = current.LastSequence
	return events, nil
}

// writeEvents sends events, of which only this stream holds ownedSize bytes.
func (s *subscriber) writeEvents(events []byte, ownedSize int) error {
	connection := getConnection(s.response)
	if !connection.ReserveOutput(ownedSize) {
		return errDisconnected
	}
	defer connection.ReleaseOutput(ownedSize)
	s.server.resetWriteDeadline(s.response)
	if _, err := s.response.Write(events); err != nil || http.NewResponseController(s.response).Flush() != nil {
		return errDisconnected
	}
	return nil
}
