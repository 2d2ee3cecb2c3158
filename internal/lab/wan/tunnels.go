package wan

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	tunnelName     = "wan"
	ipv4HeaderSize = 20
	protocolUDP    = 17
	mtu            = 1500
	// deliveryQueueCount goroutines write packets, because the receiver's network stack runs in the writer's thread.
	deliveryQueueCount = 16
	// maxQueuedPacketCount bounds each delivery queue. Further packets are dropped.
	maxQueuedPacketCount = 1 << 16
)

// tunnelForwarder reads each host's packets from a TUN device, and writes them to their destination's when the model says.
type tunnelForwarder struct {
	hosts      []routedHost
	queues     [deliveryQueueCount]deliveryQueue
	closed     chan struct{}
	goroutines sync.WaitGroup
	model      *Model
}

func (*tunnelForwarder) configureHost(host int) (*os.File, error) {
	tunnel, err := openTunnel()
	if err != nil {
		return nil, err
	}
	return tunnel, configureInterfaces(
		fmt.Sprintf("address add %s/16 dev %s", GetPeerAddress(host), tunnelName),
		fmt.Sprintf("link set %s mtu %d txqueuelen 5000 up", tunnelName, mtu),
	)
}

func (forwarder *tunnelForwarder) startForwarding(hosts []routedHost) error {
	forwarder.hosts = hosts
	for index := range forwarder.queues {
		queue := &forwarder.queues[index]
		queue.timer = time.NewTimer(0)
		forwarder.goroutines.Go(func() { queue.deliverPackets(forwarder.closed) })
	}
	for index := range hosts {
		forwarder.goroutines.Go(func() { forwarder.forwardPackets(index) })
	}
	return nil
}

func (forwarder *tunnelForwarder) setAccess(access []Access) error {
	forwarder.model.setAccess(access)
	return nil
}

func (forwarder *tunnelForwarder) stopForwarding() {
	close(forwarder.closed)
	forwarder.goroutines.Wait()
}

func (forwarder *tunnelForwarder) forwardPackets(source int) {
	buffer := make([]byte, mtu)
	for {
		byteCount, err := forwarder.hosts[source].tunnel.Read(buffer)
		if err != nil {
			return
		}
		destination := int(binary.BigEndian.Uint16(buffer[ipv4HeaderSize-2:])) - 1
		if byteCount < ipv4HeaderSize || buffer[0]>>4 != 4 || destination < 0 || destination >= len(forwarder.hosts) {
			continue
		}
		// Without its monotonic reading, a time is ordered as the model orders it.
		arrival, isDelivered := forwarder.model.schedulePacket(packetHeader{source, destination, byteCount, buffer[9] == protocolUDP}, time.Now().Round(0))
		if isDelivered {
			forwarder.queues[destination%deliveryQueueCount].addPacket(&packet{arrival, forwarder.hosts[destination].tunnel, slices.Clone(buffer[:byteCount])})
		}
	}
}

type packet struct {
	arrival time.Time
	tunnel  *os.File
	data    []byte
}

type deliveryQueue struct {
	mutex sync.Mutex
	timer *time.Timer
	// packets is in ascending order of arrival.
	packets []*packet
}

func (queue *deliveryQueue) countArrivals(instant time.Time) int {
	return sort.Search(len(queue.packets), func(index int) bool { return queue.packets[index].arrival.After(instant) })
}

func (queue *deliveryQueue) addPacket(next *packet) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.packets) == maxQueuedPacketCount {
		return
	}
	index := queue.countArrivals(next.arrival)
	if queue.packets = slices.Insert(queue.packets, index, next); index == 0 {
		queue.timer.Reset(time.Until(next.arrival))
	}
}

// takeDuePackets also sets the timer for the next packet.
func (queue *deliveryQueue) takeDuePackets() (due []*packet) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	count := queue.countArrivals(time.Now())
	if due, queue.packets = queue.packets[:count], queue.packets[count:]; len(queue.packets) > 0 {
		queue.timer.Reset(time.Until(queue.packets[0].arrival))
	}
	return due
}

func (queue *deliveryQueue) deliverPackets(closed <-chan struct{}) {
	for {
		select {
		case <-closed:
			return
		case <-queue.timer.C:
		}
		for _, due := range queue.takeDuePackets() {
			_, _ = due.tunnel.Write(due.data) // It fails only after Close.
		}
	}
}
