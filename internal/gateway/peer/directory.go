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
	// SecondaryBatchCount is the number of applied batches for which the record of a superseded gateway is valid.
	SecondaryBatchCount = 32
	maxAddressSize      = 260
	maxRecordListSize   = 2 + maxRecordCount*(120+maxAddressSize)
	maxRecordCount      = 2 * protocol.MaxMemberCount
)

var errRetiredKey = errors.New("record has expired, or is signed by a retired identity key")

// supersededError refuses a gateway, and tells it the active record of its member.
type supersededError struct{ active Record }

func (superseded *supersededError) Error() string {
	return fmt.Sprintf("member=%d has a newer gateway record with another TLS key", superseded.active.Member)
}

// Role distinguishes a member's newest gateway from a superseded one that is still running.
type Role uint8

// Peers dial only the active gateway. They also answer the requests of one secondary gateway, which is draining while it has pending entries.
const (
	RoleActive Role = iota
	RoleDraining
	RoleDrained
)

// Record binds a gateway's TLS key and address to its member.
type Record struct {
	Member protocol.MemberID
	// Batch selects the identity key that signs, and orders the records of one key.
	Batch uint64
	Role  Role
	// ProcessID is random, so that two processes with copies of one data directory have different records.
	ProcessID uint64
	TLSKey    protocol.PublicKey
	Address   string
	Signature protocol.Signature
}

// Transcode implements [codec.Value].
func (record *Record) Transcode(c *codec.Codec) {
	record.Member.Transcode(c)
	c.Uint64(&record.Batch)
	c.Uint8((*uint8)(&record.Role))
	c.Uint64(&record.ProcessID)
	record.TLSKey.Transcode(c)
	c.String(&record.Address, maxAddressSize)
	record.Signature.Transcode(c)
}

// ComputeDigest returns the hash that the member signs.
func (record *Record) ComputeDigest() protocol.Hash {
	unsigned := *record
	unsigned.Signature = protocol.Signature{}
	return sha256.Sum256(codec.Encode(&unsigned))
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

// recordKey selects one of the two records that a directory holds for a member.
type recordKey struct {
	member      protocol.MemberID
	isSecondary bool
}

func (record *Record) getKey() recordKey { return recordKey{record.Member, record.Role != RoleActive} }

type recordList []Record

// Transcode implements [codec.Value].
func (records *recordList) Transcode(c *codec.Codec) {
	codec.Slice(c, (*[]Record)(records), maxRecordCount)
}

type verifiedRecord struct {
	Record
	setNumber, keySequence uint32
}

// directory holds the newest active and secondary record of each member. It is safe for concurrent use.
type directory struct {
	trust           *protocol.TrustStore
	getAppliedBatch func() uint64
	// changed is signaled for each new record.
	changed chan struct{}

	mutex   sync.RWMutex
	records map[recordKey]*verifiedRecord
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
	if !added.supersedesRecord(directory.findRecord(record.getKey())) {
		return nil
	}
	if err := record.VerifySignature(verifier); err != nil {
		return err
	}
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if added.supersedesRecord(directory.records[record.getKey()]) {
		directory.records[record.getKey()] = added
		channels.SendSignal(directory.changed)
	}
	return nil
}

func (directory *directory) findRecord(key recordKey) *verifiedRecord {
	directory.mutex.RLock()
	defer directory.mutex.RUnlock()
	return directory.records[key]
}

// isRetired counts applied batches, so a member that has left can serve its shards until the stream has passed its handover.
func (directory *directory) isRetired(record *verifiedRecord) bool {
	if record.Role != RoleActive && record.Batch+SecondaryBatchCount <= directory.getAppliedBatch() {
		return true
	}
	oldestSet := entry.FindBatchVerifier(directory.trust, max(directory.getAppliedBatch(), retiredKeyBatchCount)-retiredKeyBatchCount).MemberSet
	member := oldestSet.FindMember(record.Member)
	return record.setNumber < oldestSet.Number && (member == nil || member.KeySequence != record.keySequence)
}

// authorizeKey returns nil if tlsKey is that of the newest active or secondary record of member, and that record is not retired.
func (directory *directory) authorizeKey(member protocol.MemberID, tlsKey protocol.PublicKey) error {
	active, secondary := directory.findRecord(recordKey{member, false}), directory.findRecord(recordKey{member, true})
	for _, record := range []*verifiedRecord{active, secondary} {
		if record != nil && record.TLSKey == tlsKey && !directory.isRetired(record) {
			return nil
		}
	}
	if active != nil && !directory.isRetired(active) {
		return &supersededError{active.Record}
	}
	return fmt.Errorf("%w: member=%d", errRetiredKey, member)
}

// FindOwnRecords returns the newest known records of this gateway's member, from any process. active is never nil.
func (network *Network) FindOwnRecords() (active, secondary *Record) {
	if held := network.directory.findRecord(recordKey{network.options.Member, true}); held != nil && !network.directory.isRetired(held) {
		secondary = &held.Record
	}
	return &network.directory.findRecord(recordKey{network.options.Member, false}).Record, secondary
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
