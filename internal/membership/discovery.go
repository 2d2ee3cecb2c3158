package membership

import (
	"math/rand/v2"
	"net"
	"slices"
	"strconv"

	"laketon.example/laketon/internal/protocol"
)

// maxDiscoveryWidth bounds the members that are queried at once. Two such groups of unanswered dials overlap.
const maxDiscoveryWidth = 30

// discovery chooses whom a node without a quorum of links queries. After years most of the addresses that it knows are
// obsolete, so it passes over the members in random order, and queries more at once for as long as none answers.
type discovery struct {
	// unqueried holds the rest of the current pass.
	unqueried []protocol.MemberID
	passCount int
	// progressPassCount is passCount at the latest new handover.
	progressPassCount int
	// width is the size of the latest group of queries, and hasResponse is set once one is answered.
	width       int
	hasResponse bool
	// source is an address that has supplied handovers and has more, or "".
	source string
}

// isSearching reports whether queries have gone unanswered while the first pass is incomplete.
func (d *discovery) isSearching() bool { return d.passCount == 1 && d.width > askedPeerCount }

// isExhausted reports whether a complete pass has brought no new handover.
func (d *discovery) isExhausted() bool { return d.passCount >= d.progressPassCount+2 }

func (d *discovery) recordResponse(address string, hasNextPage bool) {
	if d.hasResponse = true; hasNextPage {
		d.source = address
	} else if d.source == address {
		d.source = ""
	}
}

// selectAddresses returns the next group, without duplicates. It reorders and retains unlinked.
func (d *discovery) selectAddresses(random *rand.Rand, bootstrapAddresses []string, unlinked []protocol.MemberID, getAddress func(protocol.MemberID) string) []string {
	if d.hasResponse {
		d.width = 0
	}
	d.width, d.hasResponse = min(max(4*d.width, askedPeerCount), maxDiscoveryWidth), false
	if len(d.unqueried) == 0 {
		d.unqueried = drawSample(random, unlinked, len(unlinked))
		d.passCount++
	}
	addresses := append(drawSample(random, slices.Clone(bootstrapAddresses), 1), d.source)
	count := min(d.width, len(d.unqueried))
	for _, id := range d.unqueried[:count] {
		addresses = append(addresses, getAddress(id))
	}
	d.unqueried = d.unqueried[count:]
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == "" })
}

// maxOfferedAddressCount bounds directoryRequester.offers.
const maxOfferedAddressCount = 64

// addressOffer is the peer port of a caller that claims later handovers. host is the caller's own, so it cannot direct a query elsewhere.
type addressOffer struct {
	host string
	port uint16
}

func (r *directoryRequester) addOffer(added addressOffer) {
	r.offers = slices.DeleteFunc(r.offers, func(held addressOffer) bool { return held.host == added.host })
	r.offers = append(drawSample(r.config.Random, r.offers, maxOfferedAddressCount-1), added)
	r.isContactPending = true
}

// queryOffers asks callers only after every known address has had its turn, because a quorum of retired keys
// can forge a handover. For that reason a node without history, which may have lost its vote log too, never does.
func (r *directoryRequester) queryOffers() {
	if r.head.Header.Batch == 0 || !r.discovery.isExhausted() {
		return
	}
	for _, offer := range drawSample(r.config.Random, r.offers, askedPeerCount) {
		r.sendQuery(net.JoinHostPort(offer.host, strconv.Itoa(int(offer.port))))
	}
	r.offers = nil
}

// SampleAddresses returns the addresses of up to count other members, and up to count bootstrap addresses, without duplicates.
func (m *Manager) SampleAddresses(count int) []string {
	addresses := drawSample(m.config.Random, m.addresses.listBootstrapAddresses(), count)
	for _, id := range drawSample(m.config.Random, m.listUnlinked(m.verifier), count) {
		addresses = append(addresses, m.GetAddress(id))
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == "" || address == m.config.AdvertisedAddress })
}
