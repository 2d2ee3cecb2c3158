package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/lab/entryload"
	"laketon.example/laketon/internal/lab/history"
)

func newEntriesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "entries --devnet FILE --rate N",
		Short: "Load a running cluster's gateways and check their streams",
		Long: `Entries posts to every gateway at a constant rate, of which the firm at index i has by default a share proportional to 1/(i+1).
It reports the time from when an entry is due until every firm's stream shows it. It checks that all streams are
identical and have each entry once, unchanged and in its firm's order, and verifies a sample of the proofs.`,
		Example: "  laketon-lab entries --devnet /tmp/devnet/devnet.json --rate 25000",
		Args:    cobra.NoArgs,
	}
	var options entryload.Options
	flags, output := command.Flags(), cli.AddOutputFlag(command)
	manifestFile := flags.String("devnet", "", "the devnet.json `file` of laketon devnet --gateways")
	rate := flags.Uint32("rate", 0, "`number` of entries a second, over all firms")
	size := flags.Int("size", 200, "`bytes` of data in each entry")
	flags.Float64Var(&options.BusiestShare, "busiest-share", 0, "`share` of the first firm, up to 1; 0 selects the default shares")
	flags.BoolVar(&options.IsAsync, "async", false, "post without waiting for finality, as earlier releases require")
	flags.DurationVar(&options.Warmup, "warmup", 5*time.Second, "time under load before the measurement")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "length of the measurement")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", time.Minute, "time after the load for the streams to show every entry")
	cli.RequireFlags(command, "devnet", "rate")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.EntriesPerSecond, options.Sizes = float64(*rate), &history.EntrySizes{Min: *size, Mean: *size, Max: *size}
		switch {
		case *rate == 0 || options.Duration <= 0 || options.DrainTimeout <= 0 || options.Warmup < 0:
			return fmt.Errorf("--rate=%d --duration=%s --drain-timeout=%s --warmup=%s, expected positive values, or 0 for the last",
				*rate, options.Duration, options.DrainTimeout, options.Warmup)
		case *size < 0 || *size > entry.MaxDataSize:
			return fmt.Errorf("--size=%d, expected 0 to %d", *size, entry.MaxDataSize)
		case !(options.BusiestShare >= 0 && options.BusiestShare <= 1):
			return fmt.Errorf("--busiest-share=%g, expected 0 to 1", options.BusiestShare)
		}
		manifest, err := devnet.LoadManifest(*manifestFile)
		if err != nil {
			return err
		}
		report, err := entryload.MeasureGateways(command.Context(), manifest, options)
		if report == nil {
			return err
		}
		if err != nil {
			return errors.Join(output.PrintResult(report, "%s", report.FormatText()), cli.MarkRefusal(err))
		}
		return output.PrintResult(report, "%s\nthe streams are identical, with each entry once and in its firm's order", report.FormatText())
	}
	return command
}
