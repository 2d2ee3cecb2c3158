package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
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

The file is trusted like the genesis. Make it yourself, or compare its header hash with that of a source that you trust.
The exit status is 1 if no node is current, or if FILE has a later member set.`,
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
		if err := waitForCurrentNode(command.Context(), nodeClient); err != nil {
			return classifyClientError(fmt.Errorf("no node shows that the latest handover is known: %w", err))
		}
		checkpoint := document.NewCheckpoint(nodeClient.GetTrustStore())
		if replaced := readReplacedCheckpoint(outputFile.Path); replaced.NetworkID == checkpoint.NetworkID && replaced.MemberSetNumber > checkpoint.MemberSetNumber {
			return MarkRefusal(fmt.Errorf("--out: %s has member set %d, but the nodes know only member set %d: ask another node", outputFile, replaced.MemberSetNumber, checkpoint.MemberSetNumber))
		}
		if err := outputFile.WriteContent(checkpointOutput.WriteFile, document.EncodeIndented(checkpoint)); err != nil {
			return err
		}
		return output.PrintResult(checkpoint, "wrote member set %d to %s; it took office after batch %d, header hash %s",
			checkpoint.MemberSetNumber, outputFile, checkpoint.LastBatch, checkpoint.HeaderHash)
	}
	return command
}

// maxStaleDuration is how long a command waits for a current node.
const maxStaleDuration = 10 * time.Second

// waitForCurrentNode follows the handovers up to the latest batch of a node that is current.
func waitForCurrentNode(ctx context.Context, nodeClient *client.Client) error {
	for deadline := time.Now().Add(maxStaleDuration); ; {
		_, err := nodeClient.GetLatestBatch(ctx)
		problem, isProblem := errors.AsType[*document.Problem](err)
		if isProblem && problem.Type == document.ProblemBatchNotFound {
			return nil
		}
		if !isProblem || problem.Type != document.ProblemCatchingUp || time.Now().After(deadline) || !channels.WaitForDelay(ctx, 250*time.Millisecond) {
			return err
		}
	}
}

// readReplacedCheckpoint returns the zero value unless path is a regular file with a checkpoint. checkpointOutput refuses other content.
func readReplacedCheckpoint(path string) (replaced document.Checkpoint) {
	if information, err := os.Stat(path); err == nil && information.Mode().IsRegular() && path != standardStreamPath {
		_, _ = loadDocument(path, func(data []byte) (*document.Checkpoint, error) { return nil, json.Unmarshal(data, &replaced) })
	}
	return replaced
}
