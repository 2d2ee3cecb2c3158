package payload

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

const (
	// disseminationDelay, in periods, is the time allowed for a proof to reach everyone.
	disseminationDelay = 6
	// offerDelay, in periods, is how long an honest coordinator needs without an offer.
	offerDelay = disseminationDelay + 2
	// A coordinator has offerPeriodCount periods, and at least minOfferAge, to act on an offer.
	offerPeriodCount = 20
	minOfferAge      = 10 * time.Second
	// After a header with new convictions has failed, one in convictingRetryOdds retries of its batch proposes them again.
	convictingRetryOdds = 4
	// maxPendingProofCount bounds one peer's unverified proofs. It covers all offers until the first is overdue.
	maxPendingProofCount = offerPeriodCount * wire.MaxNewConvictionCount
)

// offer records that this member has given a coordinator something that its headers left out.
type offer struct {
	coordinator *local.Peer
	// An offer is sent again on each new link. Its age counts from firstSentAt, or renewing links would postpone it forever.
	firstSentAt, sentAt time.Duration
}

func (o *offer) recordSend(coordinator *local.Peer, now time.Duration) {
	if o.sentAt = now; o.coordinator != coordinator {
		o.coordinator, o.firstSentAt = coordinator, now
	}
}

// isDelivered reports whether the offer went to the current coordinator, on a link that has stayed up.
func (o *offer) isDelivered(m *local.Member) bool {
	return o.coordinator == m.GetCoordinatorPeer() && o.coordinator.IsLinked() && o.coordinator.LinkChangedAt < o.sentAt
}

// isOverdue reports whether an honest coordinator would have acted on the offer.
func (o *offer) isOverdue(m *local.Member) bool {
	return o.coordinator == m.GetCoordinatorPeer() && m.Now.Monotonic > o.firstSentAt+max(minOfferAge, m.ScalePeriod(offerPeriodCount))
}

// findIncumbent returns the coordinator of the current round if it proposed the tip and is linked, or nil.
func findIncumbent(m *local.Member) *local.Peer {
	if peer := m.GetCoordinatorPeer(); peer.ID == m.Tip.Header.Coordinator && peer != m.Self && peer.IsLinked() {
		return peer
	}
	return nil
}

type heldProof struct {
	evidence   *protocol.Evidence
	receivedAt time.Duration
	offer      offer
	// isDurable is set once the node has synced the proof. Until then the member neither proposes nor prepares the conviction.
	isDurable bool
}

// Convictions gets the members that are proved faulty convicted.
type Convictions struct {
	member *local.Member
	proofs map[protocol.MemberID]*heldProof
	// faultyCount caches the number of convicted and convictable members for the attempt countedAt.
	faultyCount int
	countedAt   wire.Progress
	// proposedBatch is the latest batch for which a header with proved new convictions was checked.
	proposedBatch uint64
	// pending holds the unverified proofs. Only the first is being verified, so its further copies cost nothing.
	pending       []pendingProof
	pendingCounts local.PeerMap[int]
}

type pendingProof struct {
	sender *local.Peer
	job    *verify.ProofJob
}

// AddProof takes a verified proof against accused that survives a power loss.
func (c *Convictions) AddProof(accused protocol.MemberID, proof *protocol.Evidence) {
	c.holdProof(accused, proof)
	c.proofs[accused].isDurable = true
}

func (c *Convictions) holdProof(accused protocol.MemberID, proof *protocol.Evidence) {
	if held := c.proofs[accused]; held == nil || held.evidence.First.MemberSetHash != proof.First.MemberSetHash {
		c.proofs[accused] = &heldProof{evidence: proof, receivedAt: c.member.Now.Monotonic}
	}
}

// isPardoned reports whether a later member set than that of proof has reinstated id, or the proof's set is not yet in office.
func (c *Convictions) isPardoned(id protocol.MemberID, proof *protocol.Evidence) bool {
	current := c.member.Verifier.MemberSet.Number
	number, isTrusted := c.member.Trust.FindSetNumber(proof.First.MemberSetHash)
	reinstatement := c.member.Trust.FindReinstatement(id, number)
	return !isTrusted || number > current || reinstatement != 0 && reinstatement <= current
}

// HasProof reports whether this member holds a proof against id that no reinstatement has answered.
func (c *Convictions) HasProof(id protocol.MemberID) bool {
	return c.proofs[id] != nil && !c.isPardoned(id, c.proofs[id].evidence)
}

