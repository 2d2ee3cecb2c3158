package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol/document"
)

var errCountReached = errors.New("the requested number of batches is printed")

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch --node URL --genesis FILE",
		Short: "Print each verified batch and each leaderless round",
		Long: `Print each batch's verified leader and time, in order and without gaps, and each leaderless round.
At least one node must answer at the start. After that, a node that fails, stalls or sends
an invalid certificate is replaced by the next, and the stream resumes where it stopped.
A node that reports being stale is kept until another has a later batch. Such reports go to standard error.`,
		Example: `  laketon watch --node http://127.0.0.1:7001 --genesis genesis.json
  laketon watch --node http://127.0.0.1:7001 --node http://127.0.0.1:7003 --genesis genesis.json --from-batch 1 --count 10 --json`,
		Args: cobra.NoArgs,
	}
	flags, output := addClientFlags(command), AddOutputFlag(command)
	fromBatch := command.Flags().Uint64("from-batch", 0, "start at batch `N` (default: the next batch)")
	maxBatchCount := command.Flags().Uint64("count", 0, "exit after `N` batches (default: run until interrupted)")
	printsSeals := command.Flags().Bool("seals", false, "also print each batch's final digest or void")
	command.RunE = func(command *cobra.Command, _ []string) error {
		nodeClient, err := flags.newClient()
		if err != nil {
			return err
		}
		if _, err := nodeClient.GetStatus(command.Context()); err != nil {
			return classifyClientError(err)
		}
		options := client.WatchOptions{
			FromBatch: *fromBatch,
			OnRetry:   func(err error) { command.PrintErrf("%s: reconnecting: %v\n", command.CommandPath(), err) },
			OnStatus: func(status document.StreamStatus) {
				command.PrintErrf("%s: %s\n", command.CommandPath(), formatStreamStatus(status))
			},
		}
		var batchCount, lastSealedBatch uint64
		err = nodeClient.Watch(command.Context(), options, func(event client.Event) error {
			for _, seal := range append([]*document.Seal{event.Seal}, event.EarlySeals...) {
				if !*printsSeals || seal == nil || seal.Batch <= lastSealedBatch {
					continue
				}
				lastSealedBatch = seal.Batch
				if err := output.PrintResult(seal, "%s", seal.FormatSummary()); err != nil {
					return err
				}
			}
			if err := printEvent(output, event); err != nil || event.Certificate == nil {
				return err
			}
			if batchCount++; batchCount == *maxBatchCount {
				return errCountReached
			}
			return nil
		})
		if errors.Is(err, errCountReached) || errors.Is(err, context.Canceled) {
			return nil
		}
		return classifyClientError(err)
	}
	return command
}

func formatStreamStatus(status document.StreamStatus) string {
	if status.IsCurrent {
		return fmt.Sprintf("current again at batch %d", status.Batch)
	}
	return fmt.Sprintf("the node is stale after batch %d: later batches may exist", status.Batch)
}

// printEvent prints one line. Under --json it is the document, as laketon verify reads it.
func printEvent(output *Output, event client.Event) error {
	if certificate := event.Certificate; certificate != nil {
		return output.PrintResult(certificate, "batch %d  round %d  time %s  leader %d %q  signers %d  verified",
			certificate.Batch, certificate.Round, certificate.Time, certificate.Leader, certificate.LeaderName, certificate.SignerCount)
	}
	if proof := event.Evidence; proof != nil {
		return output.PrintResult(proof, "evidence  verified: %s", proof.FormatSummary())
	}
	round := event.Leaderless
	if round.IsFinal {
		return output.PrintResult(round, "round %d  leaderless  verified by batch %d", round.Round, round.Certificate.Batch)
	}
	return output.PrintResult(round, "round %d  leaderless so far: %s", round.Round, round.Reason)
}
