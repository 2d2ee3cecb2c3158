//go:build !cgo || !unix

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/protocol/document"
)

// errClientBuild is the result of each command that needs a member's online keys or a node's storage.
var errClientBuild = errors.New("this build has only the commands for clients and auditors, expected a build with cgo on the node's host")

func newUnavailableCommands(names ...string) (commands []*cobra.Command) {
	for _, name := range names {
		commands = append(commands, &cobra.Command{
			Use: name, Hidden: true, DisableFlagParsing: true,
			RunE: func(*cobra.Command, []string) error { return errClientBuild },
		})
	}
	return commands
}

func newNodeCommands() []*cobra.Command {
	return newUnavailableCommands("devnet", "keygen", "run", "signer", "gateway", "tsa", "recover", "observe", "import", "check", "support-bundle", "keys")
}

func newNodeMembersCommands() []*cobra.Command { return newUnavailableCommands("rotate", "submit") }

func streamStoredBundle(context.Context, string, document.ExportRequest, func(io.Reader) error) error {
	return fmt.Errorf("--data-dir: %w", errClientBuild)
}
