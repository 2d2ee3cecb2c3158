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
func (m *Manager) replaceOwnOffer() {
	offer := &ownOffer{count: 1, firstMadeAt: m.now.Monotonic, madeAt: m.now.Monotonic, acknowledged: make(map[protocol.MemberID]bool)}
	if previous := m.ownOffer; previous != nil {
		offer.count, offer.firstMadeAt = previous.count+1, previous.firstMadeAt
	}
	if offer.count <= maxOfferCount {
		if offer.candidate = m.storePooledCandidate(); offer.candidate != nil {
			m.ownOffer = offer
		}
	}
}

// advanceOwnOffer releases the offer to the engine once every linked member has
// acknowledged it. A quorum of acknowledgements is not enough by itself, because
// Byzantine members may acknowledge and then not vote: it counts only after the
// lead, by when the honest members have verified the set too. Until then, an offer
// that some member withholds its acknowledgement from is extended by the requests that it omits.
func (m *Manager) advanceOwnOffer() {
	if m.head.Header.Batch+1+m.window.lead < m.window.start {
		return
	}
	if m.ownOffer == nil || m.ownOffer.getExpiry() <= m.head.Header.TimeUnixMillis {
		if m.replaceOwnOffer(); m.ownOffer == nil {
			return
		}
	}
	listAwaited := func() []protocol.MemberID {
		return m.peers.listLinked(func(entry *peer) bool {
			return !m.ownOffer.acknowledged[entry.id] && m.verifier.MemberSet.FindMember(entry.id) != nil
		})
	}
	hasQuorum := func() bool { return len(m.ownOffer.acknowledged)+1 >= m.verifier.QuorumSize }
	offer, lead := m.ownOffer, m.scalePeriod(float64(m.window.lead))
	if !offer.isDisseminated && (m.now.Monotonic < offer.firstMadeAt+lead*3/4 || !hasQuorum()) && m.hasReached(offer.madeAt+lead/3) &&
		len(listAwaited()) > 0 && !m.pool.selectOmitted(&m.readiness, &offer.requests, 0).isEmpty() {
		m.replaceOwnOffer()
		offer = m.ownOffer
	}
	awaited := listAwaited()
	if m.hasReached(offer.nextSendAt) {
		offer.nextSendAt = m.scheduleAfter(offerInterval)
		m.actions.sendMessage(&wire.SetOffer{Step: wire.StepOffer, MemberSetHash: offer.MemberSetHash}, awaited...)
	}
	releaseAt := max(offer.firstMadeAt+lead-m.scalePeriod(0.5), offer.madeAt+lead/4)
	if !offer.isDisseminated && hasQuorum() && (len(awaited) == 0 || m.hasReached(releaseAt)) {
		offer.isDisseminated, m.actions.AreSetsChanged = true, true
	}
}

func (m *Manager) handleOffer(sender *peer, message *wire.SetOffer) {
	own, received, hash := m.ownOffer, &sender.offers, message.MemberSetHash
	isOwn := own != nil && own.MemberSetHash == hash && m.verifier.MemberSet.FindMember(sender.id) != nil
	switch {
	case message.Step == wire.StepOffer:
		if m.updateWindow(); m.window.namer == sender.id {
			m.receiveOffer(sender, hash)
		}
	case message.Step == wire.StepFetch && isOwn:
		m.serveResponse(sender, func() []wire.Body {
			return appendReadiness(&wire.SetOffer{Step: wire.StepSupply, MemberSetHash: hash, Requests: own.requests}, own.readiness)
		})
	case message.Step == wire.StepAcknowledge && isOwn:
		own.acknowledged[sender.id] = true
	case message.Step == wire.StepSupply && received.isFetching && received.hash == hash:
		if m.updateWindow(); m.window.start != received.windowStart {
			return
		}
		received.isFetching = false
		if steps, err := m.planCandidate(&message.Requests, hash, received.windowStart, func(built *candidate) { m.answerOffer(sender, built) }); err == nil {
			m.work.queueOfferJob(sender, steps)
		}
	}
}

