package runner

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/protocol"
)

// routedProbeCount is the number of probes that the classes of paths share. All pairs exchange datagrams, so more would load the router.
const routedProbeCount = 12

// routedNetwork applies a plan's network on one machine. Member i is host i. The second processes follow, and then the floor's probes.
type routedNetwork struct {
	*wan.Router
	memberCount int
	hostMembers []protocol.MemberID
	// probeMembers holds, for each probe, a member whose paths it has. probes holds the probe of each member. Both are nil in a kernel router.
	probeMembers []protocol.MemberID
	probes       []int
}

func (network *routedNetwork) assignProbes(classes [][]protocol.MemberID) {
	network.probes = make([]int, network.memberCount)
	for _, class := range classes {
		count := min(max(routedProbeCount/len(classes), 1), len(class))
		for index, id := range class {
			network.probes[id] = len(network.probeMembers) + index%count
		}
		network.probeMembers = append(network.probeMembers, class[:count]...)
	}
}

func (network *routedNetwork) findProbeHost(index int) int { return len(network.hostMembers) + index }

func (network *routedNetwork) countHosts() int {
	return len(network.hostMembers) + len(network.probeMembers)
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
		network.assignProbes(plan.ListPathClasses())
		paths := plan.BuildPaths(slices.Concat(network.hostMembers, network.probeMembers))
		network.Router, err = wan.StartRouter(wan.NewModel(paths, plan.Bursts, plan.Seed))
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
// Of the faults, the probes get only a slow network.
func (network *routedNetwork) applyFaults(faults []*scenario.Occurrence) error {
	var healthy wan.Access
	for _, fault := range faults {
		if fault.Action == scenario.ActionSlowNetwork {
			healthy.DelayFactor = cmp.Or(healthy.DelayFactor, 1) * fault.Factor
		}
	}
	states := slices.Repeat([]wan.Access{healthy}, network.countHosts())
	for host, id := range network.hostMembers {
		access, ownSide := &states[host], 0
		for _, fault := range faults {
			switch {
			case fault.Action == scenario.ActionPartition && !fault.IsOneWay:
				access.Side = fault.FindSide(id)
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
	for _, fault := range faults {
		if fault.Action == scenario.ActionBrokenRoute {
			network.breakRoutes(states, fault)
		}
	}
	return network.SetAccess(states)
}

func (network *routedNetwork) breakRoutes(states []wan.Access, fault *scenario.Occurrence) {
	var sides []int
	for _, id := range network.hostMembers {
		sides = append(sides, fault.FindSide(id))
	}
	for source, sourceSide := range sides {
		for destination, destinationSide := range sides {
			if sourceSide == destinationSide || min(sourceSide, destinationSide) == 0 {
				continue
			}
			if states[source].BrokenRoutes == nil {
				states[source].BrokenRoutes = make([]bool, len(states))
			}
			states[source].BrokenRoutes[destination] = true
		}
	}
}
