package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"laketon.example/laketon/internal/config"
)

// passphraseFlag supplies one passphrase: from the flag's file, else from a systemd credential, else from the terminal.
type passphraseFlag struct {
	command              *cobra.Command
	name, credentialName string
	path                 string
	// piped is the content of a path that can be read only once.
	piped string
	// entered is the answer to an earlier prompt.
	entered          string
	isPromptDisabled bool
}

func addPassphraseFlag(command *cobra.Command, name, credentialName, subject string) *passphraseFlag {
	flag := &passphraseFlag{command: command, name: name, credentialName: credentialName}
	command.Flags().StringVar(&flag.path, name, "", fmt.Sprintf("`FILE` with %s (default: the systemd credential %s, or a prompt)", subject, credentialName))
	return flag
}

func addOwnerPassphraseFlag(command *cobra.Command) *passphraseFlag {
	return addPassphraseFlag(command, "owner-passphrase-file", "owner-passphrase", "the passphrase or token PIN of a protected owner key")
}

func (flag *passphraseFlag) newUnlocker() *config.Unlocker {
	return &config.Unlocker{ReadPassphrase: flag.readPassphrase}
}

func (flag *passphraseFlag) readPassphrase(keyPath string) (passphrase string, err error) {
	if flag.path != "" {
		if file, err := os.Stat(flag.path); err != nil || file.Mode().IsRegular() {
			return config.LoadPassphrase(flag.path)
		}
		if flag.piped == "" {
			flag.piped, err = config.LoadPassphrase(flag.path)
		}
		return flag.piped, err
	}
	if directory := os.Getenv("CREDENTIALS_DIRECTORY"); directory != "" {
		if passphrase, err = config.LoadPassphrase(filepath.Join(directory, flag.credentialName)); !errors.Is(err, os.ErrNotExist) {
			return passphrase, err
		}
	}
	if flag.entered != "" {
		return flag.entered, nil
	}
	if flag.isPromptDisabled || !term.IsTerminal(int(os.Stdin.Fd())) {
		return "", fmt.Errorf("%s needs a passphrase or PIN: expected --%s, the systemd credential %s, or a terminal at the start", keyPath, flag.name, flag.credentialName)
	}
	flag.entered, err = flag.promptUser(fmt.Sprintf("Enter %s for %s: ", flag.credentialName, keyPath))
	return flag.entered, err
}

// promptUser restores the terminal's echo even if the user interrupts the command.
func (flag *passphraseFlag) promptUser(prompt string) (string, error) {
	descriptor := int(os.Stdin.Fd())
	state, err := term.GetState(descriptor)
	if err != nil {
		return "", err
	}
	flag.command.PrintErr(prompt)
	defer flag.command.PrintErrln()
	var line []byte
	result := make(chan error, 1)
	go func() {
		var err error
		line, err = term.ReadPassword(descriptor)
		result <- err
	}()
	select {
	case <-flag.command.Context().Done():
		return "", errors.Join(flag.command.Context().Err(), term.Restore(descriptor, state))
	case err = <-result:
	}
	if err == nil && len(line) == 0 {
		err = errors.New("the passphrase is empty")
	}
	return string(line), err
}
