// Package runner executes one machine's share of a plan: it starts the members, applies the
// timeline by the wall clock, and drives the clients. Machines need no channel between them.
package runner

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/protocol"
)

const (
	readyTimeout = 5 * time.Minute
	// clientLead is how long the clients have to subscribe before the timeline starts.
	clientLead = 2 * time.Second
	// drainDuration is how long the clients go on after the timeline, for the certificates of its last slots.
	drainDuration = 3 * time.Second
)

// ErrUnexpectedExit marks a member's process that exited although no fault stopped it.
var ErrUnexpectedExit = errors.New("a member exited by itself")

// Options describes one machine's share of a run.
type Options struct {
	Plan     *scenario.Plan
	Binaries Binaries
	// LogLevel applies to the members.
	LogLevel slog.Level
	// Addresses is indexed by member id, and is the same on every machine.
	Addresses []Addresses
	// The first HostCount machines run members. LoadHostCount more only send load.
	HostIndex, HostCount, LoadHostCount int
	// HasRouter puts each member in a network namespace of its own. Addresses must come from [AssignRoutedAddresses].
	HasRouter bool
	// IsMachineShared states that all hosts run on this machine, so the members of all count against its cores and memory.
	IsMachineShared bool
	// DataDirectory holds the members' disks. OutputDirectory holds the history, and must survive a power loss.
	DataDirectory, OutputDirectory string
	// Start is the origin of the timeline. If it is zero, the timeline starts once this machine's members are ready.
	Start    time.Time
	Progress *log.Logger
}

type runner struct {
	Options
	trust       *protocol.TrustStore
	history     *history.Writer
	abort       context.CancelCauseFunc
	supervisors []*supervisor
	assignment  binaryAssignment
	// clients holds the goroutines that run until the end of the recording.
	clients sync.WaitGroup
	// network is nil unless HasRouter is set.
	network *routedNetwork
	// active holds the faults in force that the lab applies, oldest first. It and the next two fields belong to the timeline.
	active      []*scenario.Occurrence
	hasBackup   map[string]bool
	isMeasuring bool

	// mutex guards the fields below.
	mutex   sync.Mutex
	cluster *devnet.Cluster
	exits   error
}

// RunPlan runs this machine's members until the end of the plan, and leaves the compressed history in the
// output directory. If it is killed, a call with the same options resumes the run.
// An error that is [ErrUnexpectedExit] leaves a complete history.
func RunPlan(ctx context.Context, options Options) (err error) {
	r := &runner{Options: options, hasBackup: make(map[string]bool)}
	for _, directory := range []*string{&r.DataDirectory, &r.OutputDirectory} {
		if *directory, err = filepath.Abs(*directory); err != nil {
			return err
		}
	}
	if r.assignment, err = r.assignBinaries(); err != nil {
		return err
	}
	if r.HasRouter {
		if r.network, err = startRoutedNetwork(r.Plan); err != nil {
			return err
		}
		defer r.network.Close()
	}
	r.createSupervisors()
	if err := errors.Join(devnet.CheckLimits(len(r.supervisors)+r.cluster.OtherProcessCount), os.MkdirAll(r.getMemberHistoryDirectory(), 0o755)); err != nil {
		return err
	}
	lastWriteAt, err := r.findLastWrite()
	if err != nil {
		return err
	}
	markerDirectory, err := r.selectMarkerDirectory()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(markerDirectory)) }()
	if err := r.prepareDirectory(!lastWriteAt.IsZero()); err != nil {
		return err
	}
	genesis, trust, err := config.LoadTrustStore(r.getGenesisFile())
	if err != nil {
		return err
	}
	// After a power loss, the members validate for themselves whatever their disks have lost.
	if r.trust = trust; lastWriteAt.IsZero() {
		if err := devnet.RecordValidatedGenesis(genesis, r.cluster.Manifest.ListConfigFiles()); err != nil {
			return err
		}
	}
	if r.history, err = history.CreateWriter(r.getHistoryDirectory(), "runner"); err != nil {
		return err
	}
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	err = r.runCluster(ctx, lastWriteAt)
	r.runOnAll(func(s *supervisor) error {
		s.stopSchedules()
		stopProcess(&s.gatewayProcess, terminationTimeout)
		stopProcess(&s.process, terminationTimeout)
		stopProcess(&s.secondProcess, terminationTimeout)
		stopProcess(&s.signerProcess, terminationTimeout)
		return s.releaseSockets()
	})
	if err := errors.Join(err, r.history.Close(), r.packOutput()); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.exits
}

