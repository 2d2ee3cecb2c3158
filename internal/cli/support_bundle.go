//go:build cgo && unix

package cli

import (
	"bytes"
	"errors"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/support"
)

func newSupportBundleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "support-bundle --config FILE --out FILE",
		Short: "Collect a node's diagnostics, without secrets",
		Long: `Write a tar.gz archive with a node's release, settings, check results, file sizes, traces, status and metrics.
It has no key, token or passphrase. Run it as the service's user; the node may be running or stopped.`,
		Example: "  laketon support-bundle --config acme/config.toml --out support.tar.gz",
		Args:    cobra.NoArgs,
	}
	configFile := command.Flags().String("config", "", "configuration `file` of a node")
	logFiles := command.Flags().StringArray("log", nil, "log `FILE` whose last 8 MiB to include; may be repeated")
	passphrase, output := addKeyPassphraseFlag(command), AddOutputFlag(command)
	outputFile := output.AddFileFlag("`FILE` to create")
	RequireFlags(command, "config", "out")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if config.IsGatewayFile(*configFile) || config.IsSignerFile(*configFile) {
			return errors.New(*configFile + " configures a gateway or a signer, expected a node's configuration; add the other program's log with --log")
		}
		configuration, err := config.Load(*configFile)
		if err != nil {
			return err
		}
		passphrase.isPromptDisabled, configuration.Unlocker = true, passphrase.newUnlocker()
		var archive bytes.Buffer
		result, err := support.WriteBundle(command.Context(), &archive, configuration, *logFiles)
		if err == nil {
			err = outputFile.createFile(archive.Bytes(), 0o600)
		}
		if err != nil {
			return err
		}
		return output.PrintResult(result, "wrote %s with %d files; its errors.txt lists %d that were unavailable", outputFile.Path, len(result.Files), len(result.Errors))
	}
	return command
}
