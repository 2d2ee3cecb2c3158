package node

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

// admitFrame implements transport.Config.AdmitFrame. A remote signer needs no filter for replies, because it counts only signed ones.
func (n *node) admitFrame(from transport.PeerID, identityKey [32]byte, frame []byte) bool {
	isDigest := wire.HasBodyType[*wire.HandoverDigest](frame)
	if !isDigest && (n.signer == nil || !wire.IsRecoveryReply(frame) && !wire.HasBodyType[*wire.ReservationRenewal](frame)) {
		return true
	}
	latest := n.getVerifier()
	if isDigest {
		// A digest for a later set could wait in the queue until that set has retired identityKey.
		if message, err := wire.Decode(frame); err != nil || message.Body.(*wire.HandoverDigest).SetNumber > latest.MemberSet.Number {
			return false
		}
	}
	if wire.HasBodyType[*wire.ReservationRenewal](frame) {
		// A handover's certificate can overtake the last renewals of the outgoing set.
		if message, err := wire.Decode(frame); err == nil && uint64(message.Progress.SetNumber)+1 == uint64(latest.MemberSet.Number) {
			return restart.IsReplyKeyValid(n.trust.GetVerifier(message.Progress.SetNumber), nil, protocol.MemberID(from), identityKey)
		}
	}
	return restart.IsReplyKeyValid(latest, n.services.membership.GetNamedSet(), protocol.MemberID(from), identityKey)
}
