package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

var stepDescriptions = map[Step]string{
	StepAnchor:             "the round opened late, after a late previous batch or on a paused or busy node",
	StepProposal:           "the coordinator was slow or down, or lacked a quorum of anchors",
	StepPrepareVote:        "the node refused or audited the proposal, or its vote log or signer was slow",
	StepPrepareCertificate: "a quorum's prepare votes did not arrive in time",
	StepCommitVote:         "the node's vote log or signer was slow",
	StepCommitCertificate:  "a quorum's commit votes did not arrive in time, or the header was dated into a later slot",
	StepDelivery:           "the node's archive was slow to sync",
	StepSkipCertificate:    "a quorum's votes to end the round did not arrive in time",
}

var causeDescriptions = map[Cause]string{
	CauseUnlinked:     "had no link",
	CauseUnresponsive: "did not answer during the stall",
	CauseImpaired:     "reported a fault of their own, such as a slow disk or a wrong clock",
	CauseNotVoting:    "had a link but did not vote",
	CauseNoAnchor:     "sent the coordinator no anchor",
}

// Line is one statement of an explanation, as the command and the status page show it.
type Line struct {
	Label string `json:"label"`
	Text  string `json:"text"`
}

// Summary is an entry of a node's list of late batches.
type Summary struct {
	Batch         uint64    `json:"batch"`
	DueUnixMillis int64     `json:"due_unix_ms"`
	WaitMillis    int64     `json:"wait_ms"`
	IsDelivered   bool      `json:"delivered"`
	LateStep      *LateStep `json:"late_step,omitempty"`
}

func (explanation *Explanation) formatMember(id protocol.MemberID) string {
	return fmt.Sprintf("%q (%d)", explanation.Names[id], id)
}

// ListLines returns the explanation as text.
func (explanation *Explanation) ListLines() []Line {
	outcome, wait, stepLabel := "not certified so far", "unknown: no node has a trace", "longest step"
	if explanation.TraceCount > 0 {
		wait = fmt.Sprintf("unknown: only %d of %d nodes have a trace", explanation.TraceCount, explanation.NodeCount)
	}
	if explanation.IsCertified {
		outcome = "on time"
	}
	if explanation.IsLate {
		if stepLabel = "late step"; explanation.IsCertified {
			outcome = fmt.Sprintf("late; empty slots before it: %d, leaderless rounds: %d", explanation.MissedSlotCount, explanation.LeaderlessRoundCount)
		}
	} else if explanation.IsCertified && explanation.WaitMillis == nil {
		outcome = "certified for that slot in its first round"
	}
	if explanation.WaitMillis != nil {
		wait = fmt.Sprintf("%d ms (late above %d ms)", *explanation.WaitMillis, ComputeLateThreshold(explanation.subject.Verifier.MemberSet.Parameters))
	}
	if explanation.Batch == 1 && explanation.IsCertified {
		outcome = "the first batch, which waited for the members to start"
	}
	lines := []Line{{"batch", fmt.Sprintf("%d, due at %s: %s", explanation.Batch, document.FormatTime(explanation.DueUnixMillis), outcome)}, {"wait", wait}}
	if late := explanation.LateStep; late != nil && explanation.Batch > 1 {
		text := fmt.Sprintf("%s of round %d, %d ms", late.Step, late.Round, late.DurationMillis)
		if explanation.IsLate && explanation.restsOnPausedNodes && 2*explanation.PausedMillis >= min(late.DurationMillis, *explanation.WaitMillis) {
			text += ": the nodes asked did not run, so their traces show no other cause"
		} else if explanation.IsLate {
			text += ": " + stepDescriptions[late.Step]
		}
		lines = append(lines, Line{stepLabel, text})
	}
	for _, round := range explanation.Rounds {
		lines = append(lines, Line{fmt.Sprintf("round %d", round.Round), explanation.describeRound(round)})
	}
	if explanation.PausedNodeCount > 0 {
		lines = append(lines, Line{"paused", fmt.Sprintf("%d of the nodes asked did not run for about %d ms", explanation.PausedNodeCount, explanation.PausedMillis)})
	}
	return append(lines, explanation.describeMissing()...)
}

func (explanation *Explanation) describeRound(round *Round) string {
	text := "coordinator " + explanation.formatMember(round.Coordinator)
	if certificate := explanation.subject.Certificate; round.LeaderlessReason != "" && certificate != nil && certificate.Header.Round == round.Round {
		text += ", certified after a wait beyond its slot (" + round.LeaderlessReason + ")"
	} else if round.LeaderlessReason != "" {
		text += ", reported leaderless (" + round.LeaderlessReason + ")"
	}
	var steps []string
	for _, step := range slices.SortedStableFunc(slices.Values(orderedSteps), func(a, b Step) int { return cmp.Compare(round.StepMillis[a], round.StepMillis[b]) }) {
		if offset, isReached := round.StepMillis[step]; isReached {
			steps = append(steps, fmt.Sprintf("%s %d", step, offset))
		}
	}
	if len(steps) == 0 {
		return text
	}
	return text + ": " + strings.Join(steps, ", ") + " ms"
}

// describeMissing has one line for each cause, first for the confirmed entries and then for the others.
func (explanation *Explanation) describeMissing() (lines []Line) {
	confirmedCount := 0
	for _, label := range []string{"missing", "unconfirmed"} {
		for _, cause := range []Cause{CauseUnlinked, CauseUnresponsive, CauseImpaired, CauseNotVoting, CauseNoAnchor} {
			var names []string
			witnessCount := explanation.TraceCount
			for _, entry := range explanation.Missing {
				if entry.Cause == cause && entry.IsConfirmed == (label == "missing") {
					names, witnessCount = append(names, explanation.formatMember(entry.Member)), min(witnessCount, entry.WitnessCount)
				}
			}
			if label == "missing" {
				confirmedCount += len(names)
			}
			text := fmt.Sprintf("%d %s", len(names), causeDescriptions[cause])
			if explanation.NodeCount > 1 {
				text += fmt.Sprintf(", according to at least %d of %d nodes", witnessCount, explanation.NodeCount)
			}
			if len(names) > 0 {
				lines = append(lines, Line{label, text + ": " + strings.Join(names, ", ")})
			}
		}
	}
	if verifier := explanation.subject.Verifier; verifier.GetMemberCount()-confirmedCount < verifier.QuorumSize {
		lines = append(lines, Line{"quorum", fmt.Sprintf("lost: %d of %d members were missing, and a certificate needs %d", confirmedCount, verifier.GetMemberCount(), verifier.QuorumSize)})
	}
	if len(lines) == 0 && explanation.TraceCount > 0 && explanation.IsLate {
		return []Line{{"missing", "none reported"}}
	}
	return lines
}
