//go:build cgo && unix

package cli

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/remote"
)

const recoverRisk = "The member may contradict a vote that its log has lost. It then counts among the faulty members, and can be convicted."

const recoverTimeout = 5 * time.Minute

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --config FILE --accept-risk",
		Short: "Let a member with a lost vote log help a stalled cluster",
		Long: `Recover is a last resort. A node whose vote log is lost votes again by itself once a quorum
of other members is voting. Use recover, with the node stopped, only if the cluster is stalled
and cannot reach a quorum without this member. It also confirms a vote log after a reboot,
which carries no risk if the disk was not restored and the keys ran nowhere else.

If the node last ran as another user or with another /dev/shm, recover waits for up to
5 minutes. Start the node meanwhile.

` + recoverRisk,
		Example: "  laketon recover --config acme/config.toml --accept-risk",
		Args:    cobra.NoArgs,
	}
	configFile := command.Flags().String("config", "", "configuration `file` of the stopped node, or of its stopped signer")
	isRiskAccepted := command.Flags().Bool("accept-risk", false, "confirm that the member may be convicted")
	var delivery signer.RiskDelivery
	command.Flags().BoolVar(&delivery.MustWait, "wait", false, "wait for the node's start, which needs no shared /dev/shm")
	passphrase := addKeyPassphraseFlag(command)
	RequireFlags(command, "config")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*isRiskAccepted {
			return fmt.Errorf("--accept-risk is required. %s", recoverRisk)
		}
		processName, err := acceptRisk(*configFile, passphrase.newUnlocker(), &delivery)
		if err != nil {
			return err
		}
		return completeDelivery(command, processName, &delivery)
	}
	return command
}

func completeDelivery(command *cobra.Command, processName string, delivery *signer.RiskDelivery) error {
	message := fmt.Sprintf("The vote log is usable again; start the %s. %s\n", processName, recoverRisk)
	if delivery.UnverifiedDirectory != "" {
		message += fmt.Sprintf("This takes effect only if the %s starts on this boot, as user %d, with these paths and this %s. Otherwise, as in a container, repeat it with --wait.\n",
			processName, os.Geteuid(), delivery.UnverifiedDirectory)
	}
	if delivery.MustWait {
		command.PrintErrf("Start the %s within %s, and leave this command running: without a shared restart marker, it takes effect only at that start.\n", processName, recoverTimeout)
		ctx, cancel := context.WithTimeout(command.Context(), recoverTimeout)
		defer cancel()
		if err := delivery.WaitForStart(ctx); err != nil {
			return err
		}
		message = fmt.Sprintf("The %s has started, and its vote log is usable again. %s\n", processName, recoverRisk)
	}
	_, err := fmt.Fprint(command.OutOrStdout(), message)
	return err
}

func acceptRisk(configFile string, unlocker *config.Unlocker, delivery *signer.RiskDelivery) (processName string, err error) {
	if config.IsSignerFile(configFile) {
		configuration, err := config.LoadSigner(configFile)
		if err != nil {
			return "", err
		}
		if err := checkMemberOwner(configuration.DataDirectory, configuration.GetVoteLogPaths()); err != nil {
			return "", err
		}
		configuration.Unlocker = unlocker
		return "signer", remote.AcceptRisk(configuration, delivery)
	}
	configuration, err := config.Load(configFile)
	if err != nil {
		return "", err
	}
	if err := checkMemberOwner(configuration.DataDirectory, configuration.GetVoteLogPaths()); err != nil {
		return "", err
	}
	configuration.Unlocker = unlocker
	return "node", node.AcceptRisk(configuration, delivery)
}
