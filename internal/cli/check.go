//go:build cgo && unix

package cli

import (
	"crypto/tls"
	"fmt"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check --config FILE",
		Short: "Check the set-up of a node, signer or gateway without starting it",
		Long: `Check examines the configuration, genesis, keys, vote log, history, clock, directories, credentials, ports and limits.
It writes no file and contacts nobody. Run it as the service's user. The exit status is 1 if a check fails; a warning does not count.`,
		Example: "  laketon check --config acme/config.toml",
		Args:    cobra.NoArgs,
	}
	configFile := command.Flags().String("config", "", "configuration `file` of a node, signer or gateway")
	passphrase, output := addKeyPassphraseFlag(command), AddOutputFlag(command)
	RequireFlags(command, "config")
	command.RunE = func(*cobra.Command, []string) error {
		results, err := checkSetup(*configFile, passphrase.newUnlocker())
		if err != nil {
			return err
		}
		var failure error
		for _, result := range results {
			if err := output.PrintResult(result, "%-8s %s: %s", result.Verdict, result.Subject, result.Detail); err != nil {
				return err
			}
			if result.Verdict == node.VerdictFailed && failure == nil {
				failure = fmt.Errorf("%s: %s", result.Subject, result.Detail)
			}
		}
		return MarkRefusal(failure)
	}
	return command
}

func checkSetup(configFile string, unlocker *config.Unlocker) ([]node.CheckResult, error) {
	if config.IsGatewayFile(configFile) {
		configuration, err := config.LoadGateway(configFile)
		if err != nil {
			return nil, err
		}
		return node.CheckGatewaySetup(configuration, func() (*tls.Config, error) {
			_, apiTLS, err := loadGatewayOptions(configuration)
			return apiTLS, err
		}), nil
	}
	if config.IsSignerFile(configFile) {
		configuration, err := config.LoadSigner(configFile)
		if err != nil {
			return nil, err
		}
		configuration.Unlocker = unlocker
		return node.CheckSignerSetup(configuration), nil
	}
	configuration, err := config.Load(configFile)
	if err != nil {
		return nil, err
	}
	configuration.Unlocker = unlocker
	return node.CheckSetup(configuration), nil
}
