// Package memorytable implements the table of an evidence machine in memory, for tests and the simulator.
package memorytable

import (
	"bytes"
	"iter"
	"slices"

	"github.com/google/btree"
)

type record struct{ key, value []byte }

// Table implements evidence.Table.
type Table struct {
	// UsedSize and LimitSize are the results of GetSizes.
	UsedSize, LimitSize int64
	records             *btree.BTreeG[record]
}

// New returns an empty table.
func New(limitSize int64) *Table {
	return &Table{LimitSize: limitSize, records: btree.NewG(16, func(a, b record) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

// CloneContent returns an independent copy, or nil of a nil table.
func (table *Table) CloneContent() *Table {
	if table == nil {
		return nil
	}
	return &Table{UsedSize: table.UsedSize, LimitSize: table.LimitSize, records: table.records.Clone()}
}

// GetValue implements evidence.Table.
func (table *Table) GetValue(key []byte) []byte {
	found, _ := table.records.Get(record{key: key})
	return found.value
}

// PutValue implements evidence.Table.
func (table *Table) PutValue(key, value []byte) { table.records.ReplaceOrInsert(record{key, value}) }

// DeleteValue implements evidence.Table.
func (table *Table) DeleteValue(key []byte) { table.records.Delete(record{key: key}) }

// GetSizes implements evidence.Table.
func (table *Table) GetSizes() (usedSize, limitSize int64) { return table.UsedSize, table.LimitSize }

// ScanRange implements evidence.Table.
func (table *Table) ScanRange(start, end []byte, isReverse bool) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for next := table.findFirst(start, end, isReverse); next.key != nil && yield(next.key, next.value); {
			if isReverse {
				next = table.findFirst(start, next.key, true)
			} else {
				next = table.findFirst(append(slices.Clip(next.key), 0), end, false)
			}
		}
	}
}

func (table *Table) findFirst(start, end []byte, isReverse bool) (first record) {
	visit := func(next record) bool {
		if bytes.Compare(start, next.key) <= 0 && bytes.Compare(next.key, end) < 0 {
			first = next
		}
		return bytes.Equal(next.key, end)
	}
	if isReverse {
		table.records.DescendLessOrEqual(record{key: end}, visit)
	} else {
		table.records.AscendGreaterOrEqual(record{key: start}, visit)
	}
	return first
}
