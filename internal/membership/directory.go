package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// Intervals, in periods.
const (
	// claimDelay gives a handover that a peer claims the time to arrive as a certificate.
	claimDelay  = 0.25
	askInterval = 0.5
	// The interval between requests for the keys and addresses of unlinked members doubles between these limits.
	minRepairInterval, maxRepairInterval = 1, 64
	// maxJoinInterval is that limit for a node that waits to be admitted, or searches for an address that answers.
	maxJoinInterval = 4
	// responseLifetime is how long a response counts as contact with the network, but at least minResponseLifetime.
	responseLifetime = 4 * maxJoinInterval
)

const (
	askedPeerCount      = 2
	minResponseLifetime = 10 * time.Second
	// lostSetRequestCount is the number of requests for a named set after which it is reported as lost.
	lostSetRequestCount = 20
	// maxDirectoryHandoverBytes ends a page of handovers.
	maxDirectoryHandoverBytes = 256 << 10
)

// Query is a request for the peer port at Address.
type Query struct {
	Address string
	Request *wire.DirectoryRequest
}

// directoryRequester asks peers for the handovers, named set and addresses that this node lacks.
type directoryRequester struct {
	*sharedState
	addresses *addressBook
	hasClaims bool
	nextAskAt time.Duration
	// repairInterval is 0 while every member is linked.
	repairInterval           float64
	repairedAt, nextRepairAt time.Duration
	discovery                discovery
	stall                    stallSearch
	isVerifyingNamed         bool
	// namedSetRequestCount is the number of times that peers were asked for the named set.
	namedSetRequestCount int
	// isContactPending is set by a sign that a reachable node has other handovers. The last was followed up at contactedAt.
	isContactPending bool
	contactedAt      time.Duration
	offers           []addressOffer
	// responseExpiresAt is when the latest response to a query stops counting as contact with the network.
	responseExpiresAt time.Duration
}

// HandleClaim notes that a message of member from carried the member set number setNumber.
func (m *Manager) HandleClaim(from protocol.MemberID, setNumber uint32) {
	if m.peers.getPeer(from).claimedSet = setNumber; !m.directory.hasClaims {
		m.directory.hasClaims = true
		m.directory.nextAskAt = max(m.directory.nextAskAt, m.now.Monotonic+m.scalePeriod(claimDelay))
	}
}

// HandleFailedHandshake notes that a connection has yielded no link. One end may lack the handover with the other's keys.
func (m *Manager) HandleFailedHandshake() { m.directory.isContactPending = true }

func (r *directoryRequester) advanceDirectory() {
	if r.HasLeft() {
		return
	}
	isNamedSetMissing := r.isNamedSetMissing() && !r.isVerifyingNamed
	if (r.hasClaims || isNamedSetMissing) && r.hasReached(r.nextAskAt) {
		r.hasClaims, r.nextAskAt = false, r.scheduleAfter(askInterval)
		r.askPeers(func(entry *peer) bool { return isNamedSetMissing || entry.claimedSet > r.verifier.MemberSet.Number })
		// A node without links, such as a standby, has asked nobody, so its count stops short of a report.
		if isNamedSetMissing && (r.namedSetRequestCount < lostSetRequestCount/2 || len(r.peers.listLinked(nil)) > 0) {
			if r.namedSetRequestCount++; r.namedSetRequestCount == lostSetRequestCount {
				r.actions.LostSetHash = &r.named.Header.NextMemberSetHash
			}
		}
	}
	r.advanceRepair()
	r.advanceStallSearch()
}

