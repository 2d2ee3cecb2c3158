package main

import (
	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/lab/member"
)

func newMemberCommand() *cobra.Command {
	var options member.Options
	command := &cobra.Command{
		Use:   "member --settings FILE --id N --config FILE",
		Short: "Run one member of a scenario",
		Long: `Member runs the product's node under the faults in a settings file, which "run" and "host" write, and
reads that file again on SIGWINCH. Each member's exact command is in devnet.json.`,
		Example: "  laketon-lab member --settings out/cluster/settings.json --id 3 --config out/cluster/member-003/config.toml",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return member.Run(command.Context(), options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.SettingsFile, "settings", "", "the machine's settings `file`")
	flags.StringVar(&options.ConfigFile, "config", "", "the member's configuration `file`")
	flags.Uint32Var((*uint32)(&options.ID), "id", 0, "the member's `id`")
	flags.BoolVar(&options.IsSecondProcess, "second-process", false, "listen on ephemeral ports, beside the member's first process")
	flags.StringVar(&options.StandbyAddress, "standby-address", "", "the peer `address` of a second process that is a standby")
	flags.StringVar(&options.SignerConfigFile, "signer-config", "", "run the member's signer with this configuration `file`, and no node")
	cli.RequireFlags(command, "settings", "config", "id")
	return command
}
