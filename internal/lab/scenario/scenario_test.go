package scenario_test

import (
	"cmp"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/protocol"
)

func buildPlan(keys string, overrides scenario.Overrides) (*scenario.Plan, error) {
	parsed, err := scenario.Parse("test", []byte("\ufeff{\"members\": 300, \"duration\": \"60s\",\r\n"+keys+"}"))
	if err != nil {
		return nil, err
	}
	return parsed.BuildPlan(overrides)
}

func TestShippedScenariosResolveAtEverySize(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		loaded, err := scenario.Load(path)
		require.NoError(t, err)
		for _, overrides := range []scenario.Overrides{{}, {MemberCount: max(31, loaded.HostCount), Duration: 20 * time.Second}, {MemberCount: 1000, Seed: 9}} {
			expected, err := loaded.BuildPlan(overrides)
			require.NoError(t, err, path)
			actual, err := loaded.BuildPlan(overrides)
			require.NoError(t, err, path)
			require.Equal(t, expected, actual, "machines would disagree on %s", path)
		}
	}
}

func TestScalingKeepsLiarsBelowAThird(t *testing.T) {
	for memberCount := protocol.MinMemberCount; memberCount <= 300; memberCount++ {
		plan, err := buildPlan(`"liars": {"count": 99}`, scenario.Overrides{MemberCount: memberCount})
		require.NoError(t, err)
		require.NotEmpty(t, plan.Liars)
		require.Less(t, 3*len(plan.Liars), memberCount)
	}
}

func TestGroupsFromOneGroupAreDisjoint(t *testing.T) {
	plan, err := buildPlan(`"liars": {"count": 99}, "groups": [{"name": "a", "from": "honest", "count": 100}, {"name": "b", "from": "honest"}],
		"faults": [{"action": "kill", "target": "a"}, {"action": "kill", "target": "b"}]`, scenario.Overrides{})
	require.NoError(t, err)
	require.Len(t, plan.Occurrences[1].Members, 101)
	all := slices.Concat(plan.Liars, plan.Occurrences[0].Members, plan.Occurrences[1].Members)
	slices.Sort(all)
	require.Len(t, slices.Compact(all), 300)
}

func TestGroupOfHostsHasAllTheirMembers(t *testing.T) {
	plan, err := buildPlan(`"hosts": 4, "groups": [{"name": "a", "hosts": [3, 1, 3]}], "faults": [{"action": "kill", "target": "a"}]`, scenario.Overrides{MemberCount: 10})
	require.NoError(t, err)
	require.Equal(t, []protocol.MemberID{1, 3, 5, 7, 9}, plan.Occurrences[0].Members)
}

func TestFaultTimes(t *testing.T) {
	for fault, expected := range map[string][][2]time.Duration{
		`"action": "kill", "at": "10s"`:                                                  {{5 * time.Second, scenario.Never}},
		`"action": "restart", "at": "10s"`:                                               {{5 * time.Second, 5 * time.Second}},
		`"action": "pause", "at": "10s", "duration": "4s"`:                               {{5 * time.Second, 7 * time.Second}},
		`"action": "kill", "at": "10s", "every": "3s", "until": "22s", "duration": "1s"`: {{5 * time.Second, 6 * time.Second}, {8 * time.Second, 9 * time.Second}},
		`"action": "restart", "at": "10s", "rolling": true, "until": "30s"`:              {{5 * time.Second, 5 * time.Second}, {10 * time.Second, 10 * time.Second}},
	} {
		plan, err := buildPlan(`"faults": [{"target": [4, 7], `+fault+`}]`, scenario.Overrides{Duration: 30 * time.Second})
		require.NoError(t, err, fault)
		var actual [][2]time.Duration
		for _, occurrence := range plan.Occurrences {
			actual = append(actual, [2]time.Duration{occurrence.Begin, occurrence.End})
		}
		require.Equal(t, expected, actual, fault)
	}
}

