package main

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/protocol"
)

// externalFault is an occurrence in terms of host indexes. Its times count from the start of the run.
type externalFault struct {
	Action      scenario.Action `json:"action"`
	BeginMillis int64           `json:"begin_ms"`
	// EndMillis is omitted if the fault outlasts the run.
	EndMillis *int64  `json:"end_ms,omitempty"`
	Hosts     []int   `json:"hosts,omitempty"`
	Sides     [][]int `json:"sides,omitempty"`
	IsOneWay  bool    `json:"one_way,omitempty"`
	// Factor multiplies the layout's round trips from BeginMillis on. It includes the earlier steps of a ramp.
	Factor float64 `json:"factor,omitempty"`
}

func newExternalFaultsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "external-faults SCENARIO.json",
		Short: "Print the faults that a scenario's operator must apply",
		Long: `External-faults prints the scenario's sizes, its sites and its external faults as JSON, with the indexes of their
machines and their times in milliseconds after --start-at. Give it the same scaling flags as "host".`,
		Example: "  laketon-lab external-faults scenarios/hosts-power-loss.json --duration 60s",
	}
	hostCount := command.Flags().Int("host-count", 0, "`number` of machines with members, for a scenario without the key hosts")
	setPlanAction(command, func() int { return *hostCount }, func(plan *scenario.Plan) error {
		if plan.HostCount == 0 {
			return fmt.Errorf("scenario %s lacks the key hosts: give --host-count, or start it with 'laketon-lab run'", plan.Name)
		}
		faults := []externalFault{}
		for _, occurrence := range plan.Occurrences {
			if occurrence.IsExternal || occurrence.Action == scenario.ActionSlowNetwork {
				fault, err := describeExternalFault(plan, occurrence)
				if err != nil {
					return fmt.Errorf("scenario %s: external %s at %s: %w", plan.Name, occurrence.Action, occurrence.Begin, err)
				}
				faults = append(faults, fault)
			}
		}
		description := map[string]any{"member_count": plan.MemberCount, "host_count": plan.HostCount, "faults": faults}
		if len(plan.Sites) > 0 {
			description["layout"] = plan.Layout
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(description)
	})
	return command
}

func describeExternalFault(plan *scenario.Plan, occurrence scenario.Occurrence) (fault externalFault, err error) {
	fault = externalFault{Action: occurrence.Action, BeginMillis: occurrence.Begin.Milliseconds(), IsOneWay: occurrence.IsOneWay}
	if occurrence.End <= plan.Duration {
		fault.EndMillis = new(occurrence.End.Milliseconds())
	}
	if occurrence.Action == scenario.ActionSlowNetwork {
		fault.Factor = plan.ComputeDelayFactor(occurrence.Begin)
	}
	if occurrence.Role != "" {
		return fault, fmt.Errorf("target=%s, expected whole hosts", occurrence.Role)
	}
	for _, side := range occurrence.Sides {
		hosts, err := listWholeHosts(plan, side)
		if err != nil {
			return fault, err
		}
		fault.Sides = append(fault.Sides, hosts)
	}
	fault.Hosts, err = listWholeHosts(plan, occurrence.Members)
	return fault, err
}

// listWholeHosts returns the hosts of ids, or an error if one of them also runs a member outside ids.
func listWholeHosts(plan *scenario.Plan, ids []protocol.MemberID) (hosts []int, err error) {
	for _, id := range ids {
		hosts = append(hosts, scenario.FindHost(id, plan.HostCount))
	}
	hosts = slices.Compact(slices.Sorted(slices.Values(hosts)))
	for id := range protocol.MemberID(plan.MemberCount) {
		if host := scenario.FindHost(id, plan.HostCount); slices.Contains(hosts, host) && !slices.Contains(ids, id) {
			return nil, fmt.Errorf("it affects host-%d without its member %d, expected whole hosts", host, id)
		}
	}
	return hosts, nil
}
