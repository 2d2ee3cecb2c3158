package budget

import (
	"context"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/fairshare"
)

// Each socket may hold smallReceiveBufferSize and freeSendQueueSize bytes in the kernel. More needs a
// lease, without which a transfer is slower but does not fail.
const (
	smallReceiveBufferSize = 5 << 10
	largeReceiveBufferSize = 128 << 10
	freeSendQueueSize      = 4 << 10
	// acceptBacklog limits the sockets that the kernel holds before Accept.
	acceptBacklog = 2048
	// maxDrainPollInterval bounds the backoff with which a send queue is polled.
	maxDrainPollInterval = 256 * time.Millisecond
)

// socket is a TCP connection that accounts for its buffers in the kernel.
type socket struct {
	*descriptors.RawConnection
	tcp           *net.TCPConn
	listener      *Listener
	caller        fairshare.Caller
	remoteAddress string
	// cancelRequests is needed because net/http stops watching a socket once it has input for a further request.
	cancelRequests context.CancelFunc

	// writeMutex is held throughout Write.
	writeMutex sync.Mutex
	// sendQueueSize is at least the size of the output that the kernel holds.
	sendQueueSize int64
	// sendLease is nil unless sendQueueSize has lately exceeded freeSendQueueSize.
	sendLease *fairshare.Lease
	// While isNonBlocking is set, Write appends to remainder what the kernel does not take at once.
	isNonBlocking bool
	remainder     []byte

	receiveMutex sync.Mutex
	receiveLease *fairshare.Lease
}

// acquireLease returns nil if semaphore has no size units for the caller. Revoking the lease resets the socket.
func (s *socket) acquireLease(semaphore *fairshare.Semaphore, size int64) *fairshare.Lease {
	return semaphore.TryAcquireWithCallback(func() { go s.resetSocket() }, s.caller, size)
}

// enlargeReceiveBuffer leaves half of the budget to send queues.
func (s *socket) enlargeReceiveBuffer() {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	buffers := s.listener.socketBuffers
	if s.receiveLease != nil || !buffers.HasHeadroom(s.caller, largeReceiveBufferSize, s.listener.config.MaxSocketBufferSize/2) {
		return
	}
	if s.receiveLease = s.acquireLease(buffers, largeReceiveBufferSize); s.receiveLease == nil {
		return
	}
	if s.ControlSocket(func(descriptor int) error { return setReceiveBufferSize(descriptor, largeReceiveBufferSize) }) != nil {
		s.receiveLease.Release() // The socket is closed.
	}
}

// Write implements [net.Conn].
func (s *socket) Write(output []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isNonBlocking {
		s.writeOrRetainLocked(output)
		return len(output), nil
	}
	if s.remainder != nil {
		size, err := s.writeLocked(s.remainder)
		if s.remainder = s.remainder[size:]; err != nil {
			return 0, err
		}
		s.remainder = nil
	}
	return s.writeLocked(output)
}

func (s *socket) writeLocked(output []byte) (writtenSize int, err error) {
	for writtenSize < len(output) && err == nil {
		part := output[writtenSize:]
		if !s.reserveSendQueue(int64(len(part))) {
			if !s.waitUntilDrained() {
				return writtenSize, os.ErrDeadlineExceeded
			}
			part = part[:min(len(part), freeSendQueueSize)]
			s.sendQueueSize = int64(len(part))
		}
		var size int
		size, err = s.RawConnection.Write(part)
		writtenSize += size
	}
	return writtenSize, err
}

func (s *socket) reserveSendQueue(size int64) bool {
	if s.sendQueueSize += size; s.sendQueueSize > freeSendQueueSize {
		s.sendQueueSize = s.readSendQueueSize() + size
	}
	switch {
	case s.sendQueueSize <= freeSendQueueSize:
		return true
	case s.sendLease != nil:
		return s.sendLease.TryResize(s.sendQueueSize - freeSendQueueSize)
	}
	if s.sendLease = s.acquireLease(s.listener.socketBuffers, s.sendQueueSize-freeSendQueueSize); s.sendLease != nil {
		time.AfterFunc(maxDrainPollInterval, s.releaseDrainedLease)
	}
	return s.sendLease != nil
}

// releaseDrainedLease schedules itself again until it has released sendLease.
func (s *socket) releaseDrainedLease() {
	if !s.writeMutex.TryLock() {
		time.AfterFunc(maxDrainPollInterval, s.releaseDrainedLease)
		return
	}
	defer s.writeMutex.Unlock()
	if s.sendQueueSize = s.readSendQueueSize(); s.sendQueueSize > freeSendQueueSize {
		time.AfterFunc(maxDrainPollInterval, s.releaseDrainedLease)
		return
	}
	s.sendLease.Release()
	s.sendLease = nil
}

// waitForWrite returns once the Write in progress, if any, has.
func (s *socket) waitForWrite() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
}

// waitUntilDrained reports whether the client acknowledged all output within the write timeout. If not, it resets the socket.
func (s *socket) waitUntilDrained() bool {
	deadline := time.Now().Add(s.listener.config.WriteTimeout)
	for interval := time.Millisecond; s.readSendQueueSize() > 0; interval = backoff.DoubleDelay(interval, 0, maxDrainPollInterval) {
		if time.Now().After(deadline) {
			s.resetSocket()
			return false
		}
		time.Sleep(interval)
	}
	return true
}

// readSendQueueSize returns 0 for a socket that has failed.
func (s *socket) readSendQueueSize() (size int64) {
	_ = s.ControlSocket(func(descriptor int) (err error) {
		size, err = readUnacknowledgedSize(descriptor)
		return err
	})
	return size
}

// CloseWrite sends FIN after the remaining output.
func (s *socket) CloseWrite() error { return s.tcp.CloseWrite() }

// closeAfterOutput returns once the kernel holds nothing for the socket.
func (s *socket) closeAfterOutput() {
	_ = s.tcp.CloseWrite()
	s.waitUntilDrained()
	s.resetSocket()
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	if s.receiveLease != nil {
		s.receiveLease.Release()
	}
}

// resetSocket frees the kernel's buffers at once. net/http then closes the connection.
func (s *socket) resetSocket() {
	if s.readSendQueueSize() > 0 {
		_ = s.tcp.SetLinger(0)
	}
	_ = s.tcp.Close()
	s.cancelRequests()
}

func controlSocket(socket syscall.Conn, control func(descriptor int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return descriptors.ControlSocket(raw, control)
}
