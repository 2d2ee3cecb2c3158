package transport

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/pause"
)

const (
	monitorInterval = 500 * time.Millisecond
	// A link that has retransmitted twice, and received nothing for minSilence, is closed if its peer also accepts no new
	// connection within reachabilityTimeout and a round trip. TCP's backoff would otherwise delay the heal.
	minSilence          = time.Second
	reachabilityTimeout = 1500 * time.Millisecond
	// repairTimeout is how long TCP may retransmit to a reachable peer. It finds an MTU black hole in 3 to 7 s.
	repairTimeout = 12 * time.Second
	// unreadTimeout is how long a peer may leave its link unread, as when it is paused. Links that have been unread for
	// minUnreadDuration may together hold maxUnreadSize bytes of bulk frames.
	unreadTimeout     = 2 * time.Minute
	minUnreadDuration = 2 * time.Second
	maxUnreadSize     = 32 << 20
	// After the monitor has not run for minPauseDuration, no frame counts as a flood for backlogDuration.
	minPauseDuration = 2 * time.Second
	backlogDuration  = 10 * time.Second
	// streamProbeDivisor is the mean number of busy intervals between the probes of a link that sends no datagrams.
	streamProbeDivisor = 64
)

// linkActivity is the monitor's state for one link.
type linkActivity struct {
	isWatched, hasSentDatagram, isTestingReachability atomic.Bool
	// mayHaveUnacknowledged is set from a write to the stream until the peer has acknowledged it.
	mayHaveUnacknowledged atomic.Bool

	// The monitor's goroutine owns these. The durations grow by monitorInterval, so a pause of this process adds nothing.
	retransmittingDuration, unreadDuration time.Duration
	flushCount                             uint64
}

// linkMonitor inspects the links that have sent lately, or wait for something. An idle link costs nothing.
type linkMonitor struct {
	// pauses takes readings of Config.ReadClock. The monitor's goroutine replaces it, and the links' readers load it.
	pauses atomic.Pointer[pause.Detector]

	mutex   sync.Mutex
	watched []*link
}

func (monitor *linkMonitor) recordInspection(now time.Duration) {
	pauses := *monitor.pauses.Load()
	pauses.RecordIteration(now)
	monitor.pauses.Store(&pauses)
}

// mayHaveBacklog reports whether this process was lately paused, so that honest peers' frames arrive in a burst.
func (monitor *linkMonitor) mayHaveBacklog(now time.Duration) bool {
	return monitor.pauses.Load().WasPausedWithin(now, backlogDuration)
}

// watchLink schedules one inspection of l.
func (monitor *linkMonitor) watchLink(l *link) {
	if !l.activity.isWatched.Load() && !l.activity.isWatched.Swap(true) {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		monitor.watched = append(monitor.watched, l)
	}
}

// watchStream is watchLink for a link whose TCP state needs a system call to inspect.
func (monitor *linkMonitor) watchStream(l *link) {
	l.activity.mayHaveUnacknowledged.Store(true)
	monitor.watchLink(l)
}

// takeLinks returns the watched links, and reuses the storage of spare.
func (monitor *linkMonitor) takeLinks(spare []*link) []*link {
	clear(spare)
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	links := monitor.watched
	monitor.watched = spare[:0]
	return links
}

func (m *Mesh) runMonitor() {
	var links []*link
	for channels.WaitForDelay(m.lifetime, monitorInterval) {
		m.monitor.recordInspection(m.config.ReadClock())
		links = m.monitor.takeLinks(links)
		unreadAllowance := maxUnreadSize
		for _, l := range links {
			l.activity.isWatched.Store(false)
			if l.isClosed() || m.enforceExpulsion(m.config.ReadClock(), l.peer) {
				continue
			}
			isAcknowledged := !l.activity.mayHaveUnacknowledged.Swap(false) || l.inspectTCP()
			isFlushed := l.inspectBacklog(&unreadAllowance)
			isSettled := l.probePath(l.activity.hasSentDatagram.Swap(false) || rand.N(streamProbeDivisor) == 0)
			if !isAcknowledged || !isFlushed {
				m.monitor.watchStream(l)
			} else if !isSettled {
				m.monitor.watchLink(l)
			}
			m.reportLinkState(l.peer)
		}
	}
}

// inspectTCP reports whether the peer has acknowledged everything that the kernel was given.
func (l *link) inspectTCP() bool {
	state := l.socket.readTCPState()
	l.path.setTCPRoundTrip(state.minRoundTrip)
	if !state.isRetransmitting {
		l.activity.retransmittingDuration = 0
		return !state.hasPendingData
	}
	if l.activity.retransmittingDuration += monitorInterval; l.activity.retransmittingDuration >= repairTimeout {
		l.abortConnection()
	} else if state.silence >= minSilence && !l.activity.isTestingReachability.Swap(true) {
		l.mesh.goroutines.Go(func() { l.testReachability(reachabilityTimeout + state.minRoundTrip) })
	}
	return false
}

// testReachability closes l if, within timeout, its peer neither accepts a connection nor sends a packet on l.
func (l *link) testReachability(timeout time.Duration) {
	defer l.activity.isTestingReachability.Store(false)
	entry, _ := l.peer.findEntry(l.identityKey)
	deadline := time.Now().Add(timeout)
	connection, err := l.peer.openConnection(l.mesh.lifetime, &l.mesh.config, entry, timeout)
	if err == nil {
		_ = connection.Close()
	}
	if channels.WaitForDelay(l.mesh.lifetime, time.Until(deadline)) && err != nil && l.socket.readTCPState().silence >= timeout {
		l.peer.unreachable.Store(&unreachableProcess{max(l.InstanceID, 1), l.mesh.config.ReadClock()})
		l.abortConnection()
	}
}

// inspectBacklog reports whether the kernel has taken all that was written. The bulk frames of a link that is not
// being read are subtracted from allowance.
func (l *link) inspectBacklog(allowance *int) bool {
	l.mutex.Lock()
	isFlushing, flushCount, bulkSize := l.isFlushing, l.flushCount, l.queues[LaneSync].size+l.queues[LaneEvidence].size
	l.mutex.Unlock()
	if !isFlushing || flushCount != l.activity.flushCount {
		l.activity.unreadDuration, l.activity.flushCount = 0, flushCount
		return !isFlushing
	}
	l.activity.unreadDuration += monitorInterval
	switch {
	case l.activity.unreadDuration < minUnreadDuration:
	case l.activity.unreadDuration >= unreadTimeout || bulkSize > *allowance:
		l.abortConnection()
	default:
		*allowance -= bulkSize
	}
	return false
}
