package observation

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

const unknownText = "unknown"

// Report is the service report of the intervals that have at least 2f + 1 observers.
type Report struct {
	NetworkID protocol.Hash `json:"network_id"`
	// From and To enclose those intervals, and are empty without one.
	From          string `json:"from"`
	To            string `json:"to"`
	IntervalCount int    `json:"interval_count"`
	// UnknownIntervalCount further intervals have f + 1 to 2f observers.
	UnknownIntervalCount int `json:"unknown_interval_count"`
	// InvalidRecordCount records were ignored, one of them because of InvalidRecordError.
	InvalidRecordCount int             `json:"invalid_record_count"`
	InvalidRecordError string          `json:"invalid_record_error,omitempty"`
	Members            []*MemberReport `json:"members"`
	// QuorumSize and ReadyCounts refer to the last interval's member set. ReadyCounts counts its members that then ran or had staged each release.
	QuorumSize  int             `json:"quorum_size"`
	ReadyCounts map[Release]int `json:"ready_counts"`
}

// MemberReport is one member's row. Its releases are those of the last interval in which they are known.
type MemberReport struct {
	audit.Member
	LinkedPercent     Cell    `json:"linked_percent"`
	VotesPercent      Cell    `json:"votes_percent"`
	ClockOffsetMillis Cell    `json:"clock_offset_ms"`
	WaitMillis        Cell    `json:"coordinator_wait_ms"`
	Release           Release `json:"release"`
	StagedRelease     Release `json:"staged_release"`
	// KnownIntervalCount intervals are behind LinkedPercent. ObservationCount is the number of this member's own valid observations.
	KnownIntervalCount int `json:"known_intervals"`
	ObservationCount   int `json:"own_observations"`
}

// Cell is the mean of the intervals' known medians.
type Cell struct {
	sum   float64
	count int
}

// String rounds to two decimals.
func (cell Cell) String() string {
	if cell.count == 0 {
		return unknownText
	}
	return strconv.FormatFloat(float64(int64(math.Round(100*cell.sum/float64(cell.count))))/100, 'f', -1, 64)
}

// MarshalJSON returns a number or "unknown".
func (cell Cell) MarshalJSON() ([]byte, error) {
	if cell.count == 0 {
		return strconv.AppendQuote(nil, unknownText), nil
	}
	return []byte(cell.String()), nil
}

func (member *MemberReport) addRow(row *medianRow) {
	divisors := [ColumnRelease]float64{FullShare / 100, FullShare / 100, 1, 1}
	for column, cell := range [ColumnRelease]*Cell{&member.LinkedPercent, &member.VotesPercent, &member.ClockOffsetMillis, &member.WaitMillis} {
		if value := row.numbers[column]; value != Unknown {
			cell.sum, cell.count = cell.sum+float64(value)/divisors[column], cell.count+1
		}
	}
	member.Release, member.StagedRelease = cmp.Or(row.releases[0], member.Release), cmp.Or(row.releases[1], member.StagedRelease)
	member.KnownIntervalCount = member.LinkedPercent.count
}

func summarizeIntervals(trust *protocol.TrustStore, results []intervalResult) *Report {
	report := &Report{NetworkID: trust.GetLatestVerifier().NetworkID, ReadyCounts: make(map[Release]int)}
	members, last := make(map[protocol.MemberID]*MemberReport), intervalResult{set: trust.GetLatestVerifier().MemberSet}
	getRow := func(member *protocol.Member) *MemberReport {
		if members[member.ID] == nil {
			members[member.ID] = &MemberReport{Member: audit.Member{ID: member.ID, Name: member.Name}, Release: unknownText, StagedRelease: unknownText}
		}
		return members[member.ID]
	}
	for _, result := range results {
		if report.InvalidRecordCount += result.invalidCount; result.invalidErr != nil {
			report.InvalidRecordError = result.invalidErr.Error()
		}
		if result.rows == nil {
			// The faulty members alone can sign observations of any interval.
			if result.set != nil && len(result.observers) > protocol.ComputeFaultLimit(len(result.set.Members)) {
				report.UnknownIntervalCount++
			}
			continue
		}
		report.From, report.To = cmp.Or(report.From, document.FormatTime(result.interval.StartUnixMillis)), document.FormatTime(result.interval.GetEnd().UnixMilli())
		report.IntervalCount, last = report.IntervalCount+1, result
		for index := range result.rows {
			getRow(&result.set.Members[index]).addRow(&result.rows[index])
		}
		for _, id := range result.observers {
			members[id].ObservationCount++
		}
	}
	for index := range last.set.Members {
		getRow(&last.set.Members[index])
	}
	for _, row := range last.rows {
		for _, release := range slices.Compact(row.releases[:]) {
			if release != "" && release != NoRelease {
				report.ReadyCounts[release]++
			}
		}
	}
	report.QuorumSize = protocol.ComputeQuorumSize(len(last.set.Members))
	report.Members = slices.SortedFunc(maps.Values(members), func(a, b *MemberReport) int { return cmp.Compare(a.ID, b.ID) })
	return report
}

func (report *Report) listRows(formatName func(string) string) [][]string {
	rows := [][]string{{"member", "name", "linked_percent", "votes_percent", "clock_offset_ms", "coordinator_wait_ms", "release", "staged_release", "known_intervals", "own_observations"}}
	for _, m := range report.Members {
		rows = append(rows, []string{
			fmt.Sprint(m.ID), formatName(m.Name), m.LinkedPercent.String(), m.VotesPercent.String(), m.ClockOffsetMillis.String(), m.WaitMillis.String(),
			string(m.Release), string(m.StagedRelease), strconv.Itoa(m.KnownIntervalCount), strconv.Itoa(m.ObservationCount),
		})
	}
	return rows
}

// WriteCSV writes one row for each member.
func (report *Report) WriteCSV(output io.Writer) error {
	return csv.NewWriter(output).WriteAll(report.listRows(audit.EscapeFormula))
}

// WriteJSON writes one line.
func (report *Report) WriteJSON(output io.Writer) error {
	_, err := output.Write(append(document.Encode(report), '\n'))
	return err
}

// WriteText writes a table for a human reader.
func (report *Report) WriteText(output io.Writer) error {
	text := fmt.Sprintf("service report of network %s\nfrom %s to %s: %d intervals with 2f + 1 observers, and %d with fewer\n",
		report.NetworkID, cmp.Or(report.From, unknownText), cmp.Or(report.To, unknownText), report.IntervalCount, report.UnknownIntervalCount)
	if report.InvalidRecordCount > 0 {
		text += fmt.Sprintf("ignored %d invalid records, such as: %s\n", report.InvalidRecordCount, report.InvalidRecordError)
	}
	for _, release := range slices.Sorted(maps.Keys(report.ReadyCounts)) {
		text += fmt.Sprintf("%d members run or have staged %s; a quorum is %d\n", report.ReadyCounts[release], release, report.QuorumSize)
	}
	for _, row := range report.listRows(strconv.Quote) {
		text += "\n" + strings.Join(row, "\t")
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	_, err := fmt.Fprintln(table, text)
	return cmp.Or(err, table.Flush())
}
