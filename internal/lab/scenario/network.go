package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/protocol"
)

const (
	regionCount        = 3
	defaultBurstWindow = Duration(30 * time.Millisecond)
)

// Network describes three regions or six sites. On one machine, member i is in region i mod 3. On separate
// machines, host i is in region i mod 3, and the operator supplies all but the bursts.
type Network struct {
	// RoundTrips is empty, or holds those between regions 0 and 1, 0 and 2, and 1 and 2.
	RoundTrips []Duration `json:"round_trips"`
	// HasSixSites selects the sites of package sites in place of the regions, and HasImpairments its defective machines.
	HasSixSites    bool `json:"six_sites"`
	HasImpairments bool `json:"impairments"`
	// Jitter and LossShare apply between regions, as in a [RegionPair].
	Jitter    Duration `json:"jitter"`
	LossShare float64  `json:"loss_share"`
	// Each member's uplink and its downlink are down in BurstShare of all windows of length BurstWindow, for near peers too.
	BurstShare  float64  `json:"burst_share"`
	BurstWindow Duration `json:"burst_window"`
}

// RegionPair delays and drops the packets between two groups, or within one that is named twice.
type RegionPair struct {
	Between   []Selector `json:"between"`
	RoundTrip Duration   `json:"round_trip"`
	// Jitter is the most that is added at random to a round trip.
	Jitter Duration `json:"jitter"`
	// LossShare of the packets are dropped, independently and each way.
	LossShare float64 `json:"loss_share"`
}

// Route is a resolved [RegionPair]. A later route replaces an earlier one.
type Route struct {
	Ends [2][]protocol.MemberID
	wan.Path
}

func (b *planBuilder) addRoute(pair RegionPair, ends [2][]protocol.MemberID) error {
	if pair.RoundTrip <= 0 || pair.Jitter < 0 || pair.LossShare < 0 || pair.LossShare > 1 {
		return fmt.Errorf("round_trip=%s jitter=%s loss_share=%g, expected a positive round trip, no negative jitter and a share of 0 to 1",
			pair.RoundTrip, pair.Jitter, pair.LossShare)
	}
	b.plan.Routes = append(b.plan.Routes, Route{ends, wan.Path{Delay: time.Duration(pair.RoundTrip) / 2, Jitter: time.Duration(pair.Jitter) / 2, LossShare: pair.LossShare}})
	return nil
}

func (b *planBuilder) resolveNetwork() error {
	network := b.scenario.Network
	if network.BurstShare < 0 || network.BurstShare > 1 || network.BurstWindow < 0 {
		return fmt.Errorf("network.burst_share=%g burst_window=%s, expected a share of 0 to 1 and no negative window", network.BurstShare, network.BurstWindow)
	}
	b.plan.Bursts = wan.Bursts{Share: network.BurstShare, Window: time.Duration(cmp.Or(network.BurstWindow, defaultBurstWindow))}
	layout := b.plan.Layout
	for from, name := range layout.Names {
		for to := from; to < len(layout.Names); to++ {
			pair := RegionPair{RoundTrip: layout.RoundTrips[from][to]}
			if from != to {
				pair.Jitter, pair.LossShare = network.Jitter, network.LossShare
			} else if pair.RoundTrip == 0 {
				continue
			}
			if err := b.addRoute(pair, [2][]protocol.MemberID{b.groups[name], b.groups[layout.Names[to]]}); err != nil {
				return fmt.Errorf("network: %w", err)
			}
		}
	}
	return nil
}

func (b *planBuilder) resolveRoutes() error {
	return visitEach("regions", b.scenario.Regions, func(pair RegionPair) (err error) {
		var ends [2][]protocol.MemberID
		if len(pair.Between) != len(ends) {
			return fmt.Errorf("between has %d entries, expected %d groups", len(pair.Between), len(ends))
		}
		for index, selector := range pair.Between {
			if ends[index], err = b.resolveSelector(selector); err != nil {
				return err
			}
		}
		return b.addRoute(pair, ends)
	})
}