// advanceRepair looks for members that have moved or have new keys. Without a
// quorum of links this node may be the one whose keys the others refuse, so it
// also queries without a link.
func (r *directoryRequester) advanceRepair() {
	members, unlinked := r.verifier.MemberSet.Members, r.listUnlinked(r.verifier)
	hasQuorum := len(members)-len(unlinked) >= r.verifier.QuorumSize
	if hasQuorum {
		r.addresses.unmatched = nil
	}
	if len(unlinked) == 0 {
		r.repairInterval, r.discovery, r.isContactPending, r.offers = 0, discovery{}, false, nil
		return
	}
	if r.repairInterval == 0 {
		r.repairInterval, r.nextRepairAt = minRepairInterval, r.now.Monotonic+r.scalePeriod(minRepairInterval)
	}
	if len(r.offers) > 0 && !hasQuorum && !r.discovery.isExhausted() {
		r.nextRepairAt = min(r.nextRepairAt, r.repairedAt+r.scalePeriod(maxJoinInterval))
	}
	if !r.hasReached(r.nextRepairAt) {
		r.followContact(unlinked, hasQuorum)
		return
	}
	r.repairInterval = backoff.DoubleDelay(r.repairInterval, 0, maxRepairInterval)
	if r.config.Self == NoMember || !hasQuorum && r.discovery.isSearching() {
		r.repairInterval = min(r.repairInterval, maxJoinInterval)
	}
	r.repairedAt, r.nextRepairAt = r.now.Monotonic, r.scheduleAfter(r.repairInterval)
	r.askPeers(func(*peer) bool { return true })
	if r.startComparison(drawSample(r.config.Random, unlinked, 1)[0]); hasQuorum {
		r.discovery, r.offers = discovery{}, nil
		return
	}
	for _, address := range r.discovery.selectAddresses(r.config.Random, r.addresses.listBootstrapAddresses(), unlinked, r.addresses.getAddress) {
		r.sendQuery(address)
	}
	r.queryOffers()
}

// followContact queries without waiting for the backoff, as after the end of a partition. Anyone can cause that, so it asks few members.
func (r *directoryRequester) followContact(unlinked []protocol.MemberID, hasQuorum bool) {
	interval := float64(minRepairInterval)
	if hasQuorum {
		interval = comparisonInterval
	}
	if !r.isContactPending || !r.hasReached(r.contactedAt+r.scalePeriod(interval)) {
		return
	}
	r.isContactPending, r.contactedAt = false, r.now.Monotonic
	for _, id := range drawSample(r.config.Random, unlinked, askedPeerCount) {
		if r.startComparison(id); !hasQuorum {
			r.queryMember(id)
		}
	}
	if !hasQuorum {
		r.queryOffers()
	}
}

func (r *directoryRequester) queryMember(id protocol.MemberID) {
	if address := r.addresses.getAddress(id); address != "" {
		r.sendQuery(address)
	}
}

func (r *directoryRequester) sendQuery(address string) {
	r.actions.Queries = append(r.actions.Queries, Query{Address: address, Request: r.buildRequest()})
}

func (r *directoryRequester) buildRequest() *wire.DirectoryRequest {
	return &wire.DirectoryRequest{SetNumber: r.verifier.MemberSet.Number, HasNamedSet: r.getNamedCandidate() != nil, AddressDigest: r.addresses.computeDigest()}
}

func (r *directoryRequester) askPeers(isEligible func(*peer) bool) {
	asked := drawSample(r.config.Random, r.peers.listLinked(func(entry *peer) bool { return !r.isOffender(entry) && isEligible(entry) }), askedPeerCount)
	for _, id := range asked {
		r.peers[id].isAsked, r.peers[id].claimedSet = true, 0
	}
	r.actions.sendMessage(r.buildRequest(), asked...)
}

// BuildDirectory returns what the sender of request lacks.
func (m *Manager) BuildDirectory(request *wire.DirectoryRequest) *wire.Directory {
	directory, handovers, byteCount := new(wire.Directory), m.config.Trust.ListHandovers(), 0
	for _, handover := range handovers[min(int64(request.SetNumber), int64(len(handovers))):] {
		if directory.HasMore = len(directory.Handovers) == wire.MaxDirectoryHandoverCount || byteCount > maxDirectoryHandoverBytes; directory.HasMore {
			return directory
		}
		directory.Handovers, byteCount = append(directory.Handovers, *handover), byteCount+len(codec.Encode(handover))
	}
	if named := m.getNamedCandidate(); named != nil && (len(directory.Handovers) > 0 || !request.HasNamedSet) {
		directory.Named = &wire.NamedSet{Certificate: *m.named, Requests: named.requests}
	}
	if request.AddressDigest != m.addresses.computeDigest() {
		directory.Addresses = m.addresses.listRecords()
	}
	return directory
}

// HasReachedNetwork reports whether this node has a link, or a recent response to a directory query at a current member's address.
func (m *Manager) HasReachedNetwork() bool {
	return m.now.Monotonic < m.directory.responseExpiresAt || len(m.peers.listLinked(nil)) > 0
}

