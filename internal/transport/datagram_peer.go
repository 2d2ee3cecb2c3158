package transport

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"
)

// A process is down when it says so, when its host refuses a packet, or when it does not answer probes. Replies of
// the protocol above count as answers, so a healthy round causes no acknowledgement and sets no timer.
const (
	// maxUnansweredCount is the number of consecutive voting frames to a process after which it must acknowledge.
	maxUnansweredCount = 3
	// A process is silent after maxProbeCount probes, which takes about as long as the TCP user timeout of a link.
	probeInterval = 500 * time.Millisecond
	maxProbeCount = 4

	// The interval between attempts to reach a peer that is down doubles up to a limit, which grows with the number of such peers.
	minAttemptInterval     = 250 * time.Millisecond
	minAttemptLimit        = time.Second
	maxAttemptLimit        = 5 * time.Second
	attemptIntervalPerPeer = 10 * time.Millisecond
	// A silent process is probed on its session, which survives a partition. Every few attempts also start a handshake.
	attemptsPerSilentHandshake = 8
	// A process that has exited starts a handshake when it restarts, so its backoff begins after this many doublings.
	exitBackoffCount = 4
	// deadlineTolerance lets one wake-up serve the deadlines of several peers.
	deadlineTolerance = 100 * time.Millisecond

	// maxSessionCount keeps the replaced session of a process, on which packets may be in flight.
	maxSessionCount = 2
)

// datagramPeer is the state of one member ID.
type datagramPeer struct {
	id            PeerID
	entries       []Peer
	budgets       *budgets
	presharedKeys map[[32]byte][]byte // By identity key.
	// initiations holds at most one session for each entry.
	initiations, responses []*session
	processes              []*process
	// generation is the highest of the established sessions.
	generation              uint64
	attemptCount, exitCount int
	isResolving             bool
	reportedState           linkState
}

// process is a remote process with at least one established session.
type process struct {
	// sessions is in order of preference.
	sessions        []*session
	requestsCopies  bool
	unansweredCount int
	// isAwaited is set from a request for an acknowledgement until any packet arrives.
	isAwaited  bool
	probeCount int
	// isUnconfirmed is set from the arrival of another process under the same key until any packet arrives.
	isUnconfirmed bool
}

func (p *process) isSilent() bool { return p.probeCount > maxProbeCount }

// getLinkState counts the processes that are not silent, and a second one only after the first has responded.
func (p *datagramPeer) getLinkState() (state linkState) {
	for _, candidate := range p.processes {
		if candidate.isSilent() {
			continue
		}
		if state.processCount++; state.processCount == 1 {
			state.instanceID = candidate.sessions[0].instanceID
		}
		if candidate.isUnconfirmed {
			break
		}
	}
	return state
}

func (d *DatagramNetwork) queueReportLocked(peer *datagramPeer) {
	if state := peer.getLinkState(); state != peer.reportedState {
		peer.reportedState = state
		d.reports = append(d.reports, linkReport{peer.id, state.processCount})
	}
}

// removeEstablishedLocked discards the established sessions that satisfy isRemoved, and each process that has no other.
func (d *DatagramNetwork) removeEstablishedLocked(peer *datagramPeer, isRemoved func(*session) bool) {
	peer.processes = slices.DeleteFunc(peer.processes, func(candidate *process) bool {
		d.removeSessionsLocked(&candidate.sessions, isRemoved)
		return len(candidate.sessions) == 0
	})
	d.queueReportLocked(peer)
}

// establishSessionLocked adds a session whose remote end has proved that it holds the keys. It refuses a third process.
func (d *DatagramNetwork) establishSessionLocked(now time.Time, output *packetBatch, added *session) bool {
	peer := added.peer
	peer.initiations, peer.responses = deleteElement(peer.initiations, added), deleteElement(peer.responses, added)
	d.removeSessionsLocked(&peer.initiations, matchAnySession)
	added.handshake, added.handshakePacket = nil, nil
	// Two processes cannot share an address, so a restart is reported as down and up.
	d.removeEstablishedLocked(peer, func(s *session) bool {
		return s.instanceID != added.instanceID && (s.address == added.address || s.process.isSilent())
	})
	index := slices.IndexFunc(peer.processes, func(p *process) bool { return p.sessions[0].instanceID == added.instanceID })
	if index < 0 {
		index = len(peer.processes)
		for _, existing := range peer.processes {
			existing.isUnconfirmed = existing.isUnconfirmed || index < maxProcessCount
			d.awaitAcknowledgementLocked(now, peer, existing)
			d.sendProbeLocked(now, output, existing)
		}
		if index == maxProcessCount {
			delete(d.sessions, added.localIndex)
			d.mesh.handshakesRefused.Add(1)
			return false
		}
		peer.processes = append(peer.processes, new(process))
	}
	owner := peer.processes[index]
	position := slices.IndexFunc(owner.sessions, added.isPreferredTo)
	if position < 0 {
		position = min(len(owner.sessions), maxSessionCount-1)
	}
	added.process, owner.sessions = owner, slices.Insert(owner.sessions, position, added)
	if len(owner.sessions) > maxSessionCount {
		replaced := owner.sessions[maxSessionCount]
		d.removeSessionsLocked(&owner.sessions, func(s *session) bool { return s == replaced })
	}
	peer.generation, peer.attemptCount, peer.exitCount = max(peer.generation, added.generation), 0, 0
	d.sessionsEstablished.Add(1)
	d.markResponsiveLocked(peer, owner)
	d.queueReportLocked(peer)
	d.cancelAttemptIfSettledLocked(peer)
	return true
}

