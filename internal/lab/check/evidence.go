package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

const (
	// proofDeadline is the promised time from a heal until every honest member holds every proof.
	proofDeadline = 10 * time.Second
	// maxConflictCount limits the pairs of holders that are considered per signer.
	maxConflictCount = 8
)

// proofKey names the proof against accused at one member.
type proofKey struct{ member, accused protocol.MemberID }

// evidenceChecker judges proofs and convictions.
type evidenceChecker struct {
	*availability
	proofs      map[proofKey]spans
	proofDelays []proofDelay
}

func newEvidenceChecker(available *availability) *evidenceChecker {
	c := &evidenceChecker{availability: available}
	c.proofs = c.buildProofSpans()
	c.proofDelays = c.listProofDelays()
	return c
}

// buildProofSpans returns when each member listed each accused and had served a valid proof against it.
func (c *evidenceChecker) buildProofSpans() map[proofKey]spans {
	proofs, held := make(map[proofKey]spans), make(map[protocol.MemberID]map[protocol.MemberID]bool)
	for _, record := range c.Records {
		answer := record.Answer
		if answer == nil || answer.Kind != history.RequestAccused && answer.Kind != history.RequestProof {
			continue
		}
		if held[answer.Member] == nil {
			held[answer.Member] = make(map[protocol.MemberID]bool)
		}
		setHeld := func(accused protocol.MemberID, isHeld bool) {
			key := proofKey{answer.Member, accused}
			proofs[key], held[answer.Member][accused] = proofs[key].setMembership(record.At, isHeld), isHeld
		}
		if evidence := c.getDocument(&record).evidence; evidence != nil {
			for _, accused := range evidence.Accused {
				setHeld(accused, true)
			}
		} else if answer.Kind == history.RequestAccused && answer.Outcome == history.OutcomeOK {
			for accused := range held[answer.Member] {
				if !slices.Contains(answer.Accused, accused) {
					setHeld(accused, false)
				}
			}
		}
	}
	return proofs
}

// conflict is a pair of conflicting statements that reached honest members.
type conflict struct {
	// receipts runs from the first statement's arrival to the second's.
	receipts span
	holders  [2]protocol.MemberID
}

// listReceipts returns the liars' statements that honest members recorded, showed to a client as an open seal, or voted into a header.
func (c *evidenceChecker) listReceipts() (receipts []history.Record) {
	// sealsToPrepare maps a prepare vote to the header that it is for, until one honest member has sent it.
	sealsToPrepare := make(map[history.Statement]*certifiedHeader)
	for _, header := range c.batches {
		sealsToPrepare[header.buildStatement(protocol.TypePrepare)] = header
	}
	for _, record := range c.Records {
		addSeal := func(holder protocol.MemberID, batch uint64, digest *protocol.Hash) {
			if sealed := c.byBatch[batch]; sealed != nil && digest != nil && c.isLiar[sealed.Leader] && len(c.headers) == len(c.batches) {
				statement := history.Statement(sealed.BuildSealStatement(*digest)).Truncate()
				receipts = append(receipts, history.Record{At: record.At, Received: &history.Received{Member: holder, Signers: []protocol.MemberID{sealed.Leader}, Statement: statement}})
			}
		}
		switch seal := c.getDocument(&record).seal; {
		case record.Received != nil && !c.isLiar[record.Received.Member]:
			receipts = append(receipts, record)
		case seal != nil && !seal.IsFinal && record.Answer != nil:
			addSeal(record.Answer.Member, seal.Batch, seal.Digest)
		case record.Sent != nil && sealsToPrepare[record.Sent.Statement] != nil:
			header := sealsToPrepare[record.Sent.Statement]
			delete(sealsToPrepare, record.Sent.Statement)
			for batch, digest := range header.IterateNewEarlySeals() {
				addSeal(record.Sent.Member, batch, digest)
			}
			// The repetition of an early seal comes without a signature.
			parent, dueBatch := c.byBatch[header.Batch-1], header.Batch-c.trust.GetSealLag(header.Batch)
			if header.Format == protocol.FormatV1 || parent != nil && parent.FindEarlySeal(dueBatch) == nil && !header.RaisesSealLag {
				addSeal(record.Sent.Member, dueBatch, header.SealDigest)
			}
		}
	}
	return receipts
}

