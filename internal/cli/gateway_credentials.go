//go:build cgo && unix

package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/credentialcheck"
)

// runGatewayCredentialChecks reads the gateway's credentials as a start would, until ctx ends. The gateway keeps those of its start.
func runGatewayCredentialChecks(ctx context.Context, configuration *config.GatewayConfig, gauges *credentialcheck.Gauges, logger *slog.Logger) {
	// A renewed file takes effect only at a restart, so the expiry is that of the first check.
	var apiExpiry, nodeExpiry time.Time
	for isFirst := true; isFirst || channels.WaitForDelay(ctx, config.CredentialReloadInterval); isFirst = false {
		_, apiTLS, apiErr := loadGatewayAPICredentials(configuration)
		_, transport, nodeErr := loadGatewayNodeCredentials(configuration)
		if isFirst && apiErr == nil && nodeErr == nil {
			apiExpiry, nodeExpiry = credentialcheck.GetConfigExpiry(apiTLS), credentialcheck.GetConfigExpiry(transport.TLSClientConfig)
		}
		if err := errors.Join(gauges.RecordResult("api", apiExpiry, apiErr), gauges.RecordResult("node_client", nodeExpiry, nodeErr)); err != nil {
			logger.Error("a credential would fail at the next start", "error", err)
		}
	}
}

// loadGatewayAPICredentials returns a nil apiTLS for plain HTTP.
func loadGatewayAPICredentials(configuration *config.GatewayConfig) (token string, apiTLS *tls.Config, err error) {
	if token, err = config.LoadToken(configuration.TokenFile); err != nil {
		return "", nil, fmt.Errorf("token_file: %w", err)
	}
	if configuration.APICertificateFile == "" {
		return token, nil, nil
	}
	certificate, err := config.LoadKeyPair("api_tls_certificate_file", configuration.APICertificateFile, "api_tls_key_file", configuration.APIKeyFile)
	return token, &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}}, err
}

func loadGatewayNodeCredentials(configuration *config.GatewayConfig) (token string, transport *http.Transport, err error) {
	if token, err = config.LoadToken(configuration.NodeTokenFile); err != nil {
		return "", nil, fmt.Errorf("node_token_file: %w", err)
	}
	transport, err = newGatewayNodeTransport(configuration)
	return token, transport, err
}
