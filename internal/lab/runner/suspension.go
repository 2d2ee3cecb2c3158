package runner

import (
	"cmp"
	"context"
	"sync"
	"syscall"
	"time"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/scenario"
)

// suspensionCause is a bit in a set of causes. A process runs while its set is empty, so no fault ends another's SIGSTOP.
type suspensionCause uint8

const (
	causePause suspensionCause = 1 << iota
	causeThrottle
	causeStall
)

// setSuspended adds cause to the process's set or removes it. It is safe for concurrent use, and does nothing for a nil process.
func (process *child) setSuspended(cause suspensionCause, isSuspended bool) {
	if process == nil {
		return
	}
	process.mutex.Lock()
	defer process.mutex.Unlock()
	previous := process.suspensions
	process.suspensions &^= cause
	if isSuspended {
		process.suspensions |= cause
	}
	switch {
	case previous == 0 && process.suspensions != 0:
		process.SendSignal(syscall.SIGSTOP)
	case previous != 0 && process.suspensions == 0:
		process.SendSignal(syscall.SIGCONT)
	}
}

// startTask runs task on a goroutine. stop cancels its context and returns once task has.
func startTask(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

// defaultThrottlePeriod is the default period of a control group's CPU quota.
const defaultThrottlePeriod = 100 * time.Millisecond

// applyThrottle lets the process run only for share of each throttlePeriod, until ctx ends.
func (process *child) applyThrottle(ctx context.Context, share float64, throttlePeriod time.Duration) {
	runDuration := time.Duration(share * float64(throttlePeriod))
	for devnet.SleepFor(ctx, runDuration) == nil {
		process.setSuspended(causeThrottle, true)
		_ = devnet.SleepFor(ctx, throttlePeriod-runDuration) // The loop's condition sees the end of ctx.
		process.setSuspended(causeThrottle, false)
	}
}

// applyStalls suspends processes during each of the member's remaining stalls, and records the actual instants, until ctx ends.
func (s *supervisor) applyStalls(ctx context.Context, stalls []scenario.Interval, processes ...*child) {
	setStalled := func(isStalled bool) {
		for _, process := range processes {
			process.setSuspended(causeStall, isStalled)
		}
	}
	for _, stall := range stalls {
		begin, end := s.runner.Start.Add(stall.Begin), s.runner.Start.Add(stall.End)
		if time.Now().After(end) {
			continue
		}
		if devnet.SleepFor(ctx, time.Until(begin)) != nil {
			return
		}
		setStalled(true)
		stalledAt := history.ReadClock()
		err := devnet.SleepFor(ctx, time.Until(end))
		record := history.Record{At: history.ReadClock(), Stall: &history.Stall{Member: s.entry.ID, Start: stalledAt}}
		setStalled(false)
		s.runner.history.BufferRecord(record)
		if err != nil {
			return
		}
	}
}

// scheduleProcesses pauses, throttles and stalls the first process as the faults in force demand. A stall also suspends the gateway.
func (s *supervisor) scheduleProcesses() {
	s.stopSchedules()
	process, gateway := s.process, s.gatewayProcess
	if process == nil {
		return
	}
	process.setSuspended(causePause, s.hasAction(scenario.ActionPause))
	cpuShare, throttlePeriod := 1.0, defaultThrottlePeriod
	for _, fault := range s.faults {
		if fault.Action == scenario.ActionCPULimit {
			cpuShare, throttlePeriod = cpuShare*fault.CPUShare, cmp.Or(time.Duration(fault.CPUPeriod), throttlePeriod)
		}
	}
	if cpuShare < 1 {
		s.schedules = append(s.schedules, startTask(func(ctx context.Context) { process.applyThrottle(ctx, cpuShare, throttlePeriod) }))
	}
	if s.hasAction(scenario.ActionStall) {
		stalls := s.runner.Plan.ListStalls(s.entry.ID)
		s.schedules = append(s.schedules, startTask(func(ctx context.Context) { s.applyStalls(ctx, stalls, process, gateway) }))
	}
}

// stopSchedules ends the CPU limit and the stalls in force.
func (s *supervisor) stopSchedules() {
	for _, stop := range s.schedules {
		stop()
	}
	s.schedules = nil
}
