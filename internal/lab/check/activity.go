package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
)

// Quantiles holds the values that half, 90% and all of a population do not exceed.
type Quantiles struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	Max float64 `json:"max"`
}

// computePercentile sorts values and returns that at the nearest rank, or 0 if there is none.
func computePercentile(values []float64, percent int) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)*percent+99)/100-1]
}

func computeQuantiles(values []float64) Quantiles {
	return Quantiles{computePercentile(values, 50), computePercentile(values, 90), computePercentile(values, 100)}
}

func (quantiles Quantiles) String() string {
	return fmt.Sprintf("%.0f/%.0f/%.0f", quantiles.P50, quantiles.P90, quantiles.Max)
}

// MemberTime says how the honest members spent a slot, in milliseconds. The quantiles are over members, of each one's mean.
type MemberTime struct {
	MemberCount int       `json:"member_count"`
	User        Quantiles `json:"user_ms"`
	Kernel      Quantiles `json:"kernel_ms"`
	// VoteLogSync delays a vote. ArchiveSync runs beside the round, and is not subtracted from Waiting.
	VoteLogSync Quantiles `json:"vote_log_sync_ms"`
	ArchiveSync Quantiles `json:"archive_sync_ms"`
	RunQueue    Quantiles `json:"run_queue_ms"`
	Stalled     Quantiles `json:"stalled_ms"`
	// Waiting is the rest of the period, in which the member waited for its peers or for the clock.
	Waiting      Quantiles `json:"waiting_ms"`
	PeriodMillis float64   `json:"period_ms"`
}

// MachineTime says how the machines' cores spent the run, in percent. The quantiles are over machines.
type MachineTime struct {
	MachineCount int       `json:"machine_count"`
	User         Quantiles `json:"user_percent"`
	Kernel       Quantiles `json:"kernel_percent"`
	IOWait       Quantiles `json:"io_wait_percent"`
	Idle         Quantiles `json:"idle_percent"`
	Steal        Quantiles `json:"steal_percent"`
}

func (c *meter) computeMemberTime() MemberTime {
	sums, durations := make(map[protocol.MemberID]history.Activity), make(map[protocol.MemberID]time.Duration)
	syncs := make(map[protocol.MemberID]history.SyncTime)
	for _, record := range c.Records {
		if sample := record.Activity; sample != nil && record.At > sample.Start {
			sum := sums[sample.Member]
			sum.UserMicros += sample.UserMicros
			sum.KernelMicros += sample.KernelMicros
			sum.RunQueueMicros += sample.RunQueueMicros
			sums[sample.Member] = sum
			durations[sample.Member] += record.At.Sub(sample.Start)
		} else if record.SyncTime != nil {
			syncs[record.SyncTime.Member] = *record.SyncTime
		}
	}
	result := MemberTime{MemberCount: len(sums), PeriodMillis: measure.ConvertToMillis(c.period)}
	columns := make(map[*Quantiles][]float64)
	for member, sum := range sums {
		addColumn := func(column *Quantiles, micros int64, slotCount float64) float64 {
			millis := float64(micros) / 1000 / slotCount
			columns[column] = append(columns[column], millis)
			return millis
		}
		slotCount, batchCount := float64(durations[member])/float64(c.period), float64(max(syncs[member].BatchCount, 1))
		stalled := c.faults.stalls[member].measureOverlap(c.getWindow(0, c.run.Duration))
		busyMillis := addColumn(&result.User, sum.UserMicros, slotCount) + addColumn(&result.Kernel, sum.KernelMicros, slotCount) +
			addColumn(&result.RunQueue, sum.RunQueueMicros, slotCount) + addColumn(&result.VoteLogSync, syncs[member].VoteLogMicros, batchCount) +
			addColumn(&result.Stalled, stalled.Microseconds(), float64(c.run.Duration)/float64(c.period))
		addColumn(&result.ArchiveSync, syncs[member].ArchiveMicros, batchCount)
		columns[&result.Waiting] = append(columns[&result.Waiting], max(result.PeriodMillis-busyMillis, 0))
	}
	for column, values := range columns {
		*column = computeQuantiles(values)
	}
	return result
}

// machineSamples holds the records of one machine.
type machineSamples []history.Record

func (c *meter) groupMachineSamples() map[int]machineSamples {
	machines := make(map[int]machineSamples)
	for _, record := range c.Records {
		if record.Machine != nil {
			machines[record.Machine.Host] = append(machines[record.Machine.Host], record)
		}
	}
	return machines
}

// corePercentages adds up to 100, unless there is no sample.
type corePercentages struct{ user, kernel, ioWait, idle, steal float64 }

// computePercentages counts the samples that overlap window.
func (samples machineSamples) computePercentages(window span) corePercentages {
	var user, kernel, ioWait, idle, steal int64
	for _, record := range samples {
		if sample := record.Machine; window.overlaps(span{sample.Start, record.At}) {
			user, kernel, ioWait = user+sample.UserMillis, kernel+sample.KernelMillis, ioWait+sample.IOWaitMillis
			idle, steal = idle+sample.IdleMillis, steal+sample.StealMillis
		}
	}
	scale := 100 / float64(max(user+kernel+ioWait+idle+steal, 1))
	return corePercentages{
		scale * float64(user), scale * float64(kernel), scale * float64(ioWait), scale * float64(idle), scale * float64(steal),
	}
}

func (c *meter) computeMachineTime() MachineTime {
	var machines []corePercentages
	for samples := range maps.Values(c.machines) {
		machines = append(machines, samples.computePercentages(c.getWindow(0, c.run.Duration)))
	}
	summarize := func(getValue func(corePercentages) float64) Quantiles {
		var values []float64
		for _, machine := range machines {
			values = append(values, getValue(machine))
		}
		return computeQuantiles(values)
	}
	return MachineTime{
		MachineCount: len(machines),
		User:         summarize(func(machine corePercentages) float64 { return machine.user }),
		Kernel:       summarize(func(machine corePercentages) float64 { return machine.kernel }),
		IOWait:       summarize(func(machine corePercentages) float64 { return machine.ioWait }),
		Idle:         summarize(func(machine corePercentages) float64 { return machine.idle }),
		Steal:        summarize(func(machine corePercentages) float64 { return machine.steal }),
	}
}

func (t *MemberTime) formatLines() []string {
	if t.MemberCount == 0 {
		return nil
	}
	var parts []string
	for _, column := range []struct {
		name string
		Quantiles
	}{
		{"computing", t.User}, {"kernel", t.Kernel}, {"vote log sync", t.VoteLogSync}, {"run queue", t.RunQueue},
		{"stalled", t.Stalled}, {"waiting", t.Waiting},
	} {
		parts = append(parts, fmt.Sprintf("%s %s (%.1f%%)", column.name, column.Quantiles, 100*column.P50/t.PeriodMillis))
	}
	return []string{formatLine("member time", "ms of a slot, half/90%%/all members: %s; beside these, archive sync %s",
		strings.Join(parts, ", "), t.ArchiveSync)}
}

func (t *MachineTime) formatLines() []string {
	if t.MachineCount == 0 {
		return nil
	}
	return []string{formatLine("machine time",
		"%% of the cores, half/90%%/all of %d machines: user %s, kernel %s, I/O wait %s, idle %s, steal %s",
		t.MachineCount, t.User, t.Kernel, t.IOWait, t.Idle, t.Steal)}
}
