package sim

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// observations holds what has reached one honest process, for the batches that are still open.
type observations struct {
	// batch is the latest that the process delivered.
	batch      uint64
	tickets    []announcedTicket
	seals      []*wire.Seal
	stampRoots []stampRoot
	// anchors holds the latest anchors for an even and an odd round and batch.
	anchors [2][2]protocol.Anchor
	// proposals holds the first arrival of each proposal.
	proposals []proposalArrival
	// restored holds the statements that the vote log held at the start.
	restored []protocol.Statement
	// roundTripChanges lists the round trips that the engine was given, oldest first.
	roundTripChanges []roundTripChange
	timer            deadlineTimer
	// signing runs from the request for a vote until it is synced, and quorum from its sending until its certificate.
	signing, quorum voteTimer
	// heldCommits holds the logged commit votes whose intervals in quorum have not started.
	heldCommits []protocol.Statement
	// hasPrepared is set once the process has requested a prepare vote since it last reported a recovery.
	hasPrepared bool
	// awaitedQuorumAt is the latest time at which it reported no_quorum without hasPrepared.
	awaitedQuorumAt time.Duration
}

type proposalArrival struct {
	batch      uint64
	headerHash protocol.Hash
	arrivedAt  time.Duration
}

type announcedTicket struct {
	batch uint64
	claim protocol.TicketClaim
}

type stampRoot struct {
	batch uint64
	root  protocol.Hash
}

type anchorKey struct{ round, batch uint64 }

// takenAnchor is an honest member's anchor, with the inputs that had reached the member by then.
type takenAnchor struct {
	member         protocol.MemberID
	tickets        []protocol.TicketClaim
	hasSeal        bool
	timeUnixMillis int64
}

func (observed *observations) advanceToBatch(batch uint64) {
	observed.batch = batch
	observed.proposals = slices.DeleteFunc(observed.proposals, func(arrival proposalArrival) bool { return arrival.batch < batch })
	observed.tickets = slices.DeleteFunc(observed.tickets, func(ticket announcedTicket) bool { return ticket.batch <= batch })
	observed.seals = slices.DeleteFunc(observed.seals, func(seal *wire.Seal) bool { return seal.Batch+protocol.MaxSealLag <= batch })
}

func (observed *observations) findArrival(headerHash protocol.Hash) int {
	return slices.IndexFunc(observed.proposals, func(arrival proposalArrival) bool { return arrival.headerHash == headerHash })
}

func (observed *observations) recordProposal(now time.Duration, proposal *wire.Proposal) {
	if hash := proposal.Statement.HeaderHash; observed.findArrival(hash) < 0 {
		observed.proposals = append(observed.proposals, proposalArrival{proposal.Header.Batch, hash, now})
	}
}

// recordDelivery notes proposals, and the honest tickets and seals that reach p in time: a
// ticket at most two batches early, and a seal after its batch's certificate.
func (o *oracle) recordDelivery(p *process, from protocol.MemberID, message *wire.Message) {
	switch body := message.Body.(type) {
	case *wire.Proposal:
		p.observed.recordProposal(o.simulation.now, body)
	case *wire.RecoveryReply:
		p.recordReply(o.simulation.members[from], message.Progress, body)
	case *wire.ForwardedProposal:
		p.observed.recordProposal(o.simulation.now, &body.Proposal)
	case *wire.Ticket:
		announced := announcedTicket{body.Batch, protocol.TicketClaim{Member: from, Proof: body.Proof}}
		if key := (ticketKey{p.id, body.Batch}); o.simulation.members[from].isLiar {
			o.tickets[key] = ticketHistory{o.tickets[key].isAnnounced, append(o.tickets[key].rivalPrefixes, body.Prefix)}
		} else if body.Batch <= p.observed.batch+2 && !slices.Contains(p.observed.tickets, announced) {
			p.observed.tickets = append(p.observed.tickets, announced)
		}
	case *wire.Seal:
		if o.simulation.members[from].isHonest() && body.Batch <= p.observed.batch {
			p.observed.seals = append(p.observed.seals, body)
		}
	}
}

// listInputs returns what has reached p for batch, with the ticket and seal that it cites.
func (o *oracle) listInputs(p *process, batch uint64, ticket *protocol.TicketClaim, seal *protocol.SealClaim) takenAnchor {
	isDue := func(seal *wire.Seal) bool { return seal.Batch+o.getSealLag(batch) == batch }
	taken := takenAnchor{member: p.id, hasSeal: seal != nil || slices.ContainsFunc(p.observed.seals, isDue)}
	if ticket != nil {
		taken.tickets = append(taken.tickets, *ticket)
	}
	for _, announced := range p.observed.tickets {
		if announced.batch == batch {
			taken.tickets = append(taken.tickets, announced.claim)
		}
	}
	return taken
}

