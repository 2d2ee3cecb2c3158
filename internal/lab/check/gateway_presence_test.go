package check_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

func TestLowestTicketIsJudgedOnlyWhileGatewayIsCurrent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// The streams deliver the batches from firstDelayed to lastDelayed only at the end of the run.
		firstDelayed, lastDelayed uint64
		isVoid                    bool
		isViolationExpected       bool
	}{
		"current gateways":          {0, 0, false, true},
		"lagging for eight batches": {12, 19, false, true},
		"lagging from the start":    {1, batchCount, false, false},
		"current with void batches": {0, 0, true, true},
		"lagging with void batches": {1, batchCount, true, false},
	} {
		f := newFixture(t, func(header *protocol.Header) {
			if test.isVoid {
				header.SealDigest = nil
			}
		})
		reportVoting(f)
		f.addEntries()
		for index, record := range f.records {
			if isStreamedBetween(record, test.firstDelayed, test.lastDelayed) {
				f.records[index].At = getInstant(24)
			}
		}
		report := f.checkHistory()
		assert.Equal(t, test.isViolationExpected, slices.Contains(report.ListViolations(), "lowest_ticket"), name)
		if !test.isViolationExpected {
			assert.Regexp(t, `lowest_ticket: \d+ tickets were not judged`, report.FormatText(), name)
		}
	}
}

func isStreamedBetween(record history.Record, first, last uint64) bool {
	return record.Entries != nil && record.Entries.Streamed != nil && first <= record.Entries.Streamed.Batch && record.Entries.Streamed.Batch <= last
}