// NeedsRouter reports whether a run on one machine must pass the members' packets through a [wan.Router].
func (plan *Plan) NeedsRouter() bool {
	hasStandby := slices.ContainsFunc(plan.Occurrences, func(fault Occurrence) bool {
		return fault.Action == ActionSecondProcess && slices.ContainsFunc(plan.SignerMembers, fault.MayAffectMember)
	})
	// A reboot needs CAP_NET_ADMIN, which every user has in the router's namespaces.
	return hasStandby || plan.hasAction(ActionReboot) || plan.partitionsGateways() || plan.NeedsPacketModel() ||
		slices.ContainsFunc(plan.Occurrences, Occurrence.NeedsRouter)
}

func (plan *Plan) hasAction(action Action) bool {
	return slices.ContainsFunc(plan.Occurrences, func(fault Occurrence) bool { return fault.Action == action })
}

// NeedsPacketModel reports whether that router must delay packets, or drop them at random or by route, as a [wan.Model] does.
func (plan *Plan) NeedsPacketModel() bool {
	return len(plan.Routes) > 0 || plan.Bursts.Share > 0 || plan.hasAction(ActionBrokenRoute) ||
		slices.ContainsFunc(plan.Occurrences, Occurrence.isDelayingPackets)
}

// FindWorstPath returns the longest round trip and the highest loss between two members.
func (plan *Plan) FindWorstPath() (roundTrip Duration, lossShare float64) {
	maxFactor := 1.0
	for _, route := range plan.Routes {
		roundTrip, lossShare = max(roundTrip, Duration(2*(route.Delay+route.Jitter))), max(lossShare, route.LossShare)
	}
	for _, fault := range plan.Occurrences {
		maxFactor = max(maxFactor, plan.ComputeDelayFactor(fault.Begin))
	}
	return Duration(float64(roundTrip) * maxFactor), lossShare + 2*plan.Bursts.Share
}

// ComputeDelayFactor returns the factor on all round trips at the offset at.
func (plan *Plan) ComputeDelayFactor(at time.Duration) float64 {
	factor := 1.0
	for _, fault := range plan.Occurrences {
		if fault.Action == ActionSlowNetwork && fault.Begin <= at && at < fault.End {
			factor *= fault.Factor
		}
	}
	return factor
}

// BuildPaths returns the paths of a [wan.Model] whose host i runs a process of member hostMembers[i].
func (plan *Plan) BuildPaths(hostMembers []protocol.MemberID) [][]wan.Path {
	paths, memberHosts := make([][]wan.Path, len(hostMembers)), make([][]int, plan.MemberCount)
	for host, id := range hostMembers {
		paths[host], memberHosts[id] = make([]wan.Path, len(hostMembers)), append(memberHosts[id], host)
	}
	listHosts := func(ids []protocol.MemberID) (hosts []int) {
		for _, id := range ids {
			hosts = append(hosts, memberHosts[id]...)
		}
		return hosts
	}
	for _, route := range plan.Routes {
		destinations := listHosts(route.Ends[1])
		for _, source := range listHosts(route.Ends[0]) {
			for _, destination := range destinations {
				paths[source][destination], paths[destination][source] = route.Path, route.Path
			}
		}
	}
	return paths
}

// ListPathClasses partitions the members into classes, such as the sites, whose members are at the same ends of all routes.
func (plan *Plan) ListPathClasses() (classes [][]protocol.MemberID) {
	var signatures [][]bool
	for id := range protocol.MemberID(plan.MemberCount) {
		var signature []bool
		for _, route := range plan.Routes {
			signature = append(signature, slices.Contains(route.Ends[0], id), slices.Contains(route.Ends[1], id))
		}
		index := slices.IndexFunc(signatures, func(known []bool) bool { return slices.Equal(known, signature) })
		if index < 0 {
			index, signatures, classes = len(classes), append(signatures, signature), append(classes, nil)
		}
		classes[index] = append(classes[index], id)
	}
	return classes
}
