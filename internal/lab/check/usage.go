package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
)

// Usage is the resource use of honest members in a window.
type Usage struct {
	MemberCount int `json:"member_count"`
	// CoreShare is a member's CPU time, divided by the time in which it ran.
	CoreShare     measure.Spread    `json:"core_share"`
	BusiestMember protocol.MemberID `json:"busiest_member"`
	// ResidentMegabytes is a member's peak up to the window's end.
	ResidentMegabytes measure.Spread `json:"rss_peak_mb"`
}

func computeSpread(values map[protocol.MemberID]float64, memberCount int) (spread measure.Spread) {
	for _, value := range values {
		spread.Mean, spread.Max = spread.Mean+value/float64(memberCount), max(spread.Max, value)
	}
	return spread
}

func (usage Usage) formatLine(label string) string {
	return formatLine(label, "CPU mean %.1f%% of a core, max %.1f%% (member %d); peak memory mean %.0f MB, max %.0f MB",
		100*usage.CoreShare.Mean, 100*usage.CoreShare.Max, usage.BusiestMember, usage.ResidentMegabytes.Mean, usage.ResidentMegabytes.Max)
}

// computeUsage describes the nodes of members.
func (c *meter) computeUsage(window span, members []protocol.MemberID) Usage {
	return c.computeProcessUsage(window, members, false)
}

// computeProcessUsage counts the samples whose middle is in window.
func (c *meter) computeProcessUsage(window span, members []protocol.MemberID, isGateway bool) Usage {
	shares, megabytes, durations := make(map[protocol.MemberID]float64), make(map[protocol.MemberID]float64), make(map[protocol.MemberID]time.Duration)
	for _, record := range c.Records {
		sample := record.Usage
		if sample == nil || sample.IsGateway != isGateway || !window.contains((sample.Start+record.At)/2) {
			continue
		}
		for index, member := range sample.Members[:min(len(sample.Members), len(sample.CPUMillis), len(sample.ResidentMegabytes))] {
			if slices.Contains(members, member) {
				shares[member] += float64(sample.CPUMillis[index])
				durations[member] += record.At.Sub(sample.Start)
				megabytes[member] = max(megabytes[member], float64(sample.ResidentMegabytes[index]))
			}
		}
	}
	for member, duration := range durations {
		shares[member] /= measure.ConvertToMillis(duration)
	}
	usage := Usage{MemberCount: len(shares), CoreShare: computeSpread(shares, len(shares)), ResidentMegabytes: computeSpread(megabytes, len(shares))}
	for member, share := range shares {
		if share == usage.CoreShare.Max {
			usage.BusiestMember = max(usage.BusiestMember, member)
		}
	}
	return usage
}

// slotRates holds each member's mean count of some event per slot, over the whole run.
type slotRates map[protocol.MemberID]float64

func (rates slotRates) computeSpread() measure.Spread { return computeSpread(rates, len(rates)) }

// computeSlotRates sums the counts that readCount finds in the records.
func (c *meter) computeSlotRates(members []protocol.MemberID, readCount func(*history.Record) *history.Count) slotRates {
	rates, durations := make(slotRates), make(map[protocol.MemberID]time.Duration)
	for index := range c.Records {
		if count := readCount(&c.Records[index]); count != nil && c.Records[index].At > count.Start && slices.Contains(members, count.Member) {
			rates[count.Member] += float64(count.Count)
			durations[count.Member] += c.Records[index].At.Sub(count.Start)
		}
	}
	for member, duration := range durations {
		rates[member] *= float64(c.period) / float64(duration)
	}
	return rates
}

func readSyncCount(record *history.Record) *history.Count { return record.Syncs }

// readFrameCount adds the sent and the received frames of all kinds.
func readFrameCount(record *history.Record) *history.Count {
	frames := record.Frames
	if frames == nil {
		return nil
	}
	total := &history.Count{Member: frames.Member, Start: frames.Start}
	for _, counts := range []map[string]uint64{frames.Sent, frames.Received} {
		for _, count := range counts {
			total.Count += count
		}
	}
	return total
}

// FrameRates holds, by kind of message, the frames per slot of an honest member.
type FrameRates map[string]measure.Spread

func (c *meter) computeFrameRates(getCounts func(*history.Frames) map[string]uint64) FrameRates {
	counts, durations := make(map[string]map[protocol.MemberID]float64), make(map[protocol.MemberID]time.Duration)
	for _, record := range c.Records {
		if frames := record.Frames; frames != nil && record.At > frames.Start {
			durations[frames.Member] += record.At.Sub(frames.Start)
			for kind, count := range getCounts(frames) {
				if counts[kind] == nil {
					counts[kind] = make(map[protocol.MemberID]float64)
				}
				counts[kind][frames.Member] += float64(count)
			}
		}
	}
	rates := make(FrameRates)
	for kind, byMember := range counts {
		for member := range byMember {
			byMember[member] *= float64(c.period) / float64(durations[member])
		}
		rates[kind] = computeSpread(byMember, len(durations))
	}
	return rates
}

// formatRates shows the most frequent kinds.
func (rates FrameRates) formatRates() string {
	var parts []string
	kinds := slices.SortedFunc(maps.Keys(rates), func(a, b string) int { return cmp.Or(cmp.Compare(rates[b].Mean, rates[a].Mean), cmp.Compare(a, b)) })
	for _, kind := range kinds[:min(len(kinds), maxExampleCount)] {
		parts = append(parts, fmt.Sprintf("%s %.1f/%.0f", kind, rates[kind].Mean, rates[kind].Max))
	}
	return "per slot, mean/max over members: " + strings.Join(parts, ", ")
}
