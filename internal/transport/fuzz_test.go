package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// bufferConnection reads what was written to it.
type bufferConnection struct {
	net.Conn
	buffer *bytes.Buffer
}

func (c bufferConnection) Read(data []byte) (int, error)  { return c.buffer.Read(data) }
func (bufferConnection) RemoteAddr() net.Addr             { return new(net.TCPAddr) }
func (c bufferConnection) Write(data []byte) (int, error) { return c.buffer.Write(data) }
func (bufferConnection) SetDeadline(time.Time) error      { return nil }

// FuzzPreamble checks that only a member's own preamble admits a connection to TLS.
func FuzzPreamble(f *testing.F) {
	configs := createConfigs(f, 2)
	configs[0].Dial, configs[1].Dial = dialUnreachable, dialUnreachable
	configs[0].AnswerQuery = func(_ string, request []byte) []byte { return request }
	configs[0].HandleUpload = func([]byte) bool { return true }
	f.Add(append(append(buildQueryPrefix(configs[0].NetworkID), uploadMarker, 0, 0, 0, 1), make([]byte, preambleSize)...))
	acceptor, dialer := startNode(f, configs[0]), startNode(f, configs[1])
	var signed bytes.Buffer
	require.NoError(f, dialer.writePreamble(bufferConnection{buffer: &signed}, dialer.identity.Load(), 0))
	f.Add(signed.Bytes())
	f.Add([]byte{})
	f.Add(slices.Concat(buildQueryPrefix(configs[0].NetworkID), []byte{queryRequestMaxSize}, make([]byte, queryRequestMaxSize)))
	f.Fuzz(func(t *testing.T, input []byte) {
		peer, err := acceptor.readPreamble(bufferConnection{buffer: bytes.NewBuffer(slices.Clone(input))})
		require.Equal(t, bytes.HasPrefix(input, signed.Bytes()), err == nil)
		require.Equal(t, err == nil, peer != nil)
		require.Equal(t, len(input) == 0, errors.Is(err, errReachabilityTest))
		require.Equal(t, 0 < len(input) && len(input) < preambleSize, errors.Is(err, io.ErrUnexpectedEOF))
	})
}

// FuzzReceiveProbe checks that no authentic probe or response moves a path, or takes its round trip out of range.
func FuzzReceiveProbe(f *testing.F) {
	l := startDatagramNodes(f, createConfigs(f, 2))[0].getLinks(1)[0]
	// Responses go to this socket, so that the peer sees no flood.
	sink, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(f, err)
	f.Cleanup(func() { _ = sink.Close() })
	source := unmapAddress(sink.LocalAddr().(*net.UDPAddr).AddrPort())
	f.Add(uint8(kindProbe), false, encodeProbe(challenge{1}, time.Unix(1, 0), probeSize))
	f.Add(uint8(kindProbeResponse), true, encodeProbe(challenge{}, time.Unix(1<<33, 0), paddedProbeSize))
	f.Fuzz(func(t *testing.T, kind uint8, hasChallenge bool, body []byte) {
		if body = slices.Clone(body); hasChallenge {
			l.path.mutex.Lock()
			copy(body, l.path.listed.challenge[:])
			l.path.mutex.Unlock()
		}
		if datagramKind(kind) != kindFrame && l.receiveProbe(datagramKind(kind), body, receivedPacket{source: source, arrivalTime: time.Now()}) {
			require.Contains(t, []int{probeSize, paddedProbeSize}, len(body))
		}
		roundTrip, _ := l.path.getMeasurements()
		require.True(t, 0 <= roundTrip && roundTrip <= maxRoundTrip, "roundTrip=%s", roundTrip)
		require.NotEqual(t, &source, l.path.destination.Load())
	})
}
