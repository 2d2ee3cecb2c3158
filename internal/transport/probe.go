package transport

import (
	"encoding/binary"
	"net"
	"net/netip"
	"strconv"
	"time"

	"laketon.example/laketon/internal/wire"
)

// The body of a probe is a challenge and the time of sending, in Unix nanoseconds. The response returns both, with the
// time advanced by how long the responder held the probe. So neither end's scheduling delay counts as round trip.
const probeSize = len(challenge{}) + 8

// paddedProbeSize is that of a probe or response that is padded with zeros, so that a path which drops large datagrams counts as blocked.
const paddedProbeSize = wire.MaxDatagramSize

func encodeProbe(sent challenge, sentAt time.Time, size int) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, size), sent[:]...), uint64(sentAt.UnixNano()))[:size]
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// findListedAddress returns the UDP address that corresponds to the peer's entry. An acceptor does not resolve a name,
// and takes the host that the connection came from.
func (l *link) findListedAddress(isDialer bool) netip.AddrPort {
	remote, _ := netip.ParseAddrPort(l.socket.RemoteAddr().String()) // An invalid address is never probed.
	entry, isListed := l.peer.findEntry(l.identityKey)
	if isDialer || !isListed {
		return unmapAddress(remote)
	}
	if literal, err := netip.ParseAddrPort(entry.Address); err == nil {
		return unmapAddress(literal)
	}
	_, portText, _ := net.SplitHostPort(entry.Address)
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(remote.Addr().Unmap(), uint16(port))
}

// probePath sends the probes that are due, and reports whether none will be while the link stays idle.
func (l *link) probePath(isInUse bool) (isSettled bool) {
	probes, isSettled := l.path.advanceState(time.Now(), isInUse)
	l.sendProbes(probes)
	if l.path.startStreamProbe(time.Now()) {
		l.sendFrame(LaneVoting, probeRequest)
	}
	return isSettled
}

func (l *link) sendProbes(probes []candidate) {
	for _, probe := range probes {
		size := probeSize
		if probe.isPadded {
			size = paddedProbeSize
		}
		l.sendDatagram(probe.address, kindProbe, encodeProbe(probe.challenge, time.Now(), size))
	}
}

func (l *link) sendDatagram(destination netip.AddrPort, kind datagramKind, body []byte) {
	sender := datagramSender{sockets: &l.mesh.datagrams.sockets}
	sender.addDatagram(l.session, destination, kind, body)
	sender.flushDatagrams()
}

// receiveProbe handles an authentic datagram that is not a frame, and reports whether it was well formed.
func (l *link) receiveProbe(kind datagramKind, body []byte, packet receivedPacket) bool {
	if len(body) != probeSize && len(body) != paddedProbeSize || kind > kindProbeResponse {
		return false
	}
	received := challenge(body)
	sentAt := time.Unix(0, int64(binary.BigEndian.Uint64(body[len(received):])))
	if kind == kindProbeResponse {
		if len(body) == paddedProbeSize {
			l.path.confirmPadding(received)
		}
		l.path.handleResponse(time.Now(), received, packet.arrivalTime.Sub(sentAt))
	}
	// A response lets the peer send frames, so the link is reported first.
	l.mesh.reportLinkState(l.peer)
	if kind == kindProbe {
		// The source is not validated, but the response is no larger than the probe.
		l.sendDatagram(packet.source, kindProbeResponse, encodeProbe(received, sentAt.Add(time.Since(packet.arrivalTime)), len(body)))
		l.sendProbes(l.path.handleProbe(time.Now(), packet.source))
	}
	return true
}
