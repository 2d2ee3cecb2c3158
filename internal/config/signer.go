package config

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

// Channel holds one end's credentials for the connection between a node and its signer. They are unrelated to the member's keys.
type Channel struct {
	CertificateFile, KeyFile string
	// TrustedFile holds the certificates of the other end, or those of its certificate authority.
	TrustedFile string
	// requiresListedPeer excludes authorities. `openssl req -x509` makes a node's certificate one, with which that node could admit others.
	requiresListedPeer bool
	// peerHost is the host that a node dials, and is empty at a signer.
	peerHost string
}

// LoadTLSConfig reads the files, and returns a configuration for mutual TLS in either role.
func (channel Channel) LoadTLSConfig() (*tls.Config, error) {
	return new(ChannelReloader).LoadTLSConfig(channel, slog.Default())
}

// CheckCertificates returns the certificate of this end, and an error unless it and a trusted one would pass a handshake now.
// An open connection outlives both. The certificate is nil if a file cannot be loaded.
func (channel Channel) CheckCertificates() (*tls.Certificate, error) {
	var loaded ChannelReloader
	if _, err := loaded.LoadTLSConfig(channel, slog.Default()); err != nil {
		return nil, err
	}
	ownUsage, peerUsage := x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth
	if channel.requiresListedPeer {
		ownUsage, peerUsage = peerUsage, ownUsage
	}
	if err := checkUsage(loaded.certificate.Leaf, ownUsage); err != nil {
		return loaded.certificate, fmt.Errorf("%s: %w", channel.CertificateFile, err)
	}
	if channel.requiresListedPeer && !namesHost(loaded.certificate.Leaf) {
		return loaded.certificate, fmt.Errorf("%s names no host, expected a subjectAltName with the host of the nodes' signer_address", channel.CertificateFile)
	}
	var failures []error
	for _, encoded := range loaded.listed {
		trusted, err := x509.ParseCertificate(encoded)
		if err == nil {
			err = cmp.Or(checkUsage(trusted, peerUsage), channel.checkPeerHost(trusted))
		}
		if err == nil {
			return loaded.certificate, nil
		}
		failures = append(failures, err)
	}
	return loaded.certificate, fmt.Errorf("%s has no usable certificate: %w", channel.TrustedFile, errors.Join(failures...))
}

// ErrPeerHostUnknown reports a trusted certificate for other hosts that may be an authority's, because `openssl req -x509` marks the signer's own as one too.
var ErrPeerHostUnknown = errors.New("that is right only for an authority that has issued the signer's certificate")

// checkPeerHost accepts an authority whose key usage excludes handshakes, and one that names no host, because the signer's own check refuses such a certificate.
func (channel Channel) checkPeerHost(trusted *x509.Certificate) error {
	if channel.peerHost == "" || trusted.IsCA && (trusted.KeyUsage&(x509.KeyUsageCertSign|x509.KeyUsageDigitalSignature) == x509.KeyUsageCertSign || !namesHost(trusted)) {
		return nil
	}
	err := trusted.VerifyHostname(channel.peerHost)
	if err != nil && trusted.IsCA {
		return fmt.Errorf("%w: %w", err, ErrPeerHostUnknown)
	}
	return err
}

func namesHost(certificate *x509.Certificate) bool {
	return len(certificate.DNSNames)+len(certificate.IPAddresses) > 0
}

// checkUsage verifies the validity period and the extended key usage of certificate alone.
func checkUsage(certificate *x509.Certificate, usage x509.ExtKeyUsage) error {
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{usage}}); err != nil {
		return fmt.Errorf("expected a certificate that is valid now for %v: %w", usage, err)
	}
	return nil
}

func (channel Channel) buildTLSConfig(certificate tls.Certificate, trusted *x509.CertPool, listed [][]byte) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true,
		RootCAs: trusted, ClientCAs: trusted, ClientAuth: tls.RequireAndVerifyClientCert,
		// By default, crypto/tls sends a client certificate only if the server lists its issuer.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil },
		VerifyConnection: func(state tls.ConnectionState) error {
			peer := state.PeerCertificates[0]
			if channel.requiresListedPeer && !slices.ContainsFunc(listed, func(certificate []byte) bool { return bytes.Equal(certificate, peer.Raw) }) {
				return fmt.Errorf("the certificate with subject=%.200q is not listed in %s, expected each node's own certificate there", peer.Subject, channel.TrustedFile)
			}
			return nil
		},
	}
}

// SignerClient says how a node reaches its signer.
type SignerClient struct {
	Address string
	Channel Channel
}

