// Package membership turns owners' requests into member sets that the consensus
// engine may name, and keeps a node informed of who its peers are and where they
// listen. Like the engine it is a state machine without a clock or a goroutine.
//
// A request, an approved change or a rotation, is sent to everyone by the node
// that accepted it. Members may hold different requests, so the coordinator that
// will be able to name a set builds one from its own, offers it, and names it
// once the voters have acknowledged that they verified and stored it. Requests
// that arrive later wait for the next epoch, so no member can keep an offer from
// settling. Verification runs in the middle of a slot, within a budget.
package membership

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// NoMember is Config.Self of a node that does not know its id yet, and the sender of a query's response.
const NoMember protocol.MemberID = math.MaxUint32

// NoDeadline is Actions.Deadline of an idle manager.
const NoDeadline = time.Duration(math.MaxInt64)

const (
	// offenderPenalty is the number of periods for which the sender of an invalid signature is ignored.
	offenderPenalty = 1200
	// servedBytesPerPeriod bounds the responses to one peer.
	servedBytesPerPeriod = 64 << 10
)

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
	// AreSetsChanged asks the caller to give ListCandidates to the engine.
	AreSetsChanged bool
	// ArePeersChanged asks the caller to give ListPeers to the transport.
	ArePeersChanged bool
	// Deadline is the monotonic time of the next call, unless an event comes first.
	Deadline time.Duration
}

type peer struct {
	id            protocol.MemberID
	isLinked      bool
	offenderUntil time.Duration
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
}

// Manager is one node's state machine. It is not safe for concurrent use.
type Manager struct {
	config Config
	now    consensus.Instant
	// verifier is that of the latest trusted member set.
	verifier *protocol.Verifier
	// head is the engine's latest certificate, or the genesis header.
	head *protocol.LeaderCertificate
	// named is a certificate of verifier's set that names the next set, or nil.
	named *protocol.LeaderCertificate

	peers      map[protocol.MemberID]*peer
	pool       pool
	candidates []*candidate
	window     window
	ownOffer   *ownOffer
	addresses  addressBook
	directory  directoryState
	work       workState

	isStateDirty bool
	actions      Actions
}

// New returns a manager that continues from state, a value of Config.SaveState, or nil.
// It verifies state, and leaves out whatever is damaged or out of date.
func New(config Config, now consensus.Instant, state []byte) *Manager {
	if config.Checker == nil {
		config.Checker = curveChecker{}
	}
	m := &Manager{
		config: config, now: now, peers: make(map[protocol.MemberID]*peer), pool: newPool(), addresses: newAddressBook(),
		head:    &protocol.LeaderCertificate{Header: *config.Trust.GetVerifier(0).BuildGenesisHeader()},
		actions: Actions{Deadline: NoDeadline},
	}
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
	m.directory.isVerifyingNamed, m.pool.usedKeys = false, nil
	m.prunePool()
	m.startGracePeriod()
	m.actions.AreSetsChanged, m.actions.ArePeersChanged = true, true
}

func (m *Manager) setNamed(certificate *protocol.LeaderCertificate) {
	m.named, m.ownOffer, m.isStateDirty = certificate, nil, true
	m.candidates = slices.DeleteFunc(m.candidates, func(held *candidate) bool { return held.MemberSetHash != certificate.Header.NextMemberSetHash })
	m.adoptNamedSet()
}

// getNamedCandidate returns the set that a certified header names as the next, if this node holds it.
func (m *Manager) getNamedCandidate() *candidate {
	if m.named == nil {
		return nil
	}
	return m.findCandidate(m.named.Header.NextMemberSetHash)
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
	sender := m.getPeer(from)
	if m.isOffender(sender) {
		return
	}
	switch body := body.(type) {
	case *wire.SetRequests:
		m.handleRequests(sender, body)
	case *wire.SetOffer:
		m.handleOffer(sender, body)
	case *wire.MemberAddress:
		m.handleAddress(sender, body)
	case *wire.DirectoryRequest:
		m.serveResponse(sender, func() wire.Body { return m.BuildDirectory(body) })
	case *wire.Directory:
		if sender.isAsked {
			sender.isAsked = false
			m.applyDirectory(sender, body)
		}
	}
}

// IsMembershipMessage reports whether body is for [Manager.HandleMessage].
func IsMembershipMessage(body wire.Body) bool {
	switch body.(type) {
	case *wire.SetRequests, *wire.SetOffer, *wire.MemberAddress, *wire.DirectoryRequest, *wire.Directory:
		return true
	}
	return false
}

// HandleLinkState records whether member id is linked.
func (m *Manager) HandleLinkState(id protocol.MemberID, isLinked bool) {
	entry := m.getPeer(id)
	if isLinked && !entry.isLinked {
		m.sendAddresses(id)
		m.window.isForwarded = m.window.isForwarded && id != m.window.namer
	}
	entry.isLinked = isLinked
}

// AdvanceState does the work that is due, and returns the actions since the previous
// call. Each call follows a SetHead, which supplies the time.
func (m *Manager) AdvanceState() Actions {
	m.runImmediateJobs()
	if m.hasBackgroundWork() && m.beginSlotWork() {
		m.runPacedJobs()
		m.advanceWindow()
		m.RefreshOwnAddress()
		if m.isStateDirty {
			_ = m.saveState() // It stays dirty after a failure.
		}
		if m.hasBackgroundWork() {
			m.scheduleNextSlotWork()
		}
	}
	m.advanceDirectory()
	m.advanceGracePeriod()
	actions := m.actions
	m.actions = Actions{Deadline: NoDeadline}
	return actions
}

func (m *Manager) hasBackgroundWork() bool {
	hasRequests := len(m.pool.rotations)+len(m.pool.changes)+len(m.candidates) > 0
	return m.isStateDirty || len(m.work.urgent)+len(m.work.senders) > 0 || hasRequests && m.named == nil && !m.hasLeft()
}

// hasLeft reports whether this node's member was removed.
func (m *Manager) hasLeft() bool {
	return m.config.Self < m.verifier.MemberSet.NextMemberID && m.verifier.MemberSet.FindMember(m.config.Self) == nil
}

func (m *Manager) getPeer(id protocol.MemberID) *peer {
	if m.peers[id] == nil {
		m.peers[id] = &peer{id: id}
	}
	return m.peers[id]
}

// listLinked returns the linked peers that satisfy isIncluded, in ascending order.
func (m *Manager) listLinked(isIncluded func(*peer) bool) []protocol.MemberID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.peers)), func(id protocol.MemberID) bool {
		return !m.peers[id].isLinked || isIncluded != nil && !isIncluded(m.peers[id])
	})
}

func (m *Manager) isOffender(entry *peer) bool { return m.now.Monotonic < entry.offenderUntil }

func (m *Manager) markOffender(entry *peer) {
	entry.offenderUntil, entry.jobs, entry.jobCost = m.now.Monotonic+m.scalePeriod(offenderPenalty), nil, 0
}

func (m *Manager) sendMessage(body wire.Body, receivers ...protocol.MemberID) {
	if len(receivers) > 0 {
		m.actions.Sends = append(m.actions.Sends, consensus.Send{To: receivers, Message: &wire.Message{Body: body}})
	}
}

// serveResponse sends the result of buildBody unless receiver has used up its budget.
func (m *Manager) serveResponse(receiver *peer, buildBody func() wire.Body) {
	if m.now.Monotonic >= receiver.servedUntil {
		body := buildBody()
		receiver.servedUntil = m.now.Monotonic + m.scalePeriod(float64(len(codec.Encode(body)))/servedBytesPerPeriod)
		m.sendMessage(body, receiver.id)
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
