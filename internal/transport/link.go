package transport

import (
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxInlineChunkCount bounds the work that Send does for one link. It covers any voting frame.
	maxInlineChunkCount = MaxVotingFrameSize/maxChunkDataSize + 1
	// queueEntryOverhead counts against the queue limit for each frame, which bounds a queue of empty frames.
	queueEntryOverhead = 64
)

var (
	maxQueueSizes = [LaneCount]int{4 * MaxVotingFrameSize, MaxSyncFrameSize * 5 / 4, 2 * MaxEvidenceFrameSize}

	probeRequest  = queuedFrame{chunks: encodeFrame(laneControl, nil), isControl: true}
	probeResponse = queuedFrame{chunks: encodeFrame(laneControl, []byte{0}), isControl: true}
)

// queuedFrame refers to the unwritten chunks of a frame. The bytes are shared between links and never modified.
type queuedFrame struct {
	chunks      []byte
	payloadSize int
	isControl   bool
}

type sendQueue struct {
	frames []queuedFrame
	size   int
}

// link is an authenticated connection to one process of a peer.
type link struct {
	mesh        *Mesh
	peer        *peerState
	socket      *socket
	connection  *tls.Conn
	identityKey [32]byte
	// local is the identity that this end presented.
	local *identity
	hello
	startTime time.Time
	// usedAt is the time of the latest frame, in nanoseconds since startTime.
	usedAt atomic.Int64
	// isUnconfirmed is true from the arrival of another process under the same key until a probe response.
	isUnconfirmed atomic.Bool
	closeOnce     sync.Once
	closed        chan struct{}

	// mutex guards the fields below and orders writes to connection. It is never held across a blocking call.
	mutex      sync.Mutex
	queues     [LaneCount]sendQueue
	isFlushing bool
	isPaced    bool
	isStopped  bool
}

// sendFrame queues frame, and writes it on the calling goroutine if the link is idle.
func (l *link) sendFrame(lane Lane, frame queuedFrame) {
	l.markUsed()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isStopped || !l.queues[lane].appendFrame(lane, frame) {
		l.mesh.dropped.countQueuedFrame(frame)
		return
	}
	l.resumeWritingLocked()
}

// appendFrame returns false if frame would exceed the queue limit of lane.
func (q *sendQueue) appendFrame(lane Lane, frame queuedFrame) bool {
	size := q.size + len(frame.chunks) + queueEntryOverhead
	if size > maxQueueSizes[lane] {
		return false
	}
	q.frames, q.size = append(q.frames, frame), size
	return true
}

func (l *link) resumeWritingLocked() {
	if !l.isFlushing && l.writeChunksLocked(maxInlineChunkCount) {
		l.isFlushing = true
		l.mesh.goroutines.Go(l.runFlusher)
	}
}

// runFlusher does the blocking writes of a link, and exits as soon as there are none.
func (l *link) runFlusher() {
	for isFlushing := true; isFlushing; {
		err := l.socket.flushUnsent()
		l.mutex.Lock()
		if err != nil {
			l.stopWritingLocked()
		}
		isFlushing = l.writeChunksLocked(1)
		l.isFlushing = isFlushing
		l.mutex.Unlock()
		if err != nil {
			l.closeConnection()
		}
	}
}

// writeChunksLocked writes up to maxChunkCount chunks in priority order without blocking. It returns true if it
// stopped at that count or at a full socket, which leaves work for the flusher.
func (l *link) writeChunksLocked(maxChunkCount int) bool {
	for chunkCount := 0; !l.isStopped; chunkCount++ {
		if len(l.socket.getUnsent()) > 0 {
			return true
		}
		lane := LaneVoting
		for lane < LaneCount && len(l.queues[lane].frames) == 0 {
			lane++
		}
		if lane == LaneCount {
			return false
		}
		if chunkCount == maxChunkCount {
			return true
		}
		queue := &l.queues[lane]
		chunk := queue.frames[0].chunks
		chunk = chunk[:min(len(chunk), maxChunkSize)]
		if lane != LaneVoting && !l.chargeBulkChunkLocked(len(chunk)) {
			return false
		}
		if _, err := l.connection.Write(chunk); err != nil {
			l.stopWritingLocked()
			l.mesh.goroutines.Go(l.closeConnection)
			return false
		}
		if frame, isComplete := queue.removeChunk(len(chunk)); isComplete {
			l.mesh.sent.countQueuedFrame(frame)
		}
	}
	return false
}

