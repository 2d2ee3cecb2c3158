package measure

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// usageSample is one reading of /proc.
type usageSample struct {
	processes     map[int]processUsage
	loopbackBytes uint64
	// ownCPU is the CPU time of the measuring process.
	ownCPU time.Duration
}

type processUsage struct {
	cpu           time.Duration
	residentBytes int
}

// readUsage leaves out each of processIDs that no longer runs.
func readUsage(processIDs []int) (usageSample, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return usageSample{}, fmt.Errorf("read resource usage: %w", err)
	}
	devices, err := filesystem.NetDev()
	if err != nil {
		return usageSample{}, fmt.Errorf("read loopback counters: %w", err)
	}
	self, err := filesystem.Self()
	if err != nil {
		return usageSample{}, fmt.Errorf("read own CPU time: %w", err)
	}
	own, _ := readProcessUsage(self.PID)
	sample := usageSample{processes: make(map[int]processUsage), loopbackBytes: devices["lo"].TxBytes, ownCPU: own.cpu}
	for _, id := range processIDs {
		if usage, isRunning := readProcessUsage(id); isRunning {
			sample.processes[id] = usage
		}
	}
	return sample, nil
}

func readProcessUsage(id int) (usage processUsage, isRunning bool) {
	process, err := procfs.NewProc(id)
	if err != nil {
		return processUsage{}, false
	}
	status, err := process.Stat()
	if err != nil || status.State == "Z" {
		return processUsage{}, false
	}
	return processUsage{cpu: time.Duration(status.CPUTime() * float64(time.Second)), residentBytes: status.ResidentMemory()}, true
}

// ReadPeakUsage returns the CPU time and the peak resident memory of process id, if it is running.
func ReadPeakUsage(id int) (cpu time.Duration, residentBytes uint64, isRunning bool) {
	process, err := procfs.NewProc(id)
	if err != nil {
		return 0, 0, false
	}
	status, err := process.NewStatus()
	usage, isRunning := readProcessUsage(id)
	return usage.cpu, status.VmHWM, isRunning && err == nil
}

// Spread is the mean and the maximum of a figure over members.
type Spread struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

// Usage is the resource use of the member processes that ran throughout a window.
type Usage struct {
	ProcessCount     int    `json:"process_count"`
	CPUMillisPerSlot Spread `json:"cpu_ms_per_slot"`
	// Resident memory is in units of 10^6 bytes, and includes pages that processes share.
	StartResidentMegabytes  Spread `json:"rss_start_mb"`
	MiddleResidentMegabytes Spread `json:"rss_middle_mb"`
	EndResidentMegabytes    Spread `json:"rss_end_mb"`
	// LoopbackBytesPerSlot counts all traffic of the loopback interface, with
	// packet headers, the event streams and any unrelated process.
	LoopbackBytesPerSlot uint64 `json:"loopback_bytes_per_slot"`
	// RecorderCPUMillisPerSlot is the CPU time of the measuring process.
	RecorderCPUMillisPerSlot float64 `json:"recorder_cpu_ms_per_slot"`
}

func computeUsage(start, middle, end usageSample, slotCount int) Usage {
	var survivors []int
	for id := range end.processes {
		if _, wasRunning := start.processes[id]; wasRunning {
			survivors = append(survivors, id)
		}
	}
	computeSpread := func(getValue func(id int) float64) (spread Spread) {
		for _, id := range survivors {
			spread.Mean += getValue(id) / float64(len(survivors))
			spread.Max = max(spread.Max, getValue(id))
		}
		return spread
	}
	computeResident := func(sample usageSample) Spread {
		return computeSpread(func(id int) float64 { return float64(sample.processes[id].residentBytes) / 1e6 })
	}
	computeMillisPerSlot := func(cpu time.Duration) float64 { return ConvertToMillis(cpu / time.Duration(slotCount)) }
	return Usage{
		ProcessCount: len(survivors),
		CPUMillisPerSlot: computeSpread(func(id int) float64 {
			return computeMillisPerSlot(end.processes[id].cpu - start.processes[id].cpu)
		}),
		StartResidentMegabytes:   computeResident(start),
		MiddleResidentMegabytes:  computeResident(middle),
		EndResidentMegabytes:     computeResident(end),
		LoopbackBytesPerSlot:     (end.loopbackBytes - start.loopbackBytes) / uint64(slotCount),
		RecorderCPUMillisPerSlot: computeMillisPerSlot(end.ownCPU - start.ownCPU),
	}
}
