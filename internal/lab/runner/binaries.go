package runner

import (
	"errors"
	"slices"

	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/protocol"
)

// Binaries are the paths of the executables of a run.
type Binaries struct {
	// Lab is laketon-lab.
	Lab string
	// Shipped, if set, is the laketon binary of each honest member that need not apply a fault to itself.
	Shipped string
	// Previous is the laketon binary that a member runs until its upgrade.
	Previous string
}

// binaryAssignment says which members run which binary. Its lists are in ascending order.
type binaryAssignment struct{ shipped, upgraded []protocol.MemberID }

// needsLabBinary reports whether member id lies, or applies a fault to itself.
func (options *Options) needsLabBinary(id protocol.MemberID) bool {
	plan := options.Plan
	isInProcess := func(fault scenario.Occurrence) bool {
		isFiltered := fault.IsOneWay || fault.Action.IsDroppingPackets() && !options.HasRouter
		return !fault.IsExternal && (isFiltered || fault.Action.IsInProcess()) && fault.MayAffectMember(id)
	}
	return slices.Contains(plan.Liars, id) || slices.Contains(plan.FaultyDiskMembers, id) || plan.HasGatewayDiskFault(id) ||
		plan.Bursts.Share > 0 && !options.HasRouter || slices.ContainsFunc(plan.Occurrences, isInProcess)
}

func (options *Options) assignBinaries() (assignment binaryAssignment, err error) {
	for id := range protocol.MemberID(options.Plan.MemberCount) {
		isUpgraded := slices.ContainsFunc(options.Plan.Occurrences, func(fault scenario.Occurrence) bool {
			return fault.Action == scenario.ActionUpgrade && fault.HasMember(id)
		})
		switch {
		case isUpgraded && options.Binaries.Previous == "":
			return assignment, errors.New("the scenario has an upgrade, expected --previous-laketon with the path of the earlier release")
		case isUpgraded && options.needsLabBinary(id):
			return assignment, errors.New("an upgraded member lies or has a fault that only the lab's binary applies, expected neither")
		case isUpgraded:
			assignment.upgraded = append(assignment.upgraded, id)
		}
		if options.Binaries.Shipped != "" && !options.needsLabBinary(id) {
			assignment.shipped = append(assignment.shipped, id)
		}
	}
	if options.Binaries.Shipped != "" && len(assignment.shipped) == 0 {
		return assignment, errors.New("every member lies or has a fault that only the lab's binary applies, expected no --laketon")
	}
	return assignment, nil
}

// buildCommand returns the command of the member's next process.
func (s *supervisor) buildCommand(isSecondProcess bool) []string {
	r := s.runner
	command := r.describeMember(s.entry.ID, isSecondProcess).Command
	switch {
	case isSecondProcess:
	case s.isUpgradePending:
		command = []string{r.Binaries.Previous, "run", "--config", s.entry.ConfigFile}
	case slices.Contains(r.assignment.shipped, s.entry.ID):
		command = []string{r.Binaries.Shipped, "run", "--config", s.entry.ConfigFile}
	}
	if r.HasRouter {
		return r.network.WrapCommand(r.network.findHost(s.entry.ID, isSecondProcess), command)
	}
	return command
}
