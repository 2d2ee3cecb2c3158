package main

import (
	"errors"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/gateway"
	"laketon.example/laketon/internal/lab/gatewayadversary"
	"laketon.example/laketon/internal/lab/member"
	"laketon.example/laketon/internal/protocol"
)

func newGatewayCommand() *cobra.Command {
	var behaviours []string
	var coalitionIDs []uint
	var hasVolatileDisk bool
	var diskFaultsFile string
	command := cli.NewGatewayCommand(func(options *gateway.Config) error {
		var coalition []protocol.MemberID
		for _, id := range coalitionIDs {
			coalition = append(coalition, protocol.MemberID(id))
		}
		if len(behaviours) > 0 {
			gatewayadversary.InstallBehaviours(&options.Testing, coalition, behaviours...)
		}
		if hasVolatileDisk {
			options.Testing.FaultHook = member.TrackUnsyncedAppend
		}
		if diskFaultsFile != "" {
			options.Testing.FaultHook = member.AddGatewayDiskFaults(diskFaultsFile, options.Testing.FaultHook)
		}
		return errors.Join(gatewayadversary.ValidateBehaviours(behaviours), member.ForgetUnsyncedAppends(options.DataDirectory))
	})
	command.Short, command.Long = "Run one gateway of a scenario", `Gateway runs the product's gateway with the faults that "run" and "host" assign to its member.`
	command.Example = "  laketon-lab gateway --config out/cluster/member-003/gateway.toml --behaviours censoring"
	flags := command.Flags()
	flags.StringSliceVar(&behaviours, "behaviours", nil, "`names` of Byzantine behaviours, which take turns by batch")
	flags.UintSliceVar(&coalitionIDs, "coalition", nil, "`ids` of all lying members")
	flags.BoolVar(&hasVolatileDisk, "volatile-disk", false, "track unsynced writes for a simulated power loss")
	flags.StringVar(&diskFaultsFile, "disk-faults", "", "the `file` that says whether the disk is slow or full")
	return command
}
