// Package config reads and creates the files of a member directory:
//
//	config.toml       the node's configuration, which locates the other files
//	member.json       the public record that the firm contributes to the genesis
//	owner-key.json    the offline key; the node never reads it
//	online-keys.json  the vote, ticket and identity keys
//	api-token         the bearer token that authorizes sealing
//	votes.log         one copy of the vote log
//	data/             the archive and the other copy of the vote log
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

// The names of the files in a member directory.
const (
	ConfigFileName     = "config.toml"
	MemberFileName     = "member.json"
	OwnerKeyFileName   = "owner-key.json"
	OnlineKeysFileName = "online-keys.json"
	TokenFileName      = "api-token"
	DataDirectoryName  = "data"
	GenesisFileName    = "genesis.json"
)

// The default and the minimum of the key evidence_max_bytes.
const DefaultEvidenceMaxBytes, MinEvidenceMaxBytes = 8 << 30, 1 << 20

// Config is a node's validated configuration. Its paths are absolute.
type Config struct {
	GenesisFile   string
	DataDirectory string
	// RetainedBatchCount is the minimum number of latest batches that the archive keeps, or 0 for all.
	RetainedBatchCount uint64
	// EvidenceMaxBytes limits the file of the evidence table.
	EvidenceMaxBytes int64
	KeyFile          string
	// VoteLogFile is the copy of the vote log outside DataDirectory.
	VoteLogFile string
	TokenFile   string
	// PeerListenAddress is where the node accepts peer links.
	PeerListenAddress string
	// AdvertisedAddress is what peers dial to reach PeerListenAddress.
	AdvertisedAddress string
	// BootstrapAddresses are peer ports that the node may ask for the current members and their addresses.
	BootstrapAddresses []string
	// IsJoining makes a node whose keys are in no known member set wait for one.
	IsJoining        bool
	APIListenAddress string
	// APICertificateFile and APIKeyFile are both set, or both empty for plain HTTP.
	APICertificateFile, APIKeyFile string
	// AllowsCleartextToken makes the API accept its bearer token without TLS from beyond loopback.
	AllowsCleartextToken bool
	// PrivilegedListenAddress and MetricsListenAddress are empty if APIListenAddress serves their routes.
	PrivilegedListenAddress, MetricsListenAddress string
	// MembersTokenFile is empty if TokenFile also authorizes changes of the member set.
	MembersTokenFile string
	// SealClientCAFile and MembersClientCAFile are empty if those calls need no client certificate.
	SealClientCAFile, MembersClientCAFile string
	LogLevel                              slog.Level
	LogsJSON                              bool
	// IsPipelined is the key pipelined_round. All members and their signers need the same value.
	IsPipelined bool
	// Unlocker is set by the caller if KeyFile may be encrypted.
	Unlocker *Unlocker
	// Signer is nil unless another process holds the online keys and the vote log. KeyFile is then unused, and VoteLogFile only locates member.set and the copy of the proofs.
	Signer *SignerClient
}

// GetVoteLogPaths returns the copy of the vote log in the data directory, then the copy beside the keys.
func (config *Config) GetVoteLogPaths() [2]string {
	return [2]string{filepath.Join(config.DataDirectory, signer.LogFileName), config.VoteLogFile}
}

// FormatPipelinedKey returns the line of a node's or a signer's file that sets pipelined_round, or "" for its default.
func FormatPipelinedKey(isPipelined bool) string {
	if !isPipelined {
		return ""
	}
	return "pipelined_round = true\n"
}

