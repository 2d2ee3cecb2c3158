// Package membership turns owners' requests into member sets that the consensus
// engine may name, and keeps a node informed of who its peers are and where they
// listen. Like the engine it is a state machine without a clock or a goroutine.
//
// A request, an approved change or a rotation, is sent to everyone by the node
// that accepted it. Members may hold different requests, so the coordinator that
// will be able to name a set builds one from its own, offers it, and names it
// once the voters have acknowledged that they verified and stored it. A voter
// acknowledges a set only if both of these hold:
//
//   - If it has other members, every joiner and a quorum of the set have signed their readiness for this epoch.
//   - It omits no request that the voter held when the window opened.
//
// Verification runs within a budget for each period.
package membership

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/wire"
)

// NoMember is Config.Self of a node that does not know its id yet, and the sender of a query's response.
const NoMember protocol.MemberID = math.MaxUint32

// NoDeadline is Actions.Deadline of an idle manager.
const NoDeadline = time.Duration(math.MaxInt64)

// servedBytesPerPeriod bounds the responses to one peer.
const servedBytesPerPeriod = 64 << 10

// Config holds what a manager needs for its whole life.
type Config struct {
	Trust *protocol.TrustStore
	Self  protocol.MemberID
	// GenesisAddresses is indexed by member id.
	GenesisAddresses []protocol.AddressRecord
	// BootstrapAddresses are queried in addition to the members' addresses.
	BootstrapAddresses []string
	AdvertisedAddress  string
	// SignAddress signs AdvertisedAddress with the given identity key, if the node has it.
	SignAddress func(identityKey protocol.PublicKey, sequence uint64) (protocol.AddressRecord, bool)
	// SignReadiness signs statement with the given identity key, if the node has it and is able to vote.
	SignReadiness func(identityKey protocol.PublicKey, statement protocol.Readiness) (protocol.Signature, bool)
	// ApplicantKey is the identity key of a node that waits to be admitted, or nil.
	ApplicantKey *protocol.PublicKey
	// Offenders defaults to a list of the manager's own.
	Offenders *admission.Offenders
	// SaveState makes the handovers in Trust durable, and then state.
	SaveState func(state []byte) error
	// ArchiveChange, if not nil, receives each change once a quorum's approvals of it are verified.
	ArchiveChange func(*protocol.ApprovedChange)
	// Checker defaults to the real curves.
	Checker Checker
	Random  *rand.Rand
}

// Actions is the work that the caller of [Manager.AdvanceState] must perform.
type Actions struct {
	Sends []consensus.Send
	// Queries go to peer ports without authentication. A response returns through [Manager.HandleQueryResponse].
	Queries []Query
	// ReadinessQueries do too. A response returns through [Manager.HandleReadinessResponse].
	ReadinessQueries []ReadinessQuery
	// ChainQueries do too. A response goes to [consensus.Engine.HandleHandoverChain].
	ChainQueries []ChainQuery
	// HandoverQueries do too. A response returns through [Manager.HandleHandoverResponse].
	HandoverQueries []HandoverQuery
	// SuspectedForks holds trusted handovers, each with an unverified certificate that contradicts it.
	SuspectedForks []consensus.Fork
	// LostSetHash, if set, is for the operator's log: no peer has supplied this named set.
	LostSetHash *protocol.Hash
	// Notices are for the operator's log.
	Notices []document.RequestNotice
	// AreSetsChanged asks the caller to give ListCandidates to the engine.
	AreSetsChanged bool
	// ArePeersChanged asks the caller to give ListPeers to the transport.
	ArePeersChanged bool
	// Deadline is the monotonic time of the next call, unless an event comes first.
	Deadline time.Duration
}

type peer struct {
	id       protocol.MemberID
	isLinked bool
	// responsePacer is charged for each byte that the peer is sent on request.
	responsePacer admission.Pacer
	// claimedSet is the peer's latest claim of a member set number that has not been followed up.
	claimedSet uint32
	// nextComparisonAt limits the comparisons of handovers that the peer can start.
	nextComparisonAt time.Duration
	// isAsked admits one Directory.
	isAsked bool
	// jobs holds the verification that the peer's unsolicited messages need, and jobCost its total.
	jobs    []*job
	jobCost time.Duration
	offers  receivedOffers
	// readiness holds the signatures from the peer that cannot be verified yet.
	readiness *wire.SetReadiness
}

type peerTable map[protocol.MemberID]*peer

