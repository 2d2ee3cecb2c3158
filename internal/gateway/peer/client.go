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

	"laketon.example/laketon/internal/channels"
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
	// writeTimeout bounds one write to a connection, and one of answerChunkSize bytes to a stream.
	writeTimeout        = 10 * time.Second
	answerChunkSize     = 64 << 10
	maxHeaderSize       = 4 << 10
	maxGossipBurst      = 32
	maxReportsPerSecond = 4
	maxRefusalSize      = 400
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
	// transport reaches the active gateway, and secondaryTransport the superseded ones.
	transport, secondaryTransport       *http.Transport
	outbound                            atomic.Pointer[connection]
	isConnecting, isReceivingRecords    atomic.Bool
	requestRate, gossipRate, reportRate *rate.Limiter
	// inbound is in the order of arrival. The network's mutex guards it.
	inbound []*connection
	// channels is like inbound, for each ALPN protocol name other than that of HTTP/2.
	channels map[string][]*connection
}

func (network *Network) getLink(member protocol.MemberID) *link {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if network.links[member] == nil {
		added := &link{requestRate: rate.NewLimiter(maxRequestsPerSecond, maxRequestsPerSecond), gossipRate: rate.NewLimiter(1, maxGossipBurst)}
		added.channels = map[string][]*connection{}
		added.reportRate = rate.NewLimiter(maxReportsPerSecond, maxReportsPerSecond)
		added.transport = network.newTransport(&member, func(dialed *connection) {
			dialed.handleClose = func() { added.outbound.CompareAndSwap(dialed, nil) }
			if previous := added.outbound.Swap(dialed); previous != nil {
				_ = previous.raw.Close()
			}
		})
		added.secondaryTransport = network.newTransport(&member, func(*connection) {})
		added.secondaryTransport.IdleConnTimeout = silenceTimeout
		network.links[member] = added
	}
	return network.links[member]
}

// newTransport returns a pool of connections to authorized gateways of expectedMember, or of any member if that is nil. handleConnection receives each.
func (network *Network) newTransport(expectedMember *protocol.MemberID, handleConnection func(*connection)) *http.Transport {
	protocols, settings := newHTTP2Settings()
	return &http.Transport{
		Protocols: protocols, HTTP2: settings, MaxConnsPerHost: 1, MaxResponseHeaderBytes: maxHeaderSize, DisableCompression: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			dialed, err := network.dialAddress(ctx, address, expectedMember, protocolName)
			if err != nil {
				return nil, err
			}
			handleConnection(dialed)
			return dialed, nil
		},
	}
}

// dialAddress connects to an authorized gateway of expectedMember, or of any member if that is nil, with the ALPN protocol name.
func (network *Network) dialAddress(
	ctx context.Context, address string, expectedMember *protocol.MemberID, name string,
) (*connection, error) {
	// This runs before the client's last flight, which the owner of the address could otherwise pass to a third gateway.
	checkServer := func(record *Record) error {
		if expectedMember != nil && record.Member != *expectedMember {
			return fmt.Errorf("gateway has member=%d, expected %d", record.Member, *expectedMember)
		}
		return network.directory.authorizeKey(record.Member, record.TLSKey)
	}
	raw, err := network.options.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	return network.performHandshake(ctx, raw, tls.Client, []string{name}, checkServer)
}

// CallMember sends a request to the gateway of member, which may be this one, and returns an answer of at most maxAnswerSize bytes.
// No peer can delay its return beyond the end of ctx.
func (network *Network) CallMember(ctx context.Context, member protocol.MemberID, route Route, batch uint64, body []byte, maxAnswerSize int) ([]byte, error) {
	answer, err := network.callActiveGateway(ctx, member, route, batch, body, maxAnswerSize)
	if err != nil && member == network.options.Member && route.method == http.MethodGet && network.isRefusedAfterRemoval() {
		return network.callAddress(ctx, network.getLink(member).secondaryTransport, network.FindOwnRecords().Active.Address, route, batch, body, maxAnswerSize)
	} else if err == nil || route != GetShard && route != GetBatch {
		return answer, err
	}
	// A gateway signs shards until it learns that it is superseded, so it can be their member's only holder.
	for _, secondary := range network.directory.listSecondaries(network.directory.findRecords(member)) {
		if ctx.Err() == nil && secondary.TLSKey != network.credential.Load().record.TLSKey {
			if answer, err := network.callAddress(ctx, network.getLink(member).secondaryTransport, secondary.Address, route, batch, body, maxAnswerSize); err == nil {
				return answer, nil
			}
		}
	}
	return nil, err
}

