package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// Property names a promise that the oracle checks.
type Property string

// The properties.
const (
	PropertyAgreement   Property = "agreement"
	PropertyCertificate Property = "certificate validity"
	PropertyChain       Property = "chain fields"
	PropertyTime        Property = "certified time"
	PropertyElection    Property = "election"
	PropertySeal        Property = "seal"
	PropertyStamp       Property = "stamp"
	PropertyConviction  Property = "conviction"
	PropertyDurability  Property = "durability"
	PropertyNoConflict  Property = "consistent statements"
	PropertyHorizon     Property = "horizon"
	PropertyProgress    Property = "progress"
	PropertyNoPanic     Property = "absence of panics"
)

// retainedBatchCount is how long the oracle keeps anchors. It covers the longest pause of a voter.
const retainedBatchCount = 128

// oracle checks a run from outside. It counts a certificate as existing once the
// lying members could complete it with their own votes, whether or not they do.
type oracle struct {
	simulation *Simulation
	verifier   *protocol.Verifier
	quorumSize int
	// verifiers holds every member set that a member has built. All have the same size and parameters.
	verifiers map[protocol.Hash]*protocol.Verifier
	// liarCounts caches countLiars.
	liarCounts map[protocol.Hash]int

	// histories is indexed by member id.
	histories []history
	// voters holds the honest members that released each vote.
	voters    map[protocol.Statement]protocol.Bitmap
	proposals map[protocol.Hash]*proposedHeader
	// chain is indexed by batch, and starts with the genesis header.
	chain []committedHeader
	// headersByRound holds the header that was prepared in each vote round.
	headersByRound map[uint64]protocol.Hash
	// validAggregates caches the signatures that have been verified.
	validAggregates map[string]bool
	anchors         map[anchorKey][]takenAnchor
	// storedDigests holds the digest whose shard each honest gateway stores.
	storedDigests map[storerKey]protocol.Hash
	// seals holds every seal statement that a leader released.
	seals   map[protocol.Statement]bool
	tickets map[ticketKey]ticketHistory
	// sets holds the member sets that have taken office, by number.
	sets        []*protocol.MemberSet
	convictions []conviction
	// held holds the statements that honest members have received.
	held           map[heldKey][]heldVersion
	lyingProposers map[protocol.Statement]protocol.MemberID
}

// history is what one member has released. Its rounds, and the oracle's vote rounds, are results of getRound.
type history struct {
	// statements is indexed by round. Seals are in round 0.
	statements   map[uint64][]protocol.Statement
	highestRound uint64
	// lostRound is highestRound at the time when the log was lost or rolled back.
	lostRound    uint64
	isRolledBack bool
	// otherMachineRound is highestRound at the return to a former machine, until that one's log is confirmed.
	otherMachineRound uint64
}

type proposedHeader struct {
	// commitSenders holds the honest members that have sent a commit vote, until certifiedAt.
	commitSenders []protocol.MemberID
	// certifiedAt is when the liars could first complete a commit certificate, or 0.
	certifiedAt time.Duration
	header      *protocol.Header
	proposedAt  time.Duration
	isPrepared  bool
	// maxVoterAllowance is the largest allowance that a prepare voter could apply.
	maxVoterAllowance time.Duration
}

type committedHeader struct {
	header *protocol.Header
	hash   protocol.Hash
	// voteRound is the lowest round with a commit quorum.
	voteRound uint64
	// history is the tree of the headers up to this one.
	history protocol.Frontier
	// lastInstantUnixMillis is the latest instant for which an honest member has named this header.
	lastInstantUnixMillis int64
}

func newOracle(s *Simulation) *oracle {
	memberCount, genesis := s.scenario.MemberCount, s.verifier.BuildGenesisHeader()
	o := &oracle{
		simulation: s, verifier: s.verifier,
		histories:       make([]history, len(s.members)),
		verifiers:       map[protocol.Hash]*protocol.Verifier{s.verifier.MemberSetHash: s.verifier},
		liarCounts:      make(map[protocol.Hash]int),
		voters:          make(map[protocol.Statement]protocol.Bitmap),
		proposals:       make(map[protocol.Hash]*proposedHeader),
		chain:           []committedHeader{{header: genesis, hash: genesis.ComputeHash()}},
		headersByRound:  make(map[uint64]protocol.Hash),
		validAggregates: make(map[string]bool),
		anchors:         make(map[anchorKey][]takenAnchor),
		storedDigests:   make(map[storerKey]protocol.Hash),
		seals:           make(map[protocol.Statement]bool),
		tickets:         make(map[ticketKey]ticketHistory),
		sets:            []*protocol.MemberSet{s.verifier.MemberSet},
		held:            make(map[heldKey][]heldVersion),
		lyingProposers:  make(map[protocol.Statement]protocol.MemberID),
	}
	// Two quorums must share more members than can be faulty.
	for 2*o.quorumSize-memberCount <= (memberCount-1)/3 {
		o.quorumSize++
	}
	for id := range o.histories {
		o.histories[id].statements = make(map[uint64][]protocol.Statement)
	}
	// The genesis header is repeated like any committed header.
	o.proposals[genesis.ComputeHash()] = &proposedHeader{header: genesis, isPrepared: true}
	return o
}