// Manager is one node's state machine. It is not safe for concurrent use.
type Manager struct {
	*sharedState
	startedAt  time.Duration
	addresses  *addressBook
	directory  directoryRequester
	chain      chainRequester
	negotiator negotiator
	// comparedHead is the latest head that was compared with the handover of its member set.
	comparedHead *protocol.LeaderCertificate
}

// New returns a manager that continues from state, a value of Config.SaveState, or nil.
// It verifies state, and leaves out whatever is damaged or out of date.
func New(config Config, now protocol.Instant, state []byte) *Manager {
	if config.Checker == nil {
		config.Checker = curveChecker{}
	}
	if config.Offenders == nil {
		config.Offenders = new(admission.Offenders)
	}
	shared := &sharedState{
		config: config, now: now, peers: make(peerTable), actions: Actions{Deadline: NoDeadline},
		head: &protocol.LeaderCertificate{Header: *config.Trust.GetVerifier(0).BuildGenesisHeader()},
	}
	addresses := &addressBook{sharedState: shared, records: make(map[protocol.MemberID]rankedAddress)}
	m := &Manager{
		sharedState: shared, startedAt: now.Monotonic, addresses: addresses,
		directory:  directoryRequester{sharedState: shared, addresses: addresses},
		chain:      chainRequester{sharedState: shared, addresses: addresses},
		negotiator: negotiator{sharedState: shared, addresses: addresses, pool: newPool(config.Checker)},
	}
	m.work.onInvalid = m.markOffender
	m.followTrustStore()
	m.restoreState(state)
	m.RefreshOwnAddress()
	return m
}

// SetHead supplies the engine's latest certificate. An idle manager needs it only
// before other events, and when its NextMemberSetHash or its member set changes or ends.
func (m *Manager) SetHead(now protocol.Instant, head *protocol.LeaderCertificate) {
	m.now = now
	if head != nil {
		m.head = head
	}
	m.followTrustStore()
	if header := &m.head.Header; m.named == nil && header.MemberSetHash == m.verifier.MemberSetHash && header.NextMemberSetHash != header.MemberSetHash {
		m.setNamed(m.head)
	}
}

// followTrustStore discards what a new member set supersedes.
func (m *Manager) followTrustStore() {
	latest := m.config.Trust.GetLatestVerifier()
	if latest == m.verifier {
		return
	}
	m.isStateDirty = m.verifier != nil
	m.verifier, m.named, m.candidates, m.negotiator.ownOffer, m.negotiator.window, m.work.urgent = latest, nil, nil, nil, window{}, nil
	m.previous = m.config.Trust.GetVerifier(latest.MemberSet.Number - 1)
	m.directory.offers, m.directory.discovery.progressPassCount = nil, m.directory.discovery.passCount
	m.directory.isVerifyingNamed, m.directory.namedSetRequestCount = false, 0
	m.negotiator.readiness, m.negotiator.rebuilder = readinessTable{}, setRebuilder{}
	m.negotiator.pool.setVerifier(latest)
	m.negotiator.prunePool()
	m.addresses.startGracePeriod()
	m.addresses.restoreAddresses(m.addresses.unmatched)
	m.actions.AreSetsChanged, m.actions.ArePeersChanged = true, true
}

func (m *Manager) setNamed(certificate *protocol.LeaderCertificate) {
	m.named, m.isStateDirty = certificate, true
	m.negotiator.closeWindow()
	m.candidates = slices.DeleteFunc(m.candidates, func(held *candidate) bool { return held.MemberSetHash != certificate.Header.NextMemberSetHash })
	m.addresses.adoptNamedSet()
}

// HandleMessage processes a membership message that the link has authenticated as sent by from.
func (m *Manager) HandleMessage(from protocol.MemberID, body wire.Body) {
	sender := m.peers.getPeer(from)
	if m.isOffender(sender) {
		return
	}
	switch body := body.(type) {
	case *wire.SetRequests:
		m.negotiator.handleRequests(sender, body)
	case *wire.SetOffer:
		m.negotiator.handleOffer(sender, body)
	case *wire.MemberAddress:
		m.work.queueBackgroundJob(&job{sender: sender, steps: []step{{signatureCost, func() error { return m.addresses.addAddress(body) }}}})
	case *wire.SetReadiness:
		m.negotiator.handleReadiness(sender, body)
	case *wire.DirectoryRequest:
		m.serveResponse(sender, func() []wire.Body { return []wire.Body{m.BuildDirectory(body)} })
	case *wire.Directory:
		if sender.isAsked {
			sender.isAsked = false
			m.applyDirectory(sender, body)
		}
	}
}

