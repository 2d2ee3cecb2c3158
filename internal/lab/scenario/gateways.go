package scenario

import (
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/lab/gatewayadversary"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

// Gateways gives each member a gateway, which shares its kills, pauses, disk losses and network.
type Gateways struct {
	// EntryLoad is divided among the honest members, in descending shares by id.
	history.EntryLoad
	// Idle selects members that post nothing.
	Idle Selector `json:"idle"`
	// HasLanes sets lanes in each gateway's configuration.
	HasLanes bool `json:"lanes"`
	// Behaviours are those of the liars' gateways.
	Behaviours []string `json:"behaviours"`
	// MaxEntryP99 and IsOverload are as in [history.EntryRun]. They define a promise, so they apply also without the expectations.
	MaxEntryP99 history.Duration `json:"max_entry_p99"`
	IsOverload  bool             `json:"overload"`
}

func (b *planBuilder) resolveGateways() error {
	gateways := b.scenario.Gateways
	hasGatewayFault := slices.ContainsFunc(b.plan.Occurrences, func(fault Occurrence) bool {
		return fault.Action.IsStoppingGatewayAlone() || fault.Action.IsGatewayDiskFault()
	})
	switch {
	case gateways == nil && hasGatewayFault:
		return errors.New("a fault applies to gateways, expected the key gateways")
	case gateways == nil:
		return nil
	case !b.plan.Parameters.HasGateway() || gateways.EntriesPerSecond <= 0:
		return fmt.Errorf("max_batch_mib=%d gateways.entries_per_second=%g, expected positive values",
			b.plan.Parameters.MaxBatchMiB, gateways.EntriesPerSecond)
	case b.scenario.Load.Seals != nil:
		return errors.New("load.seals is set, expected none with gateways, which seal the batches")
	}
	if err := b.resolveEntries(gateways); err != nil {
		return fmt.Errorf("gateways: %w", err)
	}
	b.plan.Gateways = new(*gateways)
	b.plan.Gateways.HasLanes = gateways.HasLanes || b.overrides.HasLanes
	return errors.Join(config.CheckSealWindow(b.plan.Parameters), gatewayadversary.ValidateBehaviours(gateways.Behaviours))
}

func (b *planBuilder) resolveEntries(gateways *Gateways) (err error) {
	var idleMembers []protocol.MemberID
	if !gateways.Idle.isEmpty() {
		idleMembers, err = b.resolveSelector(gateways.Idle)
	}
	if err := errors.Join(err, gateways.Validate(entry.MaxDataSize)); err != nil {
		return err
	}
	entries := &history.EntryRun{EntryLoad: gateways.EntryLoad, MaxP99: gateways.MaxEntryP99, IsOverload: gateways.IsOverload}
	entries.Senders = slices.DeleteFunc(slices.Clone(b.groups[GroupHonest]), func(id protocol.MemberID) bool { return slices.Contains(idleMembers, id) })
	if len(entries.Senders) == 0 {
		return errors.New("idle selects every honest member, expected at least one sender")
	}
	entries.EntriesPerSecond *= float64(b.plan.MemberCount) / float64(b.scenario.MemberCount)
	entries.Phases = slices.Clone(entries.Phases)
	for index := range entries.Phases {
		b.scaleTimes(&entries.Phases[index].From, &entries.Phases[index].To)
	}
	b.plan.Entries = entries
	return nil
}

// IsStoppingGatewayAlone reports whether action ends its members' gateways, which start again when the fault ends, and not their nodes.
func (action Action) IsStoppingGatewayAlone() bool {
	return action == ActionGatewayKill || action == ActionGatewayEmptyDisk
}

// IsGatewayDiskFault reports whether action makes the writes of a running gateway slow or fail.
func (action Action) IsGatewayDiskFault() bool {
	return action == ActionGatewaySlowDisk || action == ActionGatewayFullDisk
}

// HasGatewayDiskFault reports whether the disk of the gateway of member id may be slow or full at some time.
func (plan *Plan) HasGatewayDiskFault(id protocol.MemberID) bool {
	return slices.ContainsFunc(plan.Occurrences, func(fault Occurrence) bool { return fault.Action.IsGatewayDiskFault() && fault.MayAffectMember(id) })
}

// partitionsGateways reports whether a partition must apply to gateways, which filter no packets themselves.
func (plan *Plan) partitionsGateways() bool {
	return plan.Gateways != nil && slices.ContainsFunc(plan.Occurrences, func(fault Occurrence) bool { return fault.Action == ActionPartition })
}

// CountAddressPairs returns the number of consecutive port pairs of a run on loopback. Those of the gateways follow those of the nodes.
func (plan *Plan) CountAddressPairs() int {
	if plan.Gateways != nil {
		return 2 * plan.MemberCount
	}
	return plan.MemberCount
}
