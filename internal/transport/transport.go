// Package transport links the members of a network in a full mesh of TLS 1.3 connections, each pinned to the
// Ed25519 identity keys of both ends. Small voting frames can also travel as UDP datagrams, on the same port number and
// under keys that are exported from the link.
//
// Delivery is best effort. Frames of one lane on one link arrive in order, but frames are dropped while a peer is
// down, when a send queue is full, and when a link closes. Datagrams may be lost or reordered, and arrive at
// most once; the caller retransmits them. A link authenticates its peer and nothing more: the peer
// may be Byzantine, so every size, queue and rate that it can influence is bounded.
package transport

import (
	"context"
	"crypto"
	"log/slog"
	"net"
	"syscall"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/wire"
)

// PeerID is the member ID of a peer.
type PeerID = uint32

// Lane is a traffic class with its own frame size limit and send queue. A lower value has a higher priority.
type Lane uint8

// The lanes, in order of decreasing priority.
const (
	LaneVoting Lane = iota
	LaneSync
	LaneEvidence
	LaneCount
)

// The largest payload of each lane, in bytes. Send drops a larger one, and receiving one closes the link.
const (
	MaxVotingFrameSize   = 64 << 10
	MaxSyncFrameSize     = 4 << 20
	MaxEvidenceFrameSize = 256 << 10
)

// Peer is an identity key that is accepted for a member, and the address at which that member listens.
type Peer struct {
	ID          PeerID
	IdentityKey [32]byte
	// Address is host:port, where host is a name or an IP address.
	Address string
}

// Handler receives the events of a Network. Its methods may call Send, and must not block for long.
type Handler interface {
	// HandleFrame is called concurrently from the goroutines of the links. The callee owns payload.
	// Datagrams arrive on LaneVoting from goroutines that peers share, so a call for that lane must not block.
	HandleFrame(from PeerID, lane Lane, payload []byte)
	// HandleLinkPath precedes the HandleLinkState of each new link, and is repeated when the version, the availability
	// of datagrams or, materially, the round trip changes. It is serialized with HandleLinkState.
	HandleLinkPath(peer PeerID, path wire.Path)
	// HandleLinkState reports the number of distinct live processes linked under the key of peer: 0 (down), 1 or 2.
	// Calls for one peer are serialized. A call repeats processCount if a new link, of the same process or another,
	// has replaced the previous one, on which frames may have been lost.
	HandleLinkState(peer PeerID, processCount int)
}

// Frame is a payload and how to send it.
type Frame struct {
	Lane    Lane
	Payload []byte
	// Delivery can select a datagram only on LaneVoting.
	Delivery wire.Delivery
}

// Network is the interface through which a node reaches its peers. All methods are safe for concurrent use.
type Network interface {
	// Send transmits frame to each peer in to, in that order. It never blocks, and neither modifies nor retains its arguments.
	// It drops the frame for a peer that is unknown, is down or has a full queue, and for the local member.
	Send(to []PeerID, frame Frame)
	// SetPeers replaces the accepted peers, and keeps each link whose key is still listed. One ID may be listed with
	// two keys during a key rotation. Entries for the local member are ignored.
	SetPeers(peers []Peer)
	// SetIdentity sets the Ed25519 key for future handshakes. Each existing link stays until one under the new key
	// replaces it, at a random time within 16 periods if its peer accepts that key.
	SetIdentity(identity crypto.Signer)
	// GetStatistics returns the current counters.
	GetStatistics() Statistics
	// Close closes the listener and every link. No Handler method runs after it returns, so a Handler method must
	// not call it.
	Close() error
}

// Statistics holds the counters of a Network since its creation. Byte counts are of payloads, and a frame counts
// once per link.
type Statistics struct {
	FramesSent     uint64
	BytesSent      uint64
	FramesReceived uint64
	BytesReceived  uint64
	FramesDropped  uint64
	BytesDropped   uint64
	// DialsStarted counts outbound connection attempts.
	DialsStarted uint64
	// HandshakesCompleted counts authenticated connections in either direction.
	HandshakesCompleted uint64
	// HandshakesRefused counts inbound connections that were closed without becoming authenticated.
	HandshakesRefused uint64
	// ReadsThrottled counts the pauses imposed on peers that exceeded their receive budget.
	ReadsThrottled uint64
	// LinkedPeerCount is the current number of peers with at least one link.
	LinkedPeerCount int
	// DatagramsSent and DatagramsReceived count the frames that travelled as datagrams.
	DatagramsSent     uint64
	DatagramsReceived uint64
	// DatagramsRejected counts the datagrams that were read, and were unauthentic, replayed or over budget.
	DatagramsRejected uint64
	// DatagramPeerCount is the current number of linked peers with which datagrams pass in both directions.
	DatagramPeerCount int
	// DatagramBlockedPeerCount is the current number of linked peers that support datagrams and answer no probe.
	DatagramBlockedPeerCount int
}

// Config holds the parameters of NewMesh.
type Config struct {
	Self PeerID
	// Identity is the Ed25519 identity key of Self.
	Identity crypto.Signer
	// NetworkID must be equal at both ends of a link.
	NetworkID [32]byte
	// Listener accepts the connections of peers. The mesh closes it.
	Listener net.Listener
	// MaxAnonymousCount bounds the inbound connections without a verified preamble; the default is 1,024. A member sends
	// its preamble as soon as it connects, so evicting it takes connections from this many addresses within that interval.
	MaxAnonymousCount int
	// Dial opens a connection to peer, whose host is resolved. If nil, the mesh dials peer.Address over TCP.
	Dial func(ctx context.Context, peer Peer) (net.Conn, error)
	// Resolver looks up the hosts of Peers. If nil, the mesh uses net.DefaultResolver.
	Resolver *net.Resolver
	Peers    []Peer
	Handler  Handler
	// AdmitFrame, if set, reports whether Handler gets a frame from a link with identityKey. It is called like HandleFrame, but not for LaneEvidence.
	AdmitFrame func(from PeerID, identityKey [32]byte, payload []byte) bool
	// AnswerQuery, if set, returns the response to a [SendQuery] of an unauthenticated caller. It is called concurrently,
	// at a bounded rate.
	AnswerQuery QueryHandler
	// HandleUpload, if set, reports whether it has taken the body of a [SendUpload]. It is called like AnswerQuery.
	HandleUpload func(body []byte) (isTaken bool)
	// HandleFailedHandshake, if set, is called concurrently when a connection in either direction yields no link. It must not block.
	HandleFailedHandshake func()
	// Logger may be nil.
	Logger *slog.Logger
	// Period is the slot length. The receive budgets are per Period.
	Period time.Duration
	// Admission holds the receive budgets and the offenders, whose links the mesh closes and refuses. ReadClock returns
	// the monotonic time that the other users of Admission pass to it. If they are nil, the mesh creates its own.
	Admission *admission.Controller
	ReadClock func() time.Duration
	// ControlDatagramSocket, if set, is called for each UDP socket before it is bound.
	ControlDatagramSocket func(socket syscall.RawConn) error
	// RedialsPerSecond, if positive, limits the repeated connection attempts to all peers together. It delays a heal, so
	// set it only if many nodes share a host, whose cores their handshakes would saturate. See journal/decisions/peer-links.md.
	RedialsPerSecond int
	// GetDialDelay, if set beside RedialsPerSecond, postpones each attempt until it returns 0. It is called concurrently.
	GetDialDelay func() time.Duration
	// NeedsAllLinks, if set, lifts both while it returns true. It is called concurrently.
	NeedsAllLinks func() bool
}
