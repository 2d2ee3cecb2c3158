package gateway

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"

	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/segmentlog"
)

// identity is the content of the file that binds a data directory to one member of one network.
type identity struct {
	networkID protocol.Hash
	tlsSeed   [ed25519.SeedSize]byte
	// record is nil until the node has signed one for tlsSeed. The stored one lets a member that has left, and can sign no more, still reach its peers.
	record *peer.Record
	// isUnchecked is set if the file had no checksum.
	isUnchecked bool
	// isRevoked is set if peers hold a later record with another TLS key.
	isRevoked bool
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
	err := readIdentity(path, loaded)
	if errors.Is(err, os.ErrNotExist) {
		return loaded, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	} else if loaded.networkID != networkID {
		return nil, fmt.Errorf("%w: %s has network_id=%s, expected %s", ErrForeignDirectory, path, loaded.networkID, networkID)
	}
	return loaded, nil
}

// readIdentity also accepts the file of commit a5c6ce3f, which has no checksum and starts with the version instead of a length.
func readIdentity(path string, decoded *identity) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if decoded.isUnchecked = len(encoded) > 0 && encoded[0] == protocol.Version; !decoded.isUnchecked {
		stored, err := segmentlog.ReadRecordFile(path)
		if err != nil {
			return err
		}
		encoded = stored.Payload
	}
	if err := codec.Decode(encoded, decoded); err != nil {
		return err
	} else if decoded.record == nil || !ed25519.PublicKey(decoded.record.TLSKey[:]).Equal(decoded.getTLSKey().Public()) {
		return fmt.Errorf("%w: the TLS key is not that of the record", recordlog.ErrDamaged)
	}
	return nil
}

func (identity *identity) getTLSKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(identity.tlsSeed[:])
}

// storeIdentity makes renewed the identity with which the next process starts.
func (gateway *gateway) storeIdentity(renewed *identity) error {
	return segmentlog.WriteRecordFile(gateway.getPath(identityFileName), segmentlog.Record{Payload: codec.Encode(renewed)}, gateway.config.Testing.FaultHook)
}
