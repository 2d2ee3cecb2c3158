package runner

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/member"
	"laketon.example/laketon/internal/lab/scenario"
)

// gatewayNameSuffix ends the name of a gateway in the manifest.
const gatewayNameSuffix = "-gateway"

// gatewayBootstrapCount is the number of honest gateways from which the others learn all addresses.
const gatewayBootstrapCount = 4

// shiftToGateway returns the gateway's address that corresponds to a valid address of its node.
func (r *runner) shiftToGateway(address string) string {
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	return net.JoinHostPort(host, strconv.Itoa(port+2*r.Plan.MemberCount))
}

func (s *supervisor) writeGatewayConfig() error {
	r, gateway, addresses := s.runner, config.NewGatewayConfig(), s.runner.Addresses[s.entry.ID]
	_, nodePort, _ := net.SplitHostPort(addresses.API)
	gateway.NodeURL, gateway.GenesisFile, gateway.NodeTokenFile, gateway.TokenFile = "http://127.0.0.1:"+nodePort, r.getGenesisFile(), s.entry.TokenFile, s.entry.TokenFile
	gateway.APIAddress, gateway.PeerAddress, gateway.PeerListenAddress = r.shiftToGateway(addresses.APIListen), r.shiftToGateway(addresses.Peer), r.shiftToGateway(addresses.PeerListen)
	gateway.AllowsCleartextToken, gateway.LogLevelName = true, strings.ToLower(r.LogLevel.String())
	gateway.HasLanes = r.Plan.Gateways.HasLanes
	honestMembers := r.listHonestMembers()
	for _, id := range honestMembers[:min(gatewayBootstrapCount, len(honestMembers))] {
		gateway.BootstrapAddresses = append(gateway.BootstrapAddresses, r.shiftToGateway(r.Addresses[id].Peer))
	}
	content, err := gateway.EncodeFile()
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(s.entry.GetGatewayConfigFile(), content, 0o644)
}

func (s *supervisor) buildGatewayCommand() []string {
	r := s.runner
	command := []string{r.Binaries.Lab, "gateway", "--config", s.entry.GetGatewayConfigFile()}
	if slices.Contains(r.assignment.shipped, s.entry.ID) {
		command[0] = r.Binaries.Shipped
	} else if slices.Contains(r.Plan.VolatileDiskMembers, s.entry.ID) {
		command = append(command, "--volatile-disk")
	}
	if r.Plan.HasGatewayDiskFault(s.entry.ID) {
		command = append(command, "--disk-faults", s.getGatewayDiskFaultsFile())
	}
	if s.entry.IsByzantine {
		command = append(command, "--behaviours="+strings.Join(r.Plan.Gateways.Behaviours, ","))
		for _, id := range r.Plan.Liars {
			command = append(command, fmt.Sprint("--coalition=", id))
		}
	}
	if r.HasRouter {
		return r.network.WrapCommand(r.network.findHost(s.entry.ID, false), command)
	}
	return command
}

// reconcileGateway starts, pauses and resumes the member's gateway together with its node.
func (s *supervisor) reconcileGateway() (err error) {
	if s.runner.Plan.Gateways == nil || s.process == nil {
		return nil
	}
	if s.gatewayIndex == 0 {
		if err := s.writeGatewayConfig(); err != nil {
			return err
		}
		entry := s.entry
		entry.Name, entry.LogFile, entry.APIURL = entry.Name+gatewayNameSuffix, filepath.Join(s.getDirectory(), "gateway.log"), s.getGatewayURL()
		s.gatewayIndex = s.runner.addProcess(entry)
	}
	if err := s.publishGatewayDiskFaults(); err != nil {
		return err
	}
	isKilled := s.hasFault(scenario.Action.IsStoppingGatewayAlone)
	s.recordState(history.FaultGatewayStopped, isKilled || s.hasAction(scenario.ActionGatewayFullDisk))
	if s.gatewayProcess == nil && !isKilled {
		s.gatewayProcess, err = s.runner.startProcess(s.gatewayIndex, s.buildGatewayCommand())
	}
	s.gatewayProcess.setSuspended(causePause, s.hasAction(scenario.ActionPause))
	return err
}

func (s *supervisor) getGatewayDiskFaultsFile() string {
	return filepath.Join(s.getDirectory(), "gateway-disk-faults.json")
}

// publishGatewayDiskFaults writes the faults in force, unless they are those of the last call.
func (s *supervisor) publishGatewayDiskFaults() error {
	faults := member.GatewayDiskFaults{IsFull: s.hasAction(scenario.ActionGatewayFullDisk)}
	for _, fault := range s.faults {
		if fault.Action == scenario.ActionGatewaySlowDisk {
			faults.SyncDelay += time.Duration(fault.Delay)
		}
	}
	if !s.runner.Plan.HasGatewayDiskFault(s.entry.ID) || s.gatewayDiskFaults != nil && *s.gatewayDiskFaults == faults {
		return nil
	}
	s.gatewayDiskFaults = &faults
	return faults.WriteFile(s.getGatewayDiskFaultsFile())
}

func (s *supervisor) getGatewayURL() string {
	return "http://" + s.runner.shiftToGateway(s.runner.Addresses[s.entry.ID].API)
}

// stopGateway kills the gateway for a fault that stops it or the member, and applies that to its files.
func (s *supervisor) stopGateway(fault *scenario.Occurrence) error {
	if s.gatewayIndex == 0 || !fault.Action.IsStopping() && !fault.Action.IsStoppingGatewayAlone() {
		return nil
	}
	stopProcess(&s.gatewayProcess, 0)
	name := config.NewGatewayConfig().DataDirectory
	switch directory := filepath.Join(s.getDirectory(), name); fault.Action {
	case scenario.ActionPowerLoss, scenario.ActionReboot:
		return member.TearUnsyncedAppends(s.getDirectory())
	case scenario.ActionEmptyDisk, scenario.ActionGatewayEmptyDisk:
		return os.RemoveAll(directory)
	case scenario.ActionOldDisk:
		return replaceTree(filepath.Join(s.getBackupDirectory(fault.BackupAt), name), directory)
	}
	return nil
}

func (r *runner) listGatewayProcesses() []devnet.Member {
	return slices.DeleteFunc(r.listProcesses(), func(entry devnet.Member) bool { return !strings.HasSuffix(entry.Name, gatewayNameSuffix) })
}
