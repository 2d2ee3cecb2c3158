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
	// The timeout counts quickTimeoutTickCount ticks, so that a wait for a processor does not pass for the peers' silence.
	quickTimeoutTickCount = 4
	maxQuickAttemptCount  = 3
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
	verifier := survey.trust.GetLatestVerifier()
	set := verifier.MemberSet
	timeout := max(minQuickQueryTimeout, quickRoundTripCount*time.Duration(set.Parameters.MaxRoundTripMillis)*time.Millisecond)
	targets := survey.listTargets(set, nil, readRelayedAddresses(status.Session, set))
	for attempt := 1; ; attempt++ {
		// The unanswered targets come first.
		count := 0
		for index := range targets {
			if targets[index].answer == nil {
				targets[count], targets[index], count = targets[index], targets[count], count+1
			}
		}
		runQuickQueries(ctx, count, timeout, func(ctx context.Context, index int) bool { return survey.queryTarget(ctx, &targets[index]) == nil })
		reach := survey.computeReach(status, nil, targets)
		if reach.IsQuick = true; !needsQuickRetry(status.Role, int(reach.MemberCount), verifier.QuorumSize, attempt) {
			return reach
		}
	}
}

// needsQuickRetry is true for a standby that lacks at most a tenth of a quorum. Among hundreds of nodes, one is often
// between two roles or sessions. A wider rule would let a heal during the retry move the lease.
func needsQuickRetry(role remote.Role, memberCount, quorumSize, attempt int) bool {
	return role == remote.RoleStandby && attempt < maxQuickAttemptCount && memberCount < quorumSize && 10*memberCount >= 9*quorumSize
}

// runQuickQueries calls query for each index below count, in random order, and returns after all calls have. It cancels them timeout after
// the latest start or answer, because a busy node is still reading answers at any fixed deadline. transport.SendQuery bounds each call.
func runQuickQueries(ctx context.Context, count int, timeout time.Duration, query func(ctx context.Context, index int) (isAnswered bool)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var queries sync.WaitGroup
	answered, startedAt := make(chan struct{}, 1), time.Now()
	for position, index := range rand.Perm(count) {
		// A late wake-up starts all queries that are due.
		if delay := time.Until(startedAt.Add(time.Duration(position) * quickQueryInterval)); delay > 0 {
			channels.WaitForDelay(ctx, delay)
		}
		queries.Go(func() {
			if query(ctx, index) {
				channels.SendSignal(answered)
			}
		})
	}
	go func() {
		defer cancel()
		for tickCount := 0; tickCount < quickTimeoutTickCount; {
			select {
			case <-answered:
				tickCount = 0
			case <-time.After(timeout / quickTimeoutTickCount):
				tickCount++
			case <-ctx.Done():
				return
			}
		}
	}()
	queries.Wait()
}
