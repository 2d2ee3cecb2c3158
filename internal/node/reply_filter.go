package node

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// admitFrame implements transport.Config.AdmitFrame. A remote signer needs no filter for replies, because it counts only signed ones.
func (n *node) admitFrame(from transport.PeerID, identityKey [32]byte, frame []byte) bool {
	needsCurrentKey := n.signer != nil && wire.IsRecoveryReply(frame) || wire.HasBodyType[*wire.HandoverDigest](frame)
	return !needsCurrentKey || restart.IsReplyKeyValid(n.getVerifier(), n.services.membership.GetNamedSet(), protocol.MemberID(from), identityKey)
}
