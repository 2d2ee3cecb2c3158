package wan

import "math/rand/v2"

// Filter describes the packets that one socket drops on arrival. The zero value drops none.
type Filter struct {
	IsDroppingAll bool
	// BlockedSenders applies to a UDP socket. It lists values of the first four bytes of a datagram, which name its sender.
	BlockedSenders []uint32
	// Bursts drops a packet while the uplink of its sender or the downlink of this host is down.
	// It needs root, and the same wall clock on all machines.
	Bursts Bursts
	// Ports tells the hosts of Bursts apart.
	Ports PortClass
}

// PortClass identifies a host by the source ports of its packets: all are equal to Port modulo Modulus.
type PortClass struct{ Port, Modulus int }

// The source ports of dialed connections lie below the kernel's ephemeral ports.
const minDialPort, maxDialPort = 1 << 14, 1 << 15

func (class PortClass) getHostKey() int { return class.Port % class.Modulus }

// DrawPort returns a random source port of the class for a TCP connection. Modulus must be at most 8,192.
func (class PortClass) DrawPort() int {
	first := (minDialPort+class.Modulus-1)/class.Modulus*class.Modulus + class.getHostKey()
	return first + class.Modulus*rand.N((maxDialPort-1-first)/class.Modulus+1)
}
