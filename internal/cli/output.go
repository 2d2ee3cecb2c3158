package cli

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"
)

// Output prints a command's results to standard output, as text or as JSON.
type Output struct {
	command *cobra.Command
	isJSON  bool
	// isDataOnStdout reports that an [OutputFile] takes standard output.
	isDataOnStdout bool
}

// AddOutputFlag defines --json on command and returns the printer that obeys it.
func AddOutputFlag(command *cobra.Command) *Output {
	output := &Output{command: command}
	command.Flags().BoolVar(&output.isJSON, "json", false, "print each result as one line of JSON")
	return output
}

// PrintResult prints one result and a newline: value as JSON under --json,
// and otherwise the text that format and arguments give.
func (output *Output) PrintResult(value any, format string, arguments ...any) error {
	stream := output.command.OutOrStdout()
	if output.isDataOnStdout {
		stream = output.command.ErrOrStderr()
	}
	if output.isJSON {
		return json.NewEncoder(stream).Encode(value)
	}
	_, err := fmt.Fprintf(stream, format+"\n", arguments...)
	return err
}
