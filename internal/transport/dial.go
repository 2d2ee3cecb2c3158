package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/channels"
)

const (
	// Nothing announces the end of a partition, and a refusal may come from a firewall or a proxy. So attempts begin at
	// most redialInterval apart, whatever made them fail. During dialTimeout the kernel repeats the SYN.
	redialInterval = time.Second
	dialTimeout    = 3 * time.Second
	// firstRedialDelay follows the loss of a link.
	firstRedialDelay = 100 * time.Millisecond
	// resolveTimeout lets the resolver fail over to further name servers, which takes 5 s for each by default.
	resolveTimeout     = 30 * time.Second
	resolutionLifetime = 15 * time.Second

	// maxRenewalDelay and renewalPeriodCount spread the handshakes after a key rotation, so that they delay no round.
	maxRenewalDelay    = 8 * time.Second
	renewalPeriodCount = 16
	// secondDialerDelay lets the other end of a pair connect first, which saves a redundant handshake.
	secondDialerDelay = 100 * time.Millisecond
	// A dial waits for a handshake that the peer has begun, but only a few times: its preamble may be a replay.
	maxDeferralCount = 4
	ownDialTimeout   = 4 * time.Second
	// A handshake is stalled after redialInterval if it has lost a packet, or else after ownDialTimeout. The kernel's
	// round trip cannot refine that, because it includes the retransmissions of the SYN.
	stallCheckInterval = 250 * time.Millisecond

	// maxConcurrentDials bounds the first attempts of a dialPacer. One counts for at most maxDialPermitDuration, so
	// unresponsive peers cannot delay the others for long.
	maxConcurrentDials    = 16
	maxDialPermitDuration = 250 * time.Millisecond
	// Above pacedPeerCount peers, the permits shrink and their duration grows in proportion. Otherwise
	// they would expire faster than the host completes handshakes, and those would time out in its run queue.
	pacedPeerCount = 300
	// pacedDialTimeout ends an attempt before its SYN is repeated, which would evade the pacing.
	pacedDialTimeout = 950 * time.Millisecond
	// localRefusalDelay follows a refusal on loopback. That process has stopped, and dials when it starts.
	localRefusalDelay = 20 * time.Second
)

var (
	errHandshake        = errors.New("establish link")
	errHandshakeStalled = errors.New("handshake has stalled")
)

// dialPacer spreads the handshakes of many nodes that share a host. A nil dialPacer delays nothing.
type dialPacer struct {
	permits        *semaphore.Weighted
	permitDuration time.Duration
	// queue lets one redial at a time wait for redials, which does not refund a reservation that others have followed.
	queue    *semaphore.Weighted
	redials  *rate.Limiter
	isLifted func() bool
	getDelay func() time.Duration
}

func newDialPacer(config *Config) *dialPacer {
	if config.RedialsPerSecond <= 0 {
		return nil
	}
	peerCount := max(pacedPeerCount, len(config.Peers))
	return &dialPacer{
		semaphore.NewWeighted(int64(max(1, maxConcurrentDials*pacedPeerCount/peerCount))), maxDialPermitDuration * time.Duration(peerCount) / pacedPeerCount,
		semaphore.NewWeighted(1), rate.NewLimiter(rate.Limit(config.RedialsPerSecond), maxConcurrentDials),
		config.NeedsAllLinks, config.GetDialDelay,
	}
}

// waitForTurn blocks until an attempt may follow one that ended with previousErr, or until ctx is canceled. It returns
// the attempt's timeout, and a function to call when it has ended.
func (pacer *dialPacer) waitForTurn(ctx context.Context, previousErr error) (timeout time.Duration, release func()) {
	timeout, release = dialTimeout, func() {}
	switch {
	case pacer == nil:
	case isLocalRefusal(previousErr):
		channels.WaitForDelay(ctx, addJitter(localRefusalDelay))
	case previousErr != nil:
		if !pacer.redials.Allow() && pacer.queue.Acquire(ctx, 1) == nil {
			defer pacer.queue.Release(1)
			if pacer.isInForce() {
				_ = pacer.redials.Wait(ctx) // The caller checks ctx.
			}
			timeout = pacedDialTimeout
		}
		pacer.waitOutDelays(ctx)
	case pacer.permits.Acquire(ctx, 1) == nil:
		pacer.waitOutDelays(ctx)
		releaseOnce := sync.OnceFunc(func() { pacer.permits.Release(1) })
		timer := time.AfterFunc(pacer.permitDuration, releaseOnce)
		release = func() {
			timer.Stop()
			releaseOnce()
		}
	}
	return timeout, release
}

