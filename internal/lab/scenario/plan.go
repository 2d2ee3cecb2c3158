package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/load"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/protocol"
)

// The times of occurrences that lie outside the run.
const (
	BeforeStart = time.Duration(-1)
	Never       = time.Duration(math.MaxInt64)
)

const (
	maxDuration             = Duration(24 * time.Hour)
	defaultEvidenceInterval = Duration(time.Second)
)

// Overrides replaces values of a scenario. A zero field replaces nothing.
type Overrides struct {
	// MemberCount scales every count of members, and the client load.
	MemberCount int
	// Duration scales the timeline.
	Duration time.Duration
	Seed     uint64
	// HostCount applies to a scenario without the key hosts.
	HostCount int
	// FormatVersion and RoundLead replace those of the genesis.
	FormatVersion int
	RoundLead     *time.Duration
	IsPipelined   bool
	HasLanes      bool
}

// Plan is a validated scenario with definite members and times. Every machine computes the same one.
type Plan struct {
	Name                   string
	MemberCount, HostCount int
	Duration               time.Duration
	Parameters             protocol.Parameters
	IsPipelined            bool
	Setup
	Layout Layout
	// Sites holds the name of each member's site by id, or nothing. StatedSites holds those in the genesis.
	Sites, StatedSites []string
	Routes             []Route
	Bursts             wan.Bursts
	// Occurrences is in ascending order of Begin.
	Occurrences  []Occurrence
	Load         load.Config
	Expectations []history.Expectation
	Gateways     *Gateways
	Entries      *history.EntryRun
	// HasDefaultLimits and Exercises are as in [history.Run].
	HasDefaultLimits bool
	Exercises        []string
}

// Setup is the part of a plan that a member needs when it starts. Its lists of ids are in ascending order.
type Setup struct {
	Seed       uint64              `json:"seed"`
	Liars      []protocol.MemberID `json:"liars"`
	Behaviours []string            `json:"behaviours"`
	FloodRate  int                 `json:"flood_rate"`
	// FaultyDiskMembers have a disk fault at some time, or are in one of the next two lists.
	FaultyDiskMembers []protocol.MemberID `json:"faulty_disk_members"`
	// VolatileDiskMembers have a simulated power loss at some time.
	VolatileDiskMembers []protocol.MemberID `json:"volatile_disk_members"`
	NoFsyncMembers      []protocol.MemberID `json:"no_fsync_members"`
	// SignerMembers have a remote signer. Their second process is a standby.
	SignerMembers []protocol.MemberID `json:"signer_members"`
}

// FindHost returns the index of the machine that runs member id.
func FindHost(id protocol.MemberID, hostCount int) int { return int(id) % hostCount }

// BuildPlan validates the scenario and resolves it.
func (scenario *Scenario) BuildPlan(overrides Overrides) (*Plan, error) {
	plan := &Plan{
		Name: scenario.Name, HostCount: cmp.Or(scenario.HostCount, overrides.HostCount), Parameters: scenario.Parameters, HasDefaultLimits: true, Exercises: scenario.Exercises,
		MemberCount: cmp.Or(overrides.MemberCount, scenario.MemberCount),
		IsPipelined: scenario.IsPipelined || overrides.IsPipelined,
		Duration:    cmp.Or(overrides.Duration, time.Duration(scenario.Duration)),
		Setup:       Setup{Seed: cmp.Or(overrides.Seed, scenario.Seed), Behaviours: scenario.Liars.Behaviours, FloodRate: scenario.Liars.FloodRate},
	}
	b := &planBuilder{scenario: scenario, overrides: overrides, plan: plan, timeScale: float64(plan.Duration) / float64(scenario.Duration)}
	for _, step := range []func() error{b.validateSettings, b.resolveGroups, b.resolveStatedSites, b.resolveNetwork, b.resolveRoutes, b.resolveParameters, b.resolveTimeline, b.resolveDisks, b.resolveSigners, b.resolveGateways, b.resolveClients} {
		if err := step(); err != nil {
			return nil, fmt.Errorf("scenario %s: %w", scenario.Name, err)
		}
	}
	return plan, nil
}