// removeChunk removes chunkSize bytes from the first frame, and the frame itself if that completes it.
func (q *sendQueue) removeChunk(chunkSize int) (frame queuedFrame, isComplete bool) {
	frame = q.frames[0]
	q.size -= chunkSize
	if chunkSize < len(frame.chunks) {
		q.frames[0].chunks = frame.chunks[chunkSize:]
		return frame, false
	}
	q.size -= queueEntryOverhead
	q.frames[0] = queuedFrame{}
	if len(q.frames) == 1 {
		q.frames = q.frames[:0:1] // The next frame reuses the entry.
	} else {
		q.frames = q.frames[1:]
	}
	return frame, true
}

// chargeBulkChunkLocked reports whether the bulk budget covers chunkSize. If not, it schedules another attempt.
func (l *link) chargeBulkChunkLocked(chunkSize int) bool {
	if l.isPaced {
		return false
	}
	if l.peer.budgets.sentBulkBytes.AllowN(time.Now(), max(chunkSize, minBulkChunkCost)) {
		return true
	}
	l.isPaced = true
	time.AfterFunc(l.peer.budgets.minPause, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isPaced = false
		l.resumeWritingLocked()
	})
	return false
}

// stopWritingLocked drops the queued frames and all later ones.
func (l *link) stopWritingLocked() {
	l.isStopped = true
	for _, queue := range l.queues {
		for _, frame := range queue.frames {
			l.mesh.dropped.countQueuedFrame(frame)
		}
	}
	clear(l.queues[:])
}

// closeConnection makes the reader exit, which removes the link from its peer.
func (l *link) closeConnection() {
	l.closeOnce.Do(func() {
		close(l.closed)
		_ = l.socket.Close() // Nothing depends on the result of closing a connection that is being discarded.
	})
}

// runReader delivers the frames of the link until it closes.
func (l *link) runReader() {
	l.mesh.reportLinkState(l.peer)
	l.closeWhenIdle()
	decoder := frameDecoder{reader: l.connection, reassembler: l.mesh.reassembler}
	var err error
	for err == nil {
		err = l.receiveFrame(&decoder)
	}
	decoder.releasePartialFrames()
	l.closeConnection()
	l.mutex.Lock()
	l.stopWritingLocked()
	l.mutex.Unlock()
	l.mesh.removeLink(l, err)
	l.mesh.reportLinkState(l.peer)
}

func (l *link) receiveFrame(decoder *frameDecoder) error {
	lane, payload, err := decoder.readFrame()
	if err != nil {
		return err
	}
	l.markUsed()
	switch {
	case lane != laneControl:
		l.mesh.received.countFrame(len(payload))
		l.mesh.config.Handler.HandleFrame(l.peer.id, lane, payload)
	case len(payload) == 0:
		l.sendFrame(LaneVoting, probeResponse)
	case l.isUnconfirmed.Swap(false):
		l.mesh.reportLinkState(l.peer)
	}
	l.chargeBudget(l.peer.budgets.receivedFrames, 1)
	return nil
}

func (l *link) chargeRead(byteCount int) {
	l.chargeBudget(l.peer.budgets.receivedBytes, max(byteCount, minReadCost))
}

// chargeBudget takes cost from budget, and blocks the reader while budget is overdrawn.
func (l *link) chargeBudget(budget *rate.Limiter, cost int) {
	now := time.Now()
	if budget.AllowN(now, cost) {
		return
	}
	l.mesh.readsThrottled.Add(1)
	select {
	case <-time.After(max(budget.ReserveN(now, cost).DelayFrom(now), l.peer.budgets.minPause)):
	case <-l.closed:
	}
}
