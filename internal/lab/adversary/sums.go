package adversary

import (
	"slices"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// collectorView caches the groups and collectors that follow the header of batch.
type collectorView struct {
	verifier *protocol.Verifier
	groups   *delivery.Groups
	batch    uint64
	ids      []protocol.MemberID
}

// getCollectors returns the collectors after the latest known header.
func (v *view) getCollectors() *collectorView {
	cached, set, header := &v.collectors, v.verifier.MemberSet, v.headers[len(v.headers)-1].Header
	if cached.verifier != v.verifier {
		*cached = collectorView{verifier: v.verifier, groups: delivery.NewGroups(set)}
	}
	if cached.ids == nil || cached.batch != header.Batch {
		cached.batch, cached.ids = header.Batch, nil
		for _, index := range cached.groups.SelectCollectors(set, v.getOrder(), header.Convicted) {
			cached.ids = append(cached.ids, set.Members[index].ID)
		}
	}
	return cached
}

// lyingCollector rewrites the proposals that a collector forwards, its sums and its bundles of anchors.
type lyingCollector struct {
	rewriteProposal rewriteBody[*wire.ForwardedProposal]
	rewriteSum      rewriteBody[*wire.GroupSum]
	rewriteBundle   rewriteBody[*wire.AnchorBundle]
}

func (collector lyingCollector) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	if sum, isSum := p.message.Body.(*wire.GroupSum); isSum && sum.MemberSetHash == l.view.verifier.MemberSetHash {
		return collector.rewriteSum(l, p, sum)
	}
	if bundle, isBundle := p.message.Body.(*wire.AnchorBundle); isBundle {
		return collector.rewriteBundle(l, p, bundle)
	}
	return collector.rewriteProposal.rewritePacket(l, p)
}

// forgeSum claims the votes of the liar's whole group, so that receivers prefer its sum, or those of all members.
// The signature is the liar's own vote or no point.
func forgeSum(l *Liar, p packet, sum *wire.GroupSum) ([]packet, bool) {
	groups := l.view.getCollectors().groups
	forged := &wire.GroupSum{SignedStatement: protocol.SignedStatement{
		Statement: sum.Statement, Signers: groups.GetMembers(groups.GetGroup(l.view.getIndex(l.config.Self))).Clone(),
	}}
	variant := l.random.IntN(4)
	if variant > 0 {
		forged.VoteSignature, _ = l.view.verifier.Scheme.AggregateShares([]protocol.VoteShare{l.view.signVote(l.config.Self, sum.Statement)})
	}
	if variant == 1 {
		fillBitmap(forged.Signers)
	}
	return []packet{p.replaceBody(forged)}, true
}

// omitHonestVotes replaces a sum by the valid one of the coalition's members in the liar's group.
func omitHonestVotes(l *Liar, p packet, sum *wire.GroupSum) ([]packet, bool) {
	var shares []protocol.MemberShare
	for index := range sum.Signers.IterateIndexes() {
		if id := l.view.verifier.MemberSet.Members[index].ID; l.view.isLiar(id) {
			shares = append(shares, protocol.MemberShare{SignerIndex: index, Share: l.view.signVote(id, sum.Statement)})
		}
	}
	partial, isValid := l.view.verifier.AggregateVotes(sum.Statement, shares)
	if !isValid {
		return nil, true
	}
	return []packet{p.replaceBody(&wire.GroupSum{SignedStatement: *partial})}, true
}

// forgeBundle changes the time of every anchor under its old signature.
func forgeBundle(_ *Liar, p packet, bundle *wire.AnchorBundle) ([]packet, bool) {
	anchors := bundle.ListAnchors()
	for index := range anchors {
		anchors[index].TimeUnixMillis++
	}
	return []packet{p.replaceBody(wire.BuildAnchorBundle(anchors))}, true
}

// omitHonestAnchors keeps only the coalition's anchors in a bundle.
func omitHonestAnchors(l *Liar, p packet, bundle *wire.AnchorBundle) ([]packet, bool) {
	anchors := slices.DeleteFunc(bundle.ListAnchors(), func(anchor wire.Anchor) bool { return !l.view.isLiar(anchor.Member) })
	if len(anchors) == 0 {
		return nil, true
	}
	return []packet{p.replaceBody(wire.BuildAnchorBundle(anchors))}, true
}
