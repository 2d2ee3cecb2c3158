package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
)

// Action is a kind of fault.
type Action string

// The actions that stop or start processes.
const (
	ActionKill          Action = "kill"
	ActionPause         Action = "pause"
	ActionRestart       Action = "restart"
	ActionEmptyDisk     Action = "empty_disk"
	ActionOldDisk       Action = "old_disk"
	ActionPowerLoss     Action = "power_loss"
	ActionSecondProcess Action = "second_process"
	ActionCPULimit      Action = "cpu_limit"
	// ActionReboot is a power loss of the whole machine, which also loses the restart marker and resets no connection.
	ActionReboot Action = "reboot"
	// ActionUpgrade restarts a member that has run the previous release until then.
	ActionUpgrade Action = "upgrade"
)

// The actions on a member's signer.
const (
	ActionSignerKill      Action = "signer_kill"
	ActionSignerPowerLoss Action = "signer_power_loss"
	ActionSignerPause     Action = "signer_pause"
)

// The actions on a member's gateway alone. Its node runs on.
const (
	ActionGatewayKill      Action = "gateway_kill"
	ActionGatewayEmptyDisk Action = "gateway_empty_disk"
	ActionGatewaySlowDisk  Action = "gateway_slow_disk"
	ActionGatewayFullDisk  Action = "gateway_full_disk"
)

// The actions that a member's process applies to itself.
const (
	ActionClockStep     Action = "clock_step"
	ActionSlowDisk      Action = "slow_disk"
	ActionBlockedDisk   Action = "blocked_disk"
	ActionFailingFsync  Action = "failing_fsync"
	ActionFullDisk      Action = "full_disk"
	ActionSetBehaviours Action = "set_behaviours"
)

// The actions that a router applies, or without one the members' socket filters.
const (
	ActionPartition  Action = "partition"
	ActionBlockedUDP Action = "blocked_udp"
	// ActionBrokenRoute drops the packets between its sides. Unlike partitions, several may overlap, and none is an outage.
	ActionBrokenRoute Action = "broken_route"
)

// The actions that only a router applies.
const (
	ActionLinkDelay      Action = "link_delay"
	ActionBandwidthLimit Action = "bandwidth_limit"
)

// ActionSlowNetwork multiplies all round trips. A router applies it, and on separate machines the operator does.
const ActionSlowNetwork Action = "slow_network"

// The actions that request a new member set. They have no duration.
const (
	ActionRotateKeys    Action = "rotate_keys"
	ActionRemove        Action = "remove"
	ActionReinstate     Action = "reinstate"
	ActionSetParameters Action = "set_parameters"
)

// actionKeys lists the keys that each action accepts, besides those of its timing.
var actionKeys = map[Action][]string{
	ActionRotateKeys:       {"target"},
	ActionRemove:           {"target"},
	ActionReinstate:        {"target"},
	ActionSetParameters:    {"parameters"},
	ActionSignerKill:       {"target"},
	ActionSignerPowerLoss:  {"target"},
	ActionSignerPause:      {"target"},
	ActionGatewayKill:      {"target"},
	ActionGatewayEmptyDisk: {"target"},
	ActionGatewaySlowDisk:  {"target", "delay"},
	ActionGatewayFullDisk:  {"target"},
	ActionKill:             {"target"},
	ActionPause:            {"target", "external"},
	ActionStall:            {"target", "mean_interval", "min_stall", "max_stall", "tail_index"},
	ActionRestart:          {"target"},
	ActionReboot:           {"target"},
	ActionBrokenRoute:      {"sides"},
	ActionEmptyDisk:        {"target", "both_vote_logs"},
	ActionOldDisk:          {"target", "both_vote_logs", "backup_at"},
	ActionPowerLoss:        {"target", "external"},
	ActionSecondProcess:    {"target", "side"},
	ActionCPULimit:         {"target", "cpu_share", "cpu_period", "ramp"},
	ActionSlowNetwork:      {"factor", "ramp"},
	ActionUpgrade:          {"target"},
	ActionBlockedUDP:       {"target"},
	ActionLinkDelay:        {"target", "delay", "external"},
	ActionBandwidthLimit:   {"target", "megabits_per_second", "external"},
	ActionClockStep:        {"target", "offset", "spread"},
	ActionPartition:        {"sides", "one_way", "external"},
	ActionSlowDisk:         {"target", "delay", "ramp"},
	ActionBlockedDisk:      {"target"},
	ActionFailingFsync:     {"target"},
	ActionFullDisk:         {"target"},
	ActionSetBehaviours:    {"target", "behaviours"},
}

