package cli

import (
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/protocol/document"
)

func newTimeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "time --node URL --genesis FILE",
		Short: "Get a certified time that no single node can forge or replay",
		Long: `Have a new random nonce certified, and print the time with the interval that contains the honest
members' median clock now. With --json it prints the receipt, which laketon verify reads.`,
		Example: "  laketon time --node http://127.0.0.1:7001 --genesis genesis.json",
		Args:    cobra.NoArgs,
	}
	flags, output := addReceiptFlags(command), AddOutputFlag(command)
	printHandovers := addWithHandoversFlag(command, output)
	command.RunE = func(command *cobra.Command, _ []string) error {
		nodeClient, err := flags.newClient()
		if err != nil {
			return err
		}
		answer, err := nodeClient.GetTime(command.Context())
		if err != nil {
			return classifyClientError(err)
		}
		if err := printHandovers(nodeClient.GetTrustStore()); err != nil {
			return err
		}
		interval := answer.ComputeInterval(time.Now())
		return output.PrintResult(answer.Receipt, `time      %s (within %d ms)
batch     %d, verified
earliest  %s
latest    %s`, answer.Time, answer.MaxTimeErrorMillis, answer.Batch,
			document.FormatTime(interval.Earliest.UnixMilli()), document.FormatTime(interval.Latest.UnixMilli()+1))
	}
	return command
}
