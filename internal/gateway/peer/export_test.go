package peer

import (
	"context"
	"net"

	"laketon.example/laketon/internal/protocol"
)

func (network *Network) SetTrust(trust *protocol.TrustStore) { network.directory.trust = trust }

func (network *Network) SetDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	network.options.DialContext = dial
}

// OpenConnection completes a handshake with any member at address, and sends no request.
func (network *Network) OpenConnection(ctx context.Context, address string) (net.Conn, error) {
	return network.newTransport(nil, func(*connection) {}).DialContext(ctx, "tcp", address)
}

// ExhaustGossipRate makes the network ignore the lists of sender for the rest of a test.
func (network *Network) ExhaustGossipRate(sender protocol.MemberID) {
	network.getLink(sender).gossipRate.SetBurst(0)
}
