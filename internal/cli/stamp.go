package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func newStampCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "stamp --node URL --genesis FILE FILE...",
		Short: "Get a receipt that proves a file existed at a certified time",
		Long: `Have the SHA-256 digest of each file certified. Only the digest leaves this machine; "-" is standard input.
With --json it prints each receipt on one line. Keep it: nodes do not store receipts.`,
		Example: `  laketon stamp --node http://127.0.0.1:7001 --genesis genesis.json --json contract.pdf > receipt.json
  laketon verify --genesis genesis.json --file contract.pdf receipt.json`,
		Args: cobra.MinimumNArgs(1),
	}
	flags, output := addReceiptFlags(command), AddOutputFlag(command)
	printHandovers := addWithHandoversFlag(command, output)
	command.RunE = func(command *cobra.Command, allPaths []string) error {
		if index := slices.Index(allPaths, standardStreamPath); index >= 0 && slices.Contains(allPaths[index+1:], standardStreamPath) {
			return fmt.Errorf("%q is repeated, expected it once: standard input has one content", standardStreamPath)
		}
		nodeClient, err := flags.newClient()
		if err != nil {
			return err
		}
		for paths := range slices.Chunk(allPaths, document.MaxDigestCount) {
			digests := make([]protocol.Hash, len(paths))
			for index, path := range paths {
				if digests[index], err = computeFileDigest(command, path); err != nil {
					return err
				}
			}
			receipts, err := nodeClient.StampDigests(command.Context(), digests...)
			if err != nil {
				return classifyClientError(err)
			}
			if err := printHandovers(nodeClient.GetTrustStore()); err != nil {
				return err
			}
			for index, receipt := range receipts {
				if err := output.PrintResult(receipt, "%s: %s", paths[index], receipt.FormatSummary()); err != nil {
					return err
				}
			}
		}
		return nil
	}
	return command
}