// accusationKey names a member until its next removal or reinstatement, at end.
type accusationKey struct {
	accused protocol.MemberID
	end     history.Instant
}

// listConflicts returns the earliest delivered conflicts of each signer, with distinct pairs of holders. A proof that one member served is one too.
func (c *evidenceChecker) listConflicts() map[accusationKey][]conflict {
	conflicts, earlier := make(map[accusationKey][]conflict), make(map[positionKey][]history.Record)
	addConflict := func(signer protocol.MemberID, term setTerm, found conflict) {
		key := accusationKey{signer, c.findAccusationEnd(signer, term.start)}
		if len(conflicts[key]) < maxConflictCount && !slices.ContainsFunc(conflicts[key], func(known conflict) bool { return known.holders == found.holders }) {
			conflicts[key] = append(conflicts[key], found)
		}
	}
	for _, record := range c.listReceipts() {
		statement := record.Received.Statement
		termIndex := slices.IndexFunc(c.terms, func(term setTerm) bool {
			return history.Statement{MemberSetHash: term.MemberSetHash}.Truncate().MemberSetHash == statement.MemberSetHash
		})
		for _, signer := range record.Received.Signers {
			key := newPositionKey(signer, statement)
			if position := slices.IndexFunc(earlier[key], func(other history.Record) bool { return other.Received.Statement.ConflictsWith(statement) }); min(position, termIndex) >= 0 {
				other := earlier[key][position]
				addConflict(signer, c.terms[termIndex], conflict{span{other.At, record.At}, [2]protocol.MemberID{other.Received.Member, record.Received.Member}})
			}
			if !slices.ContainsFunc(earlier[key], func(other history.Record) bool { return other.Received.Statement == statement }) {
				earlier[key] = append(earlier[key], record)
			}
		}
	}
	for _, record := range c.Records {
		if evidence := c.getDocument(&record).evidence; evidence != nil && record.Answer != nil {
			for _, accused := range evidence.Accused {
				addConflict(accused, c.terms[evidence.MemberSetNumber], conflict{span{record.At, record.At}, [2]protocol.MemberID{record.Answer.Member, record.Answer.Member}})
			}
		}
	}
	return conflicts
}

// findFirstHeal returns the start of the first proofDeadline in which member was connected to the holders of one of conflicts.
func (c *evidenceChecker) findFirstHeal(member protocol.MemberID, conflicts []conflict) history.Instant {
	first := maxInstant
	for _, delivered := range conflicts {
		disconnected := uniteSpans(spans{{0, delivered.receipts.end}}, c.listDisconnections(member, delivered.holders[0], delivered.holders[1]))
		for _, connected := range disconnected.invertSpans() {
			storage := span{delivered.receipts.start, connected.start.Add(proofDeadline)}
			isLost := slices.ContainsFunc(slices.Concat(c.faults.dataLosses[delivered.holders[0]], c.faults.dataLosses[delivered.holders[1]]), storage.contains)
			if storage.end <= connected.end && !isLost {
				first = min(first, connected.start)
				break
			}
		}
	}
	return first
}

// proofDelay is the time from a heal until member served a proof against accused, and went on to do so while it was connected.
type proofDelay struct {
	proofKey
	healedAt history.Instant
	// duration is a lower bound unless isServed is set.
	duration time.Duration
	isServed bool
}

// listProofDelays has an entry for each polled member, each delivered conflict's signer, and each heal from the first that follows it.
func (c *evidenceChecker) listProofDelays() (delays []proofDelay) {
	conflicts := c.listConflicts()
	accusations := slices.SortedFunc(maps.Keys(conflicts), func(a, b accusationKey) int {
		return cmp.Or(cmp.Compare(a.accused, b.accused), cmp.Compare(a.end, b.end))
	})
	for _, member := range c.listPolledMembers() {
		for _, accusation := range accusations {
			key := proofKey{member, accusation.accused}
			unjudged := uniteSpans(spans{{0, c.findFirstHeal(member, conflicts[accusation])}, {accusation.end, maxInstant}}, c.listDisconnections(member), c.observed[member].invertSpans())
			for _, connected := range unjudged.invertSpans() {
				if connected.end.Sub(connected.start) < proofDeadline {
					continue
				}
				delay := proofDelay{proofKey: key, healedAt: connected.start, duration: connected.end.Sub(connected.start)}
				if index := slices.IndexFunc(c.proofs[key], func(held span) bool { return held.start < connected.end && connected.end <= held.end.Add(faultDelay) }); index >= 0 {
					delay.duration, delay.isServed = max(c.proofs[key][index].start.Sub(connected.start), 0), true
				}
				delays = append(delays, delay)
			}
		}
	}
	return delays
}

