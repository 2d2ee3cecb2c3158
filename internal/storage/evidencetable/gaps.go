package evidencetable

import (
	"bytes"
	"slices"
)

// maxGapCount exceeds the indexes in which a healthy node looks for keys beyond the last.
const maxGapCount = 8

// gapCache holds the latest ranges in which the file has no key. The keys of each new round lie in one, so a healthy node rarely reads the file.
type gapCache []keyRange

// containsRange also marks the gap as the latest.
func (gaps gapCache) containsRange(r keyRange) bool {
	index := slices.IndexFunc(gaps, func(gap keyRange) bool { return gap.containsKey(r.start) && bytes.Compare(r.end, gap.end) <= 0 })
	if index < 0 {
		return false
	}
	found := gaps[index]
	copy(gaps[index:], gaps[index+1:])
	gaps[len(gaps)-1] = found
	return true
}

func (gaps *gapCache) addGap(gap keyRange) {
	*gaps = append((*gaps)[max(0, len(*gaps)+1-maxGapCount):], keyRange{bytes.Clone(gap.start), gap.end})
}

// excludeKey keeps the part of each gap after key, which the file may now have.
func (gaps gapCache) excludeKey(key []byte) {
	for index := range gaps {
		if gaps[index].containsKey(key) {
			gaps[index].start = buildSuccessor(key)
		}
	}
}
