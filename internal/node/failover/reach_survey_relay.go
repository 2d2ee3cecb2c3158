package failover

import (
	"context"
	"math"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/wire"
)

// maxPageAnswerCount keeps a nodeAddressPage below remote.MaxPageSize.
const maxPageAnswerCount = 128

// nodeAddressPage is a page of remote.TopicNodeAddresses. It holds answers that the publisher has received.
type nodeAddressPage []wire.NodesResponse

// Transcode implements [codec.Value].
func (page *nodeAddressPage) Transcode(c *codec.Codec) {
	codec.Slice(c, (*[]wire.NodesResponse)(page), maxPageAnswerCount)
}

// relayNodeAddresses queries the linked members for their nodes' addresses, and publishes the answers.
// A standby on the other side of a partition cannot query those members, but may reach their standbys.
func (survey *reachSurvey) relayNodeAddresses(ctx context.Context, session *remote.Session) {
	var targets []reachTarget
	peers := survey.links.SamplePeers(math.MaxInt)
	for _, id := range peers {
		targets = append(targets, reachTarget{member: id, address: survey.membership.GetAddress(id)})
	}
	survey.queryTargets(ctx, targets)
	for index, page := range slices.Collect(slices.Chunk(nodeAddressPage(listAnswersWithStandby(targets)), maxPageAnswerCount)) {
		session.PublishPage(remote.TopicNodeAddresses, uint16(index), codec.Encode(&page))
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
