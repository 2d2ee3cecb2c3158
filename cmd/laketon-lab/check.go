package main

import (
	"cmp"
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/lab/check"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Check a recorded history against every promise",
		Long: `Check merges the history files anywhere below the directories, which may come from several machines.
It verifies every document, tests each promise and each expectation of the scenario, writes the report
as JSON and prints a summary. A check that has no data is reported as not exercised.`,
		Example: "  laketon-lab check /tmp/run/machine-a /tmp/run/machine-b",
		Args:    cobra.MinimumNArgs(1),
	}
	reportFile := command.Flags().String("out", "", "`file` for the report (default: report.json in the first DIR)")
	output := cli.AddOutputFlag(command)
	command.RunE = func(_ *cobra.Command, directories []string) error {
		report, err := check.CheckDirectories(directories...)
		if err != nil {
			return err
		}
		err = errors.Join(output.PrintResult(report, "%s", report.FormatText()), report.WriteFile(cmp.Or(*reportFile, filepath.Join(directories[0], reportFileName))))
		if err == nil && report.HasViolation() {
			return cli.MarkRefusal(errors.New("the history violates a promise or an expectation"))
		}
		return err
	}
	return command
}
