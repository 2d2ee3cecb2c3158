package cli

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/mtibben/confusables"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
)

// participant is a member of a genesis or change under review. Its address may be unknown.
type participant struct {
	protocol.Member
	address string
}

// listNameSkeletons returns the forms of name that are equal for names that look alike (Unicode TS 39).
// Case folding alone would hide that "I" resembles "l".
func listNameSkeletons(name string) [2]string {
	name = strings.Join(strings.Fields(norm.NFKC.String(name)), " ")
	return [2]string{confusables.Skeleton(name), confusables.Skeleton(cases.Fold().String(name))}
}

func normalizeAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	return net.JoinHostPort(strings.ToLower(strings.TrimSuffix(host, ".")), strings.TrimLeft(port, "0"))
}

// checkParticipants returns nil unless one of added shares its address, or the look of its name, with another participant.
func checkParticipants(existing, added []participant) error {
	const nameConflict, addressConflict = "names that look alike", "the same address"
	type property struct {
		conflict, value string
		isFolded        bool
	}
	holders := make(map[property]string)
	for index, entry := range slices.Concat(existing, added) {
		skeletons := listNameSkeletons(entry.Name)
		properties := []property{{nameConflict, skeletons[0], false}, {nameConflict, skeletons[1], true}}
		if entry.address != "" {
			properties = append(properties, property{conflict: addressConflict, value: normalizeAddress(entry.address)})
		}
		for _, key := range properties {
			if holder, isHeld := holders[key]; isHeld && index >= len(existing) {
				return fmt.Errorf("members %+q and %+q have %s: one of them needs a new member.json from 'laketon keygen'", holder, entry.Name, key.conflict)
			}
			holders[key] = entry.Name
		}
	}
	return nil
}

func formatTable(rows [][]string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		_, _ = fmt.Fprintln(table, strings.Join(row, "\t"))
	}
	_ = table.Flush() // A strings.Builder does not fail.
	var lines []string
	for line := range strings.Lines(text.String()) {
		lines = append(lines, strings.TrimRight(line, " \n"))
	}
	return strings.Join(lines, "\n")
}

func formatParticipants(participants []participant) string {
	rows := [][]string{{"id", "name", "address", "owner key"}}
	for _, entry := range participants {
		rows = append(rows, []string{fmt.Sprint(entry.ID), strconv.Quote(entry.Name), entry.address, fmt.Sprintf("%x", entry.OwnerKey[:]), entry.Site})
	}
	return formatMemberTable(rows)
}

// formatMemberTable is formatTable for member rows that end in the site. It adds that heading unless no member has one.
func formatMemberTable(rows [][]string) string {
	if slices.ContainsFunc(rows[1:], func(row []string) bool { return row[len(row)-1] != "" }) {
		rows[0] = append(rows[0], "site")
	}
	return formatTable(rows)
}

func listValues(set *protocol.MemberSet) [][]string {
	parameters, memberCount, fullPace := set.Parameters, len(set.Members), "a local network only"
	if limit := config.ComputeFullPaceRoundTrip(parameters); limit > 0 {
		fullPace = "up to " + limit.String()
	}
	return [][]string{
		{"members", fmt.Sprint(memberCount)},
		{"quorum", fmt.Sprint(protocol.ComputeQuorumSize(memberCount))},
		{"faulty members tolerated", fmt.Sprint(protocol.ComputeFaultLimit(memberCount))},
		{"period", parameters.GetPeriod().String()},
		{"max time error", (time.Duration(parameters.MaxTimeErrorMillis) * time.Millisecond).String()},
		{"epoch length", fmt.Sprintf("%d batches", parameters.EpochLength)},
		{"seal lag", fmt.Sprintf("%d batches", parameters.SealLag)},
		{"format version", parameters.Format.String()},
		{"max round trip", parameters.GetMaxRoundTrip().String()},
		{"round lead", parameters.GetRoundLead().String()},
		{"max round lead", parameters.GetMaxRoundLead().String()},
		{"max batch size", fmt.Sprintf("%d MiB", parameters.MaxBatchMiB)},
		{"round trip at full pace", fullPace},
		{"round trip for fair elections", "up to " + config.ComputeMaxRoundTrip(parameters).String()},
	}
}

// formatValues returns a table of set's size and parameters.
func formatValues(set *protocol.MemberSet) string { return formatTable(listValues(set)) }

// formatValueChanges is like formatValues for two sets, and marks the differences.
func formatValueChanges(current, next *protocol.MemberSet) string {
	rows, nextValues := [][]string{{"", "old", "new", ""}}, listValues(next)
	for index, row := range listValues(current) {
		marker := ""
		if row[1] != nextValues[index][1] {
			marker = "changed"
		}
		rows = append(rows, append(row, nextValues[index][1], marker))
	}
	return formatTable(rows)
}
