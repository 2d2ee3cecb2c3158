package restart

import (
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Two processes with one key do not link to each other, so a peer that is linked to both relays a probe from
// one and the signed answer from the other. The peer is not trusted: only this member's key can answer a fresh probe.

// ProbeDelay is how long a process signs nothing, so that a second one is found even if rounds pass the horizon at once.
const ProbeDelay = 500 * time.Millisecond

// MustHalt reports whether other answers the probe of the process own, and has precedence over it:
// a voting process before a recovering one, then a recovering one with a marker, as after a pause, and then the lower process id.
func MustHalt(own, other wire.ProbeAnswer) bool {
	switch {
	case other.Nonce != own.Nonce || other.ProcessID == own.ProcessID:
		return false
	case own.IsVoting != other.IsVoting:
		return other.IsVoting
	case !own.IsVoting && own.HasMarker != other.HasMarker:
		return other.HasMarker
	default:
		return other.ProcessID < own.ProcessID
	}
}

// VerifyProbeReply reports whether reply is signed with the key that member has in the set of verifier.
func VerifyProbeReply(verifier *protocol.Verifier, member protocol.MemberID, reply *wire.ProbeReply) bool {
	index, isMember := verifier.MemberSet.FindIndex(member)
	return isMember && verifier.VerifyIdentitySignature(index, protocol.DomainProbe.BuildMessage(&verifier.NetworkID, &reply.Answer), reply.Signature)
}