func (pacer *dialPacer) isInForce() bool { return pacer.isLifted == nil || !pacer.isLifted() }

func (pacer *dialPacer) waitOutDelays(ctx context.Context) {
	for pacer.getDelay != nil && pacer.isInForce() {
		if delay := pacer.getDelay(); delay == 0 || !channels.WaitForDelay(ctx, delay) {
			return
		}
	}
}

func isLocalRefusal(err error) bool {
	operationErr, isOperationErr := errors.AsType[*net.OpError](err)
	if !isOperationErr || !errors.Is(err, syscall.ECONNREFUSED) {
		return false
	}
	address, isTCP := operationErr.Addr.(*net.TCPAddr)
	return isTCP && address.IP.IsLoopback()
}

func dialTCP(ctx context.Context, peer Peer) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1} // newSocket configures keep-alive.
	return dialer.DialContext(ctx, "tcp", peer.Address)
}

// restartDialerLocked stops the dialer of peer, and starts one after delay if peer is listed and has no link under the
// current identity. A handshake in progress continues, because the other end may already have added that link.
func (m *Mesh) restartDialerLocked(peer *peerState, delay time.Duration) {
	if peer.stopDialer != nil {
		peer.stopDialer()
		peer.stopDialer = nil
	}
	entries := peer.entries.load()
	links := peer.links.load()
	if len(entries) == 0 || slices.ContainsFunc(links, func(l *link) bool { return l.local == m.identity.Load() }) || m.lifetime.Err() != nil {
		return
	}
	if len(links) > 0 {
		delay = rand.N(min(renewalPeriodCount*m.config.Period, maxRenewalDelay))
	}
	if !m.isFirstDialerFor(peer) {
		delay += secondDialerDelay
	}
	ctx, cancel := context.WithCancel(m.lifetime)
	peer.stopDialer = cancel
	m.goroutines.Go(func() { m.runDialer(ctx, peer, entries, delay) })
}

// isFirstDialerFor reports whether this member's dial has precedence over that of peer, as it has for half of the peers.
func (m *Mesh) isFirstDialerFor(peer *peerState) bool {
	return m.isSequencerFor(peer) == ((m.config.Self+peer.id)%2 == 0)
}

// runDialer dials the addresses of entries in turn until ctx is canceled, which adding a link does.
func (m *Mesh) runDialer(ctx context.Context, peer *peerState, entries []Peer, delay time.Duration) {
	var err error
	deferralCount := 0
	isSuperseded := func() bool {
		if deferralCount < maxDeferralCount && peer.inboundHandshakes.countConnections() > 0 {
			deferralCount++
			return true
		}
		return ctx.Err() != nil
	}
	for attemptCount := 0; channels.WaitForDelay(ctx, max(delay, time.Duration(max(peer.nextDialAt.Load(), peer.deniedUntil.Load()))-m.config.ReadClock())); {
		if m.enforceExpulsion(m.config.ReadClock(), peer) {
			delay = redialInterval - m.config.ReadClock()%redialInterval // The dialers of all expelled peers share one wake-up.
			continue
		}
		timeout, release := m.dialPacer.waitForTurn(ctx, err)
		startTime := time.Now()
		if !isSuperseded() {
			entry, previousErr := entries[attemptCount%len(entries)], err
			attemptCount++
			// One failed handshake is routine: the peer closes a connection that its own dial has superseded.
			if err = m.dialPeer(ctx, peer, entry, timeout, isSuperseded); errors.Is(err, errHandshake) && errors.Is(previousErr, errHandshake) {
				m.config.HandleFailedHandshake()
				m.logWarning("handshake with peer failed", "peer", peer.id, "address", entry.Address, "error", err)
			} else if err != nil {
				m.config.Logger.Debug("dial peer", "peer", peer.id, "address", entry.Address, "error", err)
			}
		}
		release()
		delay = addJitter(redialInterval) - time.Since(startTime)
	}
}

