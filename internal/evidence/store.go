package evidence

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Class says how a node obtained a statement, and so whose quota holds it.
type Class uint8

// The classes.
const (
	// ClassSigned holds one member's signature, in that member's quota.
	ClassSigned Class = iota
	// Earlier releases also stored such a signature with this value.
	_
	// ClassShared holds verified sums of votes, in the node's quota.
	ClassShared
	// ClassAccepted holds the verified statements that the node acted on, in its quota.
	ClassAccepted
	// ClassRelayed holds the certificates, uploads and distant forwarded statements of other signers, in their sender's quota.
	ClassRelayed
)

// maxCachedRecordCount limits the records of subjects outside recentDistance that are loaded between two ticks.
const maxCachedRecordCount = 1 << 15

// subjectRecords holds the records of one subject in ascending order of signerIndex, and then of arrival.
type subjectRecords []*record

// findRange returns the bounds of the records with signerIndex.
func (records subjectRecords) findRange(signerIndex int) (start, end int) {
	start, _ = slices.BinarySearchFunc(records, signerIndex, func(r *record, index int) int { return r.signerIndex - index })
	for end = start; end < len(records) && records[end].signerIndex == signerIndex; {
		end++
	}
	return start, end
}

// selectSigner returns a slice that is valid until the store changes.
func (records subjectRecords) selectSigner(signerIndex int) []*record {
	start, end := records.findRange(signerIndex)
	return records[start:end]
}

// selectCandidates returns, in order, at least the records of signers. A claim can list every member, and one
// pass over all records is then far cheaper than a search for each signer.
func (records subjectRecords) selectCandidates(signers protocol.Bitmap) (candidates []*record) {
	const recordsPerSearch = 8
	if len(records) <= recordsPerSearch*signers.CountMembers() {
		start, _ := records.findRange(0)
		return records[start:]
	}
	for index := range signers.IterateIndexes() {
		candidates = append(candidates, records.selectSigner(index)...)
	}
	return candidates
}

// store holds all records in the table. It caches whole subjects, and writes their changes back in flushChanges.
//
// A record that has left memory may still wait for a check. A later read then yields a second object with its sequence.
type store struct {
	*environment
	table Table
	trust *protocol.TrustStore
	chain *chainView
	// subjects holds all records of each cached subject, and active those whose state keeps them in memory, by sequence.
	subjects map[subject]subjectRecords
	active   map[uint64]*record
	// loadedCount counts the subjects and records that were cached since releaseSubjects.
	loadedCount int

	nextSequence uint64
	owners       map[protocol.MemberID]*owner
	// ownerList makes iteration over owners deterministic.
	ownerList  []*owner
	entryCount int
	// changedRecords and changedOwners hold what the table lacks.
	changedRecords []*record
	changedOwners  []*owner
}

// owner is a member whose quota holds entries, or nodeOwner.
type owner struct {
	id         protocol.MemberID
	entryCount int
	isChanged  bool
	// oldestSequence is at most that of its oldest entry. A search from there passes no deleted key that the table has yet to commit.
	oldestSequence uint64
	// oldestAtUnixMillis is when the entry arrived that was its oldest at the latest [retention.findOldEntry].
	oldestAtUnixMillis int64
	// announced holds its records in stateAnnounced, oldest first, and some that were removed since.
	announced []*record
}

func newStore(env *environment, chain *chainView) *store {
	s := &store{
		environment: env, table: env.config.Table, trust: env.config.Trust, chain: chain, nextSequence: 1,
		subjects: make(map[subject]subjectRecords), active: make(map[uint64]*record), owners: make(map[protocol.MemberID]*owner),
	}
	if value := s.table.GetValue([]byte{sequenceIndex}); value != nil {
		s.nextSequence = parseLastNumber(value)
	}
	for key, value := range scanPrefix(s.table, []byte{countIndex}) {
		loaded := s.getOwner(protocol.MemberID(binary.BigEndian.Uint32(key[1:])))
		loaded.entryCount = int(parseLastNumber(value))
		s.entryCount += loaded.entryCount
	}
	return s
}

func (s *store) getOwner(id protocol.MemberID) *owner {
	if s.owners[id] == nil {
		s.owners[id] = &owner{id: id}
		s.ownerList = append(s.ownerList, s.owners[id])
	}
	return s.owners[id]
}

func (s *store) addEntryCount(id protocol.MemberID, difference int) {
	changed := s.getOwner(id)
	changed.entryCount, s.entryCount = changed.entryCount+difference, s.entryCount+difference
	if !changed.isChanged {
		changed.isChanged, s.changedOwners = true, append(s.changedOwners, changed)
	}
}

func (s *store) takeSequence() uint64 {
	s.nextSequence++
	return s.nextSequence - 1
}

