package runner

import (
	"fmt"
	"net"
	"strconv"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/protocol"
)

// Addresses are a member's endpoints, and where it listens for those who dial them.
type Addresses struct {
	devnet.Addresses
	PeerListen, APIListen string
}

// AssignLoopbackAddresses returns free addresses for a run on one machine. A basePort of 0 chooses the range.
func AssignLoopbackAddresses(memberCount, basePort int) (addresses []Addresses, err error) {
	assigned, err := devnet.AssignLoopbackAddresses(memberCount, basePort)
	for _, pair := range assigned {
		addresses = append(addresses, Addresses{pair, pair.Peer, pair.API})
	}
	return addresses, err
}

// AssignHostAddresses gives member i the peer port basePort+2i on all interfaces of its host, and the next port
// for its API. That is on loopback unless hasRemoteClients is set.
func AssignHostAddresses(memberCount int, hosts []string, basePort int, hasRemoteClients bool) ([]Addresses, error) {
	if maxBasePort := 1<<16 - 2*memberCount; basePort < 1 || basePort > maxBasePort {
		return nil, fmt.Errorf("base port is %d, expected 1 to %d for %d members with two ports each", basePort, maxBasePort, memberCount)
	}
	addresses := make([]Addresses, memberCount)
	for index := range addresses {
		formatAddress := func(host string, offset int) string {
			return net.JoinHostPort(host, strconv.Itoa(basePort+2*index+offset))
		}
		host := hosts[scenario.FindHost(protocol.MemberID(index), len(hosts))]
		peer, api, apiListen := formatAddress(host, 0), formatAddress("127.0.0.1", 1), formatAddress("127.0.0.1", 1)
		if hasRemoteClients {
			api, apiListen = formatAddress(host, 1), formatAddress("", 1)
		}
		if err := protocol.ValidateAddress(peer); err != nil {
			return nil, err
		}
		addresses[index] = Addresses{devnet.Addresses{Peer: peer, API: api}, formatAddress("", 0), apiListen}
	}
	return addresses, nil
}

// AssignRoutedAddresses returns the addresses for a run in which member i is host i of a router.
func AssignRoutedAddresses(memberCount int) (addresses []Addresses) {
	const peerPort, apiPort = ":7000", ":7001"
	for host := range memberCount {
		addresses = append(addresses, Addresses{devnet.Addresses{Peer: wan.GetPeerAddress(host) + peerPort, API: wan.GetClientAddress(host) + apiPort}, peerPort, apiPort})
	}
	return addresses
}

// splitAddress returns the parts of a valid address.
func splitAddress(address string) (host string, port int) {
	host, portText, _ := net.SplitHostPort(address)
	port, _ = strconv.Atoi(portText)
	return host, port
}
