//go:build cgo && unix

package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
)

// devnetMaxBatchMiB is the default of --max-batch-mib with --gateways.
const devnetMaxBatchMiB = 8

// startGateways configures the gateways of manifest, unless an earlier run has, and starts them.
func (run *devnetRun) startGateways(ctx context.Context, manifest *devnet.Manifest) (*devnet.Cluster, error) {
	first := manifest.Members[0]
	if _, err := os.Stat(first.GetGatewayConfigFile()); errors.Is(err, fs.ErrNotExist) {
		basePort := run.basePort
		if basePort != 0 {
			basePort += 2 * len(manifest.Members)
		}
		addresses, err := devnet.AssignLoopbackAddresses(len(manifest.Members), basePort)
		if err != nil {
			return nil, fmt.Errorf("gateways: %w; choose another --base-port, or 0 for a free range", err)
		}
		if err := manifest.CreateGatewayFiles(addresses, run.hasLanes); err != nil {
			return nil, err
		}
	}
	if stored, err := config.LoadGateway(first.GetGatewayConfigFile()); err == nil && run.hasLanes && !stored.HasLanes {
		return nil, fmt.Errorf("--lanes, but %s has lanes=false: omit the flag, or choose another --dir", first.GetGatewayConfigFile())
	}
	return devnet.StartGateways(ctx, manifest, first.Command[0], "gateway")
}
