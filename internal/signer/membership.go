//go:build cgo

package signer

import "laketon.example/laketon/internal/protocol"

// SignRotation returns the request that replaces the online keys of member with keys.
func (owner *OwnerKey) SignRotation(networkID protocol.Hash, member *protocol.Member, keySequence uint32, keys *OnlineKeys) *protocol.Rotation {
	rotation := &protocol.Rotation{NetworkID: networkID, Member: member.ID, Record: owner.SignMemberRecord(member.Name, keySequence, keys)}
	message := rotation.BuildMessage()
	rotation.OwnerSignature, rotation.IdentitySignature, rotation.TicketProof = owner.SignMessage(message), keys.SignIdentity(message), keys.ProveTicket(message)
	return rotation
}

// SignReadiness returns the identity key's signature of statement.
func (keys *OnlineKeys) SignReadiness(networkID protocol.Hash, statement protocol.Readiness) protocol.Signature {
	return keys.SignIdentity(statement.BuildMessage(networkID))
}
