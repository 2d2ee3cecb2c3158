package transport

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"
)

// A connection becomes a link in three steps:
//
//  1. The dialer sends a plaintext preamble: its ID and a signature over the network ID and both member IDs. This is
//     admission control, not authentication. It keeps non-members out of TLS, and charges the handshake to a member.
//  2. TLS 1.3 authenticates both identity keys, and the network ID and the version through ALPN.
//  3. The end with the higher ID sends its hello. The other end, the sequencer, adds the link and replies.
const (
	preambleDomain = "laketon-link/1/preamble\x00"
	preambleSize   = 4 + ed25519.SignatureSize
	// handshakeTimeout is long, so that a paused or overloaded peer completes the attempt instead of causing more.
	handshakeTimeout = 20 * time.Second
	// maxHandshakeSize is about three times what a peer sends in its TLS handshake.
	maxHandshakeSize = 6 << 10

	alertAccessDenied          tls.AlertError = 49
	alertNoApplicationProtocol tls.AlertError = 120
	// deniedRedialInterval can be long, because a peer dials by itself when its penalty for this member ends, or when it starts another release.
	deniedRedialInterval = 2 * time.Minute
)

// errReachabilityTest ends a connection on which nothing was sent, as from a load balancer or a peer's link monitor.
var errReachabilityTest = errors.New("connection is a reachability test")

// accessDeniedRecord is a fatal TLS alert (RFC 8446, section 6). It answers an expelled peer, and one of another protocol.
var accessDeniedRecord = []byte{21, 3, 3, 0, 2, 2, byte(alertAccessDenied)}

func isAccessDenied(err error) bool {
	// Outside QUIC, crypto/tls reports an alert in an unexported type.
	operationErr, isOperationErr := errors.AsType[*net.OpError](err)
	return isOperationErr && (operationErr.Err.Error() == alertAccessDenied.Error() || operationErr.Err.Error() == alertNoApplicationProtocol.Error())
}

// checkOfferedProtocols denies access to a peer of another protocol, so that it does not redial every second until it switches.
func (i *identity) checkOfferedProtocols(offer *tls.ClientHelloInfo) (*tls.Config, error) {
	if slices.Contains(offer.SupportedProtos, i.tlsConfig.NextProtos[0]) {
		return nil, nil
	}
	_, err := offer.Conn.Write(accessDeniedRecord)
	return nil, errors.Join(fmt.Errorf("the peer offers the protocols %q", offer.SupportedProtos), err)
}

// hello is the first message of each end inside TLS, as two big-endian integers. The
// token for the receiver's datagrams follows.
type hello struct {
	// InstanceID is random and identifies the sending process.
	InstanceID uint64
	// Sequence is assigned by the sequencer. Of two links between the same processes, both keep the higher one.
	Sequence uint64
}

func encodePreambleMessage(networkID [32]byte, from, to PeerID) []byte {
	message := append([]byte(preambleDomain), networkID[:]...)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(message, from), to)
}

// SignPreamble returns the signature with which member from dials member to.
func SignPreamble(signer crypto.Signer, networkID [32]byte, from, to PeerID) ([]byte, error) {
	if restricted, isRestricted := signer.(RestrictedSigner); isRestricted {
		return restricted.SignPreamble(from, to)
	}
	return signer.Sign(rand.Reader, encodePreambleMessage(networkID, from, to), crypto.Hash(0))
}

func (m *Mesh) writePreamble(connection net.Conn, local *identity, to PeerID) error {
	signature, err := SignPreamble(local.signer, m.config.NetworkID, m.config.Self, to)
	if err != nil {
		return fmt.Errorf("sign preamble: %w", err)
	}
	_, err = connection.Write(append(binary.BigEndian.AppendUint32(nil, m.config.Self), signature...))
	return err
}