type planBuilder struct {
	*resolver
	scenario  *Scenario
	overrides Overrides
	plan      *Plan
	timeScale float64
}

// visitEach calls visit for each element, and adds the element's path to an error.
func visitEach[T any](key string, elements []T, visit func(T) error) error {
	for index, element := range elements {
		if err := visit(element); err != nil {
			return fmt.Errorf("%s[%d]: %w", key, index, err)
		}
	}
	return nil
}

func (b *planBuilder) validateSettings() error {
	scenario := b.scenario
	for _, count := range []int{scenario.MemberCount, b.plan.MemberCount} {
		if count < protocol.MinMemberCount || count > protocol.MaxMemberCount {
			return fmt.Errorf("members=%d, expected %d to %d", count, protocol.MinMemberCount, protocol.MaxMemberCount)
		}
	}
	for _, duration := range []Duration{scenario.Duration, Duration(b.plan.Duration)} {
		if duration <= 0 || duration > maxDuration {
			return fmt.Errorf("duration=%s, expected a positive duration of at most %s", duration, maxDuration)
		}
	}
	switch {
	case b.plan.HostCount < 0 || b.plan.HostCount > b.plan.MemberCount:
		return fmt.Errorf("hosts=%d, expected at most one for each of the %d members", b.plan.HostCount, b.plan.MemberCount)
	case scenario.Liars.Count < 0 || scenario.Liars.Count >= scenario.MemberCount:
		return fmt.Errorf("liars.count=%d, expected 0 to %d", scenario.Liars.Count, scenario.MemberCount-1)
	case scenario.Liars.FloodRate < 0:
		return fmt.Errorf("liars.flood_rate=%d, expected at least 0", scenario.Liars.FloodRate)
	}
	return errors.Join(adversary.ValidateBehaviours(scenario.Liars.Behaviours), scenario.Load.Validate(), check.ValidatePromiseNames(scenario.Exercises))
}

func (b *planBuilder) resolveGroups() error {
	b.resolver = newResolver(b.scenario.MemberCount, b.plan.MemberCount, b.scenario.Liars.Count, b.plan.Seed)
	b.plan.Liars = b.groups[GroupLiars]
	for index := range b.plan.HostCount {
		b.setGroup(formatHostGroupName(index), slices.DeleteFunc(slices.Clone(b.groups[GroupAll]), func(id protocol.MemberID) bool {
			return FindHost(id, b.plan.HostCount) != index
		}))
	}
	if err := b.resolveSites(); err != nil {
		return err
	}
	return visitEach("groups", b.scenario.Groups, b.addGroup)
}

func (b *planBuilder) resolveTimeline() error {
	plan := b.plan
	if b.scenario.Liars.IsDead {
		plan.Occurrences = []Occurrence{{Effect: Effect{Action: ActionKill}, Members: plan.Liars, Begin: BeforeStart, End: Never}}
	}
	if b.scenario.Network.HasImpairments {
		plan.Occurrences = append(plan.Occurrences, b.listImpairments()...)
	}
	err := visitEach("clocks", b.scenario.Clocks, func(clock Clock) error {
		ids, err := b.resolveSelector(clock.Target)
		effect := Effect{Action: ActionClockStep, Offset: clock.Offset, Spread: clock.Spread}
		plan.Occurrences = append(plan.Occurrences, Occurrence{Effect: effect, Members: ids, Begin: BeforeStart, End: Never})
		return err
	})
	err = errors.Join(err, visitEach("faults", b.scenario.Faults, func(fault Fault) error {
		if err := errors.Join(fault.validateKeys(), fault.validateTimes(b.scenario.Duration)); err != nil {
			return err
		}
		if fault.IsExternal && plan.HostCount == 0 {
			return errors.New("an external fault needs the key hosts")
		}
		occurrences, err := b.expandFault(fault)
		plan.Occurrences = append(plan.Occurrences, occurrences...)
		return err
	}))
	slices.SortStableFunc(plan.Occurrences, func(a, b Occurrence) int { return cmp.Compare(a.Begin, b.Begin) })
	var healedAt time.Duration
	for _, occurrence := range plan.Occurrences {
		if occurrence.Action != ActionPartition {
			continue
		}
		if occurrence.Begin < healedAt {
			return fmt.Errorf("the partition at %s begins before the previous one heals, expected one at a time", occurrence.Begin)
		}
		healedAt = occurrence.End
	}
	return err
}

