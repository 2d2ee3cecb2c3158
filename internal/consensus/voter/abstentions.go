package voter

import (
	"slices"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
)

// rotatingRecipientCount bounds the extra frames of one repetition.
const rotatingRecipientCount = 16

// rotateAbstention sends a repeated abstention to all members in turn. One with an incomplete
// vote log abstains only after it has received a quorum of abstentions, and the round may need it.
func (v *Voter) rotateAbstention(abstentionNumber int) {
	m, vote := v.member, v.votes.logged[protocol.TypeAbstain]
	delayCount := maxRetransmittedSkipNumber
	if delivery.IsLargeSet(m) {
		// Each recipient sends its claim to every member, which would prolong a stall that overload has caused. This at most doubles the rotation's time.
		delayCount += len(m.Others) / rotatingRecipientCount
	}
	if vote == nil || abstentionNumber <= delayCount || !m.HasLinkedQuorum {
		return
	}
	var recipients []*local.Peer
	regular := v.topology.ListSkipRecipients(abstentionNumber - 2)
	for offset := range min(rotatingRecipientCount, len(m.Others)) {
		if peer := m.Others[(m.Self.Index+abstentionNumber*rotatingRecipientCount+offset)%len(m.Others)]; !slices.Contains(regular, peer) {
			recipients = append(recipients, peer)
		}
	}
	v.sender.SendOnce(vote, recipients...)
}
