package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func newEvidenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "evidence --node URL --genesis FILE [--member ID]",
		Short: "Show and verify the proofs against members that signed conflicting statements",
		Long: `Fetch the proofs of every --node, verify each, and say who signed which two statements. With --json the output is
a document that laketon verify checks offline. Nodes can withhold proofs, so no answer shows that a member is honest.

The exit status is 1 if the latest header convicts a member against which no node presents a proof.
With --member it is 1 if no node presents a proof against that member.`,
		Example: `  laketon evidence --node http://127.0.0.1:7001 --genesis genesis.json
  laketon evidence --node http://127.0.0.1:7001 --genesis genesis.json --member 17 --json > proof.json`,
		Args: cobra.NoArgs,
	}
	flags, output := addClientFlags(command), AddOutputFlag(command)
	member := command.Flags().Uint32("member", 0, "show only the proof against the member with this `ID`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		nodeClient, err := flags.newClient()
		if err != nil {
			return err
		}
		if !command.Flags().Changed("member") {
			return printEvidenceSurvey(command, output, nodeClient)
		}
		proof, err := nodeClient.FindEvidence(command.Context(), protocol.MemberID(*member))
		if err != nil {
			return classifyClientError(explainMissingProof(command.Context(), nodeClient, protocol.MemberID(*member), err))
		}
		if proof.IsProvisional {
			printProvisionalCaveat(command, []protocol.MemberID{protocol.MemberID(*member)})
		}
		return output.PrintResult(proof.Evidence, "%s", proof.Evidence.FormatSummary())
	}
	return command
}

// printProvisionalCaveat writes to standard error, so that it appears with --json too.
func printProvisionalCaveat(command *cobra.Command, ids []protocol.MemberID) {
	command.PrintErrf("%s: the proofs against members %v are provisional: the nodes that hold them may be over a day behind, so the keys may have expired and leaked\n", command.CommandPath(), ids)
}

// explainMissingProof adds to cause, the failure to get a proof against member, what a refusal does and does not show.
func explainMissingProof(ctx context.Context, nodeClient *client.Client, member protocol.MemberID, cause error) error {
	if !errors.As(cause, new(*document.Problem)) {
		return cause
	}
	if survey, err := nodeClient.SurveyEvidence(ctx); err == nil && slices.Contains(survey.Unproved, member) {
		return errors.Join(survey.CheckConvictions(), cause)
	}
	return errors.Join(fmt.Errorf("no node presented a proof against member %d, which does not prove that none exists", member), cause)
}

func printEvidenceSurvey(command *cobra.Command, output *Output, nodeClient *client.Client) error {
	survey, err := nodeClient.SurveyEvidence(command.Context())
	if err != nil {
		return classifyClientError(err)
	}
	for _, failure := range survey.Failures {
		command.PrintErrf("%s: no list from %v\n", command.CommandPath(), failure)
	}
	if err := survey.CheckEarlierConvictions(); err != nil {
		command.PrintErrf("%s: %v\n", command.CommandPath(), err)
	}
	if len(survey.Provisional) > 0 {
		printProvisionalCaveat(command, survey.Provisional)
	}
	comparison := "no node presented a header to compare it with"
	if survey.Latest != nil {
		comparison = fmt.Sprintf("compared with the convictions in batch %d at %s", survey.Latest.Batch, survey.Latest.Time)
	}
	return cmp.Or(
		output.PrintResult(survey.List, "%s\nfrom %d of %d nodes; %s", survey.List.FormatSummary(), survey.AnswerCount, survey.AnswerCount+len(survey.Failures), comparison),
		MarkRefusal(survey.CheckConvictions()))
}
