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
	"laketon.example/laketon/internal/protocol/codec"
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
	// servedUntil advances with each byte that the peer is sent on request.
	servedUntil time.Duration
	// claimedSet is the peer's latest claim of a member set number that has not been followed up.
	claimedSet uint32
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
	config    Config
	now       consensus.Instant
	startedAt time.Duration
	// verifier is that of the latest trusted member set.
	verifier *protocol.Verifier
	// head is the engine's latest certificate, or the genesis header.
	head *protocol.LeaderCertificate
	// named is a certificate of verifier's set that names the next set, or nil.
	named *protocol.LeaderCertificate

	peers      peerTable
	pool       pool
	candidates candidateList
	readiness  readinessTable
	notices    noticeList
	window     window
	ownOffer   *ownOffer
	addresses  addressBook
	directory  directoryState
	work       workQueue

	isStateDirty, hasSaveFailed bool
	actions                     Actions
}

// New returns a manager that continues from state, a value of Config.SaveState, or nil.
// It verifies state, and leaves out whatever is damaged or out of date.
func New(config Config, now consensus.Instant, state []byte) *Manager {
	if config.Checker == nil {
		config.Checker = curveChecker{}
	}
	if config.Offenders == nil {
		config.Offenders = new(admission.Offenders)
	}
	m := &Manager{
		config: config, now: now, startedAt: now.Monotonic, peers: make(peerTable), pool: newPool(config.Checker), addresses: newAddressBook(),
		head:    &protocol.LeaderCertificate{Header: *config.Trust.GetVerifier(0).BuildGenesisHeader()},
		actions: Actions{Deadline: NoDeadline},
	}
	m.work.onInvalid = m.markOffender
	m.followTrustStore()
	m.restoreState(state)
	m.RefreshOwnAddress()
	return m
}

// SetHead supplies the engine's latest certificate. An idle manager needs it only
// before other events, and when its NextMemberSetHash or its member set changes or ends.
func (m *Manager) SetHead(now consensus.Instant, head *protocol.LeaderCertificate) {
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
	m.verifier, m.named, m.candidates, m.ownOffer, m.window, m.work.urgent = latest, nil, nil, nil, window{}, nil
	m.directory.isVerifyingNamed, m.readiness = false, readinessTable{}
	m.pool.setVerifier(latest)
	m.prunePool()
	m.startGracePeriod()
	m.actions.AreSetsChanged, m.actions.ArePeersChanged = true, true
}

func (m *Manager) setNamed(certificate *protocol.LeaderCertificate) {
	m.named, m.isStateDirty = certificate, true
	m.closeWindow()
	m.candidates = slices.DeleteFunc(m.candidates, func(held *candidate) bool { return held.MemberSetHash != certificate.Header.NextMemberSetHash })
	m.adoptNamedSet()
}

// getNamedCandidate returns the set that a certified header names as the next, if this node holds it.
func (m *Manager) getNamedCandidate() *candidate {
	if m.named == nil {
		return nil
	}
	return m.candidates.findCandidate(m.named.Header.NextMemberSetHash)
}

// GetNamedSet returns the verifier of the set that takes office at the end of this epoch, or nil.
func (m *Manager) GetNamedSet() *protocol.Verifier {
	if named := m.getNamedCandidate(); named != nil {
		return named.Verifier
	}
	return nil
}

// HandleMessage processes a membership message that the link has authenticated as sent by from.
func (m *Manager) HandleMessage(from protocol.MemberID, body wire.Body) {
	sender := m.peers.getPeer(from)
	if m.isOffender(sender) {
		return
	}
	switch body := body.(type) {
	case *wire.SetRequests:
		m.handleRequests(sender, body)
	case *wire.SetOffer:
		m.handleOffer(sender, body)
	case *wire.MemberAddress:
		m.work.queueBackgroundJob(&job{sender: sender, steps: []step{{signatureCost, func() error { return m.addAddress(body) }}}})
	case *wire.SetReadiness:
		m.handleReadiness(sender, body)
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
		m.sendAddresses(id)
		if m.readiness.own != nil {
			m.actions.sendMessage(m.readiness.own, id)
		}
		m.window.isForwarded = m.window.isForwarded && id != m.window.namer
	}
	entry.isLinked = isLinked
}

