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

// RemovalQuery remembers what its earlier fetches have seen, so that one which only holders of retired keys answer cannot undo that.
type RemovalQuery struct {
	// untrusted holds the valid handovers that have not removed the member, and conflict the error of the first contradiction.
	untrusted []*protocol.Handover
	conflict  error
}

// FetchRemoval is like [Service.FetchHandovers] for a node that has no service yet. It trusts the handovers only if
// they have removed the member of config.Identity, and otherwise returns an error. It signs nothing.
func (query *RemovalQuery) FetchRemoval(ctx context.Context, config Config) error {
	if query.conflict != nil {
		return query.conflict
	}
	settings := config.Identity.config
	state, err := membershipstate.ReadState(config.StateFiles, settings.DataDirectory)
	if err != nil {
		return err
	}
	manager := membership.New(membership.Config{
		Trust: config.Trust, Self: membership.NoMember, GenesisAddresses: config.GenesisAddresses, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		BootstrapAddresses: settings.BootstrapAddresses, AdvertisedAddress: settings.AdvertisedAddress,
	}, config.Clock.ReadInstant(), state)
	sources, trustedCount := sampleSources(manager, config.Trust), len(config.Trust.ListHandovers())
	return config.Trust.AddAtomically(func(staged *protocol.TrustStore) error {
		_, err := staged.AddHandovers(query.untrusted)
		if err == nil {
			err = fetchAndCompare(ctx, staged, sources)
		}
		if query.untrusted = staged.ListHandovers()[trustedCount:]; errors.Is(err, protocol.ErrConflictingHandover) {
			query.conflict = err
		}
		if err != nil || config.Identity.hasLeftIn(staged) {
			return err
		}
		return errNotRemoved
	})
}
