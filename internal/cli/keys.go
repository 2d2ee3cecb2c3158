//go:build cgo && unix

package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/hsm"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

func addKeyPassphraseFlag(command *cobra.Command) *passphraseFlag {
	return addPassphraseFlag(command, "passphrase-file", "key-passphrase", "the passphrase of an encrypted key file")
}

// unlockOnlineKeys returns the unlocker of a service, which must not prompt when it reads keyPath again.
func (flag *passphraseFlag) unlockOnlineKeys(keyPath string) (*config.Unlocker, error) {
	unlocker := flag.newUnlocker()
	_, _, err := unlocker.ReadKeyFile(keyPath)
	flag.isPromptDisabled = true
	return unlocker, err
}

// readNewPassphrase has a passphrase from the terminal confirmed.
func (flag *passphraseFlag) readNewPassphrase(keyPath string) (string, error) {
	passphrase, err := flag.readPassphrase(keyPath)
	if err != nil || flag.entered == "" {
		return passphrase, err
	}
	if repeated, err := flag.promptUser("Enter it again: "); repeated != passphrase {
		return "", cmp.Or(err, errors.New("the two passphrases differ"))
	}
	return passphrase, nil
}

// lockKeyFile waits until no other command is between reading and replacing the key file at path.
// It locks the directory, because the replacement gives the file a new inode. It deletes the copies that killed commands have left.
func lockKeyFile(ctx context.Context, path string) (unlock func(), err error) {
	resolved, err := atomicfile.ResolvePath(path)
	if err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Dir(resolved), flock.SetFlag(os.O_RDONLY))
	if _, err := lock.TryLockContext(ctx, 20*time.Millisecond); err != nil {
		return nil, fmt.Errorf("lock the directory of %s: %w", path, err)
	}
	if err := atomicfile.RemoveTemporaryFiles(resolved); err != nil {
		return nil, errors.Join(fmt.Errorf("remove the keys that an interrupted command has left: %w", err), lock.Close())
	}
	return func() { _ = lock.Close() }, nil
}

func writeKeyFile(path string, plaintext []byte, passphrase string) error {
	content, err := config.EncryptKeyFile(plaintext, passphrase)
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(path, content, 0o600)
}

func newKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "keys",
		Short:   "Encrypt key files, or keep an owner key in a PKCS#11 token",
		Example: "  laketon keys encrypt acme/online-keys.json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newEncryptCommand(), newDecryptCommand(), newTokenCommand())
	return command
}

func newEncryptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "encrypt FILE",
		Short:   "Encrypt a key file in place, or change its passphrase",
		Example: "  laketon keys encrypt acme/online-keys.json",
	}
	next := addPassphraseFlag(command, "new-passphrase-file", "new-passphrase", "the new passphrase")
	return addRewriteAction(command, "encrypted", next.readNewPassphrase)
}

func newDecryptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "decrypt FILE",
		Short:   "Replace an encrypted key file with its clear text",
		Example: "  laketon keys decrypt acme/online-keys.json",
	}
	return addRewriteAction(command, "decrypted", func(string) (string, error) { return "", nil })
}

// addRewriteAction makes command write the key file that is its argument again, under the passphrase from readNext.
func addRewriteAction(command *cobra.Command, outcome string, readNext func(keyPath string) (string, error)) *cobra.Command {
	current, output := addKeyPassphraseFlag(command), AddOutputFlag(command)
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		unlock, err := lockKeyFile(command.Context(), paths[0])
		if err != nil {
			return err
		}
		defer unlock()
		plaintext, _, err := current.newUnlocker().ReadKeyFile(paths[0])
		if err != nil {
			return err
		}
		if !config.IsKeyFile(plaintext) {
			return fmt.Errorf("%s is no key file, expected %s or %s", paths[0], config.OnlineKeysFileName, config.OwnerKeyFileName)
		}
		passphrase, err := readNext(paths[0])
		if err == nil {
			err = writeKeyFile(paths[0], plaintext, passphrase)
		}
		if err != nil {
			return err
		}
		return output.PrintResult(map[string]string{outcome: paths[0]}, "%s %s", outcome, paths[0])
	}
	return command
}

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token --module FILE --token-label LABEL --key-label LABEL --out FILE",
		Short: "Keep an owner key in a PKCS#11 token",
		Long: `Token writes a file that names an Ed25519 key in a token, and that every --owner-key flag accepts. If the token has no key
with the label, it generates one that cannot be extracted, or takes that of --import.`,
		Example: "  laketon keys token --module /usr/lib/softhsm/libsofthsm2.so --token-label acme --key-label owner --out owner-token.json",
		Args:    cobra.NoArgs,
	}
	var key hsm.Key
	flags := command.Flags()
	flags.StringVar(&key.Module, "module", "", "the token's PKCS#11 library `FILE`")
	flags.StringVar(&key.TokenLabel, "token-label", "", "the token's `LABEL`")
	flags.StringVar(&key.KeyLabel, "key-label", "", "the key's `LABEL`")
	importPath := flags.String("import", "", "owner key `FILE` to copy into the token")
	pinFlag, importPassphrase, output := addOwnerPassphraseFlag(command), addKeyPassphraseFlag(command), AddOutputFlag(command)
	outputFile := output.AddFileFlag("new `FILE` that names the key")
	RequireFlags(command, "module", "token-label", "key-label", "out")
	command.RunE = func(*cobra.Command, []string) (err error) {
		if err := outputFile.checkAbsent(); err != nil {
			return err
		}
		if key.Module, err = filepath.Abs(key.Module); err != nil {
			return err
		}
		var seed []byte
		if *importPath != "" {
			imported, err := importPassphrase.newUnlocker().LoadOwnerSeed(*importPath)
			if err != nil {
				return err
			}
			seed = imported[:]
		}
		pin, err := pinFlag.readPassphrase("token " + key.TokenLabel)
		if err != nil {
			return err
		}
		publicKey, err := installTokenKey(key, pin, seed)
		if err == nil {
			err = outputFile.createFile(config.EncodeTokenReference(key), 0o600)
		}
		if err != nil {
			return err
		}
		return output.PrintResult(map[string]any{"owner_key": publicKey, "owner_key_file": outputFile.Path}, "wrote %s, which names owner key %x", outputFile.Path, publicKey[:])
	}
	return command
}

// installTokenKey returns once the token has proved that it signs with key, and that this is the key of seed unless that is nil.
func installTokenKey(key hsm.Key, pin string, seed []byte) (publicKey protocol.PublicKey, err error) {
	if err = key.CreateIfMissing(pin, seed); err == nil {
		publicKey, err = key.ReadPublicKey(pin)
	}
	if err != nil {
		return publicKey, err
	}
	if seed != nil && publicKey != signer.NewOwnerKey(signer.Seed(seed)).GetPublicKey() {
		return publicKey, MarkRefusal(fmt.Errorf("--key-label: the token holds another key under %q, expected an unused label", key.KeyLabel))
	}
	owner := signer.NewExternalOwnerKey(publicKey, func(message []byte) ([]byte, error) { return key.SignMessage(pin, message) })
	owner.SignMessage([]byte("laketon/token-test\x00"))
	return publicKey, owner.GetError()
}