// IsDiskFault reports whether action makes the reads and writes of a running member slow or fail.
func (action Action) IsDiskFault() bool {
	return slices.Contains([]Action{ActionSlowDisk, ActionBlockedDisk, ActionFailingFsync, ActionFullDisk}, action)
}

// IsSignerFault reports whether action stops or pauses the signers of its members.
func (action Action) IsSignerFault() bool {
	return action == ActionSignerKill || action == ActionSignerPowerLoss || action == ActionSignerPause
}

// IsStopping reports whether action ends its members' processes, which start again when the fault ends.
func (action Action) IsStopping() bool {
	return action.IsLosingUnsyncedWrites() ||
		slices.Contains([]Action{ActionKill, ActionRestart, ActionUpgrade, ActionEmptyDisk, ActionOldDisk}, action)
}

// IsLosingUnsyncedWrites reports whether action cuts the power of its members' disks.
func (action Action) IsLosingUnsyncedWrites() bool {
	return action == ActionPowerLoss || action == ActionReboot
}

func (action Action) hasSides() bool { return action == ActionPartition || action == ActionBrokenRoute }

// IsDroppingPackets reports whether action is applied by a router if there is one, and otherwise by socket filters.
func (action Action) IsDroppingPackets() bool {
	return action.hasSides() || action == ActionBlockedUDP
}

// IsInProcess reports whether only the member's own process can apply action.
func (action Action) IsInProcess() bool {
	return action.IsDiskFault() || action == ActionClockStep || action == ActionSetBehaviours
}

// IsMemberChange reports whether action requests a new member set.
func (action Action) IsMemberChange() bool {
	return slices.Contains([]Action{ActionRotateKeys, ActionRemove, ActionReinstate, ActionSetParameters}, action)
}

// Effect holds what a fault does to its members.
type Effect struct {
	Action Action `json:"action"`
	// IsExternal declares a fault that something other than the lab applies.
	IsExternal bool `json:"external,omitempty"`
	// IsOneWay drops only what a side of a partition sends to the sides after it.
	IsOneWay bool `json:"one_way,omitempty"`
	// Offset is added to the wall clock.
	Offset Duration `json:"offset,omitempty"`
	// Spread adds a further offset between -Spread and Spread, which differs among the members.
	Spread Duration `json:"spread,omitempty"`
	// Delay is added to each sync of a slow disk, or to each packet that a member sends.
	Delay      Duration `json:"delay,omitempty"`
	Behaviours []string `json:"behaviours,omitempty"`
	// HasBothVoteLogs extends an empty or old disk to the copy of the vote log beside the keys.
	HasBothVoteLogs bool `json:"both_vote_logs,omitempty"`
	// BackupAt is when the backup that an old disk restores is taken.
	BackupAt Duration `json:"backup_at,omitempty"`
	// Side, counted from 1, puts a second process on that side of each partition. By default it is on its member's side.
	Side int `json:"side,omitempty"`
	// CPUShare is the share of the time in which a process may run.
	CPUShare float64 `json:"cpu_share,omitempty"`
	// CPUPeriod is the interval in which it gets that share.
	CPUPeriod Duration `json:"cpu_period,omitempty"`
	// Factor multiplies the round trips.
	Factor float64 `json:"factor,omitempty"`
	// MegabitsPerSecond limits a member's peer traffic, each way.
	MegabitsPerSecond float64 `json:"megabits_per_second,omitempty"`
	// Parameters has 0 for each value that stays.
	Parameters protocol.Parameters `json:"parameters,omitzero"`
	Stalls
}

// NeedsRouter reports whether the lab can apply the effect only on one machine.
func (effect Effect) NeedsRouter() bool {
	return effect.isDelayingPackets() || !effect.IsExternal && effect.Side != 0
}

func (effect Effect) isDelayingPackets() bool {
	return !effect.IsExternal && (effect.Action == ActionLinkDelay || effect.Action == ActionBandwidthLimit)
}

