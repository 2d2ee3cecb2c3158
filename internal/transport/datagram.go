package transport

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/transport/v5/packetio"

	"laketon.example/laketon/internal/wire"
)

// A datagram is a big-endian header (4 bytes sender ID, 4 bytes token) and a DTLS 1.2 record, whose data is a kind and a body.
const (
	tokenOffset          = 4
	datagramHeaderSize   = 8
	dtlsOverhead         = 13 + 8 + 16
	maxPacketSize        = datagramHeaderSize + dtlsOverhead + 1 + wire.MaxDatagramSize
	applicationDataType  = 23
	maxQueuedRecordCount = 512

	// exporterLabel derives the pre-shared key from a link's TLS session (RFC 8446, section 7.5).
	exporterLabel = "EXPORTER-laketon-datagram"
)

type datagramKind uint8

const (
	kindFrame datagramKind = iota
	kindProbe
	kindProbeResponse
)

// datagramSession is the DTLS connection of one link, and the net.PacketConn under it.
type datagramSession struct {
	link       *link
	connection *dtls.Conn
	header     []byte
	isReady    atomic.Bool
	records    *packetio.Buffer
	// latest has the source and the arrival time of the latest record.
	latest atomic.Pointer[receivedPacket]

	// mutex guards sealed, through which WriteTo passes an application record to sealDatagram.
	mutex  sync.Mutex
	sealed []byte
}

func deriveDatagramSession(l *link, state tls.ConnectionState, isDialer bool, token uint32) (*datagramSession, error) {
	key, err := state.ExportKeyingMaterial(exporterLabel, nil, 32)
	if err != nil {
		return nil, err
	}
	s := &datagramSession{link: l, records: packetio.NewBuffer()}
	s.records.SetLimitCount(maxQueuedRecordCount)
	s.header = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, l.mesh.config.Self), token)
	keyOption := dtls.WithPSK(func([]byte) ([]byte, error) { return key, nil })
	suiteOption := dtls.WithCipherSuites(dtls.TLS_PSK_WITH_AES_128_GCM_SHA256)
	if isDialer {
		s.connection, err = dtls.ClientWithOptions(s, s.LocalAddr(), keyOption, suiteOption, dtls.WithPSKIdentityHint([]byte{0}))
	} else {
		s.connection, err = dtls.ServerWithOptions(s, s.LocalAddr(), keyOption, suiteOption, dtls.WithInsecureSkipVerifyHello(true))
	}
	return s, err
}

// runReader completes the DTLS handshake, and delivers datagrams until records is closed.
func (s *datagramSession) runReader() {
	defer func() { _ = s.connection.Close() }()
	if s.connection.HandshakeContext(s.link.mesh.lifetime) != nil {
		return
	}
	s.isReady.Store(true)
	s.link.probePath(false)
	for buffer := make([]byte, maxPacketSize); ; {
		byteCount, err := s.connection.Read(buffer)
		if err != nil {
			return
		}
		if byteCount > 0 {
			s.link.deliverDatagram(datagramKind(buffer[0]), append([]byte{}, buffer[1:byteCount]...), *s.latest.Load())
		}
	}
}

// sealDatagram returns the packet that carries body, in the storage of buffer. isReady must be set.
func (s *datagramSession) sealDatagram(buffer []byte, kind datagramKind, body []byte) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sealed = append(buffer[:0], s.header...)
	_, _ = s.connection.Write(append([]byte{byte(kind)}, body...)) // A failure is a lost packet.
	return s.sealed
}

func (s *datagramSession) pushPacket(packet receivedPacket) {
	s.latest.Store(&receivedPacket{source: packet.source, arrivalTime: packet.arrivalTime})
	_, _ = s.records.Write(packet.data[datagramHeaderSize:], nil) // A failure is a lost packet.
}

func (s *datagramSession) WriteTo(record []byte, _ net.Addr) (int, error) {
	if record[0] == applicationDataType {
		s.sealed = append(s.sealed, record...)
		return len(record), nil
	}
	batch := datagramBatches.Get().(*datagramBatch)
	batch.packets[0], batch.packetCount = append(append(batch.buffers[0][:0], s.header...), record...), 1
	batch.destinations[0] = s.link.findListedAddress(false)
	if latest := s.latest.Load(); latest != nil {
		batch.destinations[0] = latest.source
	}
	(&datagramSender{&s.link.mesh.datagrams.sockets, batch}).flushDatagrams()
	return len(record), nil
}

func (s *datagramSession) ReadFrom(buffer []byte) (int, net.Addr, error) {
	byteCount, _, err := s.records.Read(buffer, nil)
	return byteCount, s.LocalAddr(), err
}

func (s *datagramSession) Close() error                         { return s.records.Close() }
func (s *datagramSession) LocalAddr() net.Addr                  { return s.link.socket.LocalAddr() }
func (s *datagramSession) SetDeadline(deadline time.Time) error { return s.SetReadDeadline(deadline) }
func (s *datagramSession) SetReadDeadline(deadline time.Time) error {
	return s.records.SetReadDeadline(deadline)
}
func (*datagramSession) SetWriteDeadline(time.Time) error { return nil }
