// Package evidencetable is the ordered key-value store of a node's evidence table, in a bbolt file.
//
// One goroutine, the owner, reads and changes the table. Its changes stay in memory until a [Commit]
// has written them on another goroutine, so the owner never waits for a sync. A crash leaves the state
// at some call of [Table.BeginCommit]. See journal/decisions/evidence-store.md.
package evidencetable

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/google/btree"
)

const (
	// maxBacklogSize is the size of the uncommitted changes from which the table is backlogged. At twice that it fails.
	maxBacklogSize = 16 << 20
	// changeOverhead is the memory that a change takes beside its key and value.
	changeOverhead = 80
	// A scan reads minScanCount records from the file at first, and then twice as many each time, up to maxScanCount.
	minScanCount, maxScanCount = 8, 1024
)

// ErrBacklog reports more uncommitted changes than a table keeps in memory.
var ErrBacklog = errors.New("evidence table has too many uncommitted changes")

type change struct {
	record
	// commitNumber is that of the first commit that includes the change.
	commitNumber uint64
}

func (c change) computeSize() int64 { return int64(len(c.key) + len(c.value) + changeOverhead) }

// Table is for its owner only. After a failure, which [Table.GetFailure] reports, its reads are incomplete.
type Table struct {
	disk *disk
	// changes holds what the file does not, or may not.
	changes      *btree.BTreeG[change]
	gaps         gapCache
	backlogSize  int64
	commitNumber uint64
	failure      error
}

// Open returns the table at options.Path, which the first commit creates. A damaged file yields a table with that failure.
func Open(options Options) (*Table, error) {
	opened, err := openDisk(options)
	if err != nil {
		return nil, fmt.Errorf("open the evidence table %s: %w", options.Path, err)
	}
	return &Table{disk: opened, changes: btree.NewG(16, func(a, b change) bool { return bytes.Compare(a.key, b.key) < 0 })}, nil
}

// GetFailure returns nil, or an error that wraps [ErrDamaged] or [ErrBacklog]. The owner then closes the table and opens it again,
// after [Table.RepairFile] if it is damaged.
func (table *Table) GetFailure() error { return cmp.Or(table.disk.getDamage(), table.failure) }

// Close drops the uncommitted changes. It waits for a commit or a repair that is being written.
func (table *Table) Close() error { return table.disk.closeFile() }

// PutValue retains key, which is not empty, and value.
func (table *Table) PutValue(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	table.addChange(record{key, value})
}

// DeleteValue retains key.
func (table *Table) DeleteValue(key []byte) { table.addChange(record{key: key}) }

func (table *Table) addChange(changed record) {
	if table.backlogSize >= 2*maxBacklogSize {
		table.failure = fmt.Errorf("%w: backlogSize=%d", ErrBacklog, table.backlogSize)
		return
	}
	added := change{changed, table.commitNumber + 1}
	table.backlogSize += added.computeSize()
	if replaced, isReplaced := table.changes.ReplaceOrInsert(added); isReplaced {
		table.backlogSize -= replaced.computeSize()
	}
}

// GetValue returns nil if key has no value.
func (table *Table) GetValue(key []byte) []byte {
	if changed, isChanged := table.changes.Get(change{record: record{key: key}}); isChanged {
		return changed.value
	}
	if stored := table.disk.readRecords(key, false, 1); len(stored) > 0 && bytes.Equal(stored[0].key, key) {
		return stored[0].value
	}
	return nil
}

// ScanRange yields the keys from start up to, but excluding, end, with their values. The caller may change the keys that it has been given.
func (table *Table) ScanRange(start, end []byte, isReverse bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		remaining := keyRange{start, end}
		for count := minScanCount; bytes.Compare(remaining.start, remaining.end) < 0; count = min(2*count, maxScanCount) {
			for _, next := range table.takeRecords(&remaining, isReverse, count) {
				if next.value != nil && !yield(next.key, next.value) {
					return
				}
			}
		}
	}
}

// keyRange includes start, and excludes end.
type keyRange struct{ start, end []byte }