// Fault is an entry of a scenario's timeline. Its times count from the start of the run.
type Fault struct {
	Effect
	Target Selector   `json:"target"`
	Sides  []Selector `json:"sides"`
	At     Duration   `json:"at"`
	// Duration is how long the fault lasts. If it is 0, a restart, an empty or old disk and a
	// power loss start the process again at once, and any other fault lasts until the end of the run.
	Duration Duration `json:"duration"`
	// Ramp is the time over which the effect grows linearly to its stated size.
	Ramp Duration `json:"ramp"`
	// Every repeats the fault while that is before Until.
	Every Duration `json:"every"`
	// IsRolling applies the fault to one member after another, evenly from At to Until.
	IsRolling bool     `json:"rolling"`
	Until     Duration `json:"until"`
}

// Occurrence is one application of a fault to definite members.
type Occurrence struct {
	Effect
	// Members is in ascending order. It is nil for an action with Sides, and for a Role until Begin.
	Members []protocol.MemberID `json:"members,omitempty"`
	// Role is TargetCoordinator, TargetLeader or empty.
	Role  string                `json:"role,omitempty"`
	Sides [][]protocol.MemberID `json:"sides,omitempty"`
	Begin time.Duration         `json:"begin"`
	// End is Never if the fault lasts until the end of the run.
	End time.Duration `json:"end"`
}

// HasMember reports whether the occurrence applies to id.
func (occurrence *Occurrence) HasMember(id protocol.MemberID) bool {
	_, isFound := slices.BinarySearch(occurrence.Members, id)
	return isFound
}

// MayAffectMember reports whether id is one of the occurrence's members, is on one of its sides, or may turn out to have its role.
func (occurrence *Occurrence) MayAffectMember(id protocol.MemberID) bool {
	return occurrence.Role != "" || occurrence.HasMember(id) || occurrence.FindSide(id) > 0
}

// FindSide returns the side of the partition that id is on, counted from 1, or 0 for none.
func (occurrence *Occurrence) FindSide(id protocol.MemberID) int {
	return 1 + slices.IndexFunc(occurrence.Sides, func(side []protocol.MemberID) bool { return slices.Contains(side, id) })
}

// ComputeClockOffset returns how far the occurrence moves the clock of id, which must be one of its members.
func (occurrence *Occurrence) ComputeClockOffset(id protocol.MemberID) time.Duration {
	index, _ := slices.BinarySearch(occurrence.Members, id)
	position := float64(2*index+1)/float64(len(occurrence.Members)) - 1
	return time.Duration(occurrence.Offset) + time.Duration(position*float64(occurrence.Spread))
}

