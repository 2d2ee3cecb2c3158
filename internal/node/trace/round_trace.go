// Package trace keeps the traces of late batches, and logs every message of each round at the level debug.
package trace

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// maxTraceEventCount bounds the events of one line, which Byzantine peers could multiply by naming other rounds.
	maxTraceEventCount = 64
	// maxTracePeriodCount is the number of periods after which a round that has not ended gets a line.
	maxTracePeriodCount = 4
)

// Recorder logs one line for each round: when the voting loop saw each kind of message, and from whom.
// It is on only at level debug, because it formats text on the voting loop. It is otherwise nil.
type Recorder struct {
	logger *slog.Logger
	trust  *protocol.TrustStore
	// events is in the order of first occurrence.
	events      []*traceEvent
	longestPass time.Duration
}

type traceEvent struct {
	name string
	// lastNewPeerAt is the first occurrence for the last of peers, so retransmissions do not move it.
	firstAt, lastNewPeerAt time.Duration
	count                  int
	firstPeer              protocol.MemberID
	peers                  map[protocol.MemberID]bool
}

func NewRecorder(logger *slog.Logger, trust *protocol.TrustStore) *Recorder {
	if !logger.Enabled(context.Background(), slog.LevelDebug) {
		return nil
	}
	return &Recorder{logger: logger, trust: trust}
}

func describeStatement(statement *protocol.Statement) string {
	return fmt.Sprintf("%s.%d", statement.Type, statement.Round)
}

func describeBody(body wire.Body) string {
	name := reflect.TypeOf(body).Elem().Name()
	switch body := body.(type) {
	case *wire.Vote:
		return name + "." + describeStatement(&body.Statement)
	case *wire.Certificate:
		return name + "." + describeStatement(&body.Statement)
	default:
		return name
	}
}

func (trace *Recorder) recordEvent(now time.Duration, name string, peers ...protocol.MemberID) {
	index := slices.IndexFunc(trace.events, func(event *traceEvent) bool { return event.name == name })
	if index < 0 {
		if index = len(trace.events); index == maxTraceEventCount {
			return
		}
		trace.events = append(trace.events, &traceEvent{name: name, firstAt: now, peers: make(map[protocol.MemberID]bool)})
	}
	event := trace.events[index]
	event.count++
	for _, id := range peers {
		if len(event.peers) == 0 {
			event.firstPeer = id
		}
		if !event.peers[id] {
			event.peers[id], event.lastNewPeerAt = true, now
		}
	}
}

func (trace *Recorder) RecordMessage(now time.Duration, from protocol.MemberID, message *wire.Message) {
	if trace != nil {
		trace.recordEvent(now, "receive "+describeBody(message.Body), from)
	}
}

// RecordPass takes the actions that the engine returned at now, in a pass that took passDuration.
func (trace *Recorder) RecordPass(now consensus.Instant, passDuration time.Duration, actions *consensus.Actions, status *consensus.Status) {
	trace.longestPass = max(trace.longestPass, passDuration)
	isRoundOver := len(actions.Commits) > 0
	for _, certificate := range actions.Certificates {
		trace.recordEvent(now.Monotonic, "hold "+describeStatement(&certificate.Statement))
		isRoundOver = isRoundOver || certificate.Type.SkipsRound()
	}
	for index := range actions.SignRequests {
		trace.recordEvent(now.Monotonic, "sign "+describeStatement(&actions.SignRequests[index].Statement))
	}
	for _, send := range actions.Sends {
		trace.recordEvent(now.Monotonic, "send "+describeBody(send.Message.Body), send.To...)
	}
	for _, leaderless := range actions.Leaderless {
		trace.recordEvent(now.Monotonic, fmt.Sprintf("leaderless %s.%d", leaderless.Reason, leaderless.Round))
	}
	if isRoundOver || len(trace.events) > 0 && now.Monotonic-trace.events[0].firstAt > maxTracePeriodCount*core.GetPeriod(trace.trust) {
		trace.logEvents(now, status)
	}
}

// logEvents gives times in milliseconds from the start of the slot that contains now.
func (trace *Recorder) logEvents(now consensus.Instant, status *consensus.Status) {
	slotStart := trace.trust.GetLatestVerifier().ComputeSlotStart(now.GetUnixMillis())
	origin := now.Monotonic - time.Unix(0, now.UnixNanos).Sub(time.UnixMilli(slotStart))
	texts := make([]string, len(trace.events))
	for index, event := range trace.events {
		text := fmt.Sprintf("%.1f %s", (event.firstAt-origin).Seconds()*1000, event.name)
		if len(event.peers) > 0 {
			text += fmt.Sprintf(" peer:%d", event.firstPeer)
		}
		if len(event.peers) > 1 {
			text += fmt.Sprintf(" peers:%d last:%.1f", len(event.peers), (event.lastNewPeerAt-origin).Seconds()*1000)
		}
		if event.count > 1 {
			text += fmt.Sprintf(" count:%d", event.count)
		}
		texts[index] = text
	}
	trace.logger.Debug("round trace", "batch", status.Batch, "next_round", status.Round, "next_coordinator", status.Coordinator,
		"slot_start_unix_ms", slotStart, "longest_pass", trace.longestPass.Round(time.Microsecond), "events", strings.Join(texts, ", "))
	trace.events, trace.longestPass = nil, 0
}
