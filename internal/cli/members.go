package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func newMembersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "members",
		Short: "List the members, change the member set, or rotate a firm's keys",
		Long: `A change (join, leave, reinstate, parameters) is proposed, approved offline by a quorum of owner keys, and submitted.
A rotation of a firm's online keys needs only that firm's owner key, and is submitted too.
Either takes effect at the end of the first epoch whose first quarter it reaches.`,
		Example: "  laketon members list --node http://127.0.0.1:7001 --genesis genesis.json",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return errors.New("expected a subcommand: list, propose, approve, tally, rotate or submit")
		},
	}
	command.AddCommand(newMembersListCommand(), newProposeCommand(), newApproveCommand(), newTallyCommand())
	command.AddCommand(newNodeMembersCommands()...)
	return command
}

// fetchMemberSet returns the latest member set and the report of a current member's node.
func (flags *clientFlags) fetchMemberSet(command *cobra.Command) (*protocol.Verifier, *document.Membership, error) {
	nodeClient, err := flags.newClient()
	if err != nil {
		return nil, nil, err
	}
	// The status names the node's network, which an empty list of handovers does not.
	if _, err = nodeClient.GetStatus(command.Context()); err != nil {
		return nil, nil, classifyClientError(err)
	}
	report, err := fetchMembership(command.Context(), nodeClient)
	return nodeClient.GetTrustStore().GetLatestVerifier(), report, err
}

// fetchMembership asks for the report before the handovers: the node of a member that
// has left refuses it, and nodeClient then stays with a node that has answered.
func fetchMembership(ctx context.Context, nodeClient *client.Client) (*document.Membership, error) {
	report, err := nodeClient.GetMembership(ctx)
	if err == nil {
		err = nodeClient.FollowHandovers(ctx)
	}
	return report, classifyClientError(err)
}

// memberList is a verified member set with a node's report.
type memberList struct {
	MemberSetNumber uint32               `json:"member_set_number"`
	MemberSetHash   protocol.Hash        `json:"member_set_hash"`
	ChangeCounter   uint32               `json:"change_counter"`
	QuorumSize      int                  `json:"quorum_size"`
	Parameters      protocol.Parameters  `json:"parameters"`
	Members         []protocol.Member    `json:"members"`
	Report          *document.Membership `json:"report"`
}

func newMembersListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list --node URL --genesis FILE",
		Short: "Show the current member set and the pending requests",
		Long: `Show the member set that the node's handovers lead to, verified from the genesis.
Addresses and pending requests are the node's own report.`,
		Example: "  laketon members list --node http://127.0.0.1:7001 --genesis genesis.json",
		Args:    cobra.NoArgs,
	}
	flags, output := addClientFlags(command), AddOutputFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		verifier, report, err := flags.fetchMemberSet(command)
		if err != nil {
			return err
		}
		set := verifier.MemberSet
		rows := [][]string{{"id", "name", "key sequence", "address", "owner key"}}
		for _, member := range set.Members {
			address := ""
			if index := slices.IndexFunc(report.Addresses, func(entry document.MemberAddress) bool { return entry.Member == member.ID }); index >= 0 {
				address = report.Addresses[index].Address
			}
			rows = append(rows, []string{fmt.Sprint(member.ID), strconv.Quote(member.Name), fmt.Sprint(member.KeySequence), strconv.Quote(address), fmt.Sprintf("%x", member.OwnerKey[:]), member.Site})
		}
		return output.PrintResult(memberList{set.Number, verifier.MemberSetHash, set.ChangeCounter, verifier.QuorumSize, set.Parameters, set.Members, report},
			"member set %d (%s): %d members, quorum %d, %s\n%s\n%s",
			set.Number, verifier.MemberSetHash, len(set.Members), verifier.QuorumSize, formatParameters(set.Parameters), formatMemberTable(rows), formatPending(report))
	}
	return command
}

func formatParameters(parameters protocol.Parameters) string {
	text := fmt.Sprintf("period %d ms, max time error %d ms, epoch length %d", parameters.PeriodMillis, parameters.MaxTimeErrorMillis, parameters.EpochLength)
	if parameters.Format != protocol.FormatV1 {
		text += fmt.Sprintf("\nformat version %s, max round trip %d ms, round lead %d ms, max batch size %d MiB",
			parameters.Format, parameters.MaxRoundTripMillis, parameters.RoundLeadMillis, parameters.MaxBatchMiB)
	}
	if parameters.Format >= protocol.FormatV3 {
		text += fmt.Sprintf(", max round lead %d ms, seal lag %d", parameters.MaxRoundLeadMillis, parameters.SealLag)
	}
	return text
}

func formatPending(report *document.Membership) string {
	text := fmt.Sprintf("pending changes %v, pending rotations %v", report.PendingChanges, report.PendingRotations)
	if report.NextMemberSetHash != nil {
		text += fmt.Sprintf("\nmember set %s takes office at the end of this epoch", report.NextMemberSetHash)
	}
	for _, notice := range report.Notices {
		text += "\n" + formatNotice(notice)
	}
	return text
}

// formatNotice quotes the parts that a node is free to choose.
func formatNotice(notice document.RequestNotice) string {
	return fmt.Sprintf("%s: outcome=%q reason=%q", notice.DescribeRequest(), notice.Outcome, notice.Reason)
}
