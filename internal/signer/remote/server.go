package remote

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/guard"
	"laketon.example/laketon/internal/transport"
)

const (
	// maxAnonymousCount bounds the connections in a handshake, and leaves descriptors for the files.
	maxAnonymousCount = 256
	// maxHandshakeSize limits the input of each of them, which includes the node's certificate chain.
	maxHandshakeSize = 16 << 10
	// maxSessionCount applies to each certificate, so that one node cannot lock out another.
	maxSessionCount = 8
	// callTimeout ends a session whose peer neither sends nor receives, or in which a call gets no response.
	callTimeout = 5 * time.Second
	// orderedQueueLength bounds a session's calls that wait for the guard. The signer stops reading while it is full.
	orderedQueueLength = 64
	warningInterval    = 10 * time.Second
)

// server serves a guard to the member's nodes.
type server struct {
	logger           *slog.Logger
	trust            *protocol.TrustStore
	keyring          *guard.Keyring
	listKeys         func() []keyDescription
	checkApplicant   func(identityKey protocol.PublicKey, expected *protocol.KeyChecksums, needsMarker bool) error
	checkCredentials func(result *response)
	readWallClock    func() time.Time
	seals            *durablePage
	// stopProcess takes an error that only a restart can repair.
	stopProcess context.CancelCauseFunc

	refusalWarnings, handshakeWarnings, restorationWarnings rate.Sometimes

	// guardMutex is held during disk writes, and is taken before leaseMutex.
	guardMutex sync.Mutex
	guard      *guard.Guard
	// noncesMutex is held in place of guardMutex while the nonce records are written.
	noncesMutex sync.Mutex

	// leaseMutex guards the fields below.
	leaseMutex sync.Mutex
	lease      lease
	sessions   map[*contender]*serverSession
	haltCause  error
	boards     [topicCount]board
}

// serverSession is one node's connection. It ends when the node loses the lease, so no call outlives its lease.
type serverSession struct {
	contender
	connection  *tls.Conn
	certificate *x509.Certificate
	logger      *slog.Logger
}

// closeConnection does not wait for a TLS alert to be sent.
func (session *serverSession) closeConnection() { _ = session.connection.NetConn().Close() }

// acceptNodes returns once ctx has ended and every connection is closed.
func (s *server) acceptNodes(ctx context.Context, listener net.Listener, tlsConfig *tls.Config) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	reportError := func(err error) {
		s.handshakeWarnings.Do(func() { s.logger.Warn("refused a connection", "error", err) })
	}
	transport.AcceptConnections(ctx, listener, maxAnonymousCount, reportError, func(connection net.Conn, removeAnonymous func()) {
		limiter := &transport.HandshakeLimiter{Conn: connection, MaxSize: maxHandshakeSize}
		session := &serverSession{connection: tls.Server(limiter, tlsConfig), logger: s.logger.With("node_address", connection.RemoteAddr())}
		defer session.closeConnection()
		defer context.AfterFunc(ctx, session.closeConnection)()
		err := s.admitSession(session)
		if removeAnonymous(); err != nil {
			reportError(fmt.Errorf("%s: handshake for protocol=%s: %w", connection.RemoteAddr(), protocolName, err))
			return
		}
		limiter.IsComplete = true
		session.logger.Info("node disconnected", "cause", s.serveCalls(session))
	})
}

func (s *server) admitSession(session *serverSession) error {
	if err := errors.Join(session.connection.SetDeadline(time.Now().Add(callTimeout)), session.connection.Handshake()); err != nil {
		return err
	}
	session.certificate = session.connection.ConnectionState().PeerCertificates[0]
	session.logger = session.logger.With("subject", session.certificate.Subject.String())
	return s.addSession(session)
}

