package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/lab/floor"
)

func newFloorProbeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     floor.Command + " FILE",
		Short:   "Measure datagram trips, pairing checks and syncs, as a child of run or host",
		Example: "  laketon-lab " + floor.Command + " out/cluster/floor-0.json",
		Hidden:  true,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			content, err := os.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			var config floor.Config
			if err := json.Unmarshal(content, &config); err != nil {
				return fmt.Errorf("decode %s: %w", arguments[0], err)
			}
			return floor.RunProbe(command.Context(), config)
		},
	}
}
