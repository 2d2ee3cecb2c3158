package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Members 1 to 3 have certified 120 batches. Member 0 has the first, and is linked only to member 1.
func TestKnownIssueLiarKeepsPartitionedNodeCurrent(t *testing.T) {
	isCurrent := func(reportedBatch uint64) bool {
		survey := &Survey{
			trust: testnet.New(4, 1, protocol.GetDefaultParameters()).Trust, peers: map[protocol.MemberID]*peerHealth{1: {}},
			clock:         &core.Clock{ReadBootClock: func() time.Duration { return time.Minute }},
			latest:        &protocol.LeaderCertificate{Header: protocol.Header{Batch: 1}},
			stallSurveyAt: time.Hour, nextSurveyAt: time.Hour, // The survey has no links, so the test marks the request as sent.
		}
		survey.peers[1].markAsked(time.Minute)
		survey.HandleMessage(1, &wire.Message{Progress: wire.Progress{Round: uint64(survey.peers[1].awaitedSince), Batch: reportedBatch}, Body: &wire.HealthReport{CanVote: true}})
		survey.checkIsolation(consensus.Instant{Monotonic: time.Minute + SurveyTimeout}, new(consensus.Actions), false)
		return !survey.freshness.IsIsolated && !survey.freshness.IsUnconfirmed
	}
	require.False(t, isCurrent(120), "control: member 1 reports its latest batch")
	knownissue.RequireReproduced(t, isCurrent(1))
}
