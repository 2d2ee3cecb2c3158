package members

import (
	"crypto"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/remote"
)

// ErrNotMember reports online keys that no known member set holds.
var ErrNotMember = errors.New("no member has the keys")

// Keys is one generation's identity key, in this process or in a remote signer.
type Keys interface {
	GetIdentityKey() protocol.PublicKey
	GetKeySequence() uint32
	GetLinkSigner() crypto.Signer
	RequestAddress(address string, minSequence uint64) (protocol.AddressRecord, error)
	RequestReadiness(statement protocol.Readiness) (protocol.Signature, error)
	RequestUploadSignature(transferHash protocol.Hash) (protocol.Signature, error)
	// CheckApplicant is [config.CheckApplicant].
	CheckApplicant(expected *protocol.KeyChecksums, needsMarker bool) error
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

func (keys localKeys) RequestUploadSignature(transferHash protocol.Hash) (protocol.Signature, error) {
	return keys.SignIdentity(protocol.BuildUploadMessage(keys.networkID, transferHash)), nil
}

// Identity is the member that this node runs as.
type Identity struct {
	config *config.Config
	trust  *protocol.TrustStore

	ID       protocol.MemberID
	OwnerKey protocol.PublicKey
	// keys are those of the latest member set at the start that holds any of generations.
	keys Keys
	// readKeys returns the content of the key file, oldest first, and source names that file.
	readKeys func() ([]Keys, error)
	Source   string
	// generations is the latest result of readKeys.
	generations atomic.Pointer[[]Keys]
	// selectedSet is the latest member set for which selectKeys has found keys. It may be a candidate, which the trust store lacks.
	selectedSet atomic.Pointer[protocol.Verifier]
}

// NewIdentity returns an identity that FindMember completes.
func NewIdentity(configuration *config.Config, trust *protocol.TrustStore) *Identity {
	return &Identity{config: configuration, trust: trust}
}

// UseRemoteKeys makes LoadKeys call listIdentities for the keys of the signer.
func (own *Identity) UseRemoteKeys(listIdentities func() ([]*remote.Identity, error)) {
	own.Source = "the key_file of the signer at " + own.config.Signer.Address
	own.readKeys = func() (keys []Keys, err error) {
		identities, err := listIdentities()
		for _, generation := range identities {
			keys = append(keys, generation)
		}
		return keys, err
	}
}

// SignUpload signs transferHash with the member's identity key in the last member set that it belonged to.
func (own *Identity) SignUpload(transferHash protocol.Hash) (protocol.Signature, error) {
	if verifier := own.trust.FindLastVerifier(own.ID); verifier != nil {
		if keys := own.FindMemberKeys(verifier.MemberSet); keys != nil {
			return keys.RequestUploadSignature(transferHash)
		}
	}
	return protocol.Signature{}, fmt.Errorf("%s lacks the last keys of member %d", own.Source, own.ID)
}

// GetOnlineKeys returns the keys with which a node without a remote signer starts, or nil while it is no member.
func (own *Identity) GetOnlineKeys() *signer.OnlineKeys {
	local, _ := own.keys.(localKeys)
	return local.OnlineKeys
}

// readKeyFile puts the generations that the file has lost first, because they can be in office until a rotation takes effect.
func (own *Identity) readKeyFile() (keys []Keys, err error) {
	generations, err := own.config.Unlocker.LoadOnlineKeys(own.config.KeyFile)
	for _, generation := range generations {
		keys = append(keys, localKeys{signer.NewOnlineKeys(generation.Seeds), own.trust.GetLatestVerifier().NetworkID, generation.KeySequence, own.config})
	}
	if previous := own.generations.Load(); previous != nil {
		keys = append(slices.DeleteFunc(slices.Clone(*previous), func(held Keys) bool {
			return slices.ContainsFunc(keys, func(read Keys) bool {
				return read.(localKeys).GetPublicKeys() == held.(localKeys).GetPublicKeys()
			})
		}), keys...)
	}
	return keys, err
}

func (own *Identity) LoadKeys() error {
	generations, err := own.readKeys()
	if err == nil {
		own.generations.Store(&generations)
	}
	return err
}

// FindKeys returns nil if the key file lacks identityKey.
func (own *Identity) FindKeys(identityKey protocol.PublicKey) Keys {
	for _, keys := range *own.generations.Load() {
		if keys.GetIdentityKey() == identityKey {
			return keys
		}
	}
	return nil
}

// FindMemberKeys returns nil unless the key file holds this member's keys in set.
func (own *Identity) FindMemberKeys(set *protocol.MemberSet) Keys {
	member := set.FindMember(own.ID)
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

// FindSetKeys implements signer.Options.FindKeys.
func (own *Identity) FindSetKeys(memberSetHash protocol.Hash) signer.Keys {
	verifier, err := own.trust.FindVerifier(memberSetHash)
	if selected := own.selectedSet.Load(); selected != nil && selected.MemberSetHash == memberSetHash {
		verifier, err = selected, nil
	}
	if err == nil {
		if keys, isLocal := own.FindMemberKeys(verifier.MemberSet).(localKeys); isLocal {
			return keys.OnlineKeys
		}
	}
	return nil
}

// SelectKeys implements consensus.Config.SelectKeys.
func (own *Identity) SelectKeys(verifier *protocol.Verifier) bool {
	hasKeys := own.FindMemberKeys(verifier.MemberSet) != nil
	if hasKeys {
		own.selectedSet.Store(verifier)
	}
	return hasKeys
}

// findSelf reports whether set holds keys of the key file, and then runs the node as that member.
func (own *Identity) findSelf(set *protocol.MemberSet) bool {
	index := slices.IndexFunc(set.Members, func(member protocol.Member) bool { return own.FindKeys(member.IdentityKey) != nil })
	if index >= 0 {
		member := &set.Members[index]
		own.ID, own.OwnerKey, own.keys = member.ID, member.OwnerKey, own.FindKeys(member.IdentityKey)
	}
	return index >= 0
}

// findSelfInTrustStore searches the member sets from the latest back to the one numbered lowestNumber.
func (own *Identity) findSelfInTrustStore(lowestNumber uint32) bool {
	for number := int64(own.trust.GetLatestVerifier().MemberSet.Number); number >= int64(lowestNumber); number-- {
		if own.findSelf(own.trust.GetVerifier(uint32(number)).MemberSet) {
			return true
		}
	}
	return false
}

// FindMember finds the member whose keys are in the key file.
func (own *Identity) FindMember() error {
	if own.config.Signer == nil {
		own.readKeys, own.Source = own.readKeyFile, own.config.KeyFile
		if err := own.LoadKeys(); err != nil {
			return err
		}
	}
	if own.findSelfInTrustStore(0) {
		return nil
	}
	if own.config.Signer == nil && own.MayAwaitAdmission() {
		hasKey := func(identityKey protocol.PublicKey) bool { return own.FindKeys(identityKey) != nil }
		if err := config.CheckVoteLogOwner(own.config.KeyFile, own.config.GetVoteLogPaths(), hasKey); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w in %s: build the genesis %s with this firm's %s, or set join = true if the firm joins a running network",
		ErrNotMember, own.Source, own.config.GenesisFile, config.MemberFileName)
}

// HasLeft reports whether the loaded keys are those of a member that the latest member set lacks.
func (own *Identity) HasLeft() bool { return own.hasLeftIn(own.trust) }

func (own *Identity) hasLeftIn(trust *protocol.TrustStore) bool {
	found := NewIdentity(own.config, trust)
	found.generations.Store(own.generations.Load())
	return found.findSelfInTrustStore(0) && trust.GetLatestVerifier().MemberSet.FindMember(found.ID) == nil
}

func (own *Identity) GetNewestKeys() Keys {
	generations := *own.generations.Load()
	return generations[len(generations)-1]
}

// MayAwaitAdmission reports whether keys that are in no known member set are no mistake. Those from a rotation are in no genesis.
func (own *Identity) MayAwaitAdmission() bool {
	return own.config.IsJoining || own.GetNewestKeys().GetKeySequence() > 0
}
