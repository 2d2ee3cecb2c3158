package history

import (
	"fmt"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// Expectation holds a scenario's limits for one window of the run. A field that is absent is not checked.
type Expectation struct {
	// From and To are offsets from Run.Start. To defaults to the end of the run.
	From Duration `json:"from,omitempty"`
	To   Duration `json:"to,omitempty"`
	// Members restricts the limits on waits, reasons and refusals. The default is all honest members.
	Members []protocol.MemberID `json:"members,omitempty"`

	// MinServedShare is the least share of (slot, member) pairs that are served within the slot.
	MinServedShare float64 `json:"min_served_share,omitempty"`
	// MaxMissedSlots limits the slots that contain no batch's certified time.
	MaxMissedSlots *int     `json:"max_missed_slots,omitempty"`
	MaxWaitP99     Duration `json:"max_wait_p99,omitempty"`
	MaxWait        Duration `json:"max_wait,omitempty"`
	// MinBatchShare is the least share of the slots that contain a batch's certified time.
	MinBatchShare float64 `json:"min_batch_share,omitempty"`
	// MaxGap limits the time in which one member delivers no certificate.
	MaxGap Duration `json:"max_gap,omitempty"`
	// MinHonestServedShare is like MinServedShare, for the slots in which no Byzantine coordinator had a part.
	MinHonestServedShare float64 `json:"min_served_share_under_honest,omitempty"`
	// MaxCoordinatorCost limits the length of the late slots for each Byzantine coordinator.
	MaxCoordinatorCost Duration `json:"max_coordinator_cost,omitempty"`
	// MaxWaitP99Ratio limits the p99 wait relative to that of the window from QuietFrom to QuietTo.
	MaxWaitP99Ratio float64  `json:"max_wait_p99_ratio,omitempty"`
	QuietFrom       Duration `json:"quiet_from,omitempty"`
	QuietTo         Duration `json:"quiet_to,omitempty"`
	// MaxFloorRatio limits the p99 wait relative to the p99 of the floor.
	MaxFloorRatio float64 `json:"max_floor_ratio,omitempty"`
	// MaxCatchUp limits the time from each heal, restart or resumption in the window until each
	// member that it made available delivers a certificate of that slot or a later one.
	MaxCatchUp Duration `json:"max_catch_up,omitempty"`
	// MaxTimeToVote limits the time from each start of a stopped member in the window until it sends a new vote.
	MaxTimeToVote Duration `json:"max_time_to_vote,omitempty"`
	// MaxRecoveryPairCount limits the pairs that are left out between the end of an outage and the member's next current certificate.
	MaxRecoveryPairCount *int `json:"max_recovery_pairs,omitempty"`
	// These limit the p99 wait of each site, of each member, and of the slots in which no Byzantine coordinator had a part.
	MaxSiteWaitP99   Duration `json:"max_site_wait_p99,omitempty"`
	MaxMemberWaitP99 Duration `json:"max_member_wait_p99,omitempty"`
	MaxHonestWaitP99 Duration `json:"max_wait_p99_under_honest,omitempty"`
	// MaxAgeP99 limits the time from a certified time to its delivery, and MaxSealP99 that from a slot to the finality of its prompt seal.
	MaxAgeP99  Duration `json:"max_age_p99,omitempty"`
	MaxSealP99 Duration `json:"max_seal_p99,omitempty"`
	// MinSealedShare is the least share of the honest leaders' batches that are not void.
	MinSealedShare float64 `json:"min_sealed_share,omitempty"`
	// HasProportionalLeaders requires that no site leads fewer batches than chance explains.
	HasProportionalLeaders bool `json:"proportional_leaders,omitempty"`

	// LeaderlessReason must be reported by some member in the window, in an event or in its status.
	LeaderlessReason string `json:"leaderless_reason,omitempty"`
	// HaltedReason must be the status of each of Members at some time in the window.
	HaltedReason string `json:"halted_reason,omitempty"`

	// MaxRequestP99 limits the latency of the time and stamp requests that got a receipt.
	MaxRequestP99 Duration `json:"max_request_p99,omitempty"`
	// MinReceiptShare is the least share of the time and stamp requests that get a receipt.
	MinReceiptShare float64 `json:"min_receipt_share,omitempty"`
	// MaxOverloadP99 limits the latency of the refusals for overload.
	MaxOverloadP99 Duration `json:"max_overload_p99,omitempty"`
	// MaxRefusalP99 limits the latency of all refusals of time and stamp requests.
	MaxRefusalP99 Duration `json:"max_refusal_p99,omitempty"`
	// MaxRefusalRun limits how long an available member refuses all time and stamp requests.
	MaxRefusalRun Duration `json:"max_refusal_run,omitempty"`
	// MaxRefusalCount limits the requests in the runs of refusals that Members have in the window.
	MaxRefusalCount *int `json:"max_refusal_count,omitempty"`

	// MinAccusedCount is the least number of members that each of Members holds proofs against at the window's end.
	MinAccusedCount int `json:"min_accused_count,omitempty"`
	// MinConvictedCount is the least number of members that a header has convicted by the window's end.
	MinConvictedCount int `json:"min_convicted_count,omitempty"`

	// MaxCoreShare limits the mean CPU use of each of Members, as a share of one core.
	MaxCoreShare float64 `json:"max_core_share,omitempty"`
	// MaxFramesPerSlot and MaxSyncsPerSlot limit the mean of each of Members over the whole run.
	MaxFramesPerSlot float64 `json:"max_frames_per_slot,omitempty"`
	MaxSyncsPerSlot  float64 `json:"max_syncs_per_slot,omitempty"`
	// MaxResidentMegabytes limits the peak memory of each of Members.
	MaxResidentMegabytes int `json:"max_rss_mb,omitempty"`

	EntryLimits
}

// Validate returns nil if the windows lie within a run of runDuration and the shares are at most 1.
func (expectation *Expectation) Validate(runDuration Duration) error {
	shares := []float64{expectation.MinServedShare, expectation.MinHonestServedShare, expectation.MinBatchShare, expectation.MinReceiptShare, expectation.MinSealedShare}
	shares = append(shares, expectation.MinDeliveredShare)
	switch {
	case expectation.From < 0 || expectation.From >= expectation.GetEnd(runDuration) || expectation.To > runDuration:
		return fmt.Errorf("expectation from=%s to=%s, expected a window within the run's duration=%s", expectation.From, expectation.To, runDuration)
	case expectation.MaxWaitP99Ratio != 0 && (expectation.QuietFrom < 0 || expectation.QuietFrom >= expectation.QuietTo || expectation.QuietTo > runDuration):
		return fmt.Errorf("expectation quiet_from=%s quiet_to=%s, expected a window within the run's duration=%s",
			expectation.QuietFrom, expectation.QuietTo, runDuration)
	case expectation.MaxFloorRatio < 0:
		return fmt.Errorf("expectation max_floor_ratio=%g, expected a positive ratio", expectation.MaxFloorRatio)
	case slices.Min(shares) < 0 || slices.Max(shares) > 1:
		return fmt.Errorf("expectation has the minimum shares %v, expected 0 to 1", shares)
	}
	return nil
}

// HasProgressLimit reports whether the expectation limits the waits or slots of all honest members.
func (expectation *Expectation) HasProgressLimit() bool {
	return len(expectation.Members) == 0 && (expectation.MaxMissedSlots != nil ||
		max(expectation.MinServedShare, expectation.MinHonestServedShare, expectation.MinBatchShare) > 0 ||
		max(expectation.MaxWaitP99, expectation.MaxWait, expectation.MaxGap) > 0)
}

// GetEnd returns the offset at which the window ends in a run of runDuration.
func (expectation *Expectation) GetEnd(runDuration Duration) Duration {
	if expectation.To == 0 {
		return runDuration
	}
	return expectation.To
}
