package check_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

func (f *fixture) addStall(member protocol.MemberID, fromSeconds, toSeconds float64) {
	f.addRecord(getInstant(toSeconds), history.Record{Stall: &history.Stall{Member: member, Start: getInstant(fromSeconds)}})
}

func TestStalledMemberStaysInTheFigures(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.addStall(4, 15, 15.75)
	f.delayEvents(4, 15, 15.75)
	report := f.judgeExpectations([]expectationCase{{`{"from": "14s", "min_served_share": 1}`, check.StatusFailed}})
	assert.InDelta(t, 750, report.Figures.WaitMaxMillis, 0.01)
	assert.Equal(t, 1, report.Figures.PairCount-report.Figures.ServedPairCount)
}