func (o *oracle) recordAnchor(p *process, anchor *protocol.Anchor) {
	if !p.isHonest() {
		return
	}
	p.observed.anchors[anchor.Round%2][anchor.Batch%2] = *anchor
	key, taken := anchorKey{anchor.Round, anchor.Batch}, o.listInputs(p, anchor.Batch, anchor.Ticket, anchor.Seal)
	taken.timeUnixMillis = anchor.TimeUnixMillis
	o.anchors[key] = append(o.anchors[key], taken)
}

// isBlockingSet reports whether the honest members whose anchors for header satisfy isCounted intersect every quorum.
// A member may have several anchors for a round. The coordinator can select any that an audit accepts.
func (o *oracle) isBlockingSet(header *protocol.Header, isCounted func(takenAnchor) bool) bool {
	counted, avoidable := protocol.NewBitmap(len(o.histories)), protocol.NewBitmap(len(o.histories))
	allowanceMillis := max(o.computeAllowance(header, 0), o.proposals[header.ComputeHash()].maxVoterAllowance).Milliseconds()
	spanMillis := int64(o.getParameters(header).MaxTimeErrorMillis) + allowanceMillis
	allowanceMillis += o.getLead(header).Milliseconds()
	if o.simulation.scenario.IsPipelined {
		allowanceMillis += int64(o.getParameters(header).PeriodMillis) / 3
	}
	for _, anchor := range o.anchors[anchorKey{header.Round, header.Batch}] {
		if !o.simulation.members[anchor.member].isAtRisk && isCounted(anchor) {
			counted.Add(int(anchor.member))
		} else if ageMillis := header.TimeUnixMillis - anchor.timeUnixMillis; -spanMillis <= ageMillis && ageMillis <= spanMillis+allowanceMillis {
			avoidable.Add(int(anchor.member))
		}
	}
	return counted.Subtract(avoidable).CountMembers() > o.verifier.GetMemberCount()-o.quorumSize
}

// checkHeader is called for the first prepare quorum of a header.
func (o *oracle) checkHeader(proposed *proposedHeader, vote protocol.Statement) {
	header, voteRound := proposed.header, vote.Round
	// The last vote of a skipped round may leave its signer after later rounds have committed.
	nextBatch := o.getCommittedCount() + 1
	for o.chain[nextBatch-1].voteRound > o.getRound(vote) {
		nextBatch--
	}
	parent := o.chain[nextBatch-1]
	if prepared := o.findPipelinedParent(header, parent.hash); prepared != nil {
		o.simulation.counts["child of an uncommitted header"]++
		parent = committedHeader{header: prepared, hash: header.ParentHash, history: parent.history.AppendHeader(header.ParentHash)}
	} else if header.Batch != nextBatch {
		o.reportViolation(PropertyAgreement, "round=%d prepared a new header for batch=%d, expected batch %d", voteRound, header.Batch, nextBatch)
		return
	}
	verifier := o.getChildVerifier(parent.header)
	expected := verifier.DeriveChild(parent.header, o.verifiers[parent.header.MemberSetHash])
	inherited := expected.Convicted
	ticket, err := verifier.VerifyTicket(expected.Seed, header.Batch, protocol.TicketClaim{Member: header.Leader, Proof: header.TicketProof})
	if err != nil || slices.Contains(verifier.MemberSet.ListIDs(inherited), header.Leader) {
		o.reportViolation(PropertyElection, "batch=%d has leader=%d, which is convicted or has no ticket: %v", header.Batch, header.Leader, err)
	}
	expected.Round, expected.HistoryRoot = voteRound, parent.history.ComputeRoot()
	expected.Coordinator = verifier.ComputeCoordinatorOrder(expected).GetCoordinator(header.Batch, voteRound)
	expected.SeedMix = o.verifier.ComputeSeedMix(expected, ticket)
	expected.TimeUnixMillis, expected.Leader, expected.TicketProof = header.TimeUnixMillis, header.Leader, header.TicketProof
	expected.AnchorsRoot, expected.StampsRoot, expected.Convicted, expected.SealDigest = header.AnchorsRoot, header.StampsRoot, header.Convicted, header.SealDigest
	expected.EarlySeals, expected.LeadMillis = header.EarlySeals, header.LeadMillis
	if expected.NextMemberSetHash == expected.MemberSetHash && header.NextMemberSetHash != expected.MemberSetHash && header.MemberSetHash == expected.MemberSetHash {
		o.checkNextSet(header)
		expected.NextMemberSetHash = header.NextMemberSetHash
	}
	if expected.ComputeHash() != header.ComputeHash() || vote.MemberSetHash != header.MemberSetHash {
		o.reportViolation(PropertyChain, "prepared header %+v, expected %+v", header, expected)
		return
	}
	o.checkTime(proposed, parent.header)
	o.checkElection(header, parent.header, ticket)
	o.checkLowestTicket(header, inherited, ticket)
	o.checkSeals(header, parent.header)
	o.checkConvictions(header, inherited)
}

