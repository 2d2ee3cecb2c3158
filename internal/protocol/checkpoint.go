package protocol

import (
	"cmp"
	"fmt"

	"laketon.example/laketon/internal/protocol/codec"
)

// Checkpoint is a later root of trust than the genesis: a member set, with the handover that named it.
// It stands for all handovers up to that one. Like a genesis, it must come from a trusted source.
type Checkpoint struct {
	NetworkID           Hash
	StartTimeUnixMillis int64
	MemberSet           MemberSet
	// Start is nil for the genesis set.
	Start *Handover
}

// Transcode implements [codec.Value].
func (checkpoint *Checkpoint) Transcode(c *codec.Codec) {
	KindCheckpoint.TranscodePrefix(c)
	checkpoint.NetworkID.Transcode(c)
	c.Int64(&checkpoint.StartTimeUnixMillis)
	checkpoint.MemberSet.Transcode(c)
	codec.Optional(c, &checkpoint.Start)
}

// BuildCheckpoint returns the checkpoint of the member set of verifier, which must come from store.
func (store *TrustStore) BuildCheckpoint(verifier *Verifier) *Checkpoint {
	return &Checkpoint{NetworkID: verifier.NetworkID, StartTimeUnixMillis: verifier.StartTimeUnixMillis, MemberSet: *verifier.MemberSet, Start: store.GetTerm(verifier).Start}
}

// NewTrustStore returns a store that trusts the member set of checkpoint, and knows no earlier one. It checks
// that the parts of checkpoint agree with each other and with genesis, which does not show that it is authentic.
func (checkpoint *Checkpoint) NewTrustStore(genesis *Genesis) (*TrustStore, error) {
	if expected := genesis.ComputeNetworkID(); checkpoint.NetworkID != expected || checkpoint.StartTimeUnixMillis != genesis.StartTimeUnixMillis {
		return nil, fmt.Errorf("%w: networkID=%s startTimeUnixMillis=%d, expected %s and %d: the checkpoint belongs to another network's genesis",
			ErrUnknownMemberSet, checkpoint.NetworkID, checkpoint.StartTimeUnixMillis, expected, genesis.StartTimeUnixMillis)
	}
	set, expectedNumber, expectedHash := &checkpoint.MemberSet, uint32(0), genesis.MemberSet.ComputeHash()
	err := set.validateStructure()
	if start := checkpoint.Start; start != nil {
		expectedNumber, expectedHash = max(start.Update.Number, 1), start.Certificate.Header.NextMemberSetHash
		err = cmp.Or(err, checkTimeRange(&start.Certificate.Header))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidMemberSet, err)
	}
	if hash := set.ComputeHash(); set.Number != expectedNumber || hash != expectedHash {
		return nil, fmt.Errorf("%w: number=%d memberSetHash=%s, expected %d and %s", ErrInvalidMemberSet, set.Number, hash, expectedNumber, expectedHash)
	}
	verifier, err := restoreVerifier(genesis, set)
	if err != nil {
		return nil, err
	}
	return newTrustStore(genesis, verifier, checkpoint.Start), nil
}