func (o *oracle) reportViolation(property Property, format string, arguments ...any) {
	o.simulation.reportViolation(property, format, arguments...)
}

func (o *oracle) getCommittedCount() uint64 { return uint64(len(o.chain) - 1) }

func (past *history) countStatements() (statementCount int) {
	for _, statements := range past.statements {
		statementCount += len(statements)
	}
	return statementCount
}

func (o *oracle) recordLogLoss(m *member, isRolledBack bool) {
	past := &o.histories[m.id]
	o.simulation.recordBallotLoss()
	m.isLogIncomplete, past.lostRound, past.isRolledBack = true, past.highestRound, isRolledBack
}

func (o *oracle) checkDurability(p *process, statement protocol.Statement) {
	position := signer.Position{SetNumber: o.verifiers[statement.MemberSetHash].MemberSet.Number, Round: statement.Round}
	if statement.Type == protocol.TypeAbstain && (p.signer.IsLost() || !p.signer.GetFloor().IsBefore(position)) {
		return // It has no record. checkConsistency still reports a later commit vote.
	}
	encoded := codec.Encode(&statement)
	for index, file := range p.storage.logs {
		if !file.isDurable(encoded) && !slices.Contains(o.histories[p.id].statements[o.getRound(statement)], statement) {
			o.reportViolation(PropertyDurability, "member=%d signed a %s that log copy %d lacks", p.id, statement, index)
		}
	}
}

// checkRestoredVotes requires the bytes of a rolled-back log to hold each vote that the signer reports as logged, because checkStatement allows those.
func (o *oracle) checkRestoredVotes(p *process) {
	if !o.histories[p.id].isRolledBack {
		return
	}
	content := slices.Concat(p.storage.logs[0].GetContent(), p.storage.logs[1].GetContent())
	for _, statement := range p.observed.restored {
		if statement.Type.IsVote() && !bytes.Contains(content, codec.Encode(&statement)) {
			o.reportViolation(PropertyDurability, "member=%d restored a %s that neither log copy holds", p.id, statement)
		}
	}
}

// checkStatement is called when a signer has returned statement to its engine.
func (o *oracle) checkStatement(p *process, statement protocol.Statement) {
	past, round := &o.histories[p.id], o.getRound(statement)
	if p.observed.signing.endInterval(statement, o.simulation.now, 1); statement.Type == protocol.TypeSeal {
		o.seals[statement] = true
	}
	if statement.Type == protocol.TypeCommit && p.isHonest() {
		p.observed.heldCommits = append(p.observed.heldCommits, statement)
	}
	// Up to its horizon, a member with an old log repeats logged votes, skips and abstains. checkConsistency covers those.
	// A kill between the write and the return leaves a vote that is logged, but not in past.statements.
	isLogged := slices.Contains(past.statements[round], statement) || slices.Contains(p.observed.restored, statement)
	isAllowed := past.isRolledBack && o.isFallbackDue(p) && (statement.Type == protocol.TypeSkip || statement.Type == protocol.TypeAbstain || isLogged)
	isLastAbstention := statement.Type == protocol.TypeAbstain && o.voters[statement].CountMembers()+1 >= o.computeHonestThreshold(statement)
	if p.isHonest() && p.signer.IsLost() && !isLastAbstention {
		o.reportViolation(PropertyHorizon, "member=%d signed a %s with a lost log, expected only an abstention after a quorum of others", p.id, statement)
	}
	if p.isLogIncomplete && !p.isAtRisk && !isAllowed && !isLastAbstention && statement.Type != protocol.TypeSeal && round <= past.lostRound {
		o.reportViolation(PropertyHorizon, "member=%d signed a %s, expected a round above lostRound=%d", p.id, statement, past.lostRound)
	}
	if !p.isHonest() || slices.Contains(past.statements[round], statement) {
		return
	}
	if !p.isAtRisk || p.isDuplicated {
		o.checkConsistency(p, statement)
	}
	past.statements[round] = append(past.statements[round], statement)
	past.highestRound = max(past.highestRound, round)
	if !statement.Type.IsVote() {
		return
	}
	voters, isKnown := o.voters[statement]
	if !isKnown {
		voters = protocol.NewBitmap(len(o.histories))
		o.voters[statement], o.liarCounts[statement.MemberSetHash] = voters, o.countLiars(statement.MemberSetHash)
	}
	voters.Add(int(p.id))
	if voters.CountMembers() == o.computeHonestThreshold(statement) {
		o.checkQuorum(statement)
	}
}

