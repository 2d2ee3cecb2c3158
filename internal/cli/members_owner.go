package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

// ownerFlags are the flags of the commands that use the owner key. None contacts a node.
type ownerFlags struct {
	trustFlags
	ownerKeyPath, outputPath string
}

// ownerContext is a firm's owner key with its record in the latest known member set.
type ownerContext struct {
	key      *signer.OwnerKey
	member   *protocol.Member
	verifier *protocol.Verifier
}

func addOwnerFlags(command *cobra.Command) *ownerFlags {
	flags := new(ownerFlags)
	addTrustFlags(command, &flags.trustFlags)
	command.Flags().StringVar(&flags.ownerKeyPath, "owner-key", "", "`FILE` with the firm's owner key")
	command.Flags().StringVar(&flags.outputPath, "out", "", "new `FILE` for the signed result")
	RequireFlags(command, "owner-key", "out")
	return flags
}

func (flags *ownerFlags) loadOwner() (*ownerContext, error) {
	if _, err := os.Lstat(flags.outputPath); err == nil {
		return nil, fmt.Errorf("--out: %s already exists and is never overwritten", flags.outputPath)
	}
	trust, err := flags.loadTrustStore()
	if err != nil {
		return nil, err
	}
	key, err := config.LoadOwnerKey(flags.ownerKeyPath)
	if err != nil {
		return nil, err
	}
	verifier := trust.GetLatestVerifier()
	members := verifier.MemberSet.Members
	index := slices.IndexFunc(members, func(member protocol.Member) bool { return member.OwnerKey == key.GetPublicKey() })
	if index < 0 {
		return nil, MarkRefusal(fmt.Errorf("no member of member set %d has the owner key in %s: a firm that joined later needs --handovers", verifier.MemberSet.Number, flags.ownerKeyPath))
	}
	return &ownerContext{key: key, member: &members[index], verifier: verifier}, nil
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
	flags, output := addOwnerFlags(command), AddOutputFlag(command)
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
		if err := atomicfile.CreateFile(flags.outputPath, document.EncodeIndented(approval), 0o644); err != nil {
			return err
		}
		if output.isJSON {
			command.PrintErrln(description)
		}
		return output.PrintResult(approval, "%s\nwrote %s, the approval of member %d %q", description, flags.outputPath, owner.member.ID, owner.member.Name)
	}
	return command
}

func newRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate --genesis FILE [--handovers FILE] --owner-key FILE --key-file FILE --out FILE",
		Short: "Replace a firm's online keys with its owner key alone, offline",
		Long: `Add new online keys to --key-file, which is created if it was lost, and write the signed rotation. No node is contacted.
Put the key file in place on the node, then submit the rotation. A running node reads the file again by itself and
switches keys at the handover. Keys that --handovers shows as retired are removed from the file.`,
		Example: "  laketon members rotate --genesis genesis.json --handovers handovers.json --owner-key owner-key.json --key-file acme/online-keys.json --out rotation.json",
		Args:    cobra.NoArgs,
	}
	flags, output := addOwnerFlags(command), AddOutputFlag(command)
	keyPath := command.Flags().String("key-file", "", "the node's online key `FILE`")
	RequireFlags(command, "key-file")
	command.RunE = func(*cobra.Command, []string) error {
		owner, err := flags.loadOwner()
		if err != nil {
			return err
		}
		generation, err := addKeyGeneration(*keyPath, owner.member)
		if err != nil {
			return err
		}
		rotation := document.NewRotation(owner.key.SignRotation(owner.verifier.NetworkID, owner.member, generation.KeySequence, signer.NewOnlineKeys(generation.Seeds)))
		if err := atomicfile.CreateFile(flags.outputPath, document.EncodeIndented(rotation), 0o644); err != nil {
			return err
		}
		return output.PrintResult(rotation, `added key sequence %d of member %d %q to %s
  1. Make sure that the node's key_file is that file.
  2. Run: laketon members submit --node URL --genesis %s --token-file FILE %s`,
			generation.KeySequence, owner.member.ID, owner.member.Name, *keyPath, flags.genesisPath, flags.outputPath)
	}
	return command
}

// addKeyGeneration makes new keys durable in the key file at path before any rotation names them.
func addKeyGeneration(path string, member *protocol.Member) (added config.KeyGeneration, err error) {
	generations, err := config.LoadOnlineKeys(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return added, err
	}
	added.KeySequence = member.KeySequence + 1
	for _, held := range generations {
		if held.KeySequence == member.KeySequence && signer.NewOnlineKeys(held.Seeds).GetIdentityKey() != member.IdentityKey {
			return added, MarkRefusal(fmt.Errorf("%s has other keys for key_sequence=%d than member %d %q: expected that member's key file", path, held.KeySequence, member.ID, member.Name))
		}
		added.KeySequence = max(added.KeySequence, held.KeySequence+1)
	}
	if added.Seeds, err = signer.GenerateOnlineSeeds(rand.Reader); err != nil {
		return added, err
	}
	// Keys are removed only from a file that is known to be this member's.
	if index := slices.IndexFunc(generations, func(held config.KeyGeneration) bool { return held.KeySequence == member.KeySequence }); index >= 0 {
		generations = generations[index:]
	}
	return added, atomicfile.WriteFile(path, config.EncodeOnlineKeys(append(generations, added)), 0o600)
}
