package archive

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// interval is the batches from first to last, inclusive.
type interval struct{ first, last uint64 }

// intervalSet holds ascending intervals that neither overlap nor touch.
type intervalSet []interval

// findIndex returns the index of the first interval that ends at or after batch.
func (set intervalSet) findIndex(batch uint64) int {
	return sort.Search(len(set), func(index int) bool { return set[index].last >= batch })
}

// findInterval returns the interval that contains batch.
func (set intervalSet) findInterval(batch uint64) (interval, bool) {
	if index := set.findIndex(batch); index < len(set) && set[index].first <= batch {
		return set[index], true
	}
	return interval{}, false
}

// findNext returns the lowest member that is at least batch, or 0.
func (set intervalSet) findNext(batch uint64) uint64 {
	if index := set.findIndex(batch); index < len(set) {
		return max(batch, set[index].first)
	}
	return 0
}

// findPrevious returns the highest member that is at most batch, or 0.
func (set intervalSet) findPrevious(batch uint64) uint64 {
	if _, isMember := set.findInterval(batch); isMember {
		return batch
	}
	if index := set.findIndex(batch); index > 0 {
		return set[index-1].last
	}
	return 0
}

// measureUniformRun reports whether batch is a member, and for how many consecutive batches from it that is the same.
func (set intervalSet) measureUniformRun(batch uint64) (isMember bool, length uint64) {
	if found, isMember := set.findInterval(batch); isMember {
		return true, found.last - batch + 1
	}
	return false, cmp.Or(set.findNext(batch), math.MaxUint64) - batch
}

// addInterval inserts the batches from first, which must be positive, to last.
func (set *intervalSet) addInterval(first, last uint64) {
	begin := set.findIndex(first - 1)
	end := begin
	for ; end < len(*set) && (*set)[end].first <= last+1; end++ {
		first, last = min(first, (*set)[end].first), max(last, (*set)[end].last)
	}
	*set = slices.Replace(*set, begin, end, interval{first, last})
}

// removeInterval deletes the batches from first to last.
func (set *intervalSet) removeInterval(first, last uint64) {
	begin := set.findIndex(first)
	end := begin
	var remainders []interval
	for ; end < len(*set) && (*set)[end].first <= last; end++ {
		if existing := (*set)[end]; existing.first < first {
			remainders = append(remainders, interval{existing.first, first - 1})
		}
		if existing := (*set)[end]; existing.last > last {
			remainders = append(remainders, interval{last + 1, existing.last})
		}
	}
	*set = slices.Replace(*set, begin, end, remainders...)
}