func (o *oracle) computeThreshold(voteType protocol.StatementType) int {
	if voteType == protocol.TypeAbstain {
		return o.quorumSize + 1
	}
	return o.quorumSize
}

// computeHonestThreshold returns the number of honest votes from which the lying members can complete a certificate.
func (o *oracle) computeHonestThreshold(vote protocol.Statement) int {
	return o.computeThreshold(vote.Type) - o.liarCounts[vote.MemberSetHash]
}

func (o *oracle) hasCertificate(vote protocol.Statement) bool {
	return o.voters[vote].CountMembers() >= o.computeHonestThreshold(vote)
}

// checkAbstention requires that the round of vote does not have both a commit and an abstention certificate.
func (o *oracle) checkAbstention(vote protocol.Statement) {
	commit := protocol.Statement{Type: protocol.TypeCommit, MemberSetHash: vote.MemberSetHash, Round: vote.Round, HeaderHash: o.headersByRound[o.getRound(vote)]}
	if o.hasCertificate(commit) && o.hasCertificate(protocol.Statement{Type: protocol.TypeAbstain, MemberSetHash: vote.MemberSetHash, Round: vote.Round}) {
		o.reportViolation(PropertyAgreement, "round=%d has a commit and an abstention certificate", vote.Round)
	}
}

func (o *oracle) checkConsistency(p *process, statement protocol.Statement) {
	past, round := &o.histories[p.id], o.getRound(statement)
	for _, earlier := range past.statements[round] {
		// An abstention covers only the logged votes. checkAbstention covers a lost commit vote.
		isLost := (past.isRolledBack || p.isLogIncomplete) && round <= past.lostRound && !slices.Contains(p.observed.restored, earlier)
		if isLost && statement.Type == protocol.TypeAbstain {
			continue
		}
		isCommitAndAbstention := min(statement.Type, earlier.Type) == protocol.TypeCommit && max(statement.Type, earlier.Type) == protocol.TypeAbstain
		if isCommitAndAbstention && !p.isDuplicated || isConflict(statement, earlier) || isConflict(earlier, statement) {
			o.reportViolation(PropertyNoConflict, "member=%d signed a %s and a %s", p.id, earlier, statement)
		}
	}
}

// isConflict restates the rules for two statements of one round, or two seals, in one order.
func isConflict(a, b protocol.Statement) bool {
	switch [2]protocol.StatementType{a.Type, b.Type} {
	case [2]protocol.StatementType{protocol.TypeCommit, protocol.TypeSkip}:
		return true
	case [2]protocol.StatementType{protocol.TypeSeal, protocol.TypeSeal}:
		return a.Batch == b.Batch && a.Digest != b.Digest
	case [2]protocol.StatementType{protocol.TypePrepare, protocol.TypeCommit}, [2]protocol.StatementType{a.Type, a.Type}:
		return a.HeaderHash != b.HeaderHash
	}
	return false
}

// checkQuorum is called when the lying members could complete a certificate for vote.
func (o *oracle) checkQuorum(vote protocol.Statement) {
	o.simulation.counts[vote.Type.String()+" quorum"]++
	o.checkAbstention(vote)
	if vote.Type == protocol.TypeSkip || vote.Type == protocol.TypeAbstain {
		return
	}
	if other, isKnown := o.headersByRound[o.getRound(vote)]; isKnown && other != vote.HeaderHash {
		o.reportViolation(PropertyAgreement, "round=%d has quorums for headers %s and %s", vote.Round, other, vote.HeaderHash)
	}
	o.headersByRound[o.getRound(vote)] = vote.HeaderHash
	proposed := o.proposals[vote.HeaderHash]
	switch {
	case proposed == nil:
		o.reportViolation(PropertyAgreement, "a %s has a quorum but no proposal", vote)
	case vote.Type == protocol.TypePrepare && proposed.isPrepared:
		o.simulation.counts["repeat"]++
	case vote.Type == protocol.TypePrepare:
		proposed.isPrepared = true
		o.checkHeader(proposed, vote)
	case !proposed.isPrepared:
		o.reportViolation(PropertyAgreement, "a %s has a quorum without a prepare quorum", vote)
	default:
		o.commitHeader(proposed.header, vote.HeaderHash, o.getRound(vote))
	}
}