func (c *Convictions) hasCurrentProof(id protocol.MemberID) bool {
	return c.HasProof(id) && c.findCurrentVerifier(c.proofs[id].evidence) != nil
}

// IsProvedFaulty reports whether id is convicted or can be. It is false for everyone if more than f members are, or no round could succeed.
func (c *Convictions) IsProvedFaulty(id protocol.MemberID) bool {
	m := c.member
	if !m.IsConvicted(id) && (!c.HasProof(id) || c.findCurrentVerifier(c.proofs[id].evidence) == nil) {
		return false
	}
	if c.countedAt != m.GetAttemptID() {
		c.faultyCount, c.countedAt = m.Child.Convicted.CountMembers()+len(c.listConvictable(0)), m.GetAttemptID()
	}
	return c.faultyCount <= protocol.ComputeFaultLimit(len(m.Members))
}

// findCurrentVerifier returns nil if members that lack proof now refuse it, and with it a header that convicts on it.
func (c *Convictions) findCurrentVerifier(proof *protocol.Evidence) *protocol.Verifier {
	verifier, err := c.member.Trust.FindVerifier(proof.First.MemberSetHash)
	if err != nil || protocol.IsTermExpired(c.member.Trust.GetTerm(verifier), c.member.Tip.Header) {
		return nil
	}
	return verifier
}

// listConvictable returns the members that the next header could convict on a proof of at least minAge periods.
func (c *Convictions) listConvictable(minAge float64) []*local.Peer {
	m := c.member
	if len(c.proofs) == 0 {
		return nil
	}
	return local.FilterPeers(m.Members, func(peer *local.Peer) bool {
		return !m.Child.Convicted.Contains(peer.Index) && c.hasCurrentProof(peer.ID) && m.Now.Monotonic >= c.proofs[peer.ID].receivedAt+m.ScalePeriod(minAge)
	})
}

// ChooseConvictions returns the next header's convicted bitmap and the proofs for its new members. It waits
// until the others have had time to obtain a proof too, so that they need no pairing check during the round.
func (c *Convictions) ChooseConvictions() (convicted protocol.Bitmap, proofs []protocol.Evidence) {
	convicted, accused := c.member.Child.Convicted.Clone(), c.listConvictable(disseminationDelay)
	accused = slices.DeleteFunc(accused, func(peer *local.Peer) bool { return !c.proofs[peer.ID].isDurable })
	// The quorum may need a member that cannot store the proofs. The choice is random, so that no pattern of failing attempts excludes them for good.
	if len(accused) > 0 && c.proposedBatch == c.member.Child.Batch && c.member.Random.IntN(convictingRetryOdds) != 0 {
		return convicted, nil
	}
	for len(accused) > 0 && len(proofs) < wire.MaxNewConvictionCount {
		proof, covered := c.selectProof(accused)
		for _, peer := range covered {
			convicted.Add(peer.Index)
		}
		proofs = append(proofs, *proof)
		accused = slices.DeleteFunc(accused, func(peer *local.Peer) bool { return convicted.Contains(peer.Index) })
	}
	return convicted, proofs
}

// selectProof returns a proof against at least one of accused, and those of accused that the next header convicts on it.
// Before format version 3 that is only the first. From then on it is every one that the proof with the most of them names.
func (c *Convictions) selectProof(accused []*local.Peer) (selected *protocol.Evidence, covered []*local.Peer) {
	selected, covered = c.proofs[accused[0].ID].evidence, []*local.Peer{accused[0]}
	if c.member.Child.Format < protocol.FormatV3 {
		return selected, covered
	}
	isCompared := make(map[*protocol.Evidence]bool)
	for _, candidate := range accused {
		proof := c.proofs[candidate.ID].evidence
		if isCompared[proof] {
			continue
		}
		isCompared[proof] = true
		named := proof.ComputeAccused()
		if named.CountMembers() <= len(covered) {
			continue
		}
		set := c.findCurrentVerifier(proof).MemberSet
		proved := local.FilterPeers(accused, func(peer *local.Peer) bool {
			index, isMember := set.FindIndex(peer.ID)
			return isMember && named.Contains(index) && !c.isPardoned(peer.ID, proof)
		})
		if len(proved) > len(covered) {
			selected, covered = proof, proved
		}
	}
	return selected, covered
}

