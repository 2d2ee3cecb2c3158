package cli

import (
	"bufio"
	"io"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol/document"
)

var checkpointOutput = atomicfile.OutputKind{Name: "checkpoint file", MatchesContent: func(content *bufio.Reader) bool {
	data, err := io.ReadAll(io.LimitReader(content, document.MaxSize))
	documentType, typeErr := document.ReadType(data)
	return err == nil && typeErr == nil && documentType == document.TypeCheckpoint
}}

func newCheckpointCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "checkpoint --node URL --genesis FILE --out FILE",
		Short: "Write a file that stands for all handovers so far",
		Long: `Verify the nodes' handovers, and write the latest member set with the handover that named it. Commands that get this
file as --checkpoint-file, the status page and the client libraries then verify only later handovers.

The file is trusted like the genesis. Make it yourself, or compare its header hash with that of a source that you trust.`,
		Example: `  laketon checkpoint --node http://127.0.0.1:7001 --genesis genesis.json --out checkpoint.json
  laketon time --node http://127.0.0.1:7001 --genesis genesis.json --checkpoint-file checkpoint.json`,
		Args: cobra.NoArgs,
	}
	flags, output := addClientFlags(command), AddOutputFlag(command)
	outputFile := output.AddFileFlag("`FILE` to create, or a checkpoint file to replace")
	RequireFlags(command, "out")
	command.RunE = func(command *cobra.Command, _ []string) error {
		nodeClient, err := flags.newClient()
		if err != nil {
			return err
		}
		if err := nodeClient.FollowHandovers(command.Context()); err != nil {
			return classifyClientError(err)
		}
		checkpoint := document.NewCheckpoint(nodeClient.GetTrustStore())
		if err := outputFile.WriteContent(checkpointOutput.WriteFile, document.EncodeIndented(checkpoint)); err != nil {
			return err
		}
		return output.PrintResult(checkpoint, "wrote member set %d to %s; it took office after batch %d, header hash %s",
			checkpoint.MemberSetNumber, outputFile, checkpoint.LastBatch, checkpoint.HeaderHash)
	}
	return command
}
