package peer

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	// retiredKeyBatchCount is the number of certified batches after its handover for which a retired identity key stays accepted.
	retiredKeyBatchCount = 24
	// formerMemberBatchCount is the number of applied batches after its handover for which the records of a former member spread.
	formerMemberBatchCount = 64
	// maxSecondaryCount is the number of superseded gateways of one member that peers accept at a time, and that of the further reports without a TLS key that they keep.
	maxSecondaryCount = 3
	// maxPredecessorCount is the number of displaced active records of one member that peers keep.
	maxPredecessorCount = 4
	maxCountOfMember    = 1 + 2*maxSecondaryCount + maxPredecessorCount
	// SecondaryBatchCount is the number of certified batches for which the record of a superseded gateway is valid.
	SecondaryBatchCount   = 32
	processRandomBitCount = 24
	maxAddressSize        = 260
	maxRecordListSize     = 2 + maxRecordCount*(120+maxAddressSize)
	maxRecordCount        = 2 * protocol.MaxMemberCount
)

var errRetiredKey = errors.New("record has expired, or is signed by a retired identity key")

// supersededError refuses a gateway, and tells it the active record of its member.
type supersededError struct{ active Record }

func (superseded *supersededError) Error() string {
	return fmt.Sprintf("member=%d has a newer gateway record with another TLS key", superseded.active.Member)
}

// Role distinguishes a member's newest gateway from a superseded one that is still running.
type Role uint8

// Peers send runs and shards only to the active gateway. They also answer the requests of secondary gateways, which are draining while they have pending entries.
const (
	RoleActive Role = iota
	RoleDraining
	RoleDrained
	// RoleAwaiting is like RoleDraining, but this gateway or its unreported predecessor may also still take entries.
	// Without a TLS key, the gateway has stopped without entries, and ProcessID is that of its only unreported predecessor.
	RoleAwaiting
)

// Record binds a gateway's TLS key and address to its member.
type Record struct {
	Member protocol.MemberID
	// Batch selects the identity key that signs, and orders the records of one key.
	Batch uint64
	Role  Role
	// ProcessID is from [NewProcessID], so that two processes with copies of one data directory have different records.
	ProcessID uint64
	TLSKey    protocol.PublicKey
	Address   string
	Signature protocol.Signature
}

// NewProcessID returns a random id that exceeds those of the processes with an earlier startBatch.
func NewProcessID(startBatch uint64) uint64 {
	return startBatch<<processRandomBitCount | rand.Uint64N(1<<processRandomBitCount)
}

// GetStartBatch returns the argument of [NewProcessID] for the process of record, or Batch for the random id of commit a5c6ce3f.
func (record *Record) GetStartBatch() uint64 {
	return min(record.ProcessID>>processRandomBitCount, record.Batch)
}

// MayHaveEntries reports whether a secondary record holds back the entries of later gateways.
func (record *Record) MayHaveEntries() bool {
	return record.Role == RoleDraining || record.Role == RoleAwaiting && record.HasTLSKey()
}

// HasTLSKey is false for a secondary record that only reports on a stopped gateway.
func (record *Record) HasTLSKey() bool { return record.TLSKey != protocol.PublicKey{} }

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

type recordList []Record

// Transcode implements [codec.Value].
func (records *recordList) Transcode(c *codec.Codec) {
	codec.Slice(c, (*[]Record)(records), maxRecordCount)
}

type verifiedRecord struct {
	Record
	setNumber, keySequence uint32
}

// supersedesRecord reports whether record has a newer identity key than held, which may be nil, or the same key and a later batch.
func (record *verifiedRecord) supersedesRecord(held *verifiedRecord) bool {
	return held == nil || compareRecords(record, held) > 0
}

func compareRecords(a, b *verifiedRecord) int {
	return cmp.Or(cmp.Compare(a.keySequence, b.keySequence), cmp.Compare(a.Batch, b.Batch))
}

// memberRecords holds the newest records of one member. It is never modified in place.
type memberRecords struct {
	active *verifiedRecord
	// predecessors has the last active record of each other address whose gateway has not reported, the oldest first.
	// The last one stays until the next active record.
	predecessors []*verifiedRecord
	// secondaries has one record for each address, the oldest first.
	secondaries []*verifiedRecord
	// version is that of the directory after the last change.
	version uint64
}