// offerProofs follows a tip that left a conviction out. It offers as many further proofs as one header can use.
func (c *Convictions) offerProofs(coordinator *local.Peer) {
	m, parent := c.member, c.member.FindBatch(c.member.Tip.Header.Batch-1)
	if parent == nil || m.Tip.Header.Convicted.CountMembers()-parent.Header.Convicted.CountMembers() >= wire.MaxNewConvictionCount {
		return
	}
	unoffered := slices.DeleteFunc(c.listConvictable(offerDelay), func(peer *local.Peer) bool { return c.proofs[peer.ID].offer.isDelivered(m) })
	for _, peer := range unoffered[:min(len(unoffered), wire.MaxNewConvictionCount)] {
		c.proofs[peer.ID].offer.recordSend(coordinator, m.Now.Monotonic)
		m.SendStream(&wire.ProofOffer{Evidence: *c.proofs[peer.ID].evidence}, coordinator)
	}
}

// HandleProof verifies a proof from an offer or a proposal, if it names a member against which none is held.
func (c *Convictions) HandleProof(sender *local.Peer, proof *protocol.Evidence) {
	verifier, count := c.findCurrentVerifier(proof), c.pendingCounts.GetState(sender)
	if verifier == nil || *count >= maxPendingProofCount || proof.First.Signers.GetSize() != verifier.GetMemberCount() {
		return
	}
	index := len(c.pending)
	if *count++; sender == c.member.GetCoordinatorPeer() {
		index = min(index, 1)
	}
	if c.pending = slices.Insert(c.pending, index, pendingProof{sender, &verify.ProofJob{Verifier: verifier, Evidence: proof}}); index == 0 {
		c.verifyPending()
	}
}

func (c *Convictions) verifyPending() {
	for m := c.member; len(c.pending) > 0; c.dropFirstPending() {
		sender, job := c.pending[0].sender, c.pending[0].job
		if m.IsOffender(sender) || len(c.listNewlyAccused(job)) == 0 {
			continue
		}
		m.StartJob(job, func() {
			if accused := c.listNewlyAccused(job); !job.IsValid {
				m.MarkOffender(sender)
			} else if len(accused) > 0 {
				m.Actions.Proofs = append(m.Actions.Proofs, job.Evidence)
				for _, id := range accused {
					c.holdProof(id, job.Evidence)
				}
			}
			c.dropFirstPending()
			c.verifyPending()
		})
		return
	}
}

func (c *Convictions) dropFirstPending() {
	*c.pendingCounts.GetState(c.pending[0].sender)--
	c.pending = c.pending[1:]
}

// listNewlyAccused returns the members that the proof of job names, and against which no current proof is held.
func (c *Convictions) listNewlyAccused(job *verify.ProofJob) []protocol.MemberID {
	return slices.DeleteFunc(job.Verifier.MemberSet.ListIDs(job.Evidence.ComputeAccused()), func(id protocol.MemberID) bool {
		return c.isPardoned(id, job.Evidence) || c.hasCurrentProof(id)
	})
}

// checkHeader requires a durable proof for each new conviction, and no room for one that is overdue.
func (c *Convictions) checkHeader(header *protocol.Header, hasOwnCopy bool) Verdict {
	m := c.member
	added := m.Verifier.MemberSet.ListIDs(header.Convicted.Subtract(m.Child.Convicted))
	if slices.ContainsFunc(added, func(id protocol.MemberID) bool { return !c.HasProof(id) }) {
		return refuseIfFinal(hasOwnCopy && *c.pendingCounts.GetState(m.GetCoordinatorPeer()) == 0)
	}
	if len(added) > 0 {
		c.proposedBatch = header.Batch
	}
	isCensored := func(peer *local.Peer) bool {
		return !slices.Contains(added, peer.ID) && c.proofs[peer.ID].offer.isOverdue(m)
	}
	if len(added) < wire.MaxNewConvictionCount && slices.ContainsFunc(c.listConvictable(offerPeriodCount), isCensored) {
		return VerdictInvalid
	}
	if slices.ContainsFunc(added, func(id protocol.MemberID) bool { return !c.proofs[id].isDurable }) {
		m.Actions.AwaitsProofSync = true
		return VerdictPending
	}
	return VerdictValid
}
