package wan

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// The second bytes of the addresses 10.x.0.0/16, which exist only inside the router's namespaces.
const (
	peerNetwork   = 9
	clientNetwork = 10
	// CallerAddress is the address of the router's own namespace on each client link.
	CallerAddress = "10.11.0.1"
)

const (
	ipv4HeaderSize = 20
	protocolUDP    = 17
	mtu            = 1500
	// deliveryQueueCount goroutines write packets, because the receiver's network stack runs in the writer's thread.
	deliveryQueueCount = 16
	// maxQueuedPacketCount bounds each delivery queue. Further packets are dropped.
	maxQueuedPacketCount = 1 << 16
	// setupConcurrency hosts are created at once.
	setupConcurrency = 8
)

func formatAddress(network byte, host int) string {
	return netip.AddrFrom4([4]byte{10, network, byte((host + 1) >> 8), byte(host + 1)}).String()
}

// GetPeerAddress returns the IP address at which the other hosts reach host, through the model.
func GetPeerAddress(host int) string { return formatAddress(peerNetwork, host) }

// GetClientAddress returns the IP address at which the router's own namespace reaches host, without delay or loss.
func GetClientAddress(host int) string { return formatAddress(clientNetwork, host) }

// Router connects network namespaces through a [Model]. It is safe for concurrent use.
type Router struct {
	hosts      []routedHost
	queues     [deliveryQueueCount]deliveryQueue
	closed     chan struct{}
	goroutines sync.WaitGroup

	mutex sync.Mutex
	model *Model
}

type routedHost struct{ namespace, tunnel *os.File }

// StartRouter creates the hosts of model. The process must have been started by [RunInPrivateNetwork].
func StartRouter(model *Model) (*Router, error) {
	if !HasPrivateNetwork() {
		return nil, errors.New("start router: the process shares the machine's network, expected a private network namespace")
	}
	router := &Router{model: model, hosts: make([]routedHost, len(model.paths)), closed: make(chan struct{})}
	var group errgroup.Group
	group.SetLimit(setupConcurrency)
	commands := []string{"link set lo up"}
	for index := range router.hosts {
		group.Go(func() (err error) {
			router.hosts[index], err = createHost(listHostCommands(index))
			return err
		})
		commands = append(commands, fmt.Sprintf("link set host%d arp off up\naddress add %s peer %s dev host%[1]d", index, CallerAddress, GetClientAddress(index)))
	}
	err := group.Wait()
	if err == nil {
		err = configureInterfaces(commands)
	}
	if err != nil {
		router.Close()
		return nil, fmt.Errorf("start router: %w", err)
	}
	for index := range router.queues {
		queue := &router.queues[index]
		queue.timer = time.NewTimer(0)
		router.goroutines.Go(func() { queue.deliverPackets(router.closed) })
	}
	for index := range router.hosts {
		router.goroutines.Go(func() { router.forwardPackets(index) })
	}
	return router, nil
}

// listHostCommands configures the tunnel and the client link. Both ends of the link have one hardware
// address and use no ARP, because all namespaces share the kernel's limit of 1,024 neighbours.
func listHostCommands(host int) []string {
	return []string{
		"link set lo up",
		fmt.Sprintf("address add %s/16 dev %s", GetPeerAddress(host), tunnelName),
		fmt.Sprintf("link set %s mtu %d txqueuelen 5000 up", tunnelName, mtu),
		fmt.Sprintf("link add clients address 02:00:00:00:00:01 type veth peer name host%d address 02:00:00:00:00:01 netns %d", host, os.Getpid()),
		"link set clients arp off up",
		fmt.Sprintf("address add %s peer %s dev clients", GetClientAddress(host), CallerAddress),
	}
}

const tunnelName = "wan"

// configureInterfaces runs commands of ip(8) in the network namespace of the calling thread.
func configureInterfaces(commands []string) error {
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run ip from the package iproute2: %w: %s", err, output)
	}
	return nil
}

// WrapCommand returns a command that executes command on host, in the same process.
func (router *Router) WrapCommand(host int, command []string) []string {
	return append([]string{"nsenter", fmt.Sprintf("--net=/proc/%d/fd/%d", os.Getpid(), router.hosts[host].namespace.Fd())}, command...)
}

// SetAccess replaces the state of each host's connection. Packets in flight are not affected.
func (router *Router) SetAccess(access []Access) {
	router.mutex.Lock()
	defer router.mutex.Unlock()
	copy(router.model.access, access)
}

// Close stops forwarding. The kernel removes each namespace once its processes have exited.
func (router *Router) Close() {
	close(router.closed)
	for _, host := range router.hosts {
		// The files hold no data, and are nil for a host that was not created.
		_, _ = host.tunnel.Close(), host.namespace.Close()
	}
	router.goroutines.Wait()
}

func (router *Router) forwardPackets(source int) {
	buffer := make([]byte, mtu)
	for {
		byteCount, err := router.hosts[source].tunnel.Read(buffer)
		if err != nil {
			return
		}
		destination := int(binary.BigEndian.Uint16(buffer[ipv4HeaderSize-2:])) - 1
		if byteCount < ipv4HeaderSize || buffer[0]>>4 != 4 || destination < 0 || destination >= len(router.hosts) {
			continue
		}
		router.mutex.Lock()
		// Without its monotonic reading, a time is ordered as the model orders it.
		arrival, isDelivered := router.model.schedulePacket(packetHeader{source, destination, byteCount, buffer[9] == protocolUDP}, time.Now().Round(0))
		router.mutex.Unlock()
		if isDelivered {
			router.queues[destination%deliveryQueueCount].addPacket(&packet{arrival, router.hosts[destination].tunnel, slices.Clone(buffer[:byteCount])})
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