func (o *oracle) commitHeader(header *protocol.Header, hash protocol.Hash, voteRound uint64) {
	if header.Batch > o.getCommittedCount()+1 || header.Batch > 0 && header.ParentHash != o.chain[header.Batch-1].hash {
		o.reportViolation(PropertyAgreement, "batch=%d has a commit quorum, expected one for its parent first", header.Batch)
		return
	}
	if header.Batch > o.getCommittedCount() {
		o.simulation.counts["batch"]++
		maps.DeleteFunc(o.anchors, func(key anchorKey, _ []takenAnchor) bool { return key.batch+retainedBatchCount < header.Batch })
		o.chain = append(o.chain, committedHeader{header: header, hash: hash, voteRound: voteRound, history: o.chain[header.Batch-1].history.AppendHeader(hash)})
		o.recordConvictions(header)
		o.checkAnswers(header.Batch - 1)
		if next := o.getCurrentVerifier(); next.MemberSetHash != header.MemberSetHash {
			o.simulation.countHandover(o.sets[len(o.sets)-1], next.MemberSet)
			o.sets = append(o.sets, next.MemberSet)
		}
	} else if other := o.chain[header.Batch].hash; other != hash {
		o.reportViolation(PropertyAgreement, "batch=%d has commit quorums for headers %s and %s", header.Batch, other, hash)
	}
	o.chain[header.Batch].voteRound = min(o.chain[header.Batch].voteRound, voteRound)
}

// checkMessage is called for each message that leaves a process.
func (o *oracle) checkMessage(p *process, message *wire.Message) {
	var statement protocol.Statement
	switch body := message.Body.(type) {
	case *wire.Vote:
		statement = body.Statement
	case *wire.Proposal:
		statement = body.Statement
		o.recordProposal(p.id, body)
		if expected, isKnown := o.findHistoryRoot(&body.Header); p.isHonest() && isKnown && body.Header.HistoryRoot != expected {
			o.reportViolation(PropertyChain, "member=%d proposed a false history root for batch=%d", p.id, body.Header.Batch)
		}
	case *wire.Seal:
		statement = body.BuildSigned(o.verifier, 0).Statement
	case *wire.ForwardedProposal:
		if body.Coordinator == p.id {
			o.checkMessage(p, &wire.Message{Body: &body.Proposal})
		}
		return
	case *wire.Ticket:
		o.tickets[ticketKey{p.id, body.Batch}] = ticketHistory{isAnnounced: true}
		return
	case *wire.RecoveryRequest:
		p.replies.recordRequest(body, message.Progress.SetNumber)
		return
	case *wire.AuditRequest:
		o.simulation.counts["audit"]++
		return
	default:
		return
	}
	if p.isHonest() && !slices.Contains(o.histories[p.id].statements[o.getRound(statement)], statement) {
		o.reportViolation(PropertyDurability, "member=%d sent a %s that its signer did not return", p.id, statement)
	}
}

// findHistoryRoot returns the history root that header must have. The parent of a pipelined header may never be committed.
func (o *oracle) findHistoryRoot(header *protocol.Header) (root protocol.Hash, isKnown bool) {
	hasCommittedParent := func(child *protocol.Header) bool {
		return child.Batch-1 <= o.getCommittedCount() && child.ParentHash == o.chain[child.Batch-1].hash
	}
	parent := o.proposals[header.ParentHash]
	if !hasCommittedParent(header) && parent != nil && hasCommittedParent(parent.header) {
		return o.chain[parent.header.Batch-1].history.AppendHeader(header.ParentHash).ComputeRoot(), true
	}
	if header.Batch-1 > o.getCommittedCount() {
		return root, false
	}
	return o.chain[header.Batch-1].history.ComputeRoot(), true
}

func (o *oracle) recordProposal(proposer protocol.MemberID, proposal *wire.Proposal) {
	if o.verifyLyingStatement(proposer, proposal) != nil {
		o.lyingProposers[proposal.Statement] = proposer
	}
	if hash := proposal.Header.ComputeHash(); o.proposals[hash] == nil {
		o.proposals[hash] = &proposedHeader{header: &proposal.Header, proposedAt: o.simulation.now}
	}
}

