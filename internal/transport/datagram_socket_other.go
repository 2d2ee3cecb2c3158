//go:build !linux

package transport

import (
	"errors"
	"net"
	"net/netip"
)

// packetSocket makes one system call per packet outside Linux. It sees no ICMP errors, so a killed peer is found by probes.
type packetSocket struct {
	*net.UDPConn
	receiveBufferSize int
}

type sendVector struct{}

func listenForPackets(address string) (*packetSocket, error) {
	listener, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	s := &packetSocket{UDPConn: listener.(*net.UDPConn)}
	if errors.Join(s.SetReadBuffer(packetBufferSize), s.SetWriteBuffer(packetBufferSize)) == nil {
		s.receiveBufferSize = packetBufferSize
	}
	return s, nil
}

// receivePackets calls handlePacket for each packet until Close.
func (s *packetSocket) receivePackets(handlePacket func(source netip.AddrPort, packet []byte), _ func(quoted []byte)) {
	buffer := make([]byte, maxPacketSize+1)
	for {
		size, source, err := s.ReadFromUDPAddrPort(buffer)
		if err == nil {
			handlePacket(source, buffer[:size])
		} else if errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

// sendPackets returns the number of packets that the kernel accepted.
func (s *packetSocket) sendPackets(batch *packetBatch) (sentCount int) {
	for _, entry := range batch.packets {
		if _, err := s.WriteToUDPAddrPort(batch.data[entry.start:entry.end], entry.destination); err == nil {
			sentCount++
		}
	}
	return sentCount
}