// markResponsiveLocked is called for each authentic packet of source.
func (d *DatagramNetwork) markResponsiveLocked(peer *datagramPeer, source *process) {
	if source.unansweredCount = 0; source.isAwaited {
		source.isAwaited, source.isUnconfirmed, source.probeCount, peer.attemptCount = false, false, 0, 0
		d.queueReportLocked(peer)
		d.cancelAttemptIfSettledLocked(peer)
	}
}

func (d *DatagramNetwork) awaitAcknowledgementLocked(now time.Time, peer *datagramPeer, receiver *process) {
	if !receiver.isAwaited {
		receiver.isAwaited = true
		d.scheduleAttemptLocked(peer, now.Add(probeInterval))
	}
}

func (d *DatagramNetwork) sendProbeLocked(now time.Time, output *packetBatch, receiver *process) {
	d.sealPacketLocked(now, output, receiver, uint8(laneControl)|flagRequestsAcknowledgement, nil)
}

// handleExitLocked removes the process, if any, that is no longer at the address of ended.
func (d *DatagramNetwork) handleExitLocked(now time.Time, ended *session) {
	peer := ended.peer
	d.removeEstablishedLocked(peer, func(s *session) bool { return s.process == ended.process })
	if len(peer.processes) == 0 {
		delete(d.deadlines, peer)
		d.scheduleAttemptLocked(peer, now.Add(computeBackoff(exitBackoffCount+peer.exitCount)))
		peer.exitCount++
	} else if !d.hasCurrentSessionLocked(peer) {
		d.scheduleAttemptLocked(peer, now.Add(minAttemptLimit))
	}
}

func (d *DatagramNetwork) replaceEntriesLocked(now time.Time, peer *datagramPeer, entries []Peer) {
	peer.entries, peer.presharedKeys, peer.attemptCount, peer.exitCount = entries, nil, 0, 0
	isUnlisted := func(s *session) bool {
		return !slices.ContainsFunc(entries, func(entry Peer) bool { return entry.IdentityKey == s.identityKey })
	}
	d.removeSessionsLocked(&peer.initiations, isUnlisted)
	d.removeSessionsLocked(&peer.responses, isUnlisted)
	d.removeEstablishedLocked(peer, isUnlisted)
	d.scheduleAttemptLocked(peer, now)
	notifyChannel(d.wake)
}

// drawRenewalDelay spreads the handshakes that follow a key rotation.
func (d *DatagramNetwork) drawRenewalDelay(peer *datagramPeer) time.Duration {
	if len(peer.processes) == 0 {
		return 0
	}
	return rand.N(renewalPeriodCount * min(d.mesh.config.Period, maxBudgetPeriod))
}

// hasCurrentSessionLocked reports whether a process of peer has accepted the current identity key.
func (d *DatagramNetwork) hasCurrentSessionLocked(peer *datagramPeer) bool {
	return slices.ContainsFunc(peer.processes, func(p *process) bool { return p.sessions[0].local == d.static })
}

// cancelAttemptIfSettledLocked reports whether peer needs neither a handshake nor a probe.
func (d *DatagramNetwork) cancelAttemptIfSettledLocked(peer *datagramPeer) bool {
	isAwaited := slices.ContainsFunc(peer.processes, func(p *process) bool { return p.isAwaited })
	isSettled := len(peer.entries) == 0 || !isAwaited && d.hasCurrentSessionLocked(peer)
	if isSettled {
		delete(d.deadlines, peer)
	}
	return isSettled
}

