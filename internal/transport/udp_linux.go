package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/descriptors"
)

// socketGroup is the sockets that share one UDP port through SO_REUSEPORT, in the order in which they were bound.
type socketGroup struct {
	connections []*net.UDPConn
	raws        []syscall.RawConn
	// isSteered is set if the kernel selects the socket by token. The first is then never read.
	isSteered bool
	isIPv6    bool
}

func setSocketFlag(raw syscall.RawConn, option int) error {
	return descriptors.ControlSocket(raw, func(descriptor int) error { return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, option, 1) })
}

// openSocketGroup opens readerCount sockets to read, and one that receives the packets to discard. listen binds a socket
// after calling prepare for it.
func openSocketGroup(readerCount int, listen func(prepare func(syscall.RawConn) error) (*net.UDPConn, error)) (socketGroup, error) {
	var g socketGroup
	// The first socket allows sharing only once it is bound, so it cannot join the group of another process.
	optionBeforeBind, optionAfterBind := unix.SO_TIMESTAMPNS, unix.SO_REUSEPORT
	for range 1 + readerCount {
		connection, err := listen(func(raw syscall.RawConn) error { return setSocketFlag(raw, optionBeforeBind) })
		if err == nil {
			raw, _ := connection.SyscallConn() // It fails only for a nil connection.
			g.connections, g.raws = append(g.connections, connection), append(g.raws, raw)
			err = setSocketFlag(raw, optionAfterBind)
		}
		if err != nil {
			return socketGroup{}, errors.Join(err, g.closeSockets())
		}
		optionBeforeBind, optionAfterBind = unix.SO_REUSEPORT, unix.SO_TIMESTAMPNS
	}
	g.isIPv6 = g.connections[0].LocalAddr().(*net.UDPAddr).IP.To4() == nil
	if g.isSteered = g.attachProgram(buildSteeringProgram(nil, readerCount)) == nil; g.isSteered {
		_ = g.connections[0].SetReadBuffer(0) // A failure only wastes kernel memory.
	}
	return g, nil
}

func (g *socketGroup) closeSockets() (err error) {
	for _, connection := range g.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}

// messageVector is the argument of sendmmsg(2) and recvmmsg(2).
type messageVector struct {
	headers [datagramBatchSize]struct {
		unix.Msghdr
		byteCount uint32
	}
	segments [datagramBatchSize]unix.Iovec
	// addresses hold a sockaddr_in or a sockaddr_in6 each.
	addresses [datagramBatchSize][unix.SizeofSockaddrInet6]byte
}

func (v *messageVector) setBuffer(index int, buffer []byte) {
	v.segments[index].Base = unsafe.SliceData(buffer)
	v.segments[index].SetLen(len(buffer))
	v.headers[index].Msghdr = unix.Msghdr{Name: &v.addresses[index][0], Namelen: unix.SizeofSockaddrInet6, Iov: &v.segments[index], Iovlen: 1}
}

func (v *messageVector) setAddress(index int, address netip.AddrPort, isIPv6 bool) {
	encoded := &v.addresses[index]
	clear(encoded[:])
	binary.BigEndian.PutUint16(encoded[2:], address.Port())
	if isIPv6 || !address.Addr().Is4() {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET6)
		*(*[16]byte)(encoded[8:]) = address.Addr().As16()
	} else {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET)
		*(*[4]byte)(encoded[4:]) = address.Addr().As4()
	}
}

func (v *messageVector) getAddress(index int) netip.AddrPort {
	encoded := &v.addresses[index]
	address := netip.AddrFrom4([4]byte(encoded[4:]))
	if binary.NativeEndian.Uint16(encoded[:]) == unix.AF_INET6 {
		address = netip.AddrFrom16([16]byte(encoded[8:])).Unmap()
	}
	return netip.AddrPortFrom(address, binary.BigEndian.Uint16(encoded[2:]))
}

// transferMessages makes the system call trap for the messages from startIndex to endIndex. It is raw for the reasons
// given at descriptors.WriteNonBlocking and descriptors.ReadNonBlocking.
func (v *messageVector) transferMessages(trap, descriptor uintptr, startIndex, endIndex int) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&v.headers[startIndex])), uintptr(endIndex-startIndex), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

// batchWriter holds the arguments of writeMessages, and that method as a function value, to avoid allocations.
type batchWriter struct {
	messageVector
	nextIndex, endIndex int
	write               func(descriptor uintptr)
}

// writeMessages sends until the socket is full. It skips a packet that the kernel refuses, such as one without a route.
func (w *batchWriter) writeMessages(descriptor uintptr) {
	for w.nextIndex < w.endIndex {
		count, errno := w.transferMessages(unix.SYS_SENDMMSG, descriptor, w.nextIndex, w.endIndex)
		if errno == unix.EAGAIN {
			return
		}
		w.nextIndex += max(count, 1)
	}
}

// writeBatch never blocks. It moves to the next socket when one is full, and drops what none accepts.
func (g *socketGroup) writeBatch(batch *datagramBatch) {
	writer := &batch.writer
	if writer.write == nil {
		writer.write = writer.writeMessages
	}
	writer.nextIndex, writer.endIndex = 0, batch.packetCount
	for index, packet := range batch.packets[:batch.packetCount] {
		writer.setBuffer(index, packet)
		writer.setAddress(index, batch.destinations[index], g.isIPv6)
	}
	for _, raw := range g.raws {
		// Unlike Write, Control takes no lock, so several goroutines can send at once. It fails only after Close.
		if raw.Control(writer.write) != nil || writer.nextIndex == writer.endIndex {
			return
		}
	}
}

// startReaders passes each packet to handle, from one goroutine for each socket, until the sockets are closed.
func (g *socketGroup) startReaders(goroutines *sync.WaitGroup, handle func(receivedPacket) time.Duration) {
	for index, raw := range g.raws {
		if index == 0 && g.isSteered {
			continue
		}
		goroutines.Go(func() {
			reader := new(batchReader)
			reader.handle = handle
			for index := range datagramBatchSize {
				reader.resetMessage(index)
			}
			for read := reader.readMessages; raw.Read(read) == nil; {
			}
		})
	}
}

type batchReader struct {
	messageVector
	handle     func(receivedPacket) time.Duration
	timestamps [datagramBatchSize]struct {
		header unix.Cmsghdr
		time   unix.Timespec
	}
	// A longer packet is truncated, and then fails authentication.
	buffers [datagramBatchSize][maxPacketSize]byte
}

func (r *batchReader) resetMessage(index int) {
	r.setBuffer(index, r.buffers[index][:])
	r.headers[index].Control = (*byte)(unsafe.Pointer(&r.timestamps[index]))
	r.headers[index].SetControllen(int(unsafe.Sizeof(r.timestamps[index])))
}

// readMessages returns false to wait for the poller. A short batch has emptied the socket, which saves the call that
// would return EAGAIN.
func (r *batchReader) readMessages(descriptor uintptr) bool {
	count, _ := r.transferMessages(unix.SYS_RECVMMSG, descriptor, 0, datagramBatchSize)
	var pause time.Duration
	for index := range count {
		packet := receivedPacket{r.buffers[index][:r.headers[index].byteCount], r.getAddress(index), time.Unix(r.timestamps[index].time.Unix())}
		pause = max(pause, r.handle(packet))
		r.resetMessage(index)
	}
	if count == datagramBatchSize {
		return true
	}
	time.Sleep(pause)
	return pause > 0
}
