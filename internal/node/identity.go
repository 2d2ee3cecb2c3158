package node

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/transport"
)

// errNotMember reports online keys that no known member set holds.
var errNotMember = errors.New("no member has the keys")

// identitySigner is one generation's identity key, in this process or in a remote signer.
type identitySigner interface {
	GetIdentityKey() protocol.PublicKey
	GetKeySequence() uint32
	GetLinkSigner() crypto.Signer
	RequestAddress(address string, minSequence uint64) (protocol.AddressRecord, error)
	RequestReadiness(statement protocol.Readiness) (protocol.Signature, error)
	// CheckApplicant is [config.CheckApplicant].
	CheckApplicant(expected *protocol.KeyChecksums) error
}

// localKeys is a generation from the node's own key file.
type localKeys struct {
	*signer.OnlineKeys
	networkID   protocol.Hash
	keySequence uint32
	config      *config.Config
}

func (keys localKeys) GetKeySequence() uint32 { return keys.keySequence }

func (keys localKeys) RequestAddress(address string, minSequence uint64) (protocol.AddressRecord, error) {
	return keys.SignAddress(address, minSequence), nil
}

func (keys localKeys) RequestReadiness(statement protocol.Readiness) (protocol.Signature, error) {
	return keys.SignReadiness(keys.networkID, statement), nil
}

// identity is the member that this node runs as.
type identity struct {
	id       protocol.MemberID
	ownerKey protocol.PublicKey
	// keys are those of the latest member set at the start that holds any of generations.
	keys identitySigner
	// readKeys returns the content of the key file, oldest first, and source names that file.
	readKeys func() ([]identitySigner, error)
	source   string
	// generations is the latest result of readKeys.
	generations atomic.Pointer[[]identitySigner]
	// selectedSet is the latest member set for which selectKeys has found keys. It may be a candidate, which the trust store lacks.
	selectedSet atomic.Pointer[protocol.Verifier]
}

// readKeyFile puts the generations that the file has lost first, because they can be in office until a rotation takes effect.
func (n *node) readKeyFile() (keys []identitySigner, err error) {
	generations, err := n.config.Unlocker.LoadOnlineKeys(n.config.KeyFile)
	for _, generation := range generations {
		keys = append(keys, localKeys{signer.NewOnlineKeys(generation.Seeds), n.getVerifier().NetworkID, generation.KeySequence, n.config})
	}
	if previous := n.identity.generations.Load(); previous != nil {
		keys = append(slices.DeleteFunc(slices.Clone(*previous), func(held identitySigner) bool {
			return slices.ContainsFunc(keys, func(read identitySigner) bool {
				return read.(localKeys).GetPublicKeys() == held.(localKeys).GetPublicKeys()
			})
		}), keys...)
	}
	return keys, err
}

func (own *identity) loadKeys() error {
	generations, err := own.readKeys()
	if err == nil {
		own.generations.Store(&generations)
	}
	return err
}

// findKeys returns nil if the key file lacks identityKey.
func (own *identity) findKeys(identityKey protocol.PublicKey) identitySigner {
	for _, keys := range *own.generations.Load() {
		if keys.GetIdentityKey() == identityKey {
			return keys
		}
	}
	return nil
}

// findMemberKeys returns nil unless the key file holds this member's keys in set.
func (own *identity) findMemberKeys(set *protocol.MemberSet) identitySigner {
	member := set.FindMember(own.id)
	if member == nil {
		return nil
	}
	for _, keys := range *own.generations.Load() {
		// A remote signer compares the vote and ticket keys itself.
		if local, isLocal := keys.(localKeys); keys.GetIdentityKey() == member.IdentityKey && (!isLocal || local.MatchesRecord(&member.MemberRecord)) {
			return keys
		}
	}
	return nil
}

// findSetKeys implements signer.Options.FindKeys.
func (n *node) findSetKeys(memberSetHash protocol.Hash) signer.Keys {
	verifier, err := n.trust.FindVerifier(memberSetHash)
	if selected := n.identity.selectedSet.Load(); selected != nil && selected.MemberSetHash == memberSetHash {
		verifier, err = selected, nil
	}
	if err == nil {
		if keys, isLocal := n.identity.findMemberKeys(verifier.MemberSet).(localKeys); isLocal {
			return keys.OnlineKeys
		}
	}
	return nil
}

