package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol/document"
)

// statusResult is a node's report with the verified certificate of the batch that it names.
type statusResult struct {
	*document.Status
	// IsCurrent is false if batches after Certificate may exist.
	IsCurrent bool `json:"current"`
	// Certificate is nil before batch 1, and if the node refuses to serve it.
	Certificate *document.Certificate `json:"certificate"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status --node URL --genesis FILE",
		Short: "Show a node's state and verify its latest batch",
		Long: `Show a node's state and verify the certificate of its latest batch.
The state is the node's own report and carries no signature. The exit status is 1 unless it is voting, or following for an observer.`,
		Example: "  laketon status --node http://127.0.0.1:7001 --genesis genesis.json",
		Args:    cobra.NoArgs,
	}
	flags, output := addClientFlags(command), AddOutputFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		nodeClient, err := flags.newClient()
		if err != nil {
			return err
		}
		status, err := nodeClient.GetStatus(command.Context())
		if err != nil {
			return classifyClientError(err)
		}
		result, latest := statusResult{Status: status, IsCurrent: !status.IsStale}, "none"
		if status.Batch > 0 {
			result.Certificate, err = nodeClient.GetBatch(command.Context(), status.Batch)
			var problem *document.Problem
			switch {
			case err == nil:
				latest = result.Certificate.FormatSummary()
			case errors.As(err, &problem) && !errors.Is(err, client.ErrInvalidAnswer):
				latest = "none: " + problem.Error()
			default:
				return classifyClientError(err)
			}
		}
		batch := strconv.FormatUint(status.Batch, 10)
		if status.IsStale {
			batch += " (stale: later batches may exist)"
		}
		state := string(status.State)
		if status.Reason != "" {
			state += fmt.Sprintf(" (%q)", status.Reason)
		}
		isObserver, readyState := status.Member == document.NoMember, document.StateVoting
		if isObserver {
			readyState = document.StateFollowing
		}
		var refusal error
		if !status.State.IsReady() {
			refusal = MarkRefusal(fmt.Errorf("state=%s, expected %s", state, readyState))
		}
		if isObserver {
			return cmp.Or(output.PrintResult(result, `member        none: this is an observer
state         %s
round         %d
batch         %s
verified      %s`, state, status.Round, batch, latest), refusal)
		}
		return cmp.Or(output.PrintResult(result, `member        %d
state         %s
round         %d
batch         %s
coordinator   %d
peer count    %d
clock offset  %d ms
verified      %s`, status.Member, state, status.Round, batch, status.Coordinator, status.PeerCount, status.ClockOffsetMillis, latest), refusal)
	}
	return command
}
