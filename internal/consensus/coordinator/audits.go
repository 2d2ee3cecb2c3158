package coordinator

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// A coordinator sends auditAnchorRate anchors a second, about a quarter of 1 Gbit/s, after a burst of those of auditBurst.
const (
	auditAnchorRate = 200_000
	auditBurst      = 64 * time.Millisecond
)

// AuditServer answers the audit requests for this member's latest new header. A response holds a quorum's anchors, and
// nobody can tell a needless request from a needed one. So the members that have asked least often are answered first,
// at a bounded rate, until the round ends. Retries have no bound, so that it cannot stop progress.
type AuditServer struct {
	member   *local.Member
	response *wire.AuditResponse
	// attempt is that of response. requesters holds the members that have asked for it, and pending those without an answer.
	attempt       wire.Progress
	requesters    protocol.Bitmap
	pending       []*local.Peer
	requestCounts local.PeerMap[int]
	pacer         admission.Pacer
}

func (s *AuditServer) setResponse(response *wire.AuditResponse) {
	s.response, s.attempt, s.requesters, s.pending = response, s.member.GetAttemptID(), protocol.NewBitmap(len(s.member.Members)), nil
}

// HandleNewLink admits another request of peer, whose previous link may have lost the response.
func (s *AuditServer) HandleNewLink(peer *local.Peer) {
	if s.response != nil && s.attempt == s.member.GetAttemptID() && peer.IsMember() && !slices.Contains(s.pending, peer) {
		s.requesters.Remove(peer.Index)
	}
}

// HandleRequest queues the first request of each member on each link.
func (s *AuditServer) HandleRequest(sender *local.Peer, request *wire.AuditRequest) {
	if s.response == nil || s.response.HeaderHash != request.HeaderHash || s.attempt != s.member.GetAttemptID() ||
		s.requesters.Contains(sender.Index) {
		return
	}
	s.requesters.Add(sender.Index)
	count := s.requestCounts.GetState(sender)
	*count++
	index, _ := slices.BinarySearchFunc(s.pending, *count+1, func(peer *local.Peer, target int) int { return cmp.Compare(*s.requestCounts.GetState(peer), target) })
	s.pending = slices.Insert(s.pending, index, sender)
}

// SendResponses sends the responses that are due as one message, because each message is encoded once.
func (s *AuditServer) SendResponses() {
	m, now, count := s.member, s.member.Now.Monotonic, 0
	for s.attempt == m.GetAttemptID() && count < len(s.pending) &&
		(m.GetAttempt() > 1 || m.HasReached(now+s.pacer.GetBacklog(now)-auditBurst)) {
		count++
		if m.GetAttempt() == 1 {
			s.pacer.ChargeCost(now, time.Duration(len(s.response.Anchors))*time.Second/auditAnchorRate)
		}
	}
	if count > 0 {
		m.SendStream(s.response, s.pending[:count]...)
		s.pending = s.pending[count:]
	}
}
