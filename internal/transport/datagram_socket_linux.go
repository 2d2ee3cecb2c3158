package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	receiveBatchSize = 32
	// An ICMP error for an earlier packet fails the next send, which must be repeated. Only a refusal is certain to be one.
	maxSendAttemptCount    = 3
	maxRefusedAttemptCount = 64
)

// packetSocket is a UDP socket with batched raw system calls, which allocate nothing and do not involve the scheduler.
// Go's poller would also wait for writability, and so wake after every packet sent. It therefore watches an epoll
// instance that holds the socket for reading only.
type packetSocket struct {
	file, poller      *os.File
	raw, rawPoller    syscall.RawConn
	isIPv6            bool
	receiveBufferSize int
	// hasErrors is set when a send has cleared the socket's pending error, which the reader then cannot see.
	hasErrors atomic.Bool
	closeOnce sync.Once
}

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// socketAddress has room for struct sockaddr_in and struct sockaddr_in6.
type socketAddress [unix.SizeofSockaddrInet6]byte

// messageVector holds the arguments of sendmmsg or recvmmsg.
type messageVector struct {
	headers   []messageHeader
	buffers   []unix.Iovec
	addresses []socketAddress
}

func (v *messageVector) setLength(length int) {
	v.headers = slices.Grow(v.headers[:0], length)[:length]
	v.buffers = slices.Grow(v.buffers[:0], length)[:length]
	v.addresses = slices.Grow(v.addresses[:0], length)[:length]
}

func (v *messageVector) setMessage(index int, data []byte) {
	v.buffers[index].Base = unsafe.SliceData(data)
	v.buffers[index].SetLen(len(data))
	v.headers[index].Msghdr = unix.Msghdr{Name: &v.addresses[index][0], Namelen: unix.SizeofSockaddrInet6, Iov: &v.buffers[index], Iovlen: 1}
}

func transferMessages(trap, descriptor uintptr, headers []messageHeader) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

func listenForPackets(address string) (*packetSocket, error) {
	listener, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	raw, err := listener.(*net.UDPConn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	descriptor := -1
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, controlErr, listener.Close()); err != nil {
		return nil, err
	}
	// os.NewFile adds only a non-blocking descriptor to Go's poller.
	err = unix.SetNonblock(descriptor, false)
	s := &packetSocket{file: os.NewFile(uintptr(descriptor), "udp")}
	if err = errors.Join(err, s.setOptions(descriptor), s.createPoller(descriptor)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *packetSocket) setOptions(descriptor int) error {
	family, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if s.isIPv6 = family == unix.AF_INET6; s.isIPv6 {
		err = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_RECVERR, 1)
	}
	err = errors.Join(err,
		unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_RECVERR, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, packetBufferSize),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, packetBufferSize))
	doubledSize, sizeErr := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	s.receiveBufferSize = doubledSize / 2
	return errors.Join(err, sizeErr)
}

func (s *packetSocket) createPoller(descriptor int) error {
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = errors.Join(unix.SetNonblock(poller, true), unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}))
	s.poller = os.NewFile(uintptr(poller), "epoll")
	var rawErr, pollerErr error
	s.raw, rawErr = s.file.SyscallConn()
	s.rawPoller, pollerErr = s.poller.SyscallConn()
	return errors.Join(err, rawErr, pollerErr)
}

// Close makes receivePackets return. Further calls return nil.
func (s *packetSocket) Close() (err error) {
	s.closeOnce.Do(func() { err = errors.Join(s.poller.Close(), s.file.Close()) })
	return err
}

