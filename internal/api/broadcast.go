package api

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/api/budget"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/feed"
)

// Waking a goroutine for each subscriber costs more than the write to its socket. So a few workers send the latest batch to the
// HTTP/1.1 streams that lack nothing else. They never wait for a client, and leave every other case to the stream's own goroutine
// (journal/measurements/observer-load.md).

// broadcastGroupSize is the number of streams that a worker serves between two polls of the network.
const broadcastGroupSize = 128

// heartbeatTickCount ticks of the broadcaster make one heartbeatInterval.
const heartbeatTickCount = 2

// broadcaster holds the streams that do not watch the feed themselves.
type broadcaster struct {
	mutex       sync.Mutex
	subscribers []*subscriber
}

func (b *broadcaster) addSubscriber(s *subscriber) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	s.wake, s.broadcastIndex = make(chan struct{}, 1), len(b.subscribers)
	b.subscribers = append(b.subscribers, s)
}

func (b *broadcaster) removeSubscriber(s *subscriber) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	lastIndex := len(b.subscribers) - 1
	last := b.subscribers[lastIndex]
	b.subscribers[s.broadcastIndex], last.broadcastIndex = last, s.broadcastIndex
	b.subscribers[lastIndex], b.subscribers = nil, b.subscribers[:lastIndex]
}

func (b *broadcaster) appendSubscribers(subscribers []*subscriber) []*subscriber {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return append(subscribers, b.subscribers...)
}

// runBroadcasts passes each change of the feed on to the broadcaster's streams until ctx ends.
func (server *Server) runBroadcasts(ctx context.Context, pipe *pollerPipe) {
	var subscribers []*subscriber
	for isTick, ticks := false, time.Tick(heartbeatInterval/heartbeatTickCount); ; {
		current := server.config.Feed.GetSnapshot()
		if subscribers = server.broadcaster.appendSubscribers(subscribers[:0]); len(subscribers) > 0 {
			server.scheduler.broadcastMutex.Lock()
			server.prepareBroadcast(current, isTick).updateSubscribers(subscribers, pipe)
			server.scheduler.broadcastMutex.Unlock()
			clear(subscribers)
		}
		select {
		case <-current.Changed:
			isTick = false
		case <-ticks:
			isTick = true
		case <-ctx.Done():
			return
		}
	}
}

// broadcast is one state of the feed.
type broadcast struct {
	*feed.Snapshot
	// isRoutine is false if the node's status may end or hold back a stream.
	isRoutine bool
	isTick    bool
	// These hold the events of the latest batch as one HTTP/1.1 chunk, or are nil.
	chunk, chunkWithoutSeal []byte
}

func (server *Server) prepareBroadcast(current *feed.Snapshot, isTick bool) *broadcast {
	status := server.getView()
	b := &broadcast{Snapshot: current, isTick: isTick, isRoutine: current.Latest != nil && !status.IsForked && status.IsCurrent()}
	if b.isRoutine {
		b.chunk, b.chunkWithoutSeal = encodeChunk(current.Latest.GetEvents), encodeChunk(current.Latest.GetEventsWithoutSeal)
	}
	return b
}

// encodeChunk frames events as RFC 9112, section 7.1 describes. It returns nil for an error or long events.
func encodeChunk(getEvents func() ([]byte, error)) []byte {
	if events, err := getEvents(); err == nil && len(events) <= budget.MaxFrameSize/2 {
		return fmt.Appendf(nil, "%x\r\n%s\r\n", len(events), events)
	}
	return nil
}

func (b *broadcast) updateSubscribers(subscribers []*subscriber, pipe *pollerPipe) {
	var takenCount atomic.Int64
	updateGroups := func() {
		for {
			end := int(takenCount.Add(broadcastGroupSize))
			for index := end - broadcastGroupSize; index < min(end, len(subscribers)); index++ {
				if s := subscribers[index]; !b.updateSubscriber(s) {
					channels.SendSignal(s.wake)
				}
			}
			if end >= len(subscribers) {
				return
			}
			pipe.waitForPoll()
		}
	}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0)-1, len(subscribers)/broadcastGroupSize) {
		workers.Go(updateGroups)
	}
	updateGroups()
	workers.Wait()
}

// updateSubscriber returns false if the goroutine of s has to examine the feed.
func (b *broadcast) updateSubscriber(s *subscriber) (isCurrent bool) {
	if !s.mutex.TryLock() {
		return false
	}
	defer s.mutex.Unlock()
	if b.isTick {
		s.silentTickCount++
	}
	if !b.isRoutine || s.isAwaitingCatchUp || s.isReportedStale || s.needsFlush || s.silentTickCount >= heartbeatTickCount {
		return false
	}
	chunk, latestBatch := b.chunk, b.Latest.Header.Batch
	if s.omitsSeals {
		chunk = b.chunkWithoutSeal
	}
	if s.nextBatch == latestBatch && chunk != nil {
		isAccepted, needsFlush := s.connection.TryWrite(chunk)
		if isAccepted {
			s.nextBatch, s.silentTickCount = latestBatch+1, 0
		}
		s.needsFlush = needsFlush
	}
	return !s.needsFlush && s.nextBatch > latestBatch && s.claimSequence >= b.LastSequence && s.retainedIndex >= len(b.RetainedEvents)
}
