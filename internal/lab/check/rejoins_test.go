package check_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func (f *fixture) removeVotes(member protocol.MemberID, fromSeconds, toSeconds float64) {
	f.removeRecords(func(record history.Record) bool {
		return record.Sent != nil && record.Sent.Member == member && getInstant(fromSeconds) <= record.At && record.At < getInstant(toSeconds)
	})
}

func TestJudgeTimeToVoteAtItsLimit(t *testing.T) {
	t.Parallel()
	// Member 1 starts at 15 s, repeats a logged vote, claims to vote, and votes at 17.01 s. Member 2 starts at 22 s and never votes.
	f := newFixture(t, nil)
	f.addFault(history.FaultDown, 14.25, 15, 1)
	f.removeVotes(1, 14.25, 17)
	f.addSent(getInstant(15.25), 1, f.buildVote(protocol.TypeCommit, f.certificates[15].Round, f.certificates[15].HeaderHash))
	f.addStatus(getInstant(15.5), 1, document.StateVoting)
	f.addFault(history.FaultDown, 21, 22, 2)
	f.removeVotes(2, 21, 25)
	report := f.judgeExpectations([]expectationCase{
		{`{"to": "20s", "max_time_to_vote": "2010ms"}`, check.StatusPassed},
		{`{"to": "20s", "max_time_to_vote": "2009ms"}`, check.StatusFailed},
		{`{"from": "20s", "max_time_to_vote": "2999ms"}`, check.StatusFailed},
		{`{"from": "20s", "max_time_to_vote": "3s"}`, check.StatusNotExercised},
		{`{"to": "14s", "max_time_to_vote": "3s"}`, check.StatusNotExercised},
	})
	assert.Contains(t, report.FormatText(), "max 2010.0 ms after 1 starts of a member; 1 more led to no vote")
}

func TestStatusShowsThatShippedMemberVotes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.run.Shipped = []protocol.MemberID{1}
	f.addFault(history.FaultDown, 14.25, 15, 1)
	f.removeVotes(1, 0, 25)
	f.addStatus(getInstant(15.5), 1, document.StateRecovering)
	f.addStatus(getInstant(16), 1, document.StateVoting)
	assert.InDelta(t, 1000, f.checkHistory().Figures.TimeToVote.MaxMillis, 0)
}

func TestMemberWithBrokenRouteStaysInTheFigures(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.addFault(history.FaultBrokenRoute, 14.5, 16, 3, 4)
	f.delayEvents(4, 15, 15.75)
	f.judgeExpectations([]expectationCase{{`{"from": "14s", "min_served_share": 1}`, check.StatusFailed}})
}
