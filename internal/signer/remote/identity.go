package remote

import (
	"crypto"
	"crypto/ed25519"
	"io"
	"math"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
)

// Identity is an identity key in the signer. It signs only while the node holds the lease.
type Identity struct {
	client *Client
	keyDescription
}

var _ transport.RestrictedSigner = (*Identity)(nil)

// ListIdentities returns the identity keys that the signer holds, oldest first, and makes it read its key file again.
func (client *Client) ListIdentities() (identities []*Identity, err error) {
	result, err := client.performCall(&request{method: methodListKeys})
	for _, description := range result.keys {
		identities = append(identities, &Identity{client, description})
	}
	return identities, err
}

// identityList is the stored form of a result of ListIdentities.
type identityList []keyDescription

// Transcode implements [codec.Value].
func (list *identityList) Transcode(c *codec.Codec) {
	codec.Slice(c, (*[]keyDescription)(list), math.MaxUint16)
}

// EncodeIdentities returns the public part of identities, for [Client.DecodeIdentities].
func EncodeIdentities(identities []*Identity) []byte {
	var list identityList
	for _, identity := range identities {
		list = append(list, identity.keyDescription)
	}
	return codec.Encode(&list)
}

// DecodeIdentities is like ListIdentities for an earlier result, and needs no connection.
func (client *Client) DecodeIdentities(encoded []byte) (identities []*Identity, err error) {
	var list identityList
	if err := codec.Decode(encoded, &list); err != nil {
		return nil, err
	}
	for _, description := range list {
		identities = append(identities, &Identity{client, description})
	}
	return identities, nil
}

// GetIdentityKey returns the public key.
func (identity *Identity) GetIdentityKey() protocol.PublicKey { return identity.identityKey }

// GetKeySequence returns the number of the generation.
func (identity *Identity) GetKeySequence() uint32 { return identity.keySequence }

// GetLinkSigner returns the key for the transport.
func (identity *Identity) GetLinkSigner() crypto.Signer { return identity }

// Public implements [crypto.Signer].
func (identity *Identity) Public() crypto.PublicKey {
	return ed25519.PublicKey(identity.identityKey[:])
}

// Sign implements [crypto.Signer].
func (identity *Identity) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	result, err := identity.client.performCall(&request{method: methodSignHandshake, identityKey: identity.identityKey, text: string(message)})
	return result.signature[:], err
}

// GetCertificate implements [transport.RestrictedSigner].
func (identity *Identity) GetCertificate() []byte { return []byte(identity.linkCertificate) }

// SignPreamble implements [transport.RestrictedSigner].
func (identity *Identity) SignPreamble(from, to transport.PeerID) ([]byte, error) {
	result, err := identity.client.performCall(&request{method: methodSignPreamble, identityKey: identity.identityKey, from: from, to: to})
	return result.signature[:], err
}

// RequestAddress returns the record that announces address, with a sequence of at least minSequence.
func (identity *Identity) RequestAddress(address string, minSequence uint64) (protocol.AddressRecord, error) {
	result, err := identity.client.performCall(&request{method: methodSignAddress, identityKey: identity.identityKey, text: address, minSequence: minSequence})
	return result.address, err
}

// RequestReadiness returns the signature of statement.
func (identity *Identity) RequestReadiness(statement protocol.Readiness) (protocol.Signature, error) {
	result, err := identity.client.performCall(&request{method: methodSignReadiness, identityKey: identity.identityKey, readiness: statement})
	return result.signature, err
}

// RequestUploadSignature returns the signature of the message of [protocol.BuildUploadMessage].
func (identity *Identity) RequestUploadSignature(transferHash protocol.Hash) (protocol.Signature, error) {
	result, err := identity.client.performCall(&request{method: methodSignUpload, identityKey: identity.identityKey, transferHash: transferHash})
	return result.signature, err
}

// CheckApplicant returns nil if the signer will be able to vote as the joining member with the expected checksums, which may be nil.
func (identity *Identity) CheckApplicant(expected *protocol.KeyChecksums, needsMarker bool) error {
	_, err := identity.client.performCall(&request{method: methodCheckApplicant, identityKey: identity.identityKey, checksums: expected, needsMarker: needsMarker})
	return err
}