// checkActions is called with the result of each AdvanceState.
func (o *oracle) checkActions(p *process, actions *consensus.Actions) {
	if !p.isHonest() {
		return
	}
	if actions.Fork != nil {
		o.reportViolation(PropertyAgreement, "member=%d reported a fork at batch=%d", p.id, actions.Fork.Received.Header.Batch)
	}
	if now := p.readClocks().Monotonic; actions.Deadline <= now {
		o.reportViolation(PropertyProgress, "member=%d has deadline=%s, expected later than %s", p.id, actions.Deadline, now)
	}
	o.timeHeldCommits(p)
	p.observed.timeVotes(actions, o.simulation.now)
	p.observed.timer.recordStep(p.readClocks().Monotonic, actions.Deadline)
	for _, certificate := range actions.Certificates {
		o.checkCertificate(p, certificate.SignedStatement)
		o.checkNotEarly(certificate.Statement)
	}
	for _, commit := range actions.Commits {
		o.checkCommit(p, commit)
	}
	for _, result := range actions.StampResults {
		o.checkStampPath(p, result)
	}
	for _, request := range actions.SignRequests {
		if request.Statement.Type == protocol.TypePrepare {
			o.checkVoterClock(p, request.Statement)
			p.observed.hasPrepared = true
		}
	}
	p.observed.trackResumption(p.status, o.simulation.now)
	for _, send := range actions.Sends {
		if vote, isFound := o.findOwnVote(p, send.Message.Body); isFound && vote.Type == protocol.TypeCommit {
			o.checkCommitRelease(p, vote)
		}
	}
	if o.simulation.scenario.AreProofsShared {
		o.recordActedOn(p, actions)
	}
	if p.pausedUntil > o.simulation.disturbedUntil || !p.canVote() && p.isInOffice() {
		o.simulation.recordDisturbance(0)
	}
	if o.checkConfirmation(p); p.engine.GetLogState() == restart.LogConfirmed {
		if p.storage == p.disk {
			p.isUnconfirmed, p.confirmedSetNumber = false, p.status.SetNumber
		}
		if p.status.State == consensus.StateVoting {
			p.confirmedAt = o.simulation.now
		}
	}
	if p.isLogIncomplete {
		o.trackRecovery(p)
	}
}

// isHeadAboveFloor reports whether no handover can be among the rounds that a recreated
// vote log may have lost. After such a handover the member recovers again, as with a lost log.
func (o *oracle) isHeadAboveFloor(p *process) bool {
	return p.status.Batch < uint64(len(o.chain)) && o.chain[p.status.Batch].header.Round > p.signer.GetFloor().Round
}

func (o *oracle) trackRecovery(p *process) {
	if past := &o.histories[p.id]; p.status.State == consensus.StateVoting && past.highestRound > past.lostRound {
		// A later recovery does not excuse a conflict, even while the member still counts among the f.
		p.isLogIncomplete, past.isRolledBack = !o.isHeadAboveFloor(p), false
	}
}

func (o *oracle) checkCertificate(p *process, certificate *protocol.SignedStatement) {
	key := string(codec.Encode(certificate))
	if o.validAggregates[key] {
		return
	}
	signers, verifier := certificate.Signers, o.verifiers[certificate.MemberSetHash]
	if signers.GetSize() != o.verifier.GetMemberCount() || signers.CountMembers() < o.computeThreshold(certificate.Type) || verifier == nil ||
		!verifier.Scheme.VerifyAggregate(certificate.BuildMessage(o.verifier.NetworkID), signers, certificate.VoteSignature) {
		o.reportViolation(PropertyCertificate, "member=%d accepted an invalid certificate of a %s with signerCount=%d", p.id, certificate.Statement, signers.CountMembers())
	}
	o.validAggregates[key] = true
}

func (o *oracle) checkCommit(p *process, commit consensus.Commit) {
	header, vote := &commit.Certificate.Header, commit.Certificate.BuildCommit()
	o.checkCertificate(p, vote)
	if header.Batch > o.getCommittedCount() || o.chain[header.Batch].hash != vote.HeaderHash {
		o.reportViolation(PropertyAgreement, "member=%d delivered header %s for batch=%d, which is not the committed one", p.id, vote.HeaderHash, header.Batch)
	}
	if header.Batch <= p.observed.batch {
		o.reportViolation(PropertyAgreement, "member=%d delivered batch=%d, expected above %d", p.id, header.Batch, p.observed.batch)
	}
	if p.membership != nil && o.simulation.violation == nil {
		o.recordAnswers(p, header)
	}
	if o.simulation.Trace != nil {
		o.simulation.writeTrace(p.id, "delivered batch=%d round=%d", header.Batch, header.Round)
	}
	if o.simulation.onDelivery != nil {
		o.simulation.onDelivery(p.member, header)
	}
	p.observed.advanceToBatch(header.Batch)
}