// dialPeer makes one attempt to link with peer. It omits the handshake if isSuperseded returns true once connected.
func (m *Mesh) dialPeer(ctx context.Context, peer *peerState, entry Peer, timeout time.Duration, isSuperseded func() bool) error {
	m.dialsStarted.Add(1)
	connection, err := peer.openConnection(ctx, &m.config, entry, timeout-rand.N(timeout/10))
	if err != nil {
		return err
	}
	if isSuperseded() {
		return connection.Close()
	}
	handshake := &outboundHandshake{ended: make(chan struct{})}
	peer.outboundHandshake.Store(handshake)
	defer close(handshake.ended)
	defer peer.outboundHandshake.CompareAndSwap(handshake, nil)
	if handshake.err = m.runOutboundHandshake(ctx, connection, peer); handshake.err != nil {
		return fmt.Errorf("%w: %w", errHandshake, handshake.err)
	}
	return nil
}

// runOutboundHandshake returns when the handshake on connection has ended or stalled, because TCP's backoff outlasts the loss that caused it.
// One stalled handshake of peer continues in the background, since the path may be too slow for any quicker one. A second
// is aborted if it has lost a packet. Otherwise peer may be paused or overloaded, and gets no further connection.
func (m *Mesh) runOutboundHandshake(ctx context.Context, connection net.Conn, peer *peerState) error {
	linkSocket, startTime, result := newSocket(connection), time.Now(), make(chan error, 1)
	m.goroutines.Go(func() {
		err := m.establishLink(linkSocket, peer, true)
		if err != nil {
			_ = connection.Close()
		}
		result <- err
	})
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(stallCheckInterval):
		}
		switch age, hasRetransmitted := time.Since(startTime), linkSocket.readTCPState().hasRetransmitted; {
		case age < redialInterval || age < ownDialTimeout && !hasRetransmitted:
		case !peer.hasStalledHandshake.Swap(true):
			m.goroutines.Go(func() {
				m.config.Logger.Debug("stalled handshake ended", "peer", peer.id, "error", <-result)
				peer.hasStalledHandshake.Store(false)
			})
			return errHandshakeStalled
		case hasRetransmitted && ctx.Err() == nil:
			linkSocket.discardUnsentOnClose()
			_ = connection.Close()
			return errHandshakeStalled
		}
	}
}

// outboundHandshake is a handshake that this member began and still waits for. err is set before ended is closed.
type outboundHandshake struct {
	ended chan struct{}
	err   error
}

// waitForOwnDial reports whether a handshake that has precedence over an inbound one from peer is in progress, and
// yields a link within ownDialTimeout.
func (m *Mesh) waitForOwnDial(peer *peerState) bool {
	handshake := peer.outboundHandshake.Load()
	if handshake == nil || !m.isFirstDialerFor(peer) {
		return false
	}
	select {
	case <-handshake.ended:
		return handshake.err == nil
	case <-time.After(ownDialTimeout):
		return false
	}
}

// openConnection opens a connection to entry. timeout applies to each address of its host, and not to name resolution.
func (p *peerState) openConnection(ctx context.Context, config *Config, entry Peer, timeout time.Duration) (connection net.Conn, err error) {
	host, port, err := net.SplitHostPort(entry.Address)
	if err != nil {
		return nil, err
	}
	addresses, err := p.resolveHost(ctx, config.Resolver, host)
	for _, address := range addresses {
		dialContext, cancel := context.WithTimeout(ctx, timeout)
		entry.Address = net.JoinHostPort(address, port)
		connection, err = config.Dial(dialContext, entry)
		if cancel(); err == nil {
			break
		}
	}
	return connection, err
}

// resolution is the result of a name lookup.
type resolution struct {
	host      string
	addresses []string
	expiresAt time.Time
}

// resolveHost returns the IP addresses of host. It keeps them briefly, so that redials do not load the name server.
func (p *peerState) resolveHost(ctx context.Context, resolver *net.Resolver, host string) ([]string, error) {
	if net.ParseIP(host) != nil {
		return []string{host}, nil
	}
	if cached := p.resolution.Load(); cached != nil && cached.host == host && time.Now().Before(cached.expiresAt) {
		return cached.addresses, nil
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	addresses, err := resolver.LookupHost(ctx, host)
	if err == nil {
		p.resolution.Store(&resolution{host, addresses, time.Now().Add(resolutionLifetime)})
	}
	return addresses, err
}

// addJitter returns a random duration between half of duration and duration.
func addJitter(duration time.Duration) time.Duration { return duration - rand.N(duration/2) }
