package adversary

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// stampCensor ignores the anchors and stamp roots of the n-q honest members
// without which it still has a quorum. Its headers are valid.
type stampCensor struct{}

func (stampCensor) interceptMessage(l *Liar, from protocol.MemberID, message *wire.Message) bool {
	switch message.Body.(type) {
	case *wire.Anchor, *wire.StampRoot:
		excludedCount := l.view.verifier.GetMemberCount() - l.view.verifier.QuorumSize
		return slices.Contains(l.drawMembers("excluded", 0, l.view.honest, excludedCount), from)
	default:
		return false
	}
}

// withholdStampPath includes every stamp root but gives no member its path.
func withholdStampPath(_ *Liar, p packet, proposal *wire.Proposal) ([]packet, bool) {
	stripped := *proposal
	stripped.StampPath = nil
	return []packet{p.replaceBody(&stripped)}, proposal.StampPath != nil
}

// claimOmission asks everyone to carry a new root with each anchor.
func claimOmission(l *Liar, p packet, anchor *wire.Anchor) ([]packet, bool) {
	request := &wire.CarryRequest{RequiresAudit: true, Root: l.drawHash("carried root", anchor.Round<<16+uint64(l.config.Self))}
	return []packet{p, l.buildPacket(request, l.view.honest...)}, true
}

// sealTwiceUnrequested needs no application: with its first anchor after a batch
// that it leads, the liar sends each half a seal of another digest.
func sealTwiceUnrequested(l *Liar, p packet, anchor *wire.Anchor) ([]packet, bool) {
	header := l.view.findBatch(anchor.Batch - 1)
	if header == nil || header.Leader != l.config.Self {
		return nil, false
	}
	statement := header.BuildSealStatement(l.drawHash("first seal", header.Batch))
	seal := &wire.Seal{
		Batch: header.Batch, MemberSetHash: header.MemberSetHash, HeaderHash: statement.HeaderHash,
		Claim: protocol.SealClaim{Digest: statement.Digest, Signature: l.view.signIdentity(l.config.Self, statement)},
	}
	packets, _ := sealTwice(l, l.buildPacket(seal, l.view.honest...), seal)
	return append(packets, p), true
}
