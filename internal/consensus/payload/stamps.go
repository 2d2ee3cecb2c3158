package payload

import (
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/pacemaker"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// StampSource holds the digests and nonces that this member's clients want stamped.
type StampSource interface {
	// HasPending reports whether a tree cut now would have leaves. While it is
	// false the engine sets no timer for a cut, so the source wakes its caller on a change.
	HasPending() bool
	// HasUncutRequests reports whether a request has arrived since the latest call of CutTree.
	HasUncutRequests() bool
	// CutTree fixes the member's tree for batch and returns its root, or nil if
	// it is empty. isCarrying is true if the tree holds a root whose owner
	// requires an audit; this member then does not prepare a header that
	// drops its own root, unless an audit shows that its anchor was not selected.
	// It is called as the batch opens and again for each retry,
	// so a batch that takes many rounds covers the requests that are still waiting.
	CutTree(batch uint64) (root *protocol.Hash, isCarrying bool)
}

// MaxStampCutCount is the number of latest cuts of one batch to which a stamp path may belong.
const MaxStampCutCount = 8

// A member cuts its tree with its anchor. Each time that its root misses a proposal, as with a slow clock, it cuts and sends
// it stampLeadStep periods earlier, up to maxStampLead; stampLeadDecayCount timely roots undo one such step.
const (
	stampLeadStep       = 0.1
	maxStampLead        = 0.6
	stampLeadDecayCount = 256
	// A run of minTimelyRunLength timely roots suggests that a fault has passed, and quickDecayCount then undo a step.
	// That length doubles, up to stampLeadDecayCount, whenever a root misses during the quick decay.
	minTimelyRunLength, quickDecayCount = 16, 6
)

// maxRecentHeaderAge, in periods, tells a late certificate from those of a member that is catching up.
const maxRecentHeaderAge = 3

// batchStamps holds this member's stamp roots for one batch.
type batchStamps struct {
	// root was cut at cutAt, for the anchor of round.
	root       *protocol.Hash
	round      uint64
	cutAt      time.Duration
	isCarrying bool
	// earlyRound is the round for which root was sent by the batch's opening, or 0.
	earlyRound uint64
	// hadFullLead means that it was sent when the lead required, not later.
	hadFullLead bool
	// isAwaitingCut is set while requests wait for the batch to open.
	isAwaitingCut bool
	// roots holds the roots of the latest cuts, and paths lead from those to the stamps roots of the latest proposals.
	roots []protocol.Hash
	paths []*protocol.Path
	// auditedPath is the latest of paths that came from an audit.
	auditedPath *protocol.Path
	// answeredHash names the latest proposal whose coordinator has sent this member its own copy.
	answeredHash protocol.Hash
}

func (stamps *batchStamps) coversAnyCut(path *protocol.Path, header *protocol.Header) bool {
	return path != nil && slices.ContainsFunc(stamps.roots, func(root protocol.Hash) bool { return path.LinksStampRoot(root, header) })
}

func (stamps *batchStamps) findPath(header *protocol.Header) *protocol.Path {
	if index := slices.IndexFunc(stamps.paths, func(path *protocol.Path) bool { return stamps.coversAnyCut(path, header) }); index >= 0 {
		return stamps.paths[index]
	}
	return nil
}

// certifiedStamps is a batch whose outcome waits for the coordinator's own copy of the proposal.
type certifiedStamps struct {
	batchStamps
	batch     *safety.Batch
	result    local.Commit
	expiresAt time.Duration
}

// Stamps gets this member's stamp roots into headers.
type Stamps struct {
	member *local.Member
	router *delivery.Router
	// source may be nil.
	source StampSource
	// lead is in periods.
	lead float64
	// timelyCount is the length of the current run of timely roots, and doublingCount how often the required one has doubled.
	timelyCount, doublingCount int
	// cuts holds the batches after the head: an uncommitted tip, the next batch, and that of a chained anchor.
	cuts      map[uint64]*batchStamps
	certified *certifiedStamps
	late      lateRoot
}

func (s *Stamps) getCuts(batch uint64) *batchStamps {
	if s.cuts[batch] == nil {
		s.cuts[batch] = new(batchStamps)
	}
	return s.cuts[batch]
}

func (s *Stamps) getNext() *batchStamps { return s.getCuts(s.member.Child.Batch) }

// SendRoot sends the stamp root ahead of the anchor: by the member's lead before the batch opens, and to the next coordinator when a round
// is being skipped. In a retry, a third of the anchors arrive after the proposal, and their stamps would otherwise wait another slot.
func (s *Stamps) SendRoot(slot *pacemaker.Slot, isSkipping bool) {
	m, stamps, round := s.member, s.getNext(), s.member.Round
	if stamps.isAwaitingCut = !slot.IsOpen && stamps.round == 0 && s.hasPending(); slot.IsOpen {
		round++
	}
	if stamps.round >= round || slot.IsOpen && !isSkipping || !s.hasPending() {
		return
	}
	if !slot.IsOpen {
		// A member whose clock is slow can hold the prepare certificate before its batch opens.
		if !m.HasReached(slot.OpensAt-m.ScalePeriod(s.lead)) || stamps.earlyRound != 0 && !m.FindJustification().CanExtend {
			return
		}
		s.noteTimelyCut(slot)
	}
	if s.cutTree(stamps, m.Child.Batch, round); stamps.root == nil {
		return
	}
	message, coordinator := &wire.StampRoot{Batch: m.Child.Batch, Root: *stamps.root}, m.GetPeer(m.GetCoordinator(round))
	// A lost root delays its stamps by a slot. A carrier would also audit, and so delay the batch.
	var isSuperseded delivery.StopCondition
	if sentAt := m.GetAttemptID(); stamps.isCarrying {
		isSuperseded = func() bool { return slot.IsOpen || m.GetAttemptID() != sentAt }
	}
	s.router.SendStampRoot(isSuperseded, message, coordinator)
}

func (s *Stamps) hasPending() bool { return s.source != nil && s.source.HasPending() }

func (s *Stamps) noteTimelyCut(slot *pacemaker.Slot) {
	stamps := s.getNext()
	stamps.earlyRound, stamps.hadFullLead = s.member.Round, s.member.Now.Monotonic < slot.OpensAt+s.member.ScalePeriod(stampLeadStep/2-s.lead)
}

// NoteAnchor follows the anchor of the current round. A coordinator waits for those that are taken as their batch falls due.
func (s *Stamps) NoteAnchor(slot *pacemaker.Slot) {
	m, stamps := s.member, s.getNext()
	if stamps.root != nil && stamps.earlyRound != m.Round && m.Now.Monotonic < slot.DueAt+m.ScalePeriod(stampLeadStep/2) {
		s.noteTimelyCut(slot)
	}
}

// cutChainedTree returns the root for a chained anchor of round, or nil.
func (s *Stamps) cutChainedTree(round uint64) *protocol.Hash {
	batch, stamps := s.member.Child.Batch+1, new(batchStamps)
	s.cuts[batch] = stamps
	if s.hasPending() {
		s.cutTree(stamps, batch, round)
	}
	return stamps.root
}

func (s *Stamps) cutTree(stamps *batchStamps, batch, round uint64) {
	s.reportResult()
	stamps.round, stamps.cutAt, stamps.isAwaitingCut = round, s.member.Now.Monotonic, false
	if stamps.root, stamps.isCarrying = s.source.CutTree(batch); stamps.root != nil {
		stamps.roots = local.AppendBounded(stamps.roots, *stamps.root, MaxStampCutCount)
	}
}

// GetRoot returns the root for the anchor of round, or nil. It cuts the tree unless a recent one exists.
func (s *Stamps) GetRoot(round uint64) *protocol.Hash {
	stamps := s.getNext()
	if (stamps.round < round || s.member.Now.Monotonic > stamps.cutAt+s.member.ScalePeriod(1)) && s.hasPending() {
		s.cutTree(stamps, s.member.Child.Batch, round)
	}
	return stamps.root
}

// KeepPath takes the path, which may be nil, that the coordinator of a proposal has for this member.
// A valid one outlasts the round, because a repeat of the header carries no path.
func (s *Stamps) KeepPath(path *protocol.Path, header *protocol.Header, headerHash protocol.Hash) {
	s.sampleProposal(header)
	stamps := s.cuts[header.Batch]
	if s.certified != nil && s.certified.batch.Hash == headerHash {
		stamps = &s.certified.batchStamps
		defer s.reportResult()
	}
	if stamps == nil {
		return
	}
	stamps.answeredHash = headerHash
	if stamps.coversAnyCut(path, header) {
		stamps.paths = local.AppendBounded(stamps.paths, path, MaxStampCutCount)
	}
}

// HandleBatch reports the outcome of a new batch. Collectors can certify it although the datagram with
// this member's path was lost, and the outcome then waits up to a delay bound for another copy.
func (s *Stamps) HandleBatch(batch *safety.Batch) {
	s.reportResult()
	m, header, parent := s.member, batch.Header, s.member.FindBatch(batch.Header.Batch-1)
	isOnSchedule := parent != nil && batch.Certificate.VoteRound == header.ParentRound+1 &&
		batch.Verifier.ComputeSlotStart(header.TimeUnixMillis) == batch.Verifier.ComputeNextSlotStart(parent.Header) &&
		m.Now.GetUnixMillis() < header.TimeUnixMillis+m.ScalePeriod(maxRecentHeaderAge).Milliseconds()
	result := local.Commit{Certificate: batch.Certificate, IsOnSchedule: isOnSchedule}
	stamps := &certifiedStamps{*s.getCuts(header.Batch), batch, result, m.Now.Monotonic + m.GetBaseDelayBound()}
	s.certified = stamps
	maps.DeleteFunc(s.cuts, func(cutBatch uint64, _ *batchStamps) bool { return cutBatch <= header.Batch })
	if len(stamps.roots) == 0 || stamps.answeredHash == batch.Hash || !s.router.CanLoseMessages(m.GetPeer(header.Coordinator)) {
		s.reportResult()
	}
}

// ExpireResult ends the wait that HandleBatch began.
func (s *Stamps) ExpireResult() {
	if s.certified != nil && s.member.HasReached(s.certified.expiresAt) {
		s.reportResult()
	}
}

// reportResult also adapts the lead of the next cut.
func (s *Stamps) reportResult() {
	stamps := s.certified
	if stamps == nil {
		return
	}
	result, header := stamps.result, stamps.batch.Header
	result.StampPath = stamps.findPath(header)
	result.IsPathFromAudit = result.StampPath != nil && result.StampPath == stamps.auditedPath
	result.IsStampRootIgnored = result.StampPath == nil && stamps.earlyRound == header.Round && result.Certificate.VoteRound == header.Round
	if result.StampPath != nil {
		s.decayLead()
	} else if stamps.earlyRound >= header.Round && result.Certificate.VoteRound == header.Round && stamps.hadFullLead || stamps.isAwaitingCut && result.IsOnSchedule {
		s.raiseLead()
	}
	s.certified, s.member.Actions.StampResults = nil, append(s.member.Actions.StampResults, result)
}

func (s *Stamps) isDecayingQuickly() bool {
	return s.timelyCount > minTimelyRunLength<<s.doublingCount
}

func (s *Stamps) decayLead() {
	decayCount := stampLeadDecayCount
	if s.timelyCount++; s.isDecayingQuickly() {
		decayCount = quickDecayCount
	}
	if s.lead = max(0, s.lead-stampLeadStep/float64(decayCount)); s.timelyCount > 2*stampLeadDecayCount {
		s.doublingCount = 0
	}
}

func (s *Stamps) raiseLead() {
	if s.isDecayingQuickly() && minTimelyRunLength<<s.doublingCount < stampLeadDecayCount {
		s.doublingCount++
	}
	s.lead, s.timelyCount = min(s.lead+stampLeadStep, maxStampLead), 0
}
