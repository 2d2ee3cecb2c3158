package guard

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/transport"
)

// maxSequenceLead is how far the sequence of an address record may be ahead of the signer's clock.
// Without a limit, one record could outrank all later ones.
const maxSequenceLead = time.Minute

// Keyring holds a member's generations of online keys, and makes the signatures that depend on no round.
// It is safe for concurrent use, so a handshake never waits for the vote log.
type Keyring struct {
	trust *protocol.TrustStore
	keys  atomic.Pointer[[]*signer.OnlineKeys]
}

// NewKeyring returns a keyring for the network of trust.
func NewKeyring(trust *protocol.TrustStore, generations []*signer.OnlineKeys) *Keyring {
	keyring := &Keyring{trust: trust}
	keyring.SetKeys(generations)
	return keyring
}

// SetKeys replaces the keys with generations, which is in ascending order of key sequence.
func (keyring *Keyring) SetKeys(generations []*signer.OnlineKeys) {
	keyring.keys.Store(&generations)
}

// FindMember returns the entry with one of the keys in the latest member set that has one, or nil.
func (keyring *Keyring) FindMember() *protocol.Member {
	for number := int64(keyring.trust.GetLatestVerifier().MemberSet.Number); number >= 0; number-- {
		if member := keyring.findMemberIn(keyring.trust.GetVerifier(uint32(number)).MemberSet); member != nil {
			return member
		}
	}
	return nil
}

func (keyring *Keyring) findMemberIn(set *protocol.MemberSet) *protocol.Member {
	keys := *keyring.keys.Load()
	for _, member := range set.Members {
		if slices.ContainsFunc(keys, func(held *signer.OnlineKeys) bool { return held.GetIdentityKey() == member.IdentityKey }) {
			return &member
		}
	}
	return nil
}

func (keyring *Keyring) findSetKeys(memberSetHash protocol.Hash, id protocol.MemberID) signer.Keys {
	if verifier, err := keyring.trust.FindVerifier(memberSetHash); err == nil {
		if member := verifier.MemberSet.FindMember(id); member != nil {
			for _, keys := range *keyring.keys.Load() {
				if keys.MatchesRecord(&member.MemberRecord) {
					return keys
				}
			}
		}
	}
	return nil
}

func (keyring *Keyring) findKeys(identityKey protocol.PublicKey) (*signer.OnlineKeys, error) {
	for _, keys := range *keyring.keys.Load() {
		if keys.GetIdentityKey() == identityKey {
			return keys, nil
		}
	}
	return nil, fmt.Errorf("%w: identityKey=%x", signer.ErrKeysMissing, identityKey[:])
}

// SignHandshake signs message if it has the layout of a TLS 1.3 handshake, which no other message of the identity key has.
func (keyring *Keyring) SignHandshake(identityKey protocol.PublicKey, message []byte) (protocol.Signature, error) {
	keys, err := keyring.findKeys(identityKey)
	if err != nil {
		return protocol.Signature{}, err
	}
	if !transport.IsHandshakeMessage(message) {
		return protocol.Signature{}, fmt.Errorf("%w: the message is not a TLS 1.3 CertificateVerify content", ErrRefused)
	}
	return keys.SignIdentity(message), nil
}

// SignPreamble signs the preamble of a link. A peer accepts it only if identityKey is that of member from.
func (keyring *Keyring) SignPreamble(identityKey protocol.PublicKey, from, to transport.PeerID) (signature protocol.Signature, err error) {
	keys, err := keyring.findKeys(identityKey)
	if err != nil {
		return signature, err
	}
	encoded, err := transport.SignPreamble(keys.GetLinkSigner(), keyring.trust.GetLatestVerifier().NetworkID, from, to)
	copy(signature[:], encoded)
	return signature, err
}

// SignAddress returns a record for address whose sequence is the wall clock now in milliseconds, or minSequence if that is higher.
func (keyring *Keyring) SignAddress(identityKey protocol.PublicKey, address string, minSequence uint64, now time.Time) (protocol.AddressRecord, error) {
	keys, err := keyring.findKeys(identityKey)
	if err != nil {
		return protocol.AddressRecord{}, err
	}
	if err := protocol.ValidateAddress(address); err != nil {
		return protocol.AddressRecord{}, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	sequence := uint64(max(0, now.UnixMilli()))
	if limit := sequence + uint64(maxSequenceLead.Milliseconds()); minSequence > limit {
		return protocol.AddressRecord{}, fmt.Errorf("%w: address sequence=%d, expected at most %d", ErrRefused, minSequence, limit)
	}
	return keys.SignAddress(address, max(sequence, minSequence)), nil
}

// SignUpload signs the message of [protocol.BuildUploadMessage].
func (keyring *Keyring) SignUpload(identityKey protocol.PublicKey, transferHash protocol.Hash) (protocol.Signature, error) {
	keys, err := keyring.findKeys(identityKey)
	if err != nil {
		return protocol.Signature{}, err
	}
	return keys.SignIdentity(protocol.BuildUploadMessage(keyring.trust.GetLatestVerifier().NetworkID, transferHash)), nil
}

// SignReadiness signs statement.
func (keyring *Keyring) SignReadiness(identityKey protocol.PublicKey, statement protocol.Readiness) (protocol.Signature, error) {
	keys, err := keyring.findKeys(identityKey)
	if err != nil {
		return protocol.Signature{}, err
	}
	return keys.SignReadiness(keyring.trust.GetLatestVerifier().NetworkID, statement), nil
}
