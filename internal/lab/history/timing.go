package history

import "laketon.example/laketon/internal/protocol"

// LostTrip stands for a datagram of which no copy arrived.
const LostTrip = -1

// Probe is what the floor's probe with Index measured for the slot that starts Round periods after Run.Start.
type Probe struct {
	Index int `json:"index"`
	Round int `json:"round"`
	// TripMicros is indexed by the sending probe. It runs from the intended send time to the first copy's arrival, or is [LostTrip].
	TripMicros []int64 `json:"trip_us"`
	// WorkMicros is the duration of two pairing checks and one sync.
	WorkMicros int64 `json:"work_us"`
}

// Trace holds the steps of the round that delivered Batch at Member. Its times are by that member's clock.
type Trace struct {
	Member protocol.MemberID `json:"member"`
	Batch  uint64            `json:"batch"`
	// DueUnixMillis is the start of the slot after that of the previous batch. StepMillis counts from it.
	DueUnixMillis int64            `json:"due_unix_ms"`
	StepMillis    map[string]int64 `json:"steps_ms"`
}

// Activity is how the process of Member spent the time from Start until Record.At, summed over its threads.
type Activity struct {
	Member       protocol.MemberID `json:"member"`
	Start        Instant           `json:"start"`
	UserMicros   int64             `json:"user_us"`
	KernelMicros int64             `json:"kernel_us"`
	// RunQueueMicros is the time in which a thread was runnable and had no core.
	RunQueueMicros int64 `json:"run_queue_us"`
}

// SyncTime is the time that the process of Member has spent in syncs while it followed BatchCount batches.
type SyncTime struct {
	Member        protocol.MemberID `json:"member"`
	BatchCount    int               `json:"batch_count"`
	VoteLogMicros int64             `json:"vote_log_us"`
	ArchiveMicros int64             `json:"archive_us"`
}

// Machine is how all cores of the machine with the index Host spent the time from Start until Record.At.
type Machine struct {
	Host         int     `json:"host"`
	Start        Instant `json:"start"`
	UserMillis   int64   `json:"user_ms"`
	KernelMillis int64   `json:"kernel_ms"`
	IOWaitMillis int64   `json:"io_wait_ms"`
	IdleMillis   int64   `json:"idle_ms"`
	// StealMillis is the time that the hypervisor gave to other machines.
	StealMillis int64 `json:"steal_ms"`
}
