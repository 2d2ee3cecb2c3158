package sim

import (
	"slices"
	"time"
)

// maxTolerableLossRate is the highest rate of lost or late messages at which members count as connected.
const maxTolerableLossRate = 0.01

// stallMonitor follows the time without a batch during which one quorum of honest members could have made one.
type stallMonitor struct {
	quorum         []*member
	committedCount uint64
	// ownDuration is the part of duration in which a member of quorum was the coordinator.
	duration, ownDuration time.Duration
}

// listConnectedVoters returns the largest group of candidates that can vote and reach each other.
func (s *Simulation) listConnectedVoters(candidates []*member) (largest []*member) {
	conditions, head := &s.network.conditions, s.oracle.chain[s.oracle.getCommittedCount()].header
	if max(conditions.LossRate, conditions.LateRate, conditions.PacketLossRate, conditions.BurstRate) > maxTolerableLossRate || s.network.getExtraDelay != nil ||
		slices.ContainsFunc(s.network.filters, func(active *filter) bool { return !active.isPartition }) || s.oracle.convertTime(head.TimeUnixMillis) > s.now {
		return nil
	}
	remaining := slices.DeleteFunc(slices.Clone(candidates), func(m *member) bool { return m.isLiar || !m.canVote() || !m.isInOffice() })
	for len(remaining) > len(largest) {
		first, group := remaining[0], []*member(nil)
		remaining = slices.DeleteFunc(remaining, func(m *member) bool {
			isConnected := m == first || !s.isPartitioned(first.id, m.id) && !s.isPartitioned(m.id, first.id)
			if isConnected {
				group = append(group, m)
			}
			return isConnected
		})
		if len(group) > len(largest) {
			largest = group
		}
	}
	return largest
}

// monitorStalls requires batches while faults go on, whenever they leave a quorum of honest members.
func (s *Simulation) monitorStalls(monitor stallMonitor) {
	interval := s.getPeriod()
	s.scheduleBeforeHeal(interval, func() {
		for _, m := range s.members {
			for _, p := range m.processes {
				p.recordCutOff()
			}
		}
		monitor.quorum = s.listConnectedVoters(monitor.quorum)
		if len(monitor.quorum) >= s.oracle.quorumSize {
			s.counts["slot with an honest quorum"]++
		}
		if len(monitor.quorum) < s.oracle.quorumSize || monitor.committedCount != s.oracle.getCommittedCount() {
			s.monitorStalls(stallMonitor{quorum: s.listConnectedVoters(s.members), committedCount: s.oracle.getCommittedCount()})
			return
		}
		if monitor.duration += interval; slices.Contains(monitor.quorum, s.members[monitor.quorum[0].processes[0].status.Coordinator]) {
			monitor.ownDuration += interval
		}
		if monitor.ownDuration > s.computeProgressTimeout(0) || monitor.duration > s.computeProgressTimeout(s.scenario.MemberCount-len(monitor.quorum)) {
			s.reportViolation(PropertyProgress, "no batch for duration=%s with connectedVoterCount=%d\n%s", monitor.duration, len(monitor.quorum), s.describeMembers())
		}
		s.monitorStalls(monitor)
	})
}
