package main

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/lab/chart"
	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/runner"
	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/lab/wan"
)

// The entries of a run's output directory.
const (
	clusterDirectoryName = "cluster"
	reportFileName       = "report.json"
	chartFileName        = "report.svg"
)

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run SCENARIO.json --out DIR",
		Short: "Run a fault scenario on this machine and check every promise",
		Long: `Run starts a cluster, applies the scenario's timeline, drives clients, and checks their history and the
members' sent statements. It writes DIR/devnet.json once the cluster is ready, and DIR/report.json and DIR/report.svg at the end.
A scenario that delays or drops packets runs in network namespaces of its own, and needs iproute2, nftables and nsenter.`,
		Example: "  laketon-lab run scenarios/lying-members.json --members 31 --duration 30s --out /tmp/lying-members",
	}
	basePort := command.Flags().Int("base-port", 0, "first `port`; each member has two; 0 chooses a free range")
	setScenarioAction(command, func() int { return 0 }, func(options runner.Options) (err error) {
		if options.Plan.HostCount > 0 {
			return fmt.Errorf("scenario %s has hosts=%d: start it with 'laketon-lab host' on each machine", options.Plan.Name, options.Plan.HostCount)
		}
		options.HostCount, options.DataDirectory = 1, filepath.Join(options.OutputDirectory, clusterDirectoryName)
		switch options.HasRouter = options.Plan.NeedsRouter(); {
		case options.HasRouter && !wan.HasPrivateNetwork():
			return repeatInPrivateNetwork(command)
		case options.HasRouter:
			options.Addresses = runner.AssignRoutedAddresses(options.Plan.MemberCount)
		default:
			if options.Addresses, err = runner.AssignLoopbackAddresses(options.Plan.CountAddressPairs(), *basePort); err != nil {
				return err
			}
		}
		runErr := runner.RunPlan(command.Context(), options)
		if runErr != nil && !errors.Is(runErr, runner.ErrUnexpectedExit) {
			return runErr
		}
		report, err := check.CheckDirectories(filepath.Join(options.OutputDirectory, "history"))
		if err != nil {
			return err
		}
		reportFile := filepath.Join(options.OutputDirectory, reportFileName)
		if err := report.WriteFile(reportFile); err != nil {
			return err
		}
		if err := chart.Output.WriteFile(filepath.Join(options.OutputDirectory, chartFileName), chart.DrawReport(report)); err != nil {
			return err
		}
		if _, err := fmt.Fprintln(command.OutOrStdout(), report.FormatText()); err != nil {
			return err
		}
		if report.HasViolation() {
			return errors.Join(runErr, cli.MarkRefusal(fmt.Errorf("the run has violations; see %s", reportFile)))
		}
		return runErr
	})
	return command
}

// listChangedFlags returns the flags that command was given, except those named omitted, as arguments.
func listChangedFlags(command *cobra.Command, omitted ...string) (arguments []string) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if !slices.Contains(omitted, flag.Name) {
			arguments = append(arguments, fmt.Sprintf("--%s=%s", flag.Name, flag.Value))
		}
	})
	return arguments
}

// isViolationExit reports whether err is the exit status 1 of a child that ran this executable.
func isViolationExit(err error) bool {
	exit, isExit := errors.AsType[*exec.ExitError](err)
	return isExit && exit.ExitCode() == 1
}

// repeatInPrivateNetwork executes command again, in a process with a network namespace of its own.
func repeatInPrivateNetwork(command *cobra.Command) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	arguments := slices.Concat([]string{executable, command.Name()}, listChangedFlags(command), []string{"--"}, command.Flags().Args())
	err = wan.RunInPrivateNetwork(command.Context(), arguments, command.OutOrStdout(), command.ErrOrStderr())
	if err == nil {
		return nil
	}
	if err = fmt.Errorf("run in a new network namespace: %w", err); isViolationExit(err) {
		return cli.MarkRefusal(err)
	}
	return err
}

// addOverrideFlags defines the flags that scale a scenario.
func addOverrideFlags(flags *pflag.FlagSet) *scenario.Overrides {
	overrides := new(scenario.Overrides)
	flags.IntVar(&overrides.MemberCount, "members", 0, "scale the scenario's groups and load to this `number` of members")
	flags.DurationVar(&overrides.Duration, "duration", 0, "scale the scenario's timeline to this length")
	flags.Uint64Var(&overrides.Seed, "seed", 0, "replace the scenario's seed by this positive `number`")
	flags.IntVar(&overrides.FormatVersion, "format-version", 0, "replace the `version` of the genesis by 1, 2 or 3")
	flags.BoolVar(&overrides.HasLanes, "lanes", false, "set lanes in each gateway")
	flags.BoolVar(&overrides.IsPipelined, "pipelined-round", false, "set pipelined_round in each node and signer")
	flags.Duration("round-lead", 0, "replace the round lead of the genesis")
	return overrides
}

func addPromisesOnlyFlag(flags *pflag.FlagSet) *bool {
	return flags.Bool("promises-only", false, "ignore the scenario's expectations, whose timing needs an otherwise idle machine")
}

// setPlanAction defines the argument and flags that select a plan, and makes command call execute with it.
// getHostCount returns the number of machines for a scenario that states none, or 0 for one machine.
func setPlanAction(command *cobra.Command, getHostCount func() int, execute func(*scenario.Plan) error) {
	flags := command.Flags()
	overrides := addOverrideFlags(flags)
	isPromisesOnly := addPromisesOnlyFlag(flags)
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		loaded, err := scenario.Load(arguments[0])
		if err != nil {
			return err
		}
		if lead, err := flags.GetDuration("round-lead"); err == nil && flags.Changed("round-lead") {
			overrides.RoundLead = &lead
		}
		overrides.HostCount = getHostCount()
		plan, err := loaded.BuildPlan(*overrides)
		if err != nil {
			return err
		}
		if *isPromisesOnly {
			plan.Expectations, plan.HasDefaultLimits = nil, false
		}
		return execute(plan)
	}
}

// setScenarioAction is [setPlanAction] for a command that runs the plan. It adds the flags for the output and the binaries.
func setScenarioAction(command *cobra.Command, getHostCount func() int, execute func(runner.Options) error) {
	outputDirectory := command.Flags().String("out", "", "`directory` for the results")
	cli.RequireFlags(command, "out")
	var binaries runner.Binaries
	command.Flags().StringVar(&binaries.Shipped, "laketon", "", "`path` of a laketon binary for the honest members that have no clock, disk or socket fault")
	command.Flags().StringVar(&binaries.Previous, "previous-laketon", "", "`path` of the laketon binary that members run until their upgrade")
	command.Flags().StringVar(&binaries.Lab, "lab", "", "`path` of another release's laketon-lab binary, which all members then run")
	var logLevel slog.Level
	command.Flags().TextVar(&logLevel, "log-level", slog.LevelInfo, "`level` of the members' logs; debug adds a trace of each round")
	setPlanAction(command, getHostCount, func(plan *scenario.Plan) (err error) {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		binaries.Lab = cmp.Or(binaries.Lab, executable)
		err = execute(runner.Options{Plan: plan, Binaries: binaries, LogLevel: logLevel, OutputDirectory: *outputDirectory, Progress: log.New(command.ErrOrStderr(), "", 0)})
		if errors.Is(err, runner.ErrUnexpectedExit) {
			return cli.MarkRefusal(err)
		}
		return err
	})
}
