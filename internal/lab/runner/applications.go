package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/entryload"
	"laketon.example/laketon/internal/lab/entrymeter"
	"laketon.example/laketon/internal/lab/history"
)

// drainMargin makes an entry that is never final exceed every limit on its latency.
const drainMargin = time.Second

// getDrainDuration returns how long the clients go on after the timeline.
func (r *runner) getDrainDuration() time.Duration {
	duration := drainDuration
	for _, expectation := range r.Plan.Expectations {
		duration = max(duration, time.Duration(expectation.GetLongestLatency())+drainMargin)
	}
	return duration
}

// startApplications drives the gateway of each honest member of this machine until ctx ends.
func (r *runner) startApplications(ctx context.Context) {
	entries := r.Plan.Entries
	if entries == nil {
		return
	}
	r.clients.Go(func() { r.recordUsage(ctx, true) })
	schedules := entrymeter.BuildSchedules(&entries.EntryLoad, len(entries.Senders), r.Plan.Duration)
	for _, s := range r.supervisors {
		if s.entry.IsByzantine {
			continue
		}
		var schedule *entrymeter.Schedule
		if rank := slices.Index(entries.Senders, s.entry.ID); rank >= 0 {
			schedule = schedules[rank]
		}
		r.clients.Go(func() {
			if err := s.runApplication(ctx, schedule); err != nil {
				r.abort(fmt.Errorf("record entries: %w", err))
			}
		})
	}
}

func (s *supervisor) runApplication(ctx context.Context, schedule *entrymeter.Schedule) error {
	r := s.runner
	nodes, err := entryload.NewNodesClient(r.trust, s.entry.APIURL)
	if err != nil {
		return err
	}
	application := &entryload.Application{
		Member: s.entry, Nodes: nodes, Schedule: schedule, Start: r.Start, FirstBatch: 1,
		Sizes: r.Plan.Entries.Sizes, IsAsync: r.Plan.Entries.IsAsync,
		WriteRecord: func(entries history.Entries) { r.history.BufferRecord(history.Record{Entries: &entries}) },
	}
	application.Member.GatewayURL = s.getGatewayURL()
	return application.RecordEntries(ctx)
}
