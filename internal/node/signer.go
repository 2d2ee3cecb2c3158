package node

import (
	"context"
	"sync"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/node/failover"
	"laketon.example/laketon/internal/node/signing"
	"laketon.example/laketon/internal/signer/remote"
)

// connectSigner returns once the signer, if the node has one, has listed its keys. Without them the node can open no link.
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
	n.identity.UseRemoteKeys(client.Client)
	for n.identity.LoadKeys() != nil {
		select {
		case <-ctx.Done():
			return errStopped
		case <-client.Changed:
		}
	}
	return nil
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
		Survey: s.survey, Lottery: s.lottery, OpenMesh: n.openMesh, OpenStandbyPort: n.openStandbyPort, HandleLinkState: n.newRouter().HandleLinkState,
	})
	s.signing = s.failover
}
