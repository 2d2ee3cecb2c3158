package failover

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/signer/remote"
)

const (
	// A quick survey begins after quickStallPeriodCount periods without a round, and at least minQuickStallDuration.
	quickStallPeriodCount = 2
	minQuickStallDuration = time.Second
	quickQueryInterval    = time.Millisecond
	// A query takes two round trips. Its timeout is quickRoundTripCount declared ones, and at least minQuickQueryTimeout.
	quickRoundTripCount  = 3
	minQuickQueryTimeout = 600 * time.Millisecond
	// minQuickSurveyInterval bounds the load that a run of short stalls causes.
	minQuickSurveyInterval = 10 * time.Second
)

// takeQuickSurvey reports, at most once in a stall, that a quick survey is due. All nodes of a member see the same progress, and so start theirs together.
func (survey *reachSurvey) takeQuickSurvey(now time.Time) bool {
	dueAt := survey.progressAt.Add(max(minQuickStallDuration, quickStallPeriodCount*core.GetPeriod(survey.trust)))
	if now.Before(dueAt) || dueAt.Sub(survey.quickSurveyAt) < minQuickSurveyInterval {
		return false
	}
	survey.quickSurveyAt = dueAt
	return true
}

// measureQuickReach queries every known node almost at once. It waits neither for the links' answers nor for a dial timeout.
func (survey *reachSurvey) measureQuickReach(ctx context.Context, status remote.Status) remote.Reach {
	set := survey.trust.GetLatestVerifier().MemberSet
	timeout := max(minQuickQueryTimeout, quickRoundTripCount*time.Duration(set.Parameters.MaxRoundTripMillis)*time.Millisecond)
	targets := survey.listTargets(set, nil, readRelayedAddresses(status.Session, set))
	var queries sync.WaitGroup
	for _, index := range rand.Perm(len(targets)) {
		queries.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			_ = survey.queryTarget(ctx, &targets[index]) // A failed query leaves its target without an answer.
		})
		channels.WaitForDelay(ctx, quickQueryInterval)
	}
	queries.Wait()
	reach := survey.computeReach(status, nil, targets)
	reach.IsQuick = true
	return reach
}