func (r *runner) isLocal(id protocol.MemberID) bool {
	return scenario.FindHost(id, r.HostCount) == r.HostIndex
}

func (r *runner) isLiar(id protocol.MemberID) bool { return slices.Contains(r.Plan.Liars, id) }

func (r *runner) listHonestMembers() (ids []protocol.MemberID) {
	for id := range protocol.MemberID(r.Plan.MemberCount) {
		if !r.isLiar(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *runner) createSupervisors() {
	r.cluster = &devnet.Cluster{Manifest: &devnet.Manifest{GenesisFile: r.getGenesisFile()}}
	for id := range protocol.MemberID(r.Plan.MemberCount) {
		if r.isLocal(id) {
			entry := r.describeMember(id, false)
			r.supervisors = append(r.supervisors, &supervisor{runner: r, entry: entry, index: r.addProcess(entry), recorded: make(map[history.FaultKind]bool)})
		} else if r.IsMachineShared {
			r.cluster.OtherProcessCount++
		} else {
			r.cluster.RemoteMemberCount++
		}
	}
}

// addProcess adds entry to the cluster's manifest, and returns its index there.
func (r *runner) addProcess(entry devnet.Member) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cluster.Manifest.Members, r.cluster.Processes = append(r.cluster.Manifest.Members, entry), append(r.cluster.Processes, nil)
	return len(r.cluster.Processes) - 1
}

// listProcesses returns the cluster's manifest entries: those of the supervisors, and then the signers and second processes.
func (r *runner) listProcesses() []devnet.Member {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.cluster.Manifest.Members)
}

func (r *runner) startProcess(index int, command []string) (*child, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cluster.Manifest.Members[index].Command = command
	if err := r.cluster.StartMember(index); err != nil {
		return nil, err
	}
	process, name := &child{Process: r.cluster.Processes[index]}, r.cluster.Manifest.Members[index].Name
	go func() {
		if description := process.DescribeExit(); !process.isExitExpected.Load() {
			r.Progress.Printf("%s exited by itself: %s", name, description)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.exits = errors.Join(r.exits, fmt.Errorf("%w: %s: %s", ErrUnexpectedExit, name, description))
		}
	}()
	return process, nil
}

// selectStartedProcesses returns the cluster without the members that have never run.
func (r *runner) selectStartedProcesses() *devnet.Cluster {
	started := &devnet.Cluster{Manifest: new(devnet.Manifest)}
	for index, process := range r.cluster.Processes {
		if process != nil {
			started.Manifest.Members, started.Processes = append(started.Manifest.Members, r.cluster.Manifest.Members[index]), append(started.Processes, process)
		}
	}
	return started
}

// runOnAll queues operation for every supervisor, and returns once all are done.
func (r *runner) runOnAll(operation func(*supervisor) error) {
	for _, s := range r.supervisors {
		s.queueOperation(func() error { return operation(s) })
	}
	for _, s := range r.supervisors {
		<-s.lastOperation
	}
}

