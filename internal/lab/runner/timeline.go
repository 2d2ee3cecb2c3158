package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/member"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/protocol"
)

const (
	// statusTimeout passes over an unresponsive member in the search for the coordinator.
	statusTimeout = time.Second
	// statusSampleSize is how many members are asked for the coordinator.
	statusSampleSize = 3
)

type stepKind uint8

const (
	stepBackup stepKind = iota
	stepBegin
	stepEnd
)

type step struct {
	at    time.Duration
	kind  stepKind
	fault *scenario.Occurrence
}

// listSteps returns the steps of the run that are due after elapsed, in order, and the faults that are in force then.
func listSteps(plan *scenario.Plan, elapsed time.Duration) (steps []step, active []*scenario.Occurrence) {
	for _, fault := range plan.Occurrences {
		if fault.Action == scenario.ActionOldDisk {
			steps = append(steps, step{time.Duration(fault.BackupAt), stepBackup, &fault})
		}
		steps = append(steps, step{fault.Begin, stepBegin, &fault}, step{fault.End, stepEnd, &fault})
		if fault.Begin <= elapsed && fault.End > elapsed {
			active = append(active, &fault)
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	return slices.DeleteFunc(steps, func(s step) bool { return s.at <= elapsed || s.at > plan.Duration }), active
}

func (r *runner) runTimeline(ctx context.Context, steps []step) error {
	if len(r.supervisors) == 0 {
		return nil
	}
	if err := r.setMeasuring(ctx, -r.Plan.Parameters.GetPeriod(), true); err != nil {
		return err
	}
	for _, next := range steps {
		if err := devnet.SleepFor(ctx, time.Until(r.Start.Add(next.at))); err != nil {
			return err
		}
		if err := r.performStep(ctx, next); err != nil {
			return err
		}
	}
	return r.setMeasuring(ctx, r.Plan.Duration, false)
}

// setMeasuring tells the members to begin or end counting frames. The offset at lies outside the measured slots, because all members wake.
func (r *runner) setMeasuring(ctx context.Context, at time.Duration, isMeasuring bool) error {
	if err := devnet.SleepFor(ctx, time.Until(r.Start.Add(at))); err != nil {
		return err
	}
	r.isMeasuring = isMeasuring
	if err := r.publishFaults(); err != nil {
		return err
	}
	r.runOnAll(func(s *supervisor) error {
		s.process.sendSignal(member.ReloadSignal)
		return nil
	})
	return nil
}

func (r *runner) performStep(ctx context.Context, next step) error {
	fault, isBegin := next.fault, next.kind == stepBegin
	if next.kind == stepBackup {
		r.queueBackups(fault)
		return nil
	}
	if fault.Action.IsMemberChange() {
		r.startMemberChange(ctx, fault)
		return nil
	}
	if isBegin && fault.Role != "" {
		id, err := r.findRole(ctx, fault.Role)
		if err != nil {
			return err
		}
		fault.Members = []protocol.MemberID{id}
	}
	if fault.IsExternal {
		r.recordOccurrence(history.NewInstant(r.Start.Add(next.at)), fault, isBegin)
		return nil
	}
	if isBegin {
		r.active = append(r.active, fault)
	} else {
		r.active = slices.DeleteFunc(r.active, func(other *scenario.Occurrence) bool { return other == fault })
	}
	r.recordOccurrence(0, fault, isBegin)
	isRouteFault := fault.Action == scenario.ActionBrokenRoute
	if r.isAppliedByMember(fault) || r.HasRouter && (fault.NeedsRouter() || fault.Action == scenario.ActionSlowNetwork || isRouteFault) {
		if err := r.publishFaults(); err != nil {
			return err
		}
	}
	for _, s := range r.supervisors {
		if !fault.Action.IsDroppingPackets() && !fault.HasMember(s.entry.ID) || isRouteFault && fault.FindSide(s.entry.ID) == 0 {
			continue
		}
		s.queueOperation(func() (err error) {
			if isBegin {
				err = s.beginFault(fault)
			} else {
				err = s.endFault(fault)
			}
			if r.isAppliedByMember(fault) {
				s.process.sendSignal(member.ReloadSignal)
				s.secondProcess.sendSignal(member.ReloadSignal)
				s.signerProcess.sendSignal(member.ReloadSignal)
			}
			return err
		})
	}
	return nil
}

func (r *runner) isAppliedByMember(fault *scenario.Occurrence) bool {
	if fault.Action == scenario.ActionBrokenRoute {
		return !r.HasRouter
	}
	return fault.Action.IsInProcess() || fault.Action.IsDroppingPackets()
}

// queueBackups takes the backups that fault will restore, unless another fault shares them.
func (r *runner) queueBackups(fault *scenario.Occurrence) {
	for _, s := range r.supervisors {
		if directory := s.getBackupDirectory(fault.BackupAt); !r.hasBackup[directory] && fault.MayAffectMember(s.entry.ID) {
			r.hasBackup[directory] = true
			s.queueOperation(func() error { return s.copyDirectory(directory) })
		}
	}
}

// publishFaults gives the faults in force to the router, and writes them to the members' settings file.
func (r *runner) publishFaults() error {
	settings := member.Settings{
		Setup: r.Plan.Setup, HistoryDirectory: r.getMemberHistoryDirectory(), HasRouter: r.HasRouter, IsMeasuring: r.isMeasuring,
		ShippedMembers: slices.Sorted(slices.Values(slices.Concat(r.assignment.shipped, r.assignment.upgraded))),
	}
	if !r.HasRouter {
		settings.Bursts = r.Plan.Bursts
	} else if err := r.network.applyFaults(r.active); err != nil {
		return err
	}
	for _, fault := range r.active {
		if r.isAppliedByMember(fault) {
			published := *fault
			// To a member's socket filters the two are the same, and a member of an earlier release knows only partitions.
			if published.Action == scenario.ActionBrokenRoute {
				published.Action = scenario.ActionPartition
			}
			settings.Faults = append(settings.Faults, published)
		}
	}
	content, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(r.getSettingsFile(), content, 0o644)
}

// findRole asks a few of this machine's running members, honest ones first, and believes the one in the highest round.
func (r *runner) findRole(ctx context.Context, role string) (holder protocol.MemberID, err error) {
	var highestRound uint64
	answerCount := 0
	for _, isByzantine := range []bool{false, true} {
		for _, s := range r.supervisors {
			isStopped := func(fault *scenario.Occurrence) bool {
				return (fault.Action.IsStopping() || fault.Action == scenario.ActionPause) && fault.HasMember(s.entry.ID)
			}
			if answerCount == statusSampleSize || s.entry.IsByzantine != isByzantine || slices.ContainsFunc(r.active, isStopped) {
				continue
			}
			if id, round, err := r.requestRole(ctx, s.entry.APIURL, role); err == nil {
				if answerCount++; round >= highestRound {
					holder, highestRound = id, round
				}
			}
		}
	}
	if answerCount == 0 {
		return 0, fmt.Errorf("find the %s: no member of this machine answers", role)
	}
	return holder, nil
}

func (r *runner) requestRole(ctx context.Context, apiURL, role string) (holder protocol.MemberID, round uint64, err error) {
	nodeClient, err := client.New(r.trust, apiURL)
	if err != nil {
		return 0, 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := nodeClient.GetStatus(ctx)
	if err != nil {
		return 0, 0, err
	}
	if role == scenario.TargetLeader {
		// In a stall every member is stale, and serves its latest batch only by number.
		certificate, err := nodeClient.GetBatch(ctx, status.Batch)
		if err != nil {
			return 0, 0, err
		}
		return certificate.Leader, certificate.Round, nil
	}
	return status.Coordinator, status.Round, nil
}

func (r *runner) recordFault(at history.Instant, kind history.FaultKind, isBegin bool, ids []protocol.MemberID) {
	record := history.Record{At: at}
	if fault := (&history.Fault{Kind: kind, Members: ids}); isBegin {
		record.Fault = fault
	} else {
		record.Heal = fault
	}
	r.history.WriteRecord(record)
}

// recordOccurrence writes the part of a fault that concerns this machine's members. Supervisors add whether those are available.
func (r *runner) recordOccurrence(at history.Instant, fault *scenario.Occurrence, isBegin bool) {
	ids := slices.DeleteFunc(slices.Clone(fault.Members), func(id protocol.MemberID) bool { return !r.isLocal(id) })
	switch {
	case fault.Action == scenario.ActionPartition && isBegin:
		r.history.WriteRecord(history.Record{At: at, Partition: &history.Partition{Sides: fault.Sides, IsOneWay: fault.IsOneWay}})
	case fault.Action == scenario.ActionPartition:
		r.history.WriteRecord(history.Record{At: at, Partition: &history.Partition{}})
	case fault.Action == scenario.ActionClockStep:
		r.recordClocks(ids)
	case len(ids) == 0:
	case fault.Action == scenario.ActionPause && fault.IsExternal:
		r.recordFault(at, history.FaultPaused, isBegin, ids)
	default:
		r.recordFault(at, history.FaultKind(fault.Action), isBegin, ids)
	}
}

func (r *runner) recordClocks(ids []protocol.MemberID) {
	idsByOffset := make(map[time.Duration][]protocol.MemberID)
	for _, id := range ids {
		var offset time.Duration
		for _, fault := range r.active {
			if fault.Action == scenario.ActionClockStep && fault.HasMember(id) {
				offset += fault.ComputeClockOffset(id)
			}
		}
		idsByOffset[offset] = append(idsByOffset[offset], id)
	}
	for _, offset := range slices.Sorted(maps.Keys(idsByOffset)) {
		r.history.WriteRecord(history.Record{Clock: &history.ClockOffset{Members: idsByOffset[offset], Offset: history.Duration(offset)}})
	}
}
