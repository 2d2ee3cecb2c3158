package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/node/members"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/handoverlog"
)

// loadTrustStore reads the genesis and the stored handovers.
func (n *node) loadTrustStore() (err error) {
	if n.genesis, err = config.LoadGenesis(n.config.GenesisFile); err != nil {
		return err
	}
	if err := n.checkStoredNetwork(); err != nil {
		return err
	}
	secret, err := n.config.LoadValidationSecret()
	if err != nil {
		return err
	}
	if n.handovers, n.trust, err = handoverlog.OpenWithGenesis(n.config.DataDirectory, secret, n.genesis); err != nil {
		return fmt.Errorf("%s: %w", n.config.GenesisFile, err)
	}
	n.identity = members.NewIdentity(n.config, n.trust)
	if err := n.loadOverflowHandovers(); err != nil {
		return err
	}
	hosttuning.LimitGarbage(len(n.trust.ListHandovers()))
	n.descriptors, err = descriptors.ComputeBudget(descriptors.ReadLimit(), n.getVerifier().GetMemberCount())
	return err
}

// fetchMissedHandovers precedes the first link, which the holders of a retired key could open before any current member does.
func (n *node) fetchMissedHandovers(ctx context.Context) error {
	latest, err := n.archive.ReadLatestRun(archive.MaxBatch, 1)
	if err != nil || n.hasAwaitedAdmission ||
		len(latest) > 0 && n.environment.ReadWallClock().Sub(time.UnixMilli(latest[0].Header.TimeUnixMillis)).Abs() <= members.MaxTrustedHeadAge {
		return err
	}
	return n.fetchHandovers(ctx, n.services.membership)
}

// fetchHandovers returns errStopped if ctx has ended the fetch.
func (n *node) fetchHandovers(ctx context.Context, service *members.Service) error {
	err := service.FetchHandovers(ctx, n.openQueryPort)
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		return errStopped
	}
	return err
}

// checkStoredNetwork precedes the first write. A node that waits for its admission would otherwise replace the handovers of another network.
func (n *node) checkStoredNetwork() error {
	if n.config.Signer == nil {
		if err := signer.CheckLogNetwork(n.genesis.NetworkID, n.config.GetVoteLogPaths()); err != nil {
			return err
		}
	}
	return archive.CheckNetwork(filepath.Join(n.config.DataDirectory, ArchiveDirectoryName), n.genesis.NetworkID)
}
