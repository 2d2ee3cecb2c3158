//go:build cgo && unix

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
)

type keygenResult struct {
	Name         string             `json:"name"`
	OwnerKey     protocol.PublicKey `json:"owner_key"`
	MemberFile   string             `json:"member_file"`
	ConfigFile   string             `json:"config_file"`
	OwnerKeyFile string             `json:"owner_key_file"`
	GenesisFile  string             `json:"genesis_file"`
}

func newKeygenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "keygen --dir DIR --name NAME --address HOST:PORT",
		Short: "Create a member's keys, vote log and configuration",
		Long: `Keygen creates a member directory: keys, the initial vote log, an API token, config.toml and
the self-signed member.json, which is the only file to share. It never overwrites a file.`,
		Example: `  laketon keygen --dir acme --name "Acme Clearing" --address node.acme.example:7000`,
		Args:    cobra.NoArgs,
	}
	var options config.MemberOptions
	flags := command.Flags()
	directory := flags.String("dir", "", "member `directory`, created if it is missing")
	flags.StringVar(&options.Name, "name", "", "the firm's `name`, unique in the network")
	flags.StringVar(&options.AdvertisedAddress, "address", "", "`HOST:PORT` that other members dial")
	flags.StringVar(&options.PeerListenAddress, "listen", "", "`[HOST]:PORT` for peer links (default: --address if it is on loopback, else its port on all interfaces)")
	flags.StringVar(&options.APIListenAddress, "api-listen", "", "`[HOST]:PORT` of the HTTP API (default: 127.0.0.1 and the port after that of --address)")
	flags.BoolVar(&options.IsJoining, "join", false, "the firm joins a running network: its node waits until a member set admits it")
	encryptsKeys := flags.Bool("encrypt", false, "encrypt the new key files, each with its own passphrase")
	ownerKeyPath := flags.String("owner-key", "", "existing owner key `FILE`, as from 'laketon keys token' (default: a new key)")
	keyPassphrase, ownerPassphrase := addKeyPassphraseFlag(command), addOwnerPassphraseFlag(command)
	RequireFlags(command, "dir", "name", "address")
	output := AddOutputFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		if !*encryptsKeys && (keyPassphrase.path != "" || ownerPassphrase.path != "" && *ownerKeyPath == "") {
			return errors.New("a passphrase file is given, expected --encrypt with it")
		}
		var err error
		if *ownerKeyPath != "" {
			options.OwnerKey, err = ownerPassphrase.newUnlocker().LoadOwnerKey(*ownerKeyPath)
		} else if *encryptsKeys {
			options.OwnerPassphrase, err = ownerPassphrase.readNewPassphrase(config.OwnerKeyFileName)
		}
		if err == nil && *encryptsKeys {
			options.KeyPassphrase, err = keyPassphrase.readNewPassphrase(config.OnlineKeysFileName)
		}
		if err != nil {
			return err
		}
		member, err := config.CreateMemberDirectory(*directory, options)
		if err != nil {
			return err
		}
		result := keygenResult{
			Name:         member.Name,
			OwnerKey:     member.OwnerKey,
			MemberFile:   filepath.Join(*directory, config.MemberFileName),
			ConfigFile:   filepath.Join(*directory, config.ConfigFileName),
			OwnerKeyFile: cmp.Or(*ownerKeyPath, filepath.Join(*directory, config.OwnerKeyFileName)),
			GenesisFile:  filepath.Join(*directory, config.GenesisFileName),
		}
		genesisStep := fmt.Sprintf("2. Send %s to the other members, and collect theirs.\n  3. Run: laketon genesis --out %s --start-time AGREED_TIME MEMBER.json...", result.MemberFile, result.GenesisFile)
		if options.IsJoining {
			genesisStep = fmt.Sprintf("2. Send %s to a member, for: laketon members propose --join\n  3. Save the network's genesis as %s, and compare its fingerprint.", result.MemberFile, result.GenesisFile)
		}
		return output.PrintResult(result, `created member %q with owner key %x
  1. Move %s to offline storage; the node never reads it.
  %s
  4. Run: laketon run --config %s`,
			result.Name, result.OwnerKey, result.OwnerKeyFile, genesisStep, result.ConfigFile)
	}
	return command
}
