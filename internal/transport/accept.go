package transport

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/fairshare"
)

const (
	// maxAnonymousCount bounds the inbound connections without a verified preamble. A member sends its preamble as
	// soon as it connects, so evicting it takes connections from this many addresses within that interval.
	maxAnonymousCount = 1024
	preambleTimeout   = 10 * time.Second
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

func (m *Mesh) runAcceptor() {
	defer m.anonymous.closeConnections()
	for {
		connection, err := m.config.Listener.Accept()
		if err != nil {
			if m.lifetime.Err() != nil || errors.Is(err, net.ErrClosed) {
				return
			}
			m.logWarning("accept peer connection", "error", err)
			waitForDelay(m.lifetime, acceptRetryDelay)
			continue
		}
		removeAnonymous := m.anonymous.addConnection(connection, maxAnonymousCount)
		m.goroutines.Go(func() {
			if err := m.acceptLink(connection, removeAnonymous); errors.Is(err, errQuery) {
				_ = connection.Close()
			} else if err != nil {
				m.handshakesRefused.Add(1)
				_ = connection.Close()
				m.logWarning("refused peer connection", "address", connection.RemoteAddr(), "error", err)
			}
		})
	}
}

func (m *Mesh) acceptLink(connection net.Conn, removeAnonymous func()) error {
	// SetReadDeadline fails only on a closed connection, which readPreamble reports.
	_ = connection.SetReadDeadline(time.Now().Add(preambleTimeout))
	peer, err := m.readPreamble(connection)
	removeAnonymous()
	if err != nil {
		return err
	}
	if !peer.budgets.inboundHandshakes.Allow() {
		return fmt.Errorf("peer=%d exceeded its handshake rate", peer.id)
	}
	defer peer.inboundHandshakes.addConnection(connection, maxPeerHandshakeCount)()
	return m.establishLink(connection, peer, false)
}
