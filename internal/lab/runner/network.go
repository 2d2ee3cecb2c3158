package runner

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/protocol"
)

// routedNetwork applies a plan's network on one machine. Member i is host i, and the second processes follow.
type routedNetwork struct {
	*wan.Router
	memberCount int
	hostMembers []protocol.MemberID
}

func startRoutedNetwork(plan *scenario.Plan) (network *routedNetwork, err error) {
	network = &routedNetwork{memberCount: plan.MemberCount, hostMembers: make([]protocol.MemberID, plan.MemberCount)}
	for id := range protocol.MemberID(plan.MemberCount) {
		network.hostMembers[id] = id
		if slices.ContainsFunc(plan.Occurrences, func(fault scenario.Occurrence) bool {
			return fault.Action == scenario.ActionSecondProcess && fault.MayAffectMember(id)
		}) {
			network.hostMembers = append(network.hostMembers, id)
		}
	}
	if plan.NeedsPacketModel() {
		network.Router, err = wan.StartRouter(wan.NewModel(plan.BuildPaths(network.hostMembers), plan.Bursts, plan.Seed))
	} else {
		network.Router, err = wan.StartKernelRouter(len(network.hostMembers))
	}
	return network, err
}

func (network *routedNetwork) findHost(id protocol.MemberID, isSecondProcess bool) int {
	if isSecondProcess {
		return network.memberCount + slices.Index(network.hostMembers[network.memberCount:], id)
	}
	return int(id)
}

// applyFaults leaves one-way partitions to the members, because their links must stay up.
func (network *routedNetwork) applyFaults(faults []*scenario.Occurrence) error {
	states := make([]wan.Access, len(network.hostMembers))
	for host, id := range network.hostMembers {
		access, ownSide := &states[host], 0
		for _, fault := range faults {
			switch {
			case fault.Action == scenario.ActionPartition && !fault.IsOneWay:
				access.Side = fault.FindSide(id)
			case fault.Action == scenario.ActionSlowNetwork:
				access.DelayFactor = cmp.Or(access.DelayFactor, 1) * fault.Factor
			case !fault.HasMember(id):
			case fault.Action == scenario.ActionSecondProcess && host >= network.memberCount:
				ownSide = fault.Side
			case fault.Action == scenario.ActionBlockedUDP:
				access.IsUDPBlocked = true
			case fault.Action == scenario.ActionLinkDelay:
				access.Delay += time.Duration(fault.Delay)
			case fault.Action == scenario.ActionBandwidthLimit:
				access.BitsPerSecond = 1e6 * fault.MegabitsPerSecond
			}
		}
		if ownSide != 0 {
			access.Side = ownSide
		}
	}
	return network.SetAccess(states)
}
