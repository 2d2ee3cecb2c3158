package check_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// checkHandoverRun has 4 batches of 500 ms. Then member 1 rotates, member 4 leaves, and 80 batches of 1 s follow.
func checkHandoverRun(t *testing.T, changes ...history.Change) *check.Report {
	parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}
	f := newEmptyFixture(t, testnet.NewWithKeys(5, parameters, deriveKeys))
	f.run.Duration, parameters.PeriodMillis = convertSeconds(82), 1000
	setTime := func(header *protocol.Header) {
		header.TimeUnixMillis = testnet.StartTimeUnixMillis + 1 + 500*int64(header.Batch-1) + 500*max(int64(header.Batch)-5, 0)
	}
	chain, next := f.network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}, Leaving: []protocol.MemberID{4}, Parameters: &parameters}, setTime)
	for _, certificate := range append(chain, next.BuildChain(80, setTime)...) {
		for _, member := range honestMembers {
			if member != 4 || certificate.Header.Batch <= 4 {
				f.addEvent(history.Instant(1000*certificate.Header.TimeUnixMillis).Add(deliveryDelay), member, "", f.buildCertificate(certificate))
			}
		}
	}
	f.addAnswer(getInstant(2), history.Answer{Kind: history.RequestHandovers, Document: f.storeDocument(document.NewHandovers(f.network.Trust, 0))})
	f.addRecord(getInstant(82), history.Record{Observed: &history.Observed{Members: honestMembers, Start: getInstant(-1)}})
	for _, change := range changes {
		f.addRecord(getInstant(0), history.Record{Change: &change})
	}
	return f.checkHistory()
}

var (
	requestedRotation = history.Change{Rotating: []protocol.MemberID{1}}
	requestedChange   = history.Change{Leaving: []protocol.MemberID{4}, Parameters: protocol.Parameters{PeriodMillis: 1000}}
)

func TestJudgeMemberChanges(t *testing.T) {
	t.Parallel()
	report := checkHandoverRun(t, requestedRotation, requestedChange)
	assert.Empty(t, report.ListViolations(), report.FormatText())
	assert.Contains(t, listNames(report.Promises, check.StatusPassed), "member_changes")
	for name, changes := range map[string][]history.Change{
		"unrequested rotation": {requestedChange},
		"unrequested period":   {requestedRotation, {Leaving: requestedChange.Leaving}},
		"unrequested removal":  {requestedRotation, {Parameters: requestedChange.Parameters}},
		"censored rotation":    {requestedRotation, requestedChange, {Rotating: []protocol.MemberID{2}}},
	} {
		assert.Equal(t, []string{"member_changes"}, checkHandoverRun(t, changes...).ListViolations(), name)
	}
}

func TestSlotsFollowThePeriodAndMembersInForce(t *testing.T) {
	t.Parallel()
	figures := checkHandoverRun(t).Figures
	assert.Equal(t, 84, figures.SlotCount)
	assert.Equal(t, 4*84+3, figures.ServedPairCount)
	assert.Equal(t, []float64{1, 1}, []float64{figures.ServedShare, figures.BatchShare})
}

// The handover, batch 4, decides batch 2 and has the early seal of batch 3. The seal lag then rises from 2 to 3.
func TestEachHeaderRepeatsTheFinalOutcomesAcrossARaisedSealLag(t *testing.T) {
	t.Parallel()
	for name, editHeader := range map[string]func(*protocol.Header){
		"unchanged":             nil,
		"void becomes sealed":   editBatch(5, func(header *protocol.Header) { header.SealDigest = new(getDigest(2)) }),
		"early seal is missing": editBatch(5, func(header *protocol.Header) { header.EarlySeals[1] = nil }),
	} {
		parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}.UpgradeFormat(80)
		f := newEmptyFixture(t, testnet.NewWithKeys(5, parameters, deriveKeys))
		f.run.Duration = convertSeconds(4)
		chain, next := f.network.HandOver(testnet.Edit{Parameters: new(parameters.UpgradeToVersion3(3))},
			editBatch(4, func(header *protocol.Header) { header.EarlySeals[0] = new(getDigest(3)) }))
		chain = append(chain, next.BuildChain(4, func(header *protocol.Header) {
			if header.Batch == 6 {
				header.SealDigest = new(getDigest(3))
			} else if editHeader != nil {
				editHeader(header)
			}
		})...)
		for _, certificate := range chain {
			f.addEvent(history.Instant(1000*certificate.Header.TimeUnixMillis).Add(deliveryDelay), 0, "", f.buildCertificate(certificate))
		}
		handovers := f.storeDocument(document.NewHandovers(f.network.Trust, 0))
		f.addAnswer(getInstant(2), history.Answer{Kind: history.RequestHandovers, Document: handovers})
		assert.Equal(t, editHeader != nil, slices.Contains(f.checkHistory().ListViolations(), "one_seal"), name)
	}
}
