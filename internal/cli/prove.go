package cli

import (
	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol/document"
)

func newProveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prove --genesis FILE [--handovers FILE] DOCUMENT DOCUMENT",
		Short: "Turn two saved conflicting documents into a proof",
		Long: `Build the proof against the members that signed both of two conflicting documents. No node is contacted.
The documents are two open seals of one batch with different digests, or any two documents whose certificates
commit different headers in one round. With --json the output is a document that laketon verify checks.`,
		Example: "  laketon prove --genesis genesis.json --json first-seal.json second-seal.json > proof.json",
		Args:    cobra.ExactArgs(2),
	}
	var flags trustFlags
	addTrustFlags(command, &flags)
	output := AddOutputFlag(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		trust, err := flags.loadTrustStore()
		if err != nil {
			return err
		}
		var contents [2][][]byte
		for index, path := range paths {
			if contents[index], err = config.ListDocuments(path); err != nil {
				return err
			}
		}
		proof, err := document.ProveConflict(trust, contents[0], contents[1])
		if err != nil {
			return MarkRefusal(err)
		}
		return output.PrintResult(proof, "%s", proof.FormatSummary())
	}
	return command
}
