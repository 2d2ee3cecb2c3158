package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
)

func newMeasureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "measure --devnet FILE",
		Short: "Measure the wait and resource use of a running cluster",
		Long: `Measure subscribes to every member, verifies every certificate, and checks that all members deliver
the same gapless batches with increasing time. It reports the wait, from a slot's start until a client
holds that slot's verified certificate, and the members' CPU time, memory and traffic. It needs Linux.`,
		Example: "  laketon-lab measure --devnet /tmp/devnet/devnet.json --duration 1m",
	}
	manifestFile := command.Flags().String("devnet", "", "the cluster's devnet.json `file`")
	cli.RequireFlags(command, "devnet")
	setReportAction(command, func(duration time.Duration) (*measure.Report, error) {
		manifest, err := devnet.LoadManifest(*manifestFile)
		if err != nil {
			return nil, err
		}
		return measure.MeasureCluster(command.Context(), manifest, duration)
	})
	return command
}

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "bench --members N",
		Short:   "Start a cluster, measure it and remove it",
		Long:    `Bench starts "laketon devnet" in a temporary directory, warms it up, reports like "measure" and removes it.`,
		Example: "  laketon-lab bench --members 300 --dead 99 --duration 1m",
	}
	var benchmark measure.Benchmark
	flags := command.Flags()
	flags.IntVar(&benchmark.MemberCount, "members", 0, "`number` of members")
	flags.IntVar(&benchmark.DeadCount, "dead", 0, "`number` of members to kill before the warm-up")
	flags.DurationVar(&benchmark.Period, "period", protocol.GetDefaultParameters().GetPeriod(), "length of a slot")
	flags.DurationVar(&benchmark.Warmup, "warmup", 5*time.Second, "time from readiness to the measurement")
	flags.StringVar(&benchmark.Executable, "laketon", "", "`path` of the laketon binary (default: build the checkout in the working directory)")
	cli.RequireFlags(command, "members")
	setReportAction(command, func(duration time.Duration) (*measure.Report, error) {
		benchmark.Duration = duration
		return measure.RunBenchmark(command.Context(), benchmark)
	})
	return command
}

// setReportAction defines --duration and --json, and makes command print the result of buildReport.
func setReportAction(command *cobra.Command, buildReport func(duration time.Duration) (*measure.Report, error)) {
	duration := command.Flags().Duration("duration", 30*time.Second, "length of the measurement, rounded up to whole slots")
	output := cli.AddOutputFlag(command)
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) error {
		if *duration <= 0 {
			return fmt.Errorf("--duration=%s, expected a positive duration such as 30s", *duration)
		}
		report, err := buildReport(*duration)
		if errors.Is(err, measure.ErrViolation) {
			return cli.MarkRefusal(err)
		} else if err != nil {
			return err
		}
		return output.PrintResult(report, "%s", report.FormatText())
	}
}
