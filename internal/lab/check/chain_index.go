package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// chainIndex indexes the valid certificates of a recording, their member sets, and the clocks that dated them.
type chainIndex struct {
	*recording
	// headers holds each distinct header, in the order of first receipt.
	headers []*certifiedHeader
	// batches holds the first header of each batch, in ascending order of batch.
	batches []*certifiedHeader
	byBatch map[uint64]*certifiedHeader
	// deliveries holds each member's certificate events, in the order of receipt.
	deliveries map[protocol.MemberID][]delivery
	terms      []setTerm
	clock      medianClock
	clockSteps []history.Record
}

type certifiedHeader struct {
	*protocol.Header
	hash        protocol.Hash
	certificate *document.Certificate
	// firstSeen is when any client first received the header.
	firstSeen history.Instant
	// rounds is set for the headers of chain.batches.
	rounds []Round
	// clockOffset is the offset of the honest median when the header was proposed.
	clockOffset time.Duration
}

type delivery struct {
	*certifiedHeader
	// heldAt follows receivedAt by the duration of verification.
	receivedAt, heldAt history.Instant
}

// setTerm is a member set, from when a client first saw its predecessor's last batch.
type setTerm struct {
	*protocol.Verifier
	start history.Instant
	// handover is that last batch. It is nil for the genesis set.
	handover *protocol.Header
}

func newChainIndex(recorded *recording) *chainIndex {
	c := &chainIndex{recording: recorded}
	c.clock = c.buildMedianClock()
	c.buildChain()
	c.terms = c.listSetTerms()
	return c
}

func (c *chainIndex) buildChain() {
	c.byBatch, c.deliveries = make(map[uint64]*certifiedHeader), make(map[protocol.MemberID][]delivery)
	byHash := make(map[protocol.Hash]*certifiedHeader)
	for _, record := range c.Records {
		certificate := c.getDocument(&record).certificate
		if certificate == nil {
			continue
		}
		header := byHash[certificate.HeaderHash]
		if header == nil {
			header = &certifiedHeader{Header: &certificate.GetDecoded().Header, hash: certificate.HeaderHash, certificate: certificate, firstSeen: record.At}
			header.clockOffset = c.findClockOffset(header)
			byHash[header.hash], c.headers = header, append(c.headers, header)
			c.byBatch[header.Batch] = cmp.Or(c.byBatch[header.Batch], header)
		}
		if event := record.Event; event != nil && event.Name == "" {
			heldAt := record.At.Add(time.Duration(event.VerifyMicros) * time.Microsecond)
			c.deliveries[event.Member] = append(c.deliveries[event.Member], delivery{header, record.At, heldAt})
		}
	}
	c.batches = slices.SortedFunc(maps.Values(c.byBatch), func(a, b *certifiedHeader) int { return cmp.Compare(a.Batch, b.Batch) })
	c.assignRounds()
}

// maxRoundCount bounds the work for a forged header.
const maxRoundCount = 1 << 12

// assignRounds gives each batch the rounds from its parent's to that of its commit votes.
func (c *chainIndex) assignRounds() {
	var order protocol.CoordinatorOrder
	for index, header := range c.batches {
		if index == 0 || header.EpochStart != c.batches[index-1].EpochStart || header.Seed != c.batches[index-1].Seed {
			order = c.getVerifier(header).ComputeCoordinatorOrder(header.Header)
		}
		for offset := range min(header.certificate.GetDecoded().VoteRound-header.ParentRound, maxRoundCount) {
			round := header.ParentRound + 1 + offset
			coordinator := order.GetCoordinator(header.Batch, round)
			header.rounds = append(header.rounds, Round{round, coordinator, c.isLiar[coordinator]})
		}
	}
}

// findLastDelivery returns the last certificate event of member before instant.
func (c *chainIndex) findLastDelivery(member protocol.MemberID, instant history.Instant) (last delivery, exists bool) {
	list := c.deliveries[member]
	count, _ := slices.BinarySearchFunc(list, instant, func(d delivery, target history.Instant) int { return cmp.Compare(d.receivedAt, target) })
	if count == 0 {
		return delivery{}, false
	}
	return list[count-1], true
}

// findRecovery returns when member first held a certificate of the slot that contains instant, or of a later one.
func (c *chainIndex) findRecovery(member protocol.MemberID, instant history.Instant) history.Instant {
	for _, d := range c.deliveries[member] {
		if d.heldAt >= instant && convertMillis(d.certificate.SlotStartUnixMillis).Add(c.getParameters(d.Header).GetPeriod()-d.clockOffset) > instant {
			return d.heldAt
		}
	}
	return maxInstant
}

// countBatches returns the number of batches that were first seen in window.
func (c *chainIndex) countBatches(window span) (count int) {
	for _, header := range c.batches {
		if window.contains(header.firstSeen) {
			count++
		}
	}
	return count
}

// isEligible reports whether the ticket of member counts for header, whose parent must be known.
func (c *chainIndex) isEligible(member protocol.MemberID, header *certifiedHeader) bool {
	parent, set := c.byBatch[header.Batch-1], c.getVerifier(header).MemberSet
	index, _ := c.getVerifier(parent).MemberSet.FindIndex(member)
	isReinstated := parent.MemberSetHash != header.MemberSetHash && slices.Contains(set.Reinstated, member)
	return set.FindMember(member) != nil && (!parent.Convicted.Contains(index) || isReinstated)
}

// listSetTerms returns a slice that is indexed by the number of the set.
func (c *chainIndex) listSetTerms() []setTerm {
	terms := []setTerm{{Verifier: c.trust.GetVerifier(0)}}
	for index, handover := range c.trust.ListHandovers() {
		header := &handover.Certificate.Header
		term := setTerm{c.trust.GetVerifier(uint32(index + 1)), convertMillis(header.TimeUnixMillis), header}
		if seen := c.byBatch[header.Batch]; seen != nil {
			term.start = seen.firstSeen
		}
		terms = append(terms, term)
	}
	return terms
}

func (c *chainIndex) findTerm(instant history.Instant) (found setTerm) {
	for _, term := range c.terms {
		if term.start <= instant {
			found = term
		}
	}
	return found
}

// findFirstTerm returns the start of the first term after instant whose set isMatch accepts, or maxInstant.
func (c *chainIndex) findFirstTerm(instant history.Instant, isMatch func(*protocol.MemberSet) bool) history.Instant {
	for _, term := range c.terms {
		if term.start > instant && isMatch(term.MemberSet) {
			return term.start
		}
	}
	return maxInstant
}

func (c *chainIndex) findRemoval(member protocol.MemberID) history.Instant {
	return c.findFirstTerm(0, func(set *protocol.MemberSet) bool { return member < set.NextMemberID && set.FindMember(member) == nil })
}

// findAccusationEnd returns when member was next removed or reinstated after instant.
func (c *chainIndex) findAccusationEnd(member protocol.MemberID, instant history.Instant) history.Instant {
	return min(c.findRemoval(member), c.findFirstTerm(instant, func(set *protocol.MemberSet) bool { return slices.Contains(set.Reinstated, member) }))
}