// readPreamble returns the peer whose key signed the preamble of connection, or answers a query and returns errQuery.
func (m *Mesh) readPreamble(connection net.Conn) (*peerState, error) {
	var preamble [preambleSize]byte
	if byteCount, err := io.ReadFull(connection, preamble[:]); byteCount == 0 && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)) {
		return nil, errReachabilityTest
	} else if err != nil {
		return nil, fmt.Errorf("read preamble: %w", err)
	}
	from := binary.BigEndian.Uint32(preamble[:])
	if from == querySender {
		return nil, m.queries.answerQuery(connection, preamble[4:])
	}
	peer := (*m.peers.Load())[from]
	if peer != nil {
		if m.enforceExpulsion(m.config.ReadClock(), peer) {
			_, _ = connection.Write(accessDeniedRecord) // Without it, the peer only redials sooner.
			return nil, errExpelled
		}
		if verified := peer.verifiedPreamble.Load(); verified != nil && subtle.ConstantTimeCompare(verified[:], preamble[:]) == 1 {
			return peer, nil
		}
	}
	message := encodePreambleMessage(m.config.NetworkID, from, m.config.Self)
	if peer == nil || !slices.ContainsFunc(peer.entries.load(), func(entry Peer) bool {
		return ed25519.Verify(entry.IdentityKey[:], message, preamble[4:])
	}) {
		return nil, fmt.Errorf("preamble is not signed for this member and network by a key of peer=%d", from)
	}
	peer.verifiedPreamble.Store(&preamble)
	return peer, nil
}

// establishLink runs the rest of the handshake on linkSocket and adds the link. The caller closes linkSocket on error.
func (m *Mesh) establishLink(linkSocket *socket, peer *peerState, isDialer bool) error {
	connection, startTime := linkSocket.Conn, time.Now()
	defer context.AfterFunc(m.lifetime, func() { _ = connection.Close() })()
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	local := m.identity.Load()
	l := &link{mesh: m, peer: peer, local: local, socket: linkSocket, closed: make(chan struct{})}
	limiter := &HandshakeLimiter{Conn: linkSocket, MaxSize: maxHandshakeSize}
	if config := local.configureTLS(peer, &l.identityKey); isDialer {
		if err := m.writePreamble(connection, local, peer.id); err != nil {
			return err
		}
		l.connection = tls.Client(limiter, config)
	} else {
		config.GetConfigForClient = local.checkOfferedProtocols
		l.connection = tls.Server(limiter, config)
	}
	err := l.connection.Handshake()
	limiter.IsComplete = true
	state := l.connection.ConnectionState()
	if isAccessDenied(err) {
		peer.deniedUntil.Store(int64(m.config.ReadClock() + addJitter(deniedRedialInterval)))
	} else if isDialer && state.CipherSuite != 0 { // A connection that ends before the key exchange costs little.
		now := m.config.ReadClock()
		peer.nextDialAt.Store(int64(now + m.config.Admission.ChargeDial(now, peer.getMemberID())))
	}
	if err != nil {
		return fmt.Errorf("TLS handshake with peer=%d for protocol=%s: %w", peer.id, formatProtocolName(m.config.NetworkID), err)
	}
	if !m.isSequencerFor(peer) {
		if err := l.writeHello(); err != nil {
			return err
		}
	}
	if err := binary.Read(l.connection, binary.BigEndian, &l.hello); err != nil {
		return fmt.Errorf("read hello: %w", err)
	}
	var token uint32
	if err := binary.Read(l.connection, binary.BigEndian, &token); err != nil {
		return fmt.Errorf("read datagram token: %w", err)
	}
	if l.session, err = deriveDatagramSession(state, isDialer, m.config.Self, token); err != nil {
		return fmt.Errorf("derive datagram keys: %w", err)
	}
	l.path = newPathState(l.findListedAddress(isDialer), linkSocket.readTCPState().minRoundTrip, time.Since(startTime))
	l.path.paddingInterval = max(confirmationLifetime, time.Duration(len(*m.peers.Load()))*paddingIntervalPerPeer)
	if err := connection.SetDeadline(time.Time{}); err != nil {
		return err
	}
	linkSocket.enableLinkMode(l.chargeRead)
	return m.addLink(l)
}

func (m *Mesh) isSequencerFor(peer *peerState) bool { return m.config.Self < peer.id }

func (l *link) writeHello() error {
	encoded := binary.BigEndian.AppendUint64(nil, l.mesh.instanceID)
	encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, l.Sequence), l.peer.token)
	_, err := l.connection.Write(encoded)
	return err
}
