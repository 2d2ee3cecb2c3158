//go:build cgo && unix

package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// submission is a change or a rotation.
type submission struct {
	change   *protocol.ApprovedChange
	rotation *protocol.Rotation
}

func newSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit --node URL --genesis FILE --token-file FILE (ROTATION | CHANGE APPROVAL...)",
		Short: "Hand a rotation, or a change with its approvals, to a node",
		Long: `Hand a request to a member's node, which verifies it, stores it and sends it to the other members.
Any member's node will do. It refuses a request that it can tell will not take effect. An accepted request is pending
until a handover; with --wait, the command exits 0 only once that handover has verified. Submitting twice is harmless.`,
		Example: `  laketon members submit --node http://127.0.0.1:7001 --genesis genesis.json --token-file acme/api-token rotation.json
  laketon members submit --node http://127.0.0.1:7001 --genesis genesis.json --token-file acme/api-token change.json approvals/*.json`,
		Args: cobra.MinimumNArgs(1),
	}
	flags, output := addClientFlags(command).addCertificateFlags(command), AddOutputFlag(command)
	tokenPath := command.Flags().String("token-file", "", "`FILE` with the node's bearer token")
	allowsCleartext := command.Flags().Bool("allow-cleartext-token", false, "send the token over http to a host other than loopback")
	isWaiting := command.Flags().Bool("wait", false, "wait until the request has taken effect, and exit 1 if it never can")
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
		request, err := loadSubmission(paths)
		if err != nil {
			return err
		}
		report, err := request.sendToNode(command.Context(), nodeClient)
		if !*isWaiting {
			if err != nil {
				return classifyClientError(err)
			}
			return output.PrintResult(report, "submitted %s; it is not yet in effect: repeat this command with --wait for its outcome\n%s", paths[0], formatPending(report))
		}
		if err := request.waitForOutcome(command, nodeClient, classifyClientError(err)); err != nil {
			return err
		}
		set := nodeClient.GetTrustStore().GetLatestVerifier().MemberSet
		result := appliedRequest{set.Number}
		if rotation := request.rotation; rotation != nil && !slices.ContainsFunc(set.Members, func(member protocol.Member) bool {
			return member.ID == rotation.Member && member.MemberRecord == rotation.Record
		}) {
			return output.PrintResult(result, "%s took effect; its keys are retired in member set %d", paths[0], result.MemberSetNumber)
		}
		return output.PrintResult(result, "%s is in effect in member set %d", paths[0], result.MemberSetNumber)
	}
	return command
}

type appliedRequest struct {
	MemberSetNumber uint32 `json:"member_set_number"`
}

func (request *submission) sendToNode(ctx context.Context, nodeClient *client.Client) (*document.Membership, error) {
	if request.change != nil {
		return nodeClient.SubmitChange(ctx, request.change)
	}
	return nodeClient.SubmitRotation(ctx, request.rotation)
}

func (request *submission) findOutcome(trust *protocol.TrustStore) (isApplied bool, err error) {
	if request.change != nil {
		return membership.FindChangeOutcome(trust, &request.change.Change)
	}
	return membership.FindRotationOutcome(trust, request.rotation)
}

// findInReport reports whether report lists request as pending, and returns the text of its notice, or "".
func (request *submission) findInReport(report *document.Membership) (isPending bool, noticeText string) {
	var own document.RequestNotice
	if request.change != nil {
		own.Change = new(request.change.ComputeHash())
		isPending = slices.Contains(report.PendingChanges, *own.Change)
	} else {
		own.Member, own.KeySequence = &request.rotation.Member, request.rotation.Record.KeySequence
		isPending = slices.Contains(report.PendingRotations, *own.Member)
	}
	for _, notice := range report.Notices {
		if notice.DescribeRequest() == own.DescribeRequest() {
			noticeText = formatNotice(notice)
		}
	}
	return isPending, noticeText
}

// waitForOutcome returns nil once verified handovers have applied request. They take precedence over
// nodeErr, because a node also refuses a request that is already in effect, or that has removed its member.
func (request *submission) waitForOutcome(command *cobra.Command, nodeClient *client.Client, nodeErr error) error {
	ctx, trust, printedNotice := command.Context(), nodeClient.GetTrustStore(), ""
	for isNodeCurrent := false; ; {
		if err := nodeClient.FollowHandovers(ctx); err != nil {
			return errors.Join(nodeErr, classifyClientError(err))
		}
		switch isApplied, err := request.findOutcome(trust); {
		case isApplied:
			return nil
		case err != nil:
			return MarkRefusal(fmt.Errorf("the request has not taken effect: %w", err))
		case errors.As(nodeErr, new(refusalError)) && !isNodeCurrent:
			if err := waitForCurrentNode(ctx, nodeClient); err != nil {
				// Neither error is wrapped, because exit status 1 would deny the outcome.
				return fmt.Errorf("the outcome is unknown, because the node may lack a handover; ask another node: %s; it answered the request with: %s", err.Error(), nodeErr.Error())
			}
			isNodeCurrent = true
			continue
		case nodeErr != nil:
			return nodeErr
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the request is still pending: %w", ctx.Err())
		case <-time.After(trust.GetLatestVerifier().MemberSet.Parameters.GetPeriod()):
		}
		report, err := nodeClient.GetMembership(ctx)
		if nodeErr = classifyClientError(err); err != nil {
			continue
		}
		isPending, notice := request.findInReport(report)
		if notice != printedNotice && notice != "" {
			printedNotice = notice
			command.PrintErrln(notice)
		}
		if !isPending && report.NextMemberSetHash == nil {
			nodeErr = MarkRefusal(errors.New("the request has not taken effect, and is no longer pending"))
		}
	}
}

func loadSubmission(paths []string) (*submission, error) {
	documentType, err := loadDocument(paths[0], document.ParseType)
	if err != nil {
		return nil, err
	}
	if documentType == document.TypeRotation && len(paths) == 1 {
		rotation, err := loadDocument(paths[0], document.ParseRotation)
		return &submission{rotation: rotation}, err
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
	return &submission{change: change}, nil
}
