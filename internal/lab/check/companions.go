package check

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
)

// Companions holds the figures that expose a short wait which was gained by a shift of phase, or at a cost to some site or client.
type Companions struct {
	// Age runs from a certified time until a client of a member holds its certificate.
	Age Latency `json:"age"`
	// SlotToSeal runs from the slot of a promptly sealed batch until a client of a member holds the header that makes the seal final.
	SlotToSeal Latency `json:"slot_to_final_seal"`
	// LateSealCount sealed batches are not in SlotToSeal, because no application submitted their digest within half a period.
	LateSealCount int `json:"late_seal_count"`
	// SealedShare is the share of the DecidedBatchCount batches of honest leaders that did not end as void.
	DecidedBatchCount int          `json:"decided_batch_count"`
	SealedShare       float64      `json:"sealed_share"`
	Sites             []SiteFigure `json:"sites,omitempty"`
}

// Latency summarizes SampleCount durations.
type Latency struct {
	SampleCount int     `json:"sample_count"`
	P50Millis   float64 `json:"p50_ms"`
	P99Millis   float64 `json:"p99_ms"`
}

func summarizeLatencies(samples []time.Duration) Latency {
	return Latency{len(samples), measure.ComputePercentileMillis(samples, 50), measure.ComputePercentileMillis(samples, 99)}
}

func (latency Latency) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms", latency.P50Millis, latency.P99Millis)
}

// SiteFigure describes the honest members of one site.
type SiteFigure struct {
	Name        string  `json:"name"`
	Wait        Latency `json:"wait"`
	ServedShare float64 `json:"served_share"`
	// PairShare is the site's share of the counted pairs, and so its expected LeaderShare among the honest leaders.
	PairShare   float64 `json:"pair_share"`
	LeaderCount int     `json:"leader_count"`
	LeaderShare float64 `json:"leader_share"`
}

func (c *meter) computeCompanions(window span, members []protocol.MemberID) (companions Companions) {
	honestLed := slices.DeleteFunc(slices.Clone(c.batches), func(header *certifiedHeader) bool {
		return !window.contains(c.getGridTime(header)) || c.isLiar[header.Leader]
	})
	sealedCount, isPrompt, finalizedBy := 0, c.findPromptSeals(), make(map[uint64][]*certifiedHeader)
	for _, header := range honestLed {
		deciding, digest := c.findSealOutcome(header.Batch)
		if deciding != nil {
			companions.DecidedBatchCount++
		}
		if digest == nil {
			continue
		}
		if sealedCount++; isPrompt[header.Batch] {
			finalizedBy[deciding.Batch] = append(finalizedBy[deciding.Batch], header)
		} else {
			companions.LateSealCount++
		}
	}
	var ages, sealLatencies []time.Duration
	for _, member := range members {
		exclusions := c.listExclusions(member)
		for _, d := range c.deliveries[member] {
			addSample := func(samples *[]time.Duration, startUnixMillis int64) {
				if start := convertMillis(startUnixMillis).Add(-d.clockOffset); !exclusions.overlaps(span{start, d.heldAt}) {
					*samples = append(*samples, d.heldAt.Sub(start))
				}
			}
			if window.contains(c.getGridTime(d.certifiedHeader)) {
				addSample(&ages, d.TimeUnixMillis)
			}
			for _, sealed := range finalizedBy[d.Batch] {
				addSample(&sealLatencies, sealed.certificate.SlotStartUnixMillis)
			}
		}
	}
	companions.Age, companions.SlotToSeal = summarizeLatencies(ages), summarizeLatencies(sealLatencies)
	companions.SealedShare, companions.Sites = computeShare(sealedCount, companions.DecidedBatchCount), c.computeSiteFigures(window, members, honestLed)
	return companions
}

// findSealOutcome returns the first header that decides the seal of batch, if a client saw it, and the digest unless the batch is void.
func (c *chainIndex) findSealOutcome(batch uint64) (deciding *certifiedHeader, digest *protocol.Hash) {
	for later := batch + 1; later <= batch+protocol.MaxEarlySealCount; later++ {
		if header := c.byBatch[later]; header != nil && header.FindEarlySeal(batch) != nil {
			return header, header.FindEarlySeal(batch)
		}
	}
	if deciding = c.findRecordingHeader(batch); deciding != nil {
		digest = deciding.SealDigest
	}
	return deciding, digest
}

