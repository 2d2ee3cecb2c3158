package protocol

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	edwards "github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/curve"
)

// ValidatedRecord is a member record that has passed [MemberRecord.Validate].
type ValidatedRecord struct {
	record  MemberRecord
	voteKey *curve.G2
}

// NewValidatedRecord validates record, which takes about one pairing check.
func NewValidatedRecord(record *MemberRecord) (*ValidatedRecord, error) {
	voteKey, err := decodeMemberKeys(record)
	if err != nil {
		return nil, err
	}
	return &ValidatedRecord{record: *record, voteKey: voteKey}, nil
}

// decodeMemberKeys validates record and returns its decoded vote key.
func decodeMemberKeys(record *MemberRecord) (*curve.G2, error) {
	keys, err := validateRecords([]*MemberRecord{record})
	return keys[0], err
}

// maxRecordBatchSize keeps the single checks after a failed batch few. Larger batches save almost nothing.
const maxRecordBatchSize = 256

// validateRecords returns the decoded vote keys of records if all are valid.
// It checks signatures in batches, and singly only to name an invalid one.
func validateRecords(records []*MemberRecord) ([]*curve.G2, error) {
	keys := make([]*curve.G2, len(records))
	err := runInParallel(len(records), func(index int) (err error) {
		keys[index], err = decodePublicKeys(records[index])
		return err
	})
	if err != nil {
		return keys, err
	}
	batchSize := min(maxRecordBatchSize, max(minSignatureBatchSize, len(records)/runtime.GOMAXPROCS(0)+1))
	batches := slices.Collect(slices.Chunk(records, batchSize))
	return keys, runInParallel(len(batches), func(index int) error { return verifyRecordBatch(batches[index], keys[index*batchSize:]) })
}

func verifyRecordBatch(records []*MemberRecord, voteKeys []*curve.G2) error {
	if len(records) > 1 && verifyOwnerSignatureBatch(records) && verifyPossessionBatch(records, voteKeys) {
		return nil
	}
	for index, record := range records {
		if err := verifyRecordSignatures(record, voteKeys[index]); err != nil {
			return err
		}
	}
	return nil
}

// runInParallel calls task for 0 to taskCount-1 and returns the error of the lowest index.
func runInParallel(taskCount int, task func(index int) error) error {
	results := make([]error, taskCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range results {
		group.Go(func() error {
			results[index] = task(index)
			return nil
		})
	}
	return cmp.Or(group.Wait(), cmp.Or(results...))
}

// decodePublicKeys validates the name and keys of record and returns its vote key.
func decodePublicKeys(record *MemberRecord) (*curve.G2, error) {
	if err := ValidateName(record.Name); err != nil {
		return nil, err
	}
	voteKey := curve.DecodeKey(record.VoteKey)
	var invalidField string
	switch {
	case !isPrimeOrderKey(record.OwnerKey):
		invalidField = "owner_key"
	case !isPrimeOrderKey(record.IdentityKey):
		invalidField = "identity_key"
	case !isPrimeOrderKey(record.TicketKey):
		invalidField = "ticket_key"
	case voteKey == nil:
		invalidField = "vote_key"
	default:
		return voteKey, nil
	}
	return nil, fmt.Errorf("member %q: %s is not a canonical, non-identity point of the prime-order subgroup", record.Name, invalidField)
}

func verifyRecordSignatures(record *MemberRecord, voteKey *curve.G2) error {
	if !verifyPairing(computeLines(voteKey), record.BuildPossessionMessage(), PossessionCiphersuite, record.Possession) {
		return fmt.Errorf("member %q: possession: %w", record.Name, ErrInvalidSignature)
	}
	if !VerifySignature(record.OwnerKey, record.BuildMessage(), record.OwnerSignature) {
		return fmt.Errorf("member %q: owner_signature: %w", record.Name, ErrInvalidSignature)
	}
	return nil
}

func verifyOwnerSignatureBatch(records []*MemberRecord) bool {
	batch := ed25519.NewBatchVerifierWithCapacity(len(records)).ForceNoPublicKeyExpansion()
	for _, record := range records {
		batch.AddWithOptions(record.OwnerKey[:], record.BuildMessage(), record.OwnerSignature[:], zip215)
	}
	return batch.VerifyBatchOnly(nil)
}

func isPrimeOrderKey(key PublicKey) bool {
	compressed := edwards.CompressedEdwardsY(key)
	point, err := edwards.NewEdwardsPoint().SetCompressedY(&compressed)
	return err == nil && compressed.IsCanonicalVartime() && !point.IsSmallOrder() && point.IsTorsionFree()
}