// HandleMissingSet treats a set that a proposal names as an offer, and verifies it without delay.
func (m *Manager) HandleMissingSet(missing consensus.MissingSet) {
	if sender := m.peers.getPeer(missing.Coordinator); !m.isOffender(sender) {
		m.updateWindow()
		m.receiveOffer(sender, missing.Hash)
		if sender.offers.isProposed = true; sender.offers.job != nil {
			sender.offers.job.isImmediate = true
		}
	}
}

// receiveOffer acknowledges the set with the given hash, builds it from the pool, or fetches it.
func (m *Manager) receiveOffer(sender *peer, hash protocol.Hash) {
	received, windowStart := &sender.offers, m.window.start
	if windowStart == 0 {
		return
	}
	if received.windowStart != windowStart {
		*received = receivedOffers{windowStart: windowStart}
	}
	fetchRequests := func() {
		received.isFetching = true
		m.actions.sendMessage(&wire.SetOffer{Step: wire.StepFetch, MemberSetHash: hash}, sender.id)
	}
	switch held := m.candidates.findCandidate(hash); {
	case held != nil && held.windowStart == windowStart && held.getExpiry() > m.head.Header.TimeUnixMillis:
		m.actions.sendMessage(&wire.SetOffer{Step: wire.StepAcknowledge, MemberSetHash: hash}, sender.id)
	case received.job != nil:
	case received.hash == hash && received.isFetching:
		fetchRequests()
	case received.hash == hash && received.verified != nil:
		m.answerOffer(sender, received.verified)
	case received.count < maxOfferCount:
		*received = receivedOffers{windowStart: windowStart, count: received.count + 1, hash: hash}
		m.work.queueOfferJob(sender, []step{{buildCost, func() error {
			if built, err := buildCandidate(m.verifier, m.pool.selectRequests(&m.readiness, nil, 0), windowStart); err == nil && built.MemberSetHash == hash {
				m.answerOffer(sender, built)
			} else {
				fetchRequests()
			}
			return nil
		}}})
	}
}

// answerOffer acknowledges offered, or else asks for the readiness that it lacks, or sends the requests that it omits.
func (m *Manager) answerOffer(sender *peer, offered *candidate) {
	sender.offers.verified = offered
	if m.updateWindow(); offered.windowStart != m.window.start {
		return
	}
	if m.reviewOffer(sender); sender.offers.verified == nil {
		return
	}
	if offered.requests.Change != nil {
		m.actions.sendMessage(&wire.SetOffer{Step: wire.StepFetch, MemberSetHash: offered.MemberSetHash}, sender.id)
	} else if omitted := m.pool.selectOmitted(&m.readiness, &offered.requests, dueWindowCount); !omitted.isEmpty() {
		m.serveResponse(sender, func() []wire.Body {
			requests, _ := omitted.buildRequests()
			if needsReadiness(requests.Change) {
				return appendReadiness(&requests, m.readiness.buildProof())
			}
			return []wire.Body{&requests}
		})
	}
}

// reviewOffer stores and acknowledges sender's verified offer once it has its readiness and omits no due request.
func (m *Manager) reviewOffer(sender *peer) {
	offered := sender.offers.verified
	if offered == nil || offered.windowStart != m.window.start || offered.requests.Change == nil && m.isAwaitingReadiness() ||
		m.readiness.checkChange(m.verifier.MemberSet, offered.requests.Change) != nil ||
		!m.pool.selectOmitted(&m.readiness, &offered.requests, dueWindowCount).isEmpty() {
		return
	}
	if sender.offers.verified = nil; m.storeCandidate(offered.attachReadiness(&m.readiness)) {
		m.actions.sendMessage(&wire.SetOffer{Step: wire.StepAcknowledge, MemberSetHash: offered.MemberSetHash}, sender.id)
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
