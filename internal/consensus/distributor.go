package consensus

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/coordinator"
	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// A member pushes a certificate to pushCount others, which shows whether a coordinator or collector has left members out.
// One that has it from any other source was left out, and pushes it to all members whose relay it is.
const pushCount = 2

// distributor passes on verified certificates, so that honest members enter a round together.
type distributor struct {
	member      *local.Member
	sender      *delivery.Sender
	topology    *delivery.Topology
	coordinator *coordinator.Coordinator
	// sentAt is when the latest certificate was passed on.
	sentAt time.Duration
	// complaint is the latest complaint certificate, or nil.
	complaint *wire.ComplaintCertificate
}

// isDistributing reports whether peer is a collector, or the coordinator of the current or an adjacent round.
func (d *distributor) isDistributing(peer *local.Peer) bool {
	m := d.member
	return peer.ID == m.GetCoordinator(m.Round-1) || peer.ID == m.GetCoordinator(m.Round) || peer.ID == m.GetCoordinator(m.Round+1) || d.topology.IsCollector(peer)
}

// distributeCertificate takes a new certificate from source. isLate means that its slot opened over a delay bound ago.
func (d *distributor) distributeCertificate(source *local.Peer, certificate *wire.Certificate, isLate bool) {
	m := d.member
	d.sentAt = m.Now.Monotonic
	beginsRetry := certificate.Type.SkipsRound() || certificate.Header != nil && certificate.Header.Round != certificate.Round && certificate.HeaderHash == m.Head.Hash
	d.topology.NoteCertificate(source, &certificate.Statement)
	if !certificate.Type.SkipsRound() && !d.coordinator.HasProposed(&certificate.Statement) {
		d.sender.SendOnce(certificate, d.topology.ListSharingRecipients(source, &certificate.Statement)...)
	}
	switch {
	case d.coordinator.HasProposed(&certificate.Statement):
		d.coordinator.SendCertificate(certificate)
	case beginsRetry && certificate.Round+1 == m.Round && m.GetCoordinatorPeer() == m.Self:
		d.sender.SendOnce(certificate, d.topology.ListEveryone()...)
	case m.IsLocalNetwork && !certificate.Type.SkipsRound() && (!isLate || certificate.Header != nil && certificate.Header.Coordinator == source.ID):
		// A healthy round on a local network costs no push.
		d.forwardCertificate(source, certificate, local.FilterPeers(d.topology.RelayTargets, func(peer *local.Peer) bool {
			return certificate.Type == protocol.TypeCommit && d.topology.IsRelaySubscriber(peer)
		}))
	case certificate.Type == protocol.TypePrepare && !isLate:
		d.forwardCertificate(source, certificate, nil)
	default:
		d.forwardCertificate(source, certificate, d.samplePushTargets(source))
	}
}

func (d *distributor) distributeComplaint(source *local.Peer, certificate *wire.ComplaintCertificate) {
	d.complaint, d.sentAt = certificate, d.member.Now.Monotonic
	d.forwardCertificate(source, certificate, d.samplePushTargets(source))
}

// samplePushTargets returns some of the members whose relay this one is.
func (d *distributor) samplePushTargets(source *local.Peer) []*local.Peer {
	count := len(d.topology.RelayTargets)
	if source == d.member.Self || d.isDistributing(source) {
		count = pushCount
	}
	targets := local.FilterPeers(d.topology.RelayTargets, func(peer *local.Peer) bool { return peer != source && peer.IsLinked() })
	d.member.Random.Shuffle(len(targets), func(a, b int) { targets[a], targets[b] = targets[b], targets[a] })
	return targets[:min(len(targets), count)]
}

// forwardCertificate sends certificate to the members that this one serves, and to pushTargets.
// One that it has formed without being a collector goes to everyone.
func (d *distributor) forwardCertificate(source *local.Peer, certificate wire.Body, pushTargets []*local.Peer) {
	m, served := d.member, d.topology.ListServed()
	if source == m.Self && (m.IsLocalNetwork || !d.topology.IsCollector(m.Self)) {
		served = d.topology.ListEveryone()
	}
	d.sender.SendOnce(certificate, slices.Concat(served, local.FilterPeers(pushTargets, func(peer *local.Peer) bool {
		return peer != source && !slices.Contains(served, peer)
	}))...)
}

// answerRetransmission sends what has superseded a message for round, from a member whose head was headBatch.
func (d *distributor) answerRetransmission(sender *local.Peer, headBatch, round uint64) {
	m := d.member
	isServed := d.topology.IsServed(sender) || d.topology.HasGroups() && d.topology.IsCollector(sender)
	if !d.sender.UsesDatagrams(sender) || !isServed && m.GetCoordinator(round) != m.Self.ID && m.GetCoordinatorPeer() != m.Self {
		return
	}
	hasComplaint := d.complaint != nil && d.complaint.Complaint == protocol.Complaint{MemberSetHash: m.Verifier.MemberSetHash, Round: round}
	isSuperseded := round < m.Round || round == m.Round && m.IsAwaitingParent() || headBatch < m.Head.Header.Batch || hasComplaint
	if !isSuperseded || !d.topology.AdmitAnswer(sender, delivery.AnswerCertificate, d.sentAt) {
		return
	}
	if next := m.FindBatch(headBatch + 1); next != nil {
		d.topology.SendAnswer(sender, delivery.AnswerCertificate, d.sentAt, next.BuildCertificate())
	} else if certificate := m.FindCertificate(round); certificate != nil {
		d.topology.SendAnswer(sender, delivery.AnswerCertificate, d.sentAt, certificate)
	} else if hasComplaint {
		d.topology.SendAnswer(sender, delivery.AnswerCertificate, d.sentAt, d.complaint)
	}
}
