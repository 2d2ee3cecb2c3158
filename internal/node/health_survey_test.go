package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestOnlyADeliveredRecentCertificateEndsAnIsolation(t *testing.T) {
	survey := &healthSurvey{trust: testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2}).Trust}
	now := time.Minute
	runPass := func(certificateAges ...time.Duration) headFreshness {
		now += isolationCheckInterval
		var actions consensus.Actions
		for _, age := range certificateAges {
			actions.Commits = append(actions.Commits, consensus.Commit{Certificate: &protocol.LeaderCertificate{Header: protocol.Header{TimeUnixMillis: (now - age).Milliseconds()}}})
		}
		return survey.followActions(consensus.Instant{Monotonic: now, UnixNanos: int64(now)}, &actions)
	}
	require.True(t, runPass().isIsolated)
	require.True(t, runPass(10*time.Second).isCatchingUp)
	require.True(t, runPass().isCatchingUp)
	// The durability gate extends the catch-up of this pass until the batch is delivered.
	require.True(t, runPass(0).isCatchingUp)
	actual := runPass()
	require.False(t, actual.isIsolated || actual.isCatchingUp)
}

func TestDelayedCertificatesPostponeNoSurvey(t *testing.T) {
	survey := &healthSurvey{trust: testnet.New(40, 1, protocol.GetDefaultParameters()).Trust, links: newPeerLinks(), peers: make(map[protocol.MemberID]*peerHealth)}
	survey.links.network, survey.links.admission = new(switchedNetwork), admission.NewController(500*time.Millisecond, 40)
	for id := range protocol.MemberID(39) {
		survey.handleLinkState(id+1, true)
	}
	now := time.Minute
	deliverCertificate := func(age time.Duration) (isCurrent bool) {
		now += 500 * time.Millisecond
		actions := consensus.Actions{Commits: []consensus.Commit{{Certificate: &protocol.LeaderCertificate{Header: protocol.Header{TimeUnixMillis: (now - age).Milliseconds()}}}}}
		return !survey.followActions(consensus.Instant{Monotonic: now, UnixNanos: int64(now)}, &actions).isCatchingUp
	}
	deliverCertificate(0)
	require.True(t, deliverCertificate(0))
	for range 8 {
		deliverCertificate(4 * time.Second)
	}
	require.False(t, deliverCertificate(4*time.Second))
}
