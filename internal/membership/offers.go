package membership

import (
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// maxOfferCount bounds the sets that one coordinator can make this node verify and store for one epoch.
	maxOfferCount = 4
	// offerInterval is the number of periods between offers to a member that has not acknowledged.
	offerInterval = 1.5
)

type ownOffer struct {
	*candidate
	// count and firstMadeAt include the earlier offers for this window.
	count                           int
	firstMadeAt, madeAt, nextSendAt time.Duration
	acknowledged                    map[protocol.MemberID]bool
	isDisseminated                  bool
}

// receivedOffers is the state of one coordinator's offers for the window at windowStart.
type receivedOffers struct {
	windowStart uint64
	count       int
	// hash is the latest offer. isFetching admits its requests, and job verifies it.
	hash       protocol.Hash
	isFetching bool
	job        *job
	// verified is that offer from its verification until it is acknowledged.
	verified *candidate
	// isProposed is set once a proposal names hash, so that the round waits for it.
	isProposed bool
}

// replaceOwnOffer offers the pooled requests, if there are any.
func (n *negotiator) replaceOwnOffer() {
	offer := &ownOffer{count: 1, firstMadeAt: n.now.Monotonic, madeAt: n.now.Monotonic, acknowledged: make(map[protocol.MemberID]bool)}
	if previous := n.ownOffer; previous != nil {
		offer.count, offer.firstMadeAt = previous.count+1, previous.firstMadeAt
	}
	if offer.count <= maxOfferCount {
		if offer.candidate = n.storePooledCandidate(); offer.candidate != nil {
			n.ownOffer = offer
		}
	}
}

// advanceOwnOffer releases the offer to the engine once every linked member has
// acknowledged it. A quorum of acknowledgements is not enough by itself, because
// Byzantine members may acknowledge and then not vote: it counts only after the
// lead, by when the honest members have verified the set too. Until then, an offer
// that some member withholds its acknowledgement from is extended by the requests that it omits.
func (n *negotiator) advanceOwnOffer() {
	if n.head.Header.Batch+1+n.window.lead < n.window.start {
		return
	}
	if n.ownOffer == nil || n.ownOffer.getExpiry() <= n.head.Header.TimeUnixMillis {
		if n.replaceOwnOffer(); n.ownOffer == nil {
			return
		}
	}
	listAwaited := func() []protocol.MemberID {
		return n.peers.listLinked(func(entry *peer) bool {
			return !n.ownOffer.acknowledged[entry.id] && n.verifier.MemberSet.FindMember(entry.id) != nil
		})
	}
	hasQuorum := func() bool { return len(n.ownOffer.acknowledged)+1 >= n.verifier.QuorumSize }
	offer, lead := n.ownOffer, n.scalePeriod(float64(n.window.lead))
	if !offer.isDisseminated && (n.now.Monotonic < offer.firstMadeAt+lead*3/4 || !hasQuorum()) && n.hasReached(offer.madeAt+lead/3) &&
		len(listAwaited()) > 0 && !n.pool.selectOmitted(&n.readiness, &offer.requests, 0).isEmpty() {
		n.replaceOwnOffer()
		offer = n.ownOffer
	}
	awaited := listAwaited()
	if n.hasReached(offer.nextSendAt) {
		offer.nextSendAt = n.scheduleAfter(offerInterval)
		n.actions.sendMessage(&wire.SetOffer{Step: wire.StepOffer, MemberSetHash: offer.MemberSetHash}, awaited...)
	}
	releaseAt := max(offer.firstMadeAt+lead-n.scalePeriod(0.5), offer.madeAt+lead/4)
	if n.isWindowEnding() && n.pool.selectOmitted(&n.readiness, &offer.requests, 0).isEmpty() {
		releaseAt = offer.madeAt + lead/4
	}
	if !offer.isDisseminated && hasQuorum() && (len(awaited) == 0 || n.hasReached(releaseAt)) {
		offer.isDisseminated, n.actions.AreSetsChanged = true, true
	}
}

// isWindowEnding reports whether voters may now replace a coordinator that names no set within less than a lead.
func (n *negotiator) isWindowEnding() bool {
	batch, windowLength := n.head.Header.Batch, uint64(n.verifier.MemberSet.Parameters.EpochLength/4)
	return windowLength > maxOfferLead && batch >= n.window.start && batch+4*maxOfferLead >= n.window.start+windowLength
}

func (n *negotiator) handleOffer(sender *peer, message *wire.SetOffer) {
	own, received, hash := n.ownOffer, &sender.offers, message.MemberSetHash
	isOwn := own != nil && own.MemberSetHash == hash && n.verifier.MemberSet.FindMember(sender.id) != nil
	switch {
	case message.Step == wire.StepOffer:
		if n.updateWindow(); n.window.namer == sender.id {
			n.receiveOffer(sender, hash)
		}
	case message.Step == wire.StepFetch && isOwn:
		n.serveResponse(sender, func() []wire.Body {
			return appendReadiness(&wire.SetOffer{Step: wire.StepSupply, MemberSetHash: hash, Requests: own.requests}, own.readiness)
		})
	case message.Step == wire.StepAcknowledge && isOwn:
		own.acknowledged[sender.id] = true
	case message.Step == wire.StepSupply && received.isFetching && received.hash == hash:
		if n.updateWindow(); n.window.start != received.windowStart {
			return
		}
		received.isFetching = false
		if steps, err := n.planCandidate(&message.Requests, hash, received.windowStart, func(built *candidate) { n.answerOffer(sender, built) }); err == nil {
			n.work.queueOfferJob(sender, steps)
		}
	}
}