func (s *server) addSession(session *serverSession) error {
	s.leaseMutex.Lock()
	defer s.leaseMutex.Unlock()
	sessionCount := 0
	for _, other := range s.sessions {
		if other.certificate.Equal(session.certificate) {
			sessionCount++
		}
	}
	if sessionCount == maxSessionCount {
		return fmt.Errorf("certificate %q has %d connections already", session.certificate.Subject, maxSessionCount)
	}
	session.connectedAt = time.Now()
	s.sessions[&session.contender], s.lease.contenders = session, append(s.lease.contenders, &session.contender)
	session.logger.Info("node connected")
	return nil
}

func (s *server) serveCalls(session *serverSession) error {
	ordered := make(chan *request, orderedQueueLength)
	var worker sync.WaitGroup
	worker.Go(func() {
		for call := range ordered {
			s.answerCall(session, call, s.performOrdered)
			s.addPendingCalls(session, -1)
		}
	})
	startWorker := func(perform func(*serverSession, *request, *response) error) chan *request {
		calls := make(chan *request, orderedQueueLength)
		worker.Go(func() {
			for call := range calls {
				s.answerCall(session, call, perform)
			}
		})
		return calls
	}
	// Decrypting the key file or syncing the nonce records can take longer than silenceTimeout.
	keyCalls, nonceCalls := startWorker(s.performImmediate), startWorker(s.recordNonces)
	var releaseCalls errgroup.Group
	releaseCalls.SetLimit(orderedQueueLength)
	defer func() {
		s.leaseMutex.Lock()
		s.lease.removeContender(time.Now(), &session.contender)
		delete(s.sessions, &session.contender)
		s.lease.restoration.addAbsentNode(session.certificate)
		for _, other := range s.sessions {
			s.lease.restoration.addReport(other.certificate, other.report)
		}
		s.leaseMutex.Unlock()
		session.closeConnection()
		close(ordered)
		close(keyCalls)
		close(nonceCalls)
		worker.Wait()
		_ = releaseCalls.Wait() // No task fails.
	}()
	for reader := bufio.NewReader(session.connection); ; {
		call := new(request)
		if err := errors.Join(session.connection.SetDeadline(time.Now().Add(callTimeout)), readFrame(reader, call)); err != nil {
			return err
		}
		if call.method == methodListKeys || call.method == methodCheckApplicant || call.method == methodCheckCredentials {
			keyCalls <- call
			continue
		}
		if call.method == methodRecordNonces {
			nonceCalls <- call
			continue
		}
		if call.method == methodAwaitRelease {
			releaseCalls.Go(func() error {
				s.answerCall(session, call, s.awaitRelease)
				return nil
			})
			continue
		}
		if !call.method.isOrdered() {
			s.answerCall(session, call, s.performImmediate)
			continue
		}
		s.addPendingCalls(session, 1)
		select {
		case ordered <- call:
		case <-time.After(callTimeout):
			return fmt.Errorf("%d calls wait for the vote log", orderedQueueLength)
		}
	}
}

func (s *server) addPendingCalls(session *serverSession, count int) {
	s.leaseMutex.Lock()
	defer s.leaseMutex.Unlock()
	session.addPendingCalls(time.Now(), count)
}

func (s *server) answerCall(session *serverSession, call *request, perform func(*serverSession, *request, *response) error) {
	result := &response{id: call.id, method: call.method}
	err := perform(session, call, result)
	result.failure = encodeError(err)
	if _, err := session.connection.Write(encodeFrame(result)); err != nil {
		session.closeConnection()
	}
	switch {
	case err == nil, errors.Is(err, guard.ErrHeld):
	case errors.Is(err, signer.ErrLogFailed):
		s.stopProcess(err)
	case errors.Is(err, signer.ErrStale), errors.Is(err, signer.ErrConflict), errors.Is(err, errNotHolder), call.method == methodAddChain, call.method == methodShowCertificate:
		// An honest node causes these too: it asks for a commit vote after a skip vote, and passes on certificates unverified.
		session.logger.Debug("refused a request", "error", err)
	default:
		level := slog.LevelDebug
		s.refusalWarnings.Do(func() { level = slog.LevelWarn })
		session.logger.Log(context.Background(), level, "refused a request", "error", err)
	}
}
