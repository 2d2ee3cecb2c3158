package member

import (
	"math"
	"reflect"
	"sync"
	"sync/atomic"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// evidenceIndex follows the indexes that a message's first byte gives.
const evidenceIndex = math.MaxUint8 + 1

// kindCounts counts frames by their kind of message.
type kindCounts [evidenceIndex + 1]atomic.Uint64

func (counts *kindCounts) addFrames(lane transport.Lane, payload []byte, count int) {
	if lane == transport.LaneEvidence {
		counts[evidenceIndex].Add(uint64(count))
	} else if len(payload) > 0 {
		counts[payload[0]].Add(uint64(count))
	}
}

// takeCounts resets the counts, and returns them by name.
func (counts *kindCounts) takeCounts() map[string]uint64 {
	named := make(map[string]uint64)
	for index := range counts {
		if count := counts[index].Swap(0); count > 0 {
			named[formatKind(index)] += count
		}
	}
	return named
}

func formatKind(index int) string {
	if index == evidenceIndex {
		return "Evidence"
	}
	var message wire.Message
	// Decoding fails for lack of content, after the first byte has selected the body's type.
	if _ = codec.Decode([]byte{byte(index)}, &message); message.Body == nil {
		return "Unknown"
	}
	return reflect.TypeOf(message.Body).Elem().Name()
}

const voteLogCount = 2

type frameCounter struct {
	sent, received kindCounts
	// syncCount counts the syncs that pass a fault hook, and one of each vote log for each sent statement.
	syncCount atomic.Uint64

	mutex sync.Mutex
	// start is 0 unless a measurement is in progress.
	start history.Instant
}

// setMeasuring begins a measurement of the member's frames and syncs, or ends and records it.
func (m *member) setMeasuring(isMeasuring bool) {
	counter := &m.frames
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	if isMeasuring == (counter.start != 0) {
		return
	}
	frames := &history.Frames{Member: m.id, Start: counter.start, Sent: counter.sent.takeCounts(), Received: counter.received.takeCounts()}
	syncs := &history.Count{Member: m.id, Start: counter.start, Count: counter.syncCount.Swap(0)}
	if counter.start = history.ReadClock(); !isMeasuring {
		counter.start = 0
		m.history.WriteRecord(history.Record{Frames: frames})
		m.history.WriteRecord(history.Record{Syncs: syncs})
	}
}
