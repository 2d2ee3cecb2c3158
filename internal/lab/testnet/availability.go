package testnet

import "laketon.example/laketon/internal/protocol"

// SignAvailability aggregates the storage signatures of batch and digest by the signerCount lowest member indexes.
func (network *Network) SignAvailability(batch uint64, digest protocol.Hash, signerCount int) *protocol.Availability {
	message := protocol.GatewayStorage.BuildMessage(network.Verifier.NetworkID, batch, digest)
	shares := make([]protocol.MemberShare, signerCount)
	for index := range shares {
		shares[index] = protocol.MemberShare{SignerIndex: index, Share: network.Keys[index].SignVote(message)}
	}
	availability, _ := network.Verifier.AggregateAvailability(batch, digest, shares)
	return availability
}