// HandleMissingSet treats a set that a proposal names as an offer, and verifies it without delay.
func (m *Manager) HandleMissingSet(missing consensus.MissingSet) {
	if sender := m.peers.getPeer(missing.Coordinator); !m.isOffender(sender) {
		m.negotiator.updateWindow()
		m.negotiator.receiveOffer(sender, missing.Hash)
		if sender.offers.isProposed = true; sender.offers.job != nil {
			sender.offers.job.isImmediate = true
		}
	}
}

// receiveOffer acknowledges the set with the given hash, builds it from the pool, or fetches it.
func (n *negotiator) receiveOffer(sender *peer, hash protocol.Hash) {
	received, windowStart := &sender.offers, n.window.start
	if windowStart == 0 {
		return
	}
	if received.windowStart != windowStart {
		*received = receivedOffers{windowStart: windowStart}
	}
	fetchRequests := func() {
		received.isFetching = true
		n.actions.sendMessage(&wire.SetOffer{Step: wire.StepFetch, MemberSetHash: hash}, sender.id)
	}
	switch held := n.candidates.findCandidate(hash); {
	case held != nil && held.windowStart == windowStart && held.getExpiry() > n.head.Header.TimeUnixMillis:
		n.actions.sendMessage(&wire.SetOffer{Step: wire.StepAcknowledge, MemberSetHash: hash}, sender.id)
	case received.job != nil:
	case received.hash == hash && received.isFetching:
		fetchRequests()
	case received.hash == hash && received.verified != nil:
		n.answerOffer(sender, received.verified)
	case received.count < maxOfferCount:
		*received = receivedOffers{windowStart: windowStart, count: received.count + 1, hash: hash}
		n.work.queueOfferJob(sender, []step{{buildCost, func() error {
			if built, err := buildCandidate(n.verifier, n.pool.selectRequests(&n.readiness, nil, 0), windowStart); err == nil && built.MemberSetHash == hash {
				n.answerOffer(sender, built)
			} else {
				fetchRequests()
			}
			return nil
		}}})
	}
}

// answerOffer acknowledges offered, or else asks for the readiness that it lacks, or sends the requests that it omits.
func (n *negotiator) answerOffer(sender *peer, offered *candidate) {
	sender.offers.verified = offered
	if n.updateWindow(); offered.windowStart != n.window.start {
		return
	}
	if n.reviewOffer(sender); sender.offers.verified == nil {
		return
	}
	if offered.requests.Change != nil {
		n.actions.sendMessage(&wire.SetOffer{Step: wire.StepFetch, MemberSetHash: offered.MemberSetHash}, sender.id)
	} else if omitted := n.pool.selectOmitted(&n.readiness, &offered.requests, dueWindowCount); !omitted.isEmpty() {
		n.serveResponse(sender, func() []wire.Body {
			requests, _ := omitted.buildRequests()
			if needsReadiness(requests.Change) {
				return appendReadiness(&requests, n.readiness.buildProof())
			}
			return []wire.Body{&requests}
		})
	}
}

// reviewOffer stores and acknowledges sender's verified offer once it has its readiness and omits no due request.
func (n *negotiator) reviewOffer(sender *peer) {
	offered := sender.offers.verified
	if offered == nil || offered.windowStart != n.window.start || offered.requests.Change == nil && n.isAwaitingReadiness() ||
		n.readiness.checkChange(n.verifier.MemberSet, offered.requests.Change) != nil ||
		!n.pool.selectOmitted(&n.readiness, &offered.requests, dueWindowCount).isEmpty() {
		return
	}
	if sender.offers.verified = nil; n.storeCandidate(offered.attachReadiness(&n.readiness)) {
		n.actions.sendMessage(&wire.SetOffer{Step: wire.StepAcknowledge, MemberSetHash: offered.MemberSetHash}, sender.id)
	}
}

// HandleOmittedSet sends a coordinator that has not named a candidate all that it needs to build one.
func (m *Manager) HandleOmittedSet(omitted consensus.MissingSet) {
	if held := m.candidates.findCandidate(omitted.Hash); held != nil && omitted.Coordinator != m.config.Self {
		for _, body := range appendReadiness(&held.requests, held.readiness) {
			m.actions.sendMessage(body, omitted.Coordinator)
		}
	}
}

// appendReadiness returns body, followed by readiness unless that is nil.
func appendReadiness(body wire.Body, readiness *wire.SetReadiness) []wire.Body {
	if readiness == nil {
		return []wire.Body{body}
	}
	return []wire.Body{body, readiness}
}
