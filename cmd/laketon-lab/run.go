package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/runner"
	"laketon.example/laketon/internal/lab/scenario"
)

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "run SCENARIO.json --out DIR",
		Short: "Run a fault scenario on this machine and check every promise",
		Long: `Run starts a cluster, applies the scenario's timeline, drives clients, and checks their history and the
members' sent statements. It writes DIR/devnet.json once the cluster is ready, and DIR/report.json at the end.`,
		Example: "  laketon-lab run scenarios/lying-members.json --members 31 --duration 30s --out /tmp/lying-members",
	}
	basePort := command.Flags().Int("base-port", 0, "first `port`; each member has two; 0 chooses a free range")
	setScenarioAction(command, func(options runner.Options) (err error) {
		if options.Plan.HostCount > 0 {
			return fmt.Errorf("scenario %s has hosts=%d: start it with 'laketon-lab host' on each machine", options.Plan.Name, options.Plan.HostCount)
		}
		options.HostCount, options.DataDirectory = 1, filepath.Join(options.OutputDirectory, "cluster")
		if options.Addresses, err = runner.AssignLoopbackAddresses(options.Plan.MemberCount, *basePort); err != nil {
			return err
		}
		runErr := runner.RunPlan(command.Context(), options)
		if runErr != nil && !errors.Is(runErr, runner.ErrUnexpectedExit) {
			return runErr
		}
		report, err := check.CheckDirectories(filepath.Join(options.OutputDirectory, "history"))
		if err != nil {
			return err
		}
		reportFile := filepath.Join(options.OutputDirectory, "report.json")
		if err := report.WriteFile(reportFile); err != nil {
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

// setPlanAction defines the argument and flags that select a plan, and makes command call execute with it.
func setPlanAction(command *cobra.Command, execute func(*scenario.Plan) error) {
	var overrides scenario.Overrides
	flags := command.Flags()
	flags.IntVar(&overrides.MemberCount, "members", 0, "scale the scenario's groups and load to this `number` of members")
	flags.DurationVar(&overrides.Duration, "duration", 0, "scale the scenario's timeline to this length")
	flags.Uint64Var(&overrides.Seed, "seed", 0, "replace the scenario's seed by this positive `number`")
	isPromisesOnly := flags.Bool("promises-only", false, "ignore the scenario's expectations, whose timing needs an otherwise idle machine")
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		loaded, err := scenario.Load(arguments[0])
		if err != nil {
			return err
		}
		plan, err := loaded.BuildPlan(overrides)
		if err != nil {
			return err
		}
		if *isPromisesOnly {
			plan.Expectations = nil
		}
		return execute(plan)
	}
}

// setScenarioAction is [setPlanAction] for a command that runs the plan. It adds the flag --out.
func setScenarioAction(command *cobra.Command, execute func(runner.Options) error) {
	outputDirectory := command.Flags().String("out", "", "`directory` for the results")
	cli.RequireFlags(command, "out")
	setPlanAction(command, func(plan *scenario.Plan) error {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		err = execute(runner.Options{Plan: plan, Executable: executable, OutputDirectory: *outputDirectory, Progress: log.New(command.ErrOrStderr(), "", 0)})
		if errors.Is(err, runner.ErrUnexpectedExit) {
			return cli.MarkRefusal(err)
		}
		return err
	})
}
