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

func TestStalledNodeIsIsolatedOnlyIfSilentMembersFormQuorum(t *testing.T) {
	for responderCount, expected := range []bool{true, false} {
		now := time.Minute
		survey := newLinkedSurvey(4, protocol.GetDefaultParameters(), &now)
		commit := &consensus.Actions{Commits: []consensus.Commit{{Certificate: new(protocol.LeaderCertificate)}}}
		require.False(t, survey.FollowActions(now, commit))
		now += time.Second
		require.False(t, survey.FollowActions(now, new(consensus.Actions)))
		for id := range protocol.MemberID(responderCount) {
			survey.HandleMessage(id+1, &wire.Message{Progress: wire.Progress{Round: uint64(now)}, Body: new(wire.HealthReport)})
		}
		now += SurveyTimeout
		assert.Equal(t, expected, survey.FollowActions(now, new(consensus.Actions)), "responderCount=%d", responderCount)
		assert.False(t, survey.FollowActions(now, commit))
	}
}

// newLinkedSurvey returns the survey of member 0. Its monotonic clock reads *now.
func newLinkedSurvey(memberCount int, parameters protocol.Parameters, now *time.Duration) *Survey {
	survey := &Survey{
		trust: testnet.New(memberCount, 1, parameters).Trust, links: core.NewLinks(), peers: make(map[protocol.MemberID]*peerHealth),
		clock: &core.Clock{ReadBootClock: func() time.Duration { return *now }},
	}
	survey.links.Network, survey.links.Admission = new(core.SwitchedNetwork), admission.NewController(parameters.GetPeriod(), memberCount)
	for id := range protocol.MemberID(memberCount - 1) {
		survey.HandleLinkState(id+1, true)
	}
	return survey
}
