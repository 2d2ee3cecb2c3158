package runner

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/procfs"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
)

const (
	// activitySampleCount is low, because a sample reads a file for each thread of each member.
	activitySampleCount   = 6
	machineSampleInterval = time.Second
)

// recordActivity records how the processes of this machine's honest members spend the timeline.
func (r *runner) recordActivity(ctx context.Context) {
	type reading struct {
		measure.Activity
		at history.Instant
	}
	readings := make(map[int]reading)
	for index := range activitySampleCount + 1 {
		if devnet.SleepFor(ctx, time.Until(r.Start.Add(r.Plan.Duration*time.Duration(index)/activitySampleCount))) != nil {
			return
		}
		for _, entry := range r.listProcesses()[:len(r.supervisors)] {
			if entry.IsByzantine {
				continue
			}
			activity, isRunning := measure.ReadActivity(entry.ProcessID)
			previous, current := readings[entry.ProcessID], reading{activity, history.ReadClock()}
			readings[entry.ProcessID] = current
			if isRunning && previous.at != 0 {
				r.history.BufferRecord(history.Record{At: current.at, Activity: &history.Activity{
					Member: entry.ID, Start: previous.at, UserMicros: (current.User - previous.User).Microseconds(),
					KernelMicros:   (current.Kernel - previous.Kernel).Microseconds(),
					RunQueueMicros: max(current.RunQueue-previous.RunQueue, 0).Microseconds(),
				}})
			}
		}
	}
}

// recordMachine records how this machine's cores spend the timeline.
func (r *runner) recordMachine(ctx context.Context) error {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	var previous procfs.CPUStat
	var previousAt history.Instant
	convertSeconds := func(seconds float64) int64 { return int64(math.Round(1000 * seconds)) }
	for offset := max(time.Since(r.Start), 0); offset <= r.Plan.Duration; offset += machineSampleInterval {
		if err := devnet.SleepFor(ctx, time.Until(r.Start.Add(offset))); err != nil {
			return err
		}
		statistics, err := filesystem.Stat()
		if err != nil {
			return err
		}
		current, now := statistics.CPUTotal, history.ReadClock()
		current.User, current.System = current.User+current.Nice, current.System+current.IRQ+current.SoftIRQ
		if previousAt != 0 {
			r.history.BufferRecord(history.Record{At: now, Machine: &history.Machine{
				Host: r.HostIndex, Start: previousAt, UserMillis: convertSeconds(current.User - previous.User),
				KernelMillis: convertSeconds(current.System - previous.System), IOWaitMillis: convertSeconds(current.Iowait - previous.Iowait),
				IdleMillis: convertSeconds(current.Idle - previous.Idle), StealMillis: convertSeconds(current.Steal - previous.Steal),
			}})
		}
		previous, previousAt = current, now
	}
	return nil
}
