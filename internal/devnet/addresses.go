package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// Addresses are the two endpoints of a node.
type Addresses struct {
	Peer, API string
}

// AssignLoopbackAddresses gives member i the peer port basePort+2i and the API port after it, and checks
// that all of them are free. If basePort is 0, it chooses a free range, which no other such call
// on this machine chooses until this process exits.
func AssignLoopbackAddresses(memberCount, basePort int) ([]Addresses, error) {
	if basePort == 0 {
		return findFreeAddresses(memberCount)
	}
	if maxBasePort := 1<<16 - 2*memberCount; basePort < 0 || basePort > maxBasePort {
		return nil, fmt.Errorf("base port is %d, expected 0 to %d for %d members with two ports each", basePort, maxBasePort, memberCount)
	}
	addresses := make([]Addresses, memberCount)
	for index := range addresses {
		addresses[index] = Addresses{Peer: formatLoopbackAddress(basePort + 2*index), API: formatLoopbackAddress(basePort + 2*index + 1)}
	}
	return addresses, CheckAddressesFree(addresses)
}

// portBlockSize is the number of consecutive ports that one reservation covers.
const portBlockSize = 16

// reservations keeps the sockets of reservePortBlocks open until the process exits.
var reservations struct {
	sync.Mutex
	sockets []net.PacketConn
}

func findFreeAddresses(memberCount int) (addresses []Addresses, err error) {
	// The range ends below Linux's ephemeral ports, which the nodes' own outgoing connections take.
	const minBlock, maxBlock, attemptCount = 10_000 / portBlockSize, 32_768 / portBlockSize, 100
	blockCount := (2*memberCount + portBlockSize - 1) / portBlockSize
	for range attemptCount {
		firstBlock := minBlock + rand.IntN(maxBlock-minBlock-blockCount)
		var sockets []net.PacketConn
		if sockets, err = reservePortBlocks(firstBlock, blockCount); err == nil {
			addresses, err = AssignLoopbackAddresses(memberCount, firstBlock*portBlockSize)
		}
		if err == nil {
			reservations.Lock()
			defer reservations.Unlock()
			reservations.sockets = append(reservations.sockets, sockets...)
			return addresses, nil
		}
		for _, socket := range sockets {
			_ = socket.Close() // nothing was written
		}
	}
	return nil, fmt.Errorf("find %d consecutive free ports: %w", 2*memberCount, err)
}

// reservePortBlocks binds the second UDP port of each block, which no node uses, as a lock between processes. The TCP ports
// alone are no lock: they are free before a node starts and while it is stopped. The caller owns sockets, also after an error.
func reservePortBlocks(firstBlock, blockCount int) (sockets []net.PacketConn, err error) {
	for index := range blockCount {
		socket, err := net.ListenPacket("udp", formatLoopbackAddress((firstBlock+index)*portBlockSize+1))
		if err != nil {
			return sockets, err
		}
		sockets = append(sockets, socket)
	}
	return sockets, nil
}

func formatLoopbackAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

// CheckAddressesFree returns an error unless this process can listen on each of addresses.
func CheckAddressesFree(addresses []Addresses) error {
	defer blockForks()()
	for index, member := range addresses {
		socket, err := net.ListenPacket("udp", member.Peer)
		if err != nil {
			return fmt.Errorf("port of member %d is unavailable: %w", index, err)
		}
		_ = socket.Close() // nothing was written
		for _, address := range []string{member.Peer, member.API} {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("port of member %d is unavailable: %w", index, err)
			}
			if err := listener.Close(); err != nil {
				return err
			}
		}
	}
	return nil
}