func TestOnlyMembersWithDiskFaultsGetWrappedDisks(t *testing.T) {
	plan, err := buildPlan(`"hosts": 2, "no_fsync": [1], "faults": [{"action": "full_disk", "target": [2]}, {"action": "power_loss", "target": [3]},
		{"action": "kill", "target": [4]}, {"action": "power_loss", "target": "all", "external": true}]`, scenario.Overrides{})
	require.NoError(t, err)
	require.Equal(t, []protocol.MemberID{1, 2, 3}, plan.FaultyDiskMembers)
	require.Equal(t, []protocol.MemberID{3}, plan.VolatileDiskMembers)
}

func TestInvalidScenarioNamesTheCause(t *testing.T) {
	const partition = `{"action": "partition", "sides": [[1], "all"]}`
	for keys, expected := range map[string]string{
		`"fault": []`:                        `unknown field "fault"`,
		`"seed": 1,`:                         "line 2",
		`"seed": 1} {`:                       "text follows",
		`"liars": {"behaviours": ["lying"]}`: `behaviour="lying"`,
		`"parameters": {"period_ms": 0}`:     "=0",
		`"groups": [{"name": "a", "count": 200}, {"name": "b", "count": 101}]`:    "groups[1]: count=101",
		`"hosts": 2, "groups": [{"name": "a", "hosts": [2]}]`:                     `group="host-2"`,
		`"hosts": 2, "groups": [{"name": "a", "hosts": [1], "count": 1}]`:         "expected neither with hosts",
		`"faults": [{"action": "crash"}]`:                                         `faults[0]: action="crash"`,
		`"faults": [{"action": "kill"}]`:                                          "target is missing",
		`"faults": [{"action": "kill", "target": "east"}]`:                        `group="east"`,
		`"faults": [{"action": "kill", "target": [300]}]`:                         "id=300",
		`"faults": [{"action": "kill", "target": {"random": 3}}]`:                 "expected a group's name",
		`"faults": [{"action": "kill", "target": "all", "at": "1m"}]`:             "at=1m0s",
		`"faults": [{"action": "kill", "target": "all", "every": "1s"}]`:          "until=0s",
		`"faults": [{"action": "kill", "target": "all", "delay": "1s"}]`:          "does not use delay",
		`"faults": [{"action": "set_behaviours", "target": "all"}]`:               "expected only liars",
		`"faults": [{"action": "power_loss", "target": "all", "external": true}]`: "needs the key hosts",
		`"faults": [` + partition + `, ` + partition + `]`:                        "one at a time",
		`"regions": [{"between": ["all"], "round_trip": "1ms"}]`:                  "regions[0]: between has 1",
		`"faults": [{"action": "slow_network", "factor": 2}]`:                     "needs the key network",
		`"faults": [{"action": "slow_network"}]`:                                  "factor=0",
		`"faults": [{"action": "slow_network", "factor": 2, "ramp": "2m"}]`:       "ramp=2m",
		`"network": {"six_sites": true, "round_trips": ["1ms"]}`:                  "expected one of them",
		`"faults": [{"action": "stall", "target": "all"}]`:                        "mean_interval=0s",
		`"faults": [{"action": "stall", "target": "all", "mean_interval": "1s"}]`: "min_stall=0s",
		`"faults": [{"action": "pause", "target": "all", "max_stall": "1s"}]`:     "does not use max_stall",
		`"expect": [{"to": "2m"}]`:                                                "expect[0]",
	} {
		_, err := buildPlan(keys, scenario.Overrides{})
		require.ErrorContains(t, err, expected, keys)
	}
}

func TestOnlyDelayAndLossNeedThePacketModel(t *testing.T) {
	for name, expected := range map[string]bool{"key-on-both-sides": false, "standby-on-both-sides": false, "three-regions": true, "slow-members": true} {
		loaded, err := scenario.Load("../../../scenarios/" + name + ".json")
		require.NoError(t, err)
		plan, err := loaded.BuildPlan(scenario.Overrides{})
		require.NoError(t, err)
		require.True(t, plan.NeedsRouter(), name)
		require.Equal(t, expected, plan.NeedsPacketModel(), name)
	}
}

