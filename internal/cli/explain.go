package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/explain"
)

// maxPrintedFailureCount limits the failed nodes in text output. JSON has all.
const maxPrintedFailureCount = 5

func newExplainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "explain --node URL... --genesis FILE --batch N",
		Short: "Explain why a batch was late",
		Long: `Explain names the coordinator of each round of a batch, the step that took longest, and the members that were missing.
The coordinators follow from verified certificates. The rest comes from the nodes' unsigned traces: times are medians,
and a member counts as missing if most nodes say so. During a stall, explain the batch after the latest.`,
		Example: "  laketon explain --node http://127.0.0.1:7001 --genesis genesis.json --batch 1",
		Args:    cobra.NoArgs,
	}
	flags, output := addClientFlags(command), AddOutputFlag(command)
	command.Flag("node").Usage = "`URL` of a node's API; repeat it to compare several nodes' traces"
	batch := command.Flags().Uint64("batch", 0, "number `N` of the batch")
	timeout := command.Flags().Duration("timeout", time.Second, "wait up to `DURATION` for the nodes' traces")
	RequireFlags(command, "batch")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *batch == 0 || *timeout <= 0 {
			return fmt.Errorf("--batch=%d --timeout=%s, expected both above 0", *batch, *timeout)
		}
		nodeClient, err := flags.newClient()
		if err != nil {
			return err
		}
		explanation, failures, err := nodeClient.ExplainBatch(command.Context(), *batch, *timeout)
		if err != nil {
			return classifyClientError(err)
		}
		var text strings.Builder
		for _, line := range explanation.ListLines() {
			fmt.Fprintf(&text, "%-13s %s\n", line.Label, line.Text)
		}
		fmt.Fprintf(&text, "%-13s %d counted, %d unavailable; they are unsigned, and their times count from the due time", "traces", explanation.TraceCount, len(failures))
		return output.PrintResult(struct {
			*explain.Explanation
			Failures []client.NodeFailure `json:"failed_nodes"`
		}{explanation, failures}, "%s%s", text.String(), formatNodeFailures(failures))
	}
	return command
}

// formatNodeFailures starts each line with a newline.
func formatNodeFailures(failures []client.NodeFailure) (text string) {
	for _, failure := range failures[:min(len(failures), maxPrintedFailureCount)] {
		text += fmt.Sprintf("\n  %s: %.200q", failure.URL, failure.Error)
	}
	if len(failures) > maxPrintedFailureCount {
		text += fmt.Sprintf("\n  and %d more", len(failures)-maxPrintedFailureCount)
	}
	return text
}
