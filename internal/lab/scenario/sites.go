package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/sites"
	"laketon.example/laketon/internal/protocol"
)

const (
	// limitedCPUShare is the CPU share of a member with sites.LimitedCPU.
	limitedCPUShare = 0.5
	// unsetLeadMillis stands for a lead that the scenario does not state.
	unsetLeadMillis = math.MaxUint32
)

// Layout is the three regions or the six sites of a [Network].
type Layout struct {
	Names []string `json:"sites"`
	// RoundTrips is indexed like Names, twice.
	RoundTrips [][]Duration `json:"round_trips"`
	// HostSites holds an index into Names for each machine, or on one machine for each member.
	HostSites []int `json:"host_sites"`
}

func (network *Network) buildLayout(hostCount int) (layout Layout, err error) {
	findSite := func(host int) int { return host % regionCount }
	switch roundTrips := network.RoundTrips; {
	case network.HasSixSites && len(roundTrips) > 0:
		return layout, errors.New("network has six_sites and round_trips, expected one of them")
	case network.HasSixSites:
		findSite, layout.RoundTrips = func(host int) int { return int(sites.GetSite(host)) }, make([][]Duration, sites.Count)
		for from := range sites.Count {
			layout.Names = append(layout.Names, from.String())
			for to := range sites.Count {
				layout.RoundTrips[from] = append(layout.RoundTrips[from], Duration(sites.GetRoundTrip(from, to)))
			}
		}
	case len(roundTrips) == regionCount:
		layout.Names = []string{"region-0", "region-1", "region-2"}
		layout.RoundTrips = [][]Duration{{0, roundTrips[0], roundTrips[1]}, {roundTrips[0], 0, roundTrips[2]}, {roundTrips[1], roundTrips[2], 0}}
	case len(roundTrips) > 0 || network.Jitter != 0 || network.LossShare != 0:
		return layout, fmt.Errorf("network.round_trips has %d entries, expected %d", len(roundTrips), regionCount)
	default:
		return layout, nil
	}
	for host := range hostCount {
		layout.HostSites = append(layout.HostSites, findSite(host))
	}
	return layout, nil
}

// resolveSites puts each member at the site of its machine, and defines a group for each site.
func (b *planBuilder) resolveSites() (err error) {
	plan, hostCount := b.plan, cmp.Or(b.plan.HostCount, b.plan.MemberCount)
	if plan.Layout, err = b.scenario.Network.buildLayout(hostCount); err != nil || len(plan.Layout.Names) == 0 {
		return err
	}
	for _, id := range b.groups[GroupAll] {
		plan.Sites = append(plan.Sites, plan.Layout.Names[plan.Layout.HostSites[FindHost(id, hostCount)]])
	}
	// These groups take no draw from b.random, so that a network does not change which members a seed selects.
	for _, name := range plan.Layout.Names {
		b.groups[name] = slices.DeleteFunc(slices.Clone(b.groups[GroupAll]), func(id protocol.MemberID) bool { return plan.Sites[id] != name })
		b.undrawn[name] = slices.DeleteFunc(slices.Clone(b.undrawn[GroupAll]), func(id protocol.MemberID) bool { return plan.Sites[id] != name })
	}
	return nil
}

// listImpairments returns the permanent faults of package sites.
func (b *planBuilder) listImpairments() (occurrences []Occurrence) {
	addOccurrence := func(impairment sites.Impairment, begin time.Duration, effect Effect) {
		ids := slices.DeleteFunc(slices.Clone(b.groups[GroupAll]), func(id protocol.MemberID) bool { return sites.GetImpairment(int(id)) != impairment })
		if len(ids) > 0 {
			occurrences = append(occurrences, Occurrence{Effect: effect, Members: ids, Begin: begin, End: Never})
		}
	}
	addOccurrence(sites.WrongClock, BeforeStart, Effect{Action: ActionClockStep, Spread: Duration(sites.MaxClockError)})
	addOccurrence(sites.BlockedUDP, BeforeStart, Effect{Action: ActionBlockedUDP})
	addOccurrence(sites.SlowSyncs, 0, Effect{Action: ActionSlowDisk, Delay: Duration(sites.SlowSyncDelay)})
	addOccurrence(sites.LimitedCPU, 0, Effect{Action: ActionCPULimit, CPUShare: limitedCPUShare})
	return occurrences
}

// resolveParameters declares the network's longest round trip and its default lead, unless the scenario or overrides state them.
func (b *planBuilder) resolveParameters() error {
	parameters, overrides := &b.plan.Parameters, b.overrides
	switch overrides.FormatVersion {
	case 0:
	case 1:
		parameters.Format, parameters.MaxRoundTripMillis, parameters.RoundLeadMillis = protocol.FormatV1, 0, 0
	case 2, 3:
		parameters.Format = protocol.Format(overrides.FormatVersion - 1)
	default:
		return fmt.Errorf("format version=%d, expected 1, 2 or 3", overrides.FormatVersion)
	}
	if overrides.FormatVersion != 0 && parameters.Format < protocol.FormatV3 {
		parameters.MaxRoundLeadMillis = 0
	}
	if parameters.SealLag == unsetSealLag {
		parameters.SealLag = parameters.Format.GetDefaultSealLag()
	}
	if parameters.Format != protocol.FormatV1 && parameters.MaxRoundTripMillis == 0 {
		for _, route := range b.plan.Routes {
			parameters.MaxRoundTripMillis = max(parameters.MaxRoundTripMillis, uint32((2 * route.Delay).Milliseconds()))
		}
		parameters.MaxRoundTripMillis = cmp.Or(parameters.MaxRoundTripMillis, protocol.DefaultMaxRoundTripMillis)
	}
	switch lead := overrides.RoundLead; {
	case lead != nil && (*lead < 0 || *lead >= parameters.GetPeriod()):
		return fmt.Errorf("round lead=%s, expected 0 to less than the period %s", lead, parameters.GetPeriod())
	case lead != nil:
		parameters.RoundLeadMillis = uint32(lead.Milliseconds())
	case parameters.RoundLeadMillis != unsetLeadMillis:
	case parameters.Format == protocol.FormatV1:
		parameters.RoundLeadMillis = 0
	default:
		parameters.RoundLeadMillis = protocol.ComputeDefaultLeadMillis(parameters.PeriodMillis, parameters.MaxRoundTripMillis)
	}
	if parameters.Format >= protocol.FormatV3 && parameters.MaxRoundLeadMillis == 0 {
		*parameters = parameters.UpgradeToVersion3(parameters.SealLag)
	}
	return parameters.Validate()
}

// resolveStatedSites follows resolveSites.
func (b *planBuilder) resolveStatedSites() error {
	plan, names := b.plan, b.plan.Layout.Names
	if plan.StatedSites = slices.Clone(plan.Sites); !b.scenario.Liars.MisstatesSite {
		return nil
	}
	if len(names) < 2 || len(plan.Sites) == 0 {
		return fmt.Errorf("liars.misstate_site=true with siteCount=%d, expected at least 2", len(names))
	}
	for _, id := range plan.Liars {
		plan.StatedSites[id] = names[(slices.Index(names, plan.Sites[id])+1)%len(names)]
	}
	return nil
}