// configFile is the TOML document.
type configFile struct {
	GenesisFile          string   `toml:"genesis_file" comment:"The network's genesis. Compare its fingerprint with the other members' before the first start.\nEvery relative path in this file is relative to the file's directory."`
	DataDirectory        string   `toml:"data_dir" comment:"The certificate archive and one copy of the vote log."`
	RetainedBatchCount   uint64   `toml:"retained_batch_count" comment:"The minimum number of latest batches that the archive keeps. 0 keeps all; 172800 is a day at the default period."`
	KeyFile              string   `toml:"key_file" comment:"The online keys. Other users may have no access to it."`
	VoteLogFile          string   `toml:"vote_log_file" comment:"The other copy of the vote log. Keep it outside data_dir, so that restoring one copy\nfrom a backup cannot make the node forget a vote."`
	TokenFile            string   `toml:"token_file" comment:"The bearer token that authorizes sealing. Other users may have no access to it."`
	PeerListenAddress    string   `toml:"peer_listen_address" comment:"Where the node accepts other members' connections. An empty host means all interfaces."`
	AdvertisedAddress    string   `toml:"advertised_address" comment:"The HOST:PORT that other members dial."`
	BootstrapAddresses   []string `toml:"bootstrap_addresses" comment:"The HOST:PORT of some current members. A node with an empty data_dir needs them only if\nno member listens at its address in the genesis any more."`
	IsJoining            bool     `toml:"join" comment:"Wait until a later member set admits this firm, instead of requiring its keys in the genesis."`
	APIListenAddress     string   `toml:"api_listen_address" comment:"Where the node serves its HTTP API and metrics. 127.0.0.1 admits this machine alone."`
	APICertificateFile   string   `toml:"api_tls_certificate_file" comment:"The API's PEM certificate chain. With it the API serves only HTTPS. It is read again within a minute."`
	APIKeyFile           string   `toml:"api_tls_key_file" comment:"That certificate's PEM private key. Other users may have no access to it."`
	AllowsCleartextToken bool     `toml:"api_allow_cleartext_token" comment:"Accept the bearer token without TLS from other machines. Anyone who can read that traffic can then\nseal this member's batches: set it only behind a TLS proxy on a private link."`
	LogLevel             string   `toml:"log_level" comment:"One of debug, info, warn and error. The log goes to standard error."`

	// The keys below are optional, and a new file omits them.
	EvidenceMaxBytes        *int64 `toml:"evidence_max_bytes,omitempty"`
	LogFormat               string `toml:"log_format,omitempty"`
	IsPipelined             bool   `toml:"pipelined_round,omitempty"`
	PrivilegedListenAddress string `toml:"privileged_listen_address,omitempty"`
	MetricsListenAddress    string `toml:"metrics_listen_address,omitempty"`
	MembersTokenFile        string `toml:"members_token_file,omitempty"`
	SealClientCAFile        string `toml:"seal_client_ca_file,omitempty"`
	MembersClientCAFile     string `toml:"members_client_ca_file,omitempty"`

	SignerAddress         string `toml:"signer_address,omitempty"`
	SignerTrustedFile     string `toml:"signer_certificate_file,omitempty"`
	SignerCertificateFile string `toml:"signer_client_certificate_file,omitempty"`
	SignerKeyFile         string `toml:"signer_client_key_file,omitempty"`
}

func newDefaultFile() configFile {
	return configFile{
		GenesisFile:      GenesisFileName,
		DataDirectory:    DataDirectoryName,
		KeyFile:          OnlineKeysFileName,
		VoteLogFile:      signer.LogFileName,
		TokenFile:        TokenFileName,
		APIListenAddress: "127.0.0.1:7001",
		LogLevel:         "info",
	}
}

// Load reads and validates the configuration file at path. It opens none of the files that it names.
func Load(path string) (*Config, error) {
	content, err := ReadDocumentFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	return parseConfig(path, content)
}

func parseConfig(path string, content []byte) (*Config, error) {
	file := newDefaultFile()
	return decodeFile(path, content, &file, file.buildConfig)
}

