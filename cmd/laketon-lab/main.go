// A listener with Multipath TCP accepts no socket filter.
//go:debug multipathtcp=0

// Command laketon-lab measures and tests clusters. None of its own code links into the laketon command.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/cli"
)

func main() { os.Exit(cli.ExecuteCommand(newRootCommand())) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "laketon-lab",
		Short: "Measure and test Laketon clusters",
		Long: `Laketon-lab measures and tests Laketon clusters.

Exit status: 0 success, 1 a violation was found, 2 usage or I/O error.`,
		Example: "  laketon-lab bench --members 31",
	}
	root.AddCommand(
		newBenchCommand(),
		newBenchTableCommand(),
		newMeasureCommand(),
		newEntriesCommand(),
		newAgeCommand(),
		newRecordCommand(),
		newRecordWorkerCommand(),
		newFloorProbeCommand(),
		newCheckCommand(),
		newRunCommand(),
		newHostCommand(),
		newExternalFaultsCommand(),
		newMemberCommand(),
		newGatewayCommand(),
	)
	return root
}
