package runner

import (
	"context"
	"time"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
)

// A run has at most maxUsageSampleCount samples, of whole seconds.
const maxUsageSampleCount = 100

// recordUsage records the CPU time and memory of this machine's honest nodes, or of their gateways, until ctx ends.
func (r *runner) recordUsage(ctx context.Context, isGateway bool) {
	interval := (r.Plan.Duration / maxUsageSampleCount).Truncate(time.Second) + time.Second
	var previousAt history.Instant
	previousCPU := make(map[int]time.Duration)
	for offset := max(time.Since(r.Start), 0); devnet.SleepFor(ctx, time.Until(r.Start.Add(offset))) == nil; offset += interval {
		usage := &history.Usage{Start: previousAt, IsGateway: isGateway}
		processes := r.listProcesses()[:len(r.supervisors)]
		if isGateway {
			processes = r.listGatewayProcesses()
		}
		for _, entry := range processes {
			if cpu, residentBytes, isRunning := measure.ReadPeakUsage(entry.ProcessID); isRunning && !entry.IsByzantine {
				usage.Members = append(usage.Members, entry.ID)
				usage.CPUMillis = append(usage.CPUMillis, (cpu - previousCPU[entry.ProcessID]).Round(time.Millisecond).Milliseconds())
				usage.ResidentMegabytes = append(usage.ResidentMegabytes, int(residentBytes/1e6))
				previousCPU[entry.ProcessID] = cpu
			}
		}
		if previousAt = history.ReadClock(); usage.Start != 0 && len(usage.Members) > 0 {
			r.history.WriteRecord(history.Record{At: previousAt, Usage: usage})
		}
	}
}
