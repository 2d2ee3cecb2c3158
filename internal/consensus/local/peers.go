package local

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// maxNearRoundTrip separates the members of one region from the others.
	maxNearRoundTrip = 10 * time.Millisecond
	// A member is on a local network if localNetworkPercent of the members with a known path are near it.
	localNetworkPercent = 90
)

// Peer is a member, this one included, or a node that is linked without being one.
type Peer struct {
	ID protocol.MemberID
	// Index is the position in the current member set, or -1.
	Index int
	// ProcessCount is the number of processes that are linked under the peer's key, since LinkChangedAt.
	ProcessCount  int
	LinkChangedAt time.Duration
	// Path is that of the latest link, or zero.
	wire.Path
	// IsPathKnown is set once the transport has reported Path.
	IsPathKnown bool
	// sequence is the position in Peers.ordered.
	sequence int
}

// IsMember reports whether the peer is in the current member set.
func (peer *Peer) IsMember() bool { return peer.Index >= 0 }

// IsLinked reports whether the peer has a link or is this member.
func (peer *Peer) IsLinked() bool { return peer.ProcessCount > 0 }

// IsNear reports whether the peer is in this member's region.
func (peer *Peer) IsNear() bool { return peer.RoundTrip < maxNearRoundTrip }

// Peers is the table of peers.
type Peers struct {
	Self *Peer
	// Members is indexed like the current member set. Others is Members without Self.
	Members, Others []*Peer
	// HasLinkedQuorum is set while a quorum of the members, this one included, is linked.
	HasLinkedQuorum bool
	LinkedCount     int
	// IsLocalNetwork is set while nearly all members are near. Loss is then rare and cheap to repair, so datagrams and collectors gain nothing.
	IsLocalNetwork bool
	// quorumRoundTrip is the round trip to the most distant of the nearest quorum, and maxRoundTrip that to the most distant member.
	// An unlinked member counts as 0, so f faulty members cannot raise quorumRoundTrip above that to an honest one.
	quorumRoundTrip, maxRoundTrip time.Duration

	offenders *admission.Offenders
	byID      map[protocol.MemberID]*Peer
	// ordered lists the entries of byID in a deterministic order.
	ordered   []*Peer
	isChanged bool
}

// NewPeers returns a table with only self.
func NewPeers(self protocol.MemberID, offenders *admission.Offenders) Peers {
	table := Peers{offenders: offenders, byID: make(map[protocol.MemberID]*Peer)}
	table.Self = table.GetPeer(self)
	table.Self.ProcessCount, table.Self.IsPathKnown = 1, true
	return table
}

// GetPeer returns the entry of id, and adds it if necessary.
func (table *Peers) GetPeer(id protocol.MemberID) *Peer {
	peer := table.byID[id]
	if peer == nil {
		peer = &Peer{ID: id, Index: -1, sequence: len(table.ordered)}
		table.byID[id], table.ordered = peer, append(table.ordered, peer)
	}
	return peer
}

// EditPeer is GetPeer for a caller that changes the link's state or path.
func (table *Peers) EditPeer(id protocol.MemberID) *Peer {
	table.isChanged = true
	return table.GetPeer(id)
}

// SetMembers makes set the current member set.
func (table *Peers) SetMembers(set *protocol.MemberSet) {
	for _, peer := range table.Members {
		peer.Index = -1
	}
	table.Members, table.Others = nil, nil
	for index, member := range set.Members {
		peer := table.EditPeer(member.ID)
		peer.Index, table.Members = index, append(table.Members, peer)
		if peer != table.Self {
			table.Others = append(table.Others, peer)
		}
	}
}

// RefreshSummary updates the three flags and the round trips after EditPeer.
func (table *Peers) RefreshSummary() {
	if !table.isChanged {
		return
	}
	var linkedCount, knownCount, distantCount int
	roundTrips := make([]time.Duration, len(table.Members))
	for index, peer := range table.Members {
		if peer.IsLinked() {
			linkedCount++
			roundTrips[index] = peer.RoundTrip
		}
		if peer.IsPathKnown {
			knownCount++
		}
		if !peer.IsNear() {
			distantCount++
		}
	}
	quorumSize := protocol.ComputeQuorumSize(len(table.Members))
	table.isChanged, table.LinkedCount, table.HasLinkedQuorum = false, linkedCount, linkedCount >= quorumSize
	table.IsLocalNetwork = 100*(knownCount-distantCount) >= localNetworkPercent*knownCount
	slices.Sort(roundTrips)
	table.quorumRoundTrip, table.maxRoundTrip = roundTrips[quorumSize-1], roundTrips[len(roundTrips)-1]
}

// GetQuorumRoundTrip returns the round trip to the most distant of the nearest quorum.
func (table *Peers) GetQuorumRoundTrip() time.Duration { return table.quorumRoundTrip }

// IsOffender reports whether peer has lately sent an invalid signature. Nothing that it sends is verified.
func (m *Member) IsOffender(peer *Peer) bool {
	return m.offenders.ContainsMember(m.Now.Monotonic, peer.ID)
}

// MarkOffender records that peer has sent an invalid signature, which no honest member does.
func (m *Member) MarkOffender(peer *Peer) { m.offenders.AddMember(m.Now.Monotonic, peer.ID) }

// SamplePeers returns up to count random linked peers, other than offenders and this member, that satisfy isEligible.
func (m *Member) SamplePeers(count int, isEligible func(*Peer) bool) []*Peer {
	var eligible []*Peer
	for _, peer := range m.ordered {
		if peer.IsLinked() && peer != m.Self && isEligible(peer) && !m.IsOffender(peer) {
			eligible = append(eligible, peer)
		}
	}
	count = min(count, len(eligible))
	for index := range count {
		chosen := index + m.Random.IntN(len(eligible)-index)
		eligible[index], eligible[chosen] = eligible[chosen], eligible[index]
	}
	return eligible[:count]
}

// FilterPeers returns the peers that satisfy isSelected.
func FilterPeers(peers []*Peer, isSelected func(*Peer) bool) []*Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(peer *Peer) bool { return !isSelected(peer) })
}

// PeerMap holds one part's state for each peer. The zero value is empty.
type PeerMap[T any] struct{ states []*T }

// GetState returns the state of peer, which is zero at first.
func (table *PeerMap[T]) GetState(peer *Peer) *T {
	for len(table.states) <= peer.sequence {
		table.states = append(table.states, nil)
	}
	if table.states[peer.sequence] == nil {
		table.states[peer.sequence] = new(T)
	}
	return table.states[peer.sequence]
}
