package lanesim

import (
	"container/heap"
	"crypto/sha256"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

const (
	period = 500 * time.Millisecond
	// outageBatchCount outlasts every certificate.
	outageBatchCount = lane.ExpiryBatchCount + 4
	// clientMember is the only one whose disks are lost and which runs several gateways, so it is the one loss that t tolerates.
	clientMember protocol.MemberID = 0
)

// scenario is all that one run depends on.
type scenario struct {
	seed                   uint64
	memberCount, liarCount int
	sealLag, batchMiB      uint32
	roundTrip              time.Duration
	// The faults of networks, processes and consensus, and the lies, end at these batches. 0 means that there are none.
	lastFaultBatch, lastLieBatch uint64
	// handoverBatch is the last of the first member set, or 0. The next one has nextSealLag and a new identity key for clientMember.
	// With 7 or more members, it also replaces two honest ones.
	handoverBatch uint64
	nextSealLag   uint32
	// switchBatch is the last batch of runs, or 0.
	switchBatch uint64
	// liarsHoard makes the liars withhold each certificate until the last batch that accepts it, or until its signers have left.
	liarsHoard bool
	// hasOutage makes the last outageBatchCount batches with faults void.
	hasOutage bool
	// hasStandby starts a second gateway of clientMember.
	hasStandby bool
	// downlinkBytesPerSecond limits the chunks that a gateway receives, unless it is 0.
	downlinkBytesPerSecond int
	// frameTime, unless it is 0, is what a frame takes of its receiver's one processor. Cuts are then relayed, and have their real deadline.
	frameTime time.Duration
	// bytesPerFrameTime, unless it is 0, is the weight of a chunk that costs that processor as much as one more frame.
	bytesPerFrameTime int
}

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

type eventHeap []event

func (events eventHeap) Len() int { return len(events) }
func (events eventHeap) Less(i, j int) bool {
	return events[i].time < events[j].time || events[i].time == events[j].time && events[i].sequence < events[j].sequence
}
func (events eventHeap) Swap(i, j int) { events[i], events[j] = events[j], events[i] }
func (events *eventHeap) Push(x any)   { *events = append(*events, x.(event)) }
func (events *eventHeap) Pop() any {
	last := (*events)[len(*events)-1]
	*events = (*events)[:len(*events)-1]
	return last
}

// world is one run.
type world struct {
	scenario
	random     *rand.Rand
	now        time.Duration
	events     eventHeap
	eventCount int
	digest     hash.Hash
	// violation is the first.
	violation error

	consensus
	oracle
	coalition
	// processes lists the running ones.
	processes       []*process
	memberProcesses map[protocol.MemberID][]*process
	// disks lists those of the honest members other than clientMember, until they leave.
	disks   []*disk
	clients []*client
	// chunks holds every chunk that anyone has built.
	chunks map[protocol.Hash]*lane.Chunk
	// isCutOff reports whether no message passes between two processes. A nil process is a liar.
	isCutOff func(sender, receiver *process) bool
	// hasKilled is set by a test that stops a gateway in a run without other faults.
	hasKilled bool
}

func newWorld(s scenario) *world {
	w := &world{scenario: s, random: rand.New(rand.NewPCG(s.seed, 1)), digest: sha256.New(), chunks: map[protocol.Hash]*lane.Chunk{}}
	w.memberProcesses = map[protocol.MemberID][]*process{}
	w.startConsensus()
	w.startOracle()
	w.startCoalition()
	if s.switchBatch == 0 {
		w.startGateways()
	}
	return w
}

func (w *world) startGateways() {
	for _, member := range w.sets[0].MemberSet.Members {
		if w.isLiar(member.ID) {
			continue
		}
		d := w.addDisk(member.ID)
		if member.ID == clientMember {
			d.pendingKeys = w.releasedKeys
		}
		w.startProcess(d)
	}
	if w.hasStandby {
		w.schedule(8*time.Second, func() { w.startSpare() })
	}
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, event{time: w.now + delay, sequence: w.eventCount, run: run})
}

// runUntil returns after the first violation, once isDone holds, or at the end of duration.
func (w *world) runUntil(duration time.Duration, isDone func() bool) (hasEnded bool) {
	for deadline := w.now + duration; w.violation == nil && w.events[0].time <= deadline; {
		next := heap.Pop(&w.events).(event)
		w.now = next.time
		next.run()
		if isDone != nil && isDone() {
			return true
		}
	}
	return false
}

func (w *world) reportViolation(property, format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("seed=%d: violation of %s at %s in batch %d: %s",
			w.seed, property, w.now, w.getLatestBatch(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) hasFaults() bool { return w.getLatestBatch() < w.lastFaultBatch }

// drawChance is true once in count calls, on average.
func (w *world) drawChance(count int) bool { return w.random.IntN(count) == 0 }

func (w *world) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func drawElement[T any](w *world, elements []T) T { return elements[w.random.IntN(len(elements))] }

// listProcesses returns the running processes of member.
func (w *world) listProcesses(member protocol.MemberID) []*process {
	return slices.Clone(w.memberProcesses[member])
}
