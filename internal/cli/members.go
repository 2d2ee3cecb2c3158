package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"laketon.example/laketon/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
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
			return errors.New("expected a subcommand: list, propose, approve, rotate or submit")
		},
	}
	command.AddCommand(newMembersListCommand(), newProposeCommand(), newApproveCommand(), newRotateCommand(), newSubmitCommand())
	return command
}

// followHandovers returns a client that holds the latest member set of its node.
func (flags *clientFlags) followHandovers(command *cobra.Command) (*client.Client, error) {
	nodeClient, err := flags.newClient()
	if err != nil {
		return nil, err
	}
	// The status names the node's network, which an empty list of handovers does not.
	if _, err = nodeClient.GetStatus(command.Context()); err == nil {
		err = nodeClient.FollowHandovers(command.Context())
	}
	return nodeClient, classifyClientError(err)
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
		nodeClient, err := flags.followHandovers(command)
		if err != nil {
			return err
		}
		report, err := nodeClient.GetMembership(command.Context())
		if err != nil {
			return classifyClientError(err)
		}
		verifier := nodeClient.GetTrustStore().GetLatestVerifier()
		set := verifier.MemberSet
		var text strings.Builder
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		_, _ = fmt.Fprintln(table, "id\tname\tkey sequence\taddress\towner key")
		for _, member := range set.Members {
			address := ""
			if index := slices.IndexFunc(report.Addresses, func(entry document.MemberAddress) bool { return entry.Member == member.ID }); index >= 0 {
				address = report.Addresses[index].Address
			}
			_, _ = fmt.Fprintf(table, "%d\t%q\t%d\t%q\t%x\n", member.ID, member.Name, member.KeySequence, address, member.OwnerKey[:])
		}
		_ = table.Flush() // A strings.Builder does not fail.
		return output.PrintResult(memberList{set.Number, verifier.MemberSetHash, set.ChangeCounter, verifier.QuorumSize, set.Parameters, set.Members, report},
			"member set %d (%s): %d members, quorum %d, %s\n%s%s",
			set.Number, verifier.MemberSetHash, len(set.Members), verifier.QuorumSize, formatParameters(set.Parameters), &text, formatPending(report))
	}
	return command
}

func formatParameters(parameters protocol.Parameters) string {
	return fmt.Sprintf("period %d ms, max time error %d ms, epoch length %d", parameters.PeriodMillis, parameters.MaxTimeErrorMillis, parameters.EpochLength)
}

func formatPending(report *document.Membership) string {
	text := fmt.Sprintf("pending changes %v, pending rotations %v", report.PendingChanges, report.PendingRotations)
	if report.NextMemberSetHash != nil {
		text += fmt.Sprintf("\nmember set %s takes office at the end of this epoch", report.NextMemberSetHash)
	}
	return text
}

func newSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit --node URL --genesis FILE --token-file FILE (ROTATION | CHANGE APPROVAL...)",
		Short: "Hand a rotation, or a change with its approvals, to a node",
		Long: `Hand a request to a member's node, which verifies it, stores it and sends it to the other members.
Any member's node will do. Submitting a request twice is harmless.`,
		Example: `  laketon members submit --node http://127.0.0.1:7001 --genesis genesis.json --token-file acme/api-token rotation.json
  laketon members submit --node http://127.0.0.1:7001 --genesis genesis.json --token-file acme/api-token change.json approvals/*.json`,
		Args: cobra.MinimumNArgs(1),
	}
	flags, output := addClientFlags(command), AddOutputFlag(command)
	tokenPath := command.Flags().String("token-file", "", "`FILE` with the node's bearer token")
	allowsCleartext := command.Flags().Bool("allow-cleartext-token", false, "send the token over http to a host other than loopback")
	RequireFlags(command, "token-file")
	command.RunE = func(command *cobra.Command, paths []string) error {
		nodeClient, err := flags.newClient()
		if err != nil {
			return err
		}
		nodeClient.AllowsCleartextToken = *allowsCleartext
		if nodeClient.Token, err = config.LoadToken(*tokenPath); err != nil {
			return err
		}
		report, err := submitFiles(command, nodeClient, paths)
		if err != nil {
			return classifyClientError(err)
		}
		return output.PrintResult(report, "submitted %s\n%s", paths[0], formatPending(report))
	}
	return command
}

func submitFiles(command *cobra.Command, nodeClient *client.Client, paths []string) (*document.Membership, error) {
	documentType, err := loadDocument(paths[0], document.ParseType)
	if err != nil {
		return nil, err
	}
	if documentType == document.TypeRotation && len(paths) == 1 {
		rotation, err := loadDocument(paths[0], document.ParseRotation)
		if err != nil {
			return nil, err
		}
		return nodeClient.SubmitRotation(command.Context(), rotation)
	}
	change, err := loadDocument(paths[0], document.ParseChange)
	if err != nil {
		return nil, err
	}
	for _, path := range paths[1:] {
		approval, err := loadDocument(path, func(data []byte) (*protocol.Approval, error) { return document.VerifyApproval(&change.Change, data) })
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(change.Approvals, func(held protocol.Approval) bool { return held.OwnerKey == approval.OwnerKey }) {
			change.Approvals = append(change.Approvals, *approval)
		}
	}
	return nodeClient.SubmitChange(command.Context(), change)
}