// addRecord returns the records with added, and false if they have no use for it.
func (held memberRecords) addRecord(added *verifiedRecord) (updated memberRecords, isUsed bool) {
	isLaterProcessWithEntries := func(secondary *verifiedRecord) bool {
		return secondary.Address == added.Address && secondary.MayHaveEntries() && secondary.keySequence == added.keySequence && secondary.GetStartBatch() > added.GetStartBatch()
	}
	switch {
	case added.Role == RoleDrained && slices.ContainsFunc(held.secondaries, isLaterProcessWithEntries):
		return held, false
	case added.Role != RoleActive:
		secondaries := insertRecord(held.secondaries, added)
		sameKind := slices.DeleteFunc(slices.Clone(secondaries), func(secondary *verifiedRecord) bool { return secondary.HasTLSKey() != added.HasTLSKey() })
		if held.secondaries = secondaries; len(sameKind) > maxSecondaryCount {
			evicted := sameKind[max(0, slices.IndexFunc(sameKind, func(secondary *verifiedRecord) bool {
				isOutdated := held.active != nil && held.active.Address == secondary.Address && held.active.supersedesRecord(secondary) && held.active.GetStartBatch() > secondary.GetStartBatch()
				return isOutdated || !secondary.MayHaveEntries()
			}))]
			held.predecessors = slices.DeleteFunc(slices.Clone(held.predecessors), func(predecessor *verifiedRecord) bool {
				return predecessor.Address == evicted.Address && held.hasReported(predecessor)
			})
			held.secondaries = slices.DeleteFunc(secondaries, func(secondary *verifiedRecord) bool { return secondary == evicted })
		}
		return held.prunePredecessors(true), slices.Contains(held.secondaries, added)
	// A node that restarts can sign two records for one batch. All gateways must prefer the same, so that the other one's process signs again.
	case added.supersedesRecord(held.active) || compareRecords(added, held.active) == 0 && added.ProcessID > held.active.ProcessID:
		hasMoved := held.active != nil && held.active.Address != added.Address
		if hasMoved {
			held.predecessors = insertRecord(held.predecessors, held.active)
		}
		held.active = added
		return held.prunePredecessors(hasMoved), true
	case added.Address != held.active.Address:
		held.predecessors = insertRecord(held.predecessors, added)
		held = held.prunePredecessors(true)
		return held, slices.Contains(held.predecessors, added)
	}
	return held, false
}

// insertRecord returns a sorted copy of records in which added replaces that of its address, or records itself if that one is no older.
func insertRecord(records []*verifiedRecord, added *verifiedRecord) []*verifiedRecord {
	hasAddress := func(held *verifiedRecord) bool { return held.Address == added.Address }
	if index := slices.IndexFunc(records, hasAddress); index >= 0 && !added.supersedesRecord(records[index]) {
		return records
	}
	records = append([]*verifiedRecord{added}, slices.DeleteFunc(slices.Clone(records), hasAddress)...)
	slices.SortStableFunc(records, compareRecords)
	return records
}

// prunePredecessors removes those that have reported, except the last if keepsLast.
// Beyond maxPredecessorCount it keeps the oldest ones and the last, because a gateway takes no entries before the earlier ones have reported.
func (held memberRecords) prunePredecessors(keepsLast bool) memberRecords {
	var kept []*verifiedRecord
	for index, predecessor := range held.predecessors {
		if isLast := index == len(held.predecessors)-1; isLast && keepsLast || !held.hasReported(predecessor) && (isLast || len(kept) < maxPredecessorCount-1) {
			kept = append(kept, predecessor)
		}
	}
	held.predecessors = kept
	return held
}

// hasReported reports whether the gateway of earlier has since signed a secondary record without RoleAwaiting, or has become active again.
func (held memberRecords) hasReported(earlier *verifiedRecord) bool {
	return held.active != nil && slices.ContainsFunc(append([]*verifiedRecord{held.active}, held.secondaries...), func(later *verifiedRecord) bool {
		isAwaiting := later.Role == RoleAwaiting && (!later.HasTLSKey() || later.GetStartBatch() == earlier.GetStartBatch())
		// The report may be for an earlier process at that address, or from one that still runs on another machine.
		hasEarlierProcess := later.Role != RoleActive && later.GetStartBatch() < earlier.GetStartBatch()
		return later.Address == earlier.Address && later.supersedesRecord(earlier) && !isAwaiting && !hasEarlierProcess
	})
}

// directory holds the newest records of each member. It is safe for concurrent use.
type directory struct {
	trust                           *protocol.TrustStore
	getAppliedBatch, getLatestBatch func() uint64
	// changed is signaled for each new record.
	changed chan struct{}
	// version counts the new records. It is raised under mutex.
	version channels.Watermark

	mutex   sync.RWMutex
	records map[protocol.MemberID]memberRecords
}

// resolveRecord returns record with the identity key that its batch selects. It verifies no signature.
func (directory *directory) resolveRecord(record Record) (*verifiedRecord, *protocol.Verifier, error) {
	verifier := entry.FindBatchVerifier(directory.trust, record.Batch)
	member := verifier.MemberSet.FindMember(record.Member)
	if member == nil {
		return nil, nil, fmt.Errorf("record has member=%d, expected a member at batch=%d", record.Member, record.Batch)
	}
	return &verifiedRecord{Record: record, setNumber: verifier.MemberSet.Number, keySequence: member.KeySequence}, verifier, nil
}

// addRecord verifies and keeps record, unless the directory has newer ones.
func (directory *directory) addRecord(record Record) error {
	added, verifier, err := directory.resolveRecord(record)
	if err != nil {
		return err
	} else if _, isUsed := directory.findRecords(record.Member).addRecord(added); !isUsed {
		return nil
	} else if err := record.VerifySignature(verifier); err != nil {
		return err
	}
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	if updated, isUsed := directory.records[record.Member].addRecord(added); isUsed {
		updated.version = directory.version.GetValue() + 1
		directory.records[record.Member] = updated
		directory.version.RaiseValue(updated.version)
		channels.SendSignal(directory.changed)
	}
	return nil
}

