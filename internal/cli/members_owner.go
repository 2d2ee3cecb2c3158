package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

// ownerFlags are the flags of the commands that use the owner key. None contacts a node.
type ownerFlags struct {
	trustFlags
	ownerKeyPath string
	outputFile   *OutputFile
	passphrase   *passphraseFlag
}

// ownerContext is a firm's owner key with its record in the latest known member set.
type ownerContext struct {
	key      *signer.OwnerKey
	member   *protocol.Member
	verifier *protocol.Verifier
	trust    *protocol.TrustStore
}

func addOwnerFlags(command *cobra.Command, output *Output) *ownerFlags {
	flags := &ownerFlags{outputFile: output.AddFileFlag("new `FILE` for the signed result")}
	addTrustFlags(command, &flags.trustFlags)
	command.Flags().StringVar(&flags.ownerKeyPath, "owner-key", "", "`FILE` with the firm's owner key")
	flags.passphrase = addOwnerPassphraseFlag(command)
	RequireFlags(command, "owner-key", "out")
	return flags
}

func (flags *ownerFlags) loadOwner() (*ownerContext, error) {
	if err := flags.outputFile.checkAbsent(); err != nil {
		return nil, err
	}
	trust, err := flags.loadTrustStore()
	if err != nil {
		return nil, err
	}
	key, err := flags.passphrase.newUnlocker().LoadOwnerKey(flags.ownerKeyPath)
	if err != nil {
		return nil, err
	}
	verifier := trust.GetLatestVerifier()
	members := verifier.MemberSet.Members
	index := slices.IndexFunc(members, func(member protocol.Member) bool { return member.OwnerKey == key.GetPublicKey() })
	if index < 0 {
		return nil, MarkRefusal(fmt.Errorf("no member of member set %d has the owner key in %s: a firm that joined later needs --handovers", verifier.MemberSet.Number, flags.ownerKeyPath))
	}
	return &ownerContext{key: key, member: &members[index], verifier: verifier, trust: trust}, nil
}

func newApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve --genesis FILE [--handovers FILE] --owner-key FILE --out FILE CHANGE",
		Short: "Sign a change of the member set with the owner key, offline",
		Long: `Validate a change, print all that it does, and write the firm's approval. No node is contacted.
Read the output before you send the approval to whoever submits the change: it cannot be withdrawn before the expiry.`,
		Example: "  laketon members approve --genesis genesis.json --handovers handovers.json --owner-key owner-key.json --out acme.json change.json",
		Args:    cobra.ExactArgs(1),
	}
	output := AddOutputFlag(command)
	flags := addOwnerFlags(command, output)
	var maxRoundTrip time.Duration
	addRoundTripFlag(command, &maxRoundTrip, "")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		owner, err := flags.loadOwner()
		if err != nil {
			return err
		}
		change, err := loadDocument(paths[0], document.ParseChange)
		if err != nil {
			return err
		}
		if known := owner.verifier.MemberSet.ChangeCounter; change.ChangeCounter > known {
			return MarkRefusal(fmt.Errorf("%s has change_counter=%d, expected %d: pass the current handovers with --handovers", paths[0], change.ChangeCounter, known))
		}
		description, err := describeChange(owner.verifier, &change.Change, maxRoundTrip)
		if err != nil {
			return fmt.Errorf("%s: %w", paths[0], err)
		}
		approval := document.NewApproval(&change.Change, owner.key.SignApproval(&change.Change))
		if err := owner.key.GetError(); err != nil {
			return err
		}
		if err := flags.outputFile.createFile(document.EncodeIndented(approval), 0o644); err != nil {
			return err
		}
		if output.isJSON {
			command.PrintErrln(description)
		}
		return output.PrintResult(approval, "%s\nwrote %s, the approval of member %d %q", description, flags.outputFile, owner.member.ID, owner.member.Name)
	}
	return command
}
