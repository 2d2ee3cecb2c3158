package main

import (
	"cmp"
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/lab/chart"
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
	output := cli.AddOutputFlag(command)
	reportFile := output.AddFileFlag("`file` for the report (default: report.json in the first DIR)")
	chartFile := command.Flags().String("chart", "", "`file` for the SVG chart (default: report.svg in the first DIR, or none with --out)")
	command.RunE = func(_ *cobra.Command, directories []string) error {
		report, err := check.CheckDirectories(directories...)
		if err != nil {
			return err
		}
		if reportFile.Path == "" {
			*chartFile = cmp.Or(*chartFile, filepath.Join(directories[0], chartFileName))
		}
		reportFile.Path = cmp.Or(reportFile.Path, filepath.Join(directories[0], reportFileName))
		err = errors.Join(output.PrintResult(report, "%s", report.FormatText()), reportFile.WriteStream(check.ReportOutput.WriteStream, report.WriteJSON))
		if *chartFile != "" {
			err = errors.Join(err, chart.Output.WriteFile(*chartFile, chart.DrawReport(report)))
		}
		if err == nil && report.HasViolation() {
			return cli.MarkRefusal(errors.New("the history violates a promise or an expectation"))
		}
		return err
	}
	return command
}
