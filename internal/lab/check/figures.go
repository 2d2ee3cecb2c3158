package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/lab/entrymeter"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
)

// Figures describes the whole run.
type Figures struct {
	Waits
	Companions
	Floor       Floor       `json:"floor"`
	Phases      Phases      `json:"phases"`
	MemberTime  MemberTime  `json:"member_time"`
	MachineTime MachineTime `json:"machine_time"`
	TimeToVote  Rejoins     `json:"time_to_vote"`
	// ReceiptShare is the share of the time and stamp requests that got a receipt.
	ReceiptShare float64 `json:"receipt_share"`
	// FramesPerSlot counts both directions. The spreads are over honest members.
	FramesPerSlot  measure.Spread                        `json:"frames_per_slot"`
	SyncsPerSlot   measure.Spread                        `json:"syncs_per_slot"`
	Roles          Roles                                 `json:"roles"`
	Requests       map[history.RequestKind]RequestFigure `json:"requests"`
	Usage          Usage                                 `json:"usage"`
	SentFrames     FrameRates                            `json:"sent_frames_per_slot"`
	ReceivedFrames FrameRates                            `json:"received_frames_per_slot"`
	// CatchUpCount heals of a member were followed by a current certificate, the slowest after CatchUpMaxMillis.
	CatchUpCount        int     `json:"catch_up_count"`
	CatchUpMaxMillis    float64 `json:"catch_up_max_ms"`
	RefusalRunMaxMillis float64 `json:"refusal_run_max_ms"`
	// AccusedCount members have a proof against them at some member. ProofDelayMaxMillis runs from
	// a heal, or a conflict after it, until the last proof was fetched; it includes the polling interval.
	AccusedCount        int           `json:"accused_count"`
	ProofDelayMaxMillis float64       `json:"proof_delay_max_ms"`
	SealedBatchCount    int           `json:"sealed_batch_count"`
	Entries             *EntryFigures `json:"entries,omitempty"`
}

// Roles counts what the Byzantine members did in all recorded batches.
type Roles struct {
	BatchCount      int     `json:"batch_count"`
	LiarLeaderCount int     `json:"liar_leader_count"`
	LiarLeaderShare float64 `json:"liar_leader_share"`
	// RoundCount includes LeaderlessRoundCount.
	RoundCount                int `json:"round_count"`
	LeaderlessRoundCount      int `json:"leaderless_round_count"`
	LiarCoordinatorRoundCount int `json:"liar_coordinator_round_count"`
}

// RequestFigure describes the requests of one kind. The latencies, of successful requests and of refusals, run from the intended send time.
type RequestFigure struct {
	Outcomes         map[string]int `json:"outcomes"`
	LatencyP50Millis float64        `json:"latency_p50_ms"`
	LatencyP99Millis float64        `json:"latency_p99_ms"`
	LatencyMaxMillis float64        `json:"latency_max_ms"`
	RefusalP50Millis float64        `json:"refusal_p50_ms"`
	RefusalP99Millis float64        `json:"refusal_p99_ms"`
	RefusalMaxMillis float64        `json:"refusal_max_ms"`
}

// meter computes the figures of a run, and compares them with the scenario's limits.
type meter struct {
	*availability
	evidence *evidenceChecker
	// entries is nil in a run without gateways.
	entries    *entrymeter.Meter
	pairFloors map[pairKey]time.Duration
	// machines is indexed by host.
	machines   map[int]machineSamples
	batchSteps []*batchSteps
}

func newMeter(available *availability, all checkers) *meter {
	c := &meter{availability: available, evidence: all.evidence, entries: all.entries.meter}
	c.pairFloors, c.machines, c.batchSteps = c.computePairFloors(), c.groupMachineSamples(), c.listBatchSteps()
	return c
}

