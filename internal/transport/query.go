package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"laketon.example/laketon/internal/fairshare"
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
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	connection, err := dialTCP(ctx, Peer{Address: address})
	if err != nil {
		return nil, err
	}
	// The deferred cancel closes the connection at the latest.
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	var preamble [preambleSize]byte
	copy(preamble[:], append(append(buildQueryPrefix(networkID), byte(len(request))), request...))
	if _, err := connection.Write(preamble[:]); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(connection, MaxSyncFrameSize))
}

func (m *Mesh) answerQuery(connection net.Conn, body []byte) error {
	request, isSameNetwork := bytes.CutPrefix(body, m.config.NetworkID[:queryNetworkIDSize])
	if !isSameNetwork || int(request[0]) > queryRequestMaxSize {
		return errors.New("query is malformed or for another network")
	}
	caller := fairshare.ParseCaller(connection.RemoteAddr().String())
	if m.config.AnswerQuery != nil && m.queries.AdmitRequest(caller) && connection.SetWriteDeadline(time.Now().Add(queryTimeout)) == nil {
		_, _ = connection.Write(m.config.AnswerQuery(request[1 : 1+request[0]])) // The caller asks again.
	}
	return errQuery
}
