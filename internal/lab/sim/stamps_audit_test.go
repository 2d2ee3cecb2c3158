package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// One member claims in every second batch that it was left out, each time at another point of
// the slot. Some of its requests are too late for the others to send their roots ahead of their anchors.
func TestFalseCarryRequestsCauseNoAudit(t *testing.T) {
	slowtest.SkipIfShort(t)
	scenario := NewRegionalScenario(1, 30)
	scenario.AreStampsGuaranteed, scenario.MaxClockSkew = true, 10*time.Millisecond
	s := New(scenario)
	s.runFor(10 * time.Second)
	auditCount, proofCount := 0, 0
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		switch message.Body.(type) {
		case *wire.AuditRequest:
			auditCount++
		case *wire.CarryProof:
			proofCount++
		}
		return false
	}})
	const requestCount = 40
	for index := range requestCount {
		request := &wire.Message{Body: &wire.CarryRequest{Root: protocol.Hash{byte(index)}, RequiresAudit: true}}
		for _, recipient := range s.members[1:] {
			recipient.processes[0].scheduleDelivery(0, request)
		}
		s.runFor(2*s.getPeriod() + s.getPeriod()/requestCount)
	}
	requireNoViolation(t, s)
	require.GreaterOrEqual(t, proofCount, requestCount*(len(s.members)-1))
	require.Zero(t, auditCount)
}