func (network *Network) callActiveGateway(ctx context.Context, member protocol.MemberID, route Route, batch uint64, body []byte, maxAnswerSize int) ([]byte, error) {
	record, link := network.directory.findRecords(member).active, network.getLink(member)
	// Only the active gateway leads, so a superseded one sends it the runs for their member's batches.
	if member == network.options.Member && (route != PutRun || record == nil || record.Address == network.credential.Load().record.Address) {
		request := &Request{Sender: member, Batch: batch, BodySize: len(body), body: bytes.NewReader(body)}
		defer request.runReleases()
		return network.handlers[route](ctx, request)
	} else if record == nil {
		return nil, fmt.Errorf("%w: member=%d has no known record", ErrUnreachable, member)
	}
	network.closeOutdated(link)
	if outbound := link.outbound.Load(); outbound != nil {
		outbound.unansweredSince.CompareAndSwap(nil, new(time.Now()))
		defer outbound.closeIfSilent()
	}
	return network.callAddress(ctx, link.transport, record.Address, route, batch, body, maxAnswerSize)
}

// isOutdated reports whether either end of outbound has replaced its TLS key, or the active gateway has moved.
func (network *Network) isOutdated(outbound *connection) bool {
	active := network.directory.findRecords(outbound.record.Member).active
	return outbound.ownKey != network.credential.Load().record.TLSKey || active.Address != outbound.record.Address ||
		network.directory.authorizeKey(active.Member, outbound.record.TLSKey) != nil
}

// closeOutdated closes the outbound connection of link if that is outdated.
func (network *Network) closeOutdated(link *link) {
	if outbound := link.outbound.Load(); outbound != nil && network.isOutdated(outbound) {
		link.outbound.CompareAndSwap(outbound, nil)
		link.transport.CloseIdleConnections()
		_ = outbound.raw.Close()
	}
}

// closeIfSilent closes a connection on which nothing has arrived for silenceTimeout after a request.
// After a partition or a power loss, a new connection succeeds long before TCP's next retransmission.
func (connection *connection) closeIfSilent() {
	if since := connection.unansweredSince.Load(); since != nil && time.Since(*since) >= silenceTimeout {
		_ = connection.raw.Close()
	}
}

// callAddress returns when ctx ends, even if performCall does not. To cancel a request, net/http writes to the
// connection, and a peer that stops reading blocks that write until writeTimeout.
func (network *Network) callAddress(ctx context.Context, transport *http.Transport, address string, route Route, batch uint64, body []byte, maxAnswerSize int) ([]byte, error) {
	var answer []byte
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		answer, err = network.performCall(ctx, transport, address, route, batch, body, maxAnswerSize)
	}()
	if !channels.WaitForSignal(ctx, done) {
		return nil, ctx.Err()
	}
	return answer, err
}

func (network *Network) performCall(ctx context.Context, transport *http.Transport, address string, route Route, batch uint64, body []byte, maxAnswerSize int) ([]byte, error) {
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
		if handleInput, isSet := ctx.Value(inputHandlerKey{}).(func()); isSet {
			return readBody(observedReader{response.Body, handleInput}, int(response.ContentLength), maxAnswerSize)
		}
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

type inputHandlerKey struct{}

// WithInputHandler returns a context under which CallMember calls handleInput whenever a part of the answer has arrived.
func WithInputHandler(ctx context.Context, handleInput func()) context.Context {
	return context.WithValue(ctx, inputHandlerKey{}, handleInput)
}

type observedReader struct {
	io.Reader
	handleInput func()
}

// Read implements [io.Reader].
func (reader observedReader) Read(buffer []byte) (int, error) {
	defer reader.handleInput()
	return reader.Reader.Read(buffer)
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
	for member, link := range network.links {
		if member != network.options.Member && link.outbound.Load() != nil {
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
		link.secondaryTransport.CloseIdleConnections()
	}
}