func (r keyRange) containsKey(key []byte) bool {
	return bytes.Compare(r.start, key) <= 0 && bytes.Compare(key, r.end) < 0
}

// takeRecords removes from remaining its first part that has at most maxCount changes and as many stored records. It returns those, merged.
func (table *Table) takeRecords(remaining *keyRange, isReverse bool, maxCount int) []record {
	var records []record
	visit := func(next change) bool {
		if remaining.containsKey(next.key) {
			records = append(records, next.record)
			return len(records) < maxCount
		}
		return bytes.Equal(next.key, remaining.end)
	}
	first, iterate, order := remaining.start, table.changes.AscendGreaterOrEqual, 1
	if isReverse {
		first, iterate, order = remaining.end, table.changes.DescendLessOrEqual, -1
	}
	iterate(change{record: record{key: first}}, visit)
	records = append(records, table.readStored(*remaining, isReverse, maxCount)...)
	// A change precedes the stored record of its key, and so replaces it.
	slices.SortStableFunc(records, func(a, b record) int { return order * bytes.Compare(a.key, b.key) })
	records = slices.CompactFunc(records, func(a, b record) bool { return bytes.Equal(a.key, b.key) })
	if len(records) < maxCount {
		*remaining = keyRange{}
		return records
	}
	if lastKey := records[maxCount-1].key; isReverse {
		remaining.end = lastKey
	} else {
		remaining.start = buildSuccessor(lastKey)
	}
	return records[:maxCount]
}

// readStored returns the first maxCount records of the file in r.
func (table *Table) readStored(r keyRange, isReverse bool, maxCount int) (stored []record) {
	switch {
	case table.gaps.containsRange(r):
	case isReverse:
		stored = table.disk.readRecords(r.end, true, maxCount)
	default:
		stored = table.disk.readRecords(r.start, false, maxCount)
		if len(stored) > 0 && !r.containsKey(stored[0].key) {
			table.gaps.addGap(keyRange{r.start, stored[0].key})
		}
	}
	return slices.DeleteFunc(stored, func(next record) bool { return !r.containsKey(next.key) })
}

// GetBacklogSize returns the memory in bytes that the uncommitted changes take.
func (table *Table) GetBacklogSize() int64 { return table.backlogSize }

// IsBacklogged reports whether the owner must postpone its peers' input until a commit succeeds.
func (table *Table) IsBacklogged() bool { return table.backlogSize >= maxBacklogSize }

// GetUsage returns the sizes after the latest commit.
func (table *Table) GetUsage() Usage { return *table.disk.usage.Load() }

// GetSizes implements evidence.Table.
func (table *Table) GetSizes() (usedSize, limitSize int64) {
	usage := table.GetUsage()
	return usage.computeEffectiveSize(), usage.LimitSize
}

// Commit is the state of a table at one instant.
type Commit struct {
	disk    *disk
	number  uint64
	changes []record
}

// BeginCommit returns the changes that no finished commit has. The owner writes one commit at a time, and none after a failure.
func (table *Table) BeginCommit() *Commit {
	table.commitNumber++
	commit := &Commit{disk: table.disk, number: table.commitNumber, changes: make([]record, 0, table.changes.Len())}
	table.changes.Ascend(func(next change) bool {
		commit.changes = append(commit.changes, next.record)
		return true
	})
	return commit
}

// WriteChanges makes commit survive a power loss. It may run on any goroutine. After an error, the next commit includes the changes.
func (commit *Commit) WriteChanges() error {
	if len(commit.changes) == 0 {
		return nil
	}
	if err := commit.disk.writeChanges(commit.changes); err != nil {
		return fmt.Errorf("write the evidence table %s: %w", commit.disk.options.Path, err)
	}
	return nil
}

// FinishCommit releases the memory of commit, which has been written.
func (table *Table) FinishCommit(commit *Commit) {
	for _, written := range commit.changes {
		if written.value != nil {
			table.gaps.excludeKey(written.key)
		}
		if latest, isHeld := table.changes.Get(change{record: written}); isHeld && latest.commitNumber <= commit.number {
			table.changes.Delete(latest)
			table.backlogSize -= latest.computeSize()
		}
	}
}
