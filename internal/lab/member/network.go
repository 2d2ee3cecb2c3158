package member

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"laketon.example/laketon/internal/transport"
)

// endpoint stands between the node and the mesh, in both directions.
type endpoint interface {
	transport.Network
	transport.Handler
	// connectMesh supplies the mesh, which may have called the handler already.
	connectMesh(mesh transport.Network)
}

// openNetwork puts a recorder or a liar between the node and the mesh. Partitions and delays act on arriving frames.
func (m *member) openNetwork(config transport.Config) (transport.Network, error) {
	var wrapper endpoint = newRecorder(m, config.Handler)
	if m.isLiar(m.id) {
		var err error
		if wrapper, err = newLiar(m, config.Handler); err != nil {
			return nil, err
		}
	}
	config.Handler, config.Dial = newPartitionFilter(m, newDelayLine(m, wrapper)), m.sockets.dialPeer
	mesh, err := transport.NewMesh(config)
	if err != nil {
		return nil, err
	}
	wrapper.connectMesh(mesh)
	return wrapper, nil
}

// maxDelayedByteCount bounds the frames in flight on one path. Further ones are dropped.
const maxDelayedByteCount = 8 << 20

// delayLine delays the frames from other regions.
type delayLine struct {
	transport.Handler
	member *member
	// paths does not change. Its values are guarded by mutex.
	paths map[transport.PeerID]*path
	timer *time.Timer

	mutex sync.Mutex
	// delayed is in ascending order of dueAt.
	delayed []delayedFrame
}

type path struct {
	delay, jitter time.Duration
	// latestDueAt keeps the frames of a link in order.
	latestDueAt time.Time
	byteCount   int
	// due holds the frames that await delivery. A goroutine runs for them while it is not empty.
	due []delayedFrame
}

type delayedFrame struct {
	dueAt   time.Time
	from    transport.PeerID
	lane    transport.Lane
	payload []byte
}

func newDelayLine(m *member, handler transport.Handler) *delayLine {
	line := &delayLine{Handler: handler, member: m, paths: make(map[transport.PeerID]*path)}
	for _, route := range m.settings.Routes {
		for index, end := range route.Ends {
			if !slices.Contains(end, m.id) {
				continue
			}
			for _, id := range route.Ends[1-index] {
				line.paths[transport.PeerID(id)] = &path{delay: time.Duration(route.RoundTrip) / 2, jitter: time.Duration(route.Jitter) / 2}
			}
		}
	}
	if len(line.paths) > 0 {
		line.timer = time.NewTimer(0)
		go line.deliverDelayedFrames()
	}
	return line
}

// HandleFrame implements [transport.Handler].
func (line *delayLine) HandleFrame(from transport.PeerID, lane transport.Lane, payload []byte) {
	path := line.paths[from]
	if path == nil {
		line.Handler.HandleFrame(from, lane, payload)
		return
	}
	line.mutex.Lock()
	defer line.mutex.Unlock()
	if path.byteCount > maxDelayedByteCount {
		return
	}
	if dueAt := time.Now().Add(path.delay + rand.N(path.jitter+1)); dueAt.After(path.latestDueAt) {
		path.latestDueAt = dueAt
	}
	index := sort.Search(len(line.delayed), func(index int) bool { return line.delayed[index].dueAt.After(path.latestDueAt) })
	line.delayed = slices.Insert(line.delayed, index, delayedFrame{path.latestDueAt, from, lane, payload})
	path.byteCount += len(payload)
	if index == 0 {
		line.timer.Reset(time.Until(path.latestDueAt))
	}
}

func (line *delayLine) deliverDelayedFrames() {
	for {
		select {
		case <-line.member.lifetime.Done():
			return
		case <-line.timer.C:
		}
		line.dispatchDueFrames()
	}
}

// dispatchDueFrames moves the frames that are due to their paths, and sets the timer for the next.
func (line *delayLine) dispatchDueFrames() {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	for len(line.delayed) > 0 {
		frame := line.delayed[0]
		if remaining := time.Until(frame.dueAt); remaining > 0 {
			line.timer.Reset(remaining)
			return
		}
		line.delayed[0], line.delayed = delayedFrame{}, line.delayed[1:]
		path := line.paths[frame.from]
		if path.due = append(path.due, frame); len(path.due) == 1 {
			go line.deliverDueFrames(path)
		}
	}
}

// deliverDueFrames has a goroutine for each path, like the mesh, because the handler pauses a faulty peer's link by blocking.
func (line *delayLine) deliverDueFrames(path *path) {
	line.mutex.Lock()
	defer line.mutex.Unlock()
	for len(path.due) > 0 {
		frame := path.due[0]
		line.mutex.Unlock()
		line.Handler.HandleFrame(frame.from, frame.lane, frame.payload)
		line.mutex.Lock()
		path.due[0], path.due = delayedFrame{}, path.due[1:]
		path.byteCount -= len(frame.payload)
	}
}
