package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// peer holds what the engine knows about one member, itself included. It keeps
// one message of each kind, so a peer cannot make it grow.
type peer struct {
	id protocol.MemberID
	// index is the position in the current member set, or -1.
	index int
	// processCount is the number of processes that are linked under the peer's key.
	processCount int
	// offenderUntil is set when the peer sends an invalid signature, which no
	// honest member does. Until then nothing that it sends is verified.
	offenderUntil time.Duration

	anchor           *protocol.Anchor
	isAnchorVerified bool
	isAnchorEarly    bool
	anchorReceivedAt time.Duration
	stampRoot        *wire.StampRoot
	proposal         *wire.Proposal
	latestVote       *wire.Vote
	earlySeal        *wire.Seal
	// earlyTickets holds tickets of a later member set, for an even and an odd batch.
	earlyTickets [2]earlyTicket
	// probe is from the peer's latest recovery request.
	probe *wire.Probe
	// resignedAt is the round in which the peer will not propose.
	resignedAt wire.Progress

	// claimed is the peer's latest claim of progress that has not been followed up.
	claimed wire.Progress
	// ignoreClaimsUntil is set when a claim is followed up, and cleared if that brings progress.
	ignoreClaimsUntil time.Duration
	// acceptChainsUntil limits catch-up data to peers that were asked for it.
	acceptChainsUntil time.Duration
	// The peer is pushed the certificates of awaitedRound, and all leader certificates until pushCommitsUntil.
	awaitedRound     uint64
	pushCommitsUntil time.Duration
	// requestedUntil advances with each request that is answered.
	requestedUntil time.Duration
	// servedUntil advances with each certificate that the peer is sent on request.
	servedUntil time.Duration
}

type peerTable struct {
	byID map[protocol.MemberID]*peer
	// ordered lists the entries of byID in a deterministic order.
	ordered []*peer
	// members is indexed like the current member set.
	members  []*peer
	otherIDs []protocol.MemberID
	// subscribers lists the peers that have ever asked this member as their relay.
	subscribers []*peer
	// relayOffsets holds the distances, in member indexes, from a member to its relays.
	relayOffsets []int
}

// relayCount is how many members a member may subscribe to. Without a limit, f
// faulty subscribers would make every node push each certificate f times.
const relayCount = 12

// isRelay reports whether relay accepts subscriptions from subscriber. A node
// outside the member set has no other source, and may subscribe anywhere.
func (table *peerTable) isRelay(relay, subscriber *peer) bool {
	memberCount := len(table.members)
	return !isMember(subscriber) || isMember(relay) && slices.Contains(table.relayOffsets, (relay.index-subscriber.index+memberCount)%memberCount)
}

// drawRelayOffsets returns the same distinct, nonzero offsets at every member of the set.
func drawRelayOffsets(set *protocol.MemberSet) []int {
	seed := set.ComputeHash()
	var offsets []int
	for generator := rand.NewChaCha8(seed); len(offsets) < min(relayCount, len(set.Members)-1); {
		if offset := 1 + int(generator.Uint64()%uint64(len(set.Members)-1)); !slices.Contains(offsets, offset) {
			offsets = append(offsets, offset)
		}
	}
	return offsets
}

func (table *peerTable) getPeer(id protocol.MemberID) *peer {
	entry := table.byID[id]
	if entry == nil {
		entry = &peer{id: id, index: -1}
		table.byID[id] = entry
		table.ordered = append(table.ordered, entry)
	}
	return entry
}

func (table *peerTable) setMembers(set *protocol.MemberSet, self protocol.MemberID) {
	for _, entry := range table.members {
		entry.index, entry.proposal, entry.latestVote = -1, nil, nil
	}
	table.members, table.otherIDs, table.relayOffsets = nil, nil, drawRelayOffsets(set)
	for index, member := range set.Members {
		entry := table.getPeer(member.ID)
		entry.index = index
		table.members = append(table.members, entry)
		if member.ID != self {
			table.otherIDs = append(table.otherIDs, member.ID)
		}
	}
}

// HandleLinkState records how many processes are linked under the key of member id.
func (e *Engine) HandleLinkState(now Instant, id protocol.MemberID, processCount int) {
	e.setTime(now)
	entry := e.peers.getPeer(id)
	isNewLink := processCount > entry.processCount
	entry.processCount = processCount
	if isNewLink {
		e.askNewLink(entry)
		e.handleNewLink()
	}
}

func (e *Engine) isUp(entry *peer) bool { return entry.processCount > 0 || entry.id == e.config.Self }

func (e *Engine) countLinkedMembers() int {
	count := 0
	for _, entry := range e.peers.members {
		if e.isUp(entry) {
			count++
		}
	}
	return count
}

func (e *Engine) isOffender(entry *peer) bool { return e.now.Monotonic < entry.offenderUntil }

func (e *Engine) markOffender(entry *peer) {
	entry.offenderUntil = e.now.Monotonic + e.scalePeriod(offenderPenalty)
}

// A member answers about requestRate requests in a period, divided evenly among the
// members, but at least minRequestRate of each. Replies are what makes a flood expensive.
const (
	requestRate    = 512
	minRequestRate = 4
)

// admitRequest reports whether a request of sender is within its share.
func (e *Engine) admitRequest(sender *peer) bool {
	if e.isOffender(sender) || sender.requestedUntil >= e.now.Monotonic+e.scalePeriod(1) {
		return false
	}
	share := max(minRequestRate, requestRate/len(e.peers.members))
	sender.requestedUntil = max(sender.requestedUntil, e.now.Monotonic) + e.scalePeriod(1/float64(share))
	return true
}

// samplePeers returns up to count random linked peers, other than offenders, that satisfy isEligible.
func (e *Engine) samplePeers(count int, isEligible func(*peer) bool) []*peer {
	var eligible []*peer
	for _, entry := range e.peers.ordered {
		if entry.processCount > 0 && !e.isOffender(entry) && isEligible(entry) {
			eligible = append(eligible, entry)
		}
	}
	count = min(count, len(eligible))
	for index := range count {
		chosen := index + e.config.Random.IntN(len(eligible)-index)
		eligible[index], eligible[chosen] = eligible[chosen], eligible[index]
	}
	return eligible[:count]
}

func isMember(entry *peer) bool { return entry.index >= 0 }
