package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/admission"
)

const (
	// maxInlineChunkCount bounds the work that Send does for one link. It covers any voting frame.
	maxInlineChunkCount = MaxVotingFrameSize/maxChunkDataSize + 1
	// queueEntryOverhead counts against the queue limit for each frame, which bounds a queue of empty frames.
	queueEntryOverhead = 64
	// maxPacingDelay is the longest wait of a bulk chunk for the next check of its send rate.
	maxPacingDelay = 125 * time.Millisecond

	// Budgets count chunks, so they miss empty TLS records, key updates and bytes that arrive one by one. A socket read
	// costs at least minReadCost, and a chunk pays for its size and two more reads. Above maxReadOverhead, each read
	// pauses the link and repays one chunk.
	minReadCost       = 512
	maxReadOverhead   = 128 << 10
	readOverheadPause = 500 * time.Millisecond
)

var (
	maxQueueSizes = [LaneCount]int{4 * MaxVotingFrameSize, MaxSyncFrameSize * 5 / 4, 2 * MaxEvidenceFrameSize}

	// laneClasses includes laneControl.
	laneClasses = [...]admission.Class{admission.ClassVoting, admission.ClassSync, admission.ClassEvidence, admission.ClassVoting}

	errExpelled = errors.New("peer is expelled")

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
	session  *datagramSession
	path     *pathState
	activity linkActivity
	// readOverhead is the cost of the socket reads that chunks do not account for. The reader owns it.
	readOverhead int
	// isUnconfirmed is true from the arrival of another process under the same key until a probe response.
	isUnconfirmed atomic.Bool
	closeOnce     sync.Once
	closed        chan struct{}

	// mutex guards the fields below and orders writes to connection. It is never held across a blocking call.
	mutex      sync.Mutex
	queues     [LaneCount]sendQueue
	isFlushing bool
	flushCount uint64
	isPaced    bool
	isStopped  bool
}

// sendFrame queues frame, and writes it on the calling goroutine if the link is idle.
func (l *link) sendFrame(lane Lane, frame queuedFrame) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := &l.queues[lane]
	size := queue.size + len(frame.chunks) + queueEntryOverhead
	if l.isStopped || size > maxQueueSizes[lane] {
		l.mesh.dropped.countQueuedFrame(frame)
		return
	}
	queue.frames, queue.size = append(queue.frames, frame), size
	l.resumeWritingLocked()
}

func (l *link) resumeWritingLocked() {
	defer l.mesh.monitor.watchStream(l)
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
		l.flushCount++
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
		if chunkCount == maxChunkCount {
			return slices.ContainsFunc(l.queues[:], func(queue sendQueue) bool { return queue.size > 0 })
		}
		queue, chunk := l.selectChunkLocked()
		if queue == nil {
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

// selectChunkLocked returns the next chunk of the first lane whose send rate allows one, or a nil queue. It schedules
// another attempt for a lane that has to wait.
func (l *link) selectChunkLocked() (*sendQueue, []byte) {
	config := &l.mesh.config
	for lane := range LaneCount {
		queue := &l.queues[lane]
		if len(queue.frames) == 0 {
			continue
		}
		chunk := queue.frames[0].chunks
		chunk = chunk[:min(len(chunk), maxChunkSize)]
		if lane == LaneVoting || config.Admission.AdmitSend(config.ReadClock(), l.peer.getMemberID(), laneClasses[lane], len(chunk)) {
			return queue, chunk
		}
		if !l.isPaced {
			l.isPaced = true
			time.AfterFunc(min(config.Period/4, maxPacingDelay), func() {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.isPaced = false
				l.resumeWritingLocked()
			})
		}
	}
	return nil, nil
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

// abortConnection also discards what the kernel has not sent, which it would otherwise retransmit for minutes.
func (l *link) abortConnection() {
	l.socket.discardUnsentOnClose()
	l.closeConnection()
}

func (l *link) isClosed() bool {
	select {
	case <-l.closed:
		return true
	default:
		return false
	}
}

// runReader delivers the frames of the link until it closes.
func (l *link) runReader() {
	l.mesh.reportLinkState(l.peer)
	if !l.mesh.isSequencerFor(l.peer) { // Only this end knows that the other has added the link.
		l.probePath(false)
	}
	l.mesh.monitor.watchStream(l)
	decoder := frameDecoder{reader: l.connection, reassembler: l.mesh.reassembler, admitChunk: l.admitChunk}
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

func (l *link) deliverFrame(lane Lane, payload []byte) {
	if admit := l.mesh.config.AdmitFrame; admit == nil || lane == LaneEvidence || admit(l.peer.id, l.identityKey, payload) {
		l.mesh.config.Handler.HandleFrame(l.peer.id, lane, payload)
	}
}

func (l *link) receiveFrame(decoder *frameDecoder) error {
	lane, payload, err := decoder.readFrame()
	if err != nil {
		return err
	}
	switch {
	case lane != laneControl:
		l.mesh.received.countFrame(len(payload))
		l.deliverFrame(lane, payload)
	case len(payload) == 0:
		l.sendFrame(LaneVoting, probeResponse)
	case l.path.handleStreamResponse(time.Now(), l.mesh.config.Period):
		// This response may precede the arrival of the other process, so it does not show that both are alive.
		if l.isUnconfirmed.Load() {
			l.sendFrame(LaneVoting, probeRequest)
		}
	case l.isUnconfirmed.Swap(false):
		l.mesh.reportLinkState(l.peer)
	}
	return nil
}

// admitChunk blocks the reader while its peer is over budget.
func (l *link) admitChunk(lane Lane, byteCount int, isFinal bool) error {
	l.readOverhead = max(0, l.readOverhead-byteCount-2*minReadCost)
	for l.mesh.config.Admission.IsSuspended(l.peer.getMemberID()) {
		if err := l.pauseReading(l.mesh.config.Period); err != nil {
			return err
		}
	}
	controller, now := l.mesh.config.Admission, l.mesh.config.ReadClock()
	isVotingFrame := laneClasses[lane] == admission.ClassVoting && isFinal
	isExempt := isVotingFrame && controller.SpendRequestCredit(l.peer.getMemberID(), byteCount)
	if isVotingFrame && !isExempt && !l.mesh.monitor.mayHaveBacklog(now) {
		controller.DetectVotingFlood(now, l.peer.getMemberID())
	}
	switch {
	case l.mesh.enforceExpulsion(now, l.peer):
		return errExpelled
	case isExempt:
		return nil
	case isFinal:
		return l.pauseReading(controller.ChargeFrame(now, l.peer.getMemberID(), laneClasses[lane], byteCount))
	default:
		return l.pauseReading(controller.ChargeBytes(now, l.peer.getMemberID(), laneClasses[lane], byteCount))
	}
}

func (l *link) chargeRead(byteCount int) {
	if l.readOverhead += max(byteCount, minReadCost); l.readOverhead > maxReadOverhead {
		l.readOverhead = maxReadOverhead - maxChunkSize
		_ = l.pauseReading(readOverheadPause) // The next read reports a closed link.
	}
}

// pauseReading blocks for duration, and returns an error if the link closes first.
func (l *link) pauseReading(duration time.Duration) error {
	if duration == 0 {
		return nil
	}
	l.mesh.readsThrottled.Add(1)
	select {
	case <-time.After(duration):
		return nil
	case <-l.closed:
		return net.ErrClosed
	}
}
