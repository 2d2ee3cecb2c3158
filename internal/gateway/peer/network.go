// Package peer connects gateways by HTTP/2 over mutual TLS 1.3.
//
// A gateway has a TLS key of its own, because the member's identity key would open voting links. Its certificate
// carries the [Record] in which the member vouches for that key, so a handshake needs no earlier contact.
package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
)

const (
	protocolName     = "laketon-gateway/1"
	handshakeTimeout = 10 * time.Second
	maxHandshakeSize = 16 << 10
)

// Route is a method and a path under /peer/, to which a request appends its batch.
type Route struct{ method, name string }

// The routes. Bodies are in the canonical binary encoding.
var (
	// PutRun sends a run to the leader, which answers once it has included or refused it.
	PutRun = Route{http.MethodPut, "runs"}
	// PutShard sends an erasure.DescribedShard to its storer, which answers with its signature.
	PutShard = Route{http.MethodPut, "shards"}
	GetShard = Route{http.MethodGet, "shards"}
	// GetContent returns the content of an open batch from a relay.
	GetContent = Route{http.MethodGet, "contents"}
	// GetBatch returns a record, as stream.DecodeRecord reads it.
	GetBatch = Route{http.MethodGet, "batches"}
	// GetState returns a stream.SealedState.
	GetState = Route{http.MethodGet, "states"}
	// GetCertificate returns a protocol.LeaderCertificate from the peer's store or node.
	GetCertificate = Route{http.MethodGet, "certificates"}
	// GetProof sends the index of an entry as a u32, and returns its entry.Proof to a former member.
	GetProof = Route{http.MethodGet, "proofs"}
	// postRecords sends records, and returns those that the sender lacks. For an empty list it returns those of the sender's member.
	postRecords = Route{http.MethodPost, "records"}
)

// Options configures a [Network].
type Options struct {
	// Trust starts at the genesis.
	Trust  *protocol.TrustStore
	Member protocol.MemberID
	// BootstrapAddresses are those of any gateways. They are not trusted.
	BootstrapAddresses              []string
	GetAppliedBatch, GetLatestBatch func() uint64
	// GetRequestTimeout returns how long a handler may wait, or read a body.
	GetRequestTimeout func() time.Duration
	// WriteRecords replaces the stored records durably. Unless it is nil, the caller must run StoreRecords.
	WriteRecords func(encoded []byte) error
	// DialContext is nil for TCP.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// WrapHandler is nil, except to test a faulty gateway.
	WrapHandler func(Route, Handler) Handler
	Logger      *slog.Logger
}

// credential is what a gateway presents in a handshake.
type credential struct {
	record      Record
	certificate tls.Certificate
}

// Network is one gateway's server and client. It is safe for concurrent use after the calls of SetHandler and the first of SetRecord.
type Network struct {
	options   Options
	directory *directory
	handlers  map[Route]Handler
	// channelHandlers is keyed by ALPN protocol name.
	channelHandlers map[string]ChannelHandler
	credential      atomic.Pointer[credential]
	// settledBatch is the last argument of SetSettledBatch.
	settledBatch        atomic.Uint64
	acceptsEmptyAnswers atomic.Bool
	// writtenVersion is the directory's version at the last call of WriteRecords that has returned.
	writtenVersion channels.Watermark

	mutex sync.Mutex
	links map[protocol.MemberID]*link
}

// NewNetwork returns a network without handlers.
func NewNetwork(options Options) *Network {
	if options.DialContext == nil {
		options.DialContext = (&net.Dialer{Timeout: handshakeTimeout}).DialContext
	}
	network := &Network{
		options: options, handlers: map[Route]Handler{}, channelHandlers: map[string]ChannelHandler{}, links: map[protocol.MemberID]*link{},
		directory: &directory{
			trust: options.Trust, getAppliedBatch: options.GetAppliedBatch, getLatestBatch: options.GetLatestBatch,
			changed: make(chan struct{}, 1), records: map[protocol.MemberID]memberRecords{},
		},
	}
	network.SetHandler(postRecords, network.handleRecords)
	return network
}

// SetHandler makes handler serve route.
func (network *Network) SetHandler(route Route, handler Handler) {
	if network.options.WrapHandler != nil {
		handler = network.options.WrapHandler(route, handler)
	}
	network.handlers[route] = handler
}

