package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"time"
)

// Statement types, as docs/formats.md numbers them.
const (
	typePrepare  = 1
	typeProposal = 4
	typeSeal     = 5
)

const (
	firstHalfInterval = 500 * time.Millisecond
	// deliveryMarginMillis is the least time between a first half and the partition.
	deliveryMarginMillis = 250
)

// splitConflict is the first conflict of Liar. Each half goes to one honest node, on opposite sides of the partition at Second.
type splitConflict struct {
	Second     float64 `json:"second"`
	HealSecond float64 `json:"healSecond"`
	Liar       int     `json:"liar"`
	Type       int     `json:"type"`
	// IsRetired selects the previous member set.
	IsRetired bool `json:"isRetired"`
	// RemoteReceivers are on the other side, and LocalReceiver is on the liar's host.
	RemoteReceivers []int `json:"remoteReceivers"`
	LocalReceiver   int   `json:"localReceiver"`
}

// addSplitConflicts assigns conflicts to candidates, and returns the candidates that it did not use. A small plan omits the last conflicts.
func (p *plan) addSplitConflicts(random *rand.Rand, candidates, honest []int) []int {
	partitions := slices.DeleteFunc(slices.Clone(p.External), func(fault externalFault) bool {
		return fault.Action != "partition" && fault.Action != "one_way_partition"
	})
	heals := slices.DeleteFunc(slices.Clone(p.External), func(fault externalFault) bool { return fault.Action != "heal" })
	candidates = slices.Clone(candidates)
	for _, kind := range []struct {
		partitionIndex, statementType int
		isRetired                     bool
	}{
		{1, typePrepare, true}, {1, typeProposal, false}, {1, typeSeal, false}, {0, typeProposal, false}, {0, typeSeal, false},
		{1, typeProposal, true}, {1, typePrepare, true}, {1, typeProposal, false}, {1, typeSeal, false}, {0, typeProposal, false}, {0, typeSeal, false},
		{2, typeProposal, false}, {2, typeSeal, false},
	} {
		partition := partitions[kind.partitionIndex]
		split := splitConflict{Second: partition.Second, HealSecond: heals[kind.partitionIndex].Second, Type: kind.statementType, IsRetired: kind.isRetired}
		isIsolated := func(index int) bool { return slices.Contains(partition.Hosts, p.HostOfNode[index]) }
		// The 10 s rule applies only while both receivers run with their disks.
		receivers := slices.DeleteFunc(slices.Clone(honest), func(index int) bool {
			return slices.ContainsFunc(p.Faults, func(fault nodeFault) bool {
				return fault.Node == index && fault.Action != actionKillCoordinator && fault.Second+fault.Duration > split.Second-10 && fault.Second < split.HealSecond+13
			})
		})
		random.Shuffle(len(receivers), func(first, second int) { receivers[first], receivers[second] = receivers[second], receivers[first] })
		// The first candidate leaves the member set.
		for rank := len(candidates) - 1; rank > 0; rank-- {
			liar := candidates[rank]
			localRank := slices.IndexFunc(receivers, func(index int) bool { return p.HostOfNode[index] == p.HostOfNode[liar] })
			remote := slices.DeleteFunc(slices.Clone(receivers), func(index int) bool { return isIsolated(index) == isIsolated(liar) })
			// The sending side of a one-way partition still receives heartbeats, so it cannot detect the partition.
			if localRank < 0 || len(remote) == 0 || partition.Action == "one_way_partition" && isIsolated(liar) {
				continue
			}
			split.Liar, split.LocalReceiver, split.RemoteReceivers = liar, receivers[localRank], remote[:min(len(remote), 24)]
			p.Splits = append(p.Splits, split)
			candidates = slices.Delete(candidates, rank, rank+1)
			break
		}
	}
	return candidates
}

// listSplitLiars returns the liars whose split conflict has not healed at second.
func (p *plan) listSplitLiars(second float64) (liars []int) {
	for _, split := range p.Splits {
		if split.HealSecond > second {
			liars = append(liars, split.Liar)
		}
	}
	return liars
}

// sendSplitConflict does not know when the operator applies the partition. It has the liar send first halves about
// successive subjects until the heartbeats stop, and then the second half for the last one that preceded the partition.
// A receiver holds a statement for at least a second before it announces it, so that first half has not crossed back.
func (n *node) sendSplitConflict(ctx context.Context, split splitConflict) {
	if n.getPlanSecond() > split.Second || !n.waitUntilSecond(ctx, split.Second-2) {
		return
	}
	sendHalf := func(attemptIndex, halfIndex, receiver int) {
		// If the liar has exited, the record lacks the half.
		_ = json.NewEncoder(n.getProcess().input).Encode(fields{"attemptIndex": attemptIndex, "halfIndex": halfIndex, "receiver": receiver, "type": split.Type, "isRetired": split.IsRetired})
	}
	var sentAt []int64
	for ; n.getPlanSecond() < split.Second+8 && ctx.Err() == nil; waitDuration(ctx, firstHalfInterval) {
		heardAt := n.heardAt[n.plan.HostOfNode[split.RemoteReceivers[0]]].Load()
		if now := n.clock.readMillis(); now-heardAt <= linkTimeoutMillis {
			sendHalf(len(sentAt), 0, split.RemoteReceivers[len(sentAt)%len(split.RemoteReceivers)])
			sentAt = append(sentAt, now)
			continue
		}
		if deliveredCount, _ := slices.BinarySearch(sentAt, heardAt-deliveryMarginMillis); deliveredCount > 0 {
			sendHalf(deliveredCount-1, 1, split.LocalReceiver)
		}
		return
	}
}
