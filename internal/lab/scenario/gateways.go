package scenario

import (
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/gatewayadversary"
	"laketon.example/laketon/internal/lab/history"
)

// Gateways gives each member a gateway, which shares its kills, pauses, disk losses and network.
type Gateways struct {
	// EntriesPerSecond is divided unevenly among the honest members.
	EntriesPerSecond float64 `json:"entries_per_second"`
	// Behaviours are those of the liars' gateways.
	Behaviours []string `json:"behaviours"`
	// MaxEntryP99 is as in [history.Run]. It bounds a promise, so it applies also without the scenario's expectations.
	MaxEntryP99 history.Duration `json:"max_entry_p99"`
}

func (b *planBuilder) resolveGateways() error {
	gateways := b.scenario.Gateways
	switch {
	case gateways == nil:
		return nil
	case !b.plan.Parameters.HasGateway() || gateways.EntriesPerSecond <= 0:
		return fmt.Errorf("max_batch_mib=%d gateways.entries_per_second=%g, expected positive values", b.plan.Parameters.MaxBatchMiB, gateways.EntriesPerSecond)
	case b.scenario.Load.Seals != nil:
		return errors.New("load.seals is set, expected none with gateways, which seal the batches")
	}
	b.plan.Gateways = new(*gateways)
	b.plan.Gateways.EntriesPerSecond *= float64(b.plan.MemberCount) / float64(b.scenario.MemberCount)
	return errors.Join(config.CheckSealWindow(b.plan.Parameters), gatewayadversary.ValidateBehaviours(gateways.Behaviours))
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
