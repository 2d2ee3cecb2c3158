package sim

import (
	"time"

	"laketon.example/laketon/internal/lab/sites"
	"laketon.example/laketon/internal/protocol"
)

const (
	// maxPacketQueueDelay is the buffer of a machine with a packet cap. A datagram that would wait longer is dropped, and a segment is retransmitted.
	maxPacketQueueDelay = 100 * time.Millisecond
	// limitedCPUFactor multiplies the CPU time of a member with sites.LimitedCPU.
	limitedCPUFactor = 4
)

// Limits slows the machines of all honest members. A field that is 0 has no effect.
type Limits struct {
	// CPUFactor multiplies the CPU time of each operation, and SyncFactor the duration of each sync.
	CPUFactor, SyncFactor float64
	// PacketsPerSecond caps the packets of a machine, both directions together.
	PacketsPerSecond int
	// MachineCount puts member id, liars too, on machine id%MachineCount for that cap.
	MachineCount int
	// IsCoreShared queues the work of all honest members on one core, in the order of its arrival.
	IsCoreShared bool
}

// workload is what a member has done since a meter last reset it.
type workload struct {
	cpuTime, verificationTime                      time.Duration
	sentCount, receivedCount, syncCount, wakeCount int
	// receivedCounts and sentCounts, unless nil, count the frames by kind. sentCounts omits evidence.
	receivedCounts, sentCounts map[string]int
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	if factor == 0 {
		return duration
	}
	return time.Duration(float64(duration) * factor)
}

func (s *Simulation) hasImpairment(id protocol.MemberID, impairment sites.Impairment) bool {
	return s.scenario.HasImpairments && sites.GetImpairment(int(id)) == impairment
}

func (s *Simulation) hasDatagrams(id protocol.MemberID) bool {
	return int(id) >= s.scenario.BlockedUDPCount && !s.hasImpairment(id, sites.BlockedUDP)
}

// drawSyncDelay returns the duration of one sync of the member's disk.
func (m *member) drawSyncDelay() time.Duration {
	s := m.simulation
	delay := max(m.minSyncDelay, s.drawDuration(s.scenario.MaxSyncDelay))
	if s.hasImpairment(m.id, sites.SlowSyncs) {
		delay = max(delay, sites.SlowSyncDelay)
	}
	return scaleDuration(delay, s.limits.SyncFactor)
}

// queuePackets passes a frame of size bytes through the packet cap, and returns its delay from now.
func (p *process) queuePackets(size int, isDatagram bool) (delay time.Duration, isDropped bool) {
	s, machine := p.simulation, p.member
	if s.limits.PacketsPerSecond == 0 || p.isLiar && s.limits.MachineCount == 0 {
		return 0, false
	}
	if s.limits.MachineCount > 0 {
		machine = s.members[int(p.id)%s.limits.MachineCount]
	}
	if machine.packetQueueEnd > s.now+maxPacketQueueDelay {
		s.counts["frame over the packet cap"]++
		return maxPacketQueueDelay + minRetransmissionTimeout, isDatagram
	}
	packetCount := 1 + size/segmentSize
	if !isDatagram {
		packetCount += (packetCount + 1) / 2 // Every second segment is acknowledged.
	}
	machine.packetQueueEnd = max(machine.packetQueueEnd, s.now) + time.Duration(packetCount)*time.Second/time.Duration(s.limits.PacketsPerSecond)
	return machine.packetQueueEnd - s.now, false
}

// receiveFrame counts a frame that arrives now, and calls read once it has passed the packet cap. A stream stays in order.
func (p *process) receiveFrame(received *transmission, read func(*process, *transmission)) {
	s := p.simulation
	if p.workload.receivedCount++; p.workload.receivedCounts != nil {
		kind := "evidence"
		if received.message != nil {
			kind = getMessageKind(received.message)
		}
		if s.members[received.from].isLiar {
			kind = "liar's " + kind
		}
		p.workload.receivedCounts[kind]++
	}
	delay, isDropped := p.queuePackets(received.size, received.isDatagram)
	if !received.isDatagram && (delay > 0 || p.streamQueueEnds != nil) {
		if p.streamQueueEnds == nil {
			p.streamQueueEnds = make([]time.Duration, len(s.members))
		}
		end := &p.streamQueueEnds[received.from]
		*end = max(*end+1, s.now+delay)
		delay = *end - s.now
	}
	switch {
	case isDropped:
	case delay > 0:
		s.schedule(delay, func() { read(p, received) })
	default:
		read(p, received)
	}
}
