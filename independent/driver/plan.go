package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// plan is a function of the seed and the sizes. A node's index is its id in the genesis; joining nodes follow.
type plan struct {
	Seed        uint64          `json:"seed,string"`
	MemberCount int             `json:"memberCount"`
	HostCount   int             `json:"hostCount"`
	HostOfNode  []int           `json:"hostOfNode"`
	Liars       []int           `json:"liars"`
	Joining     []int           `json:"joining"`
	Leaving     []int           `json:"leaving"`
	Rotations   []rotation      `json:"rotations"`
	Faults      []nodeFault     `json:"faults"`
	Phases      []liarPhase     `json:"phases"`
	Splits      []splitConflict `json:"splits"`
	External    []externalFault `json:"external"`
	// ChangeSecond is when the approved change is first submitted.
	ChangeSecond float64 `json:"changeSecond"`
	SweepSecond  float64 `json:"sweepSecond"`
	EndSecond    float64 `json:"endSecond"`
}

type rotation struct {
	Second float64 `json:"second"`
	Node   int     `json:"node"`
}

type nodeFault struct {
	Second   float64 `json:"second"`
	Duration float64 `json:"duration"`
	Node     int     `json:"node"`
	Action   string  `json:"action"`
}

const (
	actionPause  = "pause"
	actionKill   = "kill"
	actionBackup = "backup"
	// actionKillCoordinator affects the node only if it coordinates.
	actionKillCoordinator = "kill_coordinator"
	actionEmptyData       = "empty_data"
	actionOldData         = "old_data"
	// These two also delete both vote logs, as docs/operating.md prescribes for a restored machine.
	actionEmptyMachine = "empty_machine"
	actionOldMachine   = "old_machine"
)

// liarPhase sets the behaviours of Members from Second until a later phase names them.
type liarPhase struct {
	Second     float64  `json:"second"`
	Members    []int    `json:"members"`
	Behaviours []string `json:"behaviours"`
}

// externalFault is the operator's to apply. The checker uses the observed effects, and not these times.
type externalFault struct {
	Second float64 `json:"second"`
	// Action is partition (Hosts against all others), one_way_partition (what Hosts send is lost), heal, power_loss, start_driver or clock_step.
	Action       string `json:"action"`
	Hosts        []int  `json:"hosts"`
	OffsetMillis int64  `json:"offsetMillis,omitempty"`
}

// listExternalFaults depends only on hostCount, so that one operator's schedule serves every seed.
// The seed decides which members each host runs.
func listExternalFaults(hostCount int) []externalFault {
	selectTenths := func(from, to int) (hosts []int) {
		first := from * hostCount / 10
		for host := first; host < max(first+1, to*hostCount/10); host++ {
			hosts = append(hosts, host)
		}
		return hosts
	}
	all := selectTenths(0, 10)
	return []externalFault{
		{15, "partition", selectTenths(7, 10), 0},
		{36, "power_loss", selectTenths(9, 10), 0},
		{42, "start_driver", selectTenths(9, 10), 0},
		{50, "heal", all, 0},
		{66, "clock_step", selectTenths(4, 5), 4000},
		{69, "clock_step", selectTenths(7, 8), -3000},
		{80, "power_loss", selectTenths(4, 5), 0},
		{86, "start_driver", selectTenths(4, 5), 0},
		{94, "clock_step", selectTenths(4, 5), -4000},
		{97, "clock_step", selectTenths(7, 8), 3000},
		{108, "partition", selectTenths(0, 5), 0},
		{120, "power_loss", all, 0},
		{127, "start_driver", all, 0},
		{140, "heal", all, 0},
		{160, "clock_step", selectTenths(0, 4), 2000},
		{172, "clock_step", selectTenths(0, 4), -2000},
		{184, "clock_step", all, -1000},
		{195, "one_way_partition", selectTenths(2, 4), 0},
		{206, "power_loss", selectTenths(6, 7), 0},
		{212, "start_driver", selectTenths(6, 7), 0},
		{220, "heal", all, 0},
		{234, "clock_step", all, 1000},
	}
}