func (c *meter) computeFigures() Figures {
	window, members := c.getWindow(0, c.run.Duration), c.listObservedMembers()
	figures := Figures{Waits: c.computeWaits(window, members), Roles: c.countRoles(), Requests: c.computeRequestFigures()}
	figures.Usage, figures.Companions = c.computeUsage(window, members), c.computeCompanions(window, members)
	figures.FramesPerSlot, figures.SyncsPerSlot = c.computeSlotRates(members, readFrameCount).computeSpread(), c.computeSlotRates(members, readSyncCount).computeSpread()
	figures.Entries = c.computeEntryFigures(window, members)
	figures.Floor, figures.Phases = c.computeFloor(window, members, &figures.Waits), c.computePhases(c.batchSteps)
	figures.MemberTime, figures.MachineTime = c.computeMemberTime(), c.computeMachineTime()
	figures.TimeToVote = c.summarizeRejoins(window, members)
	sums := c.sumTallies(window, receiptKinds...)
	figures.ReceiptShare = computeShare(sums[history.OutcomeOK].CountSamples(), sums.countRequests())
	figures.SentFrames = c.computeFrameRates(func(frames *history.Frames) map[string]uint64 { return frames.Sent })
	figures.ReceivedFrames = c.computeFrameRates(func(frames *history.Frames) map[string]uint64 { return frames.Received })
	for _, entry := range c.listCatchUps(window, members) {
		if !entry.isInterrupted {
			figures.CatchUpCount++
			figures.CatchUpMaxMillis = max(figures.CatchUpMaxMillis, measure.ConvertToMillis(entry.duration))
		}
	}
	run := c.findLongestRefusalRun(window, members)
	figures.RefusalRunMaxMillis = measure.ConvertToMillis(run.end.Sub(run.start))
	isAccused := make(map[protocol.MemberID]bool)
	for key := range c.evidence.proofs {
		isAccused[key.accused] = true
	}
	figures.AccusedCount = len(isAccused)
	for _, delay := range c.evidence.proofDelays {
		figures.ProofDelayMaxMillis = max(figures.ProofDelayMaxMillis, measure.ConvertToMillis(delay.duration))
	}
	for _, header := range c.batches {
		if header.SealDigest != nil {
			figures.SealedBatchCount++
		}
	}
	return figures
}

func (c *meter) countRoles() (roles Roles) {
	for _, header := range c.batches {
		roles.BatchCount++
		if c.isLiar[header.Leader] {
			roles.LiarLeaderCount++
		}
		for _, round := range header.rounds {
			if round.Round > header.Round {
				break
			}
			if roles.RoundCount++; round.IsByzantine {
				roles.LiarCoordinatorRoundCount++
			}
		}
	}
	roles.LeaderlessRoundCount = roles.RoundCount - roles.BatchCount
	roles.LiarLeaderShare = computeShare(roles.LiarLeaderCount, roles.BatchCount)
	return roles
}

func (c *meter) computeRequestFigures() map[history.RequestKind]RequestFigure {
	figures := make(map[history.RequestKind]RequestFigure)
	for _, record := range c.Records {
		if record.Tally == nil || figures[record.Tally.Kind].Outcomes != nil {
			continue
		}
		sums := c.sumTallies(span{0, maxInstant}, record.Tally.Kind)
		getMillis := func(latencies history.Histogram, percent int) float64 {
			return measure.ConvertToMillis(latencies.ComputePercentile(percent))
		}
		successes, refusals := sums[history.OutcomeOK], sums.sumRefusals()
		figure := RequestFigure{
			make(map[string]int), getMillis(successes, 50), getMillis(successes, 99), getMillis(successes, 100),
			getMillis(refusals, 50), getMillis(refusals, 99), getMillis(refusals, 100),
		}
		for outcome, latencies := range sums {
			figure.Outcomes[outcome] = latencies.CountSamples()
		}
		figures[record.Tally.Kind] = figure
	}
	return figures
}

