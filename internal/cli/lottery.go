package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol/document"
)

func newLotteryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lottery --node URL --genesis FILE [--token-file FILE (stand-out | take-part)]",
		Short: "Stand out of the leader lottery while the application is down, or take part again",
		Long: `A batch is void if its leader has no application to seal it. A member that stands out announces no ticket,
so it is rarely elected. Its node still votes and coordinates. The setting lasts across restarts, and applies
from the third batch after the latest. Without an argument, show it. Only the first --node is asked.`,
		Example:   "  laketon lottery --node http://127.0.0.1:7001 --genesis genesis.json --token-file api-token stand-out",
		ValidArgs: []string{"stand-out", "take-part"},
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
	}
	flags, output := addClientFlags(command).addCertificateFlags(command), AddOutputFlag(command)
	tokenPath := command.Flags().String("token-file", "", "`FILE` with the node's bearer token")
	allowsCleartext := command.Flags().Bool("allow-cleartext-token", false, "send the token over http to a host other than loopback")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *tokenPath != "" && len(arguments) == 0 {
			return errors.New("--token-file is given, expected stand-out or take-part")
		}
		nodeClient, err := flags.newClient()
		if err != nil {
			return err
		}
		var setting *document.Lottery
		if len(arguments) > 0 {
			if *tokenPath == "" {
				return errors.New("--token-file is required to change the setting, such as --token-file member-000/" + config.TokenFileName)
			}
			if nodeClient.Token, err = config.LoadToken(*tokenPath); err != nil {
				return err
			}
			setting, nodeClient.AllowsCleartextToken = &document.Lottery{IsStandingOut: arguments[0] == "stand-out"}, *allowsCleartext
		}
		if setting, err = nodeClient.ExchangeLottery(command.Context(), setting); err != nil {
			return classifyClientError(err)
		}
		if setting.IsGatewayAbsent {
			return output.PrintResult(setting, "the member stands out of the lottery while its gateway is silent")
		} else if setting.IsStandingOut {
			return output.PrintResult(setting, "the member stands out of the lottery")
		}
		return output.PrintResult(setting, "the member takes part in the lottery")
	}
	return command
}
