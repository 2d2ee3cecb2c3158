// Package wan emulates a wide-area network below TCP and UDP. On one machine, a [Router] gives each process a
// network namespace, and delays and drops its IP packets. On separate machines, a [Filter] drops them at a socket.
package wan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Path is what happens to a packet on its way from one host to another.
type Path struct {
	// Delay is one way. Up to Jitter is added at random, without reordering the packets of the path.
	Delay, Jitter time.Duration
	// LossShare of the packets are dropped, each independently.
	LossShare float64
}

// Bursts takes each host's uplink and its downlink down, independently, in Share of all windows of length Window.
type Bursts struct {
	Share  float64
	Window time.Duration
}

// The multipliers and shifts of the SplitMix64 finalizer, which decides whether a link is down in a window.
var mixSteps = []struct {
	multiplier uint64
	shift      int32
}{{0x9e3779b97f4a7c15, 30}, {0xbf58476d1ce4e5b9, 27}, {0x94d049bb133111eb, 31}}

// linkBitCount bits hold a link's number: twice its host's key, plus 1 for the downlink.
const linkBitCount = 17

func getUplink(hostKey int) int   { return 2 * hostKey }
func getDownlink(hostKey int) int { return 2*hostKey + 1 }

// getThreshold returns the bound on the upper 31 bits of a window's hash below which the link is down.
func (bursts Bursts) getThreshold() int32 { return int32(bursts.Share * (1<<31 - 1)) }

func (bursts Bursts) isLinkDown(link int, instant time.Time) bool {
	if bursts.Share == 0 {
		return false
	}
	hash := uint64(instant.UnixNano()/int64(bursts.Window))<<linkBitCount | uint64(link)
	for _, step := range mixSteps {
		hash *= step.multiplier
		hash ^= hash >> step.shift
	}
	return int32(hash>>33) < bursts.getThreshold()
}

// Access is the state of one host's connection to the network. The zero value is healthy.
type Access struct {
	// Side is the host's side of a partition. Hosts on different sides exchange nothing, and side 0 reaches all.
	Side int
	// BrokenRoutes, unless it is nil, says for each destination whether the packets to it are dropped.
	BrokenRoutes []bool
	// IsUDPBlocked drops the datagrams to and from the host.
	IsUDPBlocked bool
	// Delay is added to each packet that the host sends.
	Delay time.Duration
	// DelayFactor, unless 0, multiplies the delay of each path from the host.
	DelayFactor float64
	// BitsPerSecond, if positive, limits the uplink and the downlink.
	BitsPerSecond float64
}

// maxQueueDelay is the buffer of a link with limited bandwidth. A packet that would wait longer is dropped.
const maxQueueDelay = 200 * time.Millisecond

// Model decides the fate of each packet. Packets of different sources may be scheduled concurrently.
type Model struct {
	// paths and lastArrivals are indexed by source and destination.
	paths        [][]Path
	lastArrivals [][]int64
	bursts       Bursts
	access       atomic.Pointer[[]Access]
	links        []linkQueue
	// generators is indexed by source.
	generators []*rand.Rand
}

// linkQueue is the buffer of a link with limited bandwidth, which will be empty at idleTime.
type linkQueue struct {
	mutex    sync.Mutex
	idleTime time.Time
}

// NewModel returns a model of len(paths) hosts. paths is indexed by source and destination.
func NewModel(paths [][]Path, bursts Bursts, seed uint64) *Model {
	model := &Model{paths: paths, bursts: bursts, links: make([]linkQueue, 2*len(paths))}
	model.setAccess(make([]Access, len(paths)))
	for source := range uint64(len(paths)) {
		model.generators = append(model.generators, rand.New(rand.NewPCG(seed, source)))
		model.lastArrivals = append(model.lastArrivals, make([]int64, len(paths)))
	}
	return model
}

func (model *Model) setAccess(access []Access) { model.access.Store(new(slices.Clone(access))) }

type packetHeader struct {
	source, destination, byteCount int
	isUDP                          bool
}

// schedulePacket returns when a packet that is sent at now arrives, or false if it is dropped.
func (model *Model) schedulePacket(header packetHeader, now time.Time) (arrival time.Time, isDelivered bool) {
	access, random := *model.access.Load(), model.generators[header.source]
	from, to, path := access[header.source], access[header.destination], model.paths[header.source][header.destination]
	if from.Side != to.Side && min(from.Side, to.Side) > 0 || header.isUDP && (from.IsUDPBlocked || to.IsUDPBlocked) {
		return now, false
	}
	if from.BrokenRoutes != nil && from.BrokenRoutes[header.destination] {
		return now, false
	}
	if now, isDelivered = model.crossLink(getUplink(header.source), from, header.byteCount, now); !isDelivered || random.Float64() < path.LossShare {
		return now, false
	}
	// The downlink's queue comes before the propagation delay, so that it sees packets in the order of time.
	delay := from.Delay + time.Duration(float64(path.Delay)*cmp.Or(from.DelayFactor, 1)) + time.Duration(random.Int64N(int64(path.Jitter)+1))
	arrival, isDelivered = model.queuePacket(getDownlink(header.destination), to, header.byteCount, now)
	if arrival = arrival.Add(delay); !isDelivered || model.bursts.isLinkDown(getDownlink(header.destination), arrival) {
		return now, false
	}
	last := &model.lastArrivals[header.source][header.destination]
	arrival = arrival.Add(time.Duration(max(*last+1-arrival.UnixNano(), 0)))
	*last = arrival.UnixNano()
	return arrival, true
}

func (model *Model) crossLink(link int, access Access, byteCount int, now time.Time) (time.Time, bool) {
	now, isQueued := model.queuePacket(link, access, byteCount, now)
	return now, isQueued && !model.bursts.isLinkDown(link, now)
}

// queuePacket returns when the packet has left link, or false if the link's buffer is full.
func (model *Model) queuePacket(link int, access Access, byteCount int, now time.Time) (time.Time, bool) {
	if access.BitsPerSecond == 0 {
		return now, true
	}
	queue := &model.links[link]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queueDelay := max(queue.idleTime.Sub(now), 0)
	if queueDelay > maxQueueDelay {
		return now, false
	}
	queue.idleTime = now.Add(queueDelay + time.Duration(float64(8*byteCount)/access.BitsPerSecond*float64(time.Second)))
	return queue.idleTime, true
}
