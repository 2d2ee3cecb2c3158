package gateway

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// identity is the content of the file that binds a data directory to one member of one network.
type identity struct {
	networkID protocol.Hash
	tlsSeed   [ed25519.SeedSize]byte
	// record is nil until the node has signed one. The stored one lets a member that has left, and can sign no more, still serve shards.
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
		_, err = rand.Read(loaded.tlsSeed[:])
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

// signRecord has the node sign the record of member for batch, and stores it.
func (gateway *gateway) signRecord(ctx context.Context, member protocol.MemberID, batch *chain.Batch) (err error) {
	tlsKey := gateway.identity.getTLSKey().Public().(ed25519.PublicKey)
	record := &peer.Record{Member: member, Batch: batch.Number, TLSKey: protocol.PublicKey(tlsKey), Address: gateway.config.PeerAddress}
	if record.Signature, err = gateway.Chain.SignWithIdentity(ctx, protocol.GatewayRecord, batch.Number, record.ComputeDigest()); err != nil {
		return err
	} else if err := record.VerifySignature(batch.Verifier); err != nil {
		return err
	}
	renewed := *gateway.identity
	renewed.record = record
	if err := atomicfile.WriteFile(gateway.getPath(identityFileName), codec.Encode(&renewed), 0o600); err != nil {
		return err
	}
	gateway.identity = &renewed
	return nil
}

// renewRecords signs a record now, which supersedes that of any earlier process, and again after each key rotation, until ctx ends.
func (gateway *gateway) renewRecords(ctx context.Context) {
	var signingKey protocol.PublicKey
	for batch := range gateway.Chain.IterateLatest(ctx) {
		member := batch.Verifier.MemberSet.FindMember(gateway.Member)
		if member == nil || member.IdentityKey == signingKey {
			continue
		}
		err := gateway.signRecord(ctx, gateway.Member, batch)
		if err == nil {
			err = gateway.Peers.SetRecord(*gateway.identity.record)
		}
		if gateway.ReportFailure(core.OperationNode, err); err == nil {
			signingKey = member.IdentityKey
		}
	}
}