// buildSignerClient returns nil if file sets none of the keys for a signer.
func (file *configFile) buildSignerClient(directory string) (client *SignerClient, invalidKey string, err error) {
	if file.SignerAddress+file.SignerTrustedFile+file.SignerCertificateFile+file.SignerKeyFile == "" {
		return nil, "", nil
	}
	client = &SignerClient{Address: file.SignerAddress}
	client.Channel.peerHost, _, _ = net.SplitHostPort(file.SignerAddress) // An invalid address is reported below.
	invalidKey, err = findInvalidKey([]keyResult{
		{"signer_address", protocol.ValidateAddress(file.SignerAddress)},
		{"signer_certificate_file", resolvePath(directory, &client.Channel.TrustedFile, file.SignerTrustedFile)},
		{"signer_client_certificate_file", resolvePath(directory, &client.Channel.CertificateFile, file.SignerCertificateFile)},
		{"signer_client_key_file", resolvePath(directory, &client.Channel.KeyFile, file.SignerKeyFile)},
	})
	return client, invalidKey, err
}

// SignerConfig is a signer's validated configuration. Its paths are absolute, and its fields are as in [Config].
type SignerConfig struct {
	GenesisFile, DataDirectory, KeyFile, VoteLogFile string
	ListenAddress                                    string
	Channel                                          Channel
	LogLevel                                         slog.Level
	LogsJSON, IsPipelined                            bool
	Unlocker                                         *Unlocker
}

// GetVoteLogPaths is as [Config.GetVoteLogPaths].
func (config *SignerConfig) GetVoteLogPaths() [2]string {
	return [2]string{filepath.Join(config.DataDirectory, signer.LogFileName), config.VoteLogFile}
}

// signerFile is the TOML document.
type signerFile struct {
	GenesisFile     string `toml:"genesis_file"`
	DataDirectory   string `toml:"data_dir"`
	KeyFile         string `toml:"key_file"`
	VoteLogFile     string `toml:"vote_log_file"`
	ListenAddress   string `toml:"listen_address"`
	CertificateFile string `toml:"tls_certificate_file"`
	TLSKeyFile      string `toml:"tls_key_file"`
	TrustedFile     string `toml:"node_certificates_file"`
	LogLevel        string `toml:"log_level"`
	LogFormat       string `toml:"log_format"`
	IsPipelined     bool   `toml:"pipelined_round"`
}

// IsSignerFile reports whether the file at path is a signer's configuration rather than a node's.
func IsSignerFile(path string) bool {
	content, _ := ReadDocumentFile(path)
	lines, _ := findKeyLines(document.DecodeText(content))
	return lines["listen_address"] > 0
}

// LoadSigner is [Load] for a signer.
func LoadSigner(path string) (*SignerConfig, error) {
	content, err := ReadDocumentFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	defaults := newDefaultFile()
	file := &signerFile{GenesisFile: defaults.GenesisFile, DataDirectory: defaults.DataDirectory, KeyFile: defaults.KeyFile, VoteLogFile: defaults.VoteLogFile, LogLevel: defaults.LogLevel}
	return decodeFile(path, content, file, file.buildConfig)
}

func (file *signerFile) buildConfig(directory string) (config *SignerConfig, invalidKey string, err error) {
	config = &SignerConfig{ListenAddress: file.ListenAddress, Channel: Channel{requiresListedPeer: true}, IsPipelined: file.IsPipelined}
	channel := &config.Channel
	invalidKey, err = findInvalidKey([]keyResult{
		{"genesis_file", resolvePath(directory, &config.GenesisFile, file.GenesisFile)},
		{"data_dir", resolvePath(directory, &config.DataDirectory, file.DataDirectory)},
		{"key_file", resolvePath(directory, &config.KeyFile, file.KeyFile)},
		{"vote_log_file", resolvePath(directory, &config.VoteLogFile, file.VoteLogFile)},
		{"listen_address", validateListenAddress(file.ListenAddress)},
		{"tls_certificate_file", resolvePath(directory, &channel.CertificateFile, file.CertificateFile)},
		{"tls_key_file", resolvePath(directory, &channel.KeyFile, file.TLSKeyFile)},
		{"node_certificates_file", resolvePath(directory, &channel.TrustedFile, file.TrustedFile)},
		{"log_level", parseLogLevel(&config.LogLevel, file.LogLevel)},
		{"log_format", ParseLogFormat(&config.LogsJSON, file.LogFormat)},
	})
	if err != nil {
		return nil, invalidKey, err
	}
	return config, "vote_log_file", checkVoteLogPaths(config.GetVoteLogPaths(), config.GenesisFile, config.KeyFile, channel.CertificateFile, channel.KeyFile, channel.TrustedFile)
}
