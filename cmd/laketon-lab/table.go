package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
)

const tableRowFormat = "%-40v %7v %7v %7v %7v %7v %7v %8v %8v %7v %7v %7v %6v %5v  %v\n"

func newBenchTableCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench-table SCENARIO.json... --out DIR",
		Short: "Run several scenarios on this machine and print one row for each",
		Long: `Bench-table runs each scenario as "run" does, one at a time, and keeps each history and report below DIR.
With several --laketon binaries or --baseline-lab, it alternates between them; the baseline's violations do not fail it.
Times are in milliseconds.`,
		Example: "  laketon-lab bench-table scenarios/pace-*.json --duration 60s --out /tmp/pace",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := command.Flags()
	addOverrideFlags(flags)
	addPromisesOnlyFlag(flags)
	outputDirectory := flags.String("out", "", "`directory` for the results")
	binaries := flags.StringArray("laketon", nil, "`path` of a laketon binary for the honest members; repeat it to compare releases")
	baseline := flags.String("baseline-lab", "", "`path` of an earlier release's laketon-lab binary, whose members run last in each repeat, on a genesis of version 1")
	repeatCount := flags.Int("repeats", 1, "`number` of runs of each scenario and binary")
	cli.RequireFlags(command, "out")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		if *repeatCount < 1 {
			return fmt.Errorf("--repeats=%d, expected at least 1", *repeatCount)
		}
		ownFlags := []string{"out", "laketon", "baseline-lab", "repeats"}
		var variants [][]string
		for _, binary := range *binaries {
			variants = append(variants, append(listChangedFlags(command, ownFlags...), "--laketon", binary))
		}
		if len(variants) == 0 {
			variants = append(variants, listChangedFlags(command, ownFlags...))
		}
		ownVariantCount := len(variants)
		if *baseline != "" {
			variants = append(variants, append(listChangedFlags(command, append(ownFlags, "format-version", "round-lead")...), "--lab", *baseline, "--format-version=1"))
		}
		output, failureCount := command.OutOrStdout(), 0
		_, _ = fmt.Fprintf(output, tableRowFormat, "scenario/binary/run",
			"p50", "p99", "floor", "worst", "max", "gap", "served%", "batch%", "error", "time", "seal", "CPU%", "MB", "failed")
		for _, path := range paths {
			for runIndex := range *repeatCount * len(variants) {
				binaryIndex := runIndex % len(variants)
				name := fmt.Sprintf("%s/%d/%d", strings.TrimSuffix(filepath.Base(path), ".json"), binaryIndex+1, runIndex/len(variants)+1)
				report, failures, err := runChild(command.Context(), filepath.Join(*outputDirectory, name), append(variants[binaryIndex], "--", path))
				if err == nil {
					_, err = fmt.Fprint(output, formatTableRow(name, &report.Figures, failures))
				}
				if err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
				if binaryIndex < ownVariantCount {
					failureCount += min(len(failures), 1)
				}
			}
		}
		if failureCount > 0 {
			return cli.MarkRefusal(fmt.Errorf("%d runs have violations; see their reports in %s", failureCount, *outputDirectory))
		}
		return nil
	}
	return command
}

// runChild executes "run" with arguments, and then removes the members' disks from directory. failures names what the run violated.
func runChild(ctx context.Context, directory string, arguments []string) (report *check.Report, failures []string, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, nil, err
	}
	child := exec.CommandContext(ctx, executable, slices.Concat([]string{"run", "--out", directory}, arguments)...)
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	text, runErr := child.CombinedOutput()
	if runErr != nil && !isViolationExit(runErr) {
		return nil, nil, fmt.Errorf("%w: %s", runErr, text)
	}
	content, err := os.ReadFile(filepath.Join(directory, reportFileName))
	if err == nil {
		err = errors.Join(json.Unmarshal(content, &report), os.WriteFile(filepath.Join(directory, "report.txt"), text, 0o644), os.RemoveAll(filepath.Join(directory, clusterDirectoryName)))
	}
	if err != nil {
		return nil, nil, err
	}
	if failures = report.ListViolations(); runErr != nil && len(failures) == 0 {
		failures = []string{"member_exited"}
	}
	return report, failures, nil
}

func formatTableRow(name string, f *check.Figures, failures []string) string {
	cells := []any{name}
	for _, millis := range []float64{
		f.WaitP50Millis, f.WaitP99Millis, f.Floor.P99Millis, f.WorstMemberP99Millis, f.WaitMaxMillis, f.LongestGapMillis,
	} {
		cells = append(cells, fmt.Sprintf("%.0f", millis))
	}
	return fmt.Sprintf(tableRowFormat, append(cells, fmt.Sprintf("%.3f", 100*f.ServedShare), fmt.Sprintf("%.3f", 100*f.BatchShare), fmt.Sprintf("%.0f", f.TimeErrorMaxMillis),
		fmt.Sprintf("%.0f", f.Requests[history.RequestTime].LatencyP99Millis), fmt.Sprintf("%.0f", f.SlotToSeal.P99Millis),
		fmt.Sprintf("%.1f", 100*f.Usage.CoreShare.Mean), f.Usage.ResidentMegabytes.Max, cmp.Or(strings.Join(failures, ","), "-"))...)
}
