package transport

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"laketon.example/laketon/internal/descriptors"
)

const (
	// receiveBufferSize bounds the kernel memory of a link and the bulk data that can precede a vote.
	receiveBufferSize = 192 << 10
	// Keep-alive probes only detect a dead host behind an idle link. The idle time is drawn from
	// [minKeepAliveIdle, 2*minKeepAliveIdle) so that the probes of links that started together do not coincide.
	minKeepAliveIdle    = time.Minute
	keepAliveInterval   = 5 * time.Second
	keepAliveProbeCount = 5
	// maxUnsentSize is reached only by a peer that requests TLS key updates and does not read the responses.
	maxUnsentSize = 4 * maxChunkSize
)

var errUnsentOverflow = errors.New("peer does not read its TLS responses")

// socket is the net.Conn under a tls.Conn. After enableLinkMode its Write never blocks: it keeps the bytes that the
// kernel does not accept until flushUnsent is called.
type socket struct {
	net.Conn
	// chargeRead is set in link mode. It is called with the size of each read, and may block.
	chargeRead func(byteCount int)

	mutex  sync.Mutex
	unsent []byte
	// raw is nil unless Conn is a TCP connection. Without it, all output goes through flushUnsent.
	raw syscall.RawConn
	// rawWriter is writeRawInput as a function value, stored with its argument to avoid an allocation per write.
	rawWriter func(descriptor uintptr) bool
	rawInput  []byte

	// rawReader is readRawOutput as a function value. It and its argument and results belong to the reading goroutine.
	rawReader func(descriptor uintptr) bool
	rawOutput []byte
	rawErr    error
}

// newSocket sets the TCP options of connection. A link works without them, and an MPTCP socket refuses some.
func newSocket(connection net.Conn) *socket {
	s := &socket{Conn: connection}
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return s
	}
	s.raw, _ = tcp.SyscallConn() // It fails only for a nil connection.
	s.rawWriter, s.rawReader = s.writeRawInput, s.readRawOutput
	keepAlive := net.KeepAliveConfig{
		Enable: true, Idle: minKeepAliveIdle + rand.N(minKeepAliveIdle), Interval: keepAliveInterval, Count: keepAliveProbeCount,
	}
	_ = errors.Join(descriptors.ControlSocket(s.raw, setPlatformOptions), tcp.SetReadBuffer(receiveBufferSize), tcp.SetKeepAliveConfig(keepAlive))
	return s
}

// tcpState is the kernel's view of a connection. It is zero where that is unavailable.
type tcpState struct {
	minRoundTrip time.Duration
	// silence is the time since any segment arrived.
	silence        time.Duration
	hasPendingData bool
	// isRetransmitting is set after two timeouts in a row.
	isRetransmitting bool
	// hasRetransmitted is set once any segment, the SYN included, has been sent again.
	hasRetransmitted bool
}

func (s *socket) readTCPState() (state tcpState) {
	if s.raw != nil {
		_ = s.raw.Control(func(descriptor uintptr) { state = readPlatformTCPState(int(descriptor)) }) // It fails after Close.
	}
	return state
}

func (s *socket) discardUnsentOnClose() {
	if tcp, isTCP := s.Conn.(*net.TCPConn); isTCP {
		_ = tcp.SetLinger(0) // It fails after Close.
	}
}

// enableLinkMode must be called after the handshake and before the socket is shared between goroutines.
func (s *socket) enableLinkMode(chargeRead func(byteCount int)) { s.chargeRead = chargeRead }

func (s *socket) Read(buffer []byte) (int, error) {
	byteCount, err := s.readBytes(buffer)
	if s.chargeRead != nil && err == nil {
		s.chargeRead(byteCount)
	}
	return byteCount, err
}

func (s *socket) readBytes(buffer []byte) (int, error) {
	if s.raw == nil || len(buffer) == 0 {
		return s.Conn.Read(buffer)
	}
	s.rawOutput = buffer
	if err := s.raw.Read(s.rawReader); err != nil {
		return 0, err
	}
	if s.rawErr != nil {
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: s.rawErr}
	}
	if len(s.rawOutput) == 0 {
		return 0, io.EOF
	}
	return len(s.rawOutput), nil
}

// readRawOutput truncates rawOutput to the bytes read. It returns false to wait for the poller.
func (s *socket) readRawOutput(descriptor uintptr) bool {
	byteCount, err := descriptors.ReadNonBlocking(descriptor, s.rawOutput)
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	s.rawOutput, s.rawErr = s.rawOutput[:max(0, byteCount)], err
	return true
}

func (s *socket) Write(data []byte) (int, error) {
	if s.chargeRead == nil {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unsent) > maxUnsentSize {
		return 0, errUnsentOverflow
	}
	s.rawInput = data
	if s.raw != nil && len(s.unsent) == 0 {
		// A failure leaves data unsent, and flushUnsent then returns the error.
		_ = s.raw.Write(s.rawWriter)
	}
	s.unsent = append(s.unsent, s.rawInput...)
	s.rawInput = nil
	return len(data), nil
}

func (s *socket) writeRawInput(descriptor uintptr) bool {
	s.rawInput = s.rawInput[descriptors.WriteNonBlocking(descriptor, s.rawInput):]
	return true
}

func (s *socket) getUnsent() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsent
}

// flushUnsent blocks until the bytes that are unsent at the time of the call are written. Calls must not overlap.
func (s *socket) flushUnsent() error {
	unsent := s.getUnsent()
	if len(unsent) == 0 {
		return nil
	}
	byteCount, err := s.Conn.Write(unsent)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsent = append([]byte(nil), s.unsent[byteCount:]...)
	return err
}
