package member

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/transport"
)

// synInterval is how often the kernel sends a SYN that gets no answer.
const synInterval = time.Second

// socketTable drops the packets that arrive at a member's peer sockets. In a partition, the member that dialed
// a link drops every packet on it, so both ends retransmit until the product's timeout closes it.
type socketTable struct {
	member *member
	// baseFilter applies to every socket.
	baseFilter            wan.Filter
	attachBase, attachCut func(syscall.RawConn) error

	mutex           sync.Mutex
	dialed          map[protocol.MemberID][]*dialedSocket
	datagramSockets []syscall.RawConn
	attachDatagram  func(syscall.RawConn) error
}

type dialedSocket struct {
	syscall.RawConn
	isCut bool
}

func (socket *dialedSocket) isClosed() bool { return socket.Control(func(uintptr) {}) != nil }

func newSocketTable(m *member, baseFilter wan.Filter) (table *socketTable, err error) {
	table = &socketTable{member: m, baseFilter: baseFilter, dialed: make(map[protocol.MemberID][]*dialedSocket)}
	if table.attachBase, err = baseFilter.CompileProgram(); err != nil {
		return nil, err
	}
	if table.attachCut, err = (wan.Filter{IsDroppingAll: true}).CompileProgram(); err != nil {
		return nil, err
	}
	return table, table.applyConditions(m.conditions.Load())
}

// filterListener makes the sockets that listener accepts subject to bursts.
func (table *socketTable) filterListener(listener net.Listener) error {
	if table.baseFilter.Bursts.Share == 0 {
		return nil
	}
	socket, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	return table.attachBase(socket)
}

func (table *socketTable) addDatagramSocket(socket syscall.RawConn) error {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.datagramSockets = append(table.datagramSockets, socket)
	return table.attachDatagram(socket)
}

func (table *socketTable) dialPeer(ctx context.Context, peer transport.Peer) (net.Conn, error) {
	id := protocol.MemberID(peer.ID)
	for table.member.conditions.Load().links[id].isCut() {
		if err := devnet.SleepFor(ctx, synInterval); err != nil {
			return nil, err
		}
	}
	dialer := net.Dialer{KeepAlive: -1}
	if table.baseFilter.Bursts.Share > 0 {
		dialer.LocalAddr = &net.TCPAddr{Port: table.baseFilter.Ports.DrawPort()}
		dialer.Control = func(_, _ string, socket syscall.RawConn) error {
			return errors.Join(wan.AllowPortReuse(socket), table.attachBase(socket))
		}
	}
	connection, err := dialer.DialContext(ctx, "tcp", peer.Address)
	if err != nil {
		return nil, err
	}
	socket, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	dialed := &dialedSocket{RawConn: socket}
	table.dialed[id] = append(slices.DeleteFunc(table.dialed[id], (*dialedSocket).isClosed), dialed)
	// A partition may have begun during the handshake.
	if err := table.setCut(dialed, table.member.conditions.Load().links[id].isCut()); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

func (table *socketTable) setCut(socket *dialedSocket, isCut bool) error {
	if socket.isCut == isCut {
		return nil
	}
	if socket.isCut = isCut; isCut {
		return table.attachCut(socket)
	}
	return table.attachBase(socket)
}

func (table *socketTable) applyConditions(current *conditions) (err error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	filter := table.baseFilter
	filter.IsDroppingAll, filter.BlockedSenders = current.isUDPBlocked, current.listBlockedSenders()
	if table.attachDatagram, err = filter.CompileProgram(); err != nil {
		return err
	}
	var failures []error
	for _, socket := range table.datagramSockets {
		failures = append(failures, table.attachDatagram(socket))
	}
	for id, sockets := range table.dialed {
		for _, socket := range sockets {
			failures = append(failures, table.setCut(socket, current.links[id].isCut()))
		}
	}
	return errors.Join(slices.DeleteFunc(failures, func(err error) bool { return errors.Is(err, net.ErrClosed) })...)
}
