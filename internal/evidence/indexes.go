package evidence

import (
	"iter"
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// IsEntryKey reports whether key, which is not empty, holds a statement. [DeriveIndexes] yields all other keys of a table.
func IsEntryKey(key []byte) bool { return key[0] == entryIndex || key[0] == unknownSetIndex }

// DeriveIndexes returns the keys and values that a table needs beside the entries in records.
func DeriveIndexes(trust *protocol.TrustStore, records iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		counts, lastSequence := make(map[protocol.MemberID]uint64), uint64(0)
		for key, value := range records {
			entry := new(storedEntry)
			if !IsEntryKey(key) || codec.Decode(value, entry) != nil {
				continue
			}
			ownerID, indexed := entry.deriveIndexes(trust, key)
			counts[ownerID]++
			lastSequence = max(lastSequence, parseLastNumber(key), entry.backlogSequence)
			for _, pair := range indexed {
				if !yield(pair[0], pair[1]) {
					return
				}
			}
		}
		for _, id := range slices.Sorted(maps.Keys(counts)) {
			if !yield(buildOwnerKey(countIndex, id), appendNumber(nil, counts[id])) {
				return
			}
		}
		yield([]byte{sequenceIndex}, appendNumber(nil, lastSequence+1))
	}
}

// deriveIndexes returns the owner of entry, and the keys and values that refer to it.
func (entry *storedEntry) deriveIndexes(trust *protocol.TrustStore, entryKey []byte) (ownerID protocol.MemberID, indexed [][2][]byte) {
	// The signer of a member set that the node has yet to learn again is unknown.
	ownerID = nodeOwner
	if entryKey[0] == unknownSetIndex {
		ownerID, indexed = entry.received.From, append(indexed, [2][]byte{entry.received.buildDigestKey(), entryKey})
	} else if r := entry.buildRecord(trust.GetVerifier(parseSubject(entryKey).setNumber)); r != nil {
		ownerID, entry = r.getOwnerID(), r.buildEntry()
	}
	sequence := parseLastNumber(entryKey)
	if stateValue := entry.buildStateValue(entryKey); stateValue != nil {
		indexed = append(indexed, [2][]byte{entry.buildStateKey(sequence), stateValue})
	}
	return ownerID, append(indexed, [2][]byte{appendNumber(buildOwnerKey(orderIndex, ownerID), sequence), entryKey})
}
