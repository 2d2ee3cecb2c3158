//go:build cgo && unix

package cli

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/literal"
	"laketon.example/laketon/internal/logqueue"
	"laketon.example/laketon/internal/node"
)

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "run --config FILE",
		Short:   "Run one member's node",
		Long:    "Run starts one member's node, and stops it on SIGINT or SIGTERM. SIGHUP reloads its token and TLS certificate.\nIt logs key=value or JSON lines to standard error.",
		Example: "  laketon run --config acme/config.toml",
		Args:    cobra.NoArgs,
	}
	configFile := command.Flags().String("config", "", "configuration `file` that keygen created")
	passphrase := addKeyPassphraseFlag(command)
	RequireFlags(command, "config")
	command.RunE = func(command *cobra.Command, _ []string) error {
		reloadRequests := make(chan os.Signal, 1)
		signal.Notify(reloadRequests, syscall.SIGHUP)
		configuration, err := config.Load(*configFile)
		if err != nil {
			return err
		}
		if err := checkMemberOwner(configuration.DataDirectory, configuration.GetVoteLogPaths()); err != nil {
			return err
		}
		if configuration.Signer == nil {
			if configuration.Unlocker, err = passphrase.unlockOnlineKeys(configuration.KeyFile); err != nil {
				return err
			}
		}
		logger, closeLog := openServiceLog(command, configuration.LogLevel, configuration.LogsJSON)
		defer closeLog()
		host, err := hosttuning.ReadSettings()
		if err != nil {
			return err
		}
		interval, err := readObservationInterval()
		if err != nil {
			return err
		}
		return node.Run(command.Context(), configuration, node.Environment{ObservationInterval: interval, Host: host, Logger: logger, ReloadRequests: reloadRequests})
	}
	return command
}

// readObservationInterval lets a rehearsal of the service report take less than an hour.
func readObservationInterval() (time.Duration, error) {
	const name = "LAKETON_OBSERVATION_INTERVAL"
	interval, err := literal.ParseDuration(cmp.Or(os.Getenv(name), "1h"))
	if err != nil || interval <= 0 || interval%time.Second != 0 || time.Hour%interval != 0 {
		return 0, fmt.Errorf("%s=%q, expected whole seconds that divide an hour, such as 30s", name, os.Getenv(name))
	}
	return interval, nil
}

// openServiceLog returns a logger that never blocks on the standard error of command.
func openServiceLog(command *cobra.Command, level slog.Level, isJSON bool) (logger *slog.Logger, closeLog func()) {
	// By default, Go ends a process that writes to a standard error without a reader.
	signal.Ignore(syscall.SIGPIPE)
	newHandler := func(output io.Writer) slog.Handler {
		if isJSON {
			return slog.NewJSONHandler(output, &slog.HandlerOptions{Level: level})
		}
		return slog.NewTextHandler(output, &slog.HandlerOptions{Level: level})
	}
	log := logqueue.NewWriter(command.ErrOrStderr(), newHandler(command.ErrOrStderr()))
	return slog.New(newHandler(log)), log.Close
}
