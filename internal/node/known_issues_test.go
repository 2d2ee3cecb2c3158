package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Members 1 to 3 have certified 120 batches. Member 0 has the first, and is linked only to member 1.
func TestKnownIssueLiarKeepsPartitionedNodeCurrent(t *testing.T) {
	isCurrent := func(reportedBatch uint64) bool {
		survey := &healthSurvey{
			trust: testnet.New(4, 1, protocol.GetDefaultParameters()).Trust, peers: map[protocol.MemberID]*peerHealth{1: {}},
			latest:        &protocol.LeaderCertificate{Header: protocol.Header{Batch: 1}},
			stallSurveyAt: time.Hour, nextSurveyAt: time.Hour, // The survey has no links, so the test marks the request as sent.
		}
		survey.peers[1].markAsked(time.Minute)
		survey.handleMessage(1, &wire.Message{Progress: wire.Progress{Batch: reportedBatch}, Body: &wire.HealthReport{CanVote: true}})
		survey.checkIsolation(consensus.Instant{Monotonic: time.Minute + surveyTimeout}, new(consensus.Actions), false)
		return !survey.freshness.isIsolated && !survey.freshness.isCatchingUp
	}
	require.False(t, isCurrent(120), "control: member 1 reports its latest batch")
	knownissue.RequireReproduced(t, isCurrent(1))
}

// Member 0 receives one certificate per period, each 4 s (8 periods) after its certified time.
func TestKnownIssueLargeTimeBoundKeepsLaggingNodeCurrent(t *testing.T) {
	isCurrent := func(parameters protocol.Parameters) bool {
		survey := &healthSurvey{
			trust: testnet.New(4, 1, parameters).Trust, peers: map[protocol.MemberID]*peerHealth{1: {}, 2: {}, 3: {}},
			stallSurveyAt: time.Hour, nextSurveyAt: time.Hour, // The survey has no links, so the test marks the requests as sent.
		}
		for id, peer := range survey.peers {
			peer.markAsked(0)
			survey.handleMessage(id, &wire.Message{Progress: wire.Progress{Batch: 8}, Body: &wire.HealthReport{CanVote: true}})
		}
		for batch := uint64(1); batch <= 4; batch++ {
			elapsed := time.Duration(batch) * parameters.GetPeriod()
			certifiedAt := time.UnixMilli(testnet.StartTimeUnixMillis).Add(elapsed)
			certificate := &protocol.LeaderCertificate{Header: protocol.Header{Batch: batch, TimeUnixMillis: certifiedAt.UnixMilli()}}
			now := consensus.Instant{Monotonic: elapsed, UnixNanos: certifiedAt.Add(4 * time.Second).UnixNano()}
			survey.checkIsolation(now, &consensus.Actions{Commits: []consensus.Commit{{Certificate: certificate}}}, false)
		}
		return !survey.freshness.isIsolated && !survey.freshness.isCatchingUp
	}
	parameters := protocol.GetDefaultParameters()
	require.False(t, isCurrent(parameters), "control: the default time bound")
	parameters.MaxTimeErrorMillis = 4000
	knownissue.RequireReproduced(t, isCurrent(parameters))
}
