package sim

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// countingScheme counts the pairing checks of all members.
type countingScheme struct {
	protocol.Scheme
	checkCount int
}

func (scheme *countingScheme) VerifyAggregate(message []byte, signers protocol.Bitmap, signature protocol.VoteSignature) bool {
	scheme.checkCount++
	return scheme.Scheme.VerifyAggregate(message, signers, signature)
}

// BenchmarkTraffic reports the messages, pairing checks and simulated wait of a slot with 300 members.
func BenchmarkTraffic(b *testing.B) {
	b.Run("local", func(b *testing.B) { reportTraffic(b, localArea) })
	b.Run("wide", func(b *testing.B) { reportTraffic(b, wideArea) })
}

func reportTraffic(b *testing.B, conditions Conditions) {
	scenario := NewHealthyScenario(1, 300)
	scenario.Network, scenario.HasNoStampClients = conditions, true
	s := New(scenario)
	scheme := &countingScheme{Scheme: s.verifier.Scheme}
	s.verifier.Scheme = scheme
	// Counting starts and ends between two rounds.
	s.runFor(6*time.Second - 10*time.Millisecond)
	countsByType, countsByMember := make(map[string]int), make([]int, scenario.MemberCount)
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		countsByType[reflect.TypeOf(message.Body).Elem().Name()]++
		countsByMember[from]++
		countsByMember[to]++
		return false
	}})
	meter := startMeter(s)
	scheme.checkCount = 0
	for b.Loop() {
		s.runFor(s.getPeriod())
	}
	reportPerSlot := func(count int, unit string) { b.ReportMetric(float64(count)/float64(b.N), unit) }
	reportPerSlot(scheme.checkCount, "pairings/slot")
	reportPerSlot(slices.Max(countsByMember), "busiest-member-messages/slot")
	messageCount := 0
	for name, count := range countsByType {
		messageCount += count
		reportPerSlot(count, name+"/slot")
	}
	reportPerSlot(messageCount, "messages/slot")
	s.runFor(20 * time.Millisecond)
	require.Nil(b, s.violation)
	summary := meter.summarizeSlots(func(int, *member) bool { return true })
	b.ReportMetric(float64(summary.medianWait)/float64(time.Millisecond), "median-wait-ms")
	b.ReportMetric(float64(summary.missCount), "misses")
}
