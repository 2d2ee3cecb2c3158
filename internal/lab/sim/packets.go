package sim

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/sites"
	"laketon.example/laketon/internal/protocol"
)

const (
	regionCount   = 3
	burstDuration = 30 * time.Millisecond
	// segmentSize, initialWindow (in segments) and minRetransmissionTimeout are those of TCP on Linux.
	segmentSize              = 1400
	initialWindow            = 10
	minRetransmissionTimeout = 200 * time.Millisecond
	// packetOverhead is the size of the IP, transport and encryption headers.
	packetOverhead = 70
)

var regionNames = [regionCount]string{"region-0", "region-1", "region-2"}

// Topology describes the IP packets below the messages. Member id is in region id%3.
// With the zero value, stream messages are as independent of each other as datagrams.
type Topology struct {
	// RoundTrips holds the round trips from region 0 to 1, from 1 to 2 and from 2 to 0.
	RoundTrips [regionCount]time.Duration
	// PacketLossRate is the share of the packets between regions that are lost, independently.
	PacketLossRate float64
	// BurstRate is the share of the windows of 30 ms in which a member's uplink is down, and likewise its downlink.
	BurstRate float64
	// UplinkBytesPerSecond, unless 0, limits what each member sends.
	UplinkBytesPerSecond int
	// HasSixSites replaces the regions and RoundTrips with those of package sites.
	HasSixSites bool
	// RoundTripFactor, unless 0, multiplies the round trips.
	RoundTripFactor float64
}

// getSiteName returns the name of the site or region of member id.
func (topology *Topology) getSiteName(id protocol.MemberID) string {
	if topology.HasSixSites {
		return sites.GetSite(int(id)).String()
	}
	return regionNames[id%regionCount]
}

func (topology *Topology) getMaxRoundTrip() time.Duration {
	if topology.HasSixSites {
		return scaleDuration(sites.MaxRoundTrip, topology.RoundTripFactor)
	}
	return scaleDuration(slices.Max(topology.RoundTrips[:]), topology.RoundTripFactor)
}

// getDelay returns the propagation delay between two members.
func (topology *Topology) getDelay(from, to protocol.MemberID) time.Duration {
	var roundTrip time.Duration
	switch first, second := from%regionCount, to%regionCount; {
	case topology.HasSixSites:
		roundTrip = sites.GetRoundTrip(sites.GetSite(int(from)), sites.GetSite(int(to)))
	case second == (first+1)%regionCount:
		roundTrip = topology.RoundTrips[first]
	case second != first:
		roundTrip = topology.RoundTrips[second]
	}
	return scaleDuration(roundTrip, topology.RoundTripFactor) / 2
}

// isInBurst reports whether the uplink (direction 0) or downlink (1) of member id is down at instant.
func (s *Simulation) isInBurst(id protocol.MemberID, direction uint64, instant time.Duration) bool {
	var generator rand.PCG
	generator.Seed(uint64(instant/burstDuration), s.scenario.Seed<<32+2*uint64(id)+direction)
	return float64(generator.Uint64()) < s.network.conditions.BurstRate*(1<<64)
}

// isPacketLost draws the fate of a packet that is sent at departure.
func (s *Simulation) isPacketLost(from, to protocol.MemberID, departure time.Duration) bool {
	topology := &s.network.conditions.Topology
	isLost := topology.getSiteName(from) != topology.getSiteName(to) && s.drawChance(topology.PacketLossRate) ||
		topology.BurstRate > 0 && (s.isInBurst(from, 0, departure) || s.isInBurst(to, 1, departure+topology.getDelay(from, to)))
	if isLost {
		if s.recordPathDisturbance(from, to, 0); s.Trace != nil {
			s.writeTrace(from, "lost a packet to=%d", to)
		}
	}
	return isLost
}

// occupyUplink returns the time at which a message of size bytes has left the member. Only a datagram is dropped.
func (p *process) occupyUplink(size int, isDatagram bool) (departure time.Duration, isDropped bool) {
	s := p.simulation
	p.workload.sentCount++
	queueDelay, isDropped := p.queuePackets(size, isDatagram)
	departure = max(s.now, p.busyUntil)
	if rate := s.network.conditions.UplinkBytesPerSecond; rate > 0 {
		size += (1 + size/segmentSize) * packetOverhead
		departure = max(departure, p.uplinkBusyUntil) + time.Duration(size)*time.Second/time.Duration(rate)
		p.uplinkBusyUntil = departure
	}
	return max(departure, s.now+queueDelay), isDropped
}

// stream is one direction of a TCP connection.
type stream struct {
	lastArrival time.Duration
	// blocked holds, in order, a message with a lost segment and the messages behind it. Each time is when its last segment arrives.
	blocked []event
}

// sendOnStream schedules arrival for the time at which member to can read a message of size bytes.
func (p *process) sendOnStream(to protocol.MemberID, size int, delay time.Duration, arrival event) {
	s := p.simulation
	departure, _ := p.occupyUplink(size, false)
	if s.network.conditions.Topology == (Topology{}) {
		arrival.time = departure + delay
		s.queue.pushEvent(arrival)
		return
	}
	if p.streams == nil {
		p.streams = make([]stream, len(s.members))
	}
	link, roundTrip := &p.streams[to], s.network.conditions.getRoundTrip(p.id, to)
	sentAt, hasLoss := s.transferSegments(p.id, to, size, departure)
	if arrival.time = sentAt + delay; !hasLoss && len(link.blocked) == 0 {
		arrival.time = max(arrival.time, link.lastArrival)
		link.lastArrival = arrival.time
		s.queue.pushEvent(arrival)
		return
	}
	// The acknowledgement of this message reveals the earlier losses.
	for index := range link.blocked {
		if repairedAt := arrival.time + roundTrip*5/4; repairedAt < link.blocked[index].time {
			link.blocked[index].time = repairedAt
			s.schedule(repairedAt-s.now, func() { s.releaseBlocked(link) })
		}
	}
	link.blocked = append(link.blocked, arrival)
	s.schedule(arrival.time-s.now, func() { s.releaseBlocked(link) })
}

// transferSegments returns when the last necessary segment of a message is sent. The congestion window starts
// anew, as after an idle period. A later segment reveals a loss; that of the last one takes a timeout.
func (s *Simulation) transferSegments(from, to protocol.MemberID, size int, departure time.Duration) (lastSentAt time.Duration, hasLoss bool) {
	roundTrip, segmentCount := s.network.conditions.getRoundTrip(from, to), 1+size/segmentSize
	for index := range segmentCount {
		sentAt := departure + time.Duration(bits.Len(uint(index/initialWindow+1))-1)*roundTrip
		timeout, isRevealed := roundTrip+minRetransmissionTimeout, index < segmentCount-1
		for ; s.isPacketLost(from, to, sentAt); isRevealed = false {
			if hasLoss = true; isRevealed {
				sentAt += roundTrip * 5 / 4
			} else {
				sentAt, timeout = sentAt+timeout, 2*timeout
			}
		}
		lastSentAt = max(lastSentAt, sentAt)
	}
	return lastSentAt, hasLoss
}

func (s *Simulation) releaseBlocked(link *stream) {
	for ; len(link.blocked) > 0 && link.blocked[0].time <= s.now; link.blocked = link.blocked[1:] {
		link.lastArrival = max(link.lastArrival, s.now)
		link.blocked[0].time = link.lastArrival
		s.queue.pushEvent(link.blocked[0])
	}
}
