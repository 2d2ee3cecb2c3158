// Package cli implements the laketon command, one subcommand per file.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"syscall"

	"github.com/spf13/cobra"
)

// The exit statuses of every command.
const (
	exitSuccess = 0
	// exitRefused means that a proof is invalid or that a request was refused.
	exitRefused = 1
	// exitFailure means a usage or I/O error.
	exitFailure = 2
)

// NewRootCommand returns the laketon command with all its subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "laketon",
		Short: "Elect a leader and certify a time for every settlement batch",
		Long: `Laketon elects one leader and certifies one time per settlement batch, among members
of whom fewer than a third may be faulty. Certificates verify from public keys alone.

Exit status: 0 success, 1 invalid proof or refusal, 2 usage or I/O error.`,
		Example: "  laketon devnet --duration 10s",
	}
	root.AddCommand(newNodeCommands()...)
	root.AddCommand(
		newGenesisCommand(),
		newStatusCommand(),
		newExplainCommand(),
		newWatchCommand(),
		newTimeCommand(),
		newStampCommand(),
		newSealCommand(),
		newLotteryCommand(),
		newEvidenceCommand(),
		newMembersCommand(),
		newCheckpointCommand(),
		newVerifyCommand(),
		newProveCommand(),
		newExportCommand(),
		newAuditCommand(),
		newReportCommand(),
		newVersionCommand(),
		newCompletionCommand(),
	)
	registerFlagCompletions(root)
	return root
}

type refusalError struct{ error }

func (refusal refusalError) Unwrap() error { return refusal.error }

// MarkRefusal marks err as an invalid proof or a refusal, which has exit status 1.
// Every other error has exit status 2. MarkRefusal(nil) is nil.
func MarkRefusal(err error) error {
	if err == nil {
		return nil
	}
	return refusalError{err}
}

// urlCredentials matches the user information of a URL that an error quotes because it was passed as another argument.
var urlCredentials = regexp.MustCompile(`://\S*@`)

// ExecuteCommand runs root on the process's arguments, prints any error to
// standard error and returns the exit status. SIGINT or SIGTERM cancels the
// command's context; a second signal terminates the process.
func ExecuteCommand(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	installFlagParsers(root)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
	})
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	command.PrintErrf("%s: %s\n", command.CommandPath(), urlCredentials.ReplaceAllString(err.Error(), "://***@"))
	if errors.As(err, new(refusalError)) {
		return exitRefused
	}
	return exitFailure
}

// RequireFlags makes the named flags of command mandatory. It panics if one is undefined.
func RequireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}
