package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/floor"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/protocol"
)

// hasRoutedProbes reports whether the floor's probes are hosts of the router. Otherwise each machine has one probe.
func (r *runner) hasRoutedProbes() bool { return r.HasRouter && len(r.network.probeMembers) > 0 }

// assignProbes returns, by member id, the index of the probe that stands for the member.
func (r *runner) assignProbes() (probes []int) {
	if r.hasRoutedProbes() {
		return r.network.probes
	}
	for id := range protocol.MemberID(r.Plan.MemberCount) {
		probes = append(probes, scenario.FindHost(id, r.HostCount))
	}
	return probes
}

// listProbeAddresses gives the probe of machine i the UDP port 3+4i above the first member's. Nodes have the even ports,
// and [devnet.AssignLoopbackAddresses] locks a range with some of the other odd ones.
func (r *runner) listProbeAddresses() (addresses []string) {
	if r.hasRoutedProbes() {
		for _, host := range AssignRoutedAddresses(r.network.countHosts())[r.network.findProbeHost(0):] {
			addresses = append(addresses, host.Peer)
		}
		return addresses
	}
	_, basePort := splitAddress(r.Addresses[0].Peer)
	for index, member := range r.Addresses[:r.HostCount] {
		host, _ := splitAddress(member.Peer)
		if r.HasRouter {
			host = "127.0.0.1"
		}
		addresses = append(addresses, net.JoinHostPort(host, strconv.Itoa(basePort+3+4*index)))
	}
	return addresses
}

// startProbes runs this machine's probes until ctx ends. Each is a process, so that the clients' goroutines do not delay it.
func (r *runner) startProbes(ctx context.Context) {
	addresses := r.listProbeAddresses()
	for index := range addresses {
		if index == r.HostIndex || r.hasRoutedProbes() {
			r.clients.Go(func() {
				if err := r.superviseProbe(ctx, addresses, index); err != nil {
					r.abort(fmt.Errorf("probe %d of the floor: %w", index, err))
				}
			})
		}
	}
}

func (r *runner) superviseProbe(ctx context.Context, addresses []string, index int) error {
	prefix, period := filepath.Join(r.DataDirectory, fmt.Sprint("floor-", index)), r.Plan.Parameters.GetPeriod()
	config := floor.Config{
		Addresses: addresses, Index: index, ListenAddress: addresses[index], Start: r.Start, Period: period,
		RoundCount: int((r.Plan.Duration + period - 1) / period), SyncFile: prefix + ".dat", HistoryDirectory: r.getHistoryDirectory(),
	}
	if r.Plan.HostCount > 0 {
		_, port := splitAddress(addresses[index])
		config.ListenAddress = fmt.Sprint(":", port)
		config.Filter = wan.Filter{Bursts: r.Plan.Bursts, Ports: wan.PortClass{Port: port, Modulus: 2 * r.Plan.MemberCount}}
	}
	content, err := json.Marshal(config)
	if err != nil {
		return err
	}
	if err := os.WriteFile(prefix+".json", content, 0o644); err != nil {
		return err
	}
	// The members may run another release, which has no probe.
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := []string{executable, floor.Command, prefix + ".json"}
	if r.hasRoutedProbes() {
		command = r.network.WrapCommand(r.network.findProbeHost(index), command)
	}
	process, err := devnet.StartProcess(command, nil, prefix+".log")
	if err != nil {
		return err
	}
	select {
	case <-process.GetExitChannel():
		return errors.New(process.DescribeExit())
	case <-ctx.Done():
		process.Terminate(terminationTimeout)
		return nil
	}
}
