package members

import (
	"context"
	"errors"
	"math/rand/v2"

	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/membershipstate"
)

var errNotRemoved = errors.New("no handover has removed the member")

// FetchRemoval is like [Service.FetchHandovers] for a node that has no service yet. It trusts the handovers only if
// they have removed the member of config.Identity, and otherwise returns an error. It signs nothing.
func FetchRemoval(ctx context.Context, config Config) error {
	settings := config.Identity.config
	state, err := membershipstate.ReadState(config.StateFiles, settings.DataDirectory)
	if err != nil {
		return err
	}
	manager := membership.New(membership.Config{
		Trust: config.Trust, Self: membership.NoMember, GenesisAddresses: config.GenesisAddresses, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		BootstrapAddresses: settings.BootstrapAddresses, AdvertisedAddress: settings.AdvertisedAddress,
	}, config.Clock.ReadInstant(), state)
	sources := sampleSources(manager, config.Trust)
	return config.Trust.AddAtomically(func(staged *protocol.TrustStore) error {
		if err := fetchPages(ctx, staged, sources); err != nil || config.Identity.hasLeftIn(staged) {
			return err
		}
		return errNotRemoved
	})
}
