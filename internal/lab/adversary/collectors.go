package adversary

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// favouredCount members receive a selective collector's certificates. Two needless skip votes suffice to fail a commit.
	favouredCount = 2
	// skipCollectorCount is the number of coordinators that first receive a skip vote or a complaint.
	skipCollectorCount = 4
)

// isForwarding reports whether p passes on anchors, a proposal, a sum or a certificate of a round that the liar does not coordinate.
func (l *Liar) isForwarding(p packet) bool {
	switch p.message.Body.(type) {
	case *wire.ForwardedProposal, *wire.Certificate, *wire.ComplaintCertificate, *wire.GroupSum, *wire.AnchorBundle:
		number, _ := findRound(p.message.Body)
		round := l.view.getRound(number)
		return !round.isLying || round.coordinator != l.config.Self
	default:
		return false
	}
}

type silentCollector struct{}

func (silentCollector) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	return nil, l.isForwarding(p)
}

// selectiveCollector forwards to a few members, which then enter the next round alone.
type selectiveCollector struct{}

func (selectiveCollector) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	if !l.isForwarding(p) {
		return nil, false
	}
	round, _ := findRound(p.message.Body)
	favoured, _ := intersectMembers(p.to, l.drawMembers("favoured", round, l.view.honest, favouredCount))
	return []packet{p.replaceReceivers(favoured...)}, true
}

// alterUnsignedParts tries to make the recipients hold a valid proposal against its coordinator.
func alterUnsignedParts(l *Liar, p packet, forwarded *wire.ForwardedProposal) ([]packet, bool) {
	altered := *forwarded
	proposal := &altered.Proposal
	switch round := proposal.Statement.Round; l.drawIndex("unsigned part", round, 4) {
	case 0:
		proposal.SealSignature, proposal.Evidence = nil, nil
		for index := range proposal.EarlySealProofs {
			proposal.EarlySealProofs[index].Signature = nil
		}
	case 1:
		proposal.SealSignature = new(protocol.Signature)
		for index := range proposal.EarlySealProofs {
			proposal.EarlySealProofs[index].Signature = new(protocol.Signature)
		}
	case 2:
		proposal.StampPath = new(protocol.NewStampsTree([]protocol.Hash{{1}, {2}}).BuildPath(0))
	default:
		proposal.Evidence = []protocol.Evidence{*l.buildCoalitionProof(round, true)}
	}
	return []packet{p.replaceBody(&altered)}, true
}

// forgeForwardedProposal changes the header, under the old statement, under the old signature, or under the liar's own.
func forgeForwardedProposal(l *Liar, p packet, forwarded *wire.ForwardedProposal) ([]packet, bool) {
	forged := *forwarded
	proposal := &forged.Proposal
	proposal.Header.TimeUnixMillis++
	variant := l.drawIndex("forgery", proposal.Statement.Round, 3)
	if variant > 0 {
		proposal.Statement.HeaderHash = proposal.Header.ComputeHash()
	}
	if variant > 1 {
		forged.Coordinator, proposal.Signature = l.config.Self, l.view.signIdentity(l.config.Self, proposal.Statement)
	}
	return []packet{p.replaceBody(&forged)}, true
}

// complainFalsely adds a complaint of the round to the anchor that starts it.
func complainFalsely(l *Liar, p packet, anchor *wire.Anchor) ([]packet, bool) {
	complaint := &wire.Complaint{Complaint: protocol.Complaint{MemberSetHash: l.view.verifier.MemberSetHash, Round: anchor.Round}}
	complaint.Share = l.view.keys[l.config.Self].SignVote(complaint.Complaint.BuildMessage(l.view.verifier.NetworkID))
	order := l.view.getOrder()
	collectors := slices.Clone(l.view.getCollectors().ids)
	for offset := range uint64(1 + skipCollectorCount) {
		collectors = append(collectors, order.GetCoordinator(anchor.Batch, anchor.Round+offset))
	}
	slices.Sort(collectors)
	collectors, _ = splitMembers(slices.Compact(collectors), func(id protocol.MemberID) bool { return id != l.config.Self })
	return []packet{p, l.buildPacket(complaint, collectors...)}, true
}

// forgeComplaintCertificate sends a few members the liar's own complaint as a certificate, with a true or a full bitmap.
func forgeComplaintCertificate(l *Liar, p packet, anchor *wire.Anchor) ([]packet, bool) {
	verifier := l.view.verifier
	forged := &wire.ComplaintCertificate{
		Complaint: protocol.Complaint{MemberSetHash: verifier.MemberSetHash, Round: anchor.Round},
		Signers:   protocol.NewBitmap(verifier.GetMemberCount(), l.view.getIndex(l.config.Self)),
	}
	forged.Signature, _ = verifier.Scheme.AggregateShares([]protocol.VoteShare{l.view.keys[l.config.Self].SignVote(forged.Complaint.BuildMessage(verifier.NetworkID))})
	if l.drawIndex("padding", anchor.Round, 2) == 0 {
		fillBitmap(forged.Signers)
	}
	return []packet{p, l.buildPacket(forged, l.drawMembers("complaint", uint64(l.config.Self), l.view.honest, skipCollectorCount)...)}, true
}

// oncePerRound is a rewriter for the first copy of the anchor that starts each round.
type oncePerRound struct {
	rewrite rewriteBody[*wire.Anchor]
	latest  wire.Progress
}

func (once *oncePerRound) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	anchor, isAnchor := p.message.Body.(*wire.Anchor)
	if !isAnchor || anchor.Round != l.view.progress.Round || once.latest == l.view.progress {
		return nil, false
	}
	once.latest = l.view.progress
	return once.rewrite(l, p, anchor)
}
