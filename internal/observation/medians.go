package observation

import (
	"cmp"
	"context"
	"io"
	"maps"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// Collection indexes records by interval, and leaves them in their files. Its zero value is empty.
type Collection struct {
	sections map[Interval][]*io.SectionReader
}

// AddFile adds the records of file whose interval starts at or after from, and before to. file must stay open until the report is built.
func (collection *Collection) AddFile(file io.ReaderAt, from, to time.Time) error {
	if collection.sections == nil {
		collection.sections = make(map[Interval][]*io.SectionReader)
	}
	var endOffset int64
	return ScanRecords(io.NewSectionReader(file, 0, math.MaxInt64), func(interval Interval, encoded []byte) error {
		size := int64(len(encoded))
		if endOffset += int64(Framing.LengthSize) + size; interval.StartUnixMillis >= from.UnixMilli() && interval.StartUnixMillis < to.UnixMilli() {
			collection.sections[interval] = append(collection.sections[interval], io.NewSectionReader(file, endOffset-size, size))
		}
		return nil
	})
}

// BuildReport verifies every record against trust. Its cells do not depend on the order of the records, or on copies.
func (collection *Collection) BuildReport(ctx context.Context, trust *protocol.TrustStore) (*Report, error) {
	intervals := slices.SortedFunc(maps.Keys(collection.sections), func(a, b Interval) int {
		return cmp.Or(cmp.Compare(a.StartUnixMillis, b.StartUnixMillis), cmp.Compare(a.DurationMillis, b.DurationMillis))
	})
	results := make([]intervalResult, len(intervals))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, interval := range intervals {
		group.Go(func() error {
			if results[index].interval = interval; ctx.Err() != nil {
				return ctx.Err()
			}
			records, err := results[index].verifyRecords(trust, collection.sections[interval])
			results[index].computeMedians(records)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return summarizeIntervals(trust, results), nil
}

type verifiedRecord struct {
	*Record
	set  *protocol.MemberSet
	rows []Row
}

// medianRow has Unknown or "" in each cell with too few observations.
type medianRow struct {
	numbers  [ColumnRelease]int32
	releases [ColumnCount - ColumnRelease]Release
}

type intervalResult struct {
	interval     Interval
	invalidCount int
	invalidErr   error
	// set is that of most observers, or nil without one. rows is in its order, and nil with fewer than 2f + 1 observers.
	set       *protocol.MemberSet
	observers []protocol.MemberID
	rows      []medianRow
}

// verifyRecords returns one record of each observer: the one with the earliest stamp.
func (result *intervalResult) verifyRecords(trust *protocol.TrustStore, sections []*io.SectionReader) (map[protocol.MemberID]verifiedRecord, error) {
	records, verifiers := make(map[protocol.MemberID]verifiedRecord), make(map[protocol.Hash]*protocol.Verifier)
	rejectRecord := func(err error) { result.invalidCount, result.invalidErr = result.invalidCount+1, err }
	// Most nodes have the same header in their stamps. Any valid certificate authenticates it for all.
	decoded, certificateErrors := make(map[protocol.Hash][]*Record), make(map[protocol.Hash]error)
	for _, section := range sections {
		record, encoded := new(Record), make([]byte, section.Size())
		if _, err := section.ReadAt(encoded, 0); err != nil {
			return nil, err
		}
		if err := codec.Decode(encoded, record); err != nil {
			rejectRecord(err)
			continue
		}
		hash := record.Receipt.Certificate.Header.ComputeHash()
		if decoded[hash] = append(decoded[hash], record); len(decoded[hash]) == 1 || certificateErrors[hash] != nil {
			verifiers[hash], certificateErrors[hash] = trust.VerifyCertificate(&record.Receipt.Certificate)
		}
	}
	for hash, stamped := range decoded {
		for _, record := range stamped {
			rows, err := []Row(nil), certificateErrors[hash]
			if err == nil {
				rows, err = record.verifyContent(verifiers[hash])
			}
			if err != nil {
				rejectRecord(err)
			} else if held, exists := records[record.Observation.Observer]; !exists || compareStamps(&record.Receipt, &held.Receipt) < 0 {
				records[record.Observation.Observer] = verifiedRecord{record, verifiers[hash].MemberSet, rows}
			}
		}
	}
	return records, nil
}

func compareStamps(a, b *protocol.Receipt) int {
	return cmp.Or(cmp.Compare(a.Certificate.Header.Batch, b.Certificate.Header.Batch), cmp.Compare(a.Leaf.Value, b.Leaf.Value))
}

// computeMedians counts only the members of one set, because the fault limit holds for each set and not for their union.
func (result *intervalResult) computeMedians(records map[protocol.MemberID]verifiedRecord) {
	counts := make(map[uint32]int)
	for _, id := range slices.Sorted(maps.Keys(records)) {
		set := records[id].set
		if counts[set.Number]++; result.set == nil || counts[set.Number] > counts[result.set.Number] {
			result.set = set
		}
	}
	var counted []verifiedRecord
	for id, record := range records {
		if result.set.FindMember(id) != nil {
			counted, result.observers = append(counted, record), append(result.observers, id)
		}
	}
	if result.set == nil || len(counted) <= 2*protocol.ComputeFaultLimit(len(result.set.Members)) {
		return
	}
	faultLimit := protocol.ComputeFaultLimit(len(result.set.Members))
	result.rows = make([]medianRow, len(result.set.Members))
	var numbers [ColumnRelease][]int32
	var releases [ColumnCount - ColumnRelease][]Release
	for memberIndex := range result.rows {
		for _, record := range counted {
			index, isMember := memberIndex, true
			if record.set.Number != result.set.Number {
				index, isMember = record.set.FindIndex(result.set.Members[memberIndex].ID)
			}
			for column := Column(0); isMember && column < ColumnCount; column++ {
				if value := record.rows[index][column]; value != Unknown && column < ColumnRelease {
					numbers[column] = append(numbers[column], value)
				} else if value != Unknown {
					releases[column-ColumnRelease] = append(releases[column-ColumnRelease], record.Observation.Releases[value])
				}
			}
		}
		for column, values := range numbers {
			result.rows[memberIndex].numbers[column], numbers[column] = findMedian(values, faultLimit), values[:0]
		}
		for column, values := range releases {
			result.rows[memberIndex].releases[column], releases[column] = findCommonRelease(values, faultLimit), values[:0]
		}
	}
}

func findMedian(values []int32, faultLimit int) int32 {
	if len(values) <= 2*faultLimit {
		return Unknown
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// findCommonRelease returns the most frequent of values, if an honest observer must have reported it. A median of texts could be a Byzantine one.
func findCommonRelease(values []Release, faultLimit int) (common Release) {
	if len(values) <= 2*faultLimit {
		return ""
	}
	slices.Sort(values)
	for index, longestRun := 0, faultLimit; index < len(values); index++ {
		if index >= longestRun && values[index] == values[index-longestRun] {
			common, longestRun = values[index], longestRun+1
		}
	}
	return common
}
