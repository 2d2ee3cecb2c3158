package scenario_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/protocol"
)

func TestOnlyLiarsMisstateTheirSite(t *testing.T) {
	stated := scenario.Scenario{
		MemberCount: 60, Duration: scenario.Duration(time.Minute), Parameters: protocol.GetDefaultParameters(),
		Liars: scenario.Liars{Count: 19, MisstatesSite: true},
	}
	_, err := stated.BuildPlan(scenario.Overrides{FormatVersion: 2})
	require.ErrorContains(t, err, "liars.misstate_site=true")

	stated.Network.HasSixSites = true
	plan, err := stated.BuildPlan(scenario.Overrides{FormatVersion: 2})
	require.NoError(t, err)
	require.Len(t, plan.StatedSites, stated.MemberCount)
	for id, site := range plan.StatedSites {
		require.Equal(t, slices.Contains(plan.Liars, protocol.MemberID(id)), site != plan.Sites[id], "member=%d", id)
	}
}