// AdvanceState does the work that is due, and returns the actions since the previous
// call. Each call follows a SetHead, which supplies the time.
func (m *Manager) AdvanceState() Actions {
	if m.hasBackgroundWork() {
		m.runBackgroundWork()
	}
	m.advanceDirectory()
	if m.addresses.graceEnd != 0 && m.hasReached(m.addresses.graceEnd) {
		m.addresses.graceEnd, m.actions.ArePeersChanged = 0, true
	}
	actions := m.actions
	actions.Notices, m.notices.unlogged, m.actions = m.notices.unlogged, nil, Actions{Deadline: NoDeadline}
	return actions
}

func (m *Manager) runBackgroundWork() {
	isNewPeriod := m.now.Monotonic >= m.work.periodEnd
	if isNewPeriod {
		m.work.cost, m.work.periodEnd = 0, m.now.Monotonic+m.scalePeriod(1)
	}
	// A named change takes effect even if it expires before its handover.
	if m.named == nil && len(m.pool.changes) > 0 && m.pool.changes[0].ExpiryUnixMillis <= m.head.Header.TimeUnixMillis {
		m.prunePool()
	}
	if m.config.Self == NoMember || m.isAwaitingSet() {
		m.work.runUrgentJobs(math.MaxInt64)
	}
	m.work.runUrgentJobs(m.scalePeriod(urgentBudget))
	if m.updateWindow(); m.window.start != 0 && m.window.namer == m.config.Self {
		m.work.runBackgroundJobs(m.scalePeriod(namerBudget))
	}
	m.work.runBackgroundJobs(m.scalePeriod(backgroundBudget))
	m.advanceWindow()
	m.RefreshOwnAddress()
	if m.isStateDirty && isNewPeriod {
		_ = m.saveState() // It stays dirty after a failure.
	}
	if m.hasBackgroundWork() {
		m.hasReached(m.work.periodEnd)
	}
}

func (m *Manager) hasBackgroundWork() bool {
	hasRequests := len(m.pool.rotations)+len(m.pool.changes)+len(m.candidates) > 0 || m.readiness.isRequested
	return m.isStateDirty || len(m.work.urgent)+len(m.work.senders) > 0 || hasRequests && m.named == nil && !m.HasLeft()
}

// HasLeft reports whether this node's member was removed.
func (m *Manager) HasLeft() bool {
	return m.config.Self < m.verifier.MemberSet.NextMemberID && m.verifier.MemberSet.FindMember(m.config.Self) == nil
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

func (m *Manager) isOffender(entry *peer) bool {
	return m.config.Offenders.ContainsMember(m.now.Monotonic, entry.id)
}

func (m *Manager) markOffender(entry *peer) {
	if entry.jobs, entry.jobCost = nil, 0; entry.id != NoMember {
		m.config.Offenders.AddMember(m.now.Monotonic, entry.id)
	}
}

func (actions *Actions) sendMessage(body wire.Body, recipients ...protocol.MemberID) {
	if len(recipients) > 0 {
		actions.Sends = append(actions.Sends, consensus.Send{To: recipients, Message: &wire.Message{Body: body}})
	}
}

// serveResponse sends the result of buildBodies unless recipient is over a period ahead of its budget.
func (m *Manager) serveResponse(recipient *peer, buildBodies func() []wire.Body) {
	if m.now.Monotonic+m.scalePeriod(1) < recipient.servedUntil {
		return
	}
	for _, body := range buildBodies() {
		recipient.servedUntil = max(recipient.servedUntil, m.now.Monotonic) + m.scalePeriod(float64(len(codec.Encode(body)))/servedBytesPerPeriod)
		m.actions.sendMessage(body, recipient.id)
	}
}

func (m *Manager) scalePeriod(factor float64) time.Duration {
	return time.Duration(factor * float64(m.verifier.MemberSet.Parameters.GetPeriod()))
}

// hasReached reports whether deadline has come, and otherwise schedules a call for it.
func (m *Manager) hasReached(deadline time.Duration) bool {
	if m.now.Monotonic < deadline {
		m.actions.Deadline = min(m.actions.Deadline, deadline)
	}
	return m.now.Monotonic >= deadline
}

// scheduleAfter returns the deadline that is periodCount periods from now, and schedules a call for it.
func (m *Manager) scheduleAfter(periodCount float64) time.Duration {
	deadline := m.now.Monotonic + m.scalePeriod(periodCount)
	m.hasReached(deadline)
	return deadline
}

// drawSample returns up to count random elements of values, which it reorders.
func drawSample[T any](random *rand.Rand, values []T, count int) []T {
	random.Shuffle(len(values), func(a, b int) { values[a], values[b] = values[b], values[a] })
	return values[:min(count, len(values))]
}
