package httpapi

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"laketon.example/laketon/internal/fairshare"
)

// connectionLimiter bounds the open connections of a server. At the limit, a new connection displaces one of
// the address that holds the most. If that is its own address, it displaces only one without a request.
type connectionLimiter struct {
	shares *fairshare.Semaphore

	mutex       sync.Mutex
	connections map[net.Conn]*limitedConnection
	// idle holds, for each caller that has any, the *limitedConnection values without a request, oldest first.
	idle map[fairshare.Caller]*list.List
}

type limitedConnection struct {
	socket net.Conn
	caller fairshare.Caller
	lease  *fairshare.Lease
	// idleElement is nil during a request.
	idleElement *list.Element
}

func newConnectionLimiter(maxCount int) *connectionLimiter {
	return &connectionLimiter{shares: fairshare.NewSemaphore(int64(maxCount)), connections: map[net.Conn]*limitedConnection{}, idle: map[fairshare.Caller]*list.List{}}
}

// updateState is the ConnState of an HTTP/1 server.
func (limiter *connectionLimiter) updateState(connection net.Conn, state http.ConnState) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if state == http.StateNew {
		limiter.admitConnection(connection)
	}
	limited := limiter.connections[connection]
	if limited == nil {
		return
	}
	limiter.removeIdle(limited)
	switch state {
	case http.StateNew, http.StateIdle:
		if limiter.idle[limited.caller] == nil {
			limiter.idle[limited.caller] = list.New()
		}
		limited.idleElement = limiter.idle[limited.caller].PushBack(limited)
	case http.StateClosed, http.StateHijacked:
		limited.lease.Release()
		delete(limiter.connections, connection)
	case http.StateActive:
	}
}

func (limiter *connectionLimiter) admitConnection(connection net.Conn) {
	limited := &limitedConnection{socket: connection, caller: fairshare.ParseCaller(connection.RemoteAddr().String())}
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		limited.socket = encrypted.NetConn() // Closing the TLS connection would wait for the client to read.
	}
	if idle := limiter.idle[limited.caller]; idle != nil && !limiter.shares.CanAcquire(limited.caller, 1) {
		oldest := idle.Front().Value.(*limitedConnection)
		limiter.removeIdle(oldest)
		oldest.lease.Release()
		oldest.closeSocket()
	}
	if limited.lease = limiter.shares.TryAcquireWithCallback(limited.closeSocket, limited.caller, 1); limited.lease == nil {
		limited.closeSocket()
	} else {
		limiter.connections[connection] = limited
	}
}

func (limiter *connectionLimiter) removeIdle(limited *limitedConnection) {
	if idle := limiter.idle[limited.caller]; limited.idleElement != nil {
		if idle.Remove(limited.idleElement); idle.Len() == 0 {
			delete(limiter.idle, limited.caller)
		}
		limited.idleElement = nil
	}
}

func (limited *limitedConnection) closeSocket() { _ = limited.socket.Close() }
