package main

import (
	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/lab/aged"
	"laketon.example/laketon/internal/protocol"
)

func newAgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "age --dir DIR",
		Short: "Write the directory of a cluster with years of history",
		Long: `Write a stopped cluster that laketon devnet --dir can start. Each handover rotates one member's keys.
Member 0 has every batch, at about 580 bytes each with 300 members, and the others retain few.`,
		Example: "  laketon-lab age --dir old-network --members 300 --handovers 1200 --batches 2000000",
		Args:    cobra.NoArgs,
	}
	options := aged.Options{Parameters: protocol.GetDefaultParameters()}
	directory := command.Flags().String("dir", "", "`DIR` to create")
	command.Flags().IntVar(&options.MemberCount, "members", 300, "number `N` of members")
	command.Flags().Uint64Var(&options.HandoverCount, "handovers", 120, "number `N` of handovers, at most one for each 1,024 batches")
	command.Flags().Uint64Var(&options.BatchCount, "batches", 200_000, "number `N` of batches")
	command.Flags().Uint64Var(&options.SignedBatchCount, "signed-batches", 10_000, "number `N` of latest batches with signatures; earlier ones have only valid hashes")
	cli.RequireFlags(command, "dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return aged.CreateDirectory(command.Context(), *directory, options)
	}
	return command
}
