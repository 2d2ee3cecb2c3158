package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"laketon.example/laketon/internal/fairshare"
	"laketon.example/laketon/internal/wire"
)

// A node that has missed key rotations, or is about to join, cannot complete a
// handshake. It sends a query in place of a preamble: a reserved sender ID, a
// prefix of the network ID and a request. The response is plaintext and
// unauthenticated, so it may hold only public data that verifies by itself.
const (
	querySender         = math.MaxUint32
	queryNetworkIDSize  = 16
	queryRequestMaxSize = preambleSize - 4 - queryNetworkIDSize - 1
	queriesPerSecond    = 8
	queryTimeout        = 5 * time.Second
)

// nodesQueriesPerSecond is the separate limit for a [wire.NodesRequest], whose response is small. In a stall
// each of a member's wire.MaxNodeCount nodes sends up to 100 a second, and a member receives as many as it sends.
const nodesQueriesPerSecond = 512

// claimsQueriesPerSecond is the separate limit for a [wire.ClaimsRequest]. Each recent leaver and each standby sends one in 3 s.
const claimsQueriesPerSecond = 512

// QueryHandler returns the response to request, which came from the IP address callerHost.
type QueryHandler func(callerHost string, request []byte) []byte

// errQuery ends a connection that was a query.
var errQuery = errors.New("connection is a query")

func buildQueryPrefix(networkID [32]byte) []byte {
	return append([]byte{0xff, 0xff, 0xff, 0xff}, networkID[:queryNetworkIDSize]...)
}

// SendQuery sends request, of at most 47 bytes, to the peer port at address and
// returns the result of that node's Config.AnswerQuery. It is empty if the node declines.
func SendQuery(ctx context.Context, address string, networkID [32]byte, request []byte) ([]byte, error) {
	if len(request) > queryRequestMaxSize {
		return nil, fmt.Errorf("query %s: requestSize=%d, expected at most %d", address, len(request), queryRequestMaxSize)
	}
	return exchangeQuery(ctx, address, append(append(buildQueryPrefix(networkID), byte(len(request))), request...), nil)
}

// exchangeQuery sends content, padded to a preamble, and then body. It returns the response.
func exchangeQuery(ctx context.Context, address string, content, body []byte) ([]byte, error) {
	connection, err := new(peerState).openConnection(ctx, &Config{Dial: dialTCP, Resolver: net.DefaultResolver}, Peer{Address: address}, dialTimeout)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	// The deferred cancel closes the connection at the latest.
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	var preamble [preambleSize]byte
	copy(preamble[:], content)
	if _, err := connection.Write(append(preamble[:], body...)); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(connection, MaxSyncFrameSize))
}

// ServeQueries answers the queries that arrive on listener, for a node that has no Mesh yet, and closes all other
// connections. It returns after ctx has ended, with listener closed.
func ServeQueries(ctx context.Context, listener net.Listener, maxAnonymousCount int, networkID [32]byte, answer QueryHandler) {
	var anonymous connectionSet
	var acceptor sync.WaitGroup
	server := newQueryServer(networkID, answer, nil)
	acceptor.Go(func() {
		anonymous.acceptConnections(ctx, listener, maxAnonymousCount, func(error) {}, func(connection net.Conn, removeAnonymous func()) {
			defer removeAnonymous()
			var preamble [preambleSize]byte
			if _, err := io.ReadFull(connection, preamble[:]); err == nil && binary.BigEndian.Uint32(preamble[:]) == querySender {
				_ = server.answerQuery(connection, preamble[4:]) // The caller sees an empty response.
			}
			_ = connection.Close()
		})
	})
	<-ctx.Done()
	_ = listener.Close()
	acceptor.Wait()
}

// queryServer answers queries at a bounded rate. answer and handleUpload may be nil.
type queryServer struct {
	networkID                   [32]byte
	answer                      QueryHandler
	handleUpload                func(body []byte) bool
	limiter                     *fairshare.RateLimiter
	nodesLimiter, claimsLimiter *fairshare.RateLimiter
}

func newQueryServer(networkID [32]byte, answer QueryHandler, handleUpload func([]byte) bool) *queryServer {
	return &queryServer{
		networkID, answer, handleUpload,
		fairshare.NewRateLimiter(queriesPerSecond, queriesPerSecond), fairshare.NewRateLimiter(nodesQueriesPerSecond, nodesQueriesPerSecond),
		fairshare.NewRateLimiter(claimsQueriesPerSecond, claimsQueriesPerSecond),
	}
}

// selectLimiter returns nil for a request without a limit.
func (s *queryServer) selectLimiter(request []byte) *fairshare.RateLimiter {
	decoded, _ := wire.DecodeQuery(request) // Any other request has the common limit.
	switch decoded := decoded.(type) {
	case *wire.NodesRequest:
		return s.nodesLimiter
	case *wire.ClaimsRequest:
		return s.claimsLimiter
	case *wire.HandoverRequest:
		// Its response, one certificate, costs about as much as a refusal. A limit would let a flood hide a handover from a starting node.
		if decoded.IsReadOnly() {
			return nil
		}
	}
	return s.limiter
}

func (s *queryServer) answerQuery(connection net.Conn, body []byte) error {
	request, isSameNetwork := bytes.CutPrefix(body, s.networkID[:queryNetworkIDSize])
	isUpload := request[0] == uploadMarker && s.handleUpload != nil
	if !isSameNetwork || int(request[0]) > queryRequestMaxSize && !isUpload {
		return errors.New("query is malformed or for another network")
	}
	caller := fairshare.ParseCaller(connection.RemoteAddr().String())
	limiter := s.limiter
	if !isUpload {
		limiter = s.selectLimiter(request[1 : 1+request[0]])
	}
	switch {
	case limiter != nil && !limiter.AdmitRequest(caller) || connection.SetDeadline(time.Now().Add(queryTimeout)) != nil:
	case isUpload:
		s.readUpload(connection, binary.BigEndian.Uint32(request[1:]))
	case s.answer != nil:
		callerHost, _, _ := net.SplitHostPort(connection.RemoteAddr().String())
		_, _ = connection.Write(s.answer(callerHost, request[1:1+request[0]])) // The caller asks again.
	}
	return errQuery
}