// getRecords returns all records of key. The result is valid until the store changes.
func (s *store) getRecords(key subject) subjectRecords {
	records, isCached := s.subjects[key]
	if isCached || s.trust.GetVerifier(key.setNumber) == nil {
		return records
	}
	if s.loadedCount > maxCachedRecordCount {
		s.releaseSubjects()
	}
	for entryKey, value := range scanPrefix(s.table, key.buildKey()) {
		if r := s.decodeRecord(entryKey, value); r != nil {
			records = append(records, r)
		}
	}
	slices.SortStableFunc(records, func(a, b *record) int { return a.signerIndex - b.signerIndex })
	s.scheduler.cost += scanCost + time.Duration(len(records))*decodeCost
	s.subjects[key], s.loadedCount = records, s.loadedCount+1+len(records)
	return records
}

// decodeRecord returns nil for an entry of a member set that the node has yet to learn again.
func (s *store) decodeRecord(entryKey, value []byte) *record {
	sequence, entry := parseLastNumber(entryKey), new(storedEntry)
	if r := s.active[sequence]; r != nil || codec.Decode(value, entry) != nil {
		return r
	}
	r := entry.buildRecord(s.trust.GetVerifier(parseSubject(entryKey).setNumber))
	if r != nil {
		r.sequence, r.isWritten = sequence, true
	}
	return r
}

// findRecord returns the record of entryKey, or nil if it has none, as in unknownSetIndex.
func (s *store) findRecord(entryKey []byte) *record {
	if len(entryKey) == 0 || entryKey[0] != entryIndex {
		return nil
	}
	records, sequence := s.getRecords(parseSubject(entryKey)), parseLastNumber(entryKey)
	if position := slices.IndexFunc(records, func(r *record) bool { return r.sequence == sequence }); position >= 0 {
		return records[position]
	}
	return nil
}

func (r *record) buildKey() []byte { return appendNumber(r.getSubject().buildKey(), r.sequence) }

// releaseSubjects drops the cached subjects outside recentDistance.
func (s *store) releaseSubjects() {
	s.flushChanges()
	s.loadedCount = 0
	maps.DeleteFunc(s.subjects, func(key subject, _ subjectRecords) bool { return !s.chain.isWithin(key, recentDistance) })
}

func (s *store) addRecord(added *record) {
	key := added.getSubject()
	records := s.getRecords(key)
	_, end := records.findRange(added.signerIndex)
	s.subjects[key] = slices.Insert(records, end, added)
	added.sequence, added.receivedAtUnixMillis = s.takeSequence(), s.config.ReadUnixMillis()
	added.state, s.active[added.sequence] = statePending, added
	s.addEntryCount(added.getOwnerID(), 1)
	s.markChanged(added)
}

func (s *store) markChanged(r *record) {
	if !r.isChanged && r.sequence != 0 {
		r.isChanged, s.changedRecords = true, append(s.changedRecords, r)
	}
}

// setState takes a record that is active, or was just read.
func (s *store) setState(r *record, state entryState) {
	if r.isRemoved || r.state == state {
		return
	}
	r.state = state
	delete(s.active, r.sequence)
	if state.isActive() {
		s.active[r.sequence] = r
	}
	s.markChanged(r)
	// A later read of its subject must see the change.
	if _, isCached := s.subjects[r.getSubject()]; !isCached {
		s.flushChanges()
	}
}

// resolveRecord returns the object that the store uses for r, with the result of r's check. It is nil if r has been removed.
func (s *store) resolveRecord(r *record) *record {
	current := s.active[r.sequence]
	if current == nil && r.sequence != 0 && !r.isRemoved {
		current = s.findRecord(r.buildKey())
	}
	if current != nil && r.verified != nil {
		current.verified = r.verified
	}
	return current
}

func (s *store) removeRecord(removed *record) {
	current := s.resolveRecord(removed)
	removed.isRemoved = true
	if current != nil {
		s.removeEntry(current.getOwnerID(), current.buildKey())
	}
}

// removeEntry takes a key in entryIndex or unknownSetIndex.
func (s *store) removeEntry(ownerID protocol.MemberID, entryKey []byte) {
	sequence := parseLastNumber(entryKey)
	held := s.active[sequence]
	delete(s.active, sequence)
	if records := s.subjects[parseSubject(entryKey)]; entryKey[0] == entryIndex {
		if position := slices.IndexFunc(records, func(r *record) bool { return r.sequence == sequence }); position >= 0 {
			held = records[position]
			s.subjects[held.getSubject()] = slices.Delete(records, position, position+1)
		}
	}
	s.addEntryCount(ownerID, -1)
	if held != nil {
		held.isRemoved = true
		if !held.isWritten {
			return
		}
	}
	written := s.deleteStateKey(entryKey)
	if entryKey[0] == unknownSetIndex && written.received != nil {
		s.table.DeleteValue(written.received.buildDigestKey())
	}
	s.table.DeleteValue(entryKey)
	s.table.DeleteValue(appendNumber(buildOwnerKey(orderIndex, ownerID), sequence))
}