// selectKeys implements consensus.Config.SelectKeys.
func (n *node) selectKeys(verifier *protocol.Verifier) bool {
	hasKeys := n.identity.findMemberKeys(verifier.MemberSet) != nil
	if hasKeys {
		n.identity.selectedSet.Store(verifier)
	}
	return hasKeys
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
	if err := n.loadOverflowHandovers(); err != nil {
		return err
	}
	limitGarbage(len(n.trust.ListHandovers()))
	n.descriptors, err = descriptors.ComputeBudget(descriptors.ReadLimit(), n.getVerifier().GetMemberCount())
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

// loadIdentity finds the member whose keys are in the key file.
func (n *node) loadIdentity() error {
	if n.signerClient == nil {
		n.identity.readKeys, n.identity.source = n.readKeyFile, n.config.KeyFile
		if err := n.identity.loadKeys(); err != nil {
			return err
		}
	}
	if n.findSelfInTrustStore(0) {
		return nil
	}
	if n.signerClient == nil && n.mayAwaitAdmission() {
		hasKey := func(identityKey protocol.PublicKey) bool { return n.identity.findKeys(identityKey) != nil }
		if err := config.CheckVoteLogOwner(n.config.KeyFile, n.config.GetVoteLogPaths(), hasKey); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w in %s: build the genesis %s with this firm's %s, or set join = true if the firm joins a running network",
		errNotMember, n.identity.source, n.config.GenesisFile, config.MemberFileName)
}

// loadOrAwaitIdentity is loadIdentity for a node that may have to learn its member set from its peers.
func (n *node) loadOrAwaitIdentity(ctx context.Context) error {
	err := n.loadIdentity()
	if !errors.Is(err, errNotMember) || !n.mayAwaitAdmission() {
		return err
	}
	return n.awaitAdmission(ctx, n.identity.getNewestKeys().GetIdentityKey())
}

func (own *identity) getNewestKeys() identitySigner {
	generations := *own.generations.Load()
	return generations[len(generations)-1]
}

// mayAwaitAdmission reports whether keys that are in no known member set are no mistake. Those from a rotation are in no genesis.
func (n *node) mayAwaitAdmission() bool {
	return n.config.IsJoining || n.identity.getNewestKeys().GetKeySequence() > 0
}

// awaitAdmission queries the members until a member set, current or named, holds this node's keys.
// Meanwhile it answers their queries for the readiness of identityKey.
func (n *node) awaitAdmission(ctx context.Context, identityKey protocol.PublicKey) error {
	if n.signerClient == nil {
		// A node that would fail to start once its set is named must not sign its readiness.
		if _, err := n.openVoteLogs(); err != nil {
			return err
		}
	}
	n.identity.id = membership.NoMember
	service, err := n.newMembershipService(&identityKey, nil, n.newSpaceCheck())
	if err != nil {
		return err
	}
	peerListener, err := listenTCP("peer_listen_address", n.config.PeerListenAddress)
	if err != nil {
		return err
	}
	defer func() { _ = peerListener.Close() }()
	listeners, apiURL, err := n.listenForClients()
	if err != nil {
		return err
	}
	n.logger.Warn("no known member set has this node's keys; it waits until one does", "key_file", n.identity.source, "api", apiURL)
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	var searchedCount uint32
	service.afterAdvance = func() {
		// The owner may have rotated again. After an error the previous keys stay in use.
		if now := n.clock.ReadMonotonic(); n.identity.keys == nil && now >= service.nextKeyFileRead {
			service.nextKeyFileRead = now + keyFileInterval*core.GetPeriod(n.trust)
			if n.identity.loadKeys() == nil && n.identity.getNewestKeys().GetIdentityKey() != identityKey {
				identityKey, searchedCount = n.identity.getNewestKeys().GetIdentityKey(), 0
			}
		}
		named, lowestNumber := service.manager.GetNamedSet(), searchedCount
		searchedCount = n.getVerifier().MemberSet.Number + 1
		if n.identity.keys == nil && (n.findSelfInTrustStore(lowestNumber) || named != nil && n.identity.findSelf(named.MemberSet)) {
			stop()
		}
	}
	var group errgroup.Group
	group.Go(func() error {
		defer stop()
		return n.newWaitingServer().ServeListeners(waiting, listeners)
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

func (n *node) newWaitingServer() *api.Server {
	return api.NewStatusOnlyServer(n.buildAPIConfig(func() api.NodeStatus {
		return api.NodeStatus{State: document.StateRecovering, Reason: string(consensus.ReasonNotMember), Member: membership.NoMember, IsCatchingUp: true}
	}))
}
