package check_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestJudgeEachCompanionAtItsLimit(t *testing.T) {
	t.Parallel()
	// Member 4 is alone at its site, and gets the batch of 15 s at 15.3 s. Member 0 needs one slot to catch up.
	f := newFixture(t, editBatch(12, func(header *protocol.Header) { header.SealDigest = nil }))
	f.run.Sites = []string{"near", "near", "near", "near", "far", "far", "far"}
	f.delayEvents(4, 15, 15.3)
	f.addFault(history.FaultPaused, 0.6, 1, 0)
	f.addRecord(getInstant(5), history.Record{Frames: &history.Frames{Member: 1, Start: getInstant(0), Sent: map[string]uint64{"Vote": 600, "Anchor": 100}, Received: map[string]uint64{"Vote": 300}}})
	f.addRecord(getInstant(5), history.Record{Syncs: &history.Count{Member: 1, Start: getInstant(0), Count: 60}})
	report := f.judgeExpectations([]expectationCase{
		{`{"max_wait_p99": "40ms"}`, check.StatusPassed},
		{`{"max_site_wait_p99": "300ms"}`, check.StatusPassed},
		{`{"max_site_wait_p99": "299ms"}`, check.StatusFailed},
		{`{"max_member_wait_p99": "300ms"}`, check.StatusPassed},
		{`{"max_member_wait_p99": "299ms"}`, check.StatusFailed},
		{`{"members": [1], "max_wait_p99_under_honest": "40ms"}`, check.StatusPassed},
		{`{"members": [1], "max_wait_p99_under_honest": "39ms"}`, check.StatusFailed},
		{`{"from": "14.5s", "max_age_p99": "299ms"}`, check.StatusPassed},
		{`{"from": "14.5s", "max_age_p99": "298ms"}`, check.StatusFailed},
		{`{"from": "14s", "max_seal_p99": "1300ms"}`, check.StatusPassed},
		{`{"from": "14s", "max_seal_p99": "1299ms"}`, check.StatusFailed},
		{`{"min_sealed_share": 0.966}`, check.StatusPassed},
		{`{"min_sealed_share": 0.967}`, check.StatusFailed},
		{`{"to": "5s", "members": [0], "max_recovery_pairs": 1}`, check.StatusPassed},
		{`{"to": "5s", "members": [0], "max_recovery_pairs": 0}`, check.StatusFailed},
		{`{"max_frames_per_slot": 100}`, check.StatusPassed},
		{`{"max_frames_per_slot": 99}`, check.StatusFailed},
		{`{"max_syncs_per_slot": 6}`, check.StatusPassed},
		{`{"max_syncs_per_slot": 5.9}`, check.StatusFailed},
		{`{"members": [0], "max_syncs_per_slot": 6}`, check.StatusNotExercised},
		{`{"proportional_leaders": true}`, check.StatusPassed},
	})
	assert.Contains(t, report.FormatText(), "far            wait p50 40.0 ms, p99 300.0 ms")
}

func TestDetectSiteThatNeverLeads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(header *protocol.Header) { header.Leader = 0 })
	f.run.Sites = []string{"near", "near", "near", "far", "far", "far", "far"}
	f.judgeExpectations([]expectationCase{{`{"proportional_leaders": true}`, check.StatusFailed}})
}

// newFixtureWithLead returns the valid run on a member set of version 2 with a lead of 200 ms.
func newFixtureWithLead(t *testing.T, editHeader func(*protocol.Header)) *fixture {
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.RoundLeadMillis = 200
	return newFixtureOnNetwork(t, testnet.NewWithKeys(7, parameters, deriveKeys), editHeader)
}

func TestParentSealIsFinalOneSlotEarlier(t *testing.T) {
	t.Parallel()
	f := newFixtureWithLead(t, func(header *protocol.Header) {
		if header.Batch > 1 {
			header.EarlySeals[0] = new(getDigest(header.Batch - 1))
		}
		if header.Batch == 12 {
			header.SealDigest = nil
		}
	})
	report := f.judgeExpectations([]expectationCase{{`{"max_seal_p99": "540ms"}`, check.StatusPassed}, {`{"max_seal_p99": "539ms"}`, check.StatusFailed}})
	assert.Equal(t, []string{"one_seal"}, listNames(report.Promises, check.StatusFailed), "batch 12 voids a final seal")
}

func TestSealDeadlineSubtractsTheLead(t *testing.T) {
	t.Parallel()
	for delay, expected := range map[time.Duration][]string{550 * time.Millisecond: {"timely_seals"}, 551 * time.Millisecond: nil} {
		f := newFixtureWithLead(t, voidSecondBatch)
		f.editRecords(func(record history.Record) bool {
			return selectAnswers(2, history.RequestPutSeal)(record) && record.Answer.Key == 2
		}, func(record *history.Record) { record.At = getSlotStart(2).Add(delay) })
		report := f.checkHistory()
		assert.Equal(t, expected, listNames(report.Promises, check.StatusFailed), "delay=%s", delay)
		assert.Equal(t, expected == nil, strings.Contains(report.FormatText(), "not judged: 1 answers after the deadline"), "delay=%s", delay)
	}
}

func TestSealsOutsideTheLatencyAreCounted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.editRecords(func(record history.Record) bool {
		return selectAnswers(2, history.RequestPutSeal)(record) && record.Answer.Key == 2
	}, func(record *history.Record) { record.Answer.Start = getSlotStart(2).Add(300 * time.Millisecond) })
	assert.Equal(t, 1, f.checkHistory().Figures.LateSealCount)
}
