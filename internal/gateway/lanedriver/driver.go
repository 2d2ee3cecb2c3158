// Package lanedriver runs the lane rules on a gateway's sockets, disk and processors.
//
// The rules see only headers, under one mutex. All that takes time happens outside it: decoding and hashing in the goroutine
// of each connection, signatures in a pool, and writes in the chunk store. docs/internals/gateway-protocol.md describes the frames.
package lanedriver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/broadcast"
	"laketon.example/laketon/internal/gateway/chunkstore"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lane/rules"
	"laketon.example/laketon/internal/gateway/leader"
	"laketon.example/laketon/internal/gateway/mesh"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/diskfault"
)

// Options configures a [Driver].
type Options struct {
	// Directory is the gateway's data directory.
	Directory string
	Crypto    lane.Crypto
	// SegmentSize, unless it is 0, replaces the default size of the chunk store's files.
	SegmentSize int64
	FaultHook   diskfault.Hook
	// AlwaysShardsCuts lets a test disperse a small cut like a large one.
	AlwaysShardsCuts bool
	// AlterProposal and FilterFrame are nil, except to test a faulty gateway.
	AlterProposal func(*leader.Proposal)
	// FilterFrame returns the frame that receiver gets instead, or nil.
	FilterFrame func(receiver protocol.MemberID, frame *mesh.Frame) *mesh.Frame
}

// Driver implements reader.Lanes. It is safe for concurrent use.
type Driver struct {
	*core.Services
	options     Options
	startTime   time.Time
	mesh        *mesh.Mesh
	broadcaster *broadcast.Broadcaster
	metrics     metrics
	cuts        cutTable
	// jobSlots bounds the concurrent signature work.
	jobSlots *semaphore.Weighted
	// chunkReads limits answerPiece.
	chunkReads *rate.Limiter
	// peers lists the other members of the latest member set and of that of the applied batch.
	peers atomic.Pointer[[]protocol.MemberID]
	// pauseEnds maps a lagging member to the time.Time until which it gets no chunks.
	pauseEnds sync.Map
	// chunks is nil until the first LoadState has opened the store.
	chunks atomic.Pointer[chunkstore.Store[lane.Chunk]]
	// timeoutChanged wakes runTimer.
	timeoutChanged chan struct{}

	mutex sync.Mutex
	// machine is nil until the first LoadState.
	machine *rules.Machine
	// timerDeadline is the deadline of machine at which runTimer wakes.
	timerDeadline time.Duration
	// headers holds those of the stored chunks, and unsyncedIDs those among them that machine has not seen synced.
	headers     map[protocol.Hash]*lane.Header
	unsyncedIDs map[protocol.Hash]bool
	owner       ownerState
	final       finalState
	// activeRefusal is that of RefuseNewKeys, or nil.
	activeRefusal error
}

// New returns a driver, and registers its protocols with the peers of services, whose stores are open.
func New(services *core.Services, options Options) *Driver {
	driver := &Driver{
		Services: services, options: options, startTime: time.Now(), metrics: newMetrics(services.Metrics.Registry),
		cuts: cutTable{byBatch: map[uint64]*batchCuts{}}, jobSlots: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0))),
		timeoutChanged: make(chan struct{}, 1), headers: map[protocol.Hash]*lane.Header{}, unsyncedIDs: map[protocol.Hash]bool{},
		chunkReads: rate.NewLimiter(maxChunkReadsPerSecond, maxChunkReadsPerSecond),
	}
	driver.peers.Store(new([]protocol.MemberID))
	driver.mesh, driver.broadcaster = driver.newMesh(), driver.newBroadcaster()
	driver.changeRole(rules.Role{Phase: rules.Standby})
	driver.registerGauges()
	return driver
}

// Run returns once ctx, the gateway's Lifetime, has ended.
func (driver *Driver) Run(ctx context.Context) {
	defer driver.mesh.WaitForWriters()
	driver.Goroutines.Go(func() { driver.runTimer(ctx) })
	driver.Goroutines.Go(func() { driver.watchQueue(ctx) })
	driver.Goroutines.Go(func() { driver.broadcaster.RunRelay(ctx) })
	var resumeCount int
	for latest := range driver.Chain.IterateLatest(ctx) {
		driver.updatePeers(ctx, latest.Verifier.MemberSet)
		if driver.isLagging() {
			resumeCount = 0
		} else if resumeCount < resumeBatchCount {
			resumeCount++
			driver.broadcastFrame(&mesh.Frame{Type: FrameResume})
		}
		isHealthy := !driver.HasSigningFailed() && driver.StoreFailure.Load() == nil
		driver.updateMachine(func(now time.Duration) {
			driver.machine.SetHealthy(isHealthy)
			driver.reportOpenBatches(now)
		})
		driver.cuts.deleteBefore(latest.Number - min(latest.Number, retainedCutCount))
	}
}

// reportOpenBatches passes each batch that is still open to the machine, which ignores those that it knows. The caller holds mutex.
func (driver *Driver) reportOpenBatches(now time.Duration) {
	latest := driver.Chain.GetLatest()
	for number := latest.Number + 1 - min(latest.Number, uint64(latest.Parameters.SealLag)); number <= latest.Number; number++ {
		if batch, err := driver.Chain.WaitForRecentBatch(driver.Lifetime, number); err == nil {
			driver.machine.HandleBatch(now, driver.describeBatch(batch))
		}
	}
}

// Close closes the chunk store, after the gateway's goroutines have returned.
func (driver *Driver) Close() error {
	if chunks := driver.chunks.Load(); chunks != nil {
		return chunks.Close()
	}
	return nil
}

