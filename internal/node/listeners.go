package node

import (
	"fmt"
	"net"

	"laketon.example/laketon/internal/api"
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

// listenForClients returns the API's TCP listeners and the URL of the public one.
func (n *node) listenForClients() (listeners api.Listeners, apiURL string, err error) {
	listeners.Public, err = n.openAPISocket()
	if address := n.config.PrivilegedListenAddress; err == nil && address != "" {
		listeners.Privileged, err = listenTCP("privileged_listen_address", address)
	}
	if address := n.config.MetricsListenAddress; err == nil && address != "" {
		listeners.Metrics, err = listenTCP("metrics_listen_address", address)
	}
	switch {
	case err != nil:
		listeners.CloseAll()
		return api.Listeners{}, "", err
	case n.config.APICertificateFile == "":
		return listeners, "http://" + listeners.Public.Addr().String(), nil
	}
	return listeners, "https://" + listeners.Public.Addr().String(), nil
}