// scheduleAttemptLocked keeps an earlier deadline of peer.
func (d *DatagramNetwork) scheduleAttemptLocked(peer *datagramPeer, deadline time.Time) {
	if existing, isScheduled := d.deadlines[peer]; !isScheduled || deadline.Before(existing) {
		d.deadlines[peer] = deadline
		notifyChannel(d.wake)
	}
}

func notifyChannel(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// runMaintenance makes the attempts that are due, in the random order of the map.
func (d *DatagramNetwork) runMaintenance() {
	for {
		var due []*datagramPeer
		var expiry <-chan time.Time
		d.updateState(func(now time.Time, _ *packetBatch) {
			delay := maxRedialBackoff
			for peer, deadline := range d.deadlines {
				if delay = min(delay, deadline.Sub(now)); deadline.Sub(now) < deadlineTolerance {
					due = append(due, peer)
				}
			}
			if len(d.deadlines) > 0 {
				expiry = time.After(delay)
			}
		})
		for _, peer := range due {
			d.updateState(func(now time.Time, output *packetBatch) { d.makeAttemptLocked(now, output, peer) })
		}
		d.deliverReports()
		select {
		case <-d.mesh.lifetime.Done():
			return
		case <-d.wake:
		case <-expiry:
		}
	}
}

// makeAttemptLocked sends the probes and the initiations that peer needs. It counts probes, not time, so a pause of
// this process does not make its peers silent.
func (d *DatagramNetwork) makeAttemptLocked(now time.Time, output *packetBatch, peer *datagramPeer) {
	if d.cancelAttemptIfSettledLocked(peer) {
		return
	}
	isProbing := false
	for _, receiver := range peer.processes {
		if receiver.isAwaited {
			receiver.probeCount++
			isProbing = isProbing || !receiver.isSilent()
			d.sendProbeLocked(now, output, receiver)
		}
	}
	if peer.getLinkState().processCount > 0 {
		d.removeEstablishedLocked(peer, func(s *session) bool { return s.process.isSilent() })
	}
	d.queueReportLocked(peer)
	isStale := peer.reportedState.processCount == 0 && (peer.attemptCount+1)%attemptsPerSilentHandshake == 0
	// The first attempt yields to a handshake that the peer has begun.
	if (isStale || !d.hasCurrentSessionLocked(peer)) && (peer.attemptCount > 0 || len(peer.responses) == 0) {
		d.initiateLocked(output, peer)
	}
	interval := probeInterval
	if !isProbing {
		limit := min(max(time.Duration(len(d.deadlines))*attemptIntervalPerPeer, minAttemptLimit), maxAttemptLimit)
		interval = min(minAttemptInterval<<min(peer.attemptCount, 8), limit)
		peer.attemptCount++
	}
	d.deadlines[peer] = now.Add(interval)
	notifyChannel(d.wake)
}

// initiateLocked sends an initiation to each entry of peer. It resolves host names on another goroutine.
func (d *DatagramNetwork) initiateLocked(output *packetBatch, peer *datagramPeer) {
	var namedEntries []Peer
	for _, entry := range peer.entries {
		if address, err := netip.ParseAddrPort(entry.Address); err == nil {
			d.logHandshakeError(entry, d.sendInitiationLocked(output, peer, entry.IdentityKey, address))
		} else {
			namedEntries = append(namedEntries, entry)
		}
	}
	if len(namedEntries) == 0 || peer.isResolving {
		return
	}
	peer.isResolving = true
	attempt := peer.attemptCount
	d.mesh.goroutines.Go(func() {
		for _, entry := range namedEntries {
			address, err := resolveAddress(d.mesh.lifetime, entry.Address, attempt)
			d.updateState(func(_ time.Time, output *packetBatch) {
				if err == nil && slices.Contains(peer.entries, entry) {
					err = d.sendInitiationLocked(output, peer, entry.IdentityKey, address)
				}
			})
			d.logHandshakeError(entry, err)
		}
		d.updateState(func(time.Time, *packetBatch) { peer.isResolving = false })
	})
}

func (d *DatagramNetwork) logHandshakeError(entry Peer, err error) {
	if err != nil {
		d.mesh.logWarning("start handshake with peer", "peer", entry.ID, "address", entry.Address, "error", err)
	}
}

// resolveAddress returns another of the host's IP addresses for each attempt.
func resolveAddress(ctx context.Context, address string, attempt int) (netip.AddrPort, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return netip.AddrPort{}, err
	}
	candidates, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(candidates[attempt%len(candidates)].Unmap(), uint16(port)), nil
}
