package coordinator

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/payload"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// anchorBatchSize is how many anchors are verified together while a quorum is awaited.
const anchorBatchSize = 32

// submission holds the latest anchor and stamp root of one peer.
type submission struct {
	peer         *local.Peer
	anchor       *protocol.Anchor
	availability *protocol.Availability
	receivedAt   time.Duration
	// isEarly marks an anchor that was sent from the previous round.
	isEarly, isVerified bool
	stampRoot           *wire.StampRoot
	// isRootLater is set if stampRoot arrived after anchor.
	isRootLater bool
}

// anchorPool holds what members have sent to this one as their coordinator.
type anchorPool struct {
	member      *local.Member
	payload     *payload.Payload
	submissions local.PeerMap[submission]
	// current lists the submissions that have had an anchor for the attempt currentAt.
	current   []*submission
	currentAt wire.Progress
	// hasPending is set if current omits an anchor whose seal could not be verified.
	hasPending bool
	// bundles holds the unread ones.
	bundles []receivedBundle
}

// addAnchor keeps a member's first anchor for its latest round and batch. An early one gives way to another,
// but once verified only to one from the round itself. So a member causes at most two checks in an attempt.
func (pool *anchorPool) addAnchor(sender *local.Peer, message *wire.Anchor, senderRound uint64) {
	anchor := &message.Anchor
	m, held, isEarly := pool.member, pool.submissions.GetState(sender), senderRound < anchor.Round
	if anchor.Member != sender.ID || anchor.Batch <= m.Head.Header.Batch || anchor.Batch == m.Child.Batch && anchor.Round < m.Round {
		return
	}
	if previous := held.anchor; previous != nil && previous.Batch > m.Head.Header.Batch {
		// The round decides first, because the parent of a chained anchor may be replaced in a later round.
		order := cmp.Or(cmp.Compare(anchor.Round, previous.Round), cmp.Compare(anchor.Batch, previous.Batch))
		if anchor.Round == m.Round && previous.Round == m.Round && anchor.Batch != previous.Batch && m.IsPipelined {
			// One member may coordinate both a retry of a batch and its child. The current attempt decides which anchor it needs.
			order = cmp.Or(cmp.Compare(countMatch(anchor.Batch, m.Child.Batch), countMatch(previous.Batch, m.Child.Batch)), order)
		}
		if order == 0 && previous.Signature == anchor.Signature {
			held.isEarly = held.isEarly && isEarly
			pool.addCurrent(held)
			return
		}
		if order < 0 || order == 0 && (!held.isEarly || held.isVerified && isEarly) {
			return
		}
	}
	*held = submission{peer: sender, anchor: anchor, availability: message.Availability, receivedAt: m.Now.Monotonic, isEarly: isEarly, stampRoot: held.stampRoot}
	pool.addCurrent(held)
}

func countMatch(actual, expected uint64) int {
	if actual == expected {
		return 1
	}
	return 0
}

// isOutdated reports whether held is an early anchor that has expired, or whose ticket the tip convicts. Its sender
// is not to blame for the latter, because it may have voted for another header than the one that became the tip.
func (pool *anchorPool) isOutdated(held *submission) bool {
	m, ticket := pool.member, held.anchor.Ticket
	return held.isEarly && (m.IsEarlyAnchorExpired(held.receivedAt) || ticket != nil && m.IsConvicted(ticket.Member))
}

func (pool *anchorPool) addCurrent(held *submission) {
	if pool.currentAt == pool.member.GetAttemptID() && pool.isCurrent(held) && !slices.Contains(pool.current, held) {
		pool.current = append(pool.current, held)
	}
}

// HandleStampRoot keeps a member's latest stamp root.
func (pool *anchorPool) HandleStampRoot(sender *local.Peer, root *wire.StampRoot) {
	held := pool.submissions.GetState(sender)
	held.stampRoot, held.isRootLater = root, true
}

func (pool *anchorPool) isCurrent(held *submission) bool {
	return held.anchor != nil && held.anchor.Round == pool.member.Round && held.anchor.Batch == pool.member.Child.Batch
}