func derivePlan(seed uint64, memberCount, hostCount int) *plan {
	random := rand.New(rand.NewPCG(seed, 1))
	// scaleCount converts a count for 300 members.
	scaleCount := func(count int) int { return max(1, count*memberCount/300) }
	p := &plan{Seed: seed, MemberCount: memberCount, HostCount: hostCount, External: listExternalFaults(hostCount), ChangeSecond: 64, SweepSecond: 292, EndSecond: 300}
	order := random.Perm(memberCount)
	liars, honest := order[:(memberCount-1)/3], order[(memberCount-1)/3:]
	p.Liars = slices.Sorted(slices.Values(liars))
	p.HostOfNode = make([]int, memberCount)
	for rank, index := range order {
		p.HostOfNode[index] = rank % hostCount
	}
	p.Leaving = []int{liars[0], honest[0]}
	honest = honest[1:]
	for range p.Leaving {
		p.Joining = append(p.Joining, len(p.HostOfNode))
		p.HostOfNode = append(p.HostOfNode, random.IntN(hostCount))
	}

	drawHonest := func(count int) (nodes []int) {
		for _, rank := range random.Perm(len(honest))[:scaleCount(count)] {
			nodes = append(nodes, honest[rank])
		}
		return nodes
	}
	addFaults := func(second, duration float64, action string, nodes []int) {
		for _, index := range nodes {
			p.Faults = append(p.Faults, nodeFault{second + 3*random.Float64(), duration, index, action})
		}
	}
	addOldDisks := func(backupSecond, second float64, action string, count int) {
		nodes := drawHonest(count)
		addFaults(backupSecond, 0, actionBackup, nodes)
		addFaults(second, 1, action, nodes)
	}
	for rank, index := range drawHonest(60)[:2*scaleCount(6)] {
		p.Rotations = append(p.Rotations, rotation{[]float64{p.ChangeSecond, 178}[rank%2], index})
	}
	addFaults(22, 30, actionPause, drawHonest(6))
	addFaults(45, 1, actionEmptyData, drawHonest(3))
	addFaults(62, 30, actionPause, append(drawHonest(6), p.Rotations[0].Node))
	addFaults(74, 2, actionEmptyMachine, drawHonest(3))
	addOldDisks(6, 99, actionOldData, 6)
	addFaults(113, 1, actionEmptyData, drawHonest(6))
	addOldDisks(56, 133, actionOldData, 6)
	addFaults(152, 30, actionPause, drawHonest(9))
	for second := 150.0; second < 232; second += 6 {
		addFaults(second, 2*random.Float64(), actionKill, drawHonest(2))
	}
	addFaults(192, 30, actionPause, drawHonest(4))
	addOldDisks(10, 200, actionOldMachine, 3)
	addFaults(216, 1, actionEmptyMachine, drawHonest(3))
	for _, second := range []float64{31, 78, 190, 226} {
		for _, index := range honest {
			p.Faults = append(p.Faults, nodeFault{second, 1, index, actionKillCoordinator})
		}
	}
	slices.SortStableFunc(p.Faults, func(a, b nodeFault) int { return cmp.Compare(a.Second, b.Second) })
	p.Phases = p.listLiarPhases(liars, p.addSplitConflicts(random, liars[:len(liars)*2/3], honest))
	return p
}

// listLiarPhases keeps some liars unconvicted for each later partition. Forgeries come
// late, because receivers then ignore the forger and every honest member is needed for a quorum.
// The liars of the split conflicts join the storms that follow their heal.
func (p *plan) listLiarPhases(liars, firstStormLiars []int) []liarPhase {
	covert := []string{
		"selective_tickets", "withheld_tickets", "censored_stamps", "withheld_stamp_paths", "overstated_progress", "understated_recovery_replies",
		"withheld_certificates", "hidden_commit", "sibling_header", "unjustified_repeat", "distant_time", "parent_slot_time", "stale_proposal",
		"future_proposal", "dropped_tickets", "convicted_leader", "voided_seal", "forged_seal", "omitted_stamps", "cleared_convictions", "unapproved_member_set",
	}
	storm := []string{"many_conflicting_votes", "conflicting_votes", "commit_and_skip", "unrequested_seals", "many_conflicting_proposals"}
	first, second, third := liars[:len(liars)*2/3], liars[len(liars)*2/3:len(liars)*5/6], liars[len(liars)*5/6:]
	return []liarPhase{
		{-3600, liars, covert},
		{17, firstStormLiars, storm},
		{58, first, covert},
		{88, liars, append([]string{"near_bound_anchors"}, covert...)},
		{100, liars, covert},
		{107, second, []string{"single_conflict"}},
		{110, first, storm},
		{110, p.listSplitLiars(110), covert},
		{146, liars, covert},
		{158, liars, []string{"skewed_anchors", "replayed_anchors"}},
		{176, liars, covert},
		{197, liars, storm},
		{197, third, []string{"conflicting_votes", "commit_and_skip"}},
		{197, p.listSplitLiars(197), covert},
		{228, liars, covert},
		{240, liars, []string{"all"}},
		{268, liars, []string{"silence"}},
	}
}
