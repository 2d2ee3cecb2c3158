package failover

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/wire"
)

// relayInterval bounds the pages that a faulty member's announcements cause.
const relayInterval = 200 * time.Millisecond

// maxPageAnswerCount keeps a nodeAddressPage below remote.MaxPageSize.
const maxPageAnswerCount = 128

// nodeAddressPage is a page of remote.TopicNodeAddresses. It holds announcements that the publisher has received.
type nodeAddressPage []wire.NodesResponse

// Transcode implements [codec.Value].
func (page *nodeAddressPage) Transcode(c *codec.Codec) {
	codec.Slice(c, (*[]wire.NodesResponse)(page), maxPageAnswerCount)
}

// addressRelay holds what a holder has exchanged over its links about the members' nodes. A survey takes seconds to learn the same,
// and a partition can cut a standby off from the nodes that name the standbys on its own side.
type addressRelay struct {
	// mutex guards received, which has the latest announcement of each member, and publishedTo, the session that has all of those.
	mutex       sync.Mutex
	received    map[protocol.MemberID][]wire.NodeAddress
	publishedTo *remote.Session

	// recipients have been sent announced since announcedAt, and have stayed linked.
	announced   []wire.NodeAddress
	announcedAt time.Time
	recipients  map[protocol.MemberID]bool
}

// HandleMessage records the announcement of a linked member. It ignores other bodies.
func (service *Service) HandleMessage(from protocol.MemberID, body wire.Body) {
	if announcement, isAnnouncement := body.(*wire.NodesAnnouncement); isAnnouncement {
		service.reach.relay.recordAnnouncement(from, announcement.Addresses)
	}
}

func (relay *addressRelay) recordAnnouncement(from protocol.MemberID, addresses []wire.NodeAddress) {
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	if relay.received == nil {
		relay.received = make(map[protocol.MemberID][]wire.NodeAddress)
	}
	if !slices.Equal(relay.received[from], addresses) {
		relay.received[from], relay.publishedTo = addresses, nil
	}
}

// takeUnpublished returns all announcements, in order of member, unless session has them already.
func (relay *addressRelay) takeUnpublished(session *remote.Session) (entries nodeAddressPage) {
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	if relay.publishedTo != session {
		for _, id := range slices.Sorted(maps.Keys(relay.received)) {
			entries = append(entries, wire.NodesResponse{Member: id, Addresses: relay.received[id]})
		}
	}
	relay.publishedTo = session
	return entries
}

// takeRecipients returns those of peers that lack addresses. All count as such once in idleReachInterval, in case a frame was dropped.
func (relay *addressRelay) takeRecipients(now time.Time, addresses []wire.NodeAddress, peers []protocol.MemberID) (recipients []protocol.MemberID) {
	previous := relay.recipients
	if !slices.Equal(addresses, relay.announced) || now.Sub(relay.announcedAt) >= idleReachInterval {
		relay.announced, relay.announcedAt, previous = addresses, now, nil
	}
	relay.recipients = make(map[protocol.MemberID]bool, len(peers))
	for _, id := range peers {
		if relay.recipients[id] = true; !previous[id] {
			recipients = append(recipients, id)
		}
	}
	return recipients
}

// relayNodeAddresses announces this member's nodes to the linked members, and publishes their announcements for its standbys.
func (survey *reachSurvey) relayNodeAddresses(now time.Time, session *remote.Session) {
	if addresses := survey.shared.listNodeAddresses(); len(addresses) > 1 {
		if recipients := survey.relay.takeRecipients(now, addresses, survey.links.SamplePeers(math.MaxInt)); len(recipients) > 0 {
			survey.links.SendMessage(&wire.Message{Body: &wire.NodesAnnouncement{Addresses: addresses}}, recipients...)
		}
	}
	for index, page := range slices.Collect(slices.Chunk(survey.relay.takeUnpublished(session), maxPageAnswerCount)) {
		session.PublishPage(remote.TopicNodeAddresses, uint16(index), codec.Encode(&page))
		for _, entry := range page {
			survey.nodeAddresses[entry.Member] = entry.Addresses
		}
	}
}

// readRelayedAddresses returns, for members of set, the latest addresses that this member's other nodes have published.
func readRelayedAddresses(session *remote.Session, set *protocol.MemberSet) map[protocol.MemberID][]wire.NodeAddress {
	addresses := make(map[protocol.MemberID][]wire.NodeAddress)
	// It fails only with a session that has ended.
	_, _ = session.ReadPages(remote.TopicNodeAddresses, new(uint64), func(content []byte) {
		var page nodeAddressPage
		if codec.Decode(content, &page) != nil {
			return
		}
		for _, answer := range page {
			if set.FindMember(answer.Member) != nil {
				addresses[answer.Member] = answer.Addresses
			}
		}
	})
	return addresses
}
