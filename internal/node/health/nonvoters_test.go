package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestOverviewRefreshesOutdatedReportsOfNonvoters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		survey, startedAt := newLinkedSurvey(4, protocol.GetDefaultParameters(), nil), time.Now()
		survey.clock.ReadBootClock = func() time.Duration { return time.Since(startedAt) }
		survey.buildReport = func() wire.HealthReport { return wire.HealthReport{CanVote: true} }
		survey.isVoteMissing = func(protocol.MemberID) bool { return false }
		// A member without an entry in canVoteByID does not answer.
		listNonvoters := func(canVoteByID map[protocol.MemberID]bool) ([]protocol.MemberID, time.Duration) {
			calledAt := time.Now()
			time.AfterFunc(roundTrip, func() {
				for id, canVote := range canVoteByID {
					survey.recordReport(id, &wire.HealthReport{CanVote: canVote}, wire.Progress{Round: uint64(survey.clock.ReadMonotonic())})
				}
			})
			return survey.ListNonvoters(), time.Since(calledAt)
		}
		listNonvoters(map[protocol.MemberID]bool{1: false, 2: false, 3: false})
		time.Sleep(20 * time.Second)
		ids, duration := listNonvoters(map[protocol.MemberID]bool{1: true, 2: false, 3: true})
		require.Equal(t, []protocol.MemberID{2}, ids)
		require.InDelta(t, roundTrip, duration, float64(roundTrip/2))

		time.Sleep(surveyInterval)
		ids, duration = listNonvoters(map[protocol.MemberID]bool{1: true, 2: false, 3: true})
		require.Equal(t, []protocol.MemberID{2}, ids)
		require.Zero(t, duration, "a recent report needs no refresh")

		time.Sleep(20 * time.Second)
		ids, duration = listNonvoters(map[protocol.MemberID]bool{1: true, 3: true})
		require.Equal(t, []protocol.MemberID{2}, ids)
		require.Equal(t, SurveyTimeout, duration)
	})
}
