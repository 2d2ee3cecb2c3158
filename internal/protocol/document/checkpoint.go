package document

import (
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// TypeCheckpoint is the type of a [Checkpoint].
const TypeCheckpoint Type = "checkpoint"

// Checkpoint is a root of trust that stands for all handovers up to a member set. It is no proof.
type Checkpoint struct {
	Type            Type          `json:"type"`
	NetworkID       protocol.Hash `json:"network_id"`
	MemberSetNumber uint32        `json:"member_set_number"`
	MemberSetHash   protocol.Hash `json:"member_set_hash"`
	// LastBatch and HeaderHash are those of the handover that named the set, or 0 and NetworkID for the genesis set.
	// HeaderHash authenticates the set, so it is the fingerprint that users compare.
	LastBatch  uint64        `json:"last_batch"`
	HeaderHash protocol.Hash `json:"header_hash"`
	// Encoded is the canonical encoding of a protocol.Checkpoint.
	Encoded HexBytes `json:"encoded"`
	// GenesisMemberSet is the canonical encoding of the genesis set, with which NetworkID authenticates
	// the start time for a verifier that has no genesis. The checkpoint of the genesis set omits it.
	GenesisMemberSet HexBytes `json:"genesis_member_set,omitempty"`
}

// NewCheckpoint returns the checkpoint of the latest member set of trust.
func NewCheckpoint(trust *protocol.TrustStore) *Checkpoint {
	verifier := trust.GetLatestVerifier()
	decoded := trust.BuildCheckpoint(verifier)
	result := &Checkpoint{
		Type: TypeCheckpoint, NetworkID: verifier.NetworkID, MemberSetNumber: verifier.MemberSet.Number, MemberSetHash: verifier.MemberSetHash,
		HeaderHash: verifier.NetworkID, Encoded: codec.Encode(decoded),
	}
	if start := decoded.Start; start != nil {
		result.LastBatch, result.HeaderHash = start.Certificate.Header.Batch, start.Certificate.Header.ComputeHash()
		result.GenesisMemberSet = codec.Encode(&trust.GetGenesis().MemberSet)
	}
	return result
}

// LoadCheckpoint returns a store that trusts data, a checkpoint of the network of genesis from a trusted source.
func (genesis *Genesis) LoadCheckpoint(data []byte) (*protocol.TrustStore, error) {
	var actual Checkpoint
	if err := decodeStrictly(data, TypeCheckpoint, &actual); err != nil {
		return nil, err
	}
	decoded := new(protocol.Checkpoint)
	if err := codec.Decode(actual.Encoded, decoded); err != nil {
		return nil, fmt.Errorf("decode the checkpoint in field \"encoded\": %w", err)
	}
	trust, err := decoded.NewTrustStore(genesis.decoded)
	if err != nil {
		return nil, err
	}
	expected := NewCheckpoint(trust)
	if actual.GenesisMemberSet == nil {
		expected.GenesisMemberSet = nil // genesis has authenticated the start time.
	}
	if err := compareFields(&actual, expected); err != nil {
		return nil, fmt.Errorf("checkpoint is altered: %w", err)
	}
	return trust, nil
}