func TestGenesisDeclaresTheNetwork(t *testing.T) {
	const regions = `"network": {"round_trips": ["40ms", "100ms", "80ms"]}`
	version1 := protocol.GetDefaultParameters()
	withoutLead := version1.UpgradeFormat(100)
	withoutLead.RoundLeadMillis = 0
	for _, test := range []struct {
		keys      string
		overrides scenario.Overrides
		expected  protocol.Parameters
	}{
		{`"seed": 1`, scenario.Overrides{}, version1.UpgradeFormat(protocol.DefaultMaxRoundTripMillis)},
		{regions, scenario.Overrides{}, version1.UpgradeFormat(100)},
		{`"network": {"six_sites": true}`, scenario.Overrides{}, version1.UpgradeFormat(265)},
		{regions + `, "parameters": {"max_round_trip_ms": 30}`, scenario.Overrides{}, version1.UpgradeFormat(30)},
		{regions + `, "parameters": {"round_lead_ms": 0}`, scenario.Overrides{}, withoutLead},
		{regions, scenario.Overrides{RoundLead: new(time.Duration)}, withoutLead},
		{regions + `, "parameters": {"version": 1}`, scenario.Overrides{}, version1},
		{regions, scenario.Overrides{FormatVersion: 1}, version1},
	} {
		plan, err := buildPlan(test.keys, test.overrides)
		require.NoError(t, err, test.keys)
		require.Equal(t, test.expected, plan.Parameters, test.keys)
	}
}

func TestMemberIsAtTheSiteOfItsMachine(t *testing.T) {
	plan, err := buildPlan(`"network": {"six_sites": true}, "faults": [{"action": "kill", "target": "london"}]`, scenario.Overrides{HostCount: 30})
	require.NoError(t, err)
	require.Equal(t, plan.Sites[:270], plan.Sites[30:])
	require.Len(t, plan.Occurrences[0].Members, 90)
	paths := plan.BuildPaths([]protocol.MemberID{protocol.MemberID(slices.Index(plan.Sites, "tokyo")), plan.Occurrences[0].Members[0]})
	require.Equal(t, 229*time.Millisecond, paths[0][1].Delay+paths[1][0].Delay)
}

func TestRampGrowsLinearlyToTheStatedEffect(t *testing.T) {
	const timing = `"at": "10s", "ramp": "20s", "duration": "40s"`
	plan, err := buildPlan(`"network": {"six_sites": true}, "faults": [{"action": "slow_network", "factor": 3, `+timing+`},
		{"action": "cpu_limit", "target": "all", "cpu_share": 0.25, `+timing+`}, {"action": "slow_disk", "target": "all", "delay": "20ms", `+timing+`}]`, scenario.Overrides{})
	require.NoError(t, err)
	for seconds, expected := range map[int]float64{9: 1, 10: 1.2, 19: 2, 30: 3, 50: 1} {
		require.InDelta(t, expected, plan.ComputeDelayFactor(time.Duration(seconds)*time.Second), 1e-9, "seconds=%d", seconds)
	}
	cpuShare, syncDelay := 1.0, time.Duration(0)
	for _, fault := range plan.Occurrences {
		cpuShare, syncDelay = cpuShare*cmp.Or(fault.CPUShare, 1), syncDelay+time.Duration(fault.Delay)
	}
	require.InDelta(t, 0.25, cpuShare, 1e-9)
	require.Equal(t, 20*time.Millisecond, syncDelay)
}

func TestRepeatedFaultEndsWithTheTimeline(t *testing.T) {
	plan, err := buildPlan(`"faults": [{"action": "pause", "target": [1], "at": "49s", "every": "10s", "until": "60s", "duration": "3s"}]`,
		scenario.Overrides{})
	require.NoError(t, err)
	require.Equal(t, 52*time.Second, plan.Occurrences[0].End)
	require.Equal(t, plan.Duration, plan.Occurrences[1].End)
}
