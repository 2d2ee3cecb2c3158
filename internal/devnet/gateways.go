package devnet

import (
	"context"
	"path/filepath"
	"runtime"
	"slices"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/priority"
)

const (
	gatewayLogFileName = "gateway.log"
	// bootstrapCount is the number of gateways from which the others learn all addresses.
	bootstrapCount = 4
	// With more than maxLowPriorityCountPerCore gateways at [priority.Low], a node would get under 40% of a core.
	maxLowPriorityCountPerCore = 4
)

// GetGatewayConfigFile returns the path of the configuration that [Manifest.CreateGatewayFiles] writes for member.
func (member Member) GetGatewayConfigFile() string {
	return filepath.Join(filepath.Dir(member.ConfigFile), config.GatewayFileName)
}

// CreateGatewayFiles configures the gateway of member i to listen on addresses[i], with its node's token and no upload limit.
func (manifest *Manifest) CreateGatewayFiles(addresses []Addresses, hasLanes bool) error {
	// The first member's file is written last, so its existence implies the others'.
	for index, member := range slices.Backward(manifest.Members) {
		gateway := config.NewGatewayConfig()
		gateway.HasLanes = hasLanes
		gateway.NodeURL, gateway.GenesisFile = member.APIURL, filepath.Join("..", config.GenesisFileName)
		gateway.NodeTokenFile, gateway.TokenFile, gateway.MaxUploadMbit = config.TokenFileName, config.TokenFileName, 0
		gateway.APIAddress, gateway.PeerAddress, gateway.PeerListenAddress = addresses[index].API, addresses[index].Peer, addresses[index].Peer
		if len(manifest.Members) > maxLowPriorityCountPerCore*runtime.GOMAXPROCS(0) {
			gateway.Priority = priority.Idle
		}
		for _, address := range addresses[:bootstrapCount] {
			gateway.BootstrapAddresses = append(gateway.BootstrapAddresses, address.Peer)
		}
		content, err := gateway.EncodeFile()
		if err == nil {
			err = atomicfile.WriteFile(member.GetGatewayConfigFile(), content, 0o644)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// StartGateways runs the gateways that [Manifest.CreateGatewayFiles] has configured, and records them in manifest.
// Each command is commandPrefix, then --config and the configuration file. The result has one member for each gateway.
func StartGateways(ctx context.Context, manifest *Manifest, commandPrefix ...string) (*Cluster, error) {
	gateways := &Manifest{GenesisFile: manifest.GenesisFile}
	for _, member := range manifest.Members {
		configFile := member.GetGatewayConfigFile()
		gateway, err := config.LoadGateway(configFile)
		if err != nil {
			return nil, err
		}
		gateways.Members = append(gateways.Members, Member{
			ID: member.ID, Name: "the gateway of " + member.Name, APIURL: "http://" + gateway.APIAddress,
			LogFile: filepath.Join(filepath.Dir(configFile), gatewayLogFileName), Command: slices.Concat(commandPrefix, []string{"--config", configFile}),
		})
	}
	cluster, err := StartCluster(ctx, gateways)
	for index, gateway := range gateways.Members {
		member := &manifest.Members[index]
		member.GatewayURL, member.GatewayProcessID, member.GatewayCommand = gateway.APIURL, gateway.ProcessID, gateway.Command
	}
	return cluster, err
}