// HandleLinkState records whether member id is linked.
func (m *Manager) HandleLinkState(id protocol.MemberID, isLinked bool) {
	entry := m.peers.getPeer(id)
	if isLinked && !entry.isLinked {
		m.addresses.sendAddresses(id)
		m.negotiator.sendPendingChanges(id)
		if m.negotiator.readiness.own != nil {
			m.actions.sendMessage(m.negotiator.readiness.own, id)
		}
		m.negotiator.window.isForwarded = m.negotiator.window.isForwarded && id != m.negotiator.window.namer
	}
	entry.isLinked = isLinked
}

// GetAddress returns the latest known address of member id, or "".
func (m *Manager) GetAddress(id protocol.MemberID) string { return m.addresses.getAddress(id) }

// RefreshOwnAddress signs a record if the latest has another address or a retired key.
func (m *Manager) RefreshOwnAddress() { m.addresses.refreshOwnAddress() }

// ListPeers returns the identity keys that the transport must accept, with their members' addresses.
func (m *Manager) ListPeers() []Peer { return m.addresses.listPeers() }

// AdvanceState does the work that is due, and returns the actions since the previous
// call. Each call follows a SetHead, which supplies the time.
func (m *Manager) AdvanceState() Actions {
	if m.hasBackgroundWork() {
		m.runBackgroundWork()
	}
	if m.isNamedSetMissing() && m.directory.namedSetRequestCount > 1 {
		m.negotiator.rebuildFromPool()
	}
	m.directory.advanceDirectory()
	m.chain.advanceQueries()
	m.checkHeadTerm()
	if m.addresses.graceEnd != 0 && m.hasReached(m.addresses.graceEnd) {
		m.addresses.graceEnd, m.actions.ArePeersChanged = 0, true
	}
	actions := m.actions
	actions.Notices, m.negotiator.notices.unlogged, m.actions = m.negotiator.notices.unlogged, nil, Actions{Deadline: NoDeadline}
	return actions
}

func (m *Manager) runBackgroundWork() {
	isNewPeriod := m.now.Monotonic >= m.work.periodEnd
	if isNewPeriod {
		m.work.cost, m.work.periodEnd = 0, m.now.Monotonic+m.scalePeriod(1)
	}
	// A named change takes effect even if it expires before its handover.
	if m.named == nil && len(m.negotiator.pool.changes) > 0 && m.negotiator.pool.changes[0].ExpiryUnixMillis <= m.head.Header.TimeUnixMillis {
		m.negotiator.prunePool()
	}
	if m.config.Self == NoMember || m.isAwaitingSet() {
		m.work.runUrgentJobs(math.MaxInt64)
	}
	m.work.runUrgentJobs(m.scalePeriod(urgentBudget))
	if m.negotiator.updateWindow(); m.negotiator.window.start != 0 && m.negotiator.window.namer == m.config.Self {
		m.work.runBackgroundJobs(m.scalePeriod(namerBudget))
	}
	m.work.runBackgroundJobs(m.scalePeriod(backgroundBudget))
	m.negotiator.advanceWindow()
	m.RefreshOwnAddress()
	if m.isStateDirty && isNewPeriod {
		_ = m.negotiator.saveState() // It stays dirty after a failure.
	}
	if m.hasBackgroundWork() {
		m.hasReached(m.work.periodEnd)
	}
}

func (m *Manager) hasBackgroundWork() bool {
	hasRequests := len(m.negotiator.pool.rotations)+len(m.negotiator.pool.changes)+len(m.candidates) > 0 || m.negotiator.readiness.isRequested
	return m.isStateDirty || len(m.work.urgent)+len(m.work.senders) > 0 || hasRequests && m.named == nil && !m.HasLeft()
}

func (peers peerTable) getPeer(id protocol.MemberID) *peer {
	if peers[id] == nil {
		peers[id] = &peer{id: id}
	}
	return peers[id]
}

// listLinked returns the linked peers that satisfy isIncluded, in ascending order.
func (peers peerTable) listLinked(isIncluded func(*peer) bool) []protocol.MemberID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(peers)), func(id protocol.MemberID) bool {
		return !peers[id].isLinked || isIncluded != nil && !isIncluded(peers[id])
	})
}

func (actions *Actions) sendMessage(body wire.Body, recipients ...protocol.MemberID) {
	if len(recipients) > 0 {
		actions.Sends = append(actions.Sends, consensus.Send{To: recipients, Message: &wire.Message{Body: body}})
	}
}

// drawSample returns up to count random elements of values, which it reorders.
func drawSample[T any](random *rand.Rand, values []T, count int) []T {
	random.Shuffle(len(values), func(a, b int) { values[a], values[b] = values[b], values[a] })
	return values[:min(count, len(values))]
}