// deleteStateKey returns the written entry of entryKey.
func (s *store) deleteStateKey(entryKey []byte) *storedEntry {
	written := new(storedEntry)
	if codec.Decode(s.table.GetValue(entryKey), written) == nil && written.state != stateExpected {
		s.table.DeleteValue(written.buildStateKey(parseLastNumber(entryKey)))
	}
	return written
}

func (s *store) writeEntry(ownerID protocol.MemberID, entryKey []byte, entry *storedEntry, isWritten bool) {
	sequence := parseLastNumber(entryKey)
	if isWritten {
		s.deleteStateKey(entryKey)
	} else {
		s.table.PutValue(appendNumber(buildOwnerKey(orderIndex, ownerID), sequence), entryKey)
	}
	if stateValue := entry.buildStateValue(entryKey); stateValue != nil {
		s.table.PutValue(entry.buildStateKey(sequence), stateValue)
	}
	s.table.PutValue(entryKey, codec.Encode(entry))
}

// addUnknown stores a statement that the node cannot compare yet, in its sender's quota. It returns the entry's key.
func (s *store) addUnknown(received *Received) []byte {
	entry := &storedEntry{state: stateExpected, receivedAtUnixMillis: s.config.ReadUnixMillis(), received: received}
	key := appendNumber(buildUnknownSetKey(received.Statement.MemberSetHash), s.takeSequence())
	s.writeEntry(received.From, key, entry, false)
	s.table.PutValue(received.buildDigestKey(), key)
	s.addEntryCount(received.From, 1)
	return key
}

func buildUnknownSetKey(memberSetHash protocol.Hash) []byte {
	return append([]byte{unknownSetIndex}, memberSetHash[:]...)
}

// takeUnknown removes and returns the oldest statement that addUnknown has stored for memberSetHash with a sequence from firstSequence up to endSequence, or nil.
func (s *store) takeUnknown(memberSetHash protocol.Hash, firstSequence, endSequence uint64) (_ *Received, sequence uint64) {
	prefix := buildUnknownSetKey(memberSetHash)
	for key, value := range s.table.ScanRange(appendNumber(prefix, firstSequence), appendNumber(prefix, endSequence), false) {
		if entry := new(storedEntry); codec.Decode(value, entry) == nil && entry.received != nil {
			s.removeEntry(entry.received.From, key)
			return entry.received, parseLastNumber(key)
		}
	}
	return nil, 0
}

func (s *store) flushChanges() {
	if len(s.changedRecords)+len(s.changedOwners) > 0 {
		s.table.PutValue([]byte{sequenceIndex}, appendNumber(nil, s.nextSequence))
	}
	for _, r := range takeSlice(&s.changedRecords) {
		if !r.isRemoved {
			s.writeEntry(r.getOwnerID(), r.buildKey(), r.buildEntry(), r.isWritten)
		}
		r.isChanged, r.isWritten = false, true
	}
	for _, changed := range takeSlice(&s.changedOwners) {
		changed.isChanged = false
		s.table.PutValue(buildOwnerKey(countIndex, changed.id), appendNumber(nil, uint64(changed.entryCount)))
	}
}

// findOldestKey returns the key of the entry that ownerID delivered first, or nil.
func (s *store) findOldestKey(ownerID protocol.MemberID) []byte {
	prefix, o := buildOwnerKey(orderIndex, ownerID), s.getOwner(ownerID)
	s.flushChanges()
	s.scheduler.cost += scanCost
	for key, value := range s.table.ScanRange(appendNumber(prefix, o.oldestSequence), appendNumber(prefix, math.MaxUint64), false) {
		o.oldestSequence = parseLastNumber(key)
		return value
	}
	return nil
}

// readEntry returns an empty entry if entryKey has none.
func (s *store) readEntry(entryKey []byte) *storedEntry {
	if entry := new(storedEntry); codec.Decode(s.table.GetValue(entryKey), entry) == nil {
		return entry
	}
	return new(storedEntry)
}

// holdsAccepted reports whether the node has acted on the proposal or seal signed, whose subject is key.
func (s *store) holdsAccepted(key subject, signed *protocol.SignedStatement) bool {
	held := s.findVerified(key, signed)
	return held != nil && held.class == ClassAccepted
}

// findVerified returns a record that can replace signed, whose subject is key, or nil.
func (s *store) findVerified(key subject, signed *protocol.SignedStatement) *record {
	records := s.getRecords(key)
	candidates := records.selectSigner(noSigner)
	// The record of one vote is compared only for its own signer, even if it was verified in a sum.
	if signed.Signers.CountMembers() == 1 {
		candidates = slices.Concat(candidates, records.selectSigner(findFirst(signed.Signers)))
	}
	for _, r := range candidates {
		if r.includesSigned(signed) {
			return r
		}
	}
	return nil
}
