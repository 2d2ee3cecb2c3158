package cli

import (
	"fmt"
	"sort"
	"strings"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/membership"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

type talliedMember struct {
	ID   protocol.MemberID `json:"id"`
	Name string            `json:"name"`
}

// approvalTally is the result of members tally.
type approvalTally struct {
	Fingerprint     protocol.Hash `json:"fingerprint"`
	MemberSetNumber uint32        `json:"member_set_number"`
	QuorumSize      int           `json:"quorum_size"`
	IsApplied       bool          `json:"applied"`
	// IsUndetermined means that this change, or a later one with the same effect, was applied.
	IsUndetermined bool            `json:"undetermined"`
	Valid          []talliedMember `json:"valid"`
	Missing        []talliedMember `json:"missing"`
	// Invalid holds an error that names the file for each invalid approval.
	Invalid []string `json:"invalid"`
}

func newTallyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "tally --genesis FILE [--handovers FILE] CHANGE [APPROVAL...]",
		Short: "Name the valid, invalid and missing approvals of a change, offline",
		Long: `Check the approvals in CHANGE and in each APPROVAL against the member set that the change edits. CHANGE may be a file from a
node's approved-changes directory. The exit status is 1 without a quorum, with an invalid approval, or if another change has voided it.`,
		Example: "  laketon members tally --genesis genesis.json --handovers handovers.json change.json approvals/*.json",
		Args:    cobra.MinimumNArgs(1),
	}
	var flags trustFlags
	addTrustFlags(command, &flags)
	output := AddOutputFlag(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		trust, err := flags.loadTrustStore()
		if err != nil {
			return err
		}
		change, err := loadDocument(paths[0], document.ParseChange)
		if err != nil {
			return err
		}
		verifier, err := findEditedSet(trust, &change.Change)
		if err != nil {
			return MarkRefusal(fmt.Errorf("%s: %w; check --genesis and --handovers", paths[0], err))
		}
		tally := tallyApprovals(verifier, change, paths)
		outcome := "the handovers do not show it in effect, and its expiry is " + document.FormatTime(change.ExpiryUnixMillis)
		if tally.IsApplied, err = membership.FindChangeOutcome(trust, &change.Change); tally.IsApplied {
			outcome = fmt.Sprintf("it took effect with member set %d", tally.MemberSetNumber+1)
			// A handover shows only the effect, and not when a header first named it.
			if tally.IsUndetermined = change.ExpiryUnixMillis <= trust.GetHandover(tally.MemberSetNumber+1).Certificate.Header.TimeUnixMillis; tally.IsUndetermined {
				tally.IsApplied = false
				outcome = fmt.Sprintf("member set %d has its effect, but it expired before that handover, at %s, so these approvals may not be those that counted",
					tally.MemberSetNumber+1, document.FormatTime(change.ExpiryUnixMillis))
			}
		}
		if err := output.PrintResult(tally, "%s; %s", tally.formatText(), outcome); err != nil {
			return err
		}
		if err == nil && (len(tally.Valid) < tally.QuorumSize || len(tally.Invalid) > 0) {
			err = fmt.Errorf("validCount=%d invalidCount=%d, expected at least %d and 0", len(tally.Valid), len(tally.Invalid), tally.QuorumSize)
		}
		return MarkRefusal(err)
	}
	return command
}

// findEditedSet returns the last member set of trust to which change applies.
func findEditedSet(trust *protocol.TrustStore, change *protocol.Change) (*protocol.Verifier, error) {
	first := trust.GetFirstSetNumber()
	offset := sort.Search(int(trust.GetLatestVerifier().MemberSet.Number-first), func(offset int) bool {
		return trust.GetHandover(first+uint32(offset)+1).Update.ChangeCounter > change.ChangeCounter
	})
	verifier := trust.GetVerifier(first + uint32(offset))
	_, err := verifier.BuildNextSet(change, nil)
	return verifier, err
}

// tallyApprovals checks the approvals of change, which is the file paths[0], and those in the other paths.
func tallyApprovals(verifier *protocol.Verifier, change *protocol.ApprovedChange, paths []string) *approvalTally {
	tally := &approvalTally{change.ComputeHash(), verifier.MemberSet.Number, verifier.QuorumSize, false, false, []talliedMember{}, []talliedMember{}, []string{}}
	hasApproved, message := map[protocol.PublicKey]bool{}, change.BuildApprovalMessage()
	for _, member := range verifier.MemberSet.Members {
		hasApproved[member.OwnerKey] = false
	}
	addApproval := func(path string, approval *protocol.Approval) {
		if _, isMember := hasApproved[approval.OwnerKey]; !isMember {
			tally.Invalid = append(tally.Invalid, fmt.Sprintf("%s: no member has owner_key=%x", path, approval.OwnerKey[:]))
		} else if err := approval.Verify(message); err != nil {
			tally.Invalid = append(tally.Invalid, fmt.Sprintf("%s: %v", path, err))
		} else {
			hasApproved[approval.OwnerKey] = true
		}
	}
	for _, approval := range change.Approvals {
		addApproval(paths[0], &approval)
	}
	for _, path := range paths[1:] {
		if approval, err := loadDocument(path, func(data []byte) (*protocol.Approval, error) { return document.VerifyApproval(&change.Change, data) }); err != nil {
			tally.Invalid = append(tally.Invalid, err.Error())
		} else {
			addApproval(path, approval)
		}
	}
	for _, member := range verifier.MemberSet.Members {
		if hasApproved[member.OwnerKey] {
			tally.Valid = append(tally.Valid, talliedMember{member.ID, member.Name})
		} else {
			tally.Missing = append(tally.Missing, talliedMember{member.ID, member.Name})
		}
	}
	return tally
}

func (tally *approvalTally) formatText() string {
	var text strings.Builder
	for _, member := range tally.Valid {
		fmt.Fprintf(&text, "valid    member %d %q\n", member.ID, member.Name)
	}
	for _, member := range tally.Missing {
		fmt.Fprintf(&text, "missing  member %d %q\n", member.ID, member.Name)
	}
	for _, cause := range tally.Invalid {
		fmt.Fprintf(&text, "invalid  %q\n", cause)
	}
	fmt.Fprintf(&text, "change %s has %d valid approvals, and needs %d", tally.Fingerprint, len(tally.Valid), tally.QuorumSize)
	return text.String()
}
