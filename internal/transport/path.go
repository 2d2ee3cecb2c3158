package transport

import (
	"crypto/rand"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A path loses its datagrams when maxUnansweredCount probes in a row, one each monitorInterval, get no response.
	// Probing then backs off to maxProbeInterval.
	maxUnansweredCount = 5
	maxProbeInterval   = 8 * time.Second
	// confirmationLifetime is how long datagrams are sent before the path is probed again. An idle path is not probed.
	confirmationLifetime = 5 * time.Second
	// natRefreshInterval is below the 30 s after which many NATs forget an idle mapping.
	natRefreshInterval = 15 * time.Second
	// A node pads one probe in paddingIntervalPerPeer. With the responses to its peers' probes, that is 0.1 Mbit/s.
	paddingIntervalPerPeer = 200 * time.Millisecond

	roundTripSampleCount = 4
	maxRoundTrip         = 10 * time.Second
	minMaterialChange    = 2 * time.Millisecond
)

// challenge is unpredictable, so only a peer that receives at an address can return the one that was sent there.
type challenge [8]byte

// candidate is an address at which the peer may receive datagrams.
type candidate struct {
	address   netip.AddrPort
	challenge challenge
	// isPadded is set only in a copy that describes a probe to send.
	isPadded bool
}

func newCandidate(address netip.AddrPort) candidate {
	created := candidate{address: address}
	_, _ = rand.Read(created.challenge[:]) // It never fails.
	return created
}

// pathState decides when to probe a link's path, and concludes from the responses where datagrams go and what the round
// trip is. It does no I/O, and is safe for concurrent use.
type pathState struct {
	// destination is nil unless the peer has returned a challenge that was sent there, and still responds.
	destination atomic.Pointer[netip.AddrPort]

	mutex sync.Mutex
	// listed comes from the peer's entry. observed is the source of its probes if that differs, as behind a NAT.
	listed, observed      candidate
	probedAt, confirmedAt time.Time
	unansweredCount       int
	// paddingInterval separates the padded probes of a path that passes them. It is 0 if the peer answers none.
	paddingInterval time.Duration
	paddedAt        time.Time
	// unansweredPaddedCount is the part of unansweredCount that only a padded response clears.
	unansweredPaddedCount int
	awaitsResponse        bool
	// tcpRoundTrip is the kernel's minimum. It ends at the first proxy, so it is only a lower bound for samples, which are
	// the round trips of the latest probes, newest first.
	tcpRoundTrip time.Duration
	samples      [roundTripSampleCount]time.Duration
	// streamSamples are the round trips of the probes on the TLS link since the last datagram response, newest first.
	streamSamples        [roundTripSampleCount]time.Duration
	streamProbedAt       time.Time
	awaitsStreamResponse bool
}

// newPathState uses handshakeDuration as the round trip until a probe returns, if tcpRoundTrip is 0 for unknown.
func newPathState(listedAddress netip.AddrPort, tcpRoundTrip, handshakeDuration time.Duration) *pathState {
	p := &pathState{listed: newCandidate(listedAddress), tcpRoundTrip: tcpRoundTrip}
	if tcpRoundTrip == 0 {
		for index := range p.samples {
			p.samples[index] = handshakeDuration
		}
	}
	return p
}

func isMaterialChange(previous, current time.Duration) bool {
	return (current - previous).Abs() > max(minMaterialChange, previous/4)
}

func (p *pathState) getRoundTripLocked() time.Duration {
	return max(p.tcpRoundTrip, slices.Min(p.samples[:]), slices.Min(p.streamSamples[:]))
}

// countExcessProbesLocked is negative until the path counts as blocked. Probes that may be in flight do not count.
func (p *pathState) countExcessProbesLocked() int {
	return p.unansweredCount - 1 - maxUnansweredCount - int(p.getRoundTripLocked()/monitorInterval)
}

func (p *pathState) getMeasurements() (roundTrip time.Duration, isBlocked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getRoundTripLocked(), p.countExcessProbesLocked() >= 0
}

func (p *pathState) setTCPRoundTrip(roundTrip time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tcpRoundTrip = roundTrip
}

