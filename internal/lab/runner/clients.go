package runner

import (
	"context"
	"slices"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/load"
)

// recordClients drives this machine's share of the load until ctx ends. manifest holds this machine's members.
func (r *runner) recordClients(ctx context.Context, manifest *devnet.Manifest) error {
	options := load.Options{
		Manifest: manifest, Config: r.Plan.Load, Directory: r.getHistoryDirectory(), Start: r.Start,
		Seed: r.Plan.Seed, HostIndex: r.HostIndex, IsRemote: r.HostIndex >= r.HostCount, Population: r.listHonestMembers(),
	}
	switch {
	case options.IsRemote:
		options.Config, options.Manifest = r.Plan.Load.ScalePhases(0, 1/float64(r.LoadHostCount)), &devnet.Manifest{GenesisFile: manifest.GenesisFile}
		for _, id := range options.Population {
			options.Manifest.Members = append(options.Manifest.Members, r.describeMember(id, false))
		}
	case !slices.ContainsFunc(options.Population, r.isLocal):
		return nil
	case r.LoadHostCount > 0:
		options.Config = r.Plan.Load.ScalePhases(1, 0)
	}
	return load.RecordClients(ctx, options)
}