func (directory *directory) findRecords(member protocol.MemberID) memberRecords {
	directory.mutex.RLock()
	defer directory.mutex.RUnlock()
	return directory.records[member]
}

// findLastBatch returns the handover that has removed member, or else the maximum.
func (directory *directory) findLastBatch(member protocol.MemberID) uint64 {
	if handover := entry.FindRemoval(directory.trust, member); handover != nil {
		return handover.Certificate.Header.Batch
	}
	return math.MaxUint64
}

// isMisdated reports whether record was verified before a handover that precedes its batch and replaces its key. No gateway can verify it any more.
func (directory *directory) isMisdated(record *verifiedRecord) bool {
	if handover := directory.trust.GetHandover(record.setNumber + 1); handover == nil || record.Batch <= handover.Certificate.Header.Batch {
		return false
	}
	resolved, _, err := directory.resolveRecord(record.Record)
	return err != nil || resolved.keySequence != record.keySequence
}

func (directory *directory) listPredecessors(held memberRecords) (records []Record) {
	for _, predecessor := range held.predecessors {
		if !directory.isMisdated(predecessor) {
			records = append(records, predecessor.Record)
		}
	}
	return records
}

// hasRetiredKey counts certified batches, which advance without any gateway. The last key of a former member is never retired.
func (directory *directory) hasRetiredKey(record *verifiedRecord) bool {
	oldestBatch := min(max(directory.getLatestBatch()+1, retiredKeyBatchCount)-retiredKeyBatchCount, directory.findLastBatch(record.Member))
	oldestSet := entry.FindBatchVerifier(directory.trust, oldestBatch).MemberSet
	member := oldestSet.FindMember(record.Member)
	return record.setNumber < oldestSet.Number && (member == nil || member.KeySequence != record.keySequence) || directory.isMisdated(record)
}

// hasExpired applies to a secondary record. A former member cannot renew that, and needs it to learn the outcome of its entries.
func (directory *directory) hasExpired(secondary *verifiedRecord) bool {
	batch := min(directory.getLatestBatch(), directory.findLastBatch(secondary.Member))
	return batch-min(batch, secondary.Batch) >= SecondaryBatchCount || directory.hasRetiredKey(secondary)
}

// listValidRecords returns the records of held that authorize their TLS keys. The active one is first.
func (directory *directory) listValidRecords(held memberRecords) (valid []Record) {
	if held.active != nil && !directory.hasRetiredKey(held.active) {
		valid = append(valid, held.active.Record)
	}
	for _, secondary := range held.secondaries {
		if hasOlderKey := held.active != nil && secondary.keySequence < held.active.keySequence; !hasOlderKey && !directory.hasExpired(secondary) {
			valid = append(valid, secondary.Record)
		}
	}
	return valid
}

func (directory *directory) listSecondaries(held memberRecords) []Record {
	return slices.DeleteFunc(directory.listValidRecords(held), func(record Record) bool { return record.Role == RoleActive || !record.HasTLSKey() })
}

// authorizeKey returns nil if tlsKey is that of a valid record of member.
func (directory *directory) authorizeKey(member protocol.MemberID, tlsKey protocol.PublicKey) error {
	valid := directory.listValidRecords(directory.findRecords(member))
	if slices.ContainsFunc(valid, func(record Record) bool { return record.TLSKey == tlsKey }) {
		return nil
	} else if len(valid) > 0 && valid[0].Role == RoleActive {
		return &supersededError{valid[0]}
	}
	return fmt.Errorf("%w: member=%d", errRetiredKey, member)
}

// listMembers returns the records of the present members, and of the former ones whose shards the stream may still need.
func (directory *directory) listMembers() (members []memberRecords) {
	directory.mutex.RLock()
	defer directory.mutex.RUnlock()
	appliedBatch := directory.getAppliedBatch()
	for member, held := range directory.records {
		if directory.findLastBatch(member) > appliedBatch-min(appliedBatch, formerMemberBatchCount) {
			members = append(members, held)
		}
	}
	return members
}

// listRecords returns the valid records of listMembers. The report of an active gateway's stop spreads for as long as its active record,
// and so do those of other addresses, which a peer that was down needs to remove its predecessors.
func (directory *directory) listRecords() (records recordList) {
	for _, held := range directory.listMembers() {
		valid := directory.listValidRecords(held)
		records = append(records, valid...)
		for _, secondary := range held.secondaries {
			if len(valid) == 0 || valid[0].Role != RoleActive || slices.Contains(valid, secondary.Record) || directory.isMisdated(secondary) {
				continue
			}
			hasActiveAddress := secondary.Address == valid[0].Address
			if hasActiveAddress && secondary.supersedesRecord(held.active) && !secondary.HasTLSKey() || !hasActiveAddress && secondary.Role == RoleDrained {
				records = append(records, secondary.Record)
			}
		}
	}
	return records[:min(len(records), maxRecordCount)]
}
