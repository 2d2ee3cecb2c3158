package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// CountSubjects returns the number of keys in the machine's maps by subject.
func (m *Machine) CountSubjects() int {
	return len(m.store.subjects) + len(m.detector.claims) + len(m.chain.stored)
}

// CountActiveRecords returns the number of records that stay in memory, and that a new process loads.
func (m *Machine) CountActiveRecords() int { return len(m.store.active) }

// RequireConsistentTable derives the indexes of the table from its entries, and compares them with the stored ones.
func (m *Machine) RequireConsistentTable(t testing.TB) {
	m.FlushTable()
	expected, actual := make(map[string]string), make(map[string]string)
	counts, totalCount := make(map[protocol.MemberID]uint64), 0
	for key, value := range m.config.Table.ScanRange([]byte{0}, []byte{0xff}, false) {
		if key[0] != entryIndex && key[0] != unknownSetIndex {
			if key[0] != sequenceIndex && (key[0] != countIndex || parseLastNumber(value) != 0) {
				actual[string(key)] = string(value)
			}
			continue
		}
		stored, sequence := new(storedEntry), parseLastNumber(key)
		require.NoError(t, codec.Decode(value, stored))
		var ownerID protocol.MemberID
		if key[0] == unknownSetIndex {
			ownerID = stored.received.From
			expected[string(stored.received.buildDigestKey())] = string(key)
		} else {
			r := m.store.findRecord(key)
			ownerID, stored = r.getOwnerID(), r.buildEntry()
			require.Equal(t, codec.Encode(stored), value)
		}
		counts[ownerID]++
		totalCount++
		expected[string(appendNumber(buildOwnerKey(orderIndex, ownerID), sequence))] = string(key)
		expected[string(buildOwnerKey(countIndex, ownerID))] = string(appendNumber(nil, counts[ownerID]))
		if stored.state.isActive() {
			expected[string(stored.buildStateKey(sequence))] = string(key)
		} else if stored.state == stateBacklogged {
			expected[string(stored.buildStateKey(sequence))] = string(codec.Encode(stored.claim))
		}
	}
	require.Equal(t, expected, actual)
	derived := make(map[string]string)
	for key, value := range DeriveIndexes(m.config.Trust, m.config.Table.ScanRange([]byte{0}, []byte{0xff}, false)) {
		derived[string(key)] = string(value)
	}
	delete(derived, string(rune(sequenceIndex)))
	require.Equal(t, expected, derived)
	require.Equal(t, totalCount, m.store.entryCount)
}
