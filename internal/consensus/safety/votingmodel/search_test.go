package votingmodel

import (
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/slowtest"
)

var roundCount = flag.Int("rounds", 3, "number of rounds of each search, from 3 to 7; 4 takes minutes and several GB")

// search is one breadth-first search.
type search struct {
	rules
	roundCount int
	visited    map[state]struct{}
	pending    []state
	// highestBatch and pipelinedCount show that the search reaches long chains, and prepared children of uncommitted headers.
	highestBatch, pipelinedCount int
}

func (x *search) addState(s state) {
	s = normalizeState(s)
	if _, isVisited := x.visited[s]; !isVisited {
		x.visited[s], x.pending = struct{}{}, append(x.pending, s)
	}
}

func (x *search) recordCoverage(s *state) {
	for round, r := range s.rounds {
		if s.hasCertificate(round, kindCommit) {
			x.highestBatch = max(x.highestBatch, s.getBatch(r.prepared))
		}
		if r.prepared != 0 && !s.isCommitted(s.getParent(r.prepared)) {
			x.pipelinedCount++
		}
	}
}

// runSearch visits states until isFound holds for a violation, and returns that, or "".
func runSearch(t *testing.T, selected rules, isFound func(violation) bool) (*search, violation) {
	require.True(t, 3 <= *roundCount && *roundCount <= maxRoundCount, "-rounds=%d, expected 3 to %d", *roundCount, maxRoundCount)
	x := &search{rules: selected, roundCount: *roundCount, visited: make(map[state]struct{})}
	x.addState(state{})
	for len(x.pending) > 0 {
		s := x.pending[0]
		x.pending = x.pending[1:]
		violations := x.listViolations(&s)
		if index := slices.IndexFunc(violations, isFound); index >= 0 {
			t.Logf("stateCount=%d: %s: %+v", len(x.visited), violations[index], s)
			return x, violations[index]
		}
		x.recordCoverage(&s)
		x.addSuccessors(s)
	}
	t.Logf("roundCount=%d stateCount=%d highestBatch=%d pipelinedCount=%d", x.roundCount, len(x.visited), x.highestBatch, x.pipelinedCount)
	return x, ""
}

// buildRules returns the pipelined rules after edit, with the product's horizon and reservations.
func buildRules(edit func(*rules)) rules {
	selected := rules{isPipelined: true, horizonMargin: 1, reservedRoundCount: int(restart.CountReservedRounds(memberCount))}
	edit(&selected)
	return selected
}

var abstentionThreshold = protocol.ComputeQuorumSize(memberCount) + 1

func TestRulesKeepEveryInvariant(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, edit := range map[string]func(*rules){
		"unpipelined":          func(r *rules) { r.isPipelined = false },
		"pipelined":            func(*rules) {},
		"abstentions":          func(r *rules) { r.abstentionThreshold = abstentionThreshold },
		"handover":             func(r *rules) { r.abstentionThreshold, r.handoverBatch = abstentionThreshold, 2 },
		"one_reserved_round":   func(r *rules) { r.reservedRoundCount = 1 },
		"ahead_with_more_room": func(r *rules) { r.preparesAhead, r.horizonMargin, r.reservedRoundCount = true, 2, 2 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x, actual := runSearch(t, buildRules(edit), func(violation) bool { return true })
			require.Empty(t, actual)
			expectedBatch := x.roundCount
			if x.handoverBatch != 0 {
				expectedBatch = x.handoverBatch
			}
			require.Equal(t, expectedBatch, x.highestBatch)
			require.Equal(t, x.isPipelined, x.pipelinedCount > 0)
		})
	}
}

func TestEachOmittedRuleIsFound(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*rules)
		expected violation
	}{
		"no_deferral":               {func(r *rules) { r.omitsDeferral = true }, violationDeadlock},
		"no_deferral_of_commit":     {func(r *rules) { r.omitsDeferral = true }, violationUncertifiedParent},
		"deferral_in_current_round": {func(r *rules) { r.defersOnlyInCurrentRound = true }, violationDeadlock},
		"head_not_logged":           {func(r *rules) { r.omitsHeadFromCommitRecord = true }, violationDeadlock},
		"child_of_any_prepared":     {func(r *rules) { r.extendsAnyPrepared = true }, violationFork},
		"child_of_handover":         {func(r *rules) { r.extendsHandover, r.handoverBatch = true, 2 }, violationDeadlock},
		"abstention_by_quorum":      {func(r *rules) { r.abstentionThreshold = abstentionThreshold - 1 }, violationFork},
		"no_horizon_margin":         {func(r *rules) { r.horizonMargin = 0 }, violationHorizon},
		"no_reserved_round":         {func(r *rules) { r.reservedRoundCount = 0 }, violationDeadlock},
		"ahead_with_same_horizon":   {func(r *rules) { r.preparesAhead = true }, violationHorizon},
		"ahead_with_one_reserved":   {func(r *rules) { r.preparesAhead, r.reservedRoundCount = true, 1 }, violationUnreserved},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, actual := runSearch(t, buildRules(test.edit), func(found violation) bool { return found == test.expected })
			require.Equal(t, test.expected, actual)
		})
	}
}
