// Package explain defines a node's unsigned trace of one batch, and combines the traces of several nodes
// into an explanation of why that batch was late. See journal/decisions/late-batch-traces.md.
package explain

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// Step is an event of a round at one node.
type Step string

// The steps. A vote's time is when it was synced to the vote log, and a certificate's when it was verified.
const (
	StepAnchor             Step = "anchor"
	StepProposal           Step = "proposal"
	StepPrepareVote        Step = "prepare_vote"
	StepPrepareCertificate Step = "prepare_certificate"
	StepCommitVote         Step = "commit_vote"
	StepCommitCertificate  Step = "commit_certificate"
	StepDelivery           Step = "delivery"
	StepSkipVote           Step = "skip_vote"
	StepSkipCertificate    Step = "skip_certificate"
)

var orderedSteps = []Step{
	StepAnchor, StepProposal, StepPrepareVote, StepPrepareCertificate, StepCommitVote, StepCommitCertificate, StepDelivery, StepSkipVote, StepSkipCertificate,
}

// Cause is why a node counts a member as missing.
type Cause string

// The causes, which causeDescriptions defines.
const (
	CauseUnlinked     Cause = "unlinked"
	CauseUnresponsive Cause = "unresponsive"
	CauseImpaired     Cause = "impaired"
	CauseNotVoting    Cause = "not_voting"
	CauseNoAnchor     Cause = "no_anchor"
)

// MaxRoundCount bounds the rounds of a [Trace]. A longer one keeps its first and last rounds.
const MaxRoundCount = 64

// Trace is what one node saw of one batch. Its durations are milliseconds from DueUnixMillis, by that node's wall clock.
type Trace struct {
	Batch  uint64            `json:"batch"`
	Member protocol.MemberID `json:"member"`
	// DueUnixMillis is the start of the slot after that of the previous batch.
	DueUnixMillis int64 `json:"due_unix_ms"`
	// WaitMillis lasts until the delivery, or until the trace was taken if IsDelivered is false.
	WaitMillis  int64 `json:"wait_ms"`
	IsDelivered bool  `json:"delivered"`
	// PausedMillis is how long the node's own process did not run.
	PausedMillis int64                         `json:"paused_ms"`
	Rounds       []*Round                      `json:"rounds"`
	Missing      map[Cause][]protocol.MemberID `json:"missing,omitempty"`
}

// Round is one attempt to certify the batch.
type Round struct {
	Round       uint64            `json:"round"`
	Coordinator protocol.MemberID `json:"coordinator"`
	// LeaderlessReason is empty unless the node reported the round as leaderless.
	LeaderlessReason string         `json:"leaderless_reason"`
	StepMillis       map[Step]int64 `json:"steps_ms"`
}

// reasonPattern keeps a node's control characters from a terminal.
var reasonPattern = regexp.MustCompile(`^[a-z_]{0,40}$`)

// maxOffsetMillis, about 280 years, keeps differences of times from overflowing.
const maxOffsetMillis = 1 << 43

// ParseTrace decodes an untrusted trace of batch. It ignores unknown fields, steps and causes.
func ParseTrace(data []byte, batch uint64) (*Trace, error) {
	var trace Trace
	if err := json.Unmarshal(data, &trace); err != nil {
		return nil, err
	}
	if trace.Batch != batch || len(trace.Rounds) > MaxRoundCount {
		return nil, fmt.Errorf("batch=%d roundCount=%d, expected batch %d and at most %d rounds", trace.Batch, len(trace.Rounds), batch, MaxRoundCount)
	}
	for index, round := range trace.Rounds {
		if round == nil || index > 0 && round.Round <= trace.Rounds[index-1].Round || !reasonPattern.MatchString(round.LeaderlessReason) {
			return nil, fmt.Errorf("rounds[%d] is invalid, expected ascending rounds with a snake_case leaderless_reason", index)
		}
		for step, offset := range round.StepMillis {
			if offset < -maxOffsetMillis || offset > maxOffsetMillis {
				return nil, fmt.Errorf("rounds[%d].steps_ms[%.40q]=%d, expected a magnitude of at most %d", index, step, offset, int64(maxOffsetMillis))
			}
		}
	}
	return &trace, nil
}

// ComputeLateThreshold returns the longest wait, in milliseconds, of a batch that is not late.
func ComputeLateThreshold(parameters protocol.Parameters) int64 {
	return min(parameters.GetPeriod(), max(parameters.GetPeriod()/4, parameters.GetMaxRoundTrip())).Milliseconds()
}

// IsLate reports whether the batch exceeded [ComputeLateThreshold] or took several rounds.
func (trace *Trace) IsLate(parameters protocol.Parameters) bool {
	return trace.WaitMillis > ComputeLateThreshold(parameters) || len(trace.Rounds) > 1
}

// LateStep is the step for which a node waited longest.
type LateStep struct {
	Round          uint64            `json:"round"`
	Coordinator    protocol.MemberID `json:"coordinator"`
	Step           Step              `json:"step"`
	DurationMillis int64             `json:"duration_ms"`
}

// findAwaitedStep returns the step after the last one that round had reached before offsetMillis.
func (round *Round) findAwaitedStep(offsetMillis int64) Step {
	awaited := StepProposal
	for index, step := range orderedSteps[:len(orderedSteps)-1] {
		if reachedAt, isReached := round.StepMillis[step]; isReached && reachedAt < offsetMillis && step != StepDelivery {
			awaited = orderedSteps[index+1]
		}
	}
	return awaited
}

// FindLateStep returns nil for a trace without steps.
func (trace *Trace) FindLateStep(parameters protocol.Parameters) (longest *LateStep) {
	type event struct {
		round        *Round
		step         Step
		offsetMillis int64
	}
	var events []event
	for index, round := range trace.Rounds {
		for _, step := range orderedSteps {
			offset, isReached := round.StepMillis[step]
			// These end the wait for a step that did not come.
			if step == StepSkipVote || step == StepSkipCertificate {
				step = round.findAwaitedStep(offset)
			}
			// The anchor for a retry is sent ahead, so nothing waits for it.
			if isReached && (step != StepAnchor || index == 0) {
				events = append(events, event{round, step, offset})
			}
		}
	}
	if len(events) > 0 && !trace.IsDelivered {
		last := events[len(events)-1].round
		events = append(events, event{last, last.findAwaitedStep(trace.WaitMillis), trace.WaitMillis})
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.offsetMillis, b.offsetMillis) })
	previous := event{offsetMillis: -int64(parameters.RoundLeadMillis)}
	for _, current := range events {
		awaited, startMillis := current, previous.offsetMillis
		if previous.step == StepCommitVote && current.round != previous.round {
			awaited.round, awaited.step = previous.round, StepCommitCertificate
		}
		// Commit votes are withheld until the slot starts.
		if awaited.step == StepCommitCertificate {
			startMillis = max(startMillis, 0)
		}
		if duration := current.offsetMillis - startMillis; longest == nil || duration > longest.DurationMillis {
			longest = &LateStep{awaited.round.Round, awaited.round.Coordinator, awaited.step, duration}
		}
		previous = current
	}
	return longest
}
