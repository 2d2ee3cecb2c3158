package coordinator

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
)

const (
	// firstFlushDelay follows the start of a groupPhase. Each further flush waits twice as long, so late members cause few of them.
	firstFlushDelay = 4 * time.Millisecond
	// A collector asks repeatRequestCount members for their missing messages in each repeatRequestInterval, at most maxRepeatRequestTurns times.
	repeatRequestCount    = 4
	repeatRequestInterval = 10 * time.Millisecond
	maxRepeatRequestTurns = 7
	// expectedRoundCount is for how many rounds after its latest message a member's next one is expected.
	expectedRoundCount = 2
)

// groupPhase follows the arrival of one message from each member of a collector's group: an anchor, or a vote for one statement.
type groupPhase struct {
	senders protocol.Bitmap
	// isStarted is set by the collector's own message, or by half of the expected ones. isComplete is set by all of those.
	isStarted, isComplete bool
	// hasUnflushed is set if senders has grown since the latest flush.
	hasUnflushed               bool
	flushCount, requestCount   int
	nextFlushAt, nextRequestAt time.Duration
}

func (phase *groupPhase) addSender(sender *local.Peer) {
	phase.senders.Add(sender.Index)
	phase.hasUnflushed = true
}

type groupMember struct {
	// latestRound is that of the member's latest message, and requestCount the number of requests that it has been sent.
	latestRound  uint64
	requestCount int
}

// groupScheduler decides when a collector passes on what its group has sent, and asks for what is missing.
type groupScheduler struct {
	member  *local.Member
	router  *delivery.Router
	members local.PeerMap[groupMember]
}

func (s *groupScheduler) newPhase() groupPhase {
	return groupPhase{senders: protocol.NewBitmap(len(s.member.Members))}
}

// noteSender also takes messages that arrive after their phase, as those of a distant group do.
func (s *groupScheduler) noteSender(sender *local.Peer) {
	s.members.GetState(sender).latestRound = s.member.Round
}

// takeFlush sends the requests that are due, and reports whether the new messages of phase are to be passed on now.
func (s *groupScheduler) takeFlush(phase *groupPhase) bool {
	m := s.member
	if !phase.isComplete && (phase.isStarted || phase.hasUnflushed) {
		s.followMissing(phase)
	}
	if !phase.isStarted || !phase.hasUnflushed || !m.HasReached(phase.nextFlushAt) {
		return false
	}
	phase.hasUnflushed, phase.nextFlushAt = false, m.Now.Monotonic+min(firstFlushDelay<<min(phase.flushCount, 16), m.ScalePeriod(0.25))+m.GetCongestionDelay()/2
	phase.flushCount++
	return true
}

func (s *groupScheduler) followMissing(phase *groupPhase) {
	m := s.member
	missing := local.FilterPeers(s.router.ListGroup(), func(peer *local.Peer) bool {
		return !phase.senders.Contains(peer.Index) && peer.IsLinked() && m.Round-s.members.GetState(peer).latestRound <= expectedRoundCount
	})
	if !phase.isStarted {
		if !phase.senders.Contains(m.Self.Index) && phase.senders.CountMembers() < len(missing) {
			return
		}
		phase.isStarted, phase.nextFlushAt, phase.nextRequestAt = true, m.Now.Monotonic+firstFlushDelay+m.GetCongestionDelay()/4, m.Now.Monotonic+repeatRequestInterval+m.GetCongestionDelay()/2
	}
	if phase.isComplete = len(missing) == 0; phase.isComplete {
		phase.nextFlushAt = m.Now.Monotonic
	} else if phase.requestCount < maxRepeatRequestTurns && m.HasReached(phase.nextRequestAt) {
		phase.requestCount++
		phase.nextRequestAt = m.ScheduleAfter(repeatRequestInterval + m.GetCongestionDelay()/2)
		s.requestRepeats(missing)
	}
}

// requestRepeats prefers the members that were missing least often. Their messages were probably lost, whereas the others' are late or withheld.
func (s *groupScheduler) requestRepeats(missing []*local.Peer) {
	missing = local.FilterPeers(missing, func(peer *local.Peer) bool { return peer.IsNear() && peer.HasDatagrams })
	slices.SortStableFunc(missing, func(first, second *local.Peer) int {
		return cmp.Compare(s.members.GetState(first).requestCount, s.members.GetState(second).requestCount)
	})
	missing = missing[:min(len(missing), repeatRequestCount)]
	for _, peer := range missing {
		s.members.GetState(peer).requestCount++
	}
	s.router.RequestRepeats(missing)
}
