package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// The kernel retransmits a SYN after 1 s, so consecutive attempts of dialTimeout send one SYN per second.
	dialTimeout = 2 * time.Second
	// Nothing announces the end of a partition, so attempts that fail because of the network have no backoff. Their
	// interval grows with the number of unlinked peers instead. A heal then restores some links at once, which is
	// enough to catch up, and spreads the other handshakes over seconds.
	minUnreachableInterval     = time.Second
	maxUnreachableInterval     = 10 * time.Second
	unreachableIntervalPerPeer = 100 * time.Millisecond
	// probeDialTimeout ends an attempt before its SYN is retransmitted.
	probeDialTimeout = 950 * time.Millisecond
	// minRequestedDialInterval limits the attempts that RequestLink adds for one peer.
	minRequestedDialInterval = 200 * time.Millisecond
	// A peer that refuses connections dials by itself when it starts or learns a key, so the backoff can be long.
	minRedialBackoff = 100 * time.Millisecond
	maxRedialBackoff = 20 * time.Second

	// renewalPeriodCount spreads the handshakes that follow a key rotation, so that they do not delay a round.
	renewalPeriodCount = 16

	// maxConcurrentDials bounds the handshakes in progress. An attempt counts for at most maxDialPermitDuration, so
	// unresponsive peers cannot delay the others for long.
	maxConcurrentDials    = 16
	maxDialPermitDuration = 250 * time.Millisecond
	// secondDialerDelay queues a dial behind those for which this member is the first dialer.
	secondDialerDelay = 10 * time.Millisecond
	// A dial waits for a handshake that the peer has begun, but only a few times: its preamble may be a replay.
	inboundHandshakeDelay = time.Second
	maxDeferralCount      = 4
)

func dialTCP(ctx context.Context, peer Peer) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1} // newSocket configures keep-alive.
	return dialer.DialContext(ctx, "tcp", peer.Address)
}

// restartDialerLocked stops the dialer of peer, and starts one after delay if peer is listed and has no link
// under the current identity. A handshake in progress continues,
// because the other end may already have added that link.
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
		delay = rand.N(renewalPeriodCount * min(m.config.Period, maxBudgetPeriod))
	}
	// Each member is the first dialer for half of its peers, so members that start together rarely dial each other at once.
	if isFirstDialer := m.isSequencerFor(peer) == ((m.config.Self+peer.id)%2 == 0); !isFirstDialer {
		delay += secondDialerDelay
	}
	ctx, cancel := context.WithCancel(m.lifetime)
	peer.stopDialer = cancel
	m.goroutines.Go(func() { m.runDialer(ctx, peer, entries, delay) })
}

// runDialer dials the addresses of entries in turn until ctx is canceled, which adding a link does.
func (m *Mesh) runDialer(ctx context.Context, peer *peerState, entries []Peer, delay time.Duration) {
	m.dialerCount.Add(1)
	defer m.dialerCount.Add(-1)
	refusalCount, deferralCount, needsPermit := 0, 0, true
	for attempt := 0; waitForDelay(ctx, delay); attempt++ {
		releasePermit := func() {}
		if needsPermit {
			releasePermit = m.acquireDialPermit(ctx)
		}
		if ctx.Err() != nil {
			releasePermit()
			return
		}
		if deferralCount < maxDeferralCount && peer.inboundHandshakes.countConnections() > 0 {
			releasePermit()
			deferralCount, delay = deferralCount+1, inboundHandshakeDelay
			continue
		}
		startTime := time.Now()
		interval := min(max(time.Duration(m.dialerCount.Load())*unreachableIntervalPerPeer, minUnreachableInterval), maxUnreachableInterval)
		timeout := dialTimeout
		if !needsPermit && interval > dialTimeout {
			timeout = probeDialTimeout
		}
		isRefused := m.dialPeer(ctx, peer, entries[attempt%len(entries)], timeout)
		releasePermit()
		// Unreachable peers need no permit: they would occupy all of them for the duration of a partition.
		needsPermit = isRefused
		if isRefused {
			refusalCount++
			delay = computeBackoff(refusalCount)
		} else {
			delay = addJitter(interval) - time.Since(startTime)
		}
	}
}

// acquireDialPermit blocks until a permit is free or ctx is canceled, and returns the function that releases it.
func (m *Mesh) acquireDialPermit(ctx context.Context) (release func()) {
	if m.dialPermits.Acquire(ctx, 1) != nil {
		return func() {}
	}
	releaseOnce := sync.OnceFunc(func() { m.dialPermits.Release(1) })
	timer := time.AfterFunc(maxDialPermitDuration, releaseOnce)
	return func() {
		timer.Stop()
		releaseOnce()
	}
}

// dialPeer makes one attempt to link with peer. It reports whether the remote host responded with a refusal.
func (m *Mesh) dialPeer(ctx context.Context, peer *peerState, entry Peer, timeout time.Duration) (isRefused bool) {
	m.dialsStarted.Add(1)
	dialContext, cancel := context.WithTimeout(ctx, timeout-rand.N(timeout/10))
	defer cancel()
	connection, err := m.config.Dial(dialContext, entry)
	if err != nil {
		m.config.Logger.Debug("dial peer", "peer", peer.id, "address", entry.Address, "error", err)
		dnsError, isDNSError := errors.AsType[*net.DNSError](err)
		isRefused = errors.Is(err, syscall.ECONNREFUSED) || (isDNSError && dnsError.IsNotFound)
		peer.isUnreachable.Store(!isRefused && len(peer.links.load()) == 0)
		return isRefused
	}
	peer.isUnreachable.Store(false)
	peer.outboundHandshakeCount.Add(1)
	defer peer.outboundHandshakeCount.Add(-1)
	if err = m.establishLink(connection, peer, true); err != nil {
		_ = connection.Close()
		m.logWarning("handshake with peer failed", "peer", peer.id, "address", entry.Address, "error", err)
	}
	return err != nil && !errors.Is(err, os.ErrDeadlineExceeded) && !errors.Is(err, syscall.ETIMEDOUT)
}

// computeBackoff returns the delay after failureCount consecutive failures.
func computeBackoff(failureCount int) time.Duration {
	return addJitter(min(minRedialBackoff<<min(failureCount, 16), maxRedialBackoff))
}

// addJitter returns a random duration between half of duration and duration.
func addJitter(duration time.Duration) time.Duration { return duration - rand.N(duration/2) }

// waitForDelay returns true after delay, or false as soon as ctx is canceled.
func waitForDelay(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
	return ctx.Err() == nil
}
