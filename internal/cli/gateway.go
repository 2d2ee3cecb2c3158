//go:build cgo && unix

package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/credentialcheck"
	"laketon.example/laketon/internal/gateway"
	"laketon.example/laketon/internal/priority"
)

func newGatewayCommand() *cobra.Command {
	return NewGatewayCommand(func(*gateway.Config) error { return nil })
}

// NewGatewayCommand returns the gateway command. editOptions lets the lab inject faults.
func NewGatewayCommand(editOptions func(*gateway.Config) error) *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway --config FILE",
		Short: "Take a firm's entries and serve the stream of all final entries",
		Long: `Gateway queues the firm's entries, sends them to each leader, stores a shard of every batch and serves the stream.
It needs the firm's node and a network with max_batch_mib above 0, and stops on SIGINT or SIGTERM. Run one for each firm.`,
		Example: "  laketon gateway --config acme/gateway.toml",
		Args:    cobra.NoArgs,
	}
	configFile := command.Flags().String("config", "", "the gateway's configuration `file`")
	discardsPending := command.Flags().Bool("discard-pending", false, "drop the pending entries that follow lost ones, or whose outcome peers have pruned, and print their keys")
	skipsPrunedBatches := command.Flags().Bool("skip-pruned-batches", false, "skip the batches that a third of the members have pruned, although others have not answered")
	abandonsEarlierGateways := command.Flags().Bool("abandon-earlier-gateways", false, "take and send entries although an earlier gateway of the firm is silent, and may have pending ones")
	RequireFlags(command, "config")
	command.RunE = func(command *cobra.Command, _ []string) error {
		signal.Ignore(syscall.SIGHUP)
		configuration, err := config.LoadGateway(*configFile)
		if err != nil {
			return err
		}
		options, apiTLS, err := loadGatewayOptions(configuration)
		if err != nil {
			return err
		}
		if err := editOptions(&options); err != nil {
			return err
		}
		options.SkipsPrunedBatches, options.AbandonsEarlierGateways = *skipsPrunedBatches, *abandonsEarlierGateways
		if *discardsPending {
			options.DiscardPending = func(key string) { _, _ = fmt.Fprintln(command.OutOrStdout(), key) }
		}
		if options.PeerListener, err = net.Listen("tcp", configuration.PeerListenAddress); err != nil {
			return fmt.Errorf("peer_listen_address: %w", err)
		}
		if options.APIListener, err = net.Listen("tcp", configuration.APIAddress); err != nil {
			return errors.Join(fmt.Errorf("api_address: %w", err), options.PeerListener.Close())
		}
		if apiTLS != nil {
			options.APIListener = tls.NewListener(options.APIListener, apiTLS)
		}
		logger, closeLog := openServiceLog(command, configuration.LogLevel, configuration.LogsJSON)
		defer closeLog()
		gauges := credentialcheck.NewGauges()
		options.Logger, options.FurtherMetrics = logger, gauges.ListMetrics()
		go runGatewayCredentialChecks(command.Context(), configuration, gauges, logger)
		if err := priority.LowerProcess(configuration.Priority); err != nil {
			logger.Warn("gateway keeps its inherited priority, so it can delay a node on this host", "priority", configuration.Priority, "error", err)
		}
		return gateway.Run(command.Context(), options)
	}
	return command
}

// loadGatewayOptions reads every file that configuration names, and opens no socket. apiTLS is nil for plain HTTP.
func loadGatewayOptions(configuration *config.GatewayConfig) (options gateway.Config, apiTLS *tls.Config, err error) {
	nodeClient, err := newGatewayNodeClient(configuration)
	if err != nil {
		return options, nil, err
	}
	options = gateway.Config{
		Node: gateway.NewNode(nodeClient), DataDirectory: configuration.DataDirectory,
		PeerAddress: configuration.PeerAddress, BootstrapAddresses: configuration.BootstrapAddresses, HasLanes: configuration.HasLanes,
		MaxUploadMbit: int(configuration.MaxUploadMbit), RetainedBatchCount: configuration.RetainedBatchCount, ReplayBatchCount: configuration.ReplayBatchCount,
	}
	options.Token, apiTLS, err = loadGatewayAPICredentials(configuration)
	return options, apiTLS, err
}

func newGatewayNodeClient(configuration *config.GatewayConfig) (*client.Client, error) {
	_, trust, err := config.LoadTrustStore(configuration.GenesisFile)
	if err != nil {
		return nil, err
	}
	nodeClient, err := client.New(trust, configuration.NodeURL)
	if err != nil {
		return nil, fmt.Errorf("node_url: %w", err)
	}
	nodeClient.AllowsCleartextToken = configuration.AllowsCleartextToken
	if err := nodeClient.CheckTokenTransport(); err != nil {
		return nil, fmt.Errorf("node_url: %w, or allow_cleartext_token", err)
	}
	nodeClient.Token, nodeClient.HTTPClient.Transport, err = loadGatewayNodeCredentials(configuration)
	return nodeClient, err
}

// gatewayNodeConnectionCount exceeds the concurrent calls of one batch, so that none of them has to connect.
const gatewayNodeConnectionCount = 8

func newGatewayNodeTransport(configuration *config.GatewayConfig) (transport *http.Transport, err error) {
	transport = http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig, transport.MaxIdleConnsPerHost = new(tls.Config), gatewayNodeConnectionCount
	if configuration.NodeCAFile != "" {
		if transport.TLSClientConfig.RootCAs, err = config.LoadCertificatePool(configuration.NodeCAFile); err != nil {
			return nil, fmt.Errorf("node_ca_file: %w", err)
		}
	}
	if configuration.NodeCertificateFile == "" {
		return transport, nil
	}
	certificate, err := config.LoadKeyPair("node_client_certificate_file", configuration.NodeCertificateFile, "node_client_key_file", configuration.NodeKeyFile)
	transport.TLSClientConfig.Certificates = []tls.Certificate{certificate}
	return transport, err
}
