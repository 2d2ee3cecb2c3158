package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func TestSitesWithoutHonestCollectorAreServed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// 3f+1 with f=36, which covers the collectors of six groups.
	const memberCount, slotCount = 109, 16
	for _, site := range []string{"london", "frankfurt"} {
		t.Run(site, func(t *testing.T) {
			t.Parallel()
			scenario := NewWorldwideScenario(1, memberCount)
			scenario.HasImpairments, scenario.Network.PacketLossRate, scenario.LiarCount = false, 0, protocol.ComputeFaultLimit(memberCount)
			scenario.Parameters = scenario.Parameters.UpgradeFormat(uint32(scenario.Network.getMaxRoundTrip().Milliseconds()))
			scenario.Behaviours = nil
			s := newWithLyingSite(scenario, site)
			s.runFor(4*time.Second + s.getPeriod()/2)
			setBehaviours(t, s, "silence")
			s.runFor(8 * s.getPeriod())
			require.Zero(t, measureService(t, s, slotCount).missedSlotCount)
		})
	}
}

func TestVotesLeaveTheirGroupOnlyWhileItsCollectorsAreSilent(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	scenario := newGroupedScenario(1)
	s := New(scenario)
	s.runFor(4 * time.Second)
	isMuted, isCollector, foreignVoters := false, make(map[protocol.MemberID]bool), make(map[string]int)
	for _, collector := range listCollectors(s) {
		isCollector[collector.id] = true
	}
	getSite, mutedSite := scenario.Network.getSiteName, scenario.Network.getSiteName(0)
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		vote, isVote := message.Body.(*wire.Vote)
		if isVote && !vote.Statement.Type.SkipsRound() && isCollector[to] && getSite(from) != getSite(to) {
			foreignVoters[getSite(from)]++
		}
		_, isCertificate := message.Body.(*wire.Certificate)
		return isMuted && isCertificate && isCollector[from] && getSite(from) == mutedSite
	}})
	countForeignVotes := func() map[string]int {
		s.runFor(4 * s.getPeriod())
		clear(foreignVoters)
		require.Zero(t, measureService(t, s, 2).missCount)
		return foreignVoters
	}
	require.Empty(t, countForeignVotes())
	isMuted = true
	require.Len(t, countForeignVotes(), 1)
	require.Positive(t, foreignVoters[mutedSite])
	isMuted = false
	require.Empty(t, countForeignVotes())
}

// A timeout would cost 365 ms for each silent coordinator, and some epochs begin with several.
func TestSilentCoordinatorsCostNoTimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const memberCount = 16
	selected := paceCase{hasSixSites: true, behaviour: "silence", editScenario: func(scenario *Scenario) { scenario.Parameters.EpochLength = 8 }}
	selected.settleTime = time.Duration(local.ComputeSilenceLimit(memberCount)) * healthyParameters.GetPeriod()
	report := selected.measureRun(t, selected.buildScenario(1, memberCount), 80)
	require.Positive(t, report.failedRoundCount)
	require.Zero(t, report.messageCounts["Complaint"], "%s", report)
}

// Renewals are the only messages between most pairs, and they stop with the rounds.
func TestStallMakesNoCoordinatorSilent(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	scenario := newGroupedScenario(1)
	scenario.MemberCount, scenario.Parameters.EpochLength = 19, 4
	s := startCluster(t, scenario)
	const stallDuration = 30 * time.Second
	holdMessages(s, s.now+stallDuration, "prepare vote", "skip vote", "abstain vote")
	s.runFor(stallDuration)
	requireNewBatches(t, s, 2, time.Minute)
	skipCount := s.counts["skip quorum"]
	require.Zero(t, measureService(t, s, 2*int(local.ComputeSilenceLimit(scenario.MemberCount))).missCount)
	require.Equal(t, skipCount, s.counts["skip quorum"])
}
