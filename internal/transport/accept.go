package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/fairshare"
)

const (
	preambleTimeout = 10 * time.Second
	// maxPeerHandshakeCount bounds the concurrent inbound handshakes of one peer.
	maxPeerHandshakeCount = 3
	acceptRetryDelay      = 100 * time.Millisecond
)

// connectionSet holds unauthenticated connections in order of arrival.
type connectionSet struct {
	mutex       sync.Mutex
	connections []*callerConnection
}

type callerConnection struct {
	net.Conn
	caller fairshare.Caller
	// callerCount is shared by the set's connections from caller, and counts them.
	callerCount *int
}

// addConnection adds connection, and returns the function that removes it. If the set would
// exceed maxCount, it closes the oldest connection of the caller that has the most.
func (s *connectionSet) addConnection(connection net.Conn, maxCount int) (remove func()) {
	added := &callerConnection{connection, fairshare.ParseCaller(connection.RemoteAddr().String()), new(int)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.connections, func(held *callerConnection) bool { return held.caller == added.caller }); index >= 0 {
		added.callerCount = s.connections[index].callerCount
	}
	*added.callerCount++
	if s.connections = append(s.connections, added); len(s.connections) > maxCount {
		evicted := slices.MaxFunc(s.connections, func(a, b *callerConnection) int { return *a.callerCount - *b.callerCount })
		_ = evicted.Close()
		s.removeConnection(evicted)
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.removeConnection(added)
	}
}

func (s *connectionSet) removeConnection(connection *callerConnection) {
	if index := slices.Index(s.connections, connection); index >= 0 {
		*connection.callerCount--
		s.connections = slices.Delete(s.connections, index, index+1)
	}
}

func (s *connectionSet) countConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

func (s *connectionSet) closeConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, connection := range s.connections {
		_ = connection.Close()
	}
}

// acceptConnections calls serve on a new goroutine for each connection of listener, until that is closed. A connection
// stays in the set until serve calls removeAnonymous, and its read deadline is preambleTimeout.
func (s *connectionSet) acceptConnections(ctx context.Context, listener net.Listener, maxCount int, reportError func(error), serve func(connection net.Conn, removeAnonymous func())) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer s.closeConnections()
	for {
		connection, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
				return
			}
			reportError(err)
			channels.WaitForDelay(ctx, acceptRetryDelay)
			continue
		}
		removeAnonymous := s.addConnection(connection, maxCount)
		// SetReadDeadline fails only on a closed connection, which the first read reports.
		_ = connection.SetReadDeadline(time.Now().Add(preambleTimeout))
		goroutines.Go(func() { serve(connection, removeAnonymous) })
	}
}

// AcceptConnections calls serve on a new goroutine for each connection of listener, and returns once that is closed and every call has returned.
// Beyond maxCount connections for which serve has not called removeAnonymous, it closes the oldest of the caller that has the most.
func AcceptConnections(ctx context.Context, listener net.Listener, maxCount int, reportError func(error), serve func(connection net.Conn, removeAnonymous func())) {
	new(connectionSet).acceptConnections(ctx, listener, maxCount, reportError, serve)
}

func (m *Mesh) runAcceptor() {
	reportError := func(err error) { m.logWarning("accept peer connection", "error", err) }
	m.anonymous.acceptConnections(m.lifetime, m.config.Listener, cmp.Or(m.config.MaxAnonymousCount, descriptors.MaxAnonymousCount), reportError, func(connection net.Conn, removeAnonymous func()) {
		err := m.acceptLink(connection, removeAnonymous)
		if err == nil {
			return
		}
		if !errors.Is(err, errQuery) && !errors.Is(err, errReachabilityTest) {
			m.handshakesRefused.Add(1)
			m.config.HandleFailedHandshake()
			m.logWarning("refused peer connection", "address", connection.RemoteAddr(), "error", err)
		}
		_ = connection.Close()
	})
}

func (m *Mesh) acceptLink(connection net.Conn, removeAnonymous func()) error {
	peer, err := m.readPreamble(connection)
	removeAnonymous()
	if err != nil {
		return err
	}
	if !m.config.Admission.AdmitHandshake(m.config.ReadClock(), peer.getMemberID()) {
		return fmt.Errorf("peer=%d exceeded its handshake rate", peer.id)
	}
	defer peer.inboundHandshakes.addConnection(connection, maxPeerHandshakeCount)()
	if m.waitForOwnDial(peer) {
		return connection.Close()
	}
	return m.establishLink(newSocket(connection), peer, false)
}