func (fault *Fault) validateKeys() error {
	allowed, isKnown := actionKeys[fault.Action]
	if !isKnown {
		return fmt.Errorf("action=%q, expected one of %s", fault.Action, slices.Sorted(maps.Keys(actionKeys)))
	}
	for key, isSet := range map[string]bool{
		"target": !fault.Target.isEmpty(), "sides": fault.Sides != nil, "external": fault.IsExternal, "one_way": fault.IsOneWay,
		"offset": fault.Offset != 0, "spread": fault.Spread != 0, "delay": fault.Delay != 0, "behaviours": fault.Behaviours != nil,
		"both_vote_logs": fault.HasBothVoteLogs, "backup_at": fault.BackupAt != 0, "side": fault.Side != 0,
		"cpu_period": fault.CPUPeriod != 0, "factor": fault.Factor != 0, "ramp": fault.Ramp != 0,
		"cpu_share": fault.CPUShare != 0, "megabits_per_second": fault.MegabitsPerSecond != 0, "parameters": fault.Parameters != protocol.Parameters{},
		"mean_interval": fault.MeanInterval != 0, "min_stall": fault.MinStall != 0, "max_stall": fault.MaxStall != 0,
		"tail_index": fault.TailIndex != 0,
	} {
		if isSet && !slices.Contains(allowed, key) {
			return fmt.Errorf("action %s does not use %s, expected only %s", fault.Action, key, allowed)
		}
	}
	switch {
	case fault.Action == ActionStall:
		return fault.validateParameters()
	case fault.Action.hasSides() && len(fault.Sides) < 2:
		return fmt.Errorf("sides has %d entries, expected at least 2", len(fault.Sides))
	case fault.Action.IsMemberChange() && fault.Duration != 0:
		return fmt.Errorf("action %s does not use duration", fault.Action)
	case fault.Action == ActionSetParameters && fault.Parameters == protocol.Parameters{}:
		return fmt.Errorf("parameters=%+v, expected some of version, period_ms, max_time_error_ms and epoch_length", fault.Parameters)
	case fault.Action == ActionSetParameters && fault.Parameters.SealLag != 0 && fault.Parameters.Format < protocol.FormatV3:
		return fmt.Errorf("parameters=%+v, expected seal_lag only with version 3", fault.Parameters)
	case fault.Side < 0:
		return fmt.Errorf("side=%d, expected at least 1", fault.Side)
	case fault.Action == ActionCPULimit && (fault.CPUShare <= 0 || fault.CPUShare >= 1):
		return fmt.Errorf("cpu_share=%g, expected more than 0 and less than 1", fault.CPUShare)
	case fault.CPUPeriod != 0 && fault.CPUPeriod < minRepeatInterval:
		return fmt.Errorf("cpu_period=%s, expected at least %s", fault.CPUPeriod, minRepeatInterval)
	case fault.Action == ActionSlowNetwork && (fault.Factor <= 1 || fault.Factor > maxDelayFactor):
		return fmt.Errorf("factor=%g, expected more than 1 and at most %d", fault.Factor, maxDelayFactor)
	case fault.Action == ActionBandwidthLimit && fault.MegabitsPerSecond <= 0:
		return fmt.Errorf("megabits_per_second=%g, expected a positive rate", fault.MegabitsPerSecond)
	case slices.Contains(allowed, "delay") && fault.Delay <= 0:
		return fmt.Errorf("delay=%s, expected a positive duration", fault.Delay)
	case fault.Action == ActionClockStep && fault.Offset == 0 && fault.Spread == 0:
		return errors.New("offset and spread are both missing, expected at least one")
	}
	return adversary.ValidateBehaviours(fault.Behaviours)
}

func (fault *Fault) validateTimes(runDuration Duration) error {
	isRepeated := fault.Every != 0 || fault.IsRolling
	switch {
	case min(fault.At, fault.Duration, fault.Every, fault.BackupAt) < 0:
		return errors.New("at, duration, every or backup_at is negative")
	case fault.At >= runDuration:
		return fmt.Errorf("at=%s, expected less than the run's duration %s", fault.At, runDuration)
	case fault.Ramp < 0 || fault.Ramp > 0 && (isRepeated || fault.Ramp > cmp.Or(fault.Duration, runDuration-fault.At)):
		return fmt.Errorf("ramp=%s, expected a time within the fault's duration, and neither every nor rolling", fault.Ramp)
	case fault.BackupAt > fault.At:
		return fmt.Errorf("backup_at=%s, expected at most at=%s", fault.BackupAt, fault.At)
	case fault.Every != 0 && (fault.IsRolling || fault.Every < minRepeatInterval):
		return fmt.Errorf("every=%s, expected at least %s and no rolling", fault.Every, minRepeatInterval)
	case isRepeated && (fault.Until <= fault.At || fault.Until > runDuration):
		return fmt.Errorf("until=%s, expected a time after at=%s and within the run's duration %s", fault.Until, fault.At, runDuration)
	case !isRepeated && fault.Until != 0:
		return errors.New("until needs every or rolling")
	}
	return nil
}

const (
	minRepeatInterval = Duration(10 * time.Millisecond)
	maxDelayFactor    = 100
	rampStepCount     = 10
)

// splitIntoSteps returns overlapping occurrences that begin within ramp, and together have the effect of whole. Delays add up; factors and shares multiply.
func splitIntoSteps(whole Occurrence, ramp time.Duration) (steps []Occurrence) {
	for index := range rampStepCount {
		computeIncrease := func(final float64) float64 {
			return (rampStepCount + (final-1)*float64(index+1)) / (rampStepCount + (final-1)*float64(index))
		}
		step := whole
		step.Begin += ramp * time.Duration(index) / rampStepCount
		switch whole.Action {
		case ActionSlowNetwork:
			step.Factor = computeIncrease(whole.Factor)
		case ActionCPULimit:
			step.CPUShare = 1 / computeIncrease(1/whole.CPUShare)
		default:
			step.Delay /= rampStepCount
		}
		steps = append(steps, step)
	}
	return steps
}