// findPromptSeals returns the batches whose application submitted a digest within half a period of the first certificate.
// A whole period would include the seals that the load generator delays, whose deadline a long lead brings forward.
func (c *meter) findPromptSeals() map[uint64]bool {
	isPrompt := make(map[uint64]bool)
	for _, record := range c.Records {
		if answer := record.Answer; answer != nil && answer.Kind == history.RequestPutSeal {
			if header := c.byBatch[answer.Key]; header != nil && answer.Start.Sub(header.firstSeen) < c.getParameters(header.Header).GetPeriod()/2 {
				isPrompt[answer.Key] = true
			}
		}
	}
	return isPrompt
}

func (c *meter) computeSiteFigures(window span, members []protocol.MemberID, batches []*certifiedHeader) (figures []SiteFigure) {
	bySite := make(map[string][]protocol.MemberID)
	for _, id := range members {
		if site := c.getSite(id); site != "" {
			bySite[site] = append(bySite[site], id)
		}
	}
	pairCount, leaderCount := 0, 0
	for _, name := range slices.Sorted(maps.Keys(bySite)) {
		waits := c.computeWaits(window, bySite[name])
		figure := SiteFigure{Name: name, Wait: Latency{waits.PairCount, waits.WaitP50Millis, waits.WaitP99Millis}, ServedShare: waits.ServedShare}
		for _, header := range batches {
			if slices.Contains(bySite[name], header.Leader) {
				figure.LeaderCount++
			}
		}
		figures, pairCount, leaderCount = append(figures, figure), pairCount+waits.PairCount, leaderCount+figure.LeaderCount
	}
	for index := range figures {
		figure := &figures[index]
		figure.PairShare, figure.LeaderShare = computeShare(figure.Wait.SampleCount, pairCount), computeShare(figure.LeaderCount, leaderCount)
	}
	return figures
}

func (companions *Companions) formatLines() []string {
	lines := []string{formatLine("age", "%s from the certified time to its delivery", companions.Age)}
	if companions.SlotToSeal.SampleCount > 0 {
		lines = append(lines, formatLine("final seal", "%s after the slot, without %d late seals; %.1f%% of the honest leaders' batches sealed",
			companions.SlotToSeal, companions.LateSealCount, 100*companions.SealedShare))
	} else if companions.DecidedBatchCount > 0 {
		lines = append(lines, formatLine("final seal", "no client sealed promptly; %.1f%% of the honest leaders' batches sealed",
			100*companions.SealedShare))
	}
	for _, site := range companions.Sites {
		lines = append(lines, formatLine(site.Name, "wait %s; %.3f%% served; %.1f%% of the honest leaders for %.1f%% of the pairs",
			site.Wait, 100*site.ServedShare, 100*site.LeaderShare, 100*site.PairShare))
	}
	return lines
}

func (e *expectationCheck) judgeLatency(name string, limit history.Duration, latency Latency) {
	if limit != 0 {
		e.judgeFigure(name, limit, latency.SampleCount, latency.P99Millis <= measure.ConvertToMillis(time.Duration(limit)), "%.1f ms", latency.P99Millis)
	}
}

func (e *expectationCheck) checkCompanions() {
	companions := e.computeCompanions(e.window, e.members)
	e.judgeLatency("max_age_p99", e.MaxAgeP99, companions.Age)
	e.judgeLatency("max_seal_p99", e.MaxSealP99, companions.SlotToSeal)
	if limit := e.MinSealedShare; limit != 0 {
		e.judgeFigure("min_sealed_share", limit, companions.DecidedBatchCount, companions.SealedShare >= limit, "%.5f", companions.SealedShare)
	}
	var slowest Latency
	leaderCount := 0
	for _, site := range companions.Sites {
		if leaderCount += site.LeaderCount; site.Wait.SampleCount > 0 && site.Wait.P99Millis >= slowest.P99Millis {
			slowest = site.Wait
		}
	}
	e.judgeLatency("max_site_wait_p99", e.MaxSiteWaitP99, slowest)
	if e.HasProportionalLeaders {
		result := e.addResult("proportional_leaders", true)
		for _, site := range companions.Sites {
			result.Note = fmt.Sprintf("%d honest leaders", leaderCount)
			result.judgeCase(isPlausible(leaderCount-site.LeaderCount, leaderCount, 1-site.PairShare),
				"site=%s led %d of %d batches, expected a share near %.3f", site.Name, site.LeaderCount, leaderCount, site.PairShare)
		}
	}
}
