//go:build cgo && unix

package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/signer/remote"
)

const recoverRisk = "The member may contradict a vote that its log has lost. It then counts among the faulty members, and can be convicted."

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --config FILE --accept-risk",
		Short: "Let a member with a lost vote log help a stalled cluster",
		Long: `Recover is a last resort. A node whose vote log is lost votes again by itself once a quorum
of other members is voting. Use recover, with the node stopped, only if the cluster is stalled
and cannot reach a quorum without this member. It also confirms a vote log after a reboot,
which carries no risk if the disk was not restored and the keys ran nowhere else.

` + recoverRisk,
		Example: "  laketon recover --config acme/config.toml --accept-risk",
		Args:    cobra.NoArgs,
	}
	configFile := command.Flags().String("config", "", "configuration `file` of the stopped node, or of its stopped signer")
	isRiskAccepted := command.Flags().Bool("accept-risk", false, "confirm that the member may be convicted")
	passphrase := addKeyPassphraseFlag(command)
	RequireFlags(command, "config")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*isRiskAccepted {
			return fmt.Errorf("--accept-risk is required. %s", recoverRisk)
		}
		processName, err := acceptRisk(*configFile, passphrase.newUnlocker())
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The vote log is usable again; start the %s. %s\n", processName, recoverRisk)
		return err
	}
	return command
}

func acceptRisk(configFile string, unlocker *config.Unlocker) (processName string, err error) {
	if config.IsSignerFile(configFile) {
		configuration, err := config.LoadSigner(configFile)
		if err != nil {
			return "", err
		}
		configuration.Unlocker = unlocker
		return "signer", remote.AcceptRisk(configuration)
	}
	configuration, err := config.Load(configFile)
	if err != nil {
		return "", err
	}
	configuration.Unlocker = unlocker
	return "node", node.AcceptRisk(configuration)
}
