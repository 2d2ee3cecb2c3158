package evidence

import (
	"iter"
	"math/bits"
)

// worklist is a subset of the members, as a bitmap over their positions in [memberTable.ordered].
type worklist struct {
	words []uint64
	table *memberTable
}

func (list *worklist) addMember(entry *member) {
	for len(list.words) <= entry.position/64 {
		list.words = append(list.words, 0)
	}
	list.words[entry.position/64] |= 1 << (entry.position % 64)
}

// retainMembers removes the members for which isRetained returns false.
func (list *worklist) retainMembers(isRetained func(*member) bool) {
	for entry := range list.iterateFrom(0) {
		if !isRetained(entry) {
			list.words[entry.position/64] &^= 1 << (entry.position % 64)
		}
	}
}

// findNext returns the lowest listed position from start on, or the table's length.
func (list *worklist) findNext(start int) int {
	for ; start/64 < len(list.words); start += 64 - start%64 {
		if word := list.words[start/64] >> (start % 64); word != 0 {
			return start + bits.TrailingZeros64(word)
		}
	}
	return len(list.table.ordered)
}

// iterateFrom yields the members in rotation, from position start modulo the table's length.
func (list *worklist) iterateFrom(start int) iter.Seq[*member] {
	return func(yield func(*member) bool) {
		ordered := list.table.ordered
		first := start % max(1, len(ordered))
		for _, bounds := range [2][2]int{{first, len(ordered)}, {0, first}} {
			for position := list.findNext(bounds[0]); position < bounds[1]; position = list.findNext(position + 1) {
				if !yield(ordered[position]) {
					return
				}
			}
		}
	}
}

// serveNext calls serve for each member after cursor until it returns true, so
// that the members share a budget evenly.
func (list *worklist) serveNext(cursor *int, serve func(*member) bool) bool {
	for entry := range list.iterateFrom(*cursor + 1) {
		if serve(entry) {
			*cursor = entry.position
			return true
		}
	}
	return false
}