// receivePackets calls handlePacket for each packet, and handleRefusal for each sent packet that found a closed port, until Close.
func (s *packetSocket) receivePackets(handlePacket func(source netip.AddrPort, packet []byte), handleRefusal func(quoted []byte)) {
	// The extra byte makes a truncated packet exceed maxPacketSize.
	var buffers [receiveBatchSize][maxPacketSize + 1]byte
	var vector messageVector
	vector.setLength(receiveBatchSize)
	for index := range buffers {
		vector.setMessage(index, buffers[index][:])
	}
	// Both calls fail only after Close.
	_ = s.raw.Control(func(descriptor uintptr) {
		readBatch := func(uintptr) (hasMore bool) {
			count, errno := transferMessages(unix.SYS_RECVMMSG, descriptor, vector.headers)
			for index := range count {
				handlePacket(vector.addresses[index].decode(), buffers[index][:vector.headers[index].size])
				vector.headers[index].Namelen = unix.SizeofSockaddrInet6
			}
			if s.hasErrors.Swap(false) || errno != 0 {
				readRefusals(int(descriptor), buffers[0][:packetHeaderSize], handleRefusal)
			}
			// A short batch has emptied the queue, and the next packet is a new edge, so no call has to find EAGAIN.
			return count == receiveBatchSize || errno != 0 && errno != unix.EAGAIN
		}
		for s.rawPoller.Read(readBatch) == nil {
		}
	})
}

func readRefusals(descriptor int, quoted []byte, handleRefusal func(quoted []byte)) {
	control := make([]byte, 128)
	for {
		size, controlSize, _, _, err := unix.Recvmsg(descriptor, quoted, control, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT)
		if err != nil {
			return
		}
		// The only control message is a struct sock_extended_err, which starts with the error number.
		if controlSize >= unix.CmsgLen(4) && binary.NativeEndian.Uint32(control[unix.CmsgLen(0):]) == uint32(unix.ECONNREFUSED) {
			handleRefusal(quoted[:size])
		}
	}
}

// sendVector is the reusable state of sendPackets.
type sendVector struct {
	messageVector
	// sender is sendMessages as a function value, stored to avoid an allocation per batch.
	sender    func(descriptor uintptr)
	sentCount int
	hasErrors bool
}

// sendPackets never blocks. It returns the number of packets that the kernel accepted, and drops the others.
func (s *packetSocket) sendPackets(batch *packetBatch) int {
	vector := &batch.vector
	vector.setLength(len(batch.packets))
	for index, entry := range batch.packets {
		vector.setMessage(index, batch.data[entry.start:entry.end])
		vector.addresses[index].encode(entry.destination, s.isIPv6)
	}
	if vector.sender == nil {
		vector.sender = vector.sendMessages
	}
	vector.sentCount, vector.hasErrors = 0, false
	if s.raw.Control(vector.sender) == nil && vector.hasErrors {
		s.hasErrors.Store(true)
	}
	return vector.sentCount
}

func (v *sendVector) sendMessages(descriptor uintptr) {
	for remaining, failureCount := v.headers, 0; len(remaining) > 0; {
		count, errno := transferMessages(unix.SYS_SENDMMSG, descriptor, remaining)
		v.sentCount, v.hasErrors = v.sentCount+count, v.hasErrors || count < len(remaining)
		failureCount++
		if errno == 0 {
			remaining, failureCount = remaining[count:], 0
		} else if failureCount >= maxRefusedAttemptCount || failureCount >= maxSendAttemptCount && errno != unix.ECONNREFUSED {
			remaining, failureCount = remaining[1:], 0
		}
	}
}

func (a *socketAddress) encode(address netip.AddrPort, isIPv6 bool) {
	*a = socketAddress{}
	binary.BigEndian.PutUint16(a[2:], address.Port())
	if host := address.Addr().Unmap(); host.Is4() && !isIPv6 {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:]) = host.As4()
	} else {
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
		*(*[16]byte)(a[8:]) = host.As16()
	}
}

func (a *socketAddress) decode() netip.AddrPort {
	host := netip.AddrFrom4([4]byte(a[4:]))
	if binary.NativeEndian.Uint16(a[:]) == unix.AF_INET6 {
		host = netip.AddrFrom16([16]byte(a[8:])).Unmap()
	}
	return netip.AddrPortFrom(host, binary.BigEndian.Uint16(a[2:]))
}
