package payload

import (
	"slices"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/wire"
)

// In a large set, an announcement's further copies go to repeatSampleSize random members. If minMissCount of
// them lacked the first, everyone gets another. A ticket is at risk only if half of the honest members lack it.
const (
	repeatSampleSize = 32
	minMissCount     = 4
)

// repeatSample holds the recipients of those copies that have not reported a miss, and counts the others.
type repeatSample struct {
	peers     []*local.Peer
	missCount int
}

func (current *election) buildAnnouncement(isSampled bool) *wire.Ticket {
	return &wire.Ticket{Batch: current.input.Batch, Prefix: current.own.GetPrefix(), Proof: current.own.GetClaim().Proof, IsSampled: isSampled}
}

// sendCopy sends the next copy of this member's announcement. The first goes directly to everyone, so no collector can hide it.
func (t *Tickets) sendCopy(current *election) {
	switch m := t.member; {
	case current.copyCount == 0:
		t.sender.SendOnce(current.buildAnnouncement(false), m.Others...)
	case !delivery.IsLargeSet(m):
		t.sender.SendAgain(current.buildAnnouncement(false), m.Others...)
	default:
		if current.copyCount == 1 {
			current.sample = repeatSample{peers: m.SamplePeers(repeatSampleSize, (*local.Peer).IsMember)}
		}
		t.sender.SendAgain(current.buildAnnouncement(true), current.sample.peers...)
	}
}

// HandleRepeatRequest takes the report that sender lacked the first copy of an announcement.
func (t *Tickets) HandleRepeatRequest(sender *local.Peer) {
	for offset := range uint64(safety.OpenElectionCount) {
		current := t.elections[t.member.Child.Batch+offset]
		if current == nil || current.own != current.lowest || !slices.Contains(current.sample.peers, sender) {
			continue
		}
		current.sample.peers = slices.DeleteFunc(current.sample.peers, func(peer *local.Peer) bool { return peer == sender })
		if current.sample.missCount++; current.sample.missCount == minMissCount {
			t.sender.SendAgain(current.buildAnnouncement(false), t.member.Others...)
		}
	}
}
