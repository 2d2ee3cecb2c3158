//go:build cgo && unix

package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

const adoptKeyFileFlag = "adopt-key-file"

func newRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate --genesis FILE [--handovers FILE] --owner-key FILE --key-file FILE --out FILE",
		Short: "Replace a firm's online keys with its owner key alone, offline",
		Long: `Add new online keys to --key-file, which is created if it was lost, and write the signed rotation. No node is contacted.
Put the key file in place on the node, then submit the rotation. A running node reads the file again by itself and
switches keys at the handover. Keys that --handovers shows as retired are removed from the file.
An encrypted key file keeps its passphrase, and a new one is encrypted if --passphrase-file is given.`,
		Example: "  laketon members rotate --genesis genesis.json --handovers handovers.json --owner-key owner-key.json --key-file acme/online-keys.json --out rotation.json",
		Args:    cobra.NoArgs,
	}
	output := AddOutputFlag(command)
	flags := addOwnerFlags(command, output)
	keyPath := command.Flags().String("key-file", "", "the node's online key `FILE`")
	passphrase := addKeyPassphraseFlag(command)
	isAdopted := command.Flags().Bool(adoptKeyFileFlag, false, "confirm that a --key-file of an earlier release, whose keys no known member set lists, is this member's")
	RequireFlags(command, "key-file")
	command.RunE = func(*cobra.Command, []string) error {
		owner, err := flags.loadOwner()
		if err != nil {
			return err
		}
		unlock, err := lockKeyFile(command.Context(), *keyPath)
		if err != nil {
			return err
		}
		defer unlock()
		generation, err := addKeyGeneration(*keyPath, passphrase, owner.member, owner.verifier.NetworkID, mapKeysToMembers(owner.trust), *isAdopted)
		if err != nil {
			return err
		}
		rotation := document.NewRotation(owner.key.SignRotation(owner.verifier.NetworkID, owner.member, generation.KeySequence, signer.NewOnlineKeys(generation.Seeds)))
		if err := owner.key.GetError(); err != nil {
			return err
		}
		if err := flags.outputFile.createFile(document.EncodeIndented(rotation), 0o644); err != nil {
			return err
		}
		return output.PrintResult(rotation, `added key sequence %d of member %d %q to %s
  1. Make sure that the node's key_file is that file.
  2. Run: laketon members submit --node URL --genesis %s --token-file FILE %s`,
			generation.KeySequence, owner.member.ID, owner.member.Name, *keyPath, flags.genesisPath, flags.outputFile)
	}
	return command
}

// mapKeysToMembers returns the member of each identity key in any member set of trust.
func mapKeysToMembers(trust *protocol.TrustStore) map[protocol.PublicKey]protocol.MemberID {
	membersByKey := make(map[protocol.PublicKey]protocol.MemberID)
	for number := trust.GetFirstSetNumber(); number <= trust.GetLatestVerifier().MemberSet.Number; number++ {
		for _, member := range trust.GetVerifier(number).MemberSet.Members {
			membersByKey[member.IdentityKey] = member.ID
		}
	}
	return membersByKey
}

// findCurrentGeneration returns the index of the generation with the current keys of member, or -1.
func findCurrentGeneration(generations []config.KeyGeneration, member *protocol.Member) int {
	return slices.IndexFunc(generations, func(held config.KeyGeneration) bool {
		return signer.NewOnlineKeys(held.Seeds).GetIdentityKey() == member.IdentityKey
	})
}

// mayBelongToMember reports whether generations can be the key file of member, whom holder identifies.
// The latest generation that a member set lists, or that records its holder, decides. Without one, isCertain is false.
func mayBelongToMember(generations []config.KeyGeneration, member *protocol.Member, holder config.KeyHolder, membersByKey map[protocol.PublicKey]protocol.MemberID) (mayBelong, isCertain bool) {
	if len(generations) == 0 || findCurrentGeneration(generations, member) >= 0 {
		return true, true
	}
	for _, held := range slices.Backward(generations) {
		if holderID, isListed := membersByKey[signer.NewOnlineKeys(held.Seeds).GetIdentityKey()]; isListed {
			return holderID == member.ID, true
		}
		if held.Holder != (config.KeyHolder{}) {
			return held.Holder == holder, true
		}
	}
	// An earlier release may have rotated the file beyond the known member sets, or recreated it during a pending rotation.
	hasCurrentSequence := slices.ContainsFunc(generations, func(held config.KeyGeneration) bool { return held.KeySequence == member.KeySequence })
	return generations[0].KeySequence > 0 && (len(generations) == 1 || !hasCurrentSequence), false
}

// addKeyGeneration makes new keys durable in the key file at path before any rotation names them.
func addKeyGeneration(path string, flag *passphraseFlag, member *protocol.Member, networkID protocol.Hash, membersByKey map[protocol.PublicKey]protocol.MemberID, isAdopted bool) (added config.KeyGeneration, err error) {
	var generations []config.KeyGeneration
	var passphrase string
	_, statErr := os.Stat(path)
	if !errors.Is(statErr, fs.ErrNotExist) {
		unlocker := flag.newUnlocker()
		if _, passphrase, err = unlocker.ReadKeyFile(path); err == nil {
			generations, err = unlocker.LoadOnlineKeys(path)
		}
	} else if flag.path != "" {
		passphrase, err = flag.readNewPassphrase(path)
	}
	if err != nil {
		return added, err
	}
	added.KeySequence, added.Holder = member.KeySequence+1, config.KeyHolder{NetworkID: networkID, MemberID: member.ID}
	switch mayBelong, isCertain := mayBelongToMember(generations, member, added.Holder, membersByKey); {
	case !mayBelong:
		return added, MarkRefusal(fmt.Errorf("%s has other keys than member %d %q of this network: expected that member's key file; if that is lost, rename this file and run members rotate again",
			path, member.ID, member.Name))
	case !isCertain && !isAdopted:
		return added, MarkRefusal(fmt.Errorf("%s does not record its member, and no known member set lists its keys: for member %d %q, expected that member's key file; pass the latest --handovers, or --%s if you are sure",
			path, member.ID, member.Name, adoptKeyFileFlag))
	}
	for _, held := range generations {
		added.KeySequence = max(added.KeySequence, held.KeySequence+1)
	}
	if added.Seeds, err = signer.GenerateOnlineSeeds(rand.Reader); err != nil {
		return added, err
	}
	// Keys are removed only from a file that holds the member's current keys.
	if index := findCurrentGeneration(generations, member); index >= 0 {
		generations = generations[index:]
	}
	target, err := atomicfile.ResolvePath(path)
	if err == nil {
		err = writeKeyFile(path, config.EncodeOnlineKeys(append(generations, added)), passphrase)
	}
	if err == nil && statErr != nil && os.Geteuid() == 0 {
		// The node must be able to read a file that root has recreated.
		if log, logErr := os.Stat(filepath.Join(filepath.Dir(path), signer.LogFileName)); logErr == nil {
			owner := atomicfile.GetOwner(log)
			err = os.Lchown(target, int(owner.UserID), int(owner.GroupID))
		}
	}
	return added, err
}
