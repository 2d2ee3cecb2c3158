package wan

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

// The second bytes of the addresses 10.x.0.0/16, which exist only inside the router's namespaces.
const (
	peerNetwork   = 9
	clientNetwork = 10
	// CallerAddress is the address of the router's own namespace on each client link.
	CallerAddress = "10.11.0.1"
)

// setupConcurrency hosts are created at once.
const setupConcurrency = 8

func formatAddress(network byte, host int) string {
	return netip.AddrFrom4([4]byte{10, network, byte((host + 1) >> 8), byte(host + 1)}).String()
}

// GetPeerAddress returns the IP address at which the other hosts reach host.
func GetPeerAddress(host int) string { return formatAddress(peerNetwork, host) }

// GetClientAddress returns the IP address at which the router's own namespace reaches host, without delay or loss.
func GetClientAddress(host int) string { return formatAddress(clientNetwork, host) }

// Router connects network namespaces, its hosts.
type Router struct {
	hosts     []routedHost
	forwarder forwarder
	// niceIncrement returns a child to the priority that this process started with.
	niceIncrement int
}

// routedHost has a tunnel only if a tunnelForwarder passes its packets.
type routedHost struct{ namespace, tunnel *os.File }

// forwarder passes the packets between the peer addresses.
type forwarder interface {
	// configureHost runs in the namespace of host, once that has its client link.
	configureHost(host int) (tunnel *os.File, err error)
	startForwarding(hosts []routedHost) error
	setAccess(access []Access) error
	// stopForwarding is called after the tunnels are closed.
	stopForwarding()
}

// StartRouter creates the hosts of model, and passes their packets through it in this process.
// The process must have been started by [RunInPrivateNetwork].
func StartRouter(model *Model) (*Router, error) {
	router, err := startRouter(len(model.paths), &tunnelForwarder{model: model, closed: make(chan struct{})})
	if err == nil {
		// At equal priority, busy hosts leave the router so little CPU time that some of their packets wait for seconds.
		router.niceIncrement = raisePriority()
	}
	return router, err
}

// StartKernelRouter is [StartRouter] for a network without delay, loss or bandwidth limits.
// The kernel forwards each packet within its sender's system call, so no packet waits for this process.
func StartKernelRouter(hostCount int) (*Router, error) {
	return startRouter(hostCount, kernelForwarder{})
}

func startRouter(hostCount int, forwarder forwarder) (*Router, error) {
	if !HasPrivateNetwork() {
		return nil, errors.New("start router: the process shares the machine's network, expected a private network namespace")
	}
	router := &Router{forwarder: forwarder, hosts: make([]routedHost, hostCount)}
	var group errgroup.Group
	group.SetLimit(setupConcurrency)
	commands := []string{"link set lo up"}
	for index := range router.hosts {
		host := &router.hosts[index]
		group.Go(func() (err error) {
			host.namespace, err = createNamespace(func() (err error) {
				if err = configureInterfaces(listHostCommands(index)...); err == nil {
					host.tunnel, err = forwarder.configureHost(index)
				}
				return err
			})
			return err
		})
		commands = append(commands, fmt.Sprintf("link set host%d arp off up\naddress add %s peer %s dev host%[1]d", index, CallerAddress, GetClientAddress(index)))
	}
	err := group.Wait()
	if err == nil {
		err = configureInterfaces(commands...)
	}
	if err == nil {
		err = forwarder.startForwarding(router.hosts)
	}
	if err != nil {
		router.Close()
		return nil, fmt.Errorf("start router: %w", err)
	}
	return router, nil
}

// listHostCommands configures the client link. Both of its ends have one hardware address
// and use no ARP, because all namespaces share the kernel's limit of 1,024 neighbours.
func listHostCommands(host int) []string {
	return []string{
		"link set lo up",
		fmt.Sprintf("link add clients address 02:00:00:00:00:01 type veth peer name host%d address 02:00:00:00:00:01 netns %d", host, os.Getpid()),
		"link set clients arp off up",
		fmt.Sprintf("address add %s peer %s dev clients", GetClientAddress(host), CallerAddress),
	}
}

// configureInterfaces runs commands of ip(8) in the network namespace of the calling thread.
func configureInterfaces(commands ...string) error {
	return runScript(exec.Command("ip", "-batch", "-"), "iproute2", commands)
}

func runScript(command *exec.Cmd, packageName string, lines []string) error {
	command.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("run %s from the package %s: %w: %s", command.Args[0], packageName, err, output)
	}
	return nil
}

// WrapCommand returns a command that executes command on host, in the same process.
func (router *Router) WrapCommand(host int, command []string) []string {
	namespace := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), router.hosts[host].namespace.Fd())
	return append([]string{"nice", "-n", strconv.Itoa(router.niceIncrement), "nsenter", "--net=" + namespace}, command...)
}

// SetAccess replaces the state of each host's connection. Packets in flight are not affected.
func (router *Router) SetAccess(access []Access) error { return router.forwarder.setAccess(access) }

// Close stops forwarding. The kernel removes each namespace once its processes have exited.
func (router *Router) Close() {
	for _, host := range router.hosts {
		// The files hold no data, and are nil for a host that was not created.
		_, _ = host.tunnel.Close(), host.namespace.Close()
	}
	router.forwarder.stopForwarding()
}
