package node

import (
	"context"
	"sync"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/remote"
)

// signerClient takes the place of the keys and the vote log in a node with a remote signer.
type signerClient struct {
	*remote.Client
	// changed is signalled when the client's status changes.
	changed chan struct{}
	// voteLog belongs to the voting loop.
	voteLog signer.Summary
	network core.SwitchedNetwork
}

// connectSigner returns once the signer, if the node has one, has listed its keys. Without them the node can open no link.
func (n *node) connectSigner(ctx context.Context) error {
	if n.config.Signer == nil {
		return nil
	}
	client := &signerClient{changed: make(chan struct{}, 1)}
	client.Client = &remote.Client{
		Config: n.config.Signer, NetworkID: n.getVerifier().NetworkID, Logger: n.logger,
		ReadWallClock: n.environment.ReadWallClock, HandleChange: func() { channels.SendSignal(client.changed) },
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
		case <-client.changed:
		}
	}
	return nil
}
