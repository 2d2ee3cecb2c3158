package devnet

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"laketon.example/laketon/internal/hosttuning"
)

const (
	// terminationTimeout is how long a node may take to exit after SIGTERM.
	terminationTimeout = 10 * time.Second
	pollInterval       = 50 * time.Millisecond
	probeTimeout       = 5 * time.Second
)

// Cluster supervises the processes of a manifest's members. It never restarts one by itself.
// Its methods must not be called concurrently.
type Cluster struct {
	Manifest *Manifest
	// Processes holds the latest process of each member, in the order of Manifest.Members.
	Processes []*Process
	// OtherProcessCount is the number of members that other supervisors run on this machine's cores.
	OtherProcessCount int
	// RemoteMemberCount is the number of members on other machines.
	RemoteMemberCount int
}

const (
	// minBarrierMemberCount is the size from which nodes open their files before any of them dials. See [hosttuning.StartBarrierVariable].
	minBarrierMemberCount = 100
	// firstInheritedDescriptor is that of exec.Cmd.ExtraFiles[0] in the child.
	firstInheritedDescriptor = 3
)

// StartCluster runs the command of each member of manifest and records its process id there.
func StartCluster(ctx context.Context, manifest *Manifest) (*Cluster, error) {
	cluster := &Cluster{Manifest: manifest, Processes: make([]*Process, len(manifest.Members))}
	var barrier []*os.File
	if len(manifest.Members) >= minBarrierMemberCount {
		reader, writer, err := os.Pipe()
		if err != nil {
			return nil, fmt.Errorf("create the start barrier: %w", err)
		}
		defer func() { _, _ = reader.Close(), writer.Close() }()
		barrier = []*os.File{reader, writer}
	}
	for index := range manifest.Members {
		err := ctx.Err()
		if err == nil {
			err = cluster.startMemberWithBarrier(index, barrier)
		}
		if err != nil {
			cluster.Terminate()
			return nil, err
		}
	}
	return cluster, nil
}

// StartMember runs the command of the member at index, whose previous process must have exited.
func (cluster *Cluster) StartMember(index int) error {
	return cluster.startMemberWithBarrier(index, nil)
}

func (cluster *Cluster) startMemberWithBarrier(index int, barrier []*os.File) error {
	member := &cluster.Manifest.Members[index]
	environment := buildEnvironment(len(cluster.Processes)+cluster.OtherProcessCount, cluster.RemoteMemberCount, runtime.GOMAXPROCS(0))
	isSharingCores := environment != nil
	if barrier != nil {
		environment = append(environment, hosttuning.StartBarrierVariable+"="+strconv.Itoa(firstInheritedDescriptor))
	}
	process, err := startProcess(member.Command, environment, member.LogFile, isSharingCores, barrier)
	if err != nil {
		return fmt.Errorf("start %s: %w", member.Name, err)
	}
	cluster.Processes[index], member.ProcessID = process, process.GetID()
	return nil
}

// maxCollectorProcs is where more threads stop speeding up a coordinator's fan-out.
const maxCollectorProcs = 8

// buildEnvironment runs each node on one thread when nodes outnumber cores, because every
// node would otherwise wake a thread per core to look for work. An explicit GOMAXPROCS turns this off.
func buildEnvironment(nodeCount, remoteCount, coreCount int) []string {
	if nodeCount <= coreCount || os.Getenv("GOMAXPROCS") != "" {
		return nil
	}
	return []string{
		"GOMAXPROCS=1", hosttuning.CollectorProcsVariable + "=" + strconv.Itoa(min(coreCount, maxCollectorProcs)),
		hosttuning.RedialRateVariable + "=" + strconv.Itoa(hosttuning.ComputeRedialRate(nodeCount, nodeCount+remoteCount, coreCount)),
	}
}

// WaitUntilReady returns nil once each member that is not Byzantine has answered /readyz with 200.
// It returns an error if any process exits, or ctx ends, before that.
func (cluster *Cluster) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	cluster.WatchExits(ctx, func(member Member, description string) {
		cancel(fmt.Errorf("%s exited before the cluster was ready: %s", member.Name, description))
	})
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: probeTimeout}
	for _, member := range cluster.Manifest.Members {
		if member.IsByzantine {
			continue
		}
		var lastErr error
		if err := PollUntil(ctx, func() bool {
			err := probeReadiness(ctx, client, member.APIURL)
			if lastErr == nil || ctx.Err() == nil {
				lastErr = err
			}
			return err == nil
		}); err != nil {
			return fmt.Errorf("%w (waiting for %s: %w)", err, member.Name, lastErr)
		}
	}
	return context.Cause(ctx)
}

func probeReadiness(ctx context.Context, client *http.Client, apiURL string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, apiURL+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, 512)) // The body only adds detail to the status.
	return fmt.Errorf("/readyz answered %s: %q", response.Status, body)
}

// PollUntil calls isDone periodically until it returns true. If ctx ends first, it returns the cause.
func PollUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		if err := SleepFor(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

// SleepFor returns nil after duration. If ctx ends first, it returns the cause.
func SleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}

// WatchExits calls handleExit, concurrently, for each current process that exits before ctx ends. It does not block.
func (cluster *Cluster) WatchExits(ctx context.Context, handleExit func(member Member, description string)) {
	for index, process := range cluster.Processes {
		member := cluster.Manifest.Members[index]
		go func() {
			select {
			case <-ctx.Done():
			case <-process.GetExitChannel():
				if ctx.Err() == nil {
					handleExit(member, process.DescribeExit())
				}
			}
		}()
	}
}

// Terminate stops all processes in parallel and returns once they have exited.
func (cluster *Cluster) Terminate() {
	var group sync.WaitGroup
	for _, process := range cluster.Processes {
		if process != nil {
			group.Go(func() { process.Terminate(terminationTimeout) })
		}
	}
	group.Wait()
}
