package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"time"
)

// maxMainConnectionCount is the most load that shares a process with the subscribers whose wait is measured.
const maxMainConnectionCount = 1000

// workerGCPercent makes collections rare, because each scans the stacks of thousands of waiting requests.
const workerGCPercent = 500

// workerThreadsPerCore is for all workers together. With fewer threads, they get too little of a
// busy host and send late. With many more, they spend their time waking and preempting threads.
const workerThreadsPerCore = 2

// WorkerCommand is the subcommand for which this executable must call [RunWorker].
const WorkerCommand = "record-worker"

// shard is part Index of Count equal parts of a load. With Count 0 it is empty.
type shard struct{ Index, Count int }

type workerInput struct {
	Options Options
	Shard   shard
}

// countWorkers returns the number of child processes that config needs for its peak number of connections.
func countWorkers(config *Config, period time.Duration) int {
	var peak float64
	for _, reference := range config.Phases {
		var connectionCount float64
		for _, phase := range config.Phases {
			if phase.From <= reference.From && (phase.To == 0 || reference.From < phase.To) {
				// A request waits about one period for its certificate, and longer in an overloaded cluster.
				connectionCount += (phase.TimeRate+phase.StampRate)*max(phase.BurstFactor, 1)*3*period.Seconds() +
					float64(phase.SubscriberCount+phase.SlowSubscriberCount)
			}
		}
		peak = max(peak, connectionCount)
	}
	if peak <= maxMainConnectionCount {
		return 0
	}
	return int(math.Ceil(peak / float64(getMaxConnectionCount())))
}

// superviseWorker runs one worker until ctx ends. The worker stops at the end of its input, so also if this process dies.
func superviseWorker(ctx context.Context, input workerInput) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	var output bytes.Buffer
	command := exec.CommandContext(ctx, executable, WorkerCommand)
	command.Stderr = &output
	// The goroutine of a waiting request would grow its stack again for the answer.
	command.Env = append(os.Environ(), "GODEBUG=gcshrinkstackoff=1")
	pipe, err := command.StdinPipe()
	if err != nil {
		return err
	}
	command.Cancel = pipe.Close
	if err = command.Start(); err == nil {
		_ = json.NewEncoder(pipe).Encode(input) // A worker that does not get its input fails.
		if err = command.Wait(); command.ProcessState.Success() {
			return nil
		}
	}
	return fmt.Errorf("load worker %d of %d: %w: %.2000s", input.Shard.Index, input.Shard.Count, err, output.Bytes())
}

// RunWorker generates the part of a load that input describes, until input or ctx ends.
func RunWorker(ctx context.Context, input io.Reader) error {
	var decoded workerInput
	if err := json.NewDecoder(input).Decode(&decoded); err != nil {
		return fmt.Errorf("decode worker input: %w", err)
	}
	if decoded.Options.Manifest == nil {
		return fmt.Errorf("decode worker input: manifest=null, expected the input that %q writes", "record")
	}
	g, err := newGenerator(decoded.Options, "load")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, input)
		cancel()
	}()
	debug.SetGCPercent(workerGCPercent)
	runtime.GOMAXPROCS((workerThreadsPerCore*runtime.GOMAXPROCS(0)-1)/max(workerThreadsPerCore, decoded.Shard.Count) + 1)
	g.shard = decoded.Shard
	for _, m := range g.members {
		m.maxConnectionCount /= int64(max(1, g.shard.Count))
	}
	g.startPhases(ctx, false)
	return g.flushUntilDone(ctx, func() {})
}
