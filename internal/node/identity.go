package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/replica/handoverlog"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/transport"
)

// errNotMember reports online keys that no known member set holds.
var errNotMember = errors.New("no member has the keys")

// identity is the member that this node runs as.
type identity struct {
	id       protocol.MemberID
	ownerKey protocol.PublicKey
	// keys are those of the latest member set at the start that holds any of generations.
	keys *signer.OnlineKeys
	// generations holds the content of the key file, by identity key.
	generations atomic.Pointer[map[protocol.PublicKey]*signer.OnlineKeys]
}

func (own *identity) loadKeyFile(path string) error {
	generations, err := config.LoadOnlineKeys(path)
	if err != nil {
		return err
	}
	byIdentityKey := make(map[protocol.PublicKey]*signer.OnlineKeys)
	for _, generation := range generations {
		keys := signer.NewOnlineKeys(generation.Seeds)
		byIdentityKey[keys.GetIdentityKey()] = keys
	}
	own.generations.Store(&byIdentityKey)
	return nil
}

func (own *identity) findKeys(identityKey protocol.PublicKey) *signer.OnlineKeys {
	return (*own.generations.Load())[identityKey]
}

// findSetKeys implements signer.Options.FindKeys.
func (n *node) findSetKeys(memberSetHash protocol.Hash) signer.Keys {
	if verifier, err := n.trust.FindVerifier(memberSetHash); err == nil {
		if member := verifier.MemberSet.FindMember(n.identity.id); member != nil {
			if keys := n.identity.findKeys(member.IdentityKey); keys != nil {
				return keys
			}
		}
	}
	return nil
}

// selectKeys implements consensus.Config.SelectKeys.
func (n *node) selectKeys(verifier *protocol.Verifier) bool {
	return n.findSetKeys(verifier.MemberSetHash) != nil
}

// findSelf reports whether set holds keys of the key file, and then runs the node as that member.
func (own *identity) findSelf(set *protocol.MemberSet) bool {
	index := slices.IndexFunc(set.Members, func(member protocol.Member) bool { return own.findKeys(member.IdentityKey) != nil })
	if index >= 0 {
		member := &set.Members[index]
		own.id, own.ownerKey, own.keys = member.ID, member.OwnerKey, own.findKeys(member.IdentityKey)
	}
	return index >= 0
}

// findSelfInTrustStore searches the member sets from the latest back to the one numbered lowestNumber.
func (n *node) findSelfInTrustStore(lowestNumber uint32) bool {
	for number := int64(n.getVerifier().MemberSet.Number); number >= int64(lowestNumber); number-- {
		if n.identity.findSelf(n.trust.GetVerifier(uint32(number)).MemberSet) {
			return true
		}
	}
	return false
}

// loadIdentity reads the genesis and the stored handovers, and finds the member whose keys are in the key file.
func (n *node) loadIdentity() (err error) {
	if n.genesis, err = config.LoadGenesis(n.config.GenesisFile); err != nil {
		return err
	}
	secret, err := config.LoadValidationSecret(n.config.KeyFile)
	if err != nil {
		return err
	}
	if n.handovers, n.trust, err = handoverlog.OpenWithGenesis(n.config.DataDirectory, secret, n.genesis); err != nil {
		return fmt.Errorf("%s: %w", n.config.GenesisFile, err)
	}
	if n.descriptors, err = descriptors.ComputeBudget(descriptors.ReadLimit(), n.getVerifier().GetMemberCount()); err != nil {
		return err
	}
	if err := n.identity.loadKeyFile(n.config.KeyFile); err != nil || n.findSelfInTrustStore(0) {
		return err
	}
	return fmt.Errorf("%w in %s: build the genesis %s with this firm's %s, or set join = true if the firm joins a running network",
		errNotMember, n.config.KeyFile, n.config.GenesisFile, config.MemberFileName)
}

// loadOrAwaitIdentity is loadIdentity for a node that may have to learn its member set from its peers.
func (n *node) loadOrAwaitIdentity(ctx context.Context) error {
	err := n.loadIdentity()
	if !errors.Is(err, errNotMember) {
		return err
	}
	// Keys from a rotation are in no genesis, so their absence is no mistake.
	generations, _ := config.LoadOnlineKeys(n.config.KeyFile)
	if len(generations) == 0 || !n.config.IsJoining && generations[len(generations)-1].KeySequence == 0 {
		return err
	}
	return n.awaitAdmission(ctx, signer.NewOnlineKeys(generations[len(generations)-1].Seeds).GetIdentityKey())
}

// awaitAdmission queries the members until a member set, current or named, holds this node's keys.
// Meanwhile it answers their queries for the readiness of identityKey.
func (n *node) awaitAdmission(ctx context.Context, identityKey protocol.PublicKey) error {
	n.identity.id = membership.NoMember
	service, err := n.newMembershipService(&identityKey, nil, func() bool { return true })
	if err != nil {
		return err
	}
	peerListener, err := listenTCP("peer_listen_address", n.config.PeerListenAddress)
	if err != nil {
		return err
	}
	defer func() { _ = peerListener.Close() }()
	listener, apiURL, err := n.listenForClients()
	if err != nil {
		return err
	}
	n.logger.Warn("no known member set has this node's keys; it waits until one does", "key_file", n.config.KeyFile, "api", apiURL)
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	var searchedCount uint32
	service.afterAdvance = func() {
		named, lowestNumber := service.manager.GetNamedSet(), searchedCount
		searchedCount = n.getVerifier().MemberSet.Number + 1
		if n.identity.keys == nil && (n.findSelfInTrustStore(lowestNumber) || named != nil && n.identity.findSelf(named.MemberSet)) {
			stop()
		}
	}
	var group errgroup.Group
	group.Go(func() error {
		defer stop()
		return api.NewStatusOnlyServer(api.Config{Trust: n.trust, Logger: n.logger, Limits: n.getAPILimits(), TLS: n.credentials.buildTLSConfig(), GetStatus: func() api.NodeStatus {
			return api.NodeStatus{State: document.StateRecovering, Reason: string(consensus.ReasonNotMember), Member: membership.NoMember, IsCatchingUp: true}
		}}).Serve(waiting, listener)
	})
	group.Go(func() error {
		transport.ServeQueries(waiting, peerListener, n.descriptors.AnonymousCount, n.getVerifier().NetworkID, service.answerQuery)
		return nil
	})
	service.runManager(waiting)
	if err := errors.Join(group.Wait(), n.handovers.Sync()); err != nil || n.identity.keys != nil {
		return err
	}
	return errStopped
}
