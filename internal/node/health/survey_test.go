package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestOnlyADeliveredRecentCertificateEndsAnIsolation(t *testing.T) {
	survey := &Survey{clockMonitor: new(ClockMonitor), trust: testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2}).Trust}
	now := time.Minute
	runPass := func(certificateAges ...time.Duration) HeadFreshness {
		now += isolationCheckInterval
		var actions consensus.Actions
		for _, age := range certificateAges {
			actions.Commits = append(actions.Commits, consensus.Commit{Certificate: &protocol.LeaderCertificate{Header: protocol.Header{TimeUnixMillis: (now - age).Milliseconds()}}})
		}
		return survey.FollowActions(consensus.Instant{Monotonic: now, UnixNanos: int64(now)}, &actions)
	}
	require.True(t, runPass().IsIsolated)
	require.True(t, runPass(10*time.Second).IsUnconfirmed)
	require.True(t, runPass().IsUnconfirmed)
	// The durability gate extends the catch-up of this pass until the batch is delivered.
	require.True(t, runPass(0).IsUnconfirmed)
	actual := runPass()
	require.False(t, actual.IsIsolated || actual.IsUnconfirmed)
}

func TestDelayedCertificatesPostponeNoSurvey(t *testing.T) {
	now := time.Minute
	survey := newLinkedSurvey(40, protocol.GetDefaultParameters(), &now)
	deliverCertificate := func(age time.Duration) (isCurrent bool) {
		now += 500 * time.Millisecond
		actions := consensus.Actions{Commits: []consensus.Commit{{Certificate: &protocol.LeaderCertificate{Header: protocol.Header{TimeUnixMillis: (now - age).Milliseconds()}}}}}
		return !survey.FollowActions(consensus.Instant{Monotonic: now, UnixNanos: int64(now)}, &actions).IsUnconfirmed
	}
	deliverCertificate(0)
	require.True(t, deliverCertificate(0))
	for range 8 {
		deliverCertificate(4 * time.Second)
	}
	require.False(t, deliverCertificate(4*time.Second))
}

// newLinkedSurvey returns the survey of member 0. Its monotonic clock and the peers' wall clocks read *now.
func newLinkedSurvey(memberCount int, parameters protocol.Parameters, now *time.Duration) *Survey {
	survey := &Survey{
		trust: testnet.New(memberCount, 1, parameters).Trust, links: core.NewLinks(), peers: make(map[protocol.MemberID]*peerHealth),
		clock: &core.Clock{ReadBootClock: func() time.Duration { return *now }}, clockMonitor: new(ClockMonitor),
	}
	survey.clockMonitor.medianOriginUnixNanos.Store(new(int64))
	survey.links.Network, survey.links.Admission = new(core.SwitchedNetwork), admission.NewController(parameters.GetPeriod(), memberCount)
	for id := range protocol.MemberID(memberCount - 1) {
		survey.HandleLinkState(id+1, true)
	}
	return survey
}

// surveyScenario is a minute of a node with honest peers.
type surveyScenario struct {
	lacksClockSample                      bool
	memberCount                           int
	timeBound, batchInterval, clockOffset time.Duration
	// certificationDelay is the time by the median clock from a batch's certified time until the peers have it.
	certificationDelay time.Duration
	// These apply after 40 s.
	roundTrip, inboundDelay, addedCertificationDelay time.Duration
}

// measureCurrentShare returns the share of the last 10 s in which the node is current.
func (scenario surveyScenario) measureCurrentShare() float64 {
	const step, slowdownAt, sampleStart, end = 50 * time.Millisecond, 40 * time.Second, 50 * time.Second, time.Minute
	parameters, now, currentCount := protocol.GetDefaultParameters(), step, 0
	parameters.MaxTimeErrorMillis = uint32(scenario.timeBound.Milliseconds())
	survey := newLinkedSurvey(scenario.memberCount, parameters, &now)
	if scenario.lacksClockSample {
		survey.clockMonitor = new(ClockMonitor)
	}
	for headBatch := uint64(0); now < end; now += step {
		var slowdown surveyScenario
		if now >= slowdownAt {
			slowdown = scenario
		}
		var actions consensus.Actions
		if certifiedAt := time.Duration(headBatch+1) * scenario.batchInterval; now >= certifiedAt+slowdown.inboundDelay {
			headBatch++
			header := protocol.Header{Batch: headBatch, TimeUnixMillis: (certifiedAt - scenario.certificationDelay - slowdown.addedCertificationDelay).Milliseconds()}
			actions.Commits = []consensus.Commit{{Certificate: &protocol.LeaderCertificate{Header: header}}}
		}
		for id, peer := range survey.peers {
			if peer.isAwaited && now >= peer.awaitedSince+slowdown.roundTrip {
				survey.HandleMessage(id, &wire.Message{Progress: wire.Progress{Round: uint64(peer.awaitedSince), Batch: headBatch}, Body: &wire.HealthReport{CanVote: true}})
			}
		}
		freshness := survey.FollowActions(consensus.Instant{Monotonic: now, UnixNanos: int64(now + scenario.clockOffset)}, &actions)
		if now >= sampleStart && !freshness.IsIsolated && !freshness.IsUnconfirmed {
			currentCount++
		}
	}
	return float64(currentCount) / float64((end-sampleStart)/step)
}