// SetRecord presents record, the member's own, with its TLS key in later handshakes, and makes RunGossip repeat those.
func (network *Network) SetRecord(record Record, key ed25519.PrivateKey) error {
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: hex.EncodeToString(codec.Encode(&record))}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{}, key.Public(), key)
	if err != nil {
		return err
	}
	network.credential.Store(&credential{record, tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}})
	network.CloseConnections()
	return network.directory.addRecord(record)
}

// connection is an authenticated TLS connection.
type connection struct {
	net.Conn
	raw    net.Conn
	record Record
	// ownKey is the TLS key that this gateway has presented.
	ownKey protocol.PublicKey
	// handleClose runs at the first call of Close.
	handleClose func()
	closeOnce   sync.Once
	// unansweredSince is when the first request after the last input began, or nil.
	unansweredSince atomic.Pointer[time.Time]
	// lastRequestAt is the Unix time in nanoseconds of the last inbound request other than an exchange of records, or 0.
	lastRequestAt atomic.Int64
}

// Read implements [net.Conn].
func (connection *connection) Read(buffer []byte) (int, error) {
	defer connection.unansweredSince.Store(nil)
	return connection.Conn.Read(buffer)
}

// newHTTP2Settings returns the settings of both ends. To net/http the connections are unencrypted, because they are already inside TLS.
// With HTTP/1.1, each delayed answer would cost another connection and handshake, so that overload would sustain itself.
func newHTTP2Settings() (*http.Protocols, *http.HTTP2Config) {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return protocols, &http.HTTP2Config{
		MaxConcurrentStreams: maxStreamCount, StrictMaxConcurrentRequests: true, WriteByteTimeout: writeTimeout,
		MaxReadFrameSize: maxFrameSize, MaxReceiveBufferPerConnection: receiveWindowSize, MaxReceiveBufferPerStream: receiveWindowSize,
	}
}

// Close implements [net.Conn].
func (connection *connection) Close() error {
	connection.closeOnce.Do(connection.handleClose)
	return connection.Conn.Close()
}

// performHandshake authenticates raw, or closes it. newTLSConnection is tls.Client or tls.Server.
// protocolNames are for ALPN. checkPeer receives the record of a certificate that has passed verifyCertificate.
func (network *Network) performHandshake(
	ctx context.Context, raw net.Conn, newTLSConnection func(net.Conn, *tls.Config) *tls.Conn,
	protocolNames []string, checkPeer func(*Record) error,
) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	limitUnsentSize(raw)
	own := network.credential.Load()
	authenticated, limiter := &connection{raw: raw, ownKey: own.record.TLSKey, handleClose: func() {}}, &transport.HandshakeLimiter{Conn: raw, MaxSize: maxHandshakeSize}
	secured := newTLSConnection(limiter, &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: protocolNames, Certificates: []tls.Certificate{own.certificate},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
		// VerifyConnection replaces the verification of a chain of authorities, on both sides.
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := network.verifyCertificate(state.PeerCertificates[0], &authenticated.record); err != nil {
				return err
			}
			return checkPeer(&authenticated.record)
		},
	})
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, fmt.Errorf("handshake with %s: %w", raw.RemoteAddr(), err)
	}
	authenticated.Conn, limiter.IsComplete = secured, true
	return authenticated, nil
}

// verifyCertificate decodes the record of certificate into record, and returns nil if that authorizes the certificate's key.
// It also admits a gateway whose only defect is that it is superseded, unless its identity key is retired. Each of its requests is then refused with the newer record.
func (network *Network) verifyCertificate(certificate *x509.Certificate, record *Record) error {
	encoded, err := hex.DecodeString(certificate.Subject.CommonName)
	if err != nil || codec.Decode(encoded, record) != nil || !ed25519.PublicKey(record.TLSKey[:]).Equal(certificate.PublicKey) {
		return errors.New("certificate has no gateway record for its key")
	}
	if err := network.directory.addRecord(*record); err != nil {
		return err
	}
	if err := network.directory.authorizeKey(record.Member, record.TLSKey); !errors.As(err, new(*supersededError)) {
		return err
	}
	resolved, verifier, err := network.directory.resolveRecord(*record)
	if err != nil {
		return err
	} else if network.directory.hasRetiredKey(resolved) {
		return fmt.Errorf("%w: member=%d", errRetiredKey, record.Member)
	}
	return record.VerifySignature(verifier)
}
