package gateway_test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"syscall"
)

// memoryNetwork connects listeners by pipes, so that testing/synctest can advance its clock while a connection is idle.
type memoryNetwork struct {
	listeners sync.Map
	// unbufferedAddress is that of a listener whose writes return once the client has them. Unlike TCP, the others lose their buffer at Close.
	unbufferedAddress string
}

type memoryListener struct {
	accepted chan net.Conn
	lifetime context.Context
	cancel   context.CancelFunc
}

func (network *memoryNetwork) openListener(address string) net.Listener {
	listener := &memoryListener{accepted: make(chan net.Conn)}
	listener.lifetime, listener.cancel = context.WithCancel(context.Background())
	network.listeners.Store(address, listener)
	return listener
}

func (listener *memoryListener) Accept() (net.Conn, error) {
	select {
	case connection := <-listener.accepted:
		return connection, nil
	case <-listener.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (listener *memoryListener) Close() error { listener.cancel(); return nil }
func (*memoryListener) Addr() net.Addr        { return &net.TCPAddr{} }

func (network *memoryNetwork) dialAddress(_ context.Context, _, address string) (net.Conn, error) {
	if listener, exists := network.listeners.Load(address); exists {
		clientEnd, serverEnd := net.Pipe()
		accepted := serverEnd
		if address != network.unbufferedAddress {
			accepted = newBufferedConnection(serverEnd)
		}
		select {
		case listener.(*memoryListener).accepted <- accepted:
			return newBufferedConnection(clientEnd), nil
		case <-listener.(*memoryListener).lifetime.Done():
			_ = accepted.Close()
		}
	}
	return nil, syscall.ECONNREFUSED
}

// bufferedConnection gives a pipe the send buffer of a socket.
type bufferedConnection struct {
	net.Conn
	mutex  sync.Mutex
	writes chan []byte
}

func newBufferedConnection(pipe net.Conn) net.Conn {
	writes := make(chan []byte, 1024)
	go func() {
		for data := range writes {
			_, _ = pipe.Write(data)
		}
	}()
	return &bufferedConnection{Conn: pipe, writes: writes}
}

func (connection *bufferedConnection) Write(data []byte) (int, error) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.writes == nil {
		return 0, net.ErrClosed
	}
	connection.writes <- bytes.Clone(data)
	return len(data), nil
}

func (connection *bufferedConnection) Close() error {
	err := connection.Conn.Close()
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.writes != nil {
		close(connection.writes)
		connection.writes = nil
	}
	return err
}

// interceptDials returns a function that closes and refuses the gateway's outbound connections, or allows them again.
func (f *firm) interceptDials() (setConnected func(bool)) {
	var mutex sync.Mutex
	var dialed []net.Conn
	var isPartitioned bool
	f.config.Testing.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := f.network.dialAddress(ctx, network, address)
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if dialed = append(dialed, connection); isPartitioned {
			_ = connection.Close()
		}
		return connection, nil
	}
	return func(isConnected bool) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, connection := range dialed {
			_ = connection.Close()
		}
		dialed, isPartitioned = nil, !isConnected
	}
}
