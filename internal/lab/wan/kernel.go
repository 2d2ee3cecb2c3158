package wan

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// kernelForwarder routes the peer addresses over the client links, and drops packets with nftables.
type kernelForwarder struct{}

func (kernelForwarder) configureHost(host int) (*os.File, error) {
	return nil, configureInterfaces(
		fmt.Sprintf("address add %s dev clients", GetPeerAddress(host)),
		fmt.Sprintf("route add 10.%d.0.0/16 via %s src %s", peerNetwork, CallerAddress, GetPeerAddress(host)),
	)
}

func (kernelForwarder) startForwarding(hosts []routedHost) error {
	commands := make([]string, len(hosts))
	for host := range hosts {
		commands[host] = fmt.Sprintf("route add %s via %s", GetPeerAddress(host), GetClientAddress(host))
	}
	// The setting belongs to the router's own namespace.
	return errors.Join(configureInterfaces(commands...), os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
}

// setAccess replaces all rules in one transaction.
func (kernelForwarder) setAccess(access []Access) error {
	var partitioned, blocked []string
	sides := make(map[int][]string)
	for host, state := range access {
		if state.Delay != 0 || state.BitsPerSecond != 0 {
			return fmt.Errorf("host=%d has delay=%s bitsPerSecond=%g, expected 0 in a kernel router", host, state.Delay, state.BitsPerSecond)
		}
		if state.Side != 0 {
			partitioned, sides[state.Side] = append(partitioned, GetPeerAddress(host)), append(sides[state.Side], GetPeerAddress(host))
		}
		if state.IsUDPBlocked {
			blocked = append(blocked, GetPeerAddress(host))
		}
	}
	commands := []string{"add table lab", "add chain lab faults { type filter hook forward priority 0; }", "flush table lab"}
	addRule := func(format string, addresses []string) {
		commands = append(commands, fmt.Sprintf("add rule lab faults "+format, strings.Join(addresses, ", ")))
	}
	if len(blocked) > 0 {
		addRule("ip protocol udp ip saddr { %s } drop", blocked)
		addRule("ip protocol udp ip daddr { %s } drop", blocked)
	}
	for _, side := range sides {
		addRule("ip saddr { %s } ip daddr { %[1]s } accept", side)
	}
	if len(partitioned) > 0 {
		addRule("ip saddr { %s } ip daddr { %[1]s } drop", partitioned)
	}
	return runScript(exec.Command("nft", "-f", "-"), "nftables", commands)
}

func (kernelForwarder) stopForwarding() {}