// findPipelinedParent returns the parent of header if the pipelined round may extend it before its commit, and otherwise nil.
// headHash names the latest header that was committed before the round of header.
func (o *oracle) findPipelinedParent(header *protocol.Header, headHash protocol.Hash) *protocol.Header {
	proposed, parameters := o.proposals[header.ParentHash], o.getParameters(header)
	if !o.simulation.scenario.IsPipelined || parameters.SealLag < 2 || parameters.EpochLength < 6 || proposed == nil || !proposed.isPrepared {
		return nil
	}
	parent := proposed.header
	if parent.ParentHash != headHash || parent.Round+1 != header.Round || o.verifiers[parent.MemberSetHash].IsHandover(parent) {
		return nil
	}
	return parent
}

func (o *oracle) checkElection(header, parent *protocol.Header, winner protocol.Ticket) {
	// A ticket of a member that the parent newly convicts may have silenced the higher ones.
	if header.Batch > 1 && !parent.Convicted.Equal(o.chain[header.Batch-2].header.Convicted) {
		return
	}
	verdicts := make(map[protocol.TicketClaim]bool)
	isLower := func(claim protocol.TicketClaim) bool {
		if _, isKnown := verdicts[claim]; !isKnown {
			ticket, err := o.verifiers[header.MemberSetHash].VerifyTicket(header.Seed, header.Batch, claim)
			verdicts[claim] = err == nil && ticket.IsLower(&winner) && !slices.Contains(o.verifiers[parent.MemberSetHash].MemberSet.ListIDs(parent.Convicted), claim.Member)
		}
		return verdicts[claim]
	}
	if o.isBlockingSet(header, func(anchor takenAnchor) bool { return slices.ContainsFunc(anchor.tickets, isLower) }) {
		o.reportViolation(PropertyElection, "batch=%d has leader=%d, although a lower ticket was timely", header.Batch, header.Leader)
	}
}

func (o *oracle) checkConvictions(header *protocol.Header, inherited protocol.Bitmap) {
	if header.Convicted.GetSize() != inherited.GetSize() || inherited.Subtract(header.Convicted).CountMembers() > 0 {
		o.reportViolation(PropertyConviction, "batch=%d drops a conviction of its parent", header.Batch)
		return
	}
	added := o.verifiers[header.MemberSetHash].MemberSet.ListIDs(header.Convicted.Subtract(inherited))
	if len(added) > 2 && header.Format < protocol.FormatV3 {
		o.reportViolation(PropertyConviction, "batch=%d adds convictionCount=%d, expected at most 2 before version 3", header.Batch, len(added))
	}
	for _, id := range added {
		o.simulation.counts["conviction"]++
		if m := o.simulation.members[id]; m.isHonest() && !m.isAtRisk {
			o.reportViolation(PropertyConviction, "batch=%d convicts honest member=%d", header.Batch, m.id)
		}
	}
}

func (o *oracle) checkStampPath(p *process, commit consensus.Commit) {
	header := &commit.Certificate.Header
	p.observed.stampRoots = slices.DeleteFunc(p.observed.stampRoots, func(stamp stampRoot) bool { return stamp.batch < header.Batch })
	if commit.StampPath == nil {
		return
	}
	o.simulation.counts["stamp path"]++
	isCovered := func(stamp stampRoot) bool {
		root, err := commit.StampPath.ComputeRoot(protocol.LeafRoot.HashLeaf(stamp.root))
		return stamp.batch == header.Batch && err == nil && root == header.StampsRoot
	}
	if !slices.ContainsFunc(p.observed.stampRoots, isCovered) {
		o.reportViolation(PropertyStamp, "member=%d delivered a stamp path for batch=%d that does not start at its root", p.id, header.Batch)
	}
}
