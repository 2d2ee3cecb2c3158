package node

import (
	"fmt"
	"net"
)

// listenTCP listens on address, which is the value of the configuration key named setting.
func listenTCP(setting, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s=%q: %w; expected a free port on an address of this machine", setting, address, err)
	}
	return listener, nil
}

// openAPISocket returns a new listener on the API's socket. The socket stays open between two
// listeners, so that a client that connects while a joining node changes its server only waits.
func (n *node) openAPISocket() (net.Listener, error) {
	if n.apiSocket == nil {
		listener, err := listenTCP("api_listen_address", n.config.APIListenAddress)
		if err != nil {
			return nil, err
		}
		defer func() { _ = listener.Close() }()
		if n.apiSocket, err = listener.(*net.TCPListener).File(); err != nil {
			return nil, err
		}
		n.closers = append(n.closers, func() error {
			_ = n.apiSocket.Close() // It fails if runServices has closed it.
			return nil
		})
	}
	return net.FileListener(n.apiSocket)
}

// listenForClients returns the API's TCP listener and its URL.
func (n *node) listenForClients() (net.Listener, string, error) {
	listener, err := n.openAPISocket()
	if err != nil {
		return nil, "", err
	}
	if n.config.APICertificateFile == "" {
		return listener, "http://" + listener.Addr().String(), nil
	}
	return listener, "https://" + listener.Addr().String(), nil
}
