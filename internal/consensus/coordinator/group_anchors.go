package coordinator

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// maxHeldBundleCount bounds one collector's bundles that wait for their round. A further one replaces the latest.
const maxHeldBundleCount = 8

// anchorBundler is a collector's progress in passing its group's anchors to the coordinator of attempt.
type anchorBundler struct {
	groupScheduler
	attempt wire.Progress
	phase   groupPhase
	// unsent lists the submissions that have arrived since the latest bundle, and hasArrival is set if it may lack one.
	unsent     []*submission
	hasArrival bool
}

type receivedBundle struct {
	collector *local.Peer
	*wire.AnchorBundle
}

// HandleAnchor takes an anchor for this member as the coordinator or as a collector of sender.
func (c *Coordinator) HandleAnchor(sender *local.Peer, message *wire.Anchor, senderRound uint64) {
	c.addAnchor(sender, message, senderRound)
	c.bundler.noteSender(sender)
	c.bundler.hasArrival = true
}

// lacksRoundAnchor reports whether held has no anchor that was sent in the current attempt. An early one may have expired.
func (pool *anchorPool) lacksRoundAnchor(held *submission) bool {
	return !pool.isCurrent(held) || held.isEarly
}

// SendBundle sends the coordinator the valid anchors of this collector's group that are due.
func (c *Coordinator) SendBundle() {
	m, b := c.member, &c.bundler
	if !c.router.ShouldBundleAnchors() || c.payload.Seals.IsDueBatchMissing() {
		return
	}
	if b.attempt != m.GetAttemptID() {
		b.attempt, b.phase, b.unsent, b.hasArrival = m.GetAttemptID(), b.newPhase(), nil, true
	}
	if b.hasArrival {
		for _, peer := range c.router.ListGroup() {
			if held := c.submissions.GetState(peer); !c.lacksRoundAnchor(held) && !b.phase.senders.Contains(peer.Index) {
				b.phase.addSender(peer)
				b.unsent = append(b.unsent, held)
			}
		}
	}
	if b.hasArrival = false; !b.takeFlush(&b.phase) {
		return
	}
	var anchors []wire.Anchor
	b.unsent = slices.DeleteFunc(b.unsent, c.lacksRoundAnchor)
	c.verifySubmissions(b.unsent, nil)
	for _, held := range slices.DeleteFunc(b.unsent, c.lacksRoundAnchor) {
		// The sender's availability is verified only if this member has none for the seal.
		anchors = append(anchors, wire.Anchor{Anchor: *held.anchor, Availability: cmp.Or(c.payload.Seals.FindCitedAvailability(held.anchor), held.availability)})
	}
	if b.unsent = nil; len(anchors) > 0 {
		c.router.SendAnchorBundle(wire.BuildAnchorBundle(anchors))
	}
}

// HandleBundle keeps a collector's bundle for the current or the next round.
func (c *Coordinator) HandleBundle(sender *local.Peer, bundle *wire.AnchorBundle) {
	m, heldCount := c.member, 0
	if !c.router.IsCollector(sender) || bundle.Round-m.Round > 1 {
		return
	}
	c.bundles = slices.DeleteFunc(c.bundles, func(held receivedBundle) bool {
		if held.collector == sender {
			heldCount++
		}
		return held.Round-m.Round > 1 || held.collector == sender && heldCount >= maxHeldBundleCount
	})
	c.bundles = append(c.bundles, receivedBundle{sender, bundle})
}

// readBundles adds the anchors of this attempt's bundles that the pool lacks. Each is verified first, so that a forged one displaces none.
func (pool *anchorPool) readBundles() {
	m := pool.member
	if len(pool.bundles) == 0 || pool.payload.Seals.IsDueBatchMissing() {
		return
	}
	pool.bundles = slices.DeleteFunc(pool.bundles, func(bundle receivedBundle) bool {
		isCurrent := bundle.Round == m.Round && bundle.Batch == m.Child.Batch
		if isCurrent && !m.IsOffender(bundle.collector) {
			pool.readBundle(bundle)
		}
		return isCurrent
	})
}

func (pool *anchorPool) readBundle(bundle receivedBundle) {
	m, anchors := pool.member, bundle.ListAnchors()
	var added []*submission
	listed := protocol.NewBitmap(len(m.Members))
	for position := range anchors {
		message := &anchors[position]
		if index, isMember := m.Verifier.MemberSet.FindIndex(message.Member); isMember && !listed.Contains(index) && pool.lacksRoundAnchor(pool.submissions.GetState(m.Members[index])) {
			listed.Add(index)
			added = append(added, &submission{peer: m.Members[index], anchor: &message.Anchor, availability: message.Availability, receivedAt: m.Now.Monotonic})
		}
	}
	pool.verifySubmissions(added, bundle.collector)
	for _, relayed := range added {
		if held := pool.submissions.GetState(relayed.peer); relayed.isVerified {
			relayed.stampRoot = held.stampRoot
			*held = *relayed
			pool.addCurrent(held)
		}
	}
}