func (p *pathState) startProbesLocked(now time.Time) []candidate {
	p.probedAt = now
	if p.unansweredCount++; p.countExcessProbesLocked() >= 0 {
		p.destination.Store(nil)
	}
	probes := []candidate{p.listed, p.observed}
	// Padding on a path that does not respond could keep a congested link full.
	if p.paddingInterval > 0 && !p.awaitsResponse && (p.unansweredPaddedCount > 0 || now.Sub(p.paddedAt) >= p.paddingInterval) {
		probes[0].isPadded, probes[1].isPadded, p.paddedAt = true, true, now
		p.unansweredPaddedCount++
	}
	p.awaitsResponse = true
	return slices.DeleteFunc(probes, func(c candidate) bool { return !c.address.IsValid() })
}

// advanceState is called each monitorInterval while the path is in use, and then until isSettled. It returns the probes to send.
func (p *pathState) advanceState(now time.Time, isInUse bool) (probes []candidate, isSettled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	destination, age := p.destination.Load(), now.Sub(p.confirmedAt)
	isListed := destination != nil && *destination == p.listed.address
	var isDue bool
	if destination == nil {
		excessCount := p.countExcessProbesLocked()
		isDue = excessCount <= 0 || now.Sub(p.probedAt) >= min(time.Duration(excessCount)*time.Second, maxProbeInterval)
	} else {
		// One slow sample changes nothing, but is followed up until the others agree or it is disproved.
		isDue = p.unansweredCount > 0 || isMaterialChange(p.getRoundTripLocked(), max(p.samples[0], p.tcpRoundTrip)) ||
			(isInUse && age >= confirmationLifetime) || (!isListed && age >= natRefreshInterval)
	}
	if isDue {
		return p.startProbesLocked(now), false
	}
	return nil, isListed
}

// handleProbe notes the source of an authentic probe, and returns the probes to send with the response.
func (p *pathState) handleProbe(now time.Time, source netip.AddrPort) []candidate {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if source != p.listed.address && source != p.observed.address {
		p.observed = newCandidate(source)
	}
	if p.destination.Load() != nil || now.Sub(p.probedAt) < monitorInterval {
		return nil
	}
	return p.startProbesLocked(now)
}

// confirmPadding precedes the handleResponse of a padded response.
func (p *pathState) confirmPadding(returned challenge) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if returned == p.listed.challenge || p.observed.address.IsValid() && returned == p.observed.challenge {
		p.unansweredPaddedCount = 0
	}
}

// handleResponse confirms the address to which returned was sent, unless a padded probe is unanswered.
func (p *pathState) handleResponse(now time.Time, returned challenge, roundTrip time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	confirmed := &p.listed
	if returned != p.listed.challenge {
		confirmed = &p.observed
		// The listed address needs no NAT refresh, so it is kept through a few lost probes.
		destination := p.destination.Load()
		keepsListed := destination != nil && *destination == p.listed.address && p.unansweredCount <= maxUnansweredCount/2
		if keepsListed || !p.observed.address.IsValid() || returned != p.observed.challenge {
			return
		}
	}
	if p.unansweredPaddedCount == 0 {
		p.destination.Store(new(confirmed.address))
	}
	*confirmed = newCandidate(confirmed.address)
	p.confirmedAt, p.unansweredCount, p.awaitsResponse = now, p.unansweredPaddedCount, false
	addSample(p.samples[:], roundTrip)
	clear(p.streamSamples[:])
}

func addSample(samples []time.Duration, roundTrip time.Duration) {
	copy(samples[1:], samples)
	samples[0] = min(max(roundTrip, 0), maxRoundTrip)
}

// startStreamProbe reports whether a blocked path is due for a probe on the TLS link.
func (p *pathState) startStreamProbe(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	interval := maxProbeInterval
	if p.awaitsStreamResponse {
		interval = unreadTimeout // Only a full send queue loses a probe or its response.
	}
	if p.countExcessProbesLocked() < 0 || now.Sub(p.streamProbedAt) < interval {
		return false
	}
	p.streamProbedAt, p.awaitsStreamResponse = now, true
	return true
}

// handleStreamResponse reports whether a probe of startStreamProbe was unanswered. Its round trip includes
// the queues and scheduling delays of both ends, so one below minRoundTrip counts as 0.
func (p *pathState) handleStreamResponse(now time.Time, minRoundTrip time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.awaitsStreamResponse {
		return false
	}
	roundTrip := now.Sub(p.streamProbedAt)
	if roundTrip < minRoundTrip {
		roundTrip = 0
	}
	p.awaitsStreamResponse = false
	addSample(p.streamSamples[:], roundTrip)
	return true
}
