//go:build cgo && unix

package cli

import (
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/signer/remote"
)

func newSignerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "signer --config FILE",
		Short: "Hold a member's online keys and vote log for its nodes",
		Long: `Signer signs for one of a member's nodes at a time, over mutual TLS, and stops on SIGINT or SIGTERM. It verifies
certificates and applies the voting rules itself, so no node can make it sign two conflicting statements.`,
		Example: "  laketon signer --config acme-signer/signer.toml",
		Args:    cobra.NoArgs,
	}
	configFile := command.Flags().String("config", "", "the signer's configuration `file`")
	passphrase := addKeyPassphraseFlag(command)
	RequireFlags(command, "config")
	command.RunE = func(command *cobra.Command, _ []string) error {
		// Each connection reads the TLS files again, so there is nothing to reload.
		signal.Ignore(syscall.SIGHUP)
		configuration, err := config.LoadSigner(*configFile)
		if err != nil {
			return err
		}
		if err := checkMemberOwner(configuration.DataDirectory, configuration.GetVoteLogPaths()); err != nil {
			return err
		}
		if configuration.Unlocker, err = passphrase.unlockOnlineKeys(configuration.KeyFile); err != nil {
			return err
		}
		logger, closeLog := openServiceLog(command, configuration.LogLevel, configuration.LogsJSON)
		defer closeLog()
		return remote.Run(command.Context(), configuration, remote.Environment{Logger: logger})
	}
	return command
}
