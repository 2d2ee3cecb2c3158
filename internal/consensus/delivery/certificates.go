package delivery

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// A member pushes a certificate to pushCount others, which shows whether a coordinator or collector has left members out.
	// One that has it from any other source was left out, and pushes it to all members whose relay it is.
	pushCount = 2
	// sharingCount is the number of each other group's collectors with which a collector shares a certificate.
	sharingCount = 2
)

// certificateRoute passes on verified certificates, so that honest members enter a round together.
type certificateRoute struct {
	// sentAt is when the latest certificate was passed on.
	sentAt time.Duration
	// complaint is the latest complaint certificate, or nil.
	complaint *wire.ComplaintCertificate
}

// IsDistributing reports whether peer is a collector, or the coordinator of the current or an adjacent round.
func (r *Router) IsDistributing(peer *local.Peer) bool {
	m := r.member
	return peer.ID == m.GetCoordinator(m.Round-1) || peer.ID == m.GetCoordinator(m.Round) || peer.ID == m.GetCoordinator(m.Round+1) ||
		r.IsCollector(peer)
}

// SendCertificate passes on a new certificate from source. isLate means that its slot opened over a delay bound ago.
func (r *Router) SendCertificate(source *local.Peer, certificate *wire.Certificate, isLate bool) {
	m, header, isOwnRound := r.member, certificate.Header, r.HasProposed(&certificate.Statement)
	r.certificates.sentAt = m.Now.Monotonic
	r.recordCertificateSource(source, &certificate.Statement)
	if !certificate.Type.SkipsRound() && !isOwnRound {
		r.sender.sendOnce(certificate, r.listSharingRecipients(source, &certificate.Statement)...)
	}
	beginsRetry := certificate.Type.SkipsRound() || header != nil && header.Round != certificate.Round && certificate.HeaderHash == m.Head.Hash
	switch {
	case isOwnRound:
		r.sendOwnCertificate(certificate)
	case beginsRetry && certificate.Round+1 == m.Round && m.GetCoordinatorPeer() == m.Self:
		r.sender.sendOnce(certificate, r.listEveryone()...)
	case m.IsLocalNetwork && !certificate.Type.SkipsRound() && (!isLate || header != nil && header.Coordinator == source.ID):
		// A healthy round on a local network costs no push.
		r.forwardCertificate(source, certificate, local.FilterPeers(r.relayTargets, func(peer *local.Peer) bool {
			return certificate.Type == protocol.TypeCommit && r.isRelaySubscriber(peer)
		}))
	case certificate.Type == protocol.TypePrepare && !isLate:
		r.forwardCertificate(source, certificate, nil)
	default:
		r.forwardCertificate(source, certificate, r.samplePushTargets(source))
	}
}

// SendComplaintCertificate passes on a new complaint certificate from source.
func (r *Router) SendComplaintCertificate(source *local.Peer, certificate *wire.ComplaintCertificate) {
	r.certificates = certificateRoute{sentAt: r.member.Now.Monotonic, complaint: certificate}
	r.forwardCertificate(source, certificate, r.samplePushTargets(source))
}

// sendOwnCertificate sends a certificate of a round that this member has coordinated to the members that need it.
func (r *Router) sendOwnCertificate(certificate *wire.Certificate) {
	voters := r.proposals.own.voters
	if r.member.IsLocalNetwork && !slices.ContainsFunc(voters, r.sender.usesDatagrams) {
		certificate = &wire.Certificate{SignedStatement: certificate.SignedStatement}
	}
	r.sender.sendOnce(certificate, local.FilterPeers(voters, r.isServedDirectly)...)
}

// listSharingRecipients returns the collectors that get a prepare or commit certificate, which this member has from source.
// The certificate ends the retransmission of votes and sums that they may lack, and a held commit vote does not reveal that.
func (r *Router) listSharingRecipients(source *local.Peer, statement *protocol.Statement) []*local.Peer {
	switch m := r.member; {
	case m.IsLocalNetwork:
	case r.hasGroups() && r.IsCollector(m.Self):
		if r.isInGroup(source) {
			return r.sampleOtherCollectors()
		}
	case statement.Type != protocol.TypePrepare:
	case source == m.Self:
		return local.FilterPeers(r.listVoteRecipients(statement.Round), func(peer *local.Peer) bool { return !peer.IsNear() })
	default:
		others := local.FilterPeers(r.collectors, func(peer *local.Peer) bool { return peer.IsLinked() && peer != m.Self && peer != source })
		if len(others) > 0 {
			return []*local.Peer{others[m.Random.IntN(len(others))]}
		}
	}
	return nil
}

// sampleOtherCollectors returns sharingCount random collectors of each other group.
func (r *Router) sampleOtherCollectors() []*local.Peer {
	collectors, counts := slices.Clone(r.allCollectors), make([]int, r.groups.GetCount())
	r.shufflePeers(collectors)
	return local.FilterPeers(collectors, func(peer *local.Peer) bool {
		if !peer.IsLinked() || !peer.IsMember() || r.isInGroup(peer) {
			return false
		}
		group := r.groups.GetGroup(peer.Index)
		counts[group]++
		return counts[group] <= sharingCount
	})
}

// samplePushTargets returns some of the members whose relay this one is.
func (r *Router) samplePushTargets(source *local.Peer) []*local.Peer {
	count := len(r.relayTargets)
	if source == r.member.Self || r.IsDistributing(source) {
		count = pushCount
	}
	targets := local.FilterPeers(r.relayTargets, func(peer *local.Peer) bool { return peer != source && peer.IsLinked() })
	r.shufflePeers(targets)
	return targets[:min(len(targets), count)]
}

// forwardCertificate sends certificate to the members that this one serves, and to pushTargets.
// One that it has formed without being a collector goes to everyone.
func (r *Router) forwardCertificate(source *local.Peer, certificate wire.Body, pushTargets []*local.Peer) {
	m, served := r.member, r.listServed()
	if source == m.Self && (m.IsLocalNetwork || !r.IsCollector(m.Self)) {
		served = r.listEveryone()
	}
	r.sender.sendOnce(certificate, slices.Concat(served, local.FilterPeers(pushTargets, func(peer *local.Peer) bool {
		return peer != source && !slices.Contains(served, peer)
	}))...)
}

// AnswerRetransmission sends the certificate that has superseded a message for round, from a member whose head was headBatch.
func (r *Router) AnswerRetransmission(peer *local.Peer, headBatch, round uint64) {
	m, sentAt, complaint := r.member, r.certificates.sentAt, r.certificates.complaint
	isServed := r.isServed(peer) || r.hasGroups() && r.IsCollector(peer)
	if !r.sender.usesDatagrams(peer) || !isServed && m.GetCoordinator(round) != m.Self.ID && m.GetCoordinatorPeer() != m.Self {
		return
	}
	hasComplaint := complaint != nil && complaint.Complaint == protocol.Complaint{MemberSetHash: m.Verifier.MemberSetHash, Round: round}
	isSuperseded := round < m.Round || round == m.Round && m.IsAwaitingParent() || headBatch < m.Head.Header.Batch || hasComplaint
	if !isSuperseded || !r.admitAnswer(peer, answerCertificate, sentAt) {
		return
	}
	if next := m.FindBatch(headBatch + 1); next != nil {
		r.sendAnswer(peer, answerCertificate, sentAt, next.BuildCertificate())
	} else if certificate := m.FindCertificate(round); certificate != nil {
		r.sendAnswer(peer, answerCertificate, sentAt, certificate)
	} else if hasComplaint {
		r.sendAnswer(peer, answerCertificate, sentAt, complaint)
	}
}