func (f *Figures) formatLines() []string {
	lines := []string{
		formatLine("slots", "%d with %d batches (a batch in %.3f%%); %d missed %v, %d left out", f.SlotCount, f.BatchCount, 100*f.BatchShare, f.MissedSlotCount, f.MissedSlots, f.LeftOutSlotCount),
		formatLine("wait", "p50 %.1f ms, p99 %.1f ms, max %.1f ms; worst member's p99 %.1f ms (member %d); longest gap %.1f ms",
			f.WaitP50Millis, f.WaitP99Millis, f.WaitMaxMillis, f.WorstMemberP99Millis, f.WorstMember, f.LongestGapMillis),
		f.Floor.formatFloorLine(),
		formatLine("served", "%.3f%% within the slot (%d of %d pairs); left out: %d in outages, %d in recovery",
			100*f.ServedShare, f.ServedPairCount, f.PairCount, f.OutagePairCount, f.RecoveryPairCount),
		formatLine("time error", "p50 %.1f ms, max %.1f ms from the honest median at first delivery", f.TimeErrorP50Millis, f.TimeErrorMaxMillis),
		formatLine("roles", "liars led %d of %d batches (%.1f%%) and coordinated %d of %d rounds; %d rounds leaderless; %d batches sealed",
			f.Roles.LiarLeaderCount, f.Roles.BatchCount, 100*f.Roles.LiarLeaderShare, f.Roles.LiarCoordinatorRoundCount, f.Roles.RoundCount, f.Roles.LeaderlessRoundCount, f.SealedBatchCount),
	}
	lines = slices.Concat(lines, f.Companions.formatLines(), f.Phases.formatLines(), f.MemberTime.formatLines(), f.MachineTime.formatLines(),
		f.Attribution.formatLines())
	if len(f.ByzantineTerms) > 0 {
		lines = append(lines, formatLine("honest rounds", "wait %s", f.HonestWait))
	}
	if len(f.Requests[history.RequestTime].Outcomes)+len(f.Requests[history.RequestStamp].Outcomes) > 0 {
		lines = append(lines, formatLine("receipts", "for %.3f%% of the time and stamp requests", 100*f.ReceiptShare))
	}
	if frames, syncs := f.FramesPerSlot, f.SyncsPerSlot; frames.Max+syncs.Max > 0 {
		lines = append(lines, formatLine("per slot", "mean/max over members: %.0f/%.0f frames in and out, %.1f/%.1f syncs", frames.Mean, frames.Max, syncs.Mean, syncs.Max))
	}
	if usage := f.Usage; usage.MemberCount > 0 {
		lines = append(lines, usage.formatLine("honest node"))
	}
	if len(f.SentFrames) > 0 {
		lines = append(lines, formatLine("frames out", "%s", f.SentFrames.formatRates()), formatLine("frames in", "%s", f.ReceivedFrames.formatRates()))
	}
	if f.CatchUpCount > 0 {
		lines = append(lines, formatLine("catch-up", "at most %.1f ms after %d heals of a member", f.CatchUpMaxMillis, f.CatchUpCount))
	}
	lines = append(lines, f.TimeToVote.formatLines()...)
	if f.AccusedCount > 0 {
		lines = append(lines, formatLine("evidence", "%d members accused; last proof %.1f ms after the heal or conflict", f.AccusedCount, f.ProofDelayMaxMillis))
	}
	for _, kind := range slices.Sorted(maps.Keys(f.Requests)) {
		figure := f.Requests[kind]
		var counts []string
		for _, outcome := range slices.Sorted(maps.Keys(figure.Outcomes)) {
			counts = append(counts, fmt.Sprintf("%d %s", figure.Outcomes[outcome], outcome))
		}
		lines = append(lines, formatLine(string(kind), "%s; p50 %.1f ms, p99 %.1f ms", strings.Join(counts, ", "), figure.LatencyP50Millis, figure.LatencyP99Millis))
		if figure.RefusalMaxMillis > 0 {
			lines[len(lines)-1] += fmt.Sprintf("; refusals p50 %.1f ms, p99 %.1f ms, max %.1f ms", figure.RefusalP50Millis, figure.RefusalP99Millis, figure.RefusalMaxMillis)
		}
	}
	if f.RefusalRunMaxMillis > 0 {
		lines = append(lines, formatLine("refusals", "longest run at an available member %s", time.Duration(f.RefusalRunMaxMillis)*time.Millisecond))
	}
	return append(lines, f.Entries.formatLines()...)
}