func TestLargeTimeBoundDoesNotKeepLaggingNodeCurrent(t *testing.T) {
	for _, scenario := range []surveyScenario{{}, {clockOffset: -3 * time.Second}, {clockOffset: 3 * time.Second}, {certificationDelay: 2 * time.Second}} {
		scenario.memberCount, scenario.timeBound, scenario.batchInterval = 40, 4*time.Second, 500*time.Millisecond
		assert.EqualValues(t, 1, scenario.measureCurrentShare(), "%+v", scenario)
		scenario.roundTrip, scenario.inboundDelay = 4*time.Second, 4*time.Second
		assert.Zero(t, scenario.measureCurrentShare(), "%+v", scenario)
	}
}

func TestSlowClockDoesNotKeepLaggingNodeCurrent(t *testing.T) {
	for _, clockOffset := range []time.Duration{-4 * time.Second, -30 * time.Second} {
		for _, lacksClockSample := range []bool{false, true} {
			scenario := surveyScenario{memberCount: 4, timeBound: 250 * time.Millisecond, batchInterval: 500 * time.Millisecond, clockOffset: clockOffset, lacksClockSample: lacksClockSample}
			assert.EqualValues(t, 1, scenario.measureCurrentShare(), "%+v", scenario)
			scenario.roundTrip, scenario.inboundDelay = 4*time.Second, 4*time.Second
			assert.Zero(t, scenario.measureCurrentShare(), "%+v", scenario)
		}
	}
}

func TestCertificateFromTheFutureEndsNoIsolation(t *testing.T) {
	survey := &Survey{clockMonitor: new(ClockMonitor), trust: testnet.New(4, 1, protocol.GetDefaultParameters()).Trust}
	now := consensus.Instant{Monotonic: time.Second}
	survey.FollowActions(now, &consensus.Actions{Commits: []consensus.Commit{{Certificate: &protocol.LeaderCertificate{Header: protocol.Header{TimeUnixMillis: 5000}}}}})
	require.True(t, survey.FollowActions(now, new(consensus.Actions)).IsUnconfirmed)
}

func TestNodeOnSlowNetworkStaysCurrentUnlessItLags(t *testing.T) {
	slow := surveyScenario{memberCount: 4, timeBound: 250 * time.Millisecond, batchInterval: 5 * time.Second, addedCertificationDelay: 2 * time.Second, roundTrip: 1200 * time.Millisecond, inboundDelay: 600 * time.Millisecond}
	assert.EqualValues(t, 1, slow.measureCurrentShare())
	lagging := surveyScenario{memberCount: 4, timeBound: 250 * time.Millisecond, batchInterval: 500 * time.Millisecond, roundTrip: 1600 * time.Millisecond, inboundDelay: 1600 * time.Millisecond}
	assert.Zero(t, lagging.measureCurrentShare())
}

// The certificates are 4 s old. The peer is asked at 1 s and again at 11 s, and answers both requests.
func TestSecondAnswerToRepeatedRequestConfirmsNoHead(t *testing.T) {
	now := time.Second
	survey := newLinkedSurvey(4, protocol.GetDefaultParameters(), &now)
	requestTimes := map[time.Duration]time.Duration{12 * time.Second: time.Second, 13 * time.Second: 11 * time.Second}
	for batch := uint64(1); now < 15*time.Second; now, batch = now+500*time.Millisecond, batch+1 {
		if askedAt, isAnswered := requestTimes[now]; isAnswered {
			survey.HandleMessage(1, &wire.Message{Progress: wire.Progress{Round: uint64(askedAt), Batch: batch}, Body: &wire.HealthReport{CanVote: true}})
		}
		certificate := &protocol.LeaderCertificate{Header: protocol.Header{Batch: batch, TimeUnixMillis: (now - 4*time.Second).Milliseconds()}}
		freshness := survey.FollowActions(consensus.Instant{Monotonic: now, UnixNanos: int64(now)}, &consensus.Actions{Commits: []consensus.Commit{{Certificate: certificate}}})
		require.True(t, freshness.IsUnconfirmed, "now=%s", now)
	}
}
