package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/node/failover"
	"laketon.example/laketon/internal/node/members"
	"laketon.example/laketon/internal/node/signing"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer/remote"
)

// connectSigner returns once the node has the keys of its signer, if it has one. Without the signer the node can open no link.
func (n *node) connectSigner(ctx context.Context) error {
	if n.config.Signer == nil {
		return nil
	}
	client := &failover.SignerClient{Changed: make(chan struct{}, 1)}
	client.Client = &remote.Client{
		Config: n.config.Signer, NetworkID: n.getVerifier().NetworkID, Logger: n.logger,
		ReadWallClock: n.environment.ReadWallClock, HandleChange: func() { channels.SendSignal(client.Changed) },
	}
	if _, err := n.config.Signer.Channel.LoadTLSConfig(); err != nil {
		return err
	}
	// A node that is asked to stop still finishes its round.
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var sessions sync.WaitGroup
	sessions.Go(func() { client.RunSessions(lifetime) })
	n.closers = append(n.closers, func() error {
		cancel()
		sessions.Wait()
		return nil
	})
	n.signerClient = client
	return n.awaitSignerKeys(ctx)
}

const (
	// signerKeysFileName, in the data directory, holds the public keys that the signer listed at the latest start.
	signerKeysFileName = "signer-keys"
	// A former member's node waits for its signer for leaverSignerTimeout, and then looks for it at that interval.
	leaverSignerTimeout = 2 * time.Second
	// maxRemovalQueryInterval limits the backoff of a node that waits for its signer, and asks its peers whether its member was removed.
	maxRemovalQueryInterval = 8 * time.Second
)

// errSignerReturned ends a node that has started without its signer, whose keys may have changed since.
var errSignerReturned = errors.New("the signer has returned")

// awaitSignerKeys lets only the node of a former member start without its signer. That opens no link, and may hold the only half of a conflict.
func (n *node) awaitSignerKeys(ctx context.Context) error {
	client, path := n.signerClient, filepath.Join(n.config.DataDirectory, signerKeysFileName)
	var queries sync.WaitGroup
	defer queries.Wait()
	queryContext, cancel := context.WithCancel(ctx)
	defer cancel()
	removed := make(chan []*remote.Identity, 1)
	queries.Go(func() { n.watchRemoval(queryContext, path, removed) })
	for {
		if identities, err := client.ListIdentities(); err == nil {
			if err := n.stateFiles.WriteUnsyncedFile(path, remote.EncodeIdentities(identities), 0o600); err != nil {
				n.logger.Warn("could not store the signer's public keys; after a removal, this node would not start without its signer", "error", err)
			}
		}
		if n.identity.UseRemoteKeys(client.ListIdentities); n.identity.LoadKeys() == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return errStopped
		case <-client.Changed:
		case stored := <-removed:
			n.logger.Warn("the signer is unreachable; this former member's node starts without it, and uploads its evidence unsigned")
			go n.restartWithSigner(ctx)
			n.identity.UseRemoteKeys(func() ([]*remote.Identity, error) { return stored, nil })
			return n.identity.LoadKeys()
		}
	}
}

// watchRemoval sends the keys at path to removed once their member has left, which the node may have to learn from its peers.
func (n *node) watchRemoval(ctx context.Context, path string, removed chan<- []*remote.Identity) {
	var stored []*remote.Identity
	var query members.RemovalQuery
	membersConfig := n.buildMembersConfig(nil, nil)
	former := members.NewIdentity(n.config, n.trust)
	membersConfig.Identity = former
	former.UseRemoteKeys(func() ([]*remote.Identity, error) {
		encoded, err := os.ReadFile(path)
		if err == nil {
			stored, err = n.signerClient.DecodeIdentities(encoded)
		}
		return stored, err
	})
	for delay := leaverSignerTimeout; channels.WaitForDelay(ctx, delay); delay = backoff.DoubleDelay(delay, 0, maxRemovalQueryInterval) {
		if former.LoadKeys() == nil && (former.HasLeft() || query.FetchRemoval(ctx, membersConfig) == nil) {
			removed <- stored
			return
		}
	}
}

func (n *node) restartWithSigner(ctx context.Context) {
	for channels.WaitForDelay(ctx, leaverSignerTimeout) {
		if _, err := n.signerClient.ListIdentities(); err == nil {
			n.cancelRun(errSignerReturned)
		}
	}
}

// addSignerHandovers adds those of the remote signer to trust, if one is connected.
func (n *node) addSignerHandovers(trust *protocol.TrustStore) {
	if n.signerClient == nil {
		return
	}
	if session := n.signerClient.GetStatus().Session; session != nil {
		_, _ = session.FollowChain(trust, 0) // The fetch calls again while it lacks a handover.
	}
}

func (n *node) createSigningBackend() {
	s := &n.services
	backendConfig := signing.Config{
		Self: n.identity.ID, Logger: n.logger, Trust: n.trust, Engine: n.engine, Clock: n.clock, Status: n.status,
		Seals: s.seals, SyncTimer: s.metrics.VoteLogSync, RequestKeyReload: s.membership.RequestKeyReload,
	}
	if n.signerClient == nil {
		s.signing = signing.NewLocal(backendConfig, n.signer)
		return
	}
	s.failover = failover.New(failover.Config{
		StateFiles: n.stateFiles,
		Signing:    backendConfig, Settings: n.config, Client: n.signerClient, Links: n.links, Stamps: n.stamps, Members: s.membership, Evidence: s.evidence,
		Survey: s.survey, Lottery: s.lottery, Archive: n.archive, Backfill: s.backfill,
		OpenMesh: n.openMesh, OpenStandbyPort: n.openStandbyPort, HandleLinkState: n.newRouter().HandleLinkState,
	})
	s.signing = s.failover
	storedBatch := n.archive.GetLatestBatch()
	n.signerClient.BuildReport.Store(new(func() remote.NodeReport {
		snapshot := n.status.GetSnapshot()
		return remote.NodeReport{IsStarted: true, LatestBatch: max(storedBatch, snapshot.Batch), HasDiskFault: snapshot.Delivery.IsSyncLate || snapshot.Delivery.IsSyncFailing}
	}))
}