func (b *planBuilder) resolveDisks() (err error) {
	plan := b.plan
	if !b.scenario.NoFsync.isEmpty() {
		if plan.NoFsyncMembers, err = b.resolveSelector(b.scenario.NoFsync); err != nil {
			return fmt.Errorf("no_fsync: %w", err)
		}
	}
	for _, id := range b.groups[GroupAll] {
		isFaulty, isVolatile := slices.Contains(plan.NoFsyncMembers, id), false
		for _, occurrence := range plan.Occurrences {
			if !occurrence.IsExternal && occurrence.MayAffectMember(id) {
				isFaulty = isFaulty || occurrence.Action.IsDiskFault()
				isVolatile = isVolatile || occurrence.Action.IsLosingUnsyncedWrites() || occurrence.Action == ActionSignerPowerLoss
			}
		}
		if isFaulty || isVolatile {
			plan.FaultyDiskMembers = append(plan.FaultyDiskMembers, id)
		}
		if isVolatile {
			plan.VolatileDiskMembers = append(plan.VolatileDiskMembers, id)
		}
	}
	return nil
}

func (b *planBuilder) resolveSigners() (err error) {
	plan := b.plan
	if !b.scenario.Signers.isEmpty() {
		if plan.SignerMembers, err = b.resolveSelector(b.scenario.Signers); err != nil {
			return fmt.Errorf("signers: %w", err)
		}
	}
	// These actions edit the files beside a node's keys, or end a signer's process.
	localActions := []Action{ActionRotateKeys, ActionUpgrade, ActionReboot, ActionFailingFsync, ActionFullDisk}
	for _, id := range b.groups[GroupAll] {
		hasSigner := slices.Contains(plan.SignerMembers, id)
		if hasSigner && (plan.HostCount > 0 || slices.Contains(plan.Liars, id)) {
			return fmt.Errorf("signers has member %d, expected only honest members and no key hosts", id)
		}
		for _, fault := range plan.Occurrences {
			needsLocalKeys := fault.HasBothVoteLogs || slices.Contains(localActions, fault.Action)
			if fault.MayAffectMember(id) && (hasSigner && needsLocalKeys || !hasSigner && fault.Action.IsSignerFault()) {
				return fmt.Errorf("action %s does not apply to member %d: hasSigner=%t, expected %t", fault.Action, id, hasSigner, !hasSigner)
			}
		}
	}
	return nil
}

func (b *planBuilder) scaleTimes(times ...*Duration) {
	for _, stated := range times {
		*stated = min(Duration(math.Round(float64(*stated)*b.timeScale)), Duration(b.plan.Duration))
	}
}

func (b *planBuilder) resolveClients() error {
	share := float64(b.memberCount) / float64(b.statedCount)
	b.plan.Load = b.scenario.Load.ScalePhases(share, share)
	if len(b.plan.Liars) > 0 && !b.scenario.Liars.IsDead {
		b.plan.Load.EvidenceInterval = cmp.Or(b.plan.Load.EvidenceInterval, defaultEvidenceInterval)
	}
	for index := range b.plan.Load.Phases {
		b.scaleTimes(&b.plan.Load.Phases[index].From, &b.plan.Load.Phases[index].To)
	}
	return visitEach("expect", b.scenario.Expectations, func(expectation Expectation) (err error) {
		if err := expectation.Validate(b.scenario.Duration); err != nil {
			return err
		}
		b.scaleTimes(&expectation.From, &expectation.To, &expectation.QuietFrom, &expectation.QuietTo)
		expectation.MinAccusedCount = b.scaleCount(expectation.MinAccusedCount)
		expectation.MinConvictedCount = b.scaleCount(expectation.MinConvictedCount)
		if !expectation.Target.isEmpty() {
			expectation.Members, err = b.resolveSelector(expectation.Target)
		}
		b.plan.Expectations = append(b.plan.Expectations, expectation.Expectation)
		return err
	})
}
