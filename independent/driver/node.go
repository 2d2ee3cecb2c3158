package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// node is one member's directory, process and clients.
type node struct {
	*driver
	index          int
	isLiar         bool
	directory, url string
	isCoordinating atomic.Bool
	inFlightCount  atomic.Int32

	mutex   sync.Mutex
	process *process
}

type process struct {
	*os.Process
	input      io.Writer
	isStopping atomic.Bool
	exited     chan struct{}
}

func newNode(d *driver, index int) *node {
	return &node{
		driver: d, index: index, isLiar: slices.Contains(d.plan.Liars, index),
		directory: filepath.Join(d.dataDirectory, formatName(index)), url: fmt.Sprintf("http://127.0.0.1:%d", d.basePort+2*index+1),
	}
}

func (n *node) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n *node) isLabMember() bool { return n.isLiar || n.simulatesClockSteps }

func (n *node) recordProcess(event, detail string) {
	n.recorder.writeRecord("process", fields{"node": n.index, "event": event, "detail": detail})
}

func (n *node) startProcess(ctx context.Context) {
	command := exec.Command(filepath.Join(n.binaryDirectory, "laketon"), "run", "--config", n.getPath("config.toml"))
	if n.isLabMember() && n.index < n.memberCount {
		command = exec.Command(filepath.Join(n.binaryDirectory, "laketon-lab"), "member",
			"--settings", n.getOutputPath("settings.json"), "--id", strconv.Itoa(n.index), "--config", n.getPath("config.toml"))
	}
	logFile := requireValue(os.OpenFile(n.getOutputPath("logs", formatName(n.index)+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer func() { _ = logFile.Close() }()
	command.Stderr = logFile
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "LAKETON_COLLECTOR_PROCS=8")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output := bufio.NewScanner(requireValue(command.StdoutPipe()))
	input := requireValue(command.StdinPipe())
	n.recordProcess("start", "")
	started := &process{input: input, exited: make(chan struct{})}
	n.startCommand(command, started.exited)
	started.Process = command.Process
	n.mutex.Lock()
	n.process = started
	n.mutex.Unlock()
	go func() {
		defer close(started.exited)
		// A liar prints the conflicting statements that it sends.
		for output.Scan() {
			if conflict := (fields{}); json.Unmarshal(output.Bytes(), &conflict) == nil {
				conflict["node"] = n.index
				kind := "conflict"
				if conflict["halfIndex"] != nil {
					kind = "split"
				}
				n.recorder.writeRecord(kind, conflict)
			}
		}
		if err := command.Wait(); !started.isStopping.Load() {
			n.recordProcess("exit", fmt.Sprint(err))
		}
	}()
	if !n.isLiar {
		go n.probeRestartedNode(ctx)
	}
}

// startCommand forks from a thread of its own, whose scheduling settings the child inherits.
// That thread lasts until exited is closed, because its end sends the parent-death signal.
func (n *node) startCommand(command *exec.Cmd, exited <-chan struct{}) {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if attributes := requireValue(unix.SchedGetAttr(0, 0)); n.sharesCores && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Policy, attributes.Runtime = unix.SCHED_BATCH, uint64(20*time.Millisecond)
			requireSuccess(unix.SchedSetAttr(0, attributes, 0))
			requireSuccess(unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(4*time.Millisecond), 0, 0, 0))
		}
		result <- command.Start()
		<-exited
	}()
	requireSuccess(<-result)
}

func (n *node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

func (n *node) sendSignal(signal syscall.Signal) {
	if current := n.getProcess(); current != nil {
		_ = current.Signal(signal) // The exit of a process has its own record.
	}
}

// stopProcess returns when the process has exited. One that ignores signal for 20 s is recorded and killed.
func (n *node) stopProcess(signal syscall.Signal) {
	current := n.getProcess()
	current.isStopping.Store(true)
	n.recordProcess("stop", signal.String())
	n.sendSignal(signal)
	select {
	case <-current.exited:
	case <-time.After(20 * time.Second):
		n.recordProcess("exit", "still running 20 s after "+signal.String())
		n.sendSignal(syscall.SIGKILL)
		<-current.exited
	}
}

// applyFaults starts the node and applies its faults in order. Those from before this start of the driver are omitted.
func (n *node) applyFaults(ctx context.Context) {
	firstSecond := n.getPlanSecond()
	n.startProcess(ctx)
	for _, fault := range n.plan.Faults {
		if fault.Node == n.index && fault.Second >= firstSecond && n.waitUntilSecond(ctx, fault.Second) {
			n.applyFault(ctx, fault)
		}
	}
}

func (n *node) applyFault(ctx context.Context, fault nodeFault) {
	duration := time.Duration(fault.Duration * float64(time.Second))
	// The backup is outside the data directory, so a power loss does not truncate it.
	backup := filepath.Join(os.TempDir(), fmt.Sprintf("laketon-backup-%d-%d-%d", n.seed, n.startUnixSeconds, n.index))
	restoresBackup := fault.Action == actionOldData || fault.Action == actionOldMachine
	switch {
	case fault.Action == actionKillCoordinator && !n.isCoordinating.Load(), restoresBackup && !hasFile(backup):
	case fault.Action == actionPause || fault.Action == actionBackup:
		n.recordProcess("pause", fault.Action)
		n.sendSignal(syscall.SIGSTOP)
		waitDuration(ctx, max(duration, 20*time.Millisecond))
		if fault.Action == actionBackup && !hasFile(backup) {
			requireSuccess(exec.Command("cp", "-a", n.getPath("data"), backup).Run())
		}
		n.sendSignal(syscall.SIGCONT)
		n.recordProcess("resume", "")
	default:
		n.stopProcess(syscall.SIGKILL)
		if fault.Action != actionKill && fault.Action != actionKillCoordinator {
			n.recordProcess("disk", fault.Action)
			n.recorder.flushFile()
			requireSuccess(os.RemoveAll(n.getPath("data")))
		}
		if restoresBackup {
			requireSuccess(exec.Command("cp", "-a", backup, n.getPath("data")).Run())
			requireSuccess(exec.Command("find", n.getPath("data"), "-exec", "sync", "{}", "+").Run())
			requireSuccess(os.RemoveAll(backup))
		}
		if fault.Action == actionEmptyMachine || fault.Action == actionOldMachine {
			requireSuccess(os.RemoveAll(n.getPath("votes.log")))
			requireSuccess(os.RemoveAll(n.getPath("data/votes.log")))
		}
		waitDuration(ctx, duration)
		n.startProcess(ctx)
	}
}