func (r *runner) runCluster(ctx context.Context, lastWriteAt time.Time) error {
	elapsed := scenario.BeforeStart
	if !r.Start.IsZero() {
		elapsed = max(elapsed, time.Since(r.Start))
	}
	steps, active := listSteps(r.Plan, elapsed)
	for _, s := range r.supervisors {
		s.isUpgradePending = slices.ContainsFunc(steps, func(next step) bool {
			return next.kind == stepBegin && next.fault.Action == scenario.ActionUpgrade && next.fault.HasMember(s.entry.ID)
		})
	}
	if err := r.startMembers(ctx, active, lastWriteAt); err != nil {
		return err
	}
	if r.Start.IsZero() {
		readyContext, cancel := context.WithTimeout(ctx, readyTimeout)
		defer cancel()
		if err := r.selectStartedProcesses().WaitUntilReady(readyContext); err != nil {
			return err
		}
		r.Start = time.Now().Add(clientLead).Round(r.Plan.Parameters.GetPeriod())
	}
	manifest := &devnet.Manifest{GenesisFile: r.getGenesisFile(), Members: r.listProcesses()[:len(r.supervisors)]}
	if err := manifest.WriteFile(filepath.Join(r.OutputDirectory, devnet.ManifestFileName)); err != nil {
		return err
	}
	if r.HostIndex == 0 && lastWriteAt.IsZero() {
		if err := r.recordRun(); err != nil {
			return err
		}
	}
	r.Progress.Printf("%s: %d of %d members on this machine, %d liars in all; the timeline runs for %s from %s",
		r.Plan.Name, len(r.supervisors), r.Plan.MemberCount, len(r.Plan.Liars), r.Plan.Duration, r.Start.Format(time.RFC3339Nano))

	clientContext, stopClients := context.WithCancel(ctx)
	r.clients.Go(func() {
		if err := r.recordClients(clientContext, manifest); err != nil {
			r.abort(fmt.Errorf("record clients: %w", err))
		}
	})
	r.clients.Go(func() { r.recordUsage(clientContext, false) })
	r.clients.Go(func() { r.recordActivity(clientContext) })
	r.clients.Go(func() {
		if err := r.recordMachine(clientContext); err != nil && clientContext.Err() == nil {
			r.abort(fmt.Errorf("record the machine's CPU time: %w", err))
		}
	})
	r.startProbes(clientContext)
	fetchRemainingTraces := r.startTraceCollectors(clientContext)
	r.startApplications(clientContext)
	err := r.runTimeline(clientContext, steps)
	if err == nil {
		err = devnet.SleepFor(ctx, time.Until(r.Start.Add(r.Plan.Duration+r.getDrainDuration())))
	}
	stopClients()
	r.clients.Wait()
	if err != nil {
		return err
	}
	fetchRemainingTraces(ctx)
	return context.Cause(ctx)
}

// startMembers starts the members under the faults that are already in force. In a resumed
// run, whose history was last written at lastWriteAt, it first records that they have been down since.
func (r *runner) startMembers(ctx context.Context, active []*scenario.Occurrence, lastWriteAt time.Time) error {
	var ids []protocol.MemberID
	for _, s := range r.supervisors {
		ids = append(ids, s.entry.ID)
		s.recorded[history.FaultDown] = !lastWriteAt.IsZero()
	}
	if !lastWriteAt.IsZero() {
		r.recordFault(history.NewInstant(lastWriteAt), history.FaultDown, true, ids)
		r.recordFault(0, history.FaultPaused, false, ids)
		r.recordFault(0, history.FaultImpaired, false, ids)
	}
	r.active = slices.DeleteFunc(active, func(fault *scenario.Occurrence) bool { return fault.IsExternal })
	r.recordClocks(ids)
	for _, fault := range r.active {
		if fault.Action == scenario.ActionBlockedUDP {
			r.recordOccurrence(0, fault, true)
		}
	}
	if err := r.publishFaults(); err != nil {
		return err
	}
	r.runOnAll(func(s *supervisor) error {
		s.faults = slices.DeleteFunc(slices.Clone(r.active), func(fault *scenario.Occurrence) bool {
			return !fault.HasMember(s.entry.ID) && fault.FindSide(s.entry.ID) == 0
		})
		return s.reconcileProcesses()
	})
	return context.Cause(ctx)
}

func (r *runner) recordRun() error {
	genesis, err := os.ReadFile(r.getGenesisFile())
	if err != nil {
		return err
	}
	roundTrip, lossShare := r.Plan.FindWorstPath()
	r.history.WriteRecord(history.Record{Run: &history.Run{
		Name: r.Plan.Name, Seed: r.Plan.Seed, Genesis: genesis, Byzantine: r.Plan.Liars, Shipped: r.assignment.shipped, Sites: r.Plan.Sites,
		Start: history.NewInstant(r.Start), Duration: history.Duration(r.Plan.Duration), Expectations: r.Plan.Expectations,
		HostCount: r.HostCount, Probes: r.assignProbes(),
		HasDefaultLimits: r.Plan.HasDefaultLimits, Exercises: r.Plan.Exercises, RoundTrip: roundTrip, LossShare: lossShare,
		Entries: r.Plan.Entries,
	}})
	return nil
}
