package transport

import (
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	standard "crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"github.com/flynn/noise"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
)

// The handshake is Noise_NNpsk0_25519_AESGCM_SHA256. Its pre-shared key hashes the X25519 secret of the two identity
// keys, so only their holders complete it, and a forged initiation costs no curve operation after the pair's first.
// An initiation can be replayed, so the responder uses a session only after a data packet has arrived on it. No step
// reads a clock. The holder of a member's identity key can impersonate any peer to that member.
const (
	datagramProtocolName = "laketon-datagram/1"
	// maxResponseCount bounds the sessions of one peer that await their first data packet.
	maxResponseCount = 2
	// The payload of each handshake message is the sender's instance ID and the generation.
	handshakePayloadSize = 16
)

var cipherSuite = noise.NewCipherSuite(keyExchange{noise.DH25519}, noise.CipherAESGCM, noise.HashSHA256)

// keyExchange replaces the curve operations of noise.DH25519, each of which also derives a public key and discards it.
type keyExchange struct{ noise.DHFunc }

func (keyExchange) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	publicKey, privateKey, err := x25519.GenerateKey(random)
	if err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: privateKey[:], Public: publicKey[:]}, nil
}

func (keyExchange) DH(privateKey, publicKey []byte) ([]byte, error) {
	return x25519.X25519(privateKey, publicKey)
}

// staticKey is the X25519 form of the local identity key.
type staticKey struct{ scalar []byte }

func newStaticKey(signer crypto.Signer) (*staticKey, error) {
	privateKey, isPrivateKey := signer.(standard.PrivateKey)
	if !isPrivateKey {
		return nil, fmt.Errorf("identity has type %T, expected ed25519.PrivateKey", signer)
	}
	return &staticKey{x25519.EdPrivateKeyToX25519(ed25519.PrivateKey(privateKey))}, nil
}

// session is one handshake with a process of a peer, and the keys that result from it.
type session struct {
	peer                    *datagramPeer
	localIndex, remoteIndex uint32
	address                 netip.AddrPort
	local                   *staticKey
	identityKey             [32]byte
	// handshake is set until an initiation has its response. handshakePacket is kept for retransmission.
	handshake       *noise.HandshakeState
	handshakePacket []byte

	// instanceID identifies the remote process.
	instanceID uint64
	// Both ends send on the session with the highest generation, and among equals on the one that the lower ID initiated.
	generation       uint64
	isLowerInitiator bool
	sealer, opener   cipher.AEAD
	nextSequence     uint64
	window           replayWindow
	fragmented       []*fragmentedFrame
	// process is nil until the session is established.
	process *process
}

func (s *session) isPreferredTo(other *session) bool {
	return s.generation > other.generation || s.generation == other.generation && s.isLowerInitiator
}

func matchAnySession(*session) bool { return true }

// removeSessionsLocked discards the elements of sessions that satisfy isRemoved.
func (d *DatagramNetwork) removeSessionsLocked(sessions *[]*session, isRemoved func(*session) bool) {
	*sessions = slices.DeleteFunc(*sessions, func(candidate *session) bool {
		if !isRemoved(candidate) {
			return false
		}
		delete(d.sessions, candidate.localIndex)
		return true
	})
}

func (d *DatagramNetwork) drawIndexLocked() uint32 {
	for {
		var random [4]byte
		_, _ = rand.Read(random[:]) // It never returns an error.
		if index := binary.BigEndian.Uint32(random[:]); d.sessions[index] == nil {
			return index
		}
	}
}

func (d *DatagramNetwork) getPresharedKeyLocked(peer *datagramPeer, identityKey [32]byte) ([]byte, error) {
	if key := peer.presharedKeys[identityKey]; key != nil {
		return key, nil
	}
	point, isValid := x25519.EdPublicKeyToX25519(identityKey[:])
	if !isValid {
		return nil, fmt.Errorf("identity key %x is not a curve point", identityKey)
	}
	secret, err := x25519.X25519(d.static.scalar, point)
	if err != nil {
		return nil, fmt.Errorf("identity key %x: %w", identityKey, err)
	}
	key := sha256.Sum256(slices.Concat([]byte(datagramProtocolName+"/psk\x00"), d.mesh.config.NetworkID[:], secret))
	if peer.presharedKeys == nil {
		peer.presharedKeys = map[[32]byte][]byte{}
	}
	peer.presharedKeys[identityKey] = key[:]
	return key[:], nil
}

// startHandshakeLocked binds the handshake to the header of its initiation, which names the initiator, and to responder.
func (d *DatagramNetwork) startHandshakeLocked(peer *datagramPeer, identityKey [32]byte, initiation packetHeader, responder PeerID) (*noise.HandshakeState, error) {
	key, err := d.getPresharedKeyLocked(peer, identityKey)
	if err != nil {
		return nil, err
	}
	return noise.NewHandshakeState(noise.Config{
		CipherSuite: cipherSuite, Pattern: noise.HandshakeNN, PresharedKey: key, Initiator: responder == peer.id,
		Prologue: binary.BigEndian.AppendUint32(initiation.appendTo([]byte(datagramProtocolName)), responder),
	})
}

func (d *DatagramNetwork) encodeHandshakePayload(generation uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, d.mesh.instanceID), generation)
}

