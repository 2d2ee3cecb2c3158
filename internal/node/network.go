package node

import (
	"crypto"
	"errors"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/transport"
)

func (n *node) openNetwork() error {
	n.links.Admission = n.admission
	if n.signerClient != nil {
		n.links.Network = &n.signerClient.Network
		n.closers = append(n.closers, n.links.Network.Close)
		// A standby finds a wrong address now, and not when it has to take over.
		listener, err := listenTCP("peer_listen_address", n.config.PeerListenAddress)
		if err != nil {
			return err
		}
		return listener.Close()
	}
	n.links.Opening.Add(1)
	defer n.links.Opening.Done()
	return n.services.membership.OpenLinks(func(linkKey crypto.Signer, peers []transport.Peer) (err error) {
		n.links.Network, err = n.openMesh(linkKey, peers)
		if err == nil {
			n.closers = append(n.closers, n.links.Network.Close)
		}
		return err
	})
}

func (n *node) newRouter() *router {
	return &router{logger: n.logger, links: n.links, engine: n.engine, services: &n.services}
}

func (n *node) openMesh(linkKey crypto.Signer, peers []transport.Peer) (transport.Network, error) {
	listener, err := listenTCP("peer_listen_address", n.config.PeerListenAddress)
	if err != nil {
		return nil, err
	}
	mesh, err := n.environment.OpenNetwork(transport.Config{
		Self:        transport.PeerID(n.identity.ID),
		Identity:    linkKey,
		NetworkID:   n.getVerifier().NetworkID,
		Listener:    listener,
		Peers:       peers,
		AnswerQuery: n.answerQuery,
		Handler:     n.newRouter(),
		Logger:      n.logger,
		Period:      core.GetPeriod(n.trust),
		Admission:   n.admission,
		ReadClock:   n.clock.ReadMonotonic,

		RedialsPerSecond:  n.environment.Host.RedialsPerSecond,
		GetDialDelay:      n.computeBackgroundDelay,
		NeedsAllLinks:     n.links.IsCollecting.Load,
		MaxAnonymousCount: n.descriptors.AnonymousCount,

		HandleFailedHandshake: n.services.membership.HandleFailedHandshake,
		HandleUpload:          n.services.evidence.HandleUpload,
		AdmitFrame:            n.admitFrame,
	})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return mesh, nil
}

// computeBackgroundDelay keeps the handshakes on a shared host between its rounds. While 68 of 300 members restarted
// every 5 s, the share served under honest coordinators rose from 94% to over 99% (journal/measurements/one-host-faults.md).
func (n *node) computeBackgroundDelay() time.Duration {
	committedAt := time.Duration(n.engine.CommittedAt.Load())
	if committedAt == 0 {
		return 0
	}
	now := n.clock.ReadInstant()
	return computeRoundDelay(n.trust, now, now.Monotonic-committedAt)
}

// computeRoundDelay applies [hosttuning.ComputeRoundDelay] to the slot that contains now.
func computeRoundDelay(trust *protocol.TrustStore, now consensus.Instant, commitAge time.Duration) time.Duration {
	period := core.GetPeriod(trust)
	// A longer period leaves room for the work anyway.
	if period > time.Second {
		return 0
	}
	slotAge := time.Duration(now.GetUnixMillis()-trust.GetLatestVerifier().ComputeSlotStart(now.GetUnixMillis())) * time.Millisecond
	return hosttuning.ComputeRoundDelay(period, slotAge, commitAge)
}
