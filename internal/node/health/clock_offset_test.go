package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestSlowClockWithoutSampleHidesNoLag(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -6 * time.Second} {
		for _, inboundDelay := range []time.Duration{1100 * time.Millisecond, 6 * time.Second} {
			parameters, now := protocol.GetDefaultParameters(), time.Minute
			parameters.PeriodMillis = 1000
			survey := newLinkedSurvey(4, parameters, &now)
			survey.clock.ReadWallClock = func() time.Time { return time.Unix(0, int64(now+clockOffset)) }
			monitor := NewClockMonitor(survey.trust, survey.clock, survey.links)
			survey.clockMonitor, monitor.awaited, monitor.requestedAt = monitor, []protocol.MemberID{1, 2, 3}, now
			isRecent := func(age time.Duration) bool {
				certificate := &protocol.LeaderCertificate{Header: protocol.Header{TimeUnixMillis: (now - age).Milliseconds()}}
				return survey.isCertificateRecentLocked(survey.clock.ReadInstant(), certificate, parameters)
			}
			assert.False(t, isRecent(6*time.Second), "clockOffset=%s without a reply", clockOffset)
			now += inboundDelay
			for index, peerOffset := range []time.Duration{0, 0, -6 * time.Second} {
				monitor.HandleMessage(protocol.MemberID(index+1), &wire.ClockReply{UnixNanos: int64(monitor.requestedAt + peerOffset)})
			}
			assert.False(t, isRecent(6*time.Second), "clockOffset=%s inboundDelay=%s", clockOffset, inboundDelay)
			assert.True(t, isRecent(2*time.Second), "clockOffset=%s inboundDelay=%s", clockOffset, inboundDelay)
			assert.Zero(t, monitor.getOffset(survey.clock.ReadInstant()), "a slow reply must not affect voting")
		}
	}
}