// collectAnchors returns the submissions with a verified anchor of this round, or nil unless they are a quorum.
func (pool *anchorPool) collectAnchors() []*submission {
	m := pool.member
	if pool.currentAt != m.GetAttemptID() || pool.hasPending && !pool.payload.Seals.IsDueBatchMissing() {
		pool.current, pool.currentAt, pool.hasPending = nil, m.GetAttemptID(), false
		for _, peer := range m.Members {
			pool.current = append(pool.current, pool.submissions.GetState(peer))
		}
	}
	pool.readBundles()
	isUnusable := func(held *submission) bool { return !pool.isCurrent(held) || pool.isOutdated(held) }
	pool.current = slices.DeleteFunc(pool.current, isUnusable)
	pool.omitPending()
	var unverified []*submission
	for _, held := range pool.current {
		if !held.isVerified {
			unverified = append(unverified, held)
		}
	}
	if len(unverified) >= anchorBatchSize || len(unverified) > 0 && len(pool.current) >= m.Verifier.QuorumSize {
		pool.verifySubmissions(unverified, nil)
		pool.current = slices.DeleteFunc(pool.current, isUnusable)
	}
	if len(pool.current) < m.Verifier.QuorumSize {
		return nil
	}
	return pool.current
}

// verifySubmissions removes each invalid anchor. It blames collector, or the anchor's member if that is nil.
func (pool *anchorPool) verifySubmissions(submissions []*submission, collector *local.Peer) {
	if len(submissions) == 0 {
		return
	}
	availabilities := make([]*protocol.Availability, len(submissions))
	for position, held := range submissions {
		availabilities[position] = held.availability
	}
	for position, isValid := range pool.payload.VerifyAnchors(listAnchors(submissions), availabilities) {
		held := submissions[position]
		if held.isVerified = isValid; !isValid {
			held.anchor = nil
			pool.member.MarkOffender(cmp.Or(collector, held.peer))
		}
	}
}

// omitPending takes the pending anchors out of current, and asks their senders for the missing certificate.
func (pool *anchorPool) omitPending() {
	if !pool.payload.Seals.IsDueBatchMissing() {
		return
	}
	isPending := func(held *submission) bool { return pool.payload.IsAnchorPending(*held.anchor) }
	for _, held := range pool.current {
		if isPending(held) {
			pool.hasPending = true
			pool.payload.Seals.RequestOpenBatches(held.peer)
		}
	}
	pool.current = slices.DeleteFunc(pool.current, isPending)
}

func listAnchors(submissions []*submission) []protocol.Anchor {
	anchors := make([]protocol.Anchor, len(submissions))
	for position, held := range submissions {
		anchors[position] = *held.anchor
	}
	return anchors
}

func getAnchorTime(held *submission) int64 { return held.anchor.TimeUnixMillis }

// getClockOffset differs between two members by about as much as their clocks do, whenever they anchored.
func getClockOffset(held *submission) int64 {
	return held.anchor.TimeUnixMillis - (held.receivedAt - held.peer.RoundTrip/2).Milliseconds()
}

// selectWindow returns the anchors of the largest subset of submissions whose values of getMillis differ
// by at most widthMillis, in ascending order of member id. It reorders submissions. Beyond maxCount,
// it leaves out the lowest and highest values alike, which keeps the median and bounds the size of an audit.
func selectWindow(submissions []*submission, getMillis func(*submission) int64, widthMillis int64, maxCount int) []protocol.Anchor {
	slices.SortStableFunc(submissions, func(a, b *submission) int { return cmp.Compare(getMillis(a), getMillis(b)) })
	var largest []*submission
	start := 0
	for end := range submissions {
		for !safety.IsAtMostAfter(getMillis(submissions[end]), getMillis(submissions[start]), widthMillis) {
			start++
		}
		if end+1-start > len(largest) {
			largest = submissions[start : end+1]
		}
	}
	if excess := len(largest) - maxCount; excess > 0 {
		largest = largest[excess/2:][:maxCount]
	}
	return listAnchors(slices.SortedFunc(slices.Values(largest), func(a, b *submission) int { return cmp.Compare(a.peer.ID, b.peer.ID) }))
}

// listStampRoots returns the roots that have arrived for this batch, and the index of each sender's latest.
// An audit needs the root of each selected anchor, so a later root does not replace that.
func (pool *anchorPool) listStampRoots() (roots []protocol.Hash, leafIndexes map[*local.Peer]int) {
	leafIndexes = make(map[*local.Peer]int)
	for _, peer := range pool.member.Members {
		held := pool.submissions.GetState(peer)
		hasAnchorRoot := pool.isCurrent(held) && held.anchor.StampRoot != nil
		if hasAnchorRoot {
			leafIndexes[peer], roots = len(roots), append(roots, *held.anchor.StampRoot)
		}
		sent := held.stampRoot
		if sent != nil && sent.Batch == pool.member.Child.Batch && (!hasAnchorRoot || held.isRootLater && sent.Root != *held.anchor.StampRoot) {
			leafIndexes[peer], roots = len(roots), append(roots, sent.Root)
		}
	}
	return roots, leafIndexes
}
