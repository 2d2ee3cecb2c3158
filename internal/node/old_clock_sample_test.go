package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// The node's clock samples precede peerClockStep. For 30 s, certificates and clock replies reach it 4 s late.
func TestKnownIssueOldClockSampleKeepsLaggingNodeCurrent(t *testing.T) {
	const inboundDelay = 4 * time.Second
	isCurrent := func(peerClockStep time.Duration) bool {
		parameters, now := protocol.GetDefaultParameters(), time.Minute
		survey := newLinkedSurvey(4, parameters, &now)
		survey.clock.readWallClock = func() time.Time { return time.Unix(0, int64(now)) }
		monitor := newClockMonitor(survey.trust, survey.clock, survey.links)
		survey.clockMonitor = monitor
		deliverReplies := func(delay, peerOffset time.Duration) {
			monitor.awaited, monitor.requestedAt = []protocol.MemberID{1, 2, 3}, now-delay
			for id := range survey.peers {
				monitor.handleMessage(id, &wire.ClockReply{UnixNanos: int64(now - delay + peerOffset)})
			}
		}
		deliverReplies(0, 0)
		for batch := uint64(1); batch <= 60; batch++ {
			now += parameters.GetPeriod()
			deliverReplies(inboundDelay, peerClockStep)
			certificate := &protocol.LeaderCertificate{Header: protocol.Header{Batch: batch, TimeUnixMillis: (now - inboundDelay + peerClockStep).Milliseconds()}}
			survey.followActions(survey.clock.readInstant(), &consensus.Actions{Commits: []consensus.Commit{{Certificate: certificate}}})
		}
		return !survey.freshness.isIsolated && !survey.freshness.isCatchingUp
	}
	require.False(t, isCurrent(0), "control: peerClockStep=0")
	knownissue.RequireReproduced(t, isCurrent(inboundDelay))
}