// decodeFile fills file from content, and returns the result of buildConfig for the directory of path.
func decodeFile[T any](path string, content []byte, file any, buildConfig func(directory string) (config *T, invalidKey string, err error)) (*T, error) {
	content = document.DecodeText(content)
	if err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(file); err != nil {
		return nil, describeDecodeError(path, content, err)
	}
	keyLines, err := findKeyLines(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	config, invalidKey, err := buildConfig(directory)
	if err == nil {
		return config, nil
	}
	if line := keyLines[invalidKey]; line > 0 {
		return nil, fmt.Errorf("%s: line %d: %s: %w", path, line, invalidKey, err)
	}
	return nil, fmt.Errorf("%s: %s is not set: %w", path, invalidKey, err)
}

func parseEvidenceMaxBytes(destination, configured *int64) error {
	*destination = *cmp.Or(configured, new(int64(DefaultEvidenceMaxBytes)))
	if *destination < MinEvidenceMaxBytes {
		return fmt.Errorf("value=%d, expected at least %d", *destination, MinEvidenceMaxBytes)
	}
	return nil
}

// buildConfig validates file and resolves its paths against directory.
func (file *configFile) buildConfig(directory string) (config *Config, invalidKey string, err error) {
	config = &Config{
		RetainedBatchCount:   file.RetainedBatchCount,
		PeerListenAddress:    file.PeerListenAddress,
		AdvertisedAddress:    file.AdvertisedAddress,
		APIListenAddress:     file.APIListenAddress,
		AllowsCleartextToken: file.AllowsCleartextToken,
		IsJoining:            file.IsJoining,
		IsPipelined:          file.IsPipelined,
	}
	if invalidKey, err := findInvalidKey([]keyResult{
		{"genesis_file", resolvePath(directory, &config.GenesisFile, file.GenesisFile)},
		{"data_dir", resolvePath(directory, &config.DataDirectory, file.DataDirectory)},
		{"key_file", resolvePath(directory, &config.KeyFile, file.KeyFile)},
		{"vote_log_file", resolvePath(directory, &config.VoteLogFile, file.VoteLogFile)},
		{"token_file", resolvePath(directory, &config.TokenFile, file.TokenFile)},
		{"advertised_address", protocol.ValidateAddress(file.AdvertisedAddress)},
		{"peer_listen_address", validateListenAddress(file.PeerListenAddress)},
		{"api_listen_address", validateListenAddress(file.APIListenAddress)},
		{"evidence_max_bytes", parseEvidenceMaxBytes(&config.EvidenceMaxBytes, file.EvidenceMaxBytes)},
		{"log_level", parseLogLevel(&config.LogLevel, file.LogLevel)},
		{"log_format", ParseLogFormat(&config.LogsJSON, file.LogFormat)},
	}); err != nil {
		return nil, invalidKey, err
	}
	for _, address := range file.BootstrapAddresses {
		if err := protocol.ValidateAddress(address); err != nil {
			return nil, "bootstrap_addresses", err
		}
		config.BootstrapAddresses = append(config.BootstrapAddresses, address)
	}
	if file.APICertificateFile != "" || file.APIKeyFile != "" {
		if resolvePath(directory, &config.APICertificateFile, file.APICertificateFile) != nil {
			return nil, "api_tls_certificate_file", errors.New("path is empty, expected the certificate of api_tls_key_file")
		}
		if resolvePath(directory, &config.APIKeyFile, file.APIKeyFile) != nil {
			return nil, "api_tls_key_file", errors.New("path is empty, expected the private key of api_tls_certificate_file")
		}
	}
	if invalidKey, err := file.applyAccessKeys(directory, config); err != nil {
		return nil, invalidKey, err
	}
	if config.Signer, invalidKey, err = file.buildSignerClient(directory); err != nil {
		return nil, invalidKey, err
	}
	if err := checkVoteLogPaths(config.GetVoteLogPaths(), config.GenesisFile, config.KeyFile, config.TokenFile, config.APICertificateFile, config.APIKeyFile,
		config.MembersTokenFile, config.SealClientCAFile, config.MembersClientCAFile); err != nil {
		return nil, "vote_log_file", err
	}
	return config, "", nil
}

// applyAccessKeys validates the optional keys that separate the API's listeners and credentials.
func (file *configFile) applyAccessKeys(directory string, config *Config) (invalidKey string, err error) {
	setAddress := func(resolved *string, address string) error {
		if *resolved = address; address == "" {
			return nil
		}
		return validateListenAddress(address)
	}
	setAuthorities := func(resolved *string, path string) error {
		if resolvePath(directory, resolved, path) == nil && config.APICertificateFile == "" {
			return errors.New("a client certificate needs TLS, expected api_tls_certificate_file to be set")
		}
		return nil
	}
	_ = resolvePath(directory, &config.MembersTokenFile, file.MembersTokenFile) // It refuses only an empty path.
	return findInvalidKey([]keyResult{
		{"privileged_listen_address", setAddress(&config.PrivilegedListenAddress, file.PrivilegedListenAddress)},
		{"metrics_listen_address", setAddress(&config.MetricsListenAddress, file.MetricsListenAddress)},
		{"seal_client_ca_file", setAuthorities(&config.SealClientCAFile, file.SealClientCAFile)},
		{"members_client_ca_file", setAuthorities(&config.MembersClientCAFile, file.MembersClientCAFile)},
	})
}

// keyResult is the outcome of validating one key.
type keyResult struct {
	key string
	err error
}

func findInvalidKey(results []keyResult) (invalidKey string, err error) {
	for _, result := range results {
		if result.err != nil {
			return result.key, result.err
		}
	}
	return "", nil
}

func resolvePath(directory string, resolved *string, path string) error {
	if path == "" {
		return errors.New("path is empty")
	}
	if *resolved = filepath.Clean(path); !filepath.IsAbs(path) {
		*resolved = filepath.Join(directory, path)
	}
	return nil
}

func parseLogLevel(level *slog.Level, text string) error {
	if level.UnmarshalText([]byte(text)) != nil {
		return fmt.Errorf("level=%q, expected debug, info, warn or error", text)
	}
	return nil
}

// ParseLogFormat takes an empty format as text.
func ParseLogFormat(isJSON *bool, format string) error {
	if *isJSON = format == "json"; !*isJSON && format != "text" && format != "" {
		return fmt.Errorf("format=%q, expected text or json", format)
	}
	return nil
}

func validateListenAddress(address string) error {
	_, portText, splitErr := net.SplitHostPort(address)
	if port, err := strconv.ParseUint(portText, 10, 16); splitErr != nil || err != nil || port == 0 {
		return fmt.Errorf("address=%q, expected [HOST]:PORT with a port from 1 to 65535", address)
	}
	return nil
}

// findKeyLines returns the line of each key of the TOML document content, by its lower-case form.
// The decoder matches keys in any case, but refuses only duplicates of the same case.
func findKeyLines(content []byte) (map[string]int, error) {
	lines := make(map[string]int)
	var parser unstable.Parser
	for parser.Reset(content); parser.NextExpression(); {
		if parts := parser.Expression().Key(); parts.Next() {
			key, line := strings.ToLower(string(parts.Node().Data)), parser.Shape(parts.Node().Raw).Start.Line
			if lines[key] > 0 {
				return nil, fmt.Errorf("line %d: %s is already set on line %d", line, key, lines[key])
			}
			lines[key] = line
		}
	}
	return lines, nil
}

// typeMismatch matches the decoder's message that names a Go field instead of the key.
var typeMismatch = regexp.MustCompile(`cannot decode TOML (.+) into struct field \S+ of type (\S+)`)

func describeDecodeError(path string, content []byte, err error) error {
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s: line %d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, isInvalid := errors.AsType[*toml.DecodeError](err); isInvalid {
		line, column := invalid.Position()
		message := cmp.Or(describeNonASCIICharacter(content, line, column), strings.TrimPrefix(invalid.Error(), "toml: "))
		return fmt.Errorf("%s: line %d: %s", path, line, typeMismatch.ReplaceAllString(message, "the value is a TOML $1, expected type $2"))
	}
	return fmt.Errorf("%s: %w", path, err)
}

// describeNonASCIICharacter returns "" unless there is one at line and column, which count from 1. go-toml names only its first byte.
func describeNonASCIICharacter(content []byte, line, column int) string {
	for range line - 1 {
		_, content, _ = bytes.Cut(content, []byte("\n"))
	}
	if character, size := utf8.DecodeRune(content[min(max(0, column-1), len(content)):]); size > 1 {
		return fmt.Sprintf("unexpected character %#U, expected ASCII outside strings and comments", character)
	}
	return ""
}
