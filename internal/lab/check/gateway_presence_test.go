package check_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/lab/history"
)

func TestLowestTicketIsJudgedOnlyWhileGatewayIsCurrent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// The streams deliver the batches from firstDelayed to lastDelayed only at the end of the run.
		firstDelayed, lastDelayed uint64
		isViolationExpected       bool
	}{
		"current gateways":          {0, 0, true},
		"lagging for eight batches": {12, 19, true},
		"lagging from the start":    {1, batchCount, false},
	} {
		f := newFixture(t, nil)
		reportVoting(f)
		f.addEntries()
		for index, record := range f.records {
			if isStreamedBetween(record, test.firstDelayed, test.lastDelayed) {
				f.records[index].At = getInstant(24)
			}
		}
		assert.Equal(t, test.isViolationExpected, slices.Contains(f.checkHistory().ListViolations(), "lowest_ticket"), name)
	}
}

func isStreamedBetween(record history.Record, first, last uint64) bool {
	return record.Entries != nil && record.Entries.Streamed != nil && first <= record.Entries.Streamed.Batch && record.Entries.Streamed.Batch <= last
}
