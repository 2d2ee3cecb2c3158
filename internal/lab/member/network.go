package member

import (
	"net"

	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/transport"
)

// endpoint stands between the node and the mesh, in both directions.
type endpoint interface {
	transport.Network
	transport.Handler
	// connectMesh supplies the mesh, which may have called the handler already.
	connectMesh(mesh transport.Network)
}

// openNetwork puts a recorder or a liar between the node and the mesh, and filters the mesh's sockets.
func (m *member) openNetwork(config transport.Config) (transport.Network, error) {
	// Member i listens on the base port plus 2i, so each member has a class of its own.
	ports := wan.PortClass{Port: config.Listener.Addr().(*net.TCPAddr).Port, Modulus: 2 * len(m.genesis.MemberSet.Members)}
	sockets, err := newSocketTable(m, wan.Filter{Bursts: m.settings.Bursts, Ports: ports})
	if err != nil {
		return nil, err
	}
	if err := sockets.filterListener(config.Listener); err != nil {
		return nil, err
	}
	go m.watchConditions(func(current *conditions) {
		if err := sockets.applyConditions(current); err != nil {
			panic(err) // A member that ran on without its faults would make the run pass for nothing.
		}
	})
	var wrapper endpoint
	if !m.isLiar(m.id) {
		wrapper = newRecorder(m, config.Handler)
	} else if wrapper, err = newLiar(m, config.Handler); err != nil {
		return nil, err
	}
	config.Handler, config.Dial, config.ControlDatagramSocket = newPartitionFilter(m, wrapper), sockets.dialPeer, sockets.addDatagramSocket
	mesh, err := transport.NewMesh(config)
	if err != nil {
		return nil, err
	}
	wrapper.connectMesh(mesh)
	return wrapper, nil
}
