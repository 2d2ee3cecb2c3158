package gateway

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// identity is the content of the file that binds a data directory to one member of one network.
type identity struct {
	networkID protocol.Hash
	tlsSeed   [ed25519.SeedSize]byte
	// record is nil until the node has signed one for tlsSeed. The stored one lets a member that has left, and can sign no more, still reach its peers.
	record *peer.Record
}

// Transcode implements [codec.Value].
func (identity *identity) Transcode(c *codec.Codec) {
	c.Constant("version", protocol.Version)
	identity.networkID.Transcode(c)
	c.Fixed(identity.tlsSeed[:])
	codec.Optional(c, &identity.record)
}

// loadIdentity returns the identity at path, or a new one without a record.
func loadIdentity(path string, networkID protocol.Hash) (*identity, error) {
	loaded := &identity{networkID: networkID}
	encoded, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return loaded, nil
	} else if err == nil {
		err = codec.Decode(encoded, loaded)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	} else if loaded.networkID != networkID {
		return nil, fmt.Errorf("%w: %s has network_id=%s, expected %s", ErrForeignDirectory, path, loaded.networkID, networkID)
	}
	return loaded, nil
}

func (identity *identity) getTLSKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(identity.tlsSeed[:])
}

// storeIdentity makes renewed the identity with which the next process starts.
func (gateway *gateway) storeIdentity(renewed *identity) error {
	return atomicfile.WriteFile(gateway.getPath(identityFileName), codec.Encode(renewed), 0o600)
}