// expandFault returns the occurrences of fault. A repeated fault keeps its interval and duration when the timeline is scaled.
func (b *planBuilder) expandFault(fault Fault) ([]Occurrence, error) {
	if fault.Action == ActionSlowNetwork && len(b.plan.Routes) == 0 {
		return nil, errors.New("action slow_network needs the key network or regions")
	}
	if fault.Until == 0 {
		b.scaleTimes(&fault.Duration)
	}
	b.scaleTimes(&fault.At, &fault.Until, &fault.BackupAt, &fault.Ramp)
	at, until, duration := time.Duration(fault.At), time.Duration(max(fault.Until, fault.At+1)), time.Duration(fault.Duration)
	restartsAtOnce := fault.Action == ActionSignerPowerLoss || fault.Action == ActionGatewayEmptyDisk
	if duration == 0 && !restartsAtOnce && (!fault.Action.IsStopping() || fault.Action == ActionKill) {
		duration = Never
	}
	var occurrences []Occurrence
	addOccurrence := func(occurrence Occurrence, begin time.Duration) {
		occurrence.Begin, occurrence.End = begin, begin+min(duration, Never-begin)
		// The requests of the last slots are answered after the timeline, so a repeated fault must not outlast it.
		if fault.Until != 0 && duration != Never {
			occurrence.End = min(occurrence.End, b.plan.Duration)
		}
		occurrences = append(occurrences, occurrence)
	}
	for begin := at; begin < until; begin += cmp.Or(time.Duration(fault.Every), until) {
		occurrence, err := b.resolveFault(fault)
		if err != nil {
			return nil, err
		}
		if !fault.IsRolling {
			addOccurrence(occurrence, begin)
			continue
		}
		if len(occurrence.Members) == 0 {
			return nil, errors.New("rolling needs a target with definite members")
		}
		for index, id := range occurrence.Members {
			addOccurrence(Occurrence{Effect: fault.Effect, Members: []protocol.MemberID{id}}, at+(until-at)*time.Duration(index)/time.Duration(len(occurrence.Members)))
		}
	}
	if fault.Ramp > 0 {
		return splitIntoSteps(occurrences[0], time.Duration(fault.Ramp)), nil
	}
	return occurrences, nil
}

func (r *resolver) resolveFault(fault Fault) (occurrence Occurrence, err error) {
	occurrence.Effect = fault.Effect
	switch {
	case fault.Action.hasSides():
		occurrence.Sides, err = r.resolveSides(fault.Sides)
	case fault.Action == ActionSetParameters || fault.Action == ActionSlowNetwork:
	case isRole(fault.Target.Group) && (fault.Action.IsMemberChange() || fault.Action == ActionUpgrade || fault.Action == ActionStall):
		err = fmt.Errorf("target=%s, expected definite members for %s", fault.Target.Group, fault.Action)
	case isRole(fault.Target.Group) && fault.Target.RandomCount == 0:
		occurrence.Role = fault.Target.Group
	default:
		occurrence.Members, err = r.resolveSelector(fault.Target)
	}
	if fault.Action == ActionRotateKeys && slices.ContainsFunc(r.groups[GroupLiars], occurrence.HasMember) {
		return occurrence, errors.New("target has liars, expected only honest members")
	}
	if fault.Action == ActionSetBehaviours && (occurrence.Role != "" || slices.ContainsFunc(r.groups[GroupHonest], occurrence.HasMember)) {
		return occurrence, errors.New("target has honest members, expected only liars")
	}
	return occurrence, err
}

// resolveSides puts a member that several selectors name on the first of those sides.
func (r *resolver) resolveSides(selectors []Selector) (sides [][]protocol.MemberID, err error) {
	isAssigned := make([]bool, r.memberCount)
	for index, selector := range selectors {
		ids, err := r.resolveSelector(selector)
		if err != nil {
			return nil, fmt.Errorf("sides[%d]: %w", index, err)
		}
		side := slices.DeleteFunc(slices.Clone(ids), func(id protocol.MemberID) bool { return isAssigned[id] })
		if len(side) == 0 {
			return nil, fmt.Errorf("sides[%d] has only members of earlier sides", index)
		}
		for _, id := range side {
			isAssigned[id] = true
		}
		sides = append(sides, side)
	}
	return sides, nil
}
