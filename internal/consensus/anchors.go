package consensus

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// sendAnchor takes this member's anchor, once in each round that allows a new header.
func (e *Engine) sendAnchor(allowed justification) {
	if e.round.anchor != nil || !allowed.canExtend || !e.batch.isSlotOpen || !e.maySign(protocol.TypePrepare) || !e.hasReached(e.batch.postponedUntil) {
		return
	}
	e.round.anchor, e.round.citedTicket = e.takeAnchor(e.round.number)
	e.sendMessage(&wire.Anchor{Anchor: *e.round.anchor}, e.getCoordinator(e.round.number))
}

// sendEarlyAnchor accompanies each copy of a skip vote. The next coordinator collects those, and can then
// propose as soon as it has the skip certificate, which saves the retry a round trip.
func (e *Engine) sendEarlyAnchor() {
	next := e.peers.getPeer(e.getCoordinator(e.round.number + 1))
	if e.round.anchor != nil && e.isUp(next) && !e.isConvicted(next.id) {
		anchor, _ := e.takeAnchor(e.round.number + 1)
		e.sendMessage(&wire.Anchor{Anchor: *anchor}, next.id)
	}
}

// takeAnchor returns a signed anchor for round, and the ticket that it cites, if any.
func (e *Engine) takeAnchor(round uint64) (*protocol.Anchor, *verifiedTicket) {
	anchor := &protocol.Anchor{
		Member:         e.config.Self,
		Round:          round,
		Batch:          e.batch.child.Batch,
		TimeUnixMillis: e.now.GetUnixMillis(),
		StampRoot:      e.getStampRoot(round),
	}
	cited := e.findLowestTicket(e.getElection(anchor.Batch))
	if cited != nil {
		anchor.Ticket = &cited.claim
	}
	if due := e.findDueBatch(); due != nil && len(due.seals) > 0 {
		anchor.Seal = new(due.seals[0])
	}
	e.config.Signer.SignAnchor(anchor, e.verifier.MemberSetHash)
	return anchor, cited
}

// handleAnchor keeps a member's first anchor for its latest round and batch. An early one,
// which the member sent from the previous round, gives way to the next.
func (e *Engine) handleAnchor(sender *peer, anchor *protocol.Anchor, senderRound uint64) {
	held, isEarly := sender.anchor, senderRound < anchor.Round
	if anchor.Member == sender.id && (held == nil || held.Round != anchor.Round || held.Batch != anchor.Batch || sender.isAnchorEarly) {
		sender.anchor, sender.isAnchorVerified = anchor, false
		sender.isAnchorEarly, sender.anchorReceivedAt = isEarly, e.now.Monotonic
	}
}

// isAnchorUsable leaves out an early anchor that is older than a third of the time bound when voters
// can first act on a proposal. They need the rest for the proposal's delay.
func (e *Engine) isAnchorUsable(entry *peer) bool {
	maxAge := time.Duration(e.verifier.MemberSet.Parameters.MaxTimeErrorMillis) * time.Millisecond / 3
	return e.isAnchorCurrent(entry.anchor) && (!entry.isAnchorEarly || max(e.now.Monotonic, e.batch.postponedUntil)-entry.anchorReceivedAt <= maxAge)
}

func (e *Engine) isAnchorCurrent(anchor *protocol.Anchor) bool {
	return anchor != nil && anchor.Round == e.round.number && anchor.Batch == e.batch.child.Batch
}

// isAnchorRecent reports whether anchor is for this batch or the previous one.
func (e *Engine) isAnchorRecent(anchor *protocol.Anchor) bool {
	return anchor != nil && e.batch.child.Batch-anchor.Batch <= 1
}

// verifyAnchors reports for each anchor whether a member signed it for the
// current round, and whether what it cites is valid.
func (e *Engine) verifyAnchors(anchors []protocol.Anchor) []bool {
	checks := make([]protocol.SignatureCheck, len(anchors))
	for position := range anchors {
		anchor := &anchors[position]
		index, isMember := e.verifier.MemberSet.FindIndex(anchor.Member)
		if !isMember {
			return make([]bool, len(anchors))
		}
		message := anchor.BuildMessage(e.verifier.NetworkID, e.verifier.MemberSetHash)
		checks[position] = protocol.SignatureCheck{SignerIndex: index, Message: message, Signature: anchor.Signature}
	}
	results := e.verifier.Scheme.VerifySignatures(checks)
	for position := range anchors {
		anchor := &anchors[position]
		results[position] = results[position] && e.isAnchorCurrent(anchor) &&
			(anchor.Ticket == nil || e.verifyEligibleTicket(*anchor.Ticket) != nil) &&
			(anchor.Seal == nil || e.isDueSealValid(*anchor.Seal))
	}
	return results
}

// anchorSummary holds the header inputs that a set of verified anchors determines.
type anchorSummary struct {
	root           protocol.Hash
	timeUnixMillis int64
	ticket         *verifiedTicket
	seal           *protocol.SealClaim
}

func (e *Engine) summarizeAnchors(anchors []protocol.Anchor) anchorSummary {
	summary := anchorSummary{root: protocol.ComputeAnchorsRoot(anchors), timeUnixMillis: protocol.ComputeMedianTime(anchors)}
	for _, anchor := range anchors {
		if anchor.Ticket != nil {
			if cited := e.verifyEligibleTicket(*anchor.Ticket); summary.ticket == nil || cited.ticket.IsLower(&summary.ticket.ticket) {
				summary.ticket = cited
			}
		}
		if anchor.Seal != nil && (summary.seal == nil || anchor.Seal.Digest.IsLower(summary.seal.Digest)) {
			summary.seal = anchor.Seal
		}
	}
	return summary
}

// selectWindow returns the largest subset of anchors whose times differ by at
// most widthMillis, in ascending order of member id. It reorders anchors.
func selectWindow(anchors []protocol.Anchor, widthMillis uint32) []protocol.Anchor {
	slices.SortStableFunc(anchors, func(a, b protocol.Anchor) int { return cmp.Compare(a.TimeUnixMillis, b.TimeUnixMillis) })
	var largest []protocol.Anchor
	start := 0
	for end := range anchors {
		for !isWithin(anchors[start].TimeUnixMillis, anchors[end].TimeUnixMillis, widthMillis) {
			start++
		}
		if end+1-start > len(largest) {
			largest = anchors[start : end+1]
		}
	}
	slices.SortFunc(largest, func(a, b protocol.Anchor) int { return cmp.Compare(a.Member, b.Member) })
	return largest
}

// isWithin reports whether a and b differ by at most limitMillis. It cannot overflow.
func isWithin(a, b int64, limitMillis uint32) bool {
	return uint64(max(a, b))-uint64(min(a, b)) <= uint64(limitMillis)
}