func (s *session) decodeHandshakePayload(payload []byte) error {
	if len(payload) != handshakePayloadSize {
		return fmt.Errorf("handshake payloadSize=%d, expected %d", len(payload), handshakePayloadSize)
	}
	s.instanceID, s.generation = binary.BigEndian.Uint64(payload), binary.BigEndian.Uint64(payload[8:])
	return nil
}

// setKeys keeps AES-GCM as Noise specifies it, but in a form that takes the nonce without an allocation.
func (s *session) setKeys(outbound, inbound *noise.CipherState) error {
	newAEAD := func(key [32]byte) (cipher.AEAD, error) {
		block, err := aes.NewCipher(key[:])
		if err != nil {
			return nil, err
		}
		return cipher.NewGCM(block)
	}
	var sealerErr, openerErr error
	s.sealer, sealerErr = newAEAD(outbound.UnsafeKey())
	s.opener, openerErr = newAEAD(inbound.UnsafeKey())
	return errors.Join(sealerErr, openerErr)
}

// sendInitiationLocked sends the initiation for identityKey to address, and creates it if it is the first.
func (d *DatagramNetwork) sendInitiationLocked(output *packetBatch, peer *datagramPeer, identityKey [32]byte, address netip.AddrPort) error {
	index := slices.IndexFunc(peer.initiations, func(s *session) bool { return s.identityKey == identityKey })
	if index >= 0 {
		output.appendPacket(peer.initiations[index].handshakePacket, address)
		return nil
	}
	self := d.mesh.config.Self
	added := &session{
		peer: peer, localIndex: d.drawIndexLocked(), remoteIndex: self, local: d.static, identityKey: identityKey, isLowerInitiator: self < peer.id,
	}
	header := packetHeader{kind: kindInitiation, senderIndex: added.localIndex, receiverIndex: self}
	var err error
	if added.handshake, err = d.startHandshakeLocked(peer, identityKey, header, peer.id); err != nil {
		return err
	}
	if added.handshakePacket, _, _, err = added.handshake.WriteMessage(header.appendTo(nil), d.encodeHandshakePayload(peer.generation+1)); err != nil {
		return err
	}
	d.sessions[added.localIndex], peer.initiations = added, append(peer.initiations, added)
	output.appendPacket(added.handshakePacket, address)
	return nil
}

func (d *DatagramNetwork) handleInitiationLocked(output *packetBatch, source netip.AddrPort, header packetHeader, packet []byte) {
	peer := d.peers[header.receiverIndex]
	if peer == nil {
		d.mesh.handshakesRefused.Add(1)
		return
	}
	for _, earlier := range peer.responses {
		// The size comparison keeps this response from amplifying a forged packet.
		if earlier.remoteIndex == header.senderIndex && earlier.address == source && len(packet) == len(earlier.handshakePacket) {
			output.appendPacket(earlier.handshakePacket, source)
			return
		}
	}
	for _, entry := range peer.entries {
		added := &session{
			peer: peer, remoteIndex: header.senderIndex, address: source, local: d.static, identityKey: entry.IdentityKey,
			isLowerInitiator: peer.id < d.mesh.config.Self,
		}
		if d.createResponseLocked(added, header, packet) != nil {
			continue
		}
		if len(peer.responses) == maxResponseCount {
			oldest := peer.responses[0]
			d.removeSessionsLocked(&peer.responses, func(s *session) bool { return s == oldest })
		}
		d.sessions[added.localIndex], peer.responses = added, append(peer.responses, added)
		output.appendPacket(added.handshakePacket, source)
		return
	}
	d.mesh.handshakesRefused.Add(1)
}

func (d *DatagramNetwork) createResponseLocked(added *session, initiation packetHeader, packet []byte) error {
	handshake, err := d.startHandshakeLocked(added.peer, added.identityKey, initiation, d.mesh.config.Self)
	if err != nil {
		return err
	}
	payload, _, _, err := handshake.ReadMessage(nil, packet[packetHeaderSize:])
	if err = errors.Join(err, added.decodeHandshakePayload(payload)); err != nil {
		return err
	}
	if !added.peer.budgets.inboundHandshakes.Allow() {
		return fmt.Errorf("peer=%d exceeded its handshake rate", added.peer.id)
	}
	added.localIndex, added.generation = d.drawIndexLocked(), max(added.generation, added.peer.generation+1)
	header := packetHeader{kind: kindResponse, senderIndex: added.localIndex, receiverIndex: added.remoteIndex}
	response, inbound, outbound, err := handshake.WriteMessage(header.appendTo(nil), d.encodeHandshakePayload(added.generation))
	if err != nil {
		return err
	}
	added.handshakePacket = response
	return added.setKeys(outbound, inbound)
}

func (d *DatagramNetwork) handleResponseLocked(now time.Time, output *packetBatch, source netip.AddrPort, header packetHeader, packet []byte) {
	current := d.sessions[header.receiverIndex]
	if current == nil || current.handshake == nil {
		return
	}
	payload, outbound, inbound, err := current.handshake.ReadMessage(nil, packet[packetHeaderSize:])
	if err != nil || current.decodeHandshakePayload(payload) != nil || current.setKeys(outbound, inbound) != nil {
		// A failed read may have changed the handshake state, so the next attempt starts a new one.
		d.removeSessionsLocked(&current.peer.initiations, func(s *session) bool { return s == current })
		return
	}
	current.remoteIndex, current.address = header.senderIndex, source
	if d.establishSessionLocked(now, output, current) {
		d.sealPacketLocked(now, output, current.process, uint8(laneControl), nil)
	}
}
