package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"

	"github.com/pelletier/go-toml/v2"

	"laketon.example/laketon/internal/priority"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// GatewayFileName is the name of a gateway's configuration in a devnet's member directory.
const GatewayFileName = "gateway.toml"

// GatewayConfig is a gateway's TOML document. After [LoadGateway] it is validated, and its paths are absolute or empty.
type GatewayConfig struct {
	NodeURL            string   `toml:"node_url"`
	NodeTokenFile      string   `toml:"node_token_file"`
	GenesisFile        string   `toml:"genesis_file"`
	DataDirectory      string   `toml:"data_dir"`
	APIAddress         string   `toml:"api_address"`
	TokenFile          string   `toml:"token_file"`
	PeerAddress        string   `toml:"peer_address"`
	BootstrapAddresses []string `toml:"bootstrap_addresses"`
	// MaxUploadMbit is 0 for no limit.
	MaxUploadMbit      uint32 `toml:"max_upload_mbit"`
	RetainedBatchCount uint64 `toml:"retained_batch_count"`
	ReplayBatchCount   uint64 `toml:"replay_batch_count"`
	// Priority is relative to that of a node on the same host.
	Priority priority.Level `toml:"priority"`

	// HasLanes is that of gateway.Config.
	HasLanes bool `toml:"lanes,omitempty"`
	// PeerListenAddress defaults to the port of PeerAddress on all interfaces.
	PeerListenAddress  string `toml:"peer_listen_address,omitempty"`
	APICertificateFile string `toml:"api_tls_certificate_file,omitempty"`
	APIKeyFile         string `toml:"api_tls_key_file,omitempty"`
	// AllowsCleartextToken applies to both the gateway's and the node's token.
	AllowsCleartextToken bool   `toml:"allow_cleartext_token,omitempty"`
	NodeCAFile           string `toml:"node_ca_file,omitempty"`
	NodeCertificateFile  string `toml:"node_client_certificate_file,omitempty"`
	NodeKeyFile          string `toml:"node_client_key_file,omitempty"`
	LogLevelName         string `toml:"log_level,omitempty"`
	LogFormat            string `toml:"log_format,omitempty"`

	LogLevel slog.Level `toml:"-"`
	LogsJSON bool       `toml:"-"`
}

const (
	// minGatewayReplayBatchCount is the default number of batches that a gateway with an empty disk replays from its peers.
	minGatewayReplayBatchCount   = 1200
	minGatewayRetainedBatchCount = 2 * minGatewayReplayBatchCount
)

// NewGatewayConfig returns the defaults.
func NewGatewayConfig() *GatewayConfig {
	return &GatewayConfig{
		GenesisFile: GenesisFileName, DataDirectory: "gateway-data", APIAddress: "127.0.0.1:7003", MaxUploadMbit: 1000,
		RetainedBatchCount: 172_800, ReplayBatchCount: minGatewayReplayBatchCount, Priority: priority.Low,
	}
}

// EncodeFile returns the TOML document of config.
func (config *GatewayConfig) EncodeFile() ([]byte, error) { return toml.Marshal(config) }

// IsGatewayFile reports whether the file at path is a gateway's configuration.
func IsGatewayFile(path string) bool {
	content, _ := ReadDocumentFile(path)
	lines, _ := findKeyLines(document.DecodeText(content))
	return lines["node_url"]+lines["peer_address"] > 0
}

// LoadGateway is [Load] for a gateway.
func LoadGateway(path string) (*GatewayConfig, error) {
	content, err := ReadDocumentFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	config := NewGatewayConfig()
	return decodeFile(path, content, config, config.resolveKeys)
}

func (config *GatewayConfig) resolveKeys(directory string) (*GatewayConfig, string, error) {
	resolveRequired := func(path *string) error { return resolvePath(directory, path, *path) }
	// Either both files of a key pair are set, or neither.
	resolvePaired := func(path *string, other string) error {
		if *path+other == "" {
			return nil
		}
		return resolveRequired(path)
	}
	_, peerPort, _ := net.SplitHostPort(config.PeerAddress)
	config.PeerListenAddress = cmp.Or(config.PeerListenAddress, ":"+peerPort)
	results := []keyResult{
		{"node_url", config.checkNodeURL()},
		{"node_token_file", resolveRequired(&config.NodeTokenFile)},
		{"genesis_file", resolveRequired(&config.GenesisFile)},
		{"data_dir", resolveRequired(&config.DataDirectory)},
		{"token_file", resolveRequired(&config.TokenFile)},
		{"peer_address", protocol.ValidateAddress(config.PeerAddress)},
		{"peer_listen_address", validateListenAddress(config.PeerListenAddress)},
		{"retained_batch_count", config.checkRetention()},
		{"replay_batch_count", config.checkReplay()},
		{"priority", priority.ValidateLevel(config.Priority)},
		{"api_tls_certificate_file", resolvePaired(&config.APICertificateFile, config.APIKeyFile)},
		{"api_tls_key_file", resolvePaired(&config.APIKeyFile, config.APICertificateFile)},
		{"api_address", cmp.Or(validateListenAddress(config.APIAddress), config.checkTokenTransport())},
		{"node_ca_file", resolvePaired(&config.NodeCAFile, "")},
		{"node_client_certificate_file", resolvePaired(&config.NodeCertificateFile, config.NodeKeyFile)},
		{"node_client_key_file", resolvePaired(&config.NodeKeyFile, config.NodeCertificateFile)},
		{"log_level", parseLogLevel(&config.LogLevel, cmp.Or(config.LogLevelName, "info"))},
		{"log_format", ParseLogFormat(&config.LogsJSON, config.LogFormat)},
	}
	for _, address := range config.BootstrapAddresses {
		results = append(results, keyResult{"bootstrap_addresses", protocol.ValidateAddress(address)})
	}
	invalidKey, err := findInvalidKey(results)
	return config, invalidKey, err
}

// checkNodeURL leaves the syntax to the client, whose errors omit a URL's password.
func (config *GatewayConfig) checkNodeURL() error {
	if config.NodeURL == "" {
		return errors.New("expected the URL of the firm's node, such as http://127.0.0.1:7001")
	}
	return nil
}

func (config *GatewayConfig) checkRetention() error {
	if config.RetainedBatchCount < minGatewayRetainedBatchCount {
		return fmt.Errorf("value=%d, expected at least %d", config.RetainedBatchCount, minGatewayRetainedBatchCount)
	}
	return nil
}

func (config *GatewayConfig) checkReplay() error {
	if config.ReplayBatchCount < minGatewayReplayBatchCount || config.ReplayBatchCount > config.RetainedBatchCount {
		return fmt.Errorf("value=%d, expected from %d to retained_batch_count=%d", config.ReplayBatchCount, minGatewayReplayBatchCount, config.RetainedBatchCount)
	}
	return nil
}

func (config *GatewayConfig) checkTokenTransport() error {
	host, _, _ := net.SplitHostPort(config.APIAddress)
	if address, _ := netip.ParseAddr(host); address.IsLoopback() || host == "localhost" || config.APICertificateFile != "" || config.AllowsCleartextToken {
		return nil
	}
	return fmt.Errorf("address=%q would receive the token in clear text, expected a loopback host, api_tls_certificate_file or allow_cleartext_token", config.APIAddress)
}
