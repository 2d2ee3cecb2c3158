package node

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// admitFrame implements transport.Config.AdmitFrame. A remote signer needs no filter, because it counts only signed replies.
func (n *node) admitFrame(from transport.PeerID, identityKey [32]byte, frame []byte) bool {
	return n.signer == nil || !wire.IsRecoveryReply(frame) || restart.IsReplyKeyValid(n.getVerifier(), n.services.membership.GetNamedSet(), protocol.MemberID(from), identityKey)
}
