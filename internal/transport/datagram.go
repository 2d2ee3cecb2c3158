package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"golang.zx2c4.com/wireguard/replay"

	"laketon.example/laketon/internal/wire"
)

// A datagram is a big-endian header (4 bytes sender ID, 4 bytes token, 1 byte kind, 7 bytes counter) and a body sealed
// with AES-128-GCM. The header is the associated data, and its last 12 bytes are the nonce.
const (
	tokenOffset        = 4
	counterOffset      = 8
	datagramHeaderSize = 16
	datagramOverhead   = datagramHeaderSize + 16
	// maxPacketSize is the UDP payload of a packet of IPv6's minimum MTU.
	maxPacketSize   = wire.MaxDatagramSize + datagramOverhead
	counterBitCount = 56

	datagramKeySize = 16
	// exporterLabel derives the dialer's key and then the acceptor's from a link's TLS session (RFC 8446, section 7.5).
	exporterLabel = "EXPORTER-laketon-datagram"
)

type datagramKind uint8

const (
	kindFrame datagramKind = iota
	kindProbe
	kindProbeResponse
)

// datagramSession seals and opens the datagrams of one link. It is safe for concurrent use.
type datagramSession struct {
	sealer, opener cipher.AEAD
	self           PeerID
	// token is the one that the peer has issued to this member.
	token       uint32
	lastCounter atomic.Uint64

	mutex        sync.Mutex
	replayWindow replay.Filter
}

func deriveDatagramSession(state tls.ConnectionState, isDialer bool, self PeerID, token uint32) (*datagramSession, error) {
	keys, err := state.ExportKeyingMaterial(exporterLabel, nil, 2*datagramKeySize)
	if err != nil {
		return nil, err
	}
	sendKey, receiveKey := keys[:datagramKeySize], keys[datagramKeySize:]
	if !isDialer {
		sendKey, receiveKey = receiveKey, sendKey
	}
	return newDatagramSession(sendKey, receiveKey, self, token)
}

func newDatagramSession(sendKey, receiveKey []byte, self PeerID, token uint32) (*datagramSession, error) {
	sealer, sealerErr := newAEAD(sendKey)
	opener, openerErr := newAEAD(receiveKey)
	return &datagramSession{sealer: sealer, opener: opener, self: self, token: token}, errors.Join(sealerErr, openerErr)
}

func newAEAD(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// sealDatagram returns the packet that carries body, in the storage of buffer.
func (s *datagramSession) sealDatagram(buffer []byte, kind datagramKind, body []byte) []byte {
	header := binary.BigEndian.AppendUint32(buffer[:0], s.self)
	header = binary.BigEndian.AppendUint32(header, s.token)
	header = binary.BigEndian.AppendUint64(header, uint64(kind)<<counterBitCount|s.lastCounter.Add(1))
	return s.sealer.Seal(header, header[tokenOffset:], body, header)
}

// openDatagram returns a copy of the body of packet, unless packet is unauthentic or was opened before.
func (s *datagramSession) openDatagram(packet []byte) (kind datagramKind, body []byte, isValid bool) {
	if len(packet) < datagramOverhead {
		return 0, nil, false
	}
	header := packet[:datagramHeaderSize]
	body, err := s.opener.Open(nil, header[tokenOffset:], packet[datagramHeaderSize:], header)
	if err != nil {
		return 0, nil, false
	}
	counter := binary.BigEndian.Uint64(header[counterOffset:]) % (1 << counterBitCount)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return datagramKind(header[counterOffset]), body, s.replayWindow.ValidateCounter(counter, 1<<counterBitCount)
}
