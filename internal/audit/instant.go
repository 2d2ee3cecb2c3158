package audit

import (
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// Instant is what a bundle proves about one point in time.
type Instant struct {
	Time string `json:"time"`
	// LatestBatch is the last batch with a time of at most Time, and LatestTime that batch's time.
	LatestBatch uint64 `json:"latest_batch"`
	LatestTime  string `json:"latest_time"`
	// SlotBatch is the batch of the slot that contains Time, or nil if that slot has none.
	SlotBatch *uint64 `json:"slot_batch"`
	// Gap is nil if SlotBatch is LatestBatch.
	Gap             *Gap          `json:"gap"`
	AuthenticatedBy Authenticator `json:"authenticated_by"`
}

// Gap is the proof that no batch lies between two times: the header of NextBatch names ParentHash as its parent.
type Gap struct {
	NextBatch      uint64        `json:"next_batch"`
	NextRound      uint64        `json:"next_round"`
	NextTime       string        `json:"next_time"`
	NextHeaderHash protocol.Hash `json:"next_header_hash"`
	ParentHash     protocol.Hash `json:"parent_hash"`
	// LeaderlessRoundCount counts the leaderless rounds directly before NextRound.
	LeaderlessRoundCount uint64 `json:"leaderless_round_count"`
}

// checkInstant decides the manifest's instant once the first header's successor is
// known. next is the header after a.previous, or nil at the end of the bundle.
func (a *auditor) checkInstant(next *protocol.Header) error {
	report, latest := a.report, a.previous
	if report.InstantUnixMillis == nil || report.LatestBatch != report.FirstBatch {
		return nil
	}
	instantUnixMillis := *report.InstantUnixMillis
	instant := &Instant{Time: document.FormatTime(instantUnixMillis), LatestBatch: latest.Batch, LatestTime: document.FormatTime(latest.TimeUnixMillis)}
	isInLaterSlot := false
	isLast, err := a.trust.IsLastAt(latest, instantUnixMillis, func() (*protocol.Header, error) {
		if isInLaterSlot = true; next == nil || next.Batch != latest.Batch+1 {
			return nil, fmt.Errorf("batch %d is missing, so it could be the latest batch at %s", latest.Batch+1, instant.Time)
		}
		return next, nil
	})
	if err != nil {
		return err
	}
	if !isLast {
		return fmt.Errorf("batch %d with time %s was not the latest batch at %s", latest.Batch, instant.LatestTime, instant.Time)
	}
	if report.Instant = instant; !isInLaterSlot {
		instant.SlotBatch = new(latest.Batch)
		return nil
	}
	instant.Gap = &Gap{
		NextBatch: next.Batch, NextRound: next.Round, NextTime: document.FormatTime(next.TimeUnixMillis),
		NextHeaderHash: next.ComputeHash(), ParentHash: next.ParentHash, LeaderlessRoundCount: next.Round - next.ParentRound - 1,
	}
	if !report.containsBatch(next.Batch) {
		report.LeaderlessRoundCount += instant.Gap.LeaderlessRoundCount
	}
	verifier, err := a.trust.FindVerifier(next.MemberSetHash)
	if err == nil && verifier.ComputeSlotStart(next.TimeUnixMillis) <= instantUnixMillis {
		instant.SlotBatch = new(next.Batch)
	}
	return err
}

func (instant *Instant) describeSlot() string {
	gap := instant.Gap
	text := fmt.Sprintf("batch %d was the latest at %s", instant.LatestBatch, instant.Time)
	switch {
	case gap == nil:
		return text
	case instant.SlotBatch != nil:
		text += fmt.Sprintf(", but that slot belongs to batch %d, which followed at %s", gap.NextBatch, gap.NextTime)
	default:
		text = fmt.Sprintf("the slot of %s had no batch and no leader: it lies between batch %d at %s and batch %d at %s, whose header %s names the former as its parent",
			instant.Time, instant.LatestBatch, instant.LatestTime, gap.NextBatch, gap.NextTime, gap.NextHeaderHash)
	}
	if gap.LeaderlessRoundCount > 0 {
		text += "; " + describeLeaderlessRounds(gap.NextRound, gap.LeaderlessRoundCount)
	}
	return text
}
