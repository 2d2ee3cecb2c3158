package payload

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// A coordinator proposes only after the most distant anchor has arrived. A nearer member uses that time to send a second stamp
// root, which adds the requests that arrived after its anchor. If that root is too late, the header still covers the anchor's.
// See journal/decisions/common-lead.md.

const (
	// The second root is due by the shortest of the latest proposalSampleCount times from an opening to its proposal.
	proposalSampleCount = 8
	// lateRootMargin covers the coordinator's sync and fan-out, which those samples include.
	lateRootMargin = 30 * time.Millisecond
	// A root that gains less than minLateRootGain periods is not worth its frame.
	minLateRootGain = 0.1
)

// lateRoot is the second stamp root for the latest batch that this member has anchored in a first attempt.
type lateRoot struct {
	batch       uint64
	coordinator *local.Peer
	// opensAt is when the batch is due by the wall clock. dueAt is [local.Never] unless a root is still to be sent.
	opensAt, dueAt time.Duration
	isSampled      bool
	// samples holds how long after an opening a root would have reached coordinator by its proposal.
	samples []time.Duration
}

// ScheduleLateRoot follows this member's anchor for the first attempt at the child of parent.
func (s *Stamps) ScheduleLateRoot(parent *protocol.Header, coordinator *local.Peer) {
	m, late, batch := s.member, &s.late, parent.Batch+1
	if late.coordinator != coordinator {
		late.coordinator, late.samples = coordinator, nil
	}
	late.batch, late.dueAt, late.isSampled = batch, local.Never, false
	late.opensAt = m.ConvertToMonotonic(m.Verifier.ComputeNextSlotStart(parent)) - m.GetLead(batch)
	if len(late.samples) == 0 || !m.IsPipelined || !s.router.CanAffordLateRoots() {
		return
	}
	if dueAt := late.opensAt + slices.Min(late.samples) - lateRootMargin; dueAt >= m.Now.Monotonic+m.ScalePeriod(minLateRootGain) {
		late.dueAt = dueAt
	}
}

// sampleProposal takes the header of a coordinator's own copy of its proposal.
func (s *Stamps) sampleProposal(header *protocol.Header) {
	m, late := s.member, &s.late
	if late.isSampled || header.Batch != late.batch || late.coordinator == nil || header.Coordinator != late.coordinator.ID {
		return
	}
	late.samples = local.AppendBounded(late.samples, m.Now.Monotonic-late.coordinator.RoundTrip-late.opensAt, proposalSampleCount)
	late.dueAt, late.isSampled = local.Never, true
}

// SendLateRoot sends the root that ScheduleLateRoot has scheduled, if requests have arrived since the anchor.
func (s *Stamps) SendLateRoot() {
	m, late := s.member, &s.late
	if late.batch < m.Child.Batch || !s.hasPending() || !m.HasReached(late.dueAt) {
		return
	}
	stamps, isTimely := s.getCuts(late.batch), m.Now.Monotonic < late.dueAt+lateRootMargin
	late.dueAt = local.Never
	// A carrier needs the path of its anchor's root, and a proposal has only that of the latest.
	if !isTimely || stamps.isCarrying || !s.source.HasUncutRequests() {
		return
	}
	s.reportResult()
	if root, _ := s.source.CutTree(late.batch); root != nil {
		stamps.roots = local.AppendBounded(stamps.roots, *root, MaxStampCutCount)
		s.router.SendStampRoot(nil, &wire.StampRoot{Batch: late.batch, Root: *root}, late.coordinator)
	}
}