func (c *evidenceChecker) checkEvidenceComplete(result *Result) {
	for _, delay := range c.proofDelays {
		result.judgeCase(delay.isServed && delay.duration <= proofDeadline, "member=%d served no proof against member=%d for %s after the heal or conflict at %s",
			delay.member, delay.accused, delay.duration, c.formatInstant(delay.healedAt))
	}
	if signerCount := len(c.listConflicts()); signerCount > 0 {
		result.Note = fmt.Sprintf("conflicting statements of %d members were delivered", signerCount)
	}
}

// checkAccusations needs no record of deliveries: a valid proof at an honest member is itself a delivered conflict.
func (c *evidenceChecker) checkAccusations(result *Result) {
	judgeAccused := func(accused []protocol.MemberID, source string, at history.Instant) {
		honest := slices.DeleteFunc(slices.Clone(accused), func(member protocol.MemberID) bool { return c.isLiar[member] })
		result.judgeCase(len(honest) == 0, "%s accuses the honest members %v at %s", source, honest, c.formatInstant(at))
	}
	for _, record := range c.Records {
		if evidence := c.getDocument(&record).evidence; evidence != nil {
			judgeAccused(evidence.Accused, "a valid proof", record.At)
		} else if answer := record.Answer; answer != nil && answer.Kind == history.RequestAccused && answer.Outcome == history.OutcomeOK {
			judgeAccused(answer.Accused, fmt.Sprintf("member=%d", answer.Member), record.At)
		}
	}
	for _, header := range c.headers {
		judgeAccused(c.listConvicted(header), fmt.Sprintf("batch=%d", header.Batch), header.firstSeen)
	}
}

// countProofs returns the number of members against which member served a valid proof at instant.
func (c *evidenceChecker) countProofs(member protocol.MemberID, instant history.Instant) (count int) {
	for key, held := range c.proofs {
		if key.member == member && held.overlaps(span{instant, instant + 1}) {
			count++
		}
	}
	return count
}

// convictionDeadline is the promised time from a proof until a header convicts its member.
const convictionDeadline = time.Minute

func (c *evidenceChecker) checkConvictions(result *Result) {
	type accusation struct {
		member    protocol.MemberID
		setNumber uint32
	}
	isJudged := make(map[accusation]bool)
	for _, record := range c.Records {
		evidence := c.getDocument(&record).evidence
		if evidence == nil {
			continue
		}
		for _, member := range evidence.Accused {
			if key := (accusation{member, evidence.MemberSetNumber}); !isJudged[key] {
				isJudged[key] = true
				c.judgeConviction(result, member, c.terms[key.setNumber].start, record.At)
			}
		}
	}
}

// judgeConviction counts only the time in which an honest quorum could certify batches. The conflict lies in the term from termStart.
func (c *evidenceChecker) judgeConviction(result *Result, member protocol.MemberID, termStart, provedAt history.Instant) {
	pending := span{provedAt, c.findAccusationEnd(member, termStart)}
	index := slices.IndexFunc(c.batches, func(header *certifiedHeader) bool {
		return header.firstSeen > termStart && header.firstSeen <= pending.end && slices.Contains(c.listConvicted(header), member)
	})
	if index >= 0 {
		pending.end = c.batches[index].firstSeen
	}
	var delay time.Duration
	for _, viable := range c.viable {
		part := viable.intersectSpan(pending)
		delay += max(part.end.Sub(part.start), 0)
	}
	if index >= 0 || delay > convictionDeadline {
		result.judgeCase(delay <= convictionDeadline, "member=%d was proved at %s, and no header convicted it for %s", member, c.formatInstant(provedAt), delay)
	}
}
