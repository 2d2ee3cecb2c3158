package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// The limits for each peer.
const (
	// maxInboundCount leaves room for a secondary gateway, an exchange of records and a connection that the peer has abandoned.
	maxInboundCount      = 4
	maxStreamCount       = 32
	maxFrameSize         = 32 << 10
	receiveWindowSize    = 2 << 20
	maxRequestsPerSecond = 500
	silenceTimeout       = 4 * time.Second
	maxHeaderSize        = 4 << 10
	maxGossipBurst       = 32
	maxRefusalSize       = 400
)

// ErrUnreachable reports a call for which there is no connection.
var ErrUnreachable = errors.New("gateway is unreachable")

// ErrLateRun is the refusal of a run after the end of the leader's collection.
var ErrLateRun = errors.New("run arrived after the leader had built the batch")

// PrunedError is the refusal of a batch before FirstBatch, the first that the peer claims to retain.
type PrunedError struct{ FirstBatch uint64 }

func (pruned *PrunedError) Error() string {
	return fmt.Sprintf("batch is pruned: first_batch=%d", pruned.FirstBatch)
}

// link is the state that the network keeps for one other member.
type link struct {
	transport               *http.Transport
	outbound                atomic.Pointer[connection]
	isConnecting            atomic.Bool
	requestRate, gossipRate *rate.Limiter
	// inbound is in the order of arrival. The network's mutex guards it.
	inbound []*connection
}

func (network *Network) getLink(member protocol.MemberID) *link {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if network.links[member] == nil {
		added := &link{requestRate: rate.NewLimiter(maxRequestsPerSecond, maxRequestsPerSecond), gossipRate: rate.NewLimiter(1, maxGossipBurst)}
		added.transport = network.newTransport(func(dialed *connection) error {
			if dialed.record.Member != member {
				return fmt.Errorf("gateway at %s has member=%d, expected %d", dialed.RemoteAddr(), dialed.record.Member, member)
			}
			dialed.handleClose = func() { added.outbound.CompareAndSwap(dialed, nil) }
			if previous := added.outbound.Swap(dialed); previous != nil {
				_ = previous.raw.Close()
			}
			return nil
		})
		network.links[member] = added
	}
	return network.links[member]
}

// newTransport returns a pool of connections to authorized gateways, each of which has passed admitConnection.
func (network *Network) newTransport(admitConnection func(*connection) error) *http.Transport {
	protocols, settings := newHTTP2Settings()
	return &http.Transport{
		Protocols: protocols, HTTP2: settings, MaxConnsPerHost: 1, MaxResponseHeaderBytes: maxHeaderSize, DisableCompression: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			raw, err := network.options.DialContext(ctx, "tcp", address)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
			}
			dialed, err := network.performHandshake(ctx, raw, tls.Client)
			if err != nil {
				return nil, err
			}
			if err = network.directory.authorizeKey(dialed.record.Member, dialed.record.TLSKey); err == nil {
				err = admitConnection(dialed)
			}
			if err != nil {
				return nil, errors.Join(err, dialed.Close())
			}
			return dialed, nil
		},
	}
}

// CallMember sends a request to the gateway of member, which may be this one, and returns an answer of at most maxAnswerSize bytes.
func (network *Network) CallMember(ctx context.Context, member protocol.MemberID, route Route, batch uint64, body []byte, maxAnswerSize int) ([]byte, error) {
	if member == network.options.Member {
		return network.handlers[route](ctx, &Request{Sender: member, Batch: batch, BodySize: len(body), body: bytes.NewReader(body)})
	}
	record, link := network.directory.findRecord(recordKey{member: member}), network.getLink(member)
	if record == nil {
		return nil, fmt.Errorf("%w: member=%d has no known record", ErrUnreachable, member)
	}
	if outbound := link.outbound.Load(); outbound != nil && network.directory.authorizeKey(member, outbound.record.TLSKey) != nil {
		_ = outbound.raw.Close()
	} else if outbound != nil {
		outbound.unansweredSince.CompareAndSwap(nil, new(time.Now()))
		defer outbound.closeIfSilent()
	}
	return network.callAddress(ctx, link.transport, record.Address, route, batch, body, maxAnswerSize)
}

// closeIfSilent closes a connection on which nothing has arrived for silenceTimeout after a request.
// After a partition or a power loss, a new connection succeeds long before TCP's next retransmission.
func (connection *connection) closeIfSilent() {
	if since := connection.unansweredSince.Load(); since != nil && time.Since(*since) >= silenceTimeout {
		_ = connection.raw.Close()
	}
}

func (network *Network) callAddress(ctx context.Context, transport *http.Transport, address string, route Route, batch uint64, body []byte, maxAnswerSize int) ([]byte, error) {
	// The scheme is http because the transport's connections are already encrypted.
	request, err := http.NewRequestWithContext(ctx, route.method, fmt.Sprintf("http://gateway/peer/%s/%d", route.name, batch), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// These headers are not sent. The second lets net/http repeat the request if an idle connection turns out to be closed.
	request.URL.Host, request.Header = address, http.Header{"User-Agent": nil, "Idempotency-Key": nil}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode == http.StatusOK {
		return readBody(response.Body, int(response.ContentLength), maxAnswerSize)
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalSize))
	if firstBatch, err := strconv.ParseUint(string(reason), 10, 64); err == nil && response.StatusCode == http.StatusGone {
		return nil, &PrunedError{FirstBatch: firstBatch}
	} else if response.StatusCode == http.StatusRequestTimeout {
		return nil, ErrLateRun
	} else if superseded := new(supersededError); response.StatusCode == http.StatusForbidden && codec.Decode(reason, &superseded.active) == nil {
		return nil, errors.Join(superseded, network.directory.addRecord(superseded.active))
	}
	return nil, fmt.Errorf("refused by %s: %q", address, reason)
}

func readBody(body io.Reader, size, maxSize int) ([]byte, error) {
	if size < 0 || size > maxSize {
		return nil, fmt.Errorf("Content-Length=%d, expected 0 to %d", size, maxSize)
	}
	content := make([]byte, size)
	_, err := io.ReadFull(body, content)
	return content, err
}

// CountPeers returns the number of other members to whose gateways this one holds a connection.
func (network *Network) CountPeers() (peerCount int) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for _, link := range network.links {
		if link.outbound.Load() != nil {
			peerCount++
		}
	}
	return peerCount
}

// CloseConnections closes the outbound connections that no call is using.
func (network *Network) CloseConnections() {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	for _, link := range network.links {
		link.transport.CloseIdleConnections()
	}
}
