//go:build cgo && unix

package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/credentialcheck"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/storage/archive"
)

// sourceFlags are the flags of the commands that copy history from other nodes.
type sourceFlags struct {
	nodeURLs []string
	caFile   string
}

func addSourceFlags(command *cobra.Command) *sourceFlags {
	flags := new(sourceFlags)
	command.Flags().StringArrayVar(&flags.nodeURLs, "node", nil, "`URL` of the API of a member or an observer; repeat it for each source")
	addCAFlag(command, &flags.caFile)
	return flags
}

// buildConfig also takes furtherURLs, the command's arguments, so that one --node may precede several URLs.
func (flags *sourceFlags) buildConfig(genesisFile, directory string, furtherURLs []string) (built observer.Config, err error) {
	built.Directory, built.NodeURLs = directory, strings.Split(strings.Join(append(flags.nodeURLs, furtherURLs...), ","), ",")
	if built.Genesis, err = config.LoadGenesis(genesisFile); err != nil {
		return built, err
	}
	transport, err := newTransport(flags.caFile)
	built.Transport, _ = transport.(*http.Transport)
	return built, err
}

func newObserveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "observe --genesis FILE --dir DIR --listen HOST:PORT --node URL...",
		Short: "Follow the network without keys, and serve the public API",
		Long: `Observe follows members or other observers, verifies all that they send, keeps the whole history in --dir, and serves
the public API from it. One honest source suffices. It stops on SIGINT or SIGTERM. SIGHUP reloads its TLS certificate.`,
		Example: "  laketon observe --genesis genesis.json --dir history --listen 127.0.0.1:8001 --node https://acme.example:7001 --node https://birch.example:7001",
	}
	sources, flags := addSourceFlags(command), command.Flags()
	genesisFile := flags.String("genesis", "", "the network's genesis `FILE`")
	directory := flags.String("dir", "", "`directory` of the history, created if it is missing")
	address := flags.String("listen", "", "`[HOST]:PORT` of the HTTP API")
	certificateFile := flags.String("tls-certificate-file", "", "PEM `FILE` with the API's certificate chain (default: plain HTTP)")
	keyFile := flags.String("tls-key-file", "", "PEM `FILE` with that certificate's private key")
	logFormat := flags.String("log-format", "text", "`format` of the log on standard error: text or json")
	command.MarkFlagsRequiredTogether("tls-certificate-file", "tls-key-file")
	RequireFlags(command, "node", "genesis", "dir", "listen")
	command.RunE = func(command *cobra.Command, furtherURLs []string) error {
		reloadRequests := make(chan os.Signal, 1)
		signal.Notify(reloadRequests, syscall.SIGHUP)
		if *directory == "" || *address == "" {
			return errors.New("--dir or --listen is empty, expected a directory and [HOST]:PORT")
		}
		var logsJSON bool
		if err := config.ParseLogFormat(&logsJSON, *logFormat); err != nil {
			return fmt.Errorf("--log-format: %w", err)
		}
		configuration, err := sources.buildConfig(*genesisFile, *directory, furtherURLs)
		if err != nil {
			return err
		}
		if err := checkOwner(filepath.Join(*directory, archive.DirectoryName)); err != nil {
			return err
		}
		logger, closeLog := openServiceLog(command, slog.LevelInfo, logsJSON)
		defer closeLog()
		var tlsConfig *tls.Config
		if *certificateFile != "" {
			gauges := credentialcheck.NewGauges()
			configuration.FurtherMetrics = gauges.ListMetrics()
			if tlsConfig, err = watchKeyPair(command.Context(), *certificateFile, *keyFile, gauges, reloadRequests, logger); err != nil {
				return err
			}
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		configuration.Logger = logger
		return observer.Run(command.Context(), configuration, listener, tlsConfig)
	}
	return command
}

// watchKeyPair returns a configuration with the last valid content of the files, which it reloads until ctx ends.
func watchKeyPair(ctx context.Context, certificateFile, keyFile string, gauges *credentialcheck.Gauges, reloadRequests <-chan os.Signal, logger *slog.Logger) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	loadFiles := func() error {
		certificate, err := config.LoadKeyPair("--tls-certificate-file", certificateFile, "--tls-key-file", keyFile)
		if err == nil {
			current.Store(&certificate)
		}
		return gauges.RecordResult("api", credentialcheck.GetExpiry(current.Load()), err)
	}
	if err := loadFiles(); err != nil {
		return nil, err
	}
	go config.RunCredentialReloads(ctx, reloadRequests, logger, loadFiles)
	return api.NewTLSConfig(current.Load), nil
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import --config FILE (--node URL... | --bundle DIR --checkpoint HASH)",
		Short: "Restore a stopped node's history from observers, members or bundles",
		Long: `Import verifies and stores the certificates, handovers and evidence that a stopped node's data_dir lacks. It reads no key
and does not touch the vote log. Once the node runs again, the other members fetch what they lack from it.`,
		Example: "  laketon import --config acme/config.toml --node http://127.0.0.1:8001",
	}
	sources, output := addSourceFlags(command), AddOutputFlag(command)
	configFile := command.Flags().String("config", "", "the node's configuration `file`")
	bundlePath := command.Flags().String("bundle", "", "`DIR` with consecutive bundles, or one bundle, which --checkpoint must authenticate")
	parseCheckpoint := addCheckpointFlag(command)
	RequireFlags(command, "config")
	command.MarkFlagsOneRequired("node", "bundle")
	command.MarkFlagsMutuallyExclusive("bundle", "node")
	command.MarkFlagsMutuallyExclusive("bundle", "ca-file")
	command.MarkFlagsRequiredTogether("bundle", "checkpoint")
	command.RunE = func(command *cobra.Command, furtherURLs []string) error {
		checkpoint, err := parseCheckpoint()
		if err != nil {
			return err
		} else if checkpoint != nil && len(furtherURLs) > 0 {
			return errors.New("--bundle takes one path: put several bundles into one directory")
		}
		member, err := config.Load(*configFile)
		if err != nil {
			return err
		}
		configuration, err := sources.buildConfig(member.GenesisFile, member.DataDirectory, furtherURLs)
		if err != nil {
			return err
		}
		if err := checkMemberOwner(member.DataDirectory, member.GetVoteLogPaths()); err != nil {
			return err
		}
		configuration.RetainedBatchCount, configuration.Logger = member.RetainedBatchCount, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		configuration.SetNumberDirectory = filepath.Dir(member.VoteLogFile)
		var result observer.ImportResult
		if checkpoint == nil {
			result, err = observer.ImportHistory(command.Context(), configuration)
		} else {
			err = useBundleInput(command.Context(), *bundlePath, func(input *bundleInput) (err error) {
				result, err = observer.ImportBundle(command.Context(), configuration, input.rereadBundle, *checkpoint)
				return err
			})
		}
		if errors.Is(err, observer.ErrFork) || errors.Is(err, observer.ErrIncomplete) {
			return MarkRefusal(err)
		} else if err != nil {
			return classifyClientError(err)
		}
		return output.PrintResult(result, "the archive is complete up to batch %d, with %d proofs", result.LatestBatch, result.ProofCount)
	}
	return command
}
