package catchup

import (
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/wire"
)

const (
	// A member answers requestRate requests in a period, divided evenly among the members,
	// after a burst of at least minRequestBurst from each. Replies are what makes a flood expensive.
	requestRate     = 512
	minRequestBurst = 8
	// maxRequestCost admits, at any period, the queries by which a peer keeps contact between two rounds.
	maxRequestCost = 2 * time.Second
	// servedCertificateRate is how many certificates one peer may request in a period.
	servedCertificateRate = 64
	// maxSyncCertificateCount bounds each of the two ranges in a response.
	maxSyncCertificateCount = 2 * safety.CompactionThreshold
)

// StatusInterval is the longest time, in periods, between two status messages.
const StatusInterval = 2

// usage is charged for each request that is answered, and for each certificate that is sent.
type usage struct{ requests, certificates admission.Pacer }

// Server answers peers that are behind.
type Server struct {
	member       *local.Member
	usages       local.PeerMap[usage]
	nextStatusAt time.Duration
}

// NewServer returns the server of member.
func NewServer(member *local.Member) *Server { return &Server{member: member} }

// AdmitRequest reports whether a request of sender is within its share.
func (s *Server) AdmitRequest(sender *local.Peer) bool {
	m, used := s.member, s.usages.GetState(sender)
	cost := min(maxRequestCost, m.ScalePeriod(float64(len(m.Members))/requestRate))
	burstCost := min(m.ScalePeriod(1), maxRequestCost*requestRate/time.Duration(len(m.Members)))
	if used.requests.GetBacklog(m.Now.Monotonic) >= max(burstCost, minRequestBurst*cost) || m.IsOffender(sender) {
		return false
	}
	used.requests.ChargeCost(m.Now.Monotonic, cost)
	return true
}

// HandleRequest sends the certificates that a peer at progress asks for, unless it has used up its share.
func (s *Server) HandleRequest(sender *local.Peer, progress wire.Progress, request *wire.SyncRequest) {
	m, used := s.member, s.usages.GetState(sender)
	if used.certificates.GetBacklog(m.Now.Monotonic) > m.ScalePeriod(1) || !s.AdmitRequest(sender) {
		return
	}
	chain, fromRound := m.BuildCommits(request.AfterBatch), progress.Round
	if progress.SetNumber < m.Verifier.MemberSet.Number {
		fromRound = 0
	} else if request.MissingRound != 0 && request.MissingRound < fromRound {
		chain.Certificates = m.ListCertificates(0, request.MissingRound, maxSyncCertificateCount)
	}
	chain.Certificates = append(chain.Certificates, m.ListCertificates(fromRound, m.Round, maxSyncCertificateCount)...)
	if count := len(chain.Commits) + len(chain.Certificates); count > 0 {
		used.certificates.ChargeCost(m.Now.Monotonic, m.ScalePeriod(float64(count)/servedCertificateRate))
		m.SendStream(chain, sender)
	}
}

// SendStatus sends the head's hash and probe to a random member, so that nothing depends on one delivery.
// isAwake marks a moment outside a round at which the process runs anyway, which saves a wake-up.
func (s *Server) SendStatus(probe wire.Probe, isAwake bool) {
	if m := s.member; isAwake || m.HasReached(s.nextStatusAt) {
		s.nextStatusAt = m.ScheduleAfter(m.ScalePeriod(StatusInterval))
		m.SendStream(&wire.Status{HeaderHash: m.Head.Hash, Probe: probe}, sampleSources(m, 1)...)
	}
}

// HandleStatus fetches a header that differs from this member's, and tells a peer that it is behind.
func (s *Server) HandleStatus(sender *local.Peer, progress wire.Progress, status *wire.Status, probe wire.Probe) {
	m, own := s.member, s.member.GetProgress()
	if held := m.FindBatch(progress.Batch); held != nil && held.Hash != status.HeaderHash && s.AdmitRequest(sender) {
		m.SendStream(&wire.SyncRequest{AfterBatch: progress.Batch - 1}, sender)
	} else if own.IsAhead(progress) && !progress.IsAhead(own) && s.AdmitRequest(sender) {
		m.SendStream(&wire.Status{HeaderHash: m.Head.Hash, Probe: probe}, sender)
	}
}
