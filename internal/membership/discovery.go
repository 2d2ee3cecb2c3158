package membership

import (
	"math/rand/v2"
	"slices"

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
	// width is the size of the latest group of queries, and hasResponse is set once one is answered.
	width       int
	hasResponse bool
	// source is an address that has supplied handovers and has more, or "".
	source string
}

// isSearching reports whether queries have gone unanswered while the first pass is incomplete.
func (d *discovery) isSearching() bool { return d.passCount == 1 && d.width > askedPeerCount }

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
