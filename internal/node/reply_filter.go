package node

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// admitFrame implements transport.Config.AdmitFrame. Recovery replies are unsigned, and a retired key keeps its link for a while
// after a handover, whose time its holders can forge. A vote log that may lack votes therefore takes no reply from such a link.
func (n *node) admitFrame(from transport.PeerID, identityKey [32]byte, frame []byte) bool {
	if n.signer == nil || !wire.IsRecoveryReply(frame) {
		return true
	}
	latest, named := n.getVerifier().MemberSet, n.services.membership.namedSet.Load()
	hasKey := func(set *protocol.MemberSet) bool {
		member := set.FindMember(protocol.MemberID(from))
		return member != nil && member.IdentityKey == identityKey
	}
	return hasKey(latest) || named != nil && named.MemberSet.Number > latest.Number && hasKey(named.MemberSet) || n.signer.IsConfirmed(latest.Number)
}