// updatePeers keeps leavers until the stream has passed their handover, because they may hold the only copies of a chunk.
func (driver *Driver) updatePeers(ctx context.Context, latest *protocol.MemberSet) {
	var peers []protocol.MemberID
	for _, set := range []*protocol.MemberSet{latest, driver.Chain.FindVerifier(driver.Batches.GetAppliedBatch() + 1).MemberSet} {
		for index := range set.Members {
			peers = append(peers, set.Members[index].ID)
		}
	}
	slices.Sort(peers)
	peers = slices.DeleteFunc(slices.Compact(peers), func(member protocol.MemberID) bool { return member == driver.Member })
	if !slices.Equal(peers, *driver.peers.Load()) {
		driver.mesh.SetPeers(ctx, peers)
		driver.peers.Store(&peers)
	}
}

// LoadState implements reader.Lanes. It starts the rules anew, so a skip of the stream ends the gateway's generation.
func (driver *Driver) LoadState(ctx context.Context) {
	if ctx.Err() != nil || driver.chunks.Load() == nil && !driver.openChunkStore(ctx) {
		return
	}
	state := driver.Batches.GetState()
	history := []lane.Lanes{state.Lanes}
	for len(history) < rules.HistoryLength && uint64(len(history)) < state.Batch {
		earlier, err := driver.ReadState(state.Batch - uint64(len(history)))
		if err != nil {
			break
		}
		history = append(history, earlier.Lanes)
	}
	slices.Reverse(history)
	config := rules.Config{
		Member: driver.Member, Crypto: driver.options.Crypto, Seed: rand.Uint64(), FindVerifier: driver.Chain.FindVerifier,
		AppliedBatch: state.Batch, History: history,
	}
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	for id, header := range driver.headers {
		if driver.unsyncedIDs[id] {
			driver.deleteChunks(id)
		} else {
			config.StoredChunks = append(config.StoredChunks, header)
		}
	}
	driver.changeRole(rules.Role{Phase: rules.Standby})
	driver.machine, driver.final = rules.New(config), finalState{changed: make(chan struct{})}
	driver.reportOpenBatches(driver.readClock())
	driver.performActions()
}

func (driver *Driver) readClock() time.Duration { return time.Since(driver.startTime) }

// updateMachine calls update, which passes events to the machine, and starts the actions that follow. It does nothing before LoadState.
func (driver *Driver) updateMachine(update func(now time.Duration)) {
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	if driver.machine != nil {
		update(driver.readClock())
		driver.performActions()
	}
}

// startTask calls task in a new goroutine, and passes its result to updateMachine unless that is nil or a later machine has started.
// The caller holds mutex.
func (driver *Driver) startTask(task func() (update func(now time.Duration))) {
	machine := driver.machine
	driver.Goroutines.Go(func() {
		if update := task(); update != nil {
			driver.updateMachine(func(now time.Duration) {
				if driver.machine == machine {
					update(now)
				}
			})
		}
	})
}

// performActions never blocks. The caller holds mutex.
func (driver *Driver) performActions() {
	actions := driver.machine.TakeActions()
	for _, role := range actions.Roles {
		driver.changeRole(role)
	}
	driver.deleteChunks(actions.Deletions...)
	for _, header := range actions.Broadcasts {
		var request *mesh.Frame
		if !driver.isCoded(header) {
			actions.Sends, request = removeAckRequest(actions.Sends, header.ID)
		}
		driver.Goroutines.Go(func() { driver.broadcastChunk(header, request) })
	}
	for _, send := range actions.Sends {
		if frame := buildMessageFrame(send.Message); send.IsBroadcast {
			driver.broadcastFrame(frame)
		} else {
			driver.sendFrame(send.To, frame)
		}
	}
	for _, job := range actions.Jobs {
		driver.startJob(job)
	}
	for _, assembly := range actions.Assemblies {
		driver.startAssembly(assembly)
	}
	if actions.Close != nil {
		driver.startClose(actions.Close)
	}
	if actions.SignOpen != nil {
		driver.startOpenSignature(actions.SignOpen)
	}
	for _, proposal := range actions.Cuts {
		driver.Goroutines.Go(func() {
			if err := driver.leadBatch(proposal.Batch, proposal.Cut); err != nil {
				driver.ReportFailure(core.OperationLead, fmt.Errorf("batch=%d: %w", proposal.Batch, err))
			}
		})
	}
	for _, verdict := range actions.Verdicts {
		driver.cuts.deliverVerdict(verdict.Batch, verdict.Cut, verdict.Err)
	}
	driver.final.addActions(actions.Outcomes, actions.FetchBatch)
	if deadline := driver.machine.GetDeadline(); deadline < driver.timerDeadline {
		driver.timerDeadline = deadline
		channels.SendSignal(driver.timeoutChanged)
	}
}

func (driver *Driver) startJob(job *rules.Job) {
	driver.startTask(func() func(time.Duration) {
		if driver.jobSlots.Acquire(driver.Lifetime, 1) != nil {
			return nil
		}
		defer driver.jobSlots.Release(1)
		job.Run()
		return func(now time.Duration) { driver.machine.HandleJob(now, job) }
	})
}

func (driver *Driver) runTimer(ctx context.Context) {
	const maxDelay = time.Second
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-driver.timeoutChanged:
		}
		driver.updateMachine(func(now time.Duration) {
			if driver.machine.GetDeadline() <= now {
				driver.machine.HandleTimeout(now)
			}
		})
		driver.mutex.Lock()
		driver.timerDeadline = driver.readClock() + maxDelay
		if driver.machine != nil {
			driver.timerDeadline = min(driver.timerDeadline, driver.machine.GetDeadline())
		}
		timer.Reset(driver.timerDeadline - driver.readClock())
		driver.mutex.Unlock()
	}
}