// HandleQueryResponse processes the response of address to one of Actions.Queries.
func (m *Manager) HandleQueryResponse(address string, directory *wire.Directory) {
	previous := m.verifier
	m.applyDirectory(&peer{id: NoMember}, directory)
	// A leaver also answers at its genesis address, but does not learn of a joiner's admission.
	hasAddress := func(member protocol.Member) bool { return m.addresses.getAddress(member.ID) == address }
	if address != m.config.AdvertisedAddress && slices.ContainsFunc(m.verifier.MemberSet.Members, hasAddress) {
		m.directory.responseExpiresAt = m.now.Monotonic + max(minResponseLifetime, m.scalePeriod(responseLifetime))
	}
	hasNextPage := m.verifier != previous && directory.HasMore
	if m.directory.discovery.recordResponse(address, hasNextPage); hasNextPage {
		m.directory.sendQuery(address)
	}
}

func (m *Manager) applyDirectory(sender *peer, directory *wire.Directory) {
	previous := m.verifier
	err := applyHandovers(m.config.Trust, directory.Handovers)
	if m.followTrustStore(); m.verifier != previous {
		// The new keys may admit links, or lead to further handovers.
		m.directory.repairInterval = 0
		if directory.HasMore && sender.id != NoMember {
			m.directory.repairInterval, m.directory.nextRepairAt = minRepairInterval, 0
			m.HandleClaim(sender.id, m.verifier.MemberSet.Number+1)
			m.directory.nextAskAt = 0
		}
	}
	if errors.Is(err, protocol.ErrUnknownMemberSet) {
		// That cost no signature check, and an honest member on another branch of a fork sends it too.
		m.HandleForeignSet(sender.id)
		return
	}
	if err == nil && directory.Named != nil {
		err = m.applyNamedSet(sender, directory.Named)
	}
	if err == nil {
		err = applyAddresses(directory.Addresses, m.addresses.addAddress)
	}
	if err != nil {
		m.markOffender(sender)
	}
}

// applyAddresses runs outside the work budget. It admits one record for each
// member, because a faulty member can sign any number of ever later ones.
func applyAddresses(addresses []wire.MemberAddress, addAddress func(*wire.MemberAddress) error) error {
	for index := range addresses {
		address := &addresses[index]
		if index > 0 && address.Member <= addresses[index-1].Member {
			return fmt.Errorf("%w: address record of member=%d, expected ascending ids", protocol.ErrMalformed, address.Member)
		}
		if err := addAddress(address); err != nil {
			return err
		}
	}
	return nil
}

func applyHandovers(trust *protocol.TrustStore, handovers []protocol.Handover) error {
	var added []*protocol.Handover
	latestNumber := trust.GetLatestVerifier().MemberSet.Number
	for index := range handovers {
		if handovers[index].Update.Number == latestNumber+uint32(len(added))+1 {
			added = append(added, new(handovers[index])) // The copy does not retain the page.
		}
	}
	_, err := trust.AddHandovers(added)
	return err
}

// applyNamedCertificate verifies and keeps certificate if it is the first to name a successor of the current set.
func (m *Manager) applyNamedCertificate(certificate *protocol.LeaderCertificate) error {
	if header := &certificate.Header; m.named == nil && header.MemberSetHash == m.verifier.MemberSetHash && header.NextMemberSetHash != header.MemberSetHash {
		if _, err := m.config.Trust.VerifyCertificate(certificate); err != nil {
			return err
		}
		m.setNamed(certificate)
	}
	return nil
}

func (m *Manager) applyNamedSet(sender *peer, named *wire.NamedSet) error {
	if named.Certificate.Header.MemberSetHash != m.verifier.MemberSetHash {
		return nil
	}
	if err := m.applyNamedCertificate(&named.Certificate); err != nil || m.named == nil || m.getNamedCandidate() != nil || m.directory.isVerifyingNamed {
		return err
	}
	steps, err := m.negotiator.planNamedSet(&named.Requests)
	if err == nil {
		m.directory.isVerifyingNamed = true
		m.work.urgent = append(m.work.urgent, &job{sender: sender, steps: steps, onEnd: func() { m.directory.isVerifyingNamed = false }})
	}
	return err
}
