package health

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/consensus"
)

// describeStatus returns the state, the reason and the set flags of c.
func describeStatus(c *conditions) string {
	status := c.computeStatus()
	var flags []string
	for name, isSet := range map[string]bool{
		"votes": c.canVote(), "current": status.IsCurrent(), "detached": status.IsDetached, "forked": status.IsForked,
		"leaderless=" + status.LeaderlessReason: status.LeaderlessReason != "",
	} {
		if isSet {
			flags = append(flags, name)
		}
	}
	slices.Sort(flags)
	return fmt.Sprintf("%s/%s %v", status.State, status.Reason, flags)
}

func TestStatusFollowsConditions(t *testing.T) {
	setEngine := func(state consensus.State, reason consensus.Reason) func(*conditions) {
		return func(c *conditions) {
			c.State, c.Reason, c.IsCatchingUp = state, reason, state == consensus.StateRecovering
		}
	}
	edits := map[string]func(*conditions){
		"fork":        setEngine(consensus.StateHalted, consensus.ReasonFork),
		"removed":     setEngine(consensus.StateRecovering, consensus.ReasonNotMember),
		"standby":     setEngine(consensus.StateRecovering, consensus.ReasonStandby),
		"restarted":   setEngine(consensus.StateRecovering, consensus.ReasonCatchingUp),
		"not_started": setEngine(consensus.StateStalled, consensus.ReasonNotStarted),
		"timed_out": func(c *conditions) {
			c.State, c.Reason, c.LeaderlessReason = consensus.StateStalled, "network_delay", "network_delay"
		},
		"idle":               func(c *conditions) { c.freshness.IsStale, c.freshness.IsIdle = true, true },
		"7_late_batches":     func(c *conditions) { c.freshness.IsStale, c.lastTimelyBatch = true, 93 },
		"8_late_batches":     func(c *conditions) { c.freshness.IsStale, c.lastTimelyBatch = true, 92 },
		"isolated":           func(c *conditions) { c.IsIsolated = true },
		"paused":             func(c *conditions) { c.isPaused = true },
		"awaiting_set":       func(c *conditions) { c.IsAwaitingSet = true },
		"undelivered":        func(c *conditions) { c.Batch++ },
		"delivery_behind":    func(c *conditions) { c.Delivery.IsBehind = true },
		"delivery_stuck":     func(c *conditions) { c.Delivery.IsStuck = true },
		"sync_failing":       func(c *conditions) { c.Delivery.IsSyncFailing = true },
		"sync_late":          func(c *conditions) { c.Delivery.IsSyncLate = true },
		"log_full":           func(c *conditions) { c.isVoteLogFull = true },
		"log_slow":           func(c *conditions) { c.isVoteLogSlow = true },
		"clock_wrong":        func(c *conditions) { c.IsClockWrong = true },
		"signer_keys":        func(c *conditions) { c.areSignerKeysMissing = true },
		"signer_clock_wrong": func(c *conditions) { c.isSignerClockWrong = true },
		"signer_clock_step":  func(c *conditions) { c.hasSignerClockStepped = true },
	}
	for names, expected := range map[string]string{
		"":                              "voting/ [current votes]",
		"isolated":                      "voting/ [current votes]",
		"idle":                          "voting/ [leaderless=no_quorum votes]",
		"timed_out":                     "stalled/network_delay [current leaderless=network_delay votes]",
		"timed_out idle isolated":       "stalled/network_delay [leaderless=network_delay votes]",
		"timed_out 8_late_batches":      "stalled/network_delay [votes]",
		"not_started idle":              "stalled/not_started [votes]",
		"idle undelivered awaiting_set": "voting/ [votes]",
		"idle undelivered":              "voting/ [votes]",
		"7_late_batches":                "voting/ [votes]",
		"8_late_batches":                "recovering/catching_up [votes]",
		"paused":                        "recovering/catching_up []",
		"restarted idle":                "recovering/catching_up [leaderless=no_quorum]",
		"restarted awaiting_set":        "recovering/catching_up []",
		"restarted awaiting_set idle":   "recovering/catching_up [detached]",
		"restarted clock_wrong":         "recovering/catching_up []",
		"restarted log_full":            "recovering/vote_log_full []",
		"fork idle paused log_full":     "halted/fork [detached forked]",
		"removed idle signer_keys":      "recovering/not_a_member [detached]",
		"standby log_full":              "recovering/standby []",
		"standby idle":                  "recovering/standby [detached]",
		"delivery_behind":               "recovering/catching_up []",
		"delivery_stuck idle sync_late": "recovering/vote_log_slow [detached]",
		"sync_failing sync_late":        "recovering/vote_log_full [current]",
		"signer_keys log_full":          "recovering/keys_missing [current]",
		"log_full log_slow":             "recovering/vote_log_full [current]",
		"log_slow clock_wrong":          "recovering/vote_log_slow [current]",
		"clock_wrong signer_clock_step": "recovering/clock_offset [current]",
		"signer_clock_wrong":            "recovering/clock_offset [current]",
		"signer_clock_step":             "recovering/clock_step [current]",
	} {
		var c conditions
		c.State, c.Batch, c.Delivery.Batch, c.freshness.Batch, c.lastTimelyBatch = consensus.StateVoting, 100, 100, 100, 100
		for name := range strings.FieldsSeq(names) {
			edits[name](&c)
		}
		assert.Equal(t, expected, describeStatus(&c), names)
	}
}
