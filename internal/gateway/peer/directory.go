package peer

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	// retiredKeyBatchCount is the number of applied batches for which a retired identity key, or a member that has left, stays accepted.
	retiredKeyBatchCount = 64
	maxAddressSize       = 260
	maxRecordListSize    = 2 + protocol.MaxMemberCount*(110+maxAddressSize)
)

var errRetiredKey = errors.New("record is signed by a retired identity key")

// Record binds a gateway's TLS key and address to its member.
type Record struct {
	Member protocol.MemberID
	// Batch selects the identity key that signs, and orders the records of one key.
	Batch     uint64
	TLSKey    protocol.PublicKey
	Address   string
	Signature protocol.Signature
}

// Transcode implements [codec.Value].
func (record *Record) Transcode(c *codec.Codec) {
	record.Member.Transcode(c)
	c.Uint64(&record.Batch)
	record.TLSKey.Transcode(c)
	c.String(&record.Address, maxAddressSize)
	record.Signature.Transcode(c)
}

// ComputeDigest returns the hash that the member signs.
func (record *Record) ComputeDigest() protocol.Hash {
	return sha256.Sum256(append(record.TLSKey[:], record.Address...))
}

// VerifySignature returns nil if Member has signed record with its identity key in verifier, the member set of Batch.
func (record *Record) VerifySignature(verifier *protocol.Verifier) error {
	index, isMember := verifier.MemberSet.FindIndex(record.Member)
	message := protocol.GatewayRecord.BuildMessage(verifier.NetworkID, record.Batch, record.ComputeDigest())
	if !isMember || !verifier.VerifyIdentitySignature(index, message, record.Signature) {
		return fmt.Errorf("%w: gateway record of member=%d for batch=%d", protocol.ErrInvalidSignature, record.Member, record.Batch)
	}
	return protocol.ValidateAddress(record.Address)
}

type recordList []Record

// Transcode implements [codec.Value].
func (records *recordList) Transcode(c *codec.Codec) {
	codec.Slice(c, (*[]Record)(records), protocol.MaxMemberCount)
}

type verifiedRecord struct {
	Record
	setNumber, keySequence uint32
}

// directory holds the newest record of each member. It is safe for concurrent use.
type directory struct {
	trust           *protocol.TrustStore
	getAppliedBatch func() uint64
	// changed is signaled for each new record.
	changed chan struct{}

	mutex   sync.RWMutex
	records map[protocol.MemberID]*verifiedRecord
}

func (record *verifiedRecord) supersedesRecord(held *verifiedRecord) bool {
	return held == nil || cmp.Or(cmp.Compare(record.keySequence, held.keySequence), cmp.Compare(record.Batch, held.Batch)) > 0
}

// addRecord verifies and keeps record if it has a newer identity key than the member's present one, or the same key and a later batch.
func (directory *directory) addRecord(record Record) error {
	verifier := entry.FindBatchVerifier(directory.trust, record.Batch)
	member := verifier.MemberSet.FindMember(record.Member)
	if member == nil {
		return fmt.Errorf("record has member=%d, expected a member at batch=%d", record.Member, record.Batch)
	}
	added := &verifiedRecord{Record: record, setNumber: verifier.MemberSet.Number, keySequence: member.KeySequence}
	if !added.supersedesRecord(directory.findRecord(record.Member)) {
		return nil
	}
	if err := record.VerifySignature(verifier); err != nil {
		return err
	}
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if added.supersedesRecord(directory.records[record.Member]) {
		directory.records[record.Member] = added
		channels.SendSignal(directory.changed)
	}
	return nil
}

func (directory *directory) findRecord(member protocol.MemberID) *verifiedRecord {
	directory.mutex.RLock()
	defer directory.mutex.RUnlock()
	return directory.records[member]
}

// isRetired counts applied batches, so a member that has left can serve its shards until the stream has passed its handover.
func (directory *directory) isRetired(record *verifiedRecord) bool {
	oldestSet := entry.FindBatchVerifier(directory.trust, max(directory.getAppliedBatch(), retiredKeyBatchCount)-retiredKeyBatchCount).MemberSet
	member := oldestSet.FindMember(record.Member)
	return record.setNumber < oldestSet.Number && (member == nil || member.KeySequence != record.keySequence)
}

// authorizeKey returns nil if tlsKey is that of the newest record of member, and that record is not retired.
func (directory *directory) authorizeKey(member protocol.MemberID, tlsKey protocol.PublicKey) error {
	record := directory.findRecord(member)
	if record == nil || record.TLSKey != tlsKey {
		return fmt.Errorf("member=%d has a newer gateway record with another TLS key", member)
	} else if directory.isRetired(record) {
		return fmt.Errorf("%w: member=%d batch=%d", errRetiredKey, member, record.Batch)
	}
	return nil
}

// listRecords returns the records that are not retired.
func (directory *directory) listRecords() (records recordList) {
	directory.mutex.RLock()
	defer directory.mutex.RUnlock()
	for _, record := range directory.records {
		if !directory.isRetired(record) {
			records = append(records, record.Record)
		}
	}
	return records
}
